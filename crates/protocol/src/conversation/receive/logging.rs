//! Chooses the transfers whose frames go to the share log, and takes those back after a start.

use super::Receiver;
use crate::Time;
use crate::conversation::context::{Context, Event};
use crate::job::{LogEdit, LogName};
use crate::wire::{ShareFrame, TransferId};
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
        let name = self.logged.iter().find(|(_, logged)| **logged == id).map(|(name, _)| *name);
        if let Some(transfer) = name.or(is_slow(id).then_some(id))
            && cx.room.inbox > LEAST_INBOX_ROOM
        {
            self.logged.insert(transfer, id);
            cx.emit(Event::Log(LogEdit::Append(LogName { from: cx.peer, transfer }, frame.to_bytes())));
        }
    }

    /// The sender has said that it will finish none of them.
    pub fn drop_logged(&mut self) {
        self.transfers.drop_if(|id, _| self.logged.values().any(|logged| *logged == id));
    }

    /// Mail can be withdrawn, lost with its sender's disk or delivered another way, and no offer need follow. So once
    /// shares have stopped, the sender is asked, ever more rarely, whether any will come. Returns when to look again.
    pub(super) fn ask_after_logged(&mut self, cx: &Context) -> Time {
        let is_idle = |id: &TransferId| self.idle_since(*id).is_some_and(|since| since <= cx.now);
        let Some(since) = self.pace.last_share_at().filter(|_| !self.logged.is_empty()) else { return Time::MAX };
        let due_after = |asked_at: Time| asked_at + ((asked_at - since) / 8).max(cx.tuning.heartbeat * 2);
        if cx.now >= due_after(self.asked_after_logged_at.max(since)) {
            if self.logged.values().any(is_idle) {
                self.ask_at = Some(cx.now);
            }
            self.asked_after_logged_at = cx.now;
        }
        due_after(self.asked_after_logged_at.max(since))
    }

    /// Erases the logs of transfers that have been delivered or dropped.
    pub(super) fn erase_logs(&mut self, cx: &mut Context) {
        for (transfer, _) in self.logged.extract_if(.., |_, id| self.transfers.get(*id).is_none()) {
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
            let id = frame.transfer();
            self.take_share(cx, id, &frame, key);
            self.logged.extend(self.transfers.get(id).map(|_| (name, id)));
        }
        self.logged.contains_key(&name)
    }
}
