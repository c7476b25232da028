//! A crash loses the receipts that were being gathered, so the next start makes them again.

use super::Office;
use crate::pacer::time_to_send;
use crate::store::Cursor;
use crate::{QueueId, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// Twice what one costs, so that none waits where a tombstone would have to wait behind it.
const UPLINK_BYTES_PER_RECEIPT: usize = 64 * 1024;

#[derive(Default)]
pub(super) struct LostReceipts {
    untold: BTreeMap<OfficeId, Vec<QueueId>>,
    next_at: Time,
}

impl Office {
    /// They may have told of any queue that has had mail within a parcel's life of the latest, or has only skipped.
    pub(super) fn note_lost_receipts(&mut self, cursors: &[(QueueId, Cursor)]) {
        let Some(mailbox) = self.own_mailbox().filter(|_| self.lineage.has_just_crashed()) else { return };
        let needs_none = [mailbox, self.id()];
        let mail = cursors.iter().filter(|(id, _)| !id.stream.is_of_parcels() && !needs_none.contains(&id.peer));
        let dated = mail.map(|(id, cursor)| (*id, cursor.last_sharing.as_ref().map(|last| last.1)));
        let latest = dated.clone().filter_map(|(_, at)| at).max().unwrap_or_default();
        let since = latest.saturating_sub(self.tuning.office.parcel_life);
        for (id, _) in dated.filter(|(_, at)| at.is_none_or(|at| at >= since)) {
            self.lost_receipts.untold.entry(id.peer).or_default().push(id);
        }
    }

    /// One sender's at a time, and all the rest in a stop. Returns when the next is due.
    pub(super) fn replace_lost_receipts(&mut self) -> Time {
        while (self.is_stopping || self.now >= self.lost_receipts.next_at && self.links.is_usable())
            && let Some((peer, queues)) = self.lost_receipts.untold.pop_first()
        {
            let Some(mailbox) = self.own_mailbox().filter(|_| self.owned.holds(peer)) else { continue };
            self.wake(peer, |it, cx| queues.into_iter().for_each(|id| it.tell_again(cx, id, mailbox)));
            let pause = self.links.uplink().kbit_s().map(|kbit_s| time_to_send(UPLINK_BYTES_PER_RECEIPT, kbit_s));
            self.lost_receipts.next_at = self.now + pause.unwrap_or(self.tuning.office.retry_pause);
        }
        let LostReceipts { untold, next_at } = &self.lost_receipts;
        if untold.is_empty() || *next_at <= self.now { Time::MAX } else { *next_at }
    }
}
