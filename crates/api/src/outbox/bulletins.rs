//! One message for many offices. Each gets a message of its own, with its own key, and all share one stored body.

use super::audience::Selection;
use super::bundles::Bundle;
use super::messages;
use super::send::{self, Options};
use crate::access::tokens::Way;
use crate::access::{Access, guard};
use crate::error::{Error, Result};
use crate::http::params::{Named, NoQuery, Query};
use crate::inbox::leases;
use crate::members::peers;
use crate::office::Staged;
use crate::types::{BulletinReceipt, BulletinRecipient, BulletinReport, Code};
use crate::{Api, App};
use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use splitmesh_node::runtime::{Failure, Precondition};
use splitmesh_protocol::store::{Admission, Content, Draft, Progress, Reason, Refusal, RetryKey};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_roster::names::spelling;
use splitmesh_sharing::{Envelope, MAX_BODY};
use splitmesh_store::{Filter, SentRow, retry_key};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;

const PAGE: usize = 500;

/// One commit numbers its messages in a row, so their range names the bulletin. What a repeat adds is in its [`Bundle`].
struct BulletinId {
    incarnation: Incarnation,
    first: u64,
    last: u64,
}

impl BulletinId {
    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.strip_prefix("b-")?.split('-');
        let incarnation = Incarnation(u64::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { incarnation, first: parts.next()?.parse().ok()?, last: parts.next()?.parse().ok()? })
    }

    fn rows(&self, api: &Api) -> Result<Vec<SentRow>> {
        let Self { incarnation, first, last } = *self;
        let (mut rows, mut recipients) = (Vec::<SentRow>::new(), BTreeSet::new());
        loop {
            let after = rows.last().map(|row| row.order).or(first.checked_sub(1));
            let page = api.office.reader().list_sent(Filter { after, needs_all: true, ..Filter::default() }, PAGE)?;
            let before = rows.len();
            // A bulletin has one row for each recipient, which bounds what a made-up range can load.
            let is_its = |row: &SentRow| row.order <= last && row.id.incarnation == incarnation;
            rows.extend(page.into_iter().take_while(|row| is_its(row) && recipients.insert(row.id.to)));
            if rows.len() < before + PAGE {
                return Ok(rows);
            }
        }
    }
}

impl fmt::Display for BulletinId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b-{:016x}-{}-{}", self.incarnation.0, self.first, self.last)
    }
}

pub async fn send(
    api: App,
    access: Access,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    if headers.contains_key(send::RECIPIENT_ID) {
        return Err(Error::bad_request("a bulletin goes to many offices, so it has no `Recipient-Id`"));
    }
    let key = send::idempotency_key(&headers)?.map(|key| filed_key(&api, &access, key)).transpose()?;
    let audience = Audience::of(&api, &access, options.with_headers(&headers)?).await?;
    if key.is_none() {
        audience.require_anyone()?;
    }
    send::check_not_overloaded(&api)?;
    let (body, memory) = api.uploads.read(body, MAX_BODY).await?;
    // It takes several commits, which go on if the client goes away.
    let work = async move { accept(&api, &access, audience, key.as_deref(), body, memory).await };
    Ok((StatusCode::ACCEPTED, Json(tokio::spawn(guard::for_same_caller(work)).await??)))
}

fn filed_key(api: &Api, access: &Access, key: &[u8]) -> Result<Vec<u8>> {
    send::filed_key(api, access, key, |key| Ok(Bundle::load(api, &key_record(key))?.is_some()))
}

/// A message of the bulletin that has this key of a client's, while that is in force.
pub fn sent_under(api: &Api, access: &Access, key: &[u8]) -> Result<Option<MessageId>> {
    let key = filed_key(api, access, key)?;
    first_in_force(api, &key, Bundle::load(api, &key_record(&key))?.into_iter().flat_map(|sent| sent.messages))
}

/// Whom a bulletin is for.
struct Audience {
    selection: Selection,
    offices: Vec<OfficeId>,
    compress: bool,
    blank: Draft,
}

impl Audience {
    async fn of(api: &Api, access: &Access, mut options: Options) -> Result<Self> {
        if options.to.is_some() {
            return Err(Error::bad_request(
                "a bulletin has no `to`: it goes to all offices, or to those of one `site` or `group`",
            ));
        }
        let (selection, compress) =
            (Selection { site: options.site.take(), group: options.group.take() }, options.compress);
        let blank = send::blank_draft_for(api, api.office.id, access, options)?;
        selection.require_confirmed_rules(api).await?;
        Ok(Self { offices: selection.offices(&api.office), selection, compress, blank })
    }

