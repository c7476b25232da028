//! Applies the real store's commands to a model disk, and shows the checker what each did.

use crate::check::Promise;
use crate::sim::checker::Keyed;
use crate::sim::context::Context;
use crate::sim::disk::Disk;
use splitmesh_protocol::store::{self, Change, Command, Progress, Tables};
use splitmesh_protocol::{MessageId, Stream};
use splitmesh_roster::Roster;

pub fn apply(
    disk: &mut Disk,
    context: &mut Context,
    store: &store::Context,
    roster: &Roster,
    command: &Command,
) -> Vec<Change> {
    let office = store.office;
    context.trace(|| format!("Office({}) stores {}", office.0, describe(command)));
    report_before(disk, context, store, roster, command);
    let (mut touched, received) = (settled_by(disk, command), disk.tables.header.received);
    let changes = store::apply(&mut disk.tables, store, command).unwrap_or_else(|error| {
        context
            .report(move |checker| checker.breach(Promise::ExactlyOnce, format_args!("office {}: {error}", office.0)));
        Vec::new()
    });
    for change in &changes {
        match *change {
            Change::Deposited { is_held, .. } => context.count(if is_held { "held" } else { "refused by a mailbox" }),
            Change::Withdrawn(message) if !message.stream.is_of_parcels() && !message.is_inner_piece() => {
                touched.push((message.id, Progress::Pending))
            }
            Change::Collected(message) => context.report(move |checker| checker.collected(message.id, false)),
            Change::Rejected(message, _) => context.report(move |checker| checker.rejected(message.id)),
            _ => {}
        }
    }
    // A file is delivered with its last piece, and only if the store has kept that.
    if let Command::Deliver { id, ref content, in_doubt, is_direct, era, .. } = *command
        && content.envelope.piece.is_none_or(|piece| piece.is_last() && disk.tables.header.received > received)
    {
        let known = disk.history.add(id, Stream::by_name(&content.envelope));
        context.report(move |checker| checker.delivered(id, known, in_doubt, is_direct, era));
    }
    for (id, before) in touched {
        if let Some(progress) = disk.progress(id).filter(|progress| *progress != before) {
            context.report(move |checker| checker.progressed(id, before, progress));
        }
    }
    if let (Command::Start { .. } | Command::SetEpochState(_), Some(start)) = (command, disk.tables.header.start) {
        context.report(move |checker| checker.took_era(start.incarnation, start.era));
    }
    if let Command::SetEpochState(state) = *command {
        context.report(move |checker| checker.set_epoch_state(office, state));
    }
    changes
}

/// The messages that a recipient's word is about, as they stand before it.
fn settled_by(disk: &mut Disk, command: &Command) -> Vec<(MessageId, Progress)> {
    let (Command::Settle { queue, positions, .. }
    | Command::SettleArrived { queue, positions, .. }
    | Command::SettleRejected(queue, positions, _)) = command
    else {
        return Vec::new();
    };
    if queue.stream.is_of_parcels() {
        return Vec::new();
    }
    let rows = positions.iter().flat_map(|range| disk.tables.queued(*queue, range, usize::MAX).unwrap_or_default());
    rows.filter(|message| !message.is_inner_piece()).map(|message| (message.id, message.progress)).collect()
}

