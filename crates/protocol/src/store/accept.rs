//! Takes new messages into the outbox: idempotency keys, limits and numbering.

use super::{
    Account, Admission, Amount, Backlog, Carriage, Change, Charge, Context, Deadline, Draft, Header, MAX_CHANNELS,
    Numbering, OutboxUsage, Outgoing, Payer, Progress, Refusal, RetryKey, Tables, outbox, to_key,
};
use crate::{Incarnation, MessageId, QueueId, Stream};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Priority};
use std::collections::{BTreeMap, BTreeSet};

/// So many streams' next positions are remembered though their mail has settled.
const STREAMS_NUMBERED: usize = 100;

#[derive(Clone, Copy, PartialEq)]
pub enum Spares {
    Stay,
    GiveWay,
}

/// What new mail asks of the outbox.
pub struct Demand {
    pub payer: Payer,
    pub is_urgent: bool,
    pub spares: Spares,
    /// To be stored, with each shared body once.
    pub bytes: u64,
    /// Whose keys must have room at once.
    pub to_key: u64,
    pub by_recipient: BTreeMap<OfficeId, (Amount, BTreeSet<Stream>)>,
}

/// The stored message that a draft repeats, or else the first draft of its batch with its key.
pub type Original = Result<MessageId, usize>;

pub fn accept<T: Tables>(
    tables: &mut T,
    context: &Context,
    drafts: &[Draft],
    spares: Spares,
) -> Result<Vec<Change>, T::Error> {
    let originals = match originals(tables, drafts)? {
        Ok(originals) => originals,
        Err(refusal) => return Ok(vec![Change::Refused(refusal)]),
    };
    // Drafts in a row with one body have the index of the first of them.
    let mut bodies = Vec::with_capacity(drafts.len());
    for (index, draft) in drafts.iter().enumerate() {
        bodies.push(bodies.last().copied().filter(|_| draft.payer.repeats_body).unwrap_or(index));
    }
    let new: Vec<(&Draft, usize)> = (0..drafts.len())
        .filter(|index| originals[*index] == Err(*index))
        .map(|index| (&drafts[index], bodies[index]))
        .collect();
    let giving_way = match Demand::of(tables, &new, spares).judge_unless_repeats(tables, context)? {
        Ok(giving_way) => giving_way,
        Err(refusal) => return Ok(vec![Change::Refused(refusal)]),
    };
    let mut admissions: Vec<Admission> = Vec::with_capacity(drafts.len());
    let mut first_orders = BTreeMap::new();
    let context = &with_best_clock(tables.header(), context);
    for (index, original) in originals.into_iter().enumerate() {
        admissions.push(match original {
            Ok(id) => Admission::Repeat(id),
            Err(first) if first < index => Admission::Repeat(admissions[first].id()),
            Err(_) => {
                let is_shared = bodies[index] != index || bodies.get(index + 1) == Some(&index);
                let order = tables.header().accepted + 1;
                let shared_body = is_shared.then(|| *first_orders.entry(bodies[index]).or_insert(order));
                admit(tables, context, (index, drafts[index].clone()), Carriage::Direct, shared_body)?
            }
        });
    }
    announce(tables, admissions, giving_way)
}

pub fn originals<T: Tables>(tables: &mut T, drafts: &[Draft]) -> Result<Result<Vec<Original>, Refusal>, T::Error> {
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
            return Ok(Err(Refusal::KeyConflict(index)));
        }
        originals.push(stored.map(|(id, _)| id).ok_or(first));
    }
    Ok(Ok(originals))
}

pub fn announce<T: Tables>(
    tables: &mut T,
    admissions: Vec<Admission>,
    giving_way: Vec<QueueId>,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = vec![Change::Accepted(admissions)];
    for queue in giving_way {
        changes.extend(outbox::forget_spares(tables, queue)?);
    }
    Ok(changes)
}

/// No time has passed backwards since the network's was last heard.
pub fn with_best_clock(header: &Header, context: &Context) -> Context {
    let last_heard = header.clock_offset.map(|(offset, _)| context.now + offset);
    Context { wall_clock: context.wall_clock.max(last_heard.unwrap_or_default()), ..*context }
}