    fn require_anyone(&self) -> Result<()> {
        if self.offices.is_empty() { Err(self.selection.has_nobody()) } else { Ok(()) }
    }

    /// Names the bulletin that a key has sent to this site and group, whose offices may all have moved since.
    fn record_for(&self, key: &[u8]) -> String {
        let group = self.selection.group.as_ref().map(|group| format!(" {}", spelling(group))).unwrap_or_default();
        let audience = format!("{:?}{group}", self.selection.site.as_deref().map(spelling));
        format!("{}/{}", key_record(key), blake3::hash(audience.as_bytes()))
    }

    /// All that is kept of its subject and fields once its messages have settled.
    fn hash_of_labels(&self, key: &[u8]) -> String {
        let Envelope { subject, filename, content_type, meta, .. } = &self.blank.content.envelope;
        let labels = serde_json::to_vec(&(subject, filename, content_type, meta)).expect("it is plain data");
        hex::encode(retry_key(key, &labels).fingerprint)
    }

    /// So that the offices which a repeat adds get what the others did.
    async fn take_labels_of(&mut self, api: &Api, key: &[u8], earlier: &Bundle) -> Result<()> {
        let recorded = Bundle::load(api, &labels_record(&earlier.id))?;
        if recorded.as_ref().is_some_and(|labels| labels.id == self.hash_of_labels(key)) {
            return Ok(());
        }
        let row = earlier.rows(api)?.into_iter().find(SentRow::has_content);
        let own = &mut self.blank.content.envelope;
        match api.office.sent_envelopes(row.as_slice()).await.pop().flatten() {
            Some(Envelope { subject, filename, content_type, meta, .. }) => {
                *own = Envelope { subject, filename, content_type, meta, ..own.clone() };
            }
            None if recorded.is_some() => {
                let why = "the idempotency key has sent this bulletin with another subject, file name, type or fields, which \
                    are erased by now: to reach more offices, repeat it with those";
                return Err(Error::new(Code::IdempotencyConflict, why));
            }
            None => {}
        }
        Ok(())
    }
}

async fn accept(
    api: &Api,
    access: &Access,
    mut audience: Audience,
    key: Option<&[u8]>,
    body: Vec<u8>,
    memory: OwnedSemaphorePermit,
) -> Result<BulletinReceipt> {
    let (mut is_repeat, mut provided, mut _one_at_a_time) = (false, Ok(None), None);
    if let Some(key) = key {
        _one_at_a_time = Some(api.keyed_bulletin.lock().await);
        peers::catch_up(api).await?;
        if let Some(earlier) = Bundle::load(api, &key_record(key))? {
            is_repeat = narrow_repeat(api, access, &mut audience, key, &earlier)?;
            if is_repeat && audience.offices.len() > 1 {
                audience.take_labels_of(api, key, &earlier).await?;
                provided = announce_additions(api, key, &mut audience, earlier).await;
            } else if !is_repeat && Bundle::load(api, &additions_record(&earlier.id))?.is_some() {
                // Those keys have expired, and are about to serve another bulletin.
                api.office.note(vec![Bundle::erase(&additions_record(&earlier.id))]).await?;
            }
        }
        if !is_repeat {
            audience.require_anyone()?;
            provided = claim_key(api, key, &audience).await.map(Some);
        }
    }
    audience.require_anyone()?;
    let digest = blake3::hash(&body);
    let content = Content { body: body.into(), envelope: audience.blank.content.envelope.clone() };
    let content = send::compressed_if(audience.compress, content).await?;
    let fill = |&to: &OfficeId| {
        let (key, blank) = (key.map(|key| key_for(key, to)), Draft { to, ..audience.blank.clone() });
        // The digest stands in for the body, which would otherwise be hashed for each recipient.
        let draft = send::fill(blank, key.as_deref(), digest.as_bytes().to_vec());
        Draft { content: content.clone(), ..draft }
    };
    let (mut drafts, memory) = (Vec::from_iter(audience.offices.iter().map(fill)), Arc::new(memory));
    let outcome = async { accept_where_room(api, drafts.clone(), None, provided?, memory.clone()).await }.await;
    let (admissions, left_out) = match outcome {
        // That error would say that nothing has been accepted.
        Err(error) if is_repeat && matches!(error.error, Code::OutboxFull | Code::DiskFull) => {
            let repeat = drafts.split_off(drafts.len() - 1);
            (accept_where_room(api, repeat, None, None, memory).await?.0, drafts.iter().map(|draft| draft.to).collect())
        }
        // A cancel may have come first. If the bytes differ, this is refused too.
        Err(error) if is_repeat && error.error == Code::IdempotencyConflict && drafts.len() > 1 => {
            accept_where_room(api, drafts.split_off(drafts.len() - 1), None, None, memory).await?
        }
        Err(error) if error.error == Code::IdempotencyConflict && !is_repeat && is_claim_swept(api, key)? => {
            return Err(Error::new(Code::Busy, "the record of that key has just been cleared: try again"));
        }
        outcome => outcome?,
    };
    let (id, recipients) = match key {
        None => (id_of(api, &admissions)?, admissions.len()),
        Some(key) => {
            record(api, key, &audience, &admissions).await.map(|it| (it.id, it.messages.len())).map_err(|error| {
                Error::new(Code::OutcomeUnknown, format!("the bulletin is accepted, but not recorded: {error}"))
            })?
        }
    };
    // A cancel that came meanwhile may have missed what has just been added.
    if let Some(bundle) = Bundle::load(api, &id)?.filter(|_| key.is_some())
        && is_cancelled(api, &id)?
    {
        messages::cancel_all(api, &bundle.rows(api)?).await?;
    }
    let left_out = left_out.into_iter().map(|office| api.office.office_name(office)).collect();
    Ok(BulletinReceipt { id, recipients, left_out })
}

