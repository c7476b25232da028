//! Shows drafts and sent mail, with what has become of it.

use super::letter::{Dispatch, Document, KEEP_SENT_MS, Stored};
use super::marks::SentAgain;
use super::sending;
use super::state::Mail;
use super::view::{Attachment, Delivery, Item, Kind};
use crate::access::Access;
use crate::error::Result;
use crate::outbox::exposure;
use crate::outbox::messages::views;
use crate::types::{Code, ExposureView, Message, State};
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_sharing::{Priority, SharingKind};
use splitmesh_store::SentRow;
use splitmesh_store::wait_for;
use std::collections::BTreeSet;

const PAGE: usize = 500;
const TO_ITSELF: &str = "out-";
/// More recipients than this are shown in groups.
const LISTED_SINGLY: usize = 8;

/// An item whose deliveries still need the protocol's word on what is moving.
pub struct Unfinished {
    pub item: Item,
    recipients: Vec<Recipient>,
}

#[derive(Clone, Default)]
struct Recipient {
    /// Its messages, less some that have been collected.
    rows: Vec<SentRow>,
    /// The part of the letter that each of `rows` belongs to.
    parts: Vec<u16>,
    /// The parts of which no message is known to be missing.
    whole_parts: BTreeSet<u16>,
    /// The state and reason to show if not all its messages are accepted.
    shortfall: Option<(&'static str, Option<&'static str>)>,
    is_sent_again: bool,
}

impl From<Item> for Unfinished {
    fn from(item: Item) -> Self {
        Self { item, recipients: Vec::new() }
    }
}

/// The item for a program's message. Mail to this office itself is an item of the inbox too, under its plain id.
pub fn item_of(message: MessageId) -> String {
    format!("{}{message}", if message.from == message.to { TO_ITSELF } else { "" })
}

pub fn message_of(item: &str) -> Option<MessageId> {
    item.strip_prefix(TO_ITSELF).unwrap_or(item).parse().ok()
}

/// Whether it has failed in a way that its sender did not ask for.
pub fn needs_attention(progress: Progress) -> bool {
    match progress {
        Progress::Failed { reason, .. } => reason != Reason::Cancelled,
        _ => matches!(progress, Progress::DeliveredButLost | Progress::Rejected),
    }
}

pub fn by_program(office: &Handle, id: &str) -> Result<Option<Unfinished>> {
    let Some(row) = message_of(id).map(|id| office.reader().sent(id)).transpose()?.flatten() else { return Ok(None) };
    let envelope = wait_for(office.sent_envelopes(std::slice::from_ref(&row))).remove(0).unwrap_or_default();
    let item = Item {
        kind: Kind::SentByProgram,
        offices: vec![office.office_name(row.id.to)],
        author: envelope.author,
        meta: envelope.meta,
        subject: envelope.subject.or(envelope.filename).unwrap_or_default(),
        bytes: row.bytes().into(),
        channel: row.channel.clone(),
        urgent: row.priority == Priority::Urgent,
        at_ms: Some(row.accepted_at * 1000),
        sent_at_ms: Some(row.accepted_at * 1000),
        ..Item::default()
    };
    Ok(Some(Unfinished { item, recipients: vec![Recipient { rows: vec![row], ..Recipient::default() }] }))
}