impl Demand {
    /// `new` has each draft with the number of its body.
    fn of<T: Tables>(tables: &mut T, new: &[(&Draft, usize)], spares: Spares) -> Self {
        let mut by_recipient = BTreeMap::<OfficeId, (Amount, BTreeSet<Stream>)>::new();
        for (draft, _) in new {
            let (amount, streams) = by_recipient.entry(draft.to).or_default();
            *amount = Amount { messages: amount.messages + 1, bytes: amount.bytes + draft.content.body.len() as u64 };
            streams.insert(stream_of(tables, draft));
        }
        let bodies = || new.chunk_by(|a, b| a.1 == b.1).map(|sharers| sharers[0].0.content.body.len());
        Self {
            payer: new.first().map(|(draft, _)| draft.payer).unwrap_or_default(),
            is_urgent: new.iter().all(|(draft, _)| draft.content.envelope.priority == Priority::Urgent),
            spares,
            bytes: bodies().sum::<usize>() as u64,
            to_key: bodies().map(to_key).sum(),
            by_recipient,
        }
    }

    /// A repeat is answered however full the outbox is.
    pub fn judge_unless_repeats<T: Tables>(
        self,
        tables: &mut T,
        context: &Context,
    ) -> Result<Result<Vec<QueueId>, Refusal>, T::Error> {
        if self.by_recipient.is_empty() { Ok(Ok(Vec::new())) } else { self.judge(tables, context) }
    }

    /// Gives the queues that must go to make room.
    pub fn judge<T: Tables>(
        self,
        tables: &mut T,
        context: &Context,
    ) -> Result<Result<Vec<QueueId>, Refusal>, T::Error> {
        let has_limits = !self.payer.is_finishing() || tables.replays_earlier_version();
        let Self { payer: Payer { account, limit_bytes, .. }, is_urgent, spares, bytes, to_key, by_recipient } = self;
        let (header, limits, mut giving_way) = (*tables.header(), context.limits, Vec::new());
        let exceeds = |used: u64, limit: u64| {
            has_limits && used > limit.saturating_add(if is_urgent { limit.div_ceil(8) } else { 0 })
        };
        let messages: u64 = by_recipient.values().map(|(amount, _)| amount.messages).sum();
        let own_limit = if account == Account::OFFICE { limits.bytes } else { limit_bytes.unwrap_or(limits.bytes / 2) };
        if exceeds(bytes, own_limit.min(limits.bytes))
            || by_recipient.values().any(|(new, _)| exceeds(new.bytes, limits.bytes_per_recipient))
        {
            return Ok(Err(Refusal::NeverFits));
        }
        if account != Account::OFFICE {
            let used = tables.usage().of(account);
            let by_bytes = exceeds(used.bytes + bytes, own_limit);
            if by_bytes || exceeds(used.messages + messages, limits.messages.div_ceil(2)) {
                return Ok(Err(Refusal::AccountFull { by_bytes }));
            }
        }
        // They count against their own token, and go once they have arrived. Until then they shut nobody else out.
        let passing = if tables.replays_earlier_version() { 0 } else { tables.usage().bulletin_keys() };
        if exceeds(tables.usage().messages() + messages, limits.messages)
            || exceeds(header.outbox_messages + messages, OutboxUsage::most_rows(limits.messages))
            || exceeds(header.outbox_bytes.saturating_sub(passing) + bytes, limits.bytes)
        {
            return Ok(Err(Refusal::OutboxFull));
        }
        let mut refusal = None;
        for (to, (new, streams)) in by_recipient {
            let backlog = tables.backlog(to);
            let overflows = |used: Amount, part: fn(u64) -> u64| {
                exceeds(used.messages + new.messages, part(limits.messages_per_recipient))
                    || exceeds(used.bytes + new.bytes, part(limits.bytes_per_recipient))
            };
            // Most offices write to one recipient, so a token that filled that one's part would shut out all the others.
            let counted = || backlog.undelivered.iter().chain(backlog.spares.iter().filter(|_| spares == Spares::Stay));
            let own: Amount = counted().filter(|(of, _)| **of == account).map(|(_, amount)| *amount).sum();
            if overflows(counted().map(|(_, amount)| *amount).sum(), |limit| limit)
                || account != Account::OFFICE && own.messages > 0 && overflows(own, |limit| limit - limit / 8)
            {
                refuse_also(&mut refusal, to, Refusal::RecipientFull);
                continue;
            }
            let idle = channels_to_forget(backlog, account, &streams)
                .filter(|idle| idle.is_empty() || spares == Spares::GiveWay);
            let Some(idle) = idle else {
                refuse_also(&mut refusal, to, Refusal::TooManyChannels);
                continue;
            };
            for stream in idle {
                let queues = backlog.queues_of(stream);
                giving_way.extend(queues.map(|(incarnation, _)| QueueId { peer: to, stream, incarnation }));
            }
        }
        if let Some(refusal) = refusal {
            return Ok(Err(refusal));
        }
        let disk = bytes + messages * super::PARITY_BYTES + tables.room_for_keys(to_key);
        let lack = if is_urgent { tables.lacks_room_for_urgent(disk)? } else { tables.lacks_room(disk)? };
        Ok(lack.map_or(Ok(giving_way), |cause| Err(Refusal::NoRoom(cause))))
    }
}

