//! What becomes of an accepted message: it is keyed, given up on, or settled by the recipient's word.

use super::trail::{Evidence, Examiner, Finding};
use super::{
    Carriage, Change, Charge, Context, Deadline, Inconsistent, Keying, Outgoing, PatchKeying, Progress, Reason, Stamp,
    Tables, Verdict,
};
use crate::{MessageId, QueueId, Ranges, Time};
use splitmesh_flow::Exposure;
use splitmesh_roster::OfficeId;
use std::borrow::{Borrow, BorrowMut};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Rows in memory at once, and deadlines handled by one command.
const BATCH: usize = 1024;
const ARRIVALS_NOTED_EVERY: Time = Time::from_secs(10);
/// So long after its deadline, no recipient delivers a sealed copy.
const COPY_OUTLIVES_DEADLINE: Time = Time::from_secs(60);
/// So long after its deadline, a message waits no more for a silent recipient's word. No mailbox has a copy by then, and
/// offices that are each away for a month have had time to exchange a receipt.
const OVERDUE_LIFE: Time = Time::from_secs(90 * 24 * 3600);

/// Keys that have no room are refused. If they waited, so would the later commands that make room.
pub fn key<T: Tables>(
    tables: &mut T,
    keyings: &[(MessageId, Keying)],
    exposure: &Exposure,
) -> Result<Vec<Change>, T::Error> {
    let disk: u64 = keyings.iter().map(|(_, it)| it.shape.key_len() as u64 + super::PARITY_BYTES).sum();
    let has_room = disk <= tables.room_to_send()? || take_room_for_tombstones(tables, keyings, disk)?;
    let mut keyed = Vec::with_capacity(keyings.len());
    for (nth, (id, keying)) in keyings.iter().enumerate() {
        let Some(mut row) = tables.outgoing(*id)? else { continue };
        let before: Outgoing = *row.borrow();
        if matches!(before.progress, Progress::Withheld(_)) {
            continue;
        }
        check_turn(&before, keying.rescue)?;
        if !has_room {
            return Ok(vec![Change::NoRoomToKey(before.queue(), before.position)]);
        }
        let charge = Charge { key_len: keying.shape.key_len() as u32, ..before.charge };
        *row.borrow_mut() = Outgoing { keyed: true, rescues: keying.rescue, charge, ..before };
        recount(tables, Some(&before), row.borrow());
        keyed.push((row, (nth, keying)));
    }
    let Some(first) = keyed.first().map(|(row, _)| *row.borrow()) else { return Ok(Vec::new()) };
    let counts = |row: &Outgoing| row.rescues > 0 || row.piece.is_none_or(|piece| piece.index == 0);
    let messages = keyed.iter().filter(|(row, _)| counts(row.borrow())).count() as u64;
    tables.insert_keyings(keyed, exposure)?;
    Ok(count_keying(tables, first, messages))
}

fn take_room_for_tombstones<T: Tables>(
    tables: &mut T,
    keyings: &[(MessageId, Keying)],
    disk: u64,
) -> Result<bool, T::Error> {
    for (id, _) in keyings {
        if tables.outgoing(*id)?.is_some_and(|row| matches!(row.borrow().carriage, Carriage::TombstoneOf(..))) {
            return tables.take_room_to_cancel(disk, 0);
        }
    }
    Ok(false)
}

fn count_keying<T: Tables>(tables: &mut T, first: Outgoing, messages: u64) -> Vec<Change> {
    let Some((by, keyings)) = tables.header().count_keying() else { return Vec::new() };
    let (order, to, is_rescue) = (first.order, first.id.to, first.rescues > 0);
    vec![Change::Keyed { order, by, keyings, to, messages, is_rescue }]
}

pub fn key_patch<T: Tables>(tables: &mut T, id: MessageId, patch: &PatchKeying) -> Result<Vec<Change>, T::Error> {
    let Some(mut row) = tables.outgoing(id)? else { return Ok(Vec::new()) };
    let (before, key_len): (Outgoing, _) = (*row.borrow(), patch.own_key_at + patch.shape.key_len() as u32);
    check_turn(&before, patch.rescue)?;
    if u64::from(key_len) + super::PARITY_BYTES > tables.room_to_send()? {
        return Ok(vec![Change::NoRoomToKey(before.queue(), before.position)]);
    }
    *row.borrow_mut() = Outgoing { rescues: patch.rescue, charge: Charge { key_len, ..before.charge }, ..before };
    recount(tables, Some(&before), row.borrow());
    let after = *row.borrow();
    tables.insert_patch(row, patch)?;
    Ok(count_keying(tables, after, 1))
}