pub fn letter(mail: &Mail, access: &Access, id: &str, collected: &[MessageId]) -> Result<Option<Unfinished>> {
    // Asked first, since a letter that is not being accepted has its last record already.
    let (office, is_accepting) = (&mail.api.office, mail.accepting.lock().contains(id));
    // A letter no longer changes once it has a dispatch, so that is read first.
    let dispatch = Dispatch::load_or_unknown(office, id)?;
    let Some(mut stored) = Stored::load_renamed(office, id)? else { return Ok(None) };
    if dispatch.is_none() {
        stored.follow_audiences(office);
    }
    let letter = &stored.letter;
    let sent_at_ms = dispatch.as_ref().map(|dispatch| dispatch.at_ms);
    let mut item = Item {
        kind: Kind::SentByProgram,
        offices: letter.to.clone(),
        office_ids: stored.recipients.clone(),
        bytes: letter.text.len() as u64 + letter.files.iter().map(|file| file.bytes).sum::<u64>(),
        channel: letter.channel.clone(),
        urgent: letter.urgent,
        bulletin: letter.bulletin,
        audiences: letter.audiences.clone(),
        at_ms: sent_at_ms.or(Some(stored.saved_at_ms)),
        sent_at_ms,
        erased_at_ms: sent_at_ms.map(|ms| ms + KEEP_SENT_MS),
        ..Item::default()
    };
    if stored.owner.as_deref() == access.owner() {
        item.kind = if dispatch.is_some() { Kind::Sent } else { Kind::Draft };
        (item.subject, item.text) = (letter.subject.clone(), letter.text.clone());
        (item.version, item.replaces) = (Some(stored.version.clone()), letter.replaces.clone());
        item.person = letter.person.clone();
        for file in &letter.files {
            // One that is damaged must be attached again, like one that was cut short.
            let whole = dispatch.is_some()
                || match stored.has_chunks(office, file, file.chunks()) {
                    Err(error) if error.error == Code::Corrupt => false,
                    has_all => has_all?,
                };
            let path = dispatch.is_some().then(|| format!("mail/{id}/files/{}", file.id));
            item.files.push(Attachment { file: file.clone(), whole, path });
        }
    }
    let Some(dispatch) = dispatch else { return Ok(Some(item.into())) };
    let Some(parts) = sending::parts(id, &stored, &dispatch) else {
        let unknown = Recipient { shortfall: Some(("unknown", None)), ..Recipient::default() };
        return Ok(Some(Unfinished {
            recipients: vec![unknown; letter.to.len()],
            item: Item { damaged: true, ..item },
        }));
    };
    let mut recipients = recipients(office, &dispatch, &parts, is_accepting, collected)?;
    let sent_again = SentAgain::load_if_sound(office, id)?.unwrap_or_default().0;
    let sent_again = BTreeSet::from_iter(sent_again.into_iter().map(|id| office.office_name(id)));
    recipients
        .iter_mut()
        .zip(&letter.to)
        .for_each(|(recipient, name)| recipient.is_sent_again = sent_again.contains(name));
    Ok(Some(Unfinished { item, recipients }))
}

fn recipients(
    office: &Handle,
    dispatch: &Dispatch,
    parts: &[u16],
    is_accepting: bool,
    collected: &[MessageId],
) -> Result<Vec<Recipient>> {
    let shortfall = (!dispatch.is_complete()).then_some((if is_accepting { "accepting" } else { "interrupted" }, None));
    let (count, collected) = (dispatch.total / parts.len(), BTreeSet::from_iter(collected));
    let mut recipients =
        vec![Recipient { shortfall, whole_parts: parts.iter().copied().collect(), ..Recipient::default() }; count];
    for number in 0..dispatch.total {
        let (recipient, part) = (&mut recipients[number % count], parts[number / count]);
        match dispatch.messages.get(number) {
            None => {}
            Some(None) => {
                let is_cancelled = dispatch.cancelled_from.is_some_and(|first| number >= first);
                recipient.shortfall = Some(("failed", Some(if is_cancelled { "cancelled" } else { "passed_over" })));
            }
            // The first is read in any case, for its exposure.
            Some(Some(id)) if number > 0 && collected.contains(id) => continue,
            Some(Some(id)) => match office.reader().sent(*id)? {
                Some(row) => {
                    recipient.rows.push(row);
                    recipient.parts.push(part);
                    continue;
                }
                None => recipient.shortfall = Some(("unknown", None)),
            },
        }
        recipient.whole_parts.remove(&part);
    }
    Ok(recipients)
}

