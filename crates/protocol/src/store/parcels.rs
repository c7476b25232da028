//! Parcels are messages of the outbox like any other. These commands tie them to the mail that they carry.

use super::accept::admit;
use super::{
    Account, Carriage, Change, Context, Draft, Era, Handling, Incoming, Inconsistent, Outgoing, Progress, Tables,
    inbox_disk_for, outbox,
};
use crate::{QueueId, Ranges};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::borrow::{Borrow, BorrowMut};

/// The outbox's limits do not apply, or a full one could never drain. Few parcels are under way at once.
pub fn deposit<T: Tables>(
    tables: &mut T,
    context: &Context,
    parcels: &[(Draft, Option<(QueueId, u64)>)],
) -> Result<Vec<Change>, T::Error> {
    let places = || parcels.iter().filter_map(|(_, original)| *original);
    let mut originals = Vec::new();
    for (queue, position) in places() {
        originals.extend(tables.queued(queue, position..position + 1, 1)?);
    }
    originals.retain(|row| matches!(row.borrow().progress, Progress::Pending | Progress::Delivered));
    let bytes = parcels.iter().map(|(draft, _)| draft.content.body.len() as u64).sum();
    if originals.len() < places().count() || tables.lacks_room(bytes)?.is_some() {
        let first = places().take(1);
        return Ok(first.map(|(queue, position)| Change::Deposited { queue, position, is_held: false }).collect());
    }
    let (mut originals, mut admissions) = (originals.into_iter(), Vec::new());
    for (draft, place) in parcels {
        let carriage = place.map_or(Carriage::Direct, |(queue, position)| Carriage::CopyOf(queue, position));
        let admission = admit(tables, context, draft.clone(), carriage, None)?;
        if let Some(mut row) = place.and_then(|_| originals.next()) {
            row.borrow_mut().carriage = Carriage::Deposited(admission.id());
            tables.update_outgoing(row)?;
        }
        admissions.push(admission);
    }
    Ok(vec![Change::Accepted(admissions)])
}

pub fn recall<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    positions: &Ranges,
) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    outbox::for_each(tables, queue, positions, |tables, mut row| {
        let Outgoing { carriage, progress, .. } = *row.borrow();
        if carriage.was_sealed() || progress == Progress::Delivered {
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
    if cursor.next != parcel.position {
        return Err(Inconsistent(format!("parcel {} is not the next of its queue", parcel.id)).into());
    }
    cursor.deliver(parcel.stream, parcel.position, parcel.id.seq, rank, era);
    let mut changes = Vec::new();
    if let Handling::Forward(draft, quota) = handling
        && has_room(tables, context, parcel.id.from, draft, *quota)?
    {
        let carriage = Carriage::HeldFor(parcel.id.from);
        changes.push(Change::Accepted(vec![admit(tables, context, Draft::clone(draft), carriage, None)?]));
    }
    if let Handling::HandOver(from, content) = handling {
        changes.push(Change::Parcel { from: *from, carrier: parcel.id.from, content: content.clone() });
    }
    let is_refused = changes.is_empty() && !matches!(handling, Handling::Opened);
    if is_refused {
        cursor.lose(parcel.position);
    }
    tables.put_cursor(parcel.queue(), Some(cursor))?;
    changes.push(Change::Collected(Incoming { damaged: is_refused, ..*parcel }));
    Ok(changes)
}

/// No sender may hold more of a quota than is still free, so that none can shut out the others, and its urgent mail is
/// counted by itself. Half of the outbox is kept for the mailbox's own mail.
fn has_room<T: Tables>(
    tables: &mut T,
    context: &Context,
    sender: OfficeId,
    draft: &Draft,
    quota: u64,
) -> Result<bool, T::Error> {
    let (disk, header, limits) = (inbox_disk_for(draft.content.body.len()), *tables.header(), context.limits);
    let all_held = tables.usage().of(Account::MAILBOX);
    let held = &tables.backlog(draft.to).parcels;
    let counts_only_urgent = draft.content.envelope.priority == Priority::Urgent;
    let own: u64 = held.range((sender, counts_only_urgent)..=(sender, true)).map(|(_, bytes)| bytes).sum();
    Ok(own + disk + held.values().sum::<u64>() <= quota
        && all_held.messages < limits.messages / 2
        && all_held.bytes + disk <= limits.bytes / 2
        && header.outbox_messages < super::OutboxUsage::most_rows(limits.messages)
        && header.outbox_bytes + disk <= limits.bytes
        && tables.lacks_room(disk)?.is_none())
}
