//! Listing, reading and collecting what has been delivered here.

use super::access::Access;
use super::download::{self, CHUNK};
use super::error::{Error, Result};
use super::listing::{self, Page, Source};
use super::params::{self, Id, Query, Seconds};
use super::types::{Code, DEFAULT_CHANNEL, Ids, InboxEntry};
use super::{Api, App};
use crate::store::{self, InboxFilter, InboxRow};
use axum::body::Body;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

const MAX_ID_LIST: usize = 1 << 20;
/// The sender's content type and file name never reach a header, so a browser can only save the bytes.
const AS_ATTACHMENT: [(HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];

/// The part of the inbox that a request asks for and its token opens.
pub struct Selection {
    channels: Option<BTreeSet<String>>,
    from: Option<OfficeId>,
}

impl Selection {
    pub fn new(api: &Api, access: &Access, channel: Option<String>, from: Option<String>) -> Result<Self> {
        let from = from.map(|name| params::office(api, &name)).transpose()?;
        Ok(Self { channels: params::channels(access, channel)?, from })
    }

    pub fn page(&self, api: &Api, after: Option<u64>, asked: usize) -> Result<Page<(InboxRow, Envelope)>> {
        let rows = api.office.reader().list_inbox(InboxFilter { after, ..InboxFilter::default() }, asked)?;
        let resume_after = listing::resume_after(&rows, asked, |row| row.message.order);
        let mut items = Vec::new();
        for row in rows.into_iter().filter(|row| self.from.is_none_or(|from| from == row.message.id.from)) {
            let is_wanted = |_: &Envelope| self.channels.as_ref().is_none_or(|names| names.contains(DEFAULT_CHANNEL));
            items.extend(envelope(api, &row)?.filter(is_wanted).map(|envelope| (row, envelope)));
        }
        Ok(Page { items, resume_after })
    }
}

/// `None` if the message has just been collected.
fn envelope(api: &Api, row: &InboxRow) -> Result<Option<Envelope>> {
    match api.office.reader().envelope(row) {
        // It must not hide the rest of the list. Reading this message reports the damage.
        Err(store::Error::Damaged(_)) => Ok(Some(Envelope::default())),
        envelope => Ok(envelope?),
    }
}

pub fn entry(api: &Api, row: &InboxRow, envelope: Envelope) -> InboxEntry {
    let office = &api.office;
    let sender_revoked = office.roster().office(row.message.id.from).is_some_and(|sender| sender.revoked);
    InboxEntry {
        id: row.message.id.to_string(),
        from: office.office_name(row.message.id.from),
        bytes: row.message.body_len,
        filename: envelope.filename,
        content_type: envelope.content_type,
        channel: DEFAULT_CHANNEL.into(),
        sender_revoked,
        cursor: format!("{:016x}-{}", office.incarnation.0, row.message.order),
        redelivered: row.message.is_redelivered(office.incarnation),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    wait_s: Seconds,
    channel: Option<String>,
    from: Option<String>,
}

struct Inbox {
    api: Arc<Api>,
    selection: Selection,
}

impl Inbox {
    /// Waits until there is something to list, and gives the position to list from.
    async fn open(api: Arc<Api>, access: &Access, query: ListQuery) -> Result<(Self, Option<u64>)> {
        let selection = Selection::new(&api, access, query.channel, query.from)?;
        let cursor = query.after.as_deref().filter(|cursor| !cursor.is_empty());
        let after = cursor.map(|cursor| position(cursor, api.office.incarnation)).transpose()?.flatten();
        let (end, mut arrivals) = (query.wait_s.end_of_wait(), api.office.news.inbox.subscribe());
        while Instant::now() < end && is_empty(&api, &selection, after)? {
            let _ = timeout_at(end, arrivals.changed()).await;
            access.confirm(&api)?;
        }
        Ok((Self { api, selection }, after))
    }
}

fn is_empty(api: &Api, selection: &Selection, mut after: Option<u64>) -> Result<bool> {
    loop {
        let page = selection.page(api, after, 1)?;
        after = page.resume_after;
        if after.is_none() || !page.items.is_empty() {
            return Ok(page.items.is_empty());
        }
    }
}

impl Source for Inbox {
    type Item = InboxEntry;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<InboxEntry>> {
        let Page { items, resume_after } = self.selection.page(&self.api, after, asked)?;
        let items = items.into_iter().map(|(row, envelope)| entry(&self.api, &row, envelope)).collect();
        Ok(Page { items, resume_after })
    }
}

/// Another run may have had another disk, so its cursor starts the list again and can hide nothing.
fn position(cursor: &str, run: Incarnation) -> Result<Option<u64>> {
    let parsed = cursor
        .split_once('-')
        .and_then(|(run, position)| Some((Incarnation(u64::from_str_radix(run, 16).ok()?), position.parse().ok()?)));
    let (issued_by, position) =
        parsed.ok_or_else(|| Error::bad_request("`after` must be a `cursor` from this list"))?;
    Ok((issued_by == run).then_some(position))
}

pub async fn list(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<Response> {
    let limit = query.limit;
    let (inbox, after) = Inbox::open(api.0, &access, query).await?;
    listing::respond("messages", inbox, after, limit).await
}

/// Each message's entry as a line of JSON, and then its bytes.
///
/// The answer ends before a message that cannot be read, so that no cursor passes it.
pub async fn bodies(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<impl IntoResponse> {
    let limit = query.limit;
    let (inbox, after) = Inbox::open(api.0.clone(), &access, query).await?;
    let mut entries = listing::Walk::new(inbox, after, limit);
    let mut next = next_body(&api, &mut entries).await?;
    let body = download::respond(|mut download| async move {
        while let Some((entry, (body, memory))) = next {
            download.prefix(&serde_json::to_vec(&entry).expect("an entry holds only what JSON can"));
            download.prefix(b"\n");
            download.send(body, memory, &api.downloads).await?;
            next = next_body(&api, &mut entries).await.unwrap_or(None);
        }
        download.flush().await
    });
    Ok((AS_ATTACHMENT, body))
}

type Loaded = (Vec<u8>, OwnedSemaphorePermit);

async fn next_body(api: &Api, entries: &mut listing::Walk<Inbox>) -> Result<Option<(InboxEntry, Loaded)>> {
    while let Some(entry) = entries.next().await? {
        let row = api.office.reader().in_inbox(entry.id.parse().expect("an entry has an id"))?;
        if let Some(row) = row
            && let Some(loaded) = load(api, &row).await?
        {
            return Ok(Some((entry, loaded)));
        }
    }
    Ok(None)
}

/// `None` if the message has just been collected.
async fn load(api: &Api, row: &InboxRow) -> Result<Option<Loaded>> {
    let memory = api.downloads.reserve(row.message.body_len as usize).await?;
    Ok(api.office.reader().body(row)?.map(|body| (body, memory)))
}

pub async fn bytes(api: App, access: Access, Id(id): Id) -> Result<impl IntoResponse> {
    let absent = || Error::new(Code::UnknownMessage, format!("{id} is not in the inbox: it may have been collected"));
    let row = opened(&api, &access, id)?.ok_or_else(absent)?;
    let (bytes, memory) = load(&api, &row).await?.ok_or_else(absent)?;
    let length = [(header::CONTENT_LENGTH, bytes.len())];
    let body = if bytes.len() <= CHUNK {
        Body::from(bytes)
    } else {
        download::respond(|mut download| async move {
            download.send(bytes, memory, &api.downloads).await?;
            download.flush().await
        })
    };
    Ok((AS_ATTACHMENT, length, body))
}

/// A message in the inbox, provided that the token opens its channel.
fn opened(api: &Api, access: &Access, id: MessageId) -> Result<Option<InboxRow>> {
    let Some(row) = api.office.reader().in_inbox(id)? else { return Ok(None) };
    access.require_channel(None)?;
    Ok(Some(row))
}

pub async fn collect(api: App, access: Access, Id(id): Id) -> Result<StatusCode> {
    collect_all(&api, &access, vec![id]).await
}

pub async fn collect_many(api: App, access: Access, body: Body) -> Result<StatusCode> {
    let (json, _memory) = api.uploads.read(body, MAX_ID_LIST).await?;
    let list: Ids = serde_json::from_slice(&json)
        .map_err(|error| Error::bad_request(format!("expected {{\"ids\": [ID, ...]}}: {error}")))?;
    let parse = |id: &String| id.parse().map_err(|_| Error::bad_request(format!("{id:?} is not a message id")));
    collect_all(&api, &access, list.ids.iter().map(parse).collect::<Result<_>>()?).await
}

pub async fn collect_all(api: &Api, access: &Access, mut ids: Vec<MessageId>) -> Result<StatusCode> {
    if let Some(id) = ids.iter().find(|id| id.to != api.office.id) {
        return Err(Error::new(Code::UnknownMessage, format!("{id} is addressed to another office: collect it there")));
    }
    if access.channels().is_some() {
        // Ids can be guessed, and one that is absent now may arrive on another channel before the commit.
        let rows = ids.iter().map(|&id| opened(api, access, id)).collect::<Result<Vec<_>>>()?;
        ids = rows.into_iter().flatten().map(|row| row.message.id).collect();
    }
    api.office.collect(ids).await?.map_err(|refusal| Error::refused(refusal, &api.office))?;
    api.leases.collected.send_replace(());
    Ok(StatusCode::NO_CONTENT)
}
