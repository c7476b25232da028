//! Mail that goes by way of a mailbox: the mailbox must not read it, and only one more thing is excused.

use super::Checker;
use crate::check::Promise;
use splitmesh_protocol::MessageId;

/// So many random bytes do not turn up by chance.
const SAMPLE: usize = 16;

impl Checker {
    pub fn sealed(&mut self, id: MessageId, parcel: &[u8]) {
        let body = self.requests[self.messages[&id].row].body();
        if body.first_chunk::<SAMPLE>().is_some_and(|sample| parcel.windows(SAMPLE).any(|bytes| bytes == sample)) {
            self.breach(Promise::Secrecy, format_args!("the mailbox can read {id}"));
        }
        let start = self.recipient(id).starts;
        let last_met = self.last_start_met(id);
        self.messages.entry(id).and_modify(|facts| {
            facts.sealed = true;
            facts.sealed_in_start.get_or_insert(start);
            facts.sealed_for_start.get_or_insert(last_met);
            facts.first_sealed_at.get_or_insert(self.now);
        });
        self.note_left(id);
    }

    /// The root could let a sealed copy reach an office that is revoked, until its deadline.
    pub fn may_sealed_copy_arrive(&self, id: MessageId) -> bool {
        self.messages[&id].sealed && self.is_before_deadline(id)
    }

    pub fn is_before_deadline(&self, id: MessageId) -> bool {
        self.now < self.messages[&id].deadline
    }

    pub fn names_mailbox(&mut self, office: usize) {
        self.offices[office].has_had_mailbox = true;
    }

    /// A folder that is copied back by hand may go unnoticed, and then takes no new epoch to void a sealed copy.
    pub(super) fn may_be_replayed(&self, id: MessageId) -> bool {
        self.messages[&id].sealed_before_copy_back
    }

    /// It left for a recipient with a mailbox before its sender had met that one's present store.
    pub(super) fn may_be_in_another_store(&self, id: MessageId) -> bool {
        let (facts, recipient) = (&self.messages[&id], self.recipient(id));
        let last_of_another_store = recipient.went_back_after.max(recipient.rekeyed_after);
        let left_too_early =
            |last| facts.left_for_unknown_store || facts.keyed_for_start.is_some_and(|met| met <= last);
        recipient.has_had_mailbox && last_of_another_store.is_some_and(left_too_early)
    }
}