/// No two sharings of a message have the same number.
fn check_turn(message: &Outgoing, rescue: u8) -> Result<(), Inconsistent> {
    match u16::from(message.keyed) + u16::from(message.rescues) {
        next if next == u16::from(rescue) => Ok(()),
        next => Err(Inconsistent(format!("message {} already has {next} ledgers, and not {rescue}", message.id))),
    }
}

pub fn erase_keys<T: Tables>(tables: &mut T, queue: QueueId, positions: &Ranges) -> Result<(), T::Error> {
    for_each(tables, queue, positions, |tables, mut row| {
        let before: Outgoing = *row.borrow();
        if !before.is_spare() || !before.has_content() || before.charge.key_len == 0 || before.rescues == u8::MAX {
            return Ok(());
        }
        row.borrow_mut().charge.key_len = 0;
        recount(tables, Some(&before), row.borrow());
        tables.erase_key(row)
    })
}

/// Brings all that is derived from the rows up to date with a new or changed one.
pub fn recount<T: Tables>(tables: &mut T, before: Option<&Outgoing>, after: &Outgoing) {
    // In this order, so that a stream or a shared body that stays is never counted down to nothing.
    if !after.progress.is_settled() {
        tables.backlog(after.id.to).add(after);
        tables.usage().add(after);
        tables.header().outbox_messages += 1;
        tables.header().outbox_pieces += u64::from(after.is_inner_piece());
    } else if let Some(label) = after.label() {
        tables.backlog(after.id.to).labelled.remove(&label);
    }
    if let Some(before) = before {
        tables.backlog(before.id.to).remove(before);
        tables.usage().remove(before);
        tables.header().outbox_messages -= 1;
        tables.header().outbox_pieces -= u64::from(before.is_inner_piece());
    }
    tables.header().outbox_bytes = tables.usage().bytes();
}

/// Has those of the messages that are spares give way, each with all its pieces.
pub fn release<T: Tables>(tables: &mut T, ids: &[MessageId], forgets: bool) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for id in ids {
        let Some(spare) = tables.outgoing(*id)?.map(|row| *row.borrow()).filter(Outgoing::is_spare) else { continue };
        changes.extend(release_spares(tables, spare.queue(), spare.file_positions(), forgets)?);
    }
    Ok(changes)
}

/// For a queue that has nothing but spares.
pub fn forget_spares<T: Tables>(tables: &mut T, queue: QueueId) -> Result<Vec<Change>, T::Error> {
    release_spares(tables, queue, 0..u64::MAX, true)
}

fn release_spares<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    positions: Range<u64>,
    forgets: bool,
) -> Result<Vec<Change>, T::Error> {
    let (mut changes, mut released) = (Vec::new(), Ranges::default());
    for_each(tables, queue, &positions.into(), |tables, mut row| {
        let before: Outgoing = *row.borrow();
        if !before.is_spare() {
            return Ok(());
        }
        let after: &mut Outgoing = row.borrow_mut();
        after.charge.is_released = true;
        if forgets {
            after.progress = Progress::DeliveredAndForgotten;
            changes.push(Change::Withdrawn(*after));
        } else {
            released.insert(after.position..after.position + 1);
        }
        recount(tables, Some(&before), after);
        tables.update_outgoing(row)
    })?;
    changes.extend((!released.is_empty()).then_some(Change::Released(queue, released)));
    Ok(changes)
}

