//! Chooses the transfers whose frames go to the share log, and takes those back after a start.

use super::Receiver;
use crate::conversation::context::{Context, Event};
use crate::job::{LogEdit, LogName};
use crate::wire::{Manifest, Offer, QueueOffer, ShareFrame, TransferId};
use crate::{Incarnation, Time};
use splitmesh_sharing::{MAX_BODY, TagKey};

/// A transfer that will take longer yet is worth writing twice.
const SLOW: Time = Time::from_secs(5);

/// The log stops well before it could fill the disk.
const LEAST_INBOX_ROOM: u64 = 4 * MAX_BODY as u64;

impl Receiver {
    /// For a frame that has been taken. A transfer shows its pace only after a while, so its first shares are left out.
    pub(super) fn log_share(&mut self, cx: &mut Context, id: TransferId, frame: &ShareFrame) {
        let is_slow = |id| {
            let partial = self.transfers.get(id).filter(|partial| partial.to_come() > cx.tuning.first_window);
            partial.and_then(|partial| partial.time_left(cx.now, cx.tuning.horizon)) > Some(SLOW)
        };
        if let Some(&transfer) = self.logged.get(&id).or(is_slow(id).then_some(&id))
            && cx.room.inbox > LEAST_INBOX_ROOM
        {
            self.logged.insert(id, transfer);
            cx.emit(Event::Log(LogEdit::Append(LogName { from: cx.peer, transfer }, frame.to_bytes())));
        }
    }

    /// A sender that has withdrawn its last message makes no more offers, so no later one would end that transfer.
    pub(super) fn drop_logged_unless_owed(&mut self, offer: &Offer, living: Incarnation) {
        let owes = |queue: &QueueOffer| {
            let next = self.cursors.next((queue.stream, queue.ended.unwrap_or(living)));
            queue.is_cut || queue.owed.end() > next
        };
        if !self.logged.is_empty() && !self.cursors.has_damage() && !offer.queues.iter().any(owes) {
            self.transfers.drop_if(|id, partial| self.logged.contains_key(&id) && partial.is_arriving());
        }
    }

    /// Erases the logs of transfers that have been delivered or dropped.
    pub(super) fn erase_logs(&mut self, cx: &mut Context) {
        for (_, transfer) in self.logged.extract_if(.., |id, _| self.transfers.get(*id).is_none()) {
            cx.emit(Event::Log(LogEdit::Erase(LogName { from: cx.peer, transfer })));
        }
    }

    /// Takes frames as if a relay had replayed them. Returns whether their transfer is now held.
    pub fn restore_shares<'a>(
        &mut self,
        cx: &mut Context,
        name: TransferId,
        frames: impl Iterator<Item = ShareFrame<'a>>,
        key: &TagKey,
    ) -> bool {
        for frame in frames {
            let Ok(manifest) = frame.manifest() else { continue };
            // Stock ends with this office's incarnation, so the sender starts the transfer again as one that spends none.
            let id = TransferId::of(&Manifest { spends: None, ..manifest }.encode());
            self.take_share(cx, id, &frame, key);
            self.logged.extend(self.transfers.get(id).map(|_| (id, name)));
        }
        self.logged.values().any(|logged| *logged == name)
    }
}
