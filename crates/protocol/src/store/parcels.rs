//! Parcels are messages of the outbox like any other. These commands tie them to the mail that they carry.

use super::accept::admit;
use super::{
    Account, Backlog, Carriage, Change, Context, Draft, Era, Handling, Incoming, Inconsistent, Labels, Outgoing,
    Progress, Tables, charge_for, inbox_disk_for, outbox,
};
use crate::{Incarnation, MessageId, QueueId, Ranges, Stream};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::borrow::{Borrow, BorrowMut};
use std::collections::BTreeSet;

/// For one recipient and priority. They count as channels, so the rest of those stay for the mailbox's own mail.
pub(crate) const MAX_SENDERS_STREAMS: usize = 32;
const MAX_SIDE_LINES: usize = 16;
/// Of one withdrawn message. A renewal makes the second.
const MOST_COPIES_KEPT: usize = 2;
/// A key's size against its message's, on 48 relays. More relays need less.
const KEY_PERCENT: u64 = 250;
const MOST_NOTES_ON_A_FULL_DISK: u64 = 16;

/// The outbox's limits do not apply, or a full one could never drain. Few parcels are under way at once.
pub fn deposit<T: Tables>(
    tables: &mut T,
    context: &Context,
    peer: OfficeId,
    parcels: &[(Draft, Option<(QueueId, u64)>)],
) -> Result<Vec<Change>, T::Error> {
    let places = || parcels.iter().filter_map(|(draft, place)| place.filter(|_| !is_note(draft)));
    let mut originals = Vec::new();
    for (queue, position) in places() {
        originals.extend(tables.queued(queue, position..position + 1, 1)?);
    }
    originals.retain(|row| matches!(row.borrow().progress, Progress::Pending | Progress::Delivered));
    if originals.len() < places().count() {
        let first = places().take(1);
        return Ok(first.map(|(queue, position)| Change::Deposited { queue, position, is_held: false }).collect());
    }
    let bytes = parcels.iter().map(|(draft, _)| draft.content.body.len() as u64).sum();
    if !can_deposit(tables, bytes)? && !take_room_to_bury(tables, parcels, bytes)? {
        return Ok(vec![Change::NoRoomToDeposit(peer, places().next())]);
    }
    let oldest = originals.iter().map(|row| row.borrow().order).min();
    let (mut originals, mut admissions) = (originals.into_iter(), Vec::new());
    for (nth, (draft, place)) in parcels.iter().enumerate() {
        let carriage = match *place {
            None => Carriage::Direct,
            Some((queue, position)) if is_note(draft) => Carriage::TombstoneOf(queue, position),
            Some((queue, position)) => Carriage::CopyOf(queue, position),
        };
        let admission = admit(tables, context, (nth, draft.clone()), carriage, None)?;
        if matches!(carriage, Carriage::CopyOf(..))
            && let Some(mut row) = originals.next()
        {
            row.borrow_mut().carriage = Carriage::Deposited(admission.id());
            tables.update_outgoing(row)?;
        }
        admissions.push(admission);
    }
    let copied = oldest.map(|oldest| Change::Copied { oldest, last_parcel: tables.header().accepted });
    Ok([Change::Accepted(admissions)].into_iter().chain(copied).collect())
}

fn is_note(parcel: &Draft) -> bool {
    Stream::of(&parcel.content.envelope) == Stream::of_notes()
}

/// Parcels may go below the bar for new messages, but never take the room that their own keys will need.
fn can_deposit<T: Tables>(tables: &mut T, bytes: u64) -> Result<bool, T::Error> {
    let keys = room_to_key(bytes + tables.usage().unkeyed_copies());
    Ok(tables.lacks_room(bytes)?.is_none() || bytes + keys <= tables.room_to_send()?)
}