fn refuse_also(refusal: &mut Option<Refusal>, to: OfficeId, as_first: fn(OfficeId, Vec<OfficeId>) -> Refusal) {
    match refusal {
        Some(Refusal::RecipientFull(_, later) | Refusal::TooManyChannels(_, later)) => later.push(to),
        _ => *refusal = Some(as_first(to, Vec::new())),
    }
}

/// Those with nothing but spares that must go for `wanted` to fit, the smallest first. `None` if there are too few.
/// A scoped token leaves an eighth of the channels to the others.
fn channels_to_forget(backlog: &Backlog, account: Account, wanted: &BTreeSet<Stream>) -> Option<Vec<Stream>> {
    const MOST_OF_A_TOKEN: usize = MAX_CHANNELS - MAX_CHANNELS / 8;
    let (mut to_forget, new) = (Vec::new(), || wanted.iter().copied().filter(|it| !backlog.has_stream(*it)));
    if backlog.queues.len() + wanted.len() <= MOST_OF_A_TOKEN {
        return Some(to_forget);
    }
    for priority in Priority::ALL {
        let counts = |stream: &Stream| stream.priority() == priority && stream.is_named_channel();
        let Some(added @ 1..) = Some(new().filter(counts).count()) else { continue };
        let own = backlog.tokens_channels.range((account, Stream(0))..=(account, Stream(u64::MAX)));
        let own = Vec::from_iter(own.map(|((_, stream), _)| *stream).filter(counts));
        let mut all = Vec::from_iter(backlog.queues.keys().map(|(stream, _)| *stream).filter(counts));
        all.dedup();
        let own_limit = if account == Account::OFFICE { MAX_CHANNELS } else { MOST_OF_A_TOKEN };
        let [of_own, of_all] =
            [(&own, own_limit), (&all, MAX_CHANNELS)].map(|(it, most)| (it.len() + added).saturating_sub(most));
        if of_own + of_all == 0 {
            continue;
        }
        let is_idle =
            |stream: &Stream| !wanted.contains(stream) && backlog.queues_of(*stream).all(|it| it.1.others == 0);
        let mut idle = Vec::from_iter(if of_own > 0 { own } else { all }.into_iter().filter(is_idle));
        idle.sort_by_cached_key(|stream| backlog.queues_of(*stream).map(|(_, tally)| tally.spares).sum::<u64>());
        to_forget.extend(idle.get(..of_own.max(of_all))?);
    }
    Some(to_forget)
}

/// Mail that format 3 stored keeps its stream. Later mail of that channel gets one from which the office can tell what it follows.
pub fn stream_of<T: Tables>(tables: &mut T, Draft { to, content, .. }: &Draft) -> Stream {
    if content.envelope.is_parcel() {
        return Stream::of(&content.envelope);
    }
    let (key, by_name) = (tables.header().stream_key, Stream::by_name(&content.envelope));
    if tables.replays_earlier_version() && tables.backlog(*to).has_stream(by_name) {
        return by_name;
    }
    let (backlog, next) =
        (tables.backlog(*to), content.envelope.channel.as_ref().map(|_| key.stream_after(*to, by_name)));
    next.filter(|next| backlog.has_stream(by_name) || backlog.has_stream(*next))
        .unwrap_or_else(|| key.stream(*to, &content.envelope))
}

