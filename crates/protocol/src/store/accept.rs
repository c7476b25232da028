//! Takes new messages into the outbox: idempotency keys, limits and numbering.

use super::{
    Account, Admission, Amount, Backlog, Carriage, Change, Charge, Context, Deadline, Draft, Header, MAX_CHANNELS,
    Numbering, OutboxUsage, Outgoing, Payer, Progress, Refusal, RetryKey, Tables, outbox, to_key,
};
use crate::{Incarnation, MessageId, QueueId, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq)]
pub enum Spares {
    Stay,
    /// They stay, and the drafts are pieces of a file of which each recipient has this much yet to get. Only a whole file is
    /// collected, so a piece is taken only while all the rest fits too. Whichever file came last can then always finish.
    StayUntilWhole(Amount),
    GiveWay,
}

pub fn accept<T: Tables>(
    tables: &mut T,
    context: &Context,
    drafts: &[Draft],
    spares: Spares,
) -> Result<Vec<Change>, T::Error> {
    // For each draft: the stored message that it repeats, or else the first draft of this batch with its key.
    let (mut originals, mut in_batch) = (Vec::with_capacity(drafts.len()), BTreeMap::new());
    for (index, draft) in drafts.iter().enumerate() {
        let Some(retry) = draft.retry else {
            originals.push(Err(index));
            continue;
        };
        let first = *in_batch.entry(retry.key).or_insert(index);
        let stored = tables.first_use(retry.key)?;
        let has_content = |first: [u8; 16]| first.starts_with(&retry.fingerprint[..RetryKey::CONTENT_LEN]);
        let is_same = match stored {
            Some((id, fingerprint)) => id.to == draft.to && has_content(fingerprint),
            None => drafts[first].to == draft.to && drafts[first].retry.is_some_and(|it| has_content(it.fingerprint)),
        };
        if !is_same {
            return Ok(vec![Change::Refused(Refusal::KeyConflict(index))]);
        }
        originals.push(stored.map(|(id, _)| id).ok_or(first));
    }
    // Drafts in a row with one body have the index of the first of them.
    let mut bodies = Vec::with_capacity(drafts.len());
    for (index, draft) in drafts.iter().enumerate() {
        bodies.push(bodies.last().copied().filter(|_| draft.payer.repeats_body).unwrap_or(index));
    }
    let new: Vec<(&Draft, usize)> = (0..drafts.len())
        .filter(|index| originals[*index] == Err(*index))
        .map(|index| (&drafts[index], bodies[index]))
        .collect();
    let mut giving_way = Vec::new();
    if !new.is_empty()
        && let Some(refusal) = refusal(tables, context, &new, spares, &mut giving_way)?
    {
        return Ok(vec![Change::Refused(refusal)]);
    }
    let mut admissions: Vec<Admission> = Vec::with_capacity(drafts.len());
    let mut first_orders = BTreeMap::new();
    let context = &Context { wall_clock: best_clock(tables.header(), context), ..*context };
    for (index, original) in originals.into_iter().enumerate() {
        admissions.push(match original {
            Ok(id) => Admission::Repeat(id),
            Err(first) if first < index => Admission::Repeat(admissions[first].id()),
            Err(_) => {
                let is_shared = bodies[index] != index || bodies.get(index + 1) == Some(&index);
                let order = tables.header().accepted + 1;
                let flag = if is_held_until_whole(&drafts[index], spares) { Charge::ALL_KEYS_STAY } else { 0 };
                let shared_body = is_shared.then(|| *first_orders.entry(bodies[index]).or_insert(order) | flag);
                admit(tables, context, drafts[index].clone(), Carriage::Direct, shared_body)?
            }
        });
    }
    let mut changes = vec![Change::Accepted(admissions)];
    for queue in giving_way {
        changes.extend(outbox::forget_spares(tables, queue)?);
    }
    Ok(changes)
}

/// No time has passed backwards since the network's was last heard.
fn best_clock(header: &Header, context: &Context) -> Time {
    header.clock_offset.map_or(context.wall_clock, |(offset, _)| context.wall_clock.max(context.now + offset))
}