/// A full disk must not let cancelled mail through. Few tombstones wait at once, since their mailbox may be away.
fn take_room_to_bury<T: Tables>(
    tables: &mut T,
    parcels: &[(Draft, Option<(QueueId, u64)>)],
    bytes: u64,
) -> Result<bool, T::Error> {
    let Some((tombstone, _)) = parcels.first().filter(|(draft, place)| is_note(draft) && place.is_some()) else {
        return Ok(false);
    };
    let notes = tables.backlog(tombstone.to).queues.iter().filter(|((stream, _), _)| *stream == Stream::of_notes());
    let (waiting, parity) = (notes.map(|(_, it)| it.others).sum::<u64>(), parcels.len() as u64 * super::PARITY_BYTES);
    Ok(waiting < MOST_NOTES_ON_A_FULL_DISK
        && tables.take_room_to_cancel(bytes + parity, room_to_key(bytes) + parity)?)
}

pub fn room_to_key(bytes: u64) -> u64 {
    bytes * KEY_PERCENT / 100
}

pub fn recall<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    positions: &Ranges,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    outbox::for_each(tables, queue, positions, |tables, mut row| {
        let Outgoing { carriage, .. } = *row.borrow();
        if carriage.was_sealed() || row.borrow().is_spare() {
            row.borrow_mut().carriage = Carriage::Lapsed;
            tables.update_outgoing(row)?;
        }
        if let Carriage::Deposited(parcel) = carriage {
            changes.extend(outbox::cancel(tables, context, parcel)?);
        }
        Ok(())
    })?;
    Ok(changes)
}

/// A parcel that is refused counts as lost, which tells its sender that it is not held.
pub fn take<T: Tables>(
    tables: &mut T,
    context: &Context,
    parcel: &Incoming,
    rank: u64,
    era: Era,
    handling: &Handling,
) -> Result<Vec<Change>, T::Error> {
    let mut cursor = tables.cursor(parcel.queue())?.unwrap_or_default();
    if !cursor.can_deliver(parcel.position) {
        return Err(Inconsistent(format!("parcel {} is not the next of its queue", parcel.id)).into());
    }
    cursor.deliver(parcel.stream, parcel.position, parcel.id.seq, rank, era);
    cursor.note_sharing(parcel.id.seq, tables.header(), context);
    let mut changes = match handling {
        Handling::Forward(draft, quota, labels) => hold(tables, context, parcel.id.from, draft, *quota, labels)?,
        Handling::ForwardUnlabelled(draft, quota) => {
            hold(tables, context, parcel.id.from, draft, *quota, &Labels::None)?
        }
        Handling::Opened | Handling::Refuse => Vec::new(),
    };
    let is_refused = !matches!(changes.last(), Some(Change::Accepted(_))) && !matches!(handling, Handling::Opened);
    if is_refused {
        cursor.lose(parcel.position);
    }
    tables.put_cursor(parcel.queue(), Some(cursor))?;
    changes.push(Change::Collected(Incoming { damaged: is_refused, ..*parcel }));
    Ok(changes)
}

/// A tombstone erases what it withdraws even if it is refused, since that needs no room.
fn hold<T: Tables>(
    tables: &mut T,
    context: &Context,
    sender: OfficeId,
    draft: &Draft,
    quota: u64,
    labels: &Labels,
) -> Result<Vec<Change>, T::Error> {
    let (mut changes, mut carriage, mut is_wanted) = (Vec::new(), Carriage::HeldFor(sender), true);
    match labels {
        Labels::None => {}
        Labels::Mail(label) => carriage = Carriage::HeldAs(sender, *label),
        &Labels::SealedMail { label, sealing_key } => carriage = Carriage::HeldSealed(sender, label, sealing_key),
        Labels::Tombstone { erases, keeps_unsent, serves_addressee } => {
            let mut held = tables.backlog(draft.to).parcels.range((sender, false)..=(sender, true));
            is_wanted = *serves_addressee || held.next().is_some();
            let copy =
                erases.iter().find_map(|label| copies(tables.backlog(draft.to), context, draft.to, *label).pop());
            if let Some(row) = copy.map(|id| tables.outgoing(id)).transpose()?.flatten() {
                carriage = Carriage::HeldAhead(sender, row.borrow().stream.main_line());
            }
            changes = erase(tables, context, draft.to, erases, *keeps_unsent)?;
        }
    }
    let (disk, has_freed_disk) = (inbox_disk_for(draft.content.body.len()), !changes.is_empty());
    let has_disk = if has_freed_disk { can_deposit(tables, disk)? } else { tables.lacks_room(disk)?.is_none() };
    if is_wanted && has_disk && is_within_limits(tables, context, sender, draft, quota) {
        let (mut draft, stream) = (draft.clone(), Stream::of(&draft.content.envelope));
        if stream.is_of_one_senders_parcels() {
            let line =
                [stream, stream.main_line()].into_iter().find(|it| may_use(tables.backlog(draft.to), sender, *it));
            draft.content.envelope.stream = line.and_then(|line| line.parcel_envelope().stream);
        }
        changes.push(Change::Accepted(vec![admit(tables, context, (0, draft), carriage, None)?]));
    } else if let Labels::Tombstone { erases, .. } = labels {
        changes.extend(erase(tables, context, draft.to, erases, false)?);
    }
    Ok(changes)
}