/// A file can arrive only whole, so one piece that is given up or lost stops the others. Once the file surely cannot
/// arrive, none of them need be kept.
pub fn stop_files<T: Tables>(
    tables: &mut T,
    context: &Context,
    pieces: impl IntoIterator<Item = Outgoing>,
) -> Result<Vec<Change>, T::Error> {
    let mut files = BTreeMap::new();
    for piece in pieces.into_iter().filter(|row| row.piece.is_some()) {
        let reason = match piece.progress {
            Progress::Overdue(reason) | Progress::Withheld(reason) | Progress::Failed { reason, .. } => reason,
            Progress::DeliveredButLost => Reason::Incomplete,
            _ => continue,
        };
        let Range { start, end } = piece.file_positions();
        let (_, has_settled_piece, is_lost) =
            files.entry((piece.queue(), start, end)).or_insert((reason, false, false));
        *has_settled_piece |= piece.progress.is_settled();
        *is_lost |= piece.progress == Progress::DeliveredButLost;
    }
    let mut changes = Vec::new();
    for ((queue, start, end), (reason, has_settled_piece, is_lost)) in files {
        let positions = (start..end).into();
        changes.extend(withdraw(tables, context, queue, &positions, reason)?);
        if is_lost {
            // Clients hear only of the last piece, whichever it was that went bad.
            for_each(tables, queue, &positions, |tables, row| {
                if row.borrow().progress == Progress::Delivered {
                    changes.extend(announce(tables, row, Progress::DeliveredButLost)?);
                }
                Ok(())
            })?;
        }
        let last = tables.queued(queue, end - 1..end, 1)?.pop();
        if has_settled_piece || last.is_none_or(|last| !last.borrow().has_content()) {
            for_each(tables, queue, &positions, |tables, mut row| {
                let before: Outgoing = *row.borrow();
                row.borrow_mut().charge.is_released = true;
                recount(tables, Some(&before), row.borrow());
                tables.update_outgoing(row)
            })?;
        }
    }
    Ok(changes)
}

pub fn cancel<T: Tables>(tables: &mut T, context: &Context, id: MessageId) -> Result<Vec<Change>, T::Error> {
    let Some(row) = tables.outgoing(id)? else { return Ok(Vec::new()) };
    give_up(tables, context, row, Reason::Cancelled)
}

pub fn withdraw<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    positions: &Ranges,
    reason: Reason,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for_each(tables, queue, positions, |tables, row| {
        give_up(tables, context, row, reason).map(|change| changes.extend(change))
    })?;
    Ok(changes)
}

/// Whether no share or sealed copy of it can exist. An earlier incarnation may have keyed it on a later disk.
fn is_unsent(message: &Outgoing, context: &Context) -> bool {
    !message.has_left() && message.id.incarnation == context.incarnation
}

/// For a cause that only this disk records. A rollback would undo it, so the message cannot fail yet.
fn give_up<T: Tables>(
    tables: &mut T,
    context: &Context,
    mut row: T::OutboxRow,
    reason: Reason,
) -> Result<Vec<Change>, T::Error> {
    let before: Outgoing = *row.borrow();
    if before.progress != Progress::Pending || before.stream.is_of_parcels() {
        return give_up_for_good(tables, context, row, reason);
    }
    let is_unsent = is_unsent(&before, context);
    // Cancelling is the way out of a full outbox, also while the recipient is away.
    if is_unsent || reason == Reason::Cancelled && !before.has_left() {
        row.borrow_mut().charge.is_released = true;
        recount(tables, Some(&before), row.borrow());
    }
    announce(tables, row, if is_unsent { Progress::Withheld(reason) } else { Progress::Overdue(reason) })
}

/// For a cause that every copy of the store would find too, as it would a deadline.
fn give_up_for_good<T: Tables>(
    tables: &mut T,
    context: &Context,
    row: T::OutboxRow,
    reason: Reason,
) -> Result<Vec<Change>, T::Error> {
    let message: Outgoing = *row.borrow();
    // Nobody is told a parcel's fate, and its recipient may never return to give its word.
    let needs_word = !is_unsent(&message, context) && !message.stream.is_of_parcels();
    let progress = match message.progress {
        Progress::Pending if needs_word => Progress::Overdue(reason),
        Progress::Pending => Progress::Failed { reason, maybe_delivered: false },
        _ => return Ok(Vec::new()),
    };
    announce(tables, row, progress)
}

fn announce<T: Tables>(tables: &mut T, row: T::OutboxRow, progress: Progress) -> Result<Vec<Change>, T::Error> {
    let withdrawn = Change::Withdrawn(Outgoing { progress, ..*row.borrow() });
    Ok([withdrawn].into_iter().chain(set_progress(tables, row, progress)?).collect())
}