fn report_before(disk: &mut Disk, context: &mut Context, store: &store::Context, roster: &Roster, command: &Command) {
    let office = store.office;
    match *command {
        Command::Key { ref keyings, .. } if key_bytes(keyings) > disk.tables.room_to_send().unwrap_or(0) => {
            context.count("key without room")
        }
        Command::Key { ref keyings, ref exposure } => {
            for (id, keying) in keyings {
                let Some(sent) = disk.tables.sent.get(id).filter(|sent| !sent.message.progress.is_settled()) else {
                    continue;
                };
                let earlier = usize::from(sent.message.keyed) + usize::from(sent.message.rescues);
                let claimed = exposure.worst_coalition;
                let (id, keyed) =
                    (*id, Keyed { earlier, keying: keying.clone(), content: sent.content.clone(), claimed });
                let roster = roster.clone();
                context.report(move |checker| checker.keyed(id, keyed, roster.rules()));
            }
        }
        Command::ErasePieces(_) => context.count("idle file gave way"),
        Command::KeyPatch(id, store::PatchKeying { sharing, rescue, shape, ref ledger, ref keys, own_key_at }) => {
            let room = disk.tables.room_to_send().unwrap_or(0);
            let Some(sent) = disk.tables.sent.get(&id).filter(|sent| !sent.message.progress.is_settled()) else {
                return;
            };
            let key = keys.split_at(own_key_at as usize).unwrap_or_default().1;
            if u64::from(own_key_at) + shape.key_len() as u64 > room {
                return context.count("key without room");
            }
            let keying = store::Keying { sharing, rescue, shape, ledger: ledger.clone().into(), key, patch_key: None };
            let keyed =
                Keyed { earlier: 1 + usize::from(sent.message.rescues), keying, content: None, claimed: shape.z };
            let roster = roster.clone();
            context.count("patch");
            context.report(move |checker| checker.keyed(id, keyed, roster.rules()));
        }
        Command::DropUnfinished(_) => context.count("unfinished file dropped"),
        Command::Deposit(_, ref parcels) => {
            for (draft, (queue, position)) in parcels.iter().filter_map(|(draft, original)| Some((draft, (*original)?)))
            {
                let original = disk.tables.queued(queue, position..position + 1, 1).unwrap_or_default().pop();
                let Some(original) = original.filter(|original| !original.is_inner_piece()) else { continue };
                let parcel = draft.content.body.clone();
                context.report(move |checker| checker.sealed(original.id, &parcel));
            }
        }
        Command::SetClock { .. } => context.report(move |checker| checker.heard_the_time(office)),
        Command::MarkUnwitnessed => context.report(move |checker| checker.unwitnessed(office)),
        Command::Recall(..) => context.count("sealed mail recalled"),
        Command::SetWatermark(sender, store::Watermark { floor, .. }) => {
            context.report(move |checker| checker.watermarked(sender, office, floor));
        }
        Command::TakeParcel { .. } => context.count("parcel taken"),
        Command::ForgetCursor(_) => context.count("cursor forgotten"),
        Command::Heal { .. } => context.count("damaged body fetched again"),
        Command::Cancel(id) => context.report(move |checker| checker.cancelled(id)),
        Command::SetContact(peer, ref contact) => {
            // A store that came with a route is the roster's word, and not that incarnation's.
            let is_named = contact.round.as_ref().is_none_or(|round| !round.has_moved);
            if let (Some(theirs), knows_store) = (contact.incarnation.filter(|_| is_named), contact.store.is_some()) {
                context.report(move |checker| checker.met(office, peer, theirs, knows_store));
            }
        }
        _ => {}
    }
}

fn key_bytes(keyings: &[(MessageId, store::Keying)]) -> u64 {
    keyings.iter().map(|(_, keying)| keying.shape.key_len() as u64).sum()
}

fn describe(command: &Command) -> String {
    match command {
        Command::Accept(drafts) => format!("{} new messages", drafts.len()),
        Command::AcceptUpload { drafts, .. } => format!("{} new pieces", drafts.len()),
        Command::Deposit(peer, parcels) => {
            let each = parcels.iter().map(|(draft, original)| format!("{original:x?} by way of {}", draft.to.0));
            format!("parcels for {}: {}", peer.0, each.collect::<Vec<_>>().join(", "))
        }
        Command::Key { keyings, .. } => {
            let each = keyings.iter().map(|(id, keying)| format!("{id} as {:?}", keying.shape));
            format!("the keys of {}", each.collect::<Vec<_>>().join(", "))
        }
        Command::Deliver { id, in_doubt, rank, era, .. } => {
            format!("{id}, in doubt: {in_doubt}, rank {rank}, {era:x?}")
        }
        other => format!("{other:x?}"),
    }
}