/// `new` is not empty, and has each draft with the number of its body. `giving_way` gets the queues that must go to make room.
fn refusal<T: Tables>(
    tables: &mut T,
    context: &Context,
    new: &[(&Draft, usize)],
    spares: Spares,
    giving_way: &mut Vec<QueueId>,
) -> Result<Option<Refusal>, T::Error> {
    let is_urgent = new.iter().all(|(draft, _)| draft.content.envelope.priority == Priority::Urgent);
    let exceeds = |used: u64, limit: u64| used > limit.saturating_add(if is_urgent { limit.div_ceil(8) } else { 0 });
    let mut by_recipient = BTreeMap::<OfficeId, (u64, u64, BTreeSet<Stream>)>::new();
    for (draft, _) in new {
        let (messages, bytes, streams) = by_recipient.entry(draft.to).or_default();
        (*messages, *bytes) = (*messages + 1, *bytes + draft.content.body.len() as u64);
        streams.insert(stream_of(tables, draft));
    }
    let (header, limits) = (*tables.header(), context.limits);
    let all_bytes: u64 = new.chunk_by(|a, b| a.1 == b.1).map(|sharers| sharers[0].0.content.body.len() as u64).sum();
    let Payer { account, limit_bytes, .. } = new[0].0.payer;
    let rest = if let Spares::StayUntilWhole(rest) = spares { Some(rest) } else { None };
    // A file's own keys must not stop it halfway.
    let [own_keys, all_keys] = [Some(account), None].map(|of| rest.map_or(0, |_| tables.usage().key_bytes(of)));
    let (rest, recipients) = (rest.unwrap_or_default(), by_recipient.len() as u64);
    let (all_messages, all_bytes) = (new.len() as u64 + rest.messages * recipients, all_bytes + rest.bytes);
    if account != Account::OFFICE {
        let used = tables.usage().of(account);
        let by_bytes = exceeds(used.bytes - own_keys + all_bytes, limit_bytes.unwrap_or(limits.bytes / 2));
        if by_bytes || exceeds(used.messages + all_messages, limits.messages.div_ceil(2)) {
            return Ok(Some(Refusal::AccountFull { by_bytes }));
        }
    }
    if exceeds(tables.usage().messages() + all_messages, limits.messages)
        || exceeds(header.outbox_messages + all_messages, OutboxUsage::most_rows(limits.messages))
        || exceeds(header.outbox_bytes - all_keys + all_bytes, limits.bytes)
    {
        return Ok(Some(Refusal::OutboxFull));
    }
    for (to, (messages, bytes, streams)) in by_recipient {
        let backlog = tables.backlog(to);
        let overflows = |used: Amount, part: fn(u64) -> u64| {
            exceeds(used.messages + messages + rest.messages, part(limits.messages_per_recipient))
                || exceeds(used.bytes + bytes + rest.bytes, part(limits.bytes_per_recipient))
        };
        // Most offices write to one recipient, so a token that filled that one's part would shut out all the others.
        let counted = || backlog.undelivered.iter().chain(backlog.spares.iter().filter(|_| spares != Spares::GiveWay));
        let own: Amount = counted().filter(|(of, _)| **of == account).map(|(_, amount)| *amount).sum();
        if overflows(counted().map(|(_, amount)| *amount).sum(), |limit| limit)
            || account != Account::OFFICE
                && own.messages + rest.messages > 0
                && overflows(own, |limit| limit - limit / 8)
        {
            return Ok(Some(Refusal::RecipientFull(to)));
        }
        let idle = channels_to_forget(backlog, &streams).filter(|idle| idle.is_empty() || spares == Spares::GiveWay);
        let Some(idle) = idle else { return Ok(Some(Refusal::TooManyChannels(to))) };
        for stream in idle {
            giving_way.extend(backlog.queues_of(stream).map(|(incarnation, _)| QueueId {
                peer: to,
                stream,
                incarnation,
            }));
        }
    }
    let keys_at_once = |sharers: &[_], draft| if is_held_until_whole(draft, spares) { sharers.len() as u64 } else { 1 };
    let sharings = new.chunk_by(|a, b| a.1 == b.1).map(|sharers| (sharers, sharers[0].0));
    let to_key: u64 =
        sharings.map(|(sharers, draft)| to_key(draft.content.body.len()) * keys_at_once(sharers, draft)).sum();
    let keys = tables.room_for_keys(to_key + rest.bytes * recipients);
    Ok(tables.lacks_room(all_bytes + keys)?.map(Refusal::NoRoom))
}