/// The next message's number, and its position in `stream`.
fn take_numbers(backlog: &mut Backlog, living: Incarnation, stream: Stream) -> (u64, u64) {
    let mut numbering = std::mem::take(&mut backlog.numbering);
    if numbering.incarnation != Some(living) {
        numbering = Numbering { incarnation: Some(living), ..Numbering::default() };
    }
    let (seq, positions) = (numbering.next_seq, &mut numbering.next_positions);
    // With many in use, as many again may gather, so that each new channel does not go through them all.
    let most = STREAMS_NUMBERED + 2 * backlog.queues.len().saturating_sub(STREAMS_NUMBERED);
    if positions.len() > most && !positions.contains_key(&stream) {
        positions.retain(|stream, _| backlog.has_stream(*stream));
        numbering.last_digests.retain(|stream, _| backlog.has_stream(*stream));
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
    (nth, draft): (usize, Draft),
    carriage: Carriage,
    shared_body: Option<u64>,
) -> Result<Admission, T::Error> {
    let (body_len, account) = (draft.content.body.len() as u32, draft.payer.account);
    let (message, draft) =
        number(tables, context, draft, body_len, Charge { account, shared_body, ..Charge::default() });
    let message = Outgoing { carriage, ..message };
    outbox::recount(tables, None, &message);
    tables.insert_outgoing(&message, (nth, &draft), None)?;
    Ok(Admission::New(message, Some(draft.content)))
}

/// Makes the draft's row, and fills in its envelope.
pub fn number<T: Tables>(
    tables: &mut T,
    context: &Context,
    mut draft: Draft,
    body_len: u32,
    charge: Charge,
) -> (Outgoing, Draft) {
    let header = tables.header();
    header.accepted += 1;
    header.start.iter_mut().for_each(|start| (start.had_mail, start.is_quiet) = (true, false));
    let (order, network_time) = (header.accepted, header.network_time(context.now));
    let date = header.date(context.now, context.wall_clock);

    let (stream, backlog) = (stream_of(tables, &draft), tables.backlog(draft.to));
    let (seq, position) = take_numbers(backlog, context.incarnation, stream);
    let message = Outgoing {
        id: MessageId { from: context.office, to: draft.to, incarnation: context.incarnation, seq },
        order,
        stream,
        position,
        body_len,
        sent_at_ms: date.as_millis() as u64,
        deadline: Deadline::Running(context.now.saturating_add(draft.deadline)),
        keyed: false,
        rescues: 0,
        progress: Progress::Pending,
        carriage: Carriage::Direct,
        charge,
        piece: draft.content.envelope.piece,
        expanded_len: draft.content.envelope.expanded_len,
    };
    let envelope = &mut draft.content.envelope;
    let start = tables.header().start.filter(|_| !stream.is_of_parcels());
    envelope.password = start.and_then(|start| start.password_for(draft.to));
    envelope.origin = start.map(|start| start.origin());
    let own_time = context.now + context.slept;
    envelope.undated_at_ms = (network_time.is_none() && start.is_some()).then_some(own_time.as_millis() as u64);
    envelope.stream = stream.number_for(envelope);
    (envelope.position, envelope.sent_at_ms) = ((position != seq).then_some(position), Some(message.sent_at_ms));
    link(tables.backlog(draft.to), &message, envelope);
    (message, draft)
}

fn link(backlog: &mut Backlog, message: &Outgoing, envelope: &mut Envelope) {
    let awaits_word = backlog.queues.get(&(message.stream, message.id.incarnation)).is_some_and(|it| it.others > 0);
    let last_digests = &mut backlog.numbering.last_digests;
    envelope.link = last_digests.get(&message.stream).copied().filter(|_| awaits_word);
    last_digests.extend(envelope.digest(message.id.seq).map(|digest| (message.stream, digest)));
}