/// Moves the deadlines of a batch from running time to network time, which also counts time switched off.
fn stamp_batch<T: Tables>(tables: &mut T, stamp: Stamp) -> Result<Option<Change>, T::Error> {
    let header = tables.header();
    if let Some((before, is_fresh)) = header.clock_offset {
        // The relays' clocks may have been set back, and this mail must not expire by what they read before.
        let offset = stamp.network_time.saturating_sub(stamp.as_of).min(before);
        header.clock_offset = Some((offset, is_fresh));
        if let Some(start) = header.start.as_mut().filter(|_| is_fresh) {
            start.dating.on_stamp(stamp, before);
            start.dating.on_clock(offset, header.accepted);
        }
    }
    let dating = header.start.map(|start| start.dating).unwrap_or_default();
    let rows = tables.unstamped(stamp.up_to, BATCH)?;
    let is_last = rows.len() < BATCH;
    for mut row in rows {
        let deadline = &mut row.borrow_mut().deadline;
        if let Deadline::Running(at) = *deadline {
            *deadline = Deadline::Network(stamp.network_time.saturating_add(at).saturating_sub(stamp.as_of));
        }
        tables.update_outgoing(row)?;
    }
    Ok(is_last.then_some(Change::Stamped(stamp.up_to, dating)))
}

pub fn move_unstamped<T: Tables>(tables: &mut T, up_to: u64, moved: impl Fn(Time) -> Time) -> Result<(), T::Error> {
    // All are listed first, since one that has moved would be found again.
    let (mut ids, mut from) = (BTreeSet::new(), Some(Time::ZERO));
    while let Some(first) = from.take() {
        let mut rows = tables.due(Deadline::Running(first)..=Deadline::Running(Time::MAX), BATCH)?;
        if let Some(last @ Deadline::Running(at)) = rows.get(BATCH - 1).map(|row| row.borrow().deadline) {
            rows.extend(tables.due(last..=last, i32::MAX as usize)?);
            from = at.checked_add(Time::from_nanos(1)).filter(|next| *next > first);
        }
        ids.extend(rows.iter().map(Borrow::<Outgoing>::borrow).filter(|it| it.order <= up_to).map(|it| it.id));
    }
    for id in ids {
        if let Some(mut row) = tables.outgoing(id)?
            && let Deadline::Running(at) = row.borrow().deadline
        {
            row.borrow_mut().deadline = Deadline::Running(moved(at));
            tables.update_outgoing(row)?;
        }
    }
    Ok(())
}

pub fn expire<T: Tables>(
    tables: &mut T,
    context: &Context,
    revoked: &[OfficeId],
    stamp: Option<Stamp>,
) -> Result<Vec<Change>, T::Error> {
    let now = context.now;
    let running = |until| Deadline::Running(Time::ZERO)..=Deadline::Running(until);
    let network = |until| Deadline::Network(Time::ZERO)..=Deadline::Network(until);
    let mut changes = Vec::from_iter(stamp.map(|stamp| stamp_batch(tables, stamp)).transpose()?.flatten());
    // An offset from an earlier incarnation leaves out the time since, so it can make a deadline late but never early.
    let least_network_time = tables.header().clock_offset.map(|(offset, _)| now + offset);
    for due in std::iter::once(running(now)).chain(least_network_time.map(network)) {
        for row in tables.due(due, BATCH)? {
            let reason =
                if revoked.contains(&row.borrow().id.to) { Reason::RecipientRevoked } else { Reason::Deadline };
            changes.extend(match row.borrow().progress {
                Progress::Withheld(reason) => {
                    announce(tables, row, Progress::Failed { reason, maybe_delivered: false })?
                }
                _ => give_up_for_good(tables, context, row, reason)?,
            });
        }
    }
    let earliest = tables.due(running(Time::MAX), 1)?.into_iter().chain(tables.due(network(Time::MAX), 1)?);
    changes.push(Change::Deadlines(earliest.map(|row| row.borrow().deadline).collect()));
    Ok(changes)
}