/// Its key stays until its whole file is collected.
fn is_held_until_whole(draft: &Draft, spares: Spares) -> bool {
    matches!(spares, Spares::StayUntilWhole(_)) && draft.content.envelope.piece.is_some()
}

/// Those with nothing but spares that must go for `wanted` to fit, the smallest first. `None` if there are too few.
fn channels_to_forget(backlog: &Backlog, wanted: &BTreeSet<Stream>) -> Option<Vec<Stream>> {
    let mut to_forget = Vec::new();
    if wanted.iter().all(|stream| backlog.has_stream(*stream)) {
        return Some(to_forget);
    }
    let all: BTreeSet<Stream> = backlog.queues.keys().map(|(stream, _)| stream).chain(wanted).copied().collect();
    for priority in Priority::ALL {
        let channels = || all.iter().copied().filter(|it| it.priority() == priority && it.counts_as_channel());
        let Some(excess @ 1..) = channels().count().checked_sub(MAX_CHANNELS) else { continue };
        let is_idle =
            |stream: &Stream| !wanted.contains(stream) && backlog.queues_of(*stream).all(|it| it.1.others == 0);
        let mut idle: Vec<_> = channels().filter(is_idle).collect();
        idle.sort_by_cached_key(|stream| backlog.queues_of(*stream).map(|(_, tally)| tally.spares).sum::<u64>());
        to_forget.extend(idle.get(..excess)?);
    }
    Some(to_forget)
}

/// A channel keeps the number that format 3 gave it until none of its mail is unsettled, since order holds only within one.
fn stream_of<T: Tables>(tables: &mut T, Draft { to, content, .. }: &Draft) -> Stream {
    if content.envelope.is_parcel() {
        return Stream::of(&content.envelope);
    }
    let (key, by_name) = (tables.header().stream_key, Stream::by_name(&content.envelope));
    if tables.backlog(*to).has_stream(by_name) { by_name } else { key.stream(*to, &content.envelope) }
}

/// The next message's number, and its position in `stream`.
fn take_numbers(backlog: &mut Backlog, living: Incarnation, stream: Stream) -> (u64, u64) {
    let mut numbering = std::mem::take(&mut backlog.numbering);
    if numbering.incarnation != Some(living) {
        numbering = Numbering { incarnation: Some(living), ..Numbering::default() };
    }
    let (seq, positions) = (numbering.next_seq, &mut numbering.next_positions);
    if positions.len() > MAX_CHANNELS && !positions.contains_key(&stream) {
        positions.retain(|stream, _| backlog.has_stream(*stream));
    }
    // No position is above its message's number, so a stream that has been forgotten can safely go on from there.
    let position = positions.get(&stream).copied().unwrap_or(seq);
    positions.insert(stream, position + 1);
    backlog.numbering = Numbering { next_seq: seq + 1, ..numbering };
    (seq, position)
}

pub fn admit<T: Tables>(
    tables: &mut T,
    context: &Context,
    mut draft: Draft,
    carriage: Carriage,
    shared_body: Option<u64>,
) -> Result<Admission, T::Error> {
    let body_len = draft.content.body.len() as u32;
    let header = tables.header();
    header.accepted += 1;
    header.start.iter_mut().for_each(|start| start.had_mail = true);
    let (order, network_time) = (header.accepted, header.network_time(context.now));

    let (stream, backlog) = (stream_of(tables, &draft), tables.backlog(draft.to));
    let (seq, position) = take_numbers(backlog, context.incarnation, stream);
    let message = Outgoing {
        id: MessageId { from: context.office, to: draft.to, incarnation: context.incarnation, seq },
        order,
        stream,
        position,
        body_len,
        sent_at_ms: network_time.unwrap_or(context.wall_clock).as_millis() as u64,
        deadline: Deadline::Running(context.now.saturating_add(draft.deadline)),
        keyed: false,
        progress: Progress::Pending,
        carriage,
        charge: Charge { account: draft.payer.account, shared_body, ..Charge::default() },
    };
    outbox::recount(tables, None, &message);
    let envelope = &mut draft.content.envelope;
    envelope.stream = stream.number_for(envelope);
    (envelope.position, envelope.sent_at_ms) = ((position != seq).then_some(position), Some(message.sent_at_ms));
    tables.insert_outgoing(&message, &draft)?;
    Ok(Admission::New(message, Some(draft.content)))
}
