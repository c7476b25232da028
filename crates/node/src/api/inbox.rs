//! Listing, reading and collecting what has been delivered here.

use super::access::Access;
use super::download::{self, CHUNK};
use super::error::{Error, Result};
use super::listing::{self, Order, Page, Source};
use super::params::{self, Channel, Id, Query, Seconds};
use super::types::{Code, InboxEntry};
use super::{Api, App};
use crate::store::{self, InboxFilter, InboxRow};
use axum::body::Body;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitmesh_protocol::store::Era;
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

/// How long a request waits for a damaged message to be fetched again.
const HEALING: Duration = Duration::from_secs(10);
/// Where RFC 3339 ends.
const YEAR_10000_MS: u64 = 253_402_300_800_000;
/// The sender's content type and file name never reach a header, so a browser can only save the bytes.
pub const AS_ATTACHMENT: [(HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];

/// The part of the inbox that a request asks for and its token opens.
pub struct Selection {
    pub channels: Option<Vec<Channel>>,
    pub from: Option<OfficeId>,
}

impl Selection {
    pub fn new(api: &Api, access: &Access, channel: Option<String>, from: Option<String>) -> Result<Self> {
        let from = from.map(|name| params::office(api, &name)).transpose()?;
        Ok(Self { channels: params::channels(access, channel)?, from })
    }
}

/// Leaves out a message that has just been collected.
///
/// A read that finds damage has the office fetch the message again, so this waits a while for that.
pub async fn entries(api: &Api, rows: &[InboxRow]) -> Result<Vec<InboxEntry>> {
    let (end, mut arrivals) = (Instant::now() + HEALING, api.office.news.inbox.subscribe());
    let mut entries = Vec::with_capacity(rows.len());
    for row in rows {
        entries.extend(loop {
            let envelope = api.office.reader().envelope(row);
            if !matches!(envelope, Err(store::Error::Damaged(_))) {
                break envelope?.map(|envelope| entry(api, row, envelope));
            }
            // Damage that is known already has had its wait, and must not slow every list.
            if row.message.damaged || timeout_at(end, arrivals.changed()).await.is_err() {
                break Some(InboxEntry { damaged: true, ..entry(api, row, Envelope::default()) });
            }
        });
    }
    Ok(entries)
}

fn entry(api: &Api, row: &InboxRow, Envelope { filename, content_type, subject, .. }: Envelope) -> InboxEntry {
    let (office, message) = (&api.office, &row.message);
    // Mail that an earlier version stored has no record of its sender's key.
    let is_replaced = |key| message.sender_key != 0 && message.sender_key != Era::key_hash(key);
    let sender_revoked =
        office.roster().office(message.id.from).is_some_and(|sender| sender.revoked || is_replaced(sender.key));
    InboxEntry {
        id: message.id.to_string(),
        from: office.office_name(message.id.from),
        bytes: message.body_len,
        filename,
        content_type,
        subject,
        channel: params::channel_name(&row.channel),
        priority: message.stream.priority(),
        sent_at: row.sent_at_ms.and_then(rfc3339),
        received_at: message.received_at_ms.and_then(rfc3339),
        sender_revoked,
        damaged: message.damaged,
        cursor: format!("{:016x}-{}", office.incarnation.0, message.order),
        redelivered: message.is_redelivered(office.incarnation),
    }
}

/// A sender may claim any time at all.
pub fn rfc3339(unix_ms: u64) -> Option<String> {
    let time = || SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    (unix_ms < YEAR_10000_MS).then(|| humantime::format_rfc3339_millis(time()).to_string())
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
    #[serde(default)]
    order: Order,
}

struct Inbox {
    api: Arc<Api>,
    selection: Selection,
    order: Order,
}

impl Inbox {
    /// Waits until there is something to list, and gives the place to list from.
    async fn open(api: Arc<Api>, access: &Access, query: ListQuery) -> Result<(Self, Option<u64>)> {
        let selection = Selection::new(&api, access, query.channel, query.from)?;
        let cursor = query.after.as_deref().filter(|cursor| !cursor.is_empty());
        let after = cursor.map(|cursor| place(cursor, api.office.incarnation)).transpose()?.flatten();
        let (end, mut arrivals) = (query.wait_s.end_of_wait(), api.office.news.inbox.subscribe());
        let inbox = Self { api, selection, order: query.order };
        while Instant::now() < end && inbox.rows(after, 1)?.is_empty() {
            let _ = timeout_at(end, arrivals.changed()).await;
        }
        Ok((inbox, after))
    }

    fn rows(&self, after: Option<u64>, limit: usize) -> Result<Vec<InboxRow>> {
        let Selection { channels, from } = &self.selection;
        let newest_first = self.order == Order::Newest;
        let filter = InboxFilter { channels: channels.as_deref(), from: *from, after, newest_first };
        Ok(self.api.office.reader().list_inbox(filter, limit)?)
    }
}

impl Source for Inbox {
    type Item = InboxEntry;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<InboxEntry>> {
        let rows = self.rows(after, asked)?;
        let resume_after = listing::resume_after(&rows, asked, |row| row.message.order);
        Ok(Page { items: entries(&self.api, &rows).await?, resume_after })
    }
}

/// Another incarnation may have had another disk, so its cursor starts the list again and can hide nothing.
fn place(cursor: &str, living: Incarnation) -> Result<Option<u64>> {
    let parsed = cursor
        .split_once('-')
        .and_then(|(issuer, order)| Some((Incarnation(u64::from_str_radix(issuer, 16).ok()?), order.parse().ok()?)));
    let (issuer, order) = parsed.ok_or_else(|| Error::bad_request("`after` must be a `cursor` from this list"))?;
    Ok((issuer == living).then_some(order))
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
    let mut next = next_body(&api, &mut entries, HEALING).await?;
    let body = download::respond(|mut download| async move {
        while let Some((entry, (body, memory))) = next {
            download.prefix(&serde_json::to_vec(&entry).expect("an entry holds only what JSON can"));
            download.prefix(b"\n");
            download.send(body, memory, &api.downloads).await?;
            next = next_body(&api, &mut entries, Duration::ZERO).await.unwrap_or(None);
        }
        download.flush().await
    });
    Ok((AS_ATTACHMENT, body))
}

type Loaded = (Vec<u8>, OwnedSemaphorePermit);

async fn next_body(
    api: &Api,
    entries: &mut listing::Walk<Inbox>,
    patience: Duration,
) -> Result<Option<(InboxEntry, Loaded)>> {
    while let Some(listed) = entries.next().await? {
        let id = listed.id.parse().expect("an entry has an id");
        let Some(loaded) = load(api, id, patience).await? else { continue };
        if !listed.damaged {
            return Ok(Some((listed, loaded)));
        }
        let healed = api.office.reader().in_inbox(id)?;
        if let Some(entry) = self::entries(api, healed.as_slice()).await?.pop() {
            return Ok(Some((entry, loaded)));
        }
    }
    Ok(None)
}

/// `None` if the message is not in the inbox. `patience` is for a damaged one to be fetched again.
async fn load(api: &Api, id: MessageId, patience: Duration) -> Result<Option<Loaded>> {
    let (end, mut arrivals) = (Instant::now() + patience, api.office.news.inbox.subscribe());
    let mut has_waited = false;
    loop {
        let Some(row) = api.office.reader().in_inbox(id)? else { return Ok(None) };
        if !(has_waited && row.message.damaged) {
            let memory = api.downloads.reserve(row.message.body_len as usize).await?;
            match api.office.reader().body(&row) {
                Err(store::Error::Damaged(_)) => has_waited = true,
                body => return Ok(body?.map(|body| (body, memory))),
            }
        }
        if timeout_at(end, arrivals.changed()).await.is_err() {
            return Err(damaged(id));
        }
    }
}

pub async fn load_present(api: &Api, id: MessageId) -> Result<Loaded> {
    load(api, id, HEALING).await?.ok_or_else(|| absent(id))
}

pub fn absent(id: MessageId) -> Error {
    Error::new(Code::UnknownMessage, format!("{id} is not in the inbox: it may have been collected"))
}

pub fn damaged(id: MessageId) -> Error {
    let advice = "It is being fetched again from its sender, so try later. To collect it now would lose it";
    Error::new(Code::Corrupt, format!("{id} is damaged on this office's disk. {advice}"))
}

pub async fn bytes(api: App, access: Access, Id(id): Id) -> Result<impl IntoResponse> {
    opened(&api, &access, id)?.ok_or_else(|| absent(id))?;
    let (bytes, memory) = load_present(&api, id).await?;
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
pub fn opened(api: &Api, access: &Access, id: MessageId) -> Result<Option<InboxRow>> {
    let Some(row) = api.office.reader().in_inbox(id)? else { return Ok(None) };
    access.require_channel(row.channel.as_deref())?;
    Ok(Some(row))
}

pub async fn collect(api: App, access: Access, Id(id): Id) -> Result<StatusCode> {
    collect_all(&api, &access, vec![id]).await
}

pub async fn collect_many(api: App, access: Access, body: Body) -> Result<StatusCode> {
    collect_all(&api, &access, params::ids(&api, body).await?).await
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

    Ok(StatusCode::NO_CONTENT)
}