/// A key is recorded only after its messages are accepted, and their own keys differ by recipient. So a bulletin first
/// claims the key for its site, and is accepted only while that claim stands. One that it displaces is in the store by then, or refused.
async fn claim_key(api: &Api, key: &[u8], audience: &Audience) -> Result<Precondition> {
    let (name, site, mut was_claimed) = (claim_record(key), audience.record_for(key), false);
    let claim = loop {
        let (claim, unchanged) = Bundle::load_to_change(api, &name)?;
        was_claimed |= claim.is_some();
        if claim.is_some_and(|claim| claim.id.starts_with(&site)) {
            break unchanged;
        }
        // Never the same twice, so that a displaced claim does not come back.
        let own = Bundle { id: format!("{site} {}", leases::random()?), messages: Vec::new() };
        let edit = own.put(&name);
        let stands = Precondition::new(edit.0.clone(), edit.1.as_deref());
        if api.office.note_provided([unchanged], vec![edit]).await? {
            break stands;
        }
    };
    if was_claimed {
        peers::catch_up(api).await?;
        let mut had_it = BTreeSet::new();
        for (to, _) in api.office.roster().offices() {
            had_it.extend(api.office.reader().accepted_under(retry_key(&key_for(key, to), &[]))?.map(|_| to));
        }
        if !had_it.is_empty() && !audience.offices.iter().any(|to| had_it.contains(to)) {
            return Err(Error::new(
                Code::IdempotencyConflict,
                "the idempotency key has sent a bulletin to other offices",
            ));
        }
    }
    Ok(claim)
}

/// A crash can come between a repeat's messages and their record. So their keys are noted first, where the bulletin's
/// cancel and report find them, and they are accepted only while it has not been cancelled.
async fn announce_additions(
    api: &Api,
    key: &[u8],
    audience: &mut Audience,
    earlier: Bundle,
) -> Result<Option<Precondition>> {
    let (cancel, is_not_cancelled) = Bundle::load_to_change(api, &cancel_record(&earlier.id))?;
    if cancel.is_some() {
        audience.offices.drain(..audience.offices.len() - 1);
        return Ok(None);
    }
    let name = additions_record(&earlier.id);
    let keys = audience.offices.iter().map(|to| hex::encode(retry_key(&key_for(key, *to), &[]).key)).collect();
    api.office.note(vec![Bundle { id: keys, ..earlier }.put(&name)]).await?;
    Ok(Some(is_not_cancelled))
}

/// What a repeat has added, whether or not it got to record that.
fn additions(api: &Api, id: &str) -> Result<Vec<MessageId>> {
    let keys =
        Bundle::load(api, &additions_record(id))?.and_then(|noted| hex::decode(noted.id).ok()).unwrap_or_default();
    let find = |key: &[u8; 16]| api.office.reader().accepted_under(RetryKey { key: *key, fingerprint: [0; 16] });
    keys.as_chunks().0.iter().filter_map(|key| find(key).transpose()).map(|id| Ok(id?)).collect()
}

fn additions_record(id: &str) -> String {
    format!("adding/{id}")
}

fn claim_record(key: &[u8]) -> String {
    format!("{}/claim", key_record(key))
}

