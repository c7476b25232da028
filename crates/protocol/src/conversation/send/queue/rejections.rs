//! The mail of a queue that its recipient's application did not take.

use super::Queue;
use crate::Ranges;
use crate::conversation::context::Context;
use crate::store::{Command, MAX_REJECTION};
use crate::wire::{Heard, Words};

impl Queue {
    pub(super) fn settle_rejected(&mut self, cx: &mut Context, positions: Ranges, text: &str) -> u64 {
        if positions.is_empty() {
            return 0;
        }
        self.forget(&positions);
        cx.apply(Command::SettleRejected(self.id, positions, text[..text.floor_char_boundary(MAX_REJECTION)].into()))
    }

    /// Only an ack or a receipt shows in which order mail arrived, and that it was not a thief's. So words wait for that.
    pub fn on_words(&mut self, cx: &mut Context, words: &Words) -> u64 {
        self.settle_rejected(cx, words.positions.intersection(&self.rows.delivered), &words.text)
    }

    /// What it needs to be told of no more.
    pub fn settled_among(&self, told: &Ranges) -> Heard {
        let settled_below = self.first_unsettled().unwrap_or(self.end);
        Heard { queue: self.key(), positions: told.difference(&self.rows.unsettled), settled_below }
    }
}