pub fn settle<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    positions: &Ranges,
    verdict: Verdict,
) -> Result<Vec<Change>, T::Error> {
    let (mut changes, mut pieces) = (Vec::new(), Vec::new());
    let network_time = tables.header().network_time(context.now);
    for_each(tables, queue, positions, |tables, mut row| {
        let before: Outgoing = *row.borrow();
        // No expiry looks at an overdue message, and its wait must count time switched off too.
        if let (Verdict::Unanswered, Progress::Overdue(_), Deadline::Running(at), Some(network_time)) =
            (verdict, before.progress, before.deadline, network_time)
        {
            row.borrow_mut().deadline = Deadline::Network(network_time.saturating_add(at).saturating_sub(context.now));
            return tables.update_outgoing(row);
        }
        let is_late_by =
            |time| matches!(before.deadline, Deadline::Network(at) if Some(at.saturating_add(time)) <= network_time);
        let has_waited_enough = match before.deadline {
            Deadline::Running(at) => at.saturating_add(OVERDUE_LIFE) <= context.now,
            Deadline::Network(_) => is_late_by(OVERDUE_LIFE),
        };
        // A deadline in running time was in no parcel's header, so waiting for it would stop nothing.
        let may_yet_arrive = before.carriage.was_sealed()
            && matches!(before.deadline, Deadline::Network(_))
            && !is_late_by(COPY_OUTLIVES_DEADLINE);
        let failed = |reason, maybe_delivered| Progress::Failed { reason, maybe_delivered };
        let may_have_arrived = matches!(verdict, Verdict::Forgotten | Verdict::SkippedUnrecorded)
            || verdict == Verdict::Skipped { in_doubt: true } && row.borrow().has_left();
        let progress = match (verdict, row.borrow().progress) {
            (Verdict::Delivered, _) => Progress::Delivered,
            (Verdict::Collected, _) => Progress::Collected,
            (Verdict::Skipped { .. } | Verdict::SkippedUnrecorded, Progress::Delivered) => Progress::DeliveredButLost,
            (Verdict::Forgotten, Progress::Delivered) => Progress::DeliveredAndForgotten,
            (
                Verdict::Skipped { .. } | Verdict::SkippedUnrecorded | Verdict::Forgotten,
                Progress::Overdue(reason) | Progress::Withheld(reason),
            ) => failed(reason, may_have_arrived),
            // A recipient skips held mail that is past its deadline, and its word can come before the expiry here.
            (Verdict::Skipped { .. } | Verdict::SkippedUnrecorded, _) if is_late_by(Time::ZERO) => {
                failed(Reason::Deadline, may_have_arrived)
            }
            (Verdict::Skipped { .. } | Verdict::SkippedUnrecorded | Verdict::Forgotten, _) => {
                failed(if before.piece.is_some() { Reason::Incomplete } else { Reason::Superseded }, may_have_arrived)
            }
            (Verdict::Unknowable, Progress::Overdue(_)) if !may_yet_arrive => failed(Reason::RecipientRevoked, true),
            (Verdict::Unanswered, Progress::Overdue(reason)) if has_waited_enough => failed(reason, true),
            (Verdict::Unknowable | Verdict::Unanswered, unchanged) => unchanged,
        };
        if matches!(verdict, Verdict::Unknowable | Verdict::Unanswered) && progress.is_settled() {
            changes.push(Change::Withdrawn(Outgoing { progress, ..before }));
        }
        pieces.extend(before.piece.filter(|_| progress.is_settled()).map(|_| Outgoing { progress, ..before }));
        set_progress(tables, row, progress).map(|change| changes.extend(change))
    })?;
    changes.extend(stop_files(tables, context, pieces)?);
    Ok(changes)
}

pub fn note_arrival<T: Tables>(tables: &mut T, context: &Context, to: OfficeId) -> Result<(), T::Error> {
    let date = tables.header().date(context.now, context.wall_clock);
    if tables.last_arrival(to)?.is_some_and(|last| last.abs_diff(date) < ARRIVALS_NOTED_EVERY) {
        return Ok(());
    }
    tables.put_last_arrival(to, date)
}

