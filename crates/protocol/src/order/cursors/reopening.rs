//! Takes back the skip of a message that had arrived after all.
//!
//! A message can arrive despite its cancel. If the recipient's disk then goes back, a late tombstone makes it skip that
//! message, and nothing there shows the mistake. Only the sender knows, and it has reported the message delivered, so it
//! can ask for it to be taken again. That keeps the order until the queue has delivered something later.

use super::Cursors;
use super::acks::NONE_LIVING;
use crate::Incarnation;
use crate::order::QueueKey;
use crate::wire::{Offer, QueueOffer};

impl Cursors {
    /// A cursor that was forgotten and made again also skips what it has delivered.
    pub(super) fn reopens_from(&self, key: QueueKey) -> Option<u64> {
        self.queues.get(&key)?.cursor.reopens_from().filter(|_| !self.may_have_forgotten_queue(key, NONE_LIVING))
    }

    pub fn can_reopen(&self, key: QueueKey, position: u64) -> bool {
        self.reopens_from(key).is_some_and(|from| (from..self.passed_below(key)).contains(&position))
    }

    /// Returns whether the offer asks for any.
    pub fn reopen(&mut self, offer: &Offer, living: Incarnation) -> bool {
        let asked = |queue: &QueueOffer| {
            Some(((queue.stream, queue.ended.unwrap_or(living)), queue.owed.within(0..queue.reopen_below?).collect()))
        };
        self.reopened = offer.queues.iter().filter_map(asked).collect();
        !self.reopened.is_empty()
    }

    pub(super) fn first_reopened(&self, key: QueueKey) -> Option<u64> {
        let (_, positions) = self.reopened.iter().find(|(asked, _)| *asked == key)?;
        positions.first_from(self.reopens_from(key)?).filter(|position| *position < self.passed_below(key))
    }
}
