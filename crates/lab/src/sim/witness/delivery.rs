//! Promises 1, 2 and 4 at the recipient, and the `redelivered` mark.

use super::{Reading, Witness};
use crate::check::Promise;
use crate::sim::desk::content;
use crate::sim::disk::Known;
use splitmesh_protocol::{Content, MessageId};

impl Witness {
    pub(super) fn delivered(&mut self, id: MessageId, known: Known) {
        let Some(story) = self.stories.get(&id) else {
            if !self.sender(id).stolen {
                self.breach(Promise::SameBytes, format_args!("{id} was delivered, and nobody sent it"));
            }
            return;
        };
        let first_time = !story.delivered;
        // A revoked office answers to nobody.
        if story.failed && !self.recipient(id).revoked {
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
            self.mark("delivered again after a rollback");
        }
        self.stories.entry(id).and_modify(|story| story.delivered = true);
    }

    fn is_before(&self, id: MessageId, other: MessageId) -> bool {
        let serial = |id| self.stories.get(&id).map(|story| story.serial);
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
        if self.stories[&id].resurrected {
            self.mark("first shown after later ones that both disks forgot");
        } else {
            self.breach(Promise::Order, format_args!("{id} was first delivered after {furthest}"));
        }
    }

    /// A reader lists a message, `marked` as redelivered or not, and takes its bytes.
    pub fn shown(&mut self, id: MessageId, shown: &Content, marked: bool) {
        let Some(story) = self.stories.get(&id) else { return };
        let (row, seen_before, repeat) = (story.row, story.shown, story.being_collected);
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
            self.mark("shown again, and marked");
        } else if marked {
            self.mark("marked, though shown for the first time");
        }
        self.stories.entry(id).and_modify(|story| (story.shown, story.being_collected) = (true, true));
        if !repeat {
            let wrong_bytes = (!intact).then(|| shown.body.clone());
            self.readings.push(Reading { id, row, wrong_bytes, at: self.now });
        }
    }

    /// Its collection is durable. With `answered`, the reader has been told so.
    pub fn collected(&mut self, id: MessageId, answered: bool) {
        self.stories.entry(id).and_modify(|story| {
            story.collected = true;
            story.being_collected &= !answered;
        });
    }
}