pub fn settle_arrived<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    positions: &Ranges,
    collected_from: u64,
    evidence: &Evidence,
) -> Result<Vec<Change>, T::Error> {
    let (mut changes, mut examiner, mut is_impersonated) = (Vec::new(), Examiner::new(evidence), false);
    for_each(tables, queue, positions, |tables, row| {
        let message: Outgoing = *row.borrow();
        let needs_proof = message.progress != Progress::Delivered && tables.sent_digest(&row).is_some();
        let finding = if needs_proof { examiner.examine(tables, &message)? } else { Finding::Own };
        is_impersonated |= finding == Finding::Forged;
        let failed = |reason| Progress::Failed { reason, maybe_delivered: true };
        changes.extend(match (finding, message.progress) {
            (Finding::Own, _) if message.position >= collected_from => Vec::new(),
            (Finding::Own, _) => set_progress(tables, row, Progress::Delivered)?,
            (_, Progress::Overdue(reason) | Progress::Withheld(reason)) => announce(tables, row, failed(reason))?,
            _ => announce(tables, row, failed(Reason::Superseded))?,
        });
        Ok(())
    })?;
    changes.extend(is_impersonated.then_some(Change::Impersonated(queue.peer)));
    Ok(changes)
}

pub fn settle_rejected<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    positions: &Ranges,
    words: &str,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for_each(tables, queue, positions, |tables, mut row| {
        tables.note_rejection(&mut row, words);
        set_progress(tables, row, Progress::Rejected).map(|change| changes.extend(change))
    })?;
    Ok(changes)
}

/// A parcel that settles changes the message that it is a copy of. A message that settles needs its parcel no more.
fn set_progress<T: Tables>(tables: &mut T, mut row: T::OutboxRow, progress: Progress) -> Result<Vec<Change>, T::Error> {
    let before: Outgoing = *row.borrow();
    if before.progress == progress {
        return Ok(Vec::new());
    }
    row.borrow_mut().progress = progress;
    recount(tables, Some(&before), row.borrow());
    let Outgoing { id, carriage, .. } = before;
    tables.update_outgoing(row)?;
    match carriage {
        Carriage::CopyOf(queue, position) if progress.is_settled() => {
            end_deposit(tables, id, queue, position, progress == Progress::Collected).map(Vec::from_iter)
        }
        Carriage::TombstoneOf(queue, position) if progress.is_settled() => {
            Ok(vec![Change::Buried { queue, position, is_held: progress == Progress::Collected }])
        }
        Carriage::Deposited(parcel) if progress.is_settled() => {
            let unneeded = Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false };
            let parcel = tables.outgoing(parcel)?.filter(|row| row.borrow().progress == Progress::Pending);
            parcel.map_or(Ok(Vec::new()), |parcel| announce(tables, parcel, unneeded))
        }
        _ => Ok(Vec::new()),
    }
}

fn end_deposit<T: Tables>(
    tables: &mut T,
    parcel: MessageId,
    queue: QueueId,
    position: u64,
    is_held: bool,
) -> Result<Option<Change>, T::Error> {
    let original = tables.queued(queue, position..position + 1, 1)?.pop();
    let Some(mut row) = original.filter(|row| row.borrow().carriage == Carriage::Deposited(parcel)) else {
        return Ok(None);
    };
    // Its recipient could not use it without the one before it, which may be a piece of the same file.
    let before = tables.queued(queue, position.saturating_sub(1)..position, 1)?.pop().map(|row| *row.borrow());
    let before = before.filter(|_| !tables.replays_earlier_version());
    let is_held =
        is_held && before.is_none_or(|it| (it.progress, it.carriage) != (Progress::Pending, Carriage::Lapsed));
    row.borrow_mut().carriage = if is_held { Carriage::Held } else { Carriage::Lapsed };
    tables.update_outgoing(row)?;
    Ok(Some(Change::Deposited { queue, position, is_held }))
}

pub fn for_each<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    positions: &Ranges,
    mut visit: impl FnMut(&mut T, T::OutboxRow) -> Result<(), T::Error>,
) -> Result<(), T::Error> {
    for mut range in positions.iter() {
        while !range.is_empty() {
            let rows = tables.queued(queue, range.clone(), BATCH)?;
            range.start = rows.get(BATCH - 1).map_or(range.end, |last| last.borrow().position + 1);
            rows.into_iter().try_for_each(|row| visit(tables, row))?;
        }
    }
    Ok(())
}