fn is_claim_swept(api: &Api, key: Option<&[u8]>) -> Result<bool> {
    key.map_or(Ok(false), |key| Ok(Bundle::load(api, &claim_record(key))?.is_none()))
}

/// Adds the messages to those of the key's bulletin, also while other requests add theirs.
async fn record(api: &Api, key: &[u8], audience: &Audience, admissions: &[Admission]) -> Result<Bundle> {
    let name = &key_record(key);
    loop {
        let mut messages: BTreeSet<_> = admissions.iter().map(Admission::id).collect();
        let (earlier, unchanged) = Bundle::load_to_change(api, name)?;
        // Once its keys have expired, the same key makes another bulletin.
        let earlier = match earlier {
            Some(earlier) if first_in_force(api, key, earlier.messages.iter().copied())?.is_none() => None,
            earlier => earlier,
        };
        messages.extend(earlier.iter().flat_map(|earlier| &earlier.messages));
        let id = earlier.as_ref().map_or_else(|| id_of(api, admissions), |earlier| Ok(earlier.id.clone()))?;
        let bundle = Bundle { id, messages: messages.into_iter().collect() };
        let mut edits = Vec::from([name, &bundle.id, &audience.record_for(key)].map(|name| bundle.put(name)));
        // Any other request may have had other labels than were sent.
        if admissions.iter().all(|it| matches!(it, Admission::New(..))) {
            let labels = Bundle { id: audience.hash_of_labels(key), messages: bundle.messages.clone() };
            edits.push(labels.put(&labels_record(&bundle.id)));
        }
        if earlier.as_ref() == Some(&bundle) || api.office.note_provided([unchanged], edits).await? {
            return Ok(bundle);
        }
    }
}

fn key_for(key: &[u8], to: OfficeId) -> Vec<u8> {
    [key, b"\0bulletin", &to.0.to_be_bytes()].concat()
}

fn key_record(key: &[u8]) -> String {
    format!("key/{}", blake3::hash(key).to_hex())
}

fn labels_record(id: &str) -> String {
    format!("labels/{id}")
}

fn cancel_record(id: &str) -> String {
    format!("cancelled/{id}")
}

fn is_cancelled(api: &Api, id: &str) -> Result<bool> {
    Ok(Bundle::load(api, &cancel_record(id))?.is_some())
}

/// While any of a bulletin's keys is in force, a repeat passes over all who were sent it, whose own keys may have
/// expired. One that has been cancelled reaches nobody new. Returns whether the last office is then a repeat.
fn narrow_repeat(api: &Api, access: &Access, audience: &mut Audience, key: &[u8], earlier: &Bundle) -> Result<bool> {
    let had_it: BTreeSet<_> = earlier.messages.iter().map(|id| id.to).collect();
    let mut rows = earlier.rows(api)?;
    let is_same_audience = Bundle::load(api, &audience.record_for(key))?.is_some_and(|sent| sent.id == earlier.id);
    // Version 0.4 recorded no site, and a cancel only in the messages that it stopped.
    let was_stopped = |row: &SentRow| {
        matches!(
            row.progress,
            Progress::Overdue(Reason::Cancelled) | Progress::Failed { reason: Reason::Cancelled, .. }
        )
    };
    let is_closed = is_cancelled(api, &earlier.id)? || !is_same_audience && rows.iter().any(was_stopped);
    rows.sort_by_key(|row| row.progress.is_settled());
    let Some(id) = first_in_force(api, key, rows.iter().map(|row| row.id))? else { return Ok(false) };
    // An office in common makes a repeat only of that version's bulletin, which cannot have been for a group.
    if !is_same_audience
        && (audience.selection.group.is_some()
            || !audience.offices.iter().any(|to| had_it.contains(to))
            || earlier.is_filed_within(api, &format!("{}/", key_record(key)))?)
    {
        let may_know = rows.iter().all(|row| access.allows(Way::Send, row.channel.as_deref()));
        let sent = if may_know { format!("the bulletin {} to other offices", earlier.id) } else { "other mail".into() };
        return Err(Error::new(Code::IdempotencyConflict, format!("the idempotency key has sent {sent}")));
    }
    audience.offices.retain(|to| !is_closed && !had_it.contains(to));
    // One true repeat shows that the bytes are the same, and ties the new messages to this bulletin.
    audience.offices.push(id.to);
    Ok(true)
}

