//! Listing, reading and collecting what has been delivered here.
//!
//! `bodies` reads many messages at once. Several readers share the inbox by `claim`, by `turn` (both rest on `leases`) or
//! in `parts`. `old_pieces` joins the files of earlier versions. `rereading` finds what is no longer damaged.
//! `waiting` wakes long polls.

pub mod bodies;
pub mod claim;
pub mod leases;
pub mod old_pieces;
pub mod parts;
pub mod rereading;
pub mod turn;
pub mod waiting;

use crate::access::Access;
use crate::access::tokens::Way;
use crate::error::{Error, Result};
use crate::http::download::{self, CHUNK, Loaded};
use crate::http::listing::{self, Order, Page, Source};
use crate::http::long_poll::LongPoll;
use crate::http::params::{self, Channel, Id, Query, Seconds};
use crate::members::peers;
use crate::outbox::staging::PIECE;
use crate::types::{Code, Collection, InboxChannel, InboxChannels, InboxEntry, PlaceInLetter};
use crate::{Api, App};
use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use http_range::{HttpRange, HttpRangeParseError};
use leases::EarlierClaims;
use parts::Part;
use serde::Deserialize;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::store::{Command, Content, Era, MAX_REJECTION};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use splitmesh_store::{self as store, InboxFilter, InboxRow};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, timeout_at};

