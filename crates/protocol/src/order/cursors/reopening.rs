//! Takes back the skip of a message that had arrived after all.
//!
//! A message can arrive despite its cancel. If the recipient's disk then goes back, a late tombstone makes it skip that
//! message, and nothing there shows the mistake. Only the sender knows, and it has reported the message delivered, so it
//! can ask for it to be taken again. That keeps the order until the queue has delivered something later.

use super::Cursors;
use super::acks::NONE_LIVING;
use crate::Incarnation;
use crate::order::QueueKey;
use crate::wire::Offer;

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
        for offered in &offer.queues {
            if let Some(queue) = self.queues.get_mut(&(offered.stream, offered.ended.unwrap_or(living))) {
                queue.reopened = offered.reopen_below.map(|below| Box::new(offered.owed.within(0..below).collect()));
            }
        }
        offer.queues.iter().any(|offered| offered.reopen_below.is_some())
    }

    pub(super) fn first_reopened(&self, key: QueueKey) -> Option<u64> {
        let positions = self.queues.get(&key)?.reopened.as_ref()?;
        positions.first_from(self.reopens_from(key)?).filter(|position| *position < self.passed_below(key))
    }
}