/// The first of a bulletin's messages whose key has not expired.
fn first_in_force(api: &Api, key: &[u8], messages: impl Iterator<Item = MessageId>) -> Result<Option<MessageId>> {
    for id in messages {
        if api.office.reader().accepted_under(retry_key(&key_for(key, id.to), &[]))? == Some(id) {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Leaves out a recipient whose share of the outbox is full, so that one office that is away cannot stop a bulletin.
pub async fn accept_where_room(
    api: &Api,
    mut drafts: Vec<Draft>,
    staged: Option<Staged>,
    provided: Option<Precondition>,
    memory: impl Send + Sync + 'static,
) -> Result<(Vec<Admission>, Vec<OfficeId>)> {
    let (memory, mut left_out) = (Arc::new(memory), Vec::new());
    let admissions = loop {
        match api.office.accept(drafts.clone(), staged, provided.clone(), memory.clone()).await? {
            Err(Failure::Refused(Refusal::RecipientFull(first, later) | Refusal::TooManyChannels(first, later)))
                if BTreeSet::from_iter(drafts.iter().map(|draft| draft.to)).len() > 1 + later.len() =>
            {
                let full = BTreeSet::from_iter(later.into_iter().chain([first]));
                drafts.retain(|draft| !full.contains(&draft.to));
                left_out.extend(full);
            }
            outcome => break outcome.map_err(|failure| Error::refused(failure, &api.office))?,
        }
    };
    Ok((admissions, left_out))
}

/// The range of its first messages that are numbered in a row, so that it names no others.
fn id_of(api: &Api, admissions: &[Admission]) -> Result<String> {
    let mut accepted = Vec::new();
    for admission in admissions {
        accepted.push(match admission {
            Admission::New(message, _) => (message.order, message.id.incarnation),
            Admission::Repeat(id) => (messages::row(api, *id)?.order, id.incarnation),
        });
    }
    accepted.sort_unstable();
    let (first, incarnation) = accepted[0];
    let in_a_row = accepted.iter().zip(first..).take_while(|(each, order)| **each == (*order, incarnation)).count();
    Ok(BulletinId { incarnation, first, last: first + in_a_row as u64 - 1 }.to_string())
}

pub async fn report(
    api: App,
    access: Access,
    Named(id): Named<String>,
    _: Query<NoQuery>,
) -> Result<Json<BulletinReport>> {
    let rows = rows(&api, &access, &id)?;
    let mut report = BulletinReport { id, bytes: rows[0].bytes(), counts: Default::default(), recipients: Vec::new() };
    for page in rows.chunks(PAGE) {
        for message in messages::views_of_rows_alone(&api, page).await? {
            *report.counts.entry(message.state).or_default() += 1;
            let (to, id, state, reason) = (message.to, message.id, message.state, message.reason);
            report.recipients.push(BulletinRecipient {
                to,
                id,
                state,
                reason,
                maybe_delivered: message.maybe_delivered,
            });
        }
    }
    Ok(Json(report))
}

/// Stops it for all who do not have it yet.
pub async fn cancel(
    api: App,
    access: Access,
    id: Named<String>,
    query: Query<NoQuery>,
) -> Result<Json<BulletinReport>> {
    let messages = rows(&api, &access, &id.0)?.iter().map(|row| row.id).collect();
    let name = BulletinId::parse(&id.0).map(|id| id.to_string()).unwrap_or_default();
    api.office.note(vec![Bundle { id: name.clone(), messages }.put(&cancel_record(&name))]).await?;
    messages::cancel_all(&api, &rows(&api, &access, &id.0)?).await?;
    report(api, access, id, query).await
}

/// Never empty.
fn rows(api: &Api, access: &Access, text: &str) -> Result<Vec<SentRow>> {
    let unknown = || Error::new(Code::UnknownMessage, format!("this office has no record of a bulletin {text:?}"));
    let range = BulletinId::parse(text).ok_or_else(unknown)?;
    let mut rows = match Bundle::load(api, &range.to_string())? {
        Some(Bundle { id, messages }) => {
            let all = BTreeSet::from_iter(messages.into_iter().chain(additions(api, &id)?));
            let rows = Bundle { id, messages: all.into_iter().collect() }.rows(api)?;
            // They have one author, whom the history of some may not name.
            if rows.iter().any(|row| access.has_sent(row)) { rows } else { Vec::new() }
        }
        // A range can be made up.
        None => range.rows(api)?.into_iter().filter(|row| access.has_sent(row)).collect(),
    };
    rows.sort_by_key(|row| row.order);
    rows.iter().try_for_each(|row| access.require_channel(Way::Send, row.channel.as_deref()))?;
    if rows.is_empty() { Err(unknown()) } else { Ok(rows) }
}
