//! Listing, reading and collecting what has been delivered here.

use super::budget::charged;
use super::error::{Code, Error, Result};
use super::listing::{self, Page, Source};
use super::params::{Id, Query, Seconds};
use super::{Api, App};
use crate::store::{self, InboxRow};
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::{MessageId, RunId};
use splitmesh_sharing::Envelope;
use std::num::NonZeroUsize;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

const MAX_ID_LIST: usize = 1 << 20;

#[derive(Serialize)]
struct Entry {
    id: String,
    from: String,
    bytes: u32,
    filename: Option<String>,
    content_type: Option<String>,
    cursor: String,
    redelivered: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    wait_s: Seconds,
}

pub async fn list(api: App, Query(query): Query<ListQuery>) -> Result<Response> {
    let cursor = query.after.as_deref().filter(|cursor| !cursor.is_empty());
    let after = cursor.map_or(Ok(0), |cursor| position(cursor, api.office.run))?;
    let end = query.wait_s.end_of_wait();
    let mut arrivals = api.office.news.inbox.subscribe();
    while Instant::now() < end && api.office.reader().list_inbox(after, 1)?.is_empty() {
        let _ = timeout_at(end, arrivals.changed()).await;
    }
    listing::respond("messages", Inbox(api.0), Some(after), query.limit).await
}

/// Another run may have had another disk, so its cursor starts the list again and can hide nothing.
fn position(cursor: &str, run: RunId) -> Result<u64> {
    let parsed = cursor
        .split_once('-')
        .and_then(|(run, position)| Some((RunId(u64::from_str_radix(run, 16).ok()?), position.parse().ok()?)));
    let (issued_by, position) =
        parsed.ok_or_else(|| Error::bad_request("`after` must be a `cursor` from this list"))?;
    Ok(if issued_by == run { position } else { 0 })
}

struct Inbox(Arc<Api>);

impl Inbox {
    fn entry(&self, row: &InboxRow) -> Result<Option<Entry>> {
        let office = &self.0.office;
        let envelope = match office.reader().envelope(row) {
            // It must not hide the rest of the list. Reading this message reports the damage.
            Err(store::Error::Damaged(_)) => Some(Envelope::default()),
            envelope => envelope?,
        };
        Ok(envelope.map(|Envelope { filename, content_type }| Entry {
            id: row.id.to_string(),
            from: office.office_name(row.id.from),
            bytes: row.bytes(),
            filename,
            content_type,
            cursor: format!("{:016x}-{}", office.run.0, row.position),
            redelivered: row.is_redelivered(office.run),
        }))
    }
}

impl Source for Inbox {
    type Item = Entry;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<Entry>> {
        let rows = self.0.office.reader().list_inbox(after.unwrap_or(0), asked)?;
        let items = rows.iter().filter_map(|row| self.entry(row).transpose()).collect::<Result<_>>()?;
        Ok(Page { items, resume_after: listing::resume_after(&rows, asked, |row| row.position) })
    }
}

/// The sender's content type and file name never reach a header, so a browser can only save the bytes.
pub async fn bytes(api: App, Id(id): Id) -> Result<impl IntoResponse> {
    let absent = || Error::new(Code::UnknownMessage, format!("{id} is not in the inbox: it may have been collected"));
    let row = api.office.reader().in_inbox(id)?.ok_or_else(absent)?;
    let memory = api.downloads.reserve(row.bytes() as usize).await?;
    let body = api.office.reader().body(&row)?.ok_or_else(absent)?;
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];
    Ok((headers, charged(body, memory)))
}

pub async fn collect(api: App, Id(id): Id) -> Result<StatusCode> {
    collect_all(&api, vec![id]).await
}

pub async fn collect_many(api: App, body: Body) -> Result<StatusCode> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct IdList {
        ids: Vec<String>,
    }

    let (json, _memory) = api.uploads.read(body, MAX_ID_LIST).await?;
    let list: IdList = serde_json::from_slice(&json)
        .map_err(|error| Error::bad_request(format!("expected {{\"ids\": [ID, ...]}}: {error}")))?;
    let parse = |id: &String| id.parse().map_err(|_| Error::bad_request(format!("{id:?} is not a message id")));
    collect_all(&api, list.ids.iter().map(parse).collect::<Result<_>>()?).await
}

async fn collect_all(api: &Api, ids: Vec<MessageId>) -> Result<StatusCode> {
    if let Some(id) = ids.iter().find(|id| id.to != api.office.id) {
        return Err(Error::new(Code::UnknownMessage, format!("{id} is addressed to another office: collect it there")));
    }
    api.office.collect(ids).await?.map_err(|refusal| Error::refused(refusal, &api.office))?;
    Ok(StatusCode::NO_CONTENT)
}