/// For a letter's collected messages, which [`letter`] leaves unread.
pub fn any_went_short(mail: &Mail, messages: &[MessageId]) -> Result<bool> {
    for id in messages {
        let Some(row) = mail.api.office.reader().sent(*id)? else { continue };
        if exposure::of_message(&mail.api, &row)?.is_some_and(|it| it.kind == Some(SharingKind::Short)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The lowest speaks for the letter, which has not failed while any of its messages may yet arrive.
fn rank(message: &Message) -> u8 {
    match message.state {
        State::Overdue => 0,
        State::Sending => 1,
        State::Waiting => 2,
        State::Held => 3,
        State::Failed if message.maybe_delivered => 4,
        State::Failed => 5,
        _ if message.is_lost() => 6,
        State::Rejected => 7,
        State::Delivered if message.reason.is_some() => 8,
        State::Delivered => 9,
        State::Collected => 10,
    }
}

fn may_arrive(message: &Message) -> bool {
    message.maybe_delivered || !message.has_arrived() && !message.has_failed()
}

impl Unfinished {
    pub async fn finish(self, mail: &Mail) -> Result<Item> {
        let Self { mut item, recipients } = self;
        let rows: Vec<_> = recipients.iter().flat_map(|recipient| recipient.rows.iter().cloned()).collect();
        let mut all = Vec::with_capacity(rows.len());
        for page in rows.chunks(PAGE) {
            all.extend(views(&mail.api, page).await?);
            tokio::task::yield_now().await;
        }
        let is_open = |message: &Message| !message.has_arrived() && !message.has_failed();
        let is_unfinished = |recipient: &Recipient| recipient.shortfall.is_some_and(|(state, _)| state != "failed");
        if !item.removed && (item.failed || all.iter().any(is_open) || recipients.iter().any(is_unfinished)) {
            item.erased_at_ms = None;
        }
        let exposures = || all.iter().filter_map(|message| message.exposure.as_ref());
        let kind = exposures().filter_map(|it| it.kind).max();
        item.exposure = exposures().next().map(|first| ExposureView { kind, ..first.clone() });
        let mut all = all.as_slice();
        for (to, recipient) in item.offices.iter().zip(&recipients) {
            let own = all.split_off(..recipient.rows.len()).unwrap_or_default();
            let new = delivery(own, recipient, item.bytes);
            let place = item
                .deliveries
                .iter()
                .position(|old| old.has_fate_of(&new))
                .filter(|_| recipients.len() > LISTED_SINGLY);
            match place {
                Some(place) => item.deliveries[place].to.push(to.clone()),
                None => item.deliveries.push(Delivery { to: vec![to.clone()], ..new }),
            }
        }
        Ok(item)
    }
}

fn delivery(messages: &[Message], recipient: &Recipient, bytes: u64) -> Delivery {
    let shortfall = recipient.shortfall.filter(|(state, _)| *state != "failed" || !messages.iter().any(may_arrive));
    let mut parts_arrived = recipient.whole_parts.clone();
    let missing = messages
        .iter()
        .zip(&recipient.parts)
        .filter(|(each, _)| !each.has_arrived() || each.is_lost() || each.state == State::Rejected);
    missing.for_each(|(_, part)| _ = parts_arrived.remove(part));
    let lacking = |each: &Message| u64::from(each.bytes - each.bytes_arrived.unwrap_or(0));
    let to_come: u64 = messages.iter().filter(|each| !each.has_arrived()).map(lacking).sum();
    let (state, reason, maybe_delivered) = match (shortfall, messages.iter().min_by_key(|each| rank(each))) {
        (Some((state, reason)), _) => (state.to_owned(), reason.map(str::to_owned), false),
        (None, Some(worst)) => (worst.state.to_string(), worst.reason.clone(), worst.maybe_delivered),
        (None, None) => (State::Collected.to_string(), None, false),
    };
    let bytes_arrived = if shortfall.is_some() { 0 } else { bytes.saturating_sub(to_come) };
    Delivery {
        to: Vec::new(),
        state,
        reason,
        maybe_delivered,
        pending: messages.iter().any(|each| matches!(each.state, State::Waiting | State::Sending | State::Held)),
        bytes_arrived,
        parts_arrived,
        sent_again: recipient.is_sent_again,
    }
}