/// How long a request waits for a damaged message to be fetched again.
const HEALING: Duration = Duration::from_secs(10);
/// Rows read at a time in search of one of a part.
const LOOK_AHEAD: usize = 64;
/// After so many rows of other parts, it is quicker to look under each sender.
const LEAP_AFTER: usize = 256;
/// Where RFC 3339 ends.
const YEAR_10000_MS: u64 = 253_402_300_800_000;
/// The sender's content type and file name never reach a header, so a browser can only save the bytes.
pub const AS_ATTACHMENT: [(HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];

/// The messages of the inbox that a request asks for and its token opens.
pub struct Selection {
    pub channels: Option<Vec<Channel>>,
    pub from: Option<OfficeId>,
    part: Option<Part>,
}

impl Selection {
    pub fn new(
        api: &Api,
        access: &Access,
        channel: Option<String>,
        from: Option<String>,
        part: Option<Part>,
    ) -> Result<Self> {
        let from = from.map(|name| params::office(api, &name)).transpose()?;
        Ok(Self { channels: params::channels(access, Way::Read, channel)?, from, part })
    }

    pub fn has(&self, sender: OfficeId, channel: &Channel) -> bool {
        self.has_sender(sender) && self.channels.as_ref().is_none_or(|channels| channels.contains(channel))
    }

    pub fn has_sender(&self, sender: OfficeId) -> bool {
        self.from.is_none_or(|from| from == sender) && self.part.as_ref().is_none_or(|part| part.has(sender))
    }

    pub fn is_of_all_senders(&self) -> bool {
        self.from.is_none() && self.part.is_none()
    }
}

/// Leaves out a message that has just been collected.
///
/// A read that finds damage has the office fetch the message again, so this waits a while for that.
pub async fn entries(api: &Api, rows: &[InboxRow]) -> Result<Vec<InboxEntry>> {
    let (end, mut arrivals) = (Instant::now() + HEALING, api.office.signals.inbox.subscribe());
    let (mut entries, claims) = (Vec::with_capacity(rows.len()), &mut EarlierClaims::default());
    for (row, mut envelope) in rows.iter().zip(api.office.envelopes(rows).await) {
        entries.extend(loop {
            if !matches!(envelope, Err(store::Error::Damaged(_))) {
                break envelope?.map(|envelope| entry(api, row, envelope, claims));
            }
            // Damage that is known already has had its wait, and must not slow every list.
            if row.message.damaged || timeout_at(end, arrivals.changed()).await.is_err() {
                break Some(InboxEntry { damaged: true, ..entry(api, row, Envelope::default(), claims) });
            }
            envelope = api.office.envelopes(std::slice::from_ref(row)).await.remove(0);
        });
    }
    peers::vouch(api).await.map(|()| entries)
}

/// Whether the key that sent it is no longer a good one: revoked, replaced, or struck from the roster.
pub fn is_sender_revoked(office: &Handle, InboxRow { message, .. }: &InboxRow) -> bool {
    // Mail that an earlier version stored has no record of its sender's key.
    let is_replaced = |key| message.sender_key != 0 && message.sender_key != Era::key_hash(key);
    office.roster().office(message.id.from).is_none_or(|sender| sender.revoked || is_replaced(sender.key))
}

/// Whether any of it is known to be damaged. An error here shows when its bytes are read.
pub fn is_damaged(office: &Handle, row: &InboxRow) -> bool {
    let pieces = row.is_file().then(|| office.reader().pieces(row).ok().flatten()).flatten();
    pieces.map_or(row.message.damaged, |pieces| pieces.iter().any(|piece| piece.message.damaged))
}

pub fn entry(
    api: &Api,
    row: &InboxRow,
    Envelope { filename, content_type, subject, author, meta, part, .. }: Envelope,
    claims: &mut EarlierClaims,
) -> InboxEntry {
    let (office, message, damaged) = (&api.office, &row.message, is_damaged(&api.office, row));
    if damaged {
        office.rereading.add(message.id);
    }
    InboxEntry {
        id: message.id.to_string(),
        from: office.office_name(message.id.from),
        bytes: row.bytes(),
        filename,
        content_type,
        subject,
        author,
        meta,
        channel: params::channel_name(&row.channel),
        priority: message.stream.priority(),
        sent_at: row.latest_sent_at_ms().and_then(rfc3339),
        sent_at_is_estimate: row.is_date_in_doubt || row.is_dated_ahead(),
        received_at: message.received_at_ms.and_then(rfc3339),
        sender_revoked: is_sender_revoked(office, row),
        damaged,
        cursor: listing::cursor(office.incarnation, message.order),
        redelivered: message.is_redelivered(office.incarnation) || claims.have_had(api, row),
        letter: part.map(|it| PlaceInLetter { id: format!("{:016x}", it.letter), part: it.index, parts: it.count }),
        attempts: None,
        claim: None,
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
    pub limit: Option<NonZeroUsize>,
    #[serde(default)]
    wait_s: Seconds,
    channel: Option<String>,
    from: Option<String>,
    part: Option<Part>,
    #[serde(default)]
    order: Order,
}

pub struct Inbox {
    api: Arc<Api>,
    selection: Arc<Selection>,
    order: Order,
}

impl Inbox {
    /// Waits until there is something to list, and gives the place to list from.
    pub async fn open(api: Arc<Api>, access: &Access, query: ListQuery) -> Result<(Self, Option<u64>)> {
        let selection = Arc::new(Selection::new(&api, access, query.channel, query.from, query.part)?);
        let cursor = query.after.as_deref().filter(|cursor| !cursor.is_empty());
        let after = cursor.map(|cursor| place(cursor, api.office.incarnation)).transpose()?.flatten();
        let mut poll = LongPoll::new(query.wait_s);
        // Any message ends a wait that has no cursor, so it looks in the order in which they come.
        let order = if after.is_none() { Order::Oldest } else { query.order };
        let (inbox, mut passed) = (Self { api, selection, order }, after);
        while !poll.is_last_look() {
            let arrived = inbox.api.office.reader().totals()?.header.received;
            if inbox.finds_any(&mut passed, arrived).await? {
                break;
            }
            poll.wait(&inbox.api, inbox.api.waiting_lists.news(&inbox.selection, arrived)).await?;
        }
        Ok((Self { order: query.order, ..inbox }, if query.order == Order::Oldest { passed } else { after }))
    }

    /// Moves `passed` over the messages of other senders and parts, so that a wait reads each of those once.
    async fn finds_any(&self, passed: &mut Option<u64>, arrived: u64) -> Result<bool> {
        let mut asked = if self.selection.part.is_some() { LOOK_AHEAD } else { 1 };
        let skips_senders = !self.selection.is_of_all_senders() && self.order == Order::Oldest;
        loop {
            let Page { items, resume_after } = self.rows(*passed, asked)?;
            match (items.first(), resume_after) {
                (Some(first), _) => {
                    *passed = skips_senders.then(|| first.message.order.saturating_sub(1)).max(*passed);
                    return Ok(true);
                }
                (None, None) => {
                    *passed = skips_senders.then_some(arrived).max(*passed);
                    return Ok(false);
                }
                (None, Some(_)) => (*passed, asked) = (resume_after, LEAP_AFTER),
            }
            tokio::task::yield_now().await;
        }
    }

    pub fn rows(&self, after: Option<u64>, asked: usize) -> Result<Page<InboxRow>> {
        let (reader, selection) = (self.api.office.reader(), &*self.selection);
        let newest_first = self.order == Order::Newest;
        let filter = InboxFilter { channels: selection.channels.as_deref(), from: selection.from, after, newest_first };
        let mut items = reader.list_inbox(filter, asked)?;
        let resume_after = listing::resume_after(&items, asked, |row| row.message.order);
        items.retain(|row| selection.has(row.message.id.from, &row.channel));
        if !items.is_empty() || resume_after.is_none() || asked < LEAP_AFTER {
            return Ok(Page { items, resume_after });
        }
        let first =
            reader.first_in_inbox(InboxFilter { after: resume_after, ..filter }, |it| selection.has_sender(it))?;
        Ok(Page { resume_after: first.as_ref().map(|row| row.message.order), items: first.into_iter().collect() })
    }
}

impl Source for Inbox {
    type Item = InboxEntry;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<InboxEntry>> {
        let Page { items, resume_after } = self.rows(after, asked)?;
        Ok(Page { items: entries(&self.api, &items).await?, resume_after })
    }
}

/// Another incarnation may have had another disk, so its cursor starts the list again and can hide nothing.
fn place(cursor: &str, living: Incarnation) -> Result<Option<u64>> {
    let parsed = listing::parse_cursor(cursor);
    let (issuer, order) = parsed.ok_or_else(|| Error::bad_request("`after` must be a `cursor` from this list"))?;
    Ok((issuer == living).then_some(order))
}

pub async fn list(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<Response> {
    let limit = query.limit;
    let (inbox, after) = Inbox::open(api.0, &access, query).await?;
    listing::respond("messages", inbox, after, limit).await
}

pub async fn channels(api: App, access: Access) -> Result<Json<InboxChannels>> {
    let oldest = api.office.reader().oldest_of_each_channel()?;
    let channels =
        oldest.iter().filter(|row| access.allows(Way::Read, row.channel.as_deref())).map(|row| InboxChannel {
            channel: params::channel_name(&row.channel),
            id: row.message.id.to_string(),
            from: api.office.office_name(row.message.id.from),
        });
    Ok(Json(InboxChannels { channels: channels.collect() }))
}

/// As much of `range` as lies in the piece where it starts. `None` if the message is not in the inbox.
///
/// It waits a while for a damaged piece to be fetched again.
pub async fn load(api: &Api, id: MessageId, range: Range<u32>) -> Result<Option<Loaded>> {
    let (end, mut arrivals) = (Instant::now() + HEALING, api.office.signals.inbox.subscribe());
    let mut has_waited = false;
    loop {
        let Some((start, piece)) = pieces(api, id)?.take_while(|(start, _)| *start <= range.start).last() else {
            return Ok(None);
        };
        if !(has_waited && piece.message.damaged) {
            let memory = api.downloads.reserve(piece.message.own_len() as usize).await?;
            match api.office.bodies(&[piece]).await.remove(0) {
                Err(store::Error::Damaged(_)) => has_waited = true,
                content => {
                    let Some(Content { body, .. }) = content? else { return Ok(None) };
                    let end = range.end.min(start + body.len() as u32);
                    let bytes = body.slice((range.start - start) as usize..(end - start) as usize);
                    return Ok(Some(Loaded {
                        parts: [download::Part { bytes, body_of: Some((id, end)) }].into(),
                        memory,
                    }));
                }
            }
        }
        if timeout_at(end, arrivals.changed()).await.is_err() {
            return Err(damaged(id));
        }
    }
}

/// The rows that hold a message's bytes, each with the offset of its first. A message that is not in the inbox has none.
fn pieces(api: &Api, id: MessageId) -> Result<impl Iterator<Item = (u32, InboxRow)> + use<>> {
    let reader = api.office.reader();
    let rows = reader.in_inbox(id)?.map(|row| reader.pieces(&row)).transpose()?.flatten();
    Ok((0..).step_by(PIECE).zip(rows.unwrap_or_default()))
}

/// Waits a while for what is known to be damaged in a message, and then fails.
pub async fn await_healing(api: &Api, id: MessageId) -> Result<()> {
    for (start, _) in pieces(api, id)?.filter(|(_, piece)| piece.message.damaged) {
        load(api, id, start..start).await?;
    }
    Ok(())
}

pub async fn load_present(api: &Api, id: MessageId, range: Range<u32>) -> Result<Loaded> {
    load(api, id, range).await?.ok_or_else(|| absent(id))
}

pub fn absent(id: MessageId) -> Error {
    Error::new(Code::UnknownMessage, format!("{id} is not in the inbox: it may have been collected"))
}

pub fn damaged(id: MessageId) -> Error {
    let advice = "It comes again only if its sender still has it. To collect it now would give it up";
    Error::new(Code::Corrupt, format!("{id} is damaged on this office's disk. {advice}"))
}

/// The one range that a request asks for. With several, or another unit or `If-Range`, it gets the whole.
fn asked_range(headers: &HeaderMap, tag: &str, len: u32) -> Result<Option<Range<u32>>> {
    let is_current = headers.get(header::IF_RANGE).is_none_or(|given| given == tag);
    let Some(asked) = headers.get(header::RANGE).filter(|_| is_current) else { return Ok(None) };
    match HttpRange::parse_bytes(asked.as_bytes(), len.into()).as_deref() {
        Ok(&[HttpRange { start, length }]) if length > 0 => Ok(Some(start as u32..(start + length) as u32)),
        Err(HttpRangeParseError::NoOverlap) => Err(Error::new(Code::BadRange, format!("the message has {len} bytes"))),
        _ => Ok(None),
    }
}

pub async fn bytes(api: App, access: Access, Id(id): Id, headers: HeaderMap) -> Result<Response> {
    let (len, tag) = (opened(&api, &access, id)?.ok_or_else(|| absent(id))?.bytes(), format!("\"{id}\""));
    let asked = match asked_range(&headers, &tag, len) {
        Err(error) => return Ok(([(header::CONTENT_RANGE, format!("bytes */{len}"))], error).into_response()),
        Ok(asked) => asked,
    };
    let range = asked.clone().unwrap_or(0..len);
    // Before the answer begins, so that damage gets a status of its own.
    if range.len() > PIECE {
        await_healing(&api, id).await?;
    }
    let (first, length) = (load_present(&api, id, range.clone()).await?, range.len());
    let rest = range.start + first.len()..range.end;
    let body = if length <= CHUNK && rest.is_empty() {
        // A slice would keep its whole piece in memory.
        Body::from(first.parts[0].bytes.to_vec())
    } else {
        download::respond(|mut download| async move {
            download.send(first, &api).await?;
            download.send_range(id, rest, &api).await?;
            download.flush().await
        })
    };
    let part = asked.map(|it| [(header::CONTENT_RANGE, format!("bytes {}-{}/{len}", it.start, it.end - 1))]);
    let status = if part.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let whole = [(header::ACCEPT_RANGES, "bytes".to_owned()), (header::ETAG, tag)];
    Ok((status, AS_ATTACHMENT, whole, part, [(header::CONTENT_LENGTH, length)], body).into_response())
}

/// A message in the inbox. Ids can be guessed, so one on a channel that the token does not read counts as absent.
pub fn opened(api: &Api, access: &Access, id: MessageId) -> Result<Option<InboxRow>> {
    Ok(api.office.reader().in_inbox(id)?.filter(|row| access.allows(Way::Read, row.channel.as_deref())))
}

pub fn check_addressed_here(api: &Api, id: MessageId) -> Result<()> {
    let elsewhere = || Error::new(Code::UnknownMessage, format!("{id} is addressed to another office: ask there"));
    (id.to == api.office.id).then_some(()).ok_or_else(elsewhere)
}

pub async fn collect(api: App, access: Access, Id(id): Id) -> Result<StatusCode> {
    collect_all(&api, &access, vec![id], None).await
}

pub async fn collect_many(api: App, access: Access, body: Body) -> Result<StatusCode> {
    let Collection { ids, rejected, claim } = params::with_ids(&api, body).await?;
    if rejected.as_ref().is_some_and(|words| words.len() > MAX_REJECTION) {
        return Err(Error::bad_request(format!("`rejected` has at most {MAX_REJECTION} bytes")));
    }
    let mut ids = params::parse_ids(&ids)?;
    let taken = match claim {
        Some(claim) => claim::claimed_since(&api, &access, &claim, &ids).await?,
        None => Default::default(),
    };
    ids.retain(|id| !taken.contains(id));
    let collected = collect_all(&api, &access, ids, rejected).await?;
    let Some(first) = taken.first() else { return Ok(collected) };
    let why = format!("a later claim may have had {} of them, such as {first}. Those stay in the inbox", taken.len());
    Err(Error::new(Code::TooLate, why))
}

async fn collect_all(
    api: &Api,
    access: &Access,
    mut ids: Vec<MessageId>,
    rejected: Option<String>,
) -> Result<StatusCode> {
    ids.iter().try_for_each(|id| check_addressed_here(api, *id))?;
    if access.channels(Way::Read).is_some() {
        // Ids can be guessed, and one that is absent now may arrive on another channel before the commit.
        let rows = ids.iter().map(|&id| opened(api, access, id)).collect::<Result<Vec<_>>>()?;
        ids = rows.into_iter().flatten().map(|row| row.message.id).collect();
    }
    let command = match rejected {
        Some(words) => Command::Reject(ids, words),
        None => Command::Collect(ids),
    };
    api.office.apply(command).await?.map_err(|refusal| Error::refused(refusal, &api.office))?;
    Ok(StatusCode::NO_CONTENT)
}
