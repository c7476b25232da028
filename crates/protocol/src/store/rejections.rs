//! The messages of a queue that the recipient's application removed without taking them, and its words.

use super::Cursor;
use crate::Ranges;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In bytes.
pub const MAX_REJECTION: usize = 255;
/// Runs of positions with the same words, whose sender has yet to hear them. Beyond that the oldest lose their words.
const MOST_UNHEARD: usize = 4096;
/// Of those that it has heard, for a sender that goes back to a backup and asks again.
const HEARD_RANGES_KEPT: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejections {
    pub(crate) positions: Ranges,
    /// By the first position of each run, with its end.
    words: BTreeMap<u64, (u64, String)>,
    /// Below this it no longer knows which were rejected.
    pub(crate) known_from: u64,
}

impl Rejections {
    /// For a rejected position: its words, and up to where the rejected ones have the same.
    pub(crate) fn words_at(&self, position: u64) -> (&str, u64) {
        match self.words.range(..=position).next_back().filter(|(_, (end, _))| position < *end) {
            Some((_, (end, words))) => (words, *end),
            None => ("", self.words.range(position..).next().map_or(u64::MAX, |(first, _)| *first)),
        }
    }

    pub(crate) fn has_words_below(&self, position: u64) -> bool {
        self.words.first_key_value().is_some_and(|(_, (end, _))| *end <= position)
    }

    /// Their sender has settled all below `position`.
    pub(crate) fn forget_heard(&mut self, position: u64) {
        self.words.retain(|_, (end, _)| *end > position);
        let unheard = self.positions.within(position..u64::MAX).count();
        let dropped_below = self.positions.keep_highest(HEARD_RANGES_KEPT + unheard);
        self.known_from = self.known_from.max(dropped_below.unwrap_or(0));
    }
}

impl Cursor {
    pub(crate) fn reject(&mut self, position: u64, words: &str) {
        let rejections = self.rejections.get_or_insert_default();
        rejections.positions.insert(position..position + 1);
        match rejections.words.range_mut(..position).next_back() {
            Some((_, (end, last))) if *end == position && last == words => *end += 1,
            _ => drop(rejections.words.insert(position, (position + 1, words.into()))),
        }
        if rejections.words.len() > MOST_UNHEARD {
            rejections.words.pop_first();
        }
    }
}