fn copies(backlog: &Backlog, context: &Context, to: OfficeId, label: u64) -> Vec<MessageId> {
    let copies = backlog.labelled.range((label, Incarnation(0), 0)..).take_while(|it| it.0 == label);
    copies.map(|&(_, incarnation, seq)| MessageId { from: context.office, to, incarnation, seq }).collect()
}

fn erase<T: Tables>(
    tables: &mut T,
    context: &Context,
    to: OfficeId,
    labels: &[u64],
    mut keeps_unsent: bool,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    let mut seen = BTreeSet::new();
    for &label in labels.iter().filter(|label| seen.insert(**label)) {
        let copies = copies(tables.backlog(to), context, to, label);
        for &id in &copies {
            // A sender could otherwise have one small tombstone after another read many rows.
            let may_stay = keeps_unsent && copies.len() <= MOST_COPIES_KEPT;
            if !may_stay || tables.outgoing(id)?.is_some_and(|row| row.borrow().keyed) {
                changes.extend(outbox::cancel(tables, context, id)?);
            }
        }
        // The first message is proof enough.
        keeps_unsent &= copies.is_empty();
    }
    Ok(changes)
}

/// Whether a sender's parcel may go into its own stream, and not the common one. It must not pass those that are there.
fn may_use(backlog: &Backlog, sender: OfficeId, own: Stream) -> bool {
    if backlog.has_stream(own) {
        return true;
    }
    let is_rival = |stream: &Stream| stream.priority() == own.priority() && stream.is_of_one_senders_parcels();
    let rivals: BTreeSet<Stream> = backlog.queues.keys().map(|(stream, _)| *stream).filter(is_rival).collect();
    !backlog.common_parcels.contains_key(&(sender, Stream::of_parcels(own.priority())))
        && rivals.iter().filter(|it| it.is_side_line() == own.is_side_line()).count()
            < if own.is_side_line() { MAX_SIDE_LINES } else { MAX_SENDERS_STREAMS }
}

/// No sender may hold more of a quota than is still free, so that none can shut out the others, and its urgent mail is
/// counted by itself. Half of the outbox is kept for the mailbox's own mail. Notes may go an eighth past each of those
/// limits, so that mail cannot shut out its own cancel.
fn is_within_limits<T: Tables>(tables: &mut T, context: &Context, sender: OfficeId, draft: &Draft, quota: u64) -> bool {
    let (disk, header, limits) = (charge_for(draft.content.body.len()), *tables.header(), context.limits);
    let all_held = tables.usage().of(Account::MAILBOX);
    let held = &tables.backlog(draft.to).parcels;
    let counts_only_urgent = draft.content.envelope.priority == Priority::Urgent;
    let own: u64 = held.range((sender, counts_only_urgent)..=(sender, true)).map(|(_, bytes)| bytes).sum();
    let widened = |limit: u64| limit.saturating_add(if is_note(draft) { limit / 8 } else { 0 });
    own + disk + held.values().sum::<u64>() <= widened(quota)
        && all_held.messages < widened(limits.messages / 2)
        && all_held.bytes + disk <= widened(limits.bytes / 2)
        && header.outbox_messages < super::OutboxUsage::most_rows(limits.messages)
        && header.outbox_bytes + disk <= limits.bytes
}
