//! At the recipient: each message comes once, whole and in order, and is marked only if it may be a repeat.

use super::{Checker, Reading};
use crate::check::Promise;
use crate::sim::disk::Known;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Content, Era};

impl Checker {
    pub fn delivered(&mut self, id: MessageId, known: Known, in_doubt: bool, is_direct: bool, era: Era) {
        let Some(facts) = self.messages.get(&id) else {
            if !self.sender(id).stolen {
                self.breach(Promise::SameBytes, format_args!("{id} was delivered, and nobody sent it"));
            }
            return;
        };
        let first_time = facts.delivered.is_none();
        let recipient = self.recipient(id);
        let may_lack_its_word =
            recipient.went_back_after.or(recipient.rekeyed_after).is_some() || recipient.ever_revoked;
        let both_forgot = facts.resurrected && facts.state_undone && may_lack_its_word;
        // A revoked office answers to nobody.
        if facts.failed && !recipient.revoked && !both_forgot && !self.may_be_replayed(id) {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was reported failed, and then delivered"));
        }
        if known.delivered {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was delivered twice to one disk"));
        }
        if let Some(later) = known.last_delivered.filter(|&last| self.is_before(id, last)) {
            self.breach(Promise::Order, format_args!("{id} was delivered after {later}"));
        }
        let may_be_replay = if is_direct { Self::was_sealed_across_a_crash } else { Self::was_sealed_while_blind };
        if in_doubt && !self.may_be_in_doubt(id) && !may_be_replay(self, id) {
            self.breach(Promise::ExactlyOnce, format_args!("{id} is marked `redelivered`, and cannot be a repeat"));
        }
        if first_time {
            self.check_first_order(id);
        } else {
            self.count("delivered again after a rollback");
        }
        if self.messages[&id].sealed && self.messages[&id].keyed_at.is_none() {
            self.count("delivered by way of a mailbox");
        }
        self.messages.entry(id).and_modify(|facts| facts.delivered = Some(era));
    }

    fn is_before(&self, id: MessageId, other: MessageId) -> bool {
        let serial = |id| self.messages.get(&id).map(|facts| facts.serial);
        serial(id) < serial(other)
    }

    /// Order must also hold across the recipient's disks, unless the sender's has gone back too.
    /// That its disk then knows of no later delivery follows from `check_known_order`.
    fn check_first_order(&mut self, id: MessageId) {
        let channel = self.channel(id);
        let furthest = *self.furthest.entry(channel).or_insert(id);
        if !self.is_before(id, furthest) {
            self.furthest.insert(channel, id);
        } else if self.messages[&id].resurrected {
            self.count("first shown after later ones that both disks forgot");
        } else if (self.messages[&id].let_go || self.messages[&id].forgotten) && self.may_be_replayed(id) {
            self.count("given up, and replayed to a folder that was copied back");
        } else {
            self.breach(Promise::Order, format_args!("{id} was first delivered after {furthest}"));
        }
    }

    /// A reader lists a message, `marked` as redelivered or not, and takes its bytes.
    pub fn shown(&mut self, id: MessageId, shown: &Content, marked: bool) {
        let Some(facts) = self.messages.get(&id) else { return };
        let (row, seen_before, repeat) = (facts.row, facts.shown, facts.being_collected);
        let intact = self.requests[row].is_carried_by(shown);
        if !intact {
            self.breach(Promise::SameBytes, format_args!("{id} was read with other bytes than were sent"));
        }
        match (seen_before, marked) {
            (true, true) => self.count("shown again, and marked"),
            (true, false) if self.both_went_back(id) => self.count("shown again unmarked, after both disks went back"),
            (true, false) if self.may_be_replayed(id) => {
                self.count("replayed unmarked to a folder that was copied back")
            }
            (true, false) => {
                self.breach(Promise::ExactlyOnce, format_args!("{id} was shown again, and not marked `redelivered`"));
            }
            (false, true) => self.count("marked, though shown for the first time"),
            (false, false) => {}
        }
        self.messages.entry(id).and_modify(|facts| (facts.shown, facts.being_collected) = (true, true));
        if !repeat {
            let wrong_bytes = (!intact).then(|| shown.body.clone());
            self.readings.push(Reading { id, row, wrong_bytes, redelivered: marked, at: self.now });
        }
    }

    /// Its collection is durable. With `answered`, the reader has been told so.
    pub fn collected(&mut self, id: MessageId, answered: bool) {
        self.messages.entry(id).and_modify(|facts| {
            facts.collected |= facts.shown && !facts.rejected;
            facts.being_collected &= !answered;
        });
    }
}
