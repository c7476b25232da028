//! Promises 1, 2 and 4 at the recipient, and the `redelivered` mark.

use super::{Checker, Reading};
use crate::check::Promise;
use crate::sim::disk::Known;
use crate::sim::office::content;
use splitmesh_protocol::{Content, MessageId};

impl Checker {
    pub(super) fn delivered(&mut self, id: MessageId, known: Known) {
        let Some(facts) = self.messages.get(&id) else {
            if !self.sender(id).stolen {
                self.breach(Promise::SameBytes, format_args!("{id} was delivered, and nobody sent it"));
            }
            return;
        };
        let first_time = !facts.delivered;
        // A revoked office answers to nobody.
        if facts.failed && !self.recipient(id).revoked {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was reported failed, and then delivered"));
        }
        if known.delivered {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was delivered twice to one disk"));
        }
        if let Some(later) = known.last_delivered.filter(|&last| self.is_before(id, last)) {
            self.breach(Promise::Order, format_args!("{id} was delivered after {later}"));
        }
        if first_time {
            self.check_first_order(id);
        } else {
            self.count("delivered again after a rollback");
        }
        let start = self.recipient(id).starts;
        self.messages.entry(id).and_modify(|facts| {
            facts.delivered = true;
            facts.first_stored_by.get_or_insert(start);
        });
    }

    fn is_before(&self, id: MessageId, other: MessageId) -> bool {
        let serial = |id| self.messages.get(&id).map(|facts| facts.serial);
        serial(id) < serial(other)
    }

    /// Order must also hold across the recipient's disks, unless the sender's has gone back too.
    /// That its disk then knows of no later delivery follows from `check_known_order`.
    fn check_first_order(&mut self, id: MessageId) {
        let furthest = *self.furthest.entry((id.from.0, id.to.0)).or_insert(id);
        if !self.is_before(id, furthest) {
            self.furthest.insert((id.from.0, id.to.0), id);
            return;
        }
        if self.messages[&id].resurrected {
            self.count("first shown after later ones that both disks forgot");
        } else {
            self.breach(Promise::Order, format_args!("{id} was first delivered after {furthest}"));
        }
    }

    /// A reader lists a message, `marked` as redelivered or not, and takes its bytes.
    pub fn shown(&mut self, id: MessageId, shown: &Content, marked: bool) {
        let Some(facts) = self.messages.get(&id) else { return };
        let (row, seen_before, repeat) = (facts.row, facts.shown, facts.being_collected);
        let intact = *shown == content(&self.requests[row]);
        if !intact {
            self.breach(Promise::SameBytes, format_args!("{id} was read with other bytes than were sent"));
        }
        if seen_before && !marked {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was shown again, and not marked `redelivered`"));
        }
        if marked && !self.may_be_in_doubt(id) {
            self.breach(
                Promise::ExactlyOnce,
                format_args!("{id} is marked `redelivered`, and its sender knows that nobody has seen it"),
            );
        }
        if seen_before {
            self.count("shown again, and marked");
        } else if marked {
            self.count("marked, though shown for the first time");
        }
        self.messages.entry(id).and_modify(|facts| (facts.shown, facts.being_collected) = (true, true));
        if !repeat {
            let wrong_bytes = (!intact).then(|| shown.body.clone());
            self.readings.push(Reading { id, row, wrong_bytes, at: self.now, marked });
        }
    }

    /// Its collection is durable. With `answered`, the reader has been told so.
    pub fn collected(&mut self, id: MessageId, answered: bool) {
        self.messages.entry(id).and_modify(|facts| {
            facts.collected = true;
            facts.being_collected &= !answered;
        });
    }
}
