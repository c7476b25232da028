//! The messages of a queue that the recipient's application removed without taking them, and its words.

use super::Cursor;
use crate::Ranges;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// In bytes.
pub const MAX_REJECTION: usize = 255;
/// Different texts whose sender has yet to hear them. Beyond that the oldest becomes empty.
const MOST_UNHEARD: usize = 4096;
/// Of those that it has heard, for a sender that goes back to a backup and asks again.
const HEARD_RANGES_KEPT: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRejections", into = "StoredRejections")]
pub struct Rejections {
    pub(crate) positions: Ranges,
    /// Those of them that have an entry in `words`.
    pub(crate) unheard: Ranges,
    /// Each text once, the oldest first.
    words: Vec<(Ranges, String)>,
    /// Below this it no longer knows which were rejected.
    pub(crate) known_from: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredRejections {
    positions: Ranges,
    /// An empty range gives the text of the ranges that follow it. In format 6 each range had its own.
    runs: Vec<(u64, u64, String)>,
    known_from: u64,
}

impl From<Rejections> for StoredRejections {
    fn from(Rejections { positions, words, known_from, .. }: Rejections) -> Self {
        let mut runs = Vec::new();
        for (ranges, text) in words {
            runs.push((0, 0, text));
            runs.extend(ranges.iter().map(|range| (range.start, range.end, String::new())));
        }
        Self { positions, runs, known_from }
    }
}

impl From<StoredRejections> for Rejections {
    fn from(StoredRejections { positions, runs, known_from }: StoredRejections) -> Self {
        let is_format_6 = runs.first().is_some_and(|(start, end, _)| start < end);
        let (mut words, mut unheard) = (Vec::<(Ranges, _)>::new(), Ranges::default());
        for (start, end, text) in runs {
            match words.last_mut() {
                Some((ranges, _)) if start < end && !is_format_6 => ranges.insert(start..end),
                _ => words.push(((start..end).into(), text)),
            }
            unheard.insert(start..end);
        }
        Self { positions, unheard, words, known_from }
    }
}

impl Rejections {
    pub fn unknown_below(known_from: u64) -> Self {
        Self { known_from, ..Self::default() }
    }

    pub(crate) fn words(&self) -> &[(Ranges, String)] {
        &self.words
    }

    fn add_words(&mut self, positions: Ranges, text: &str) {
        match self.words.iter_mut().rfind(|(_, known)| known == text) {
            Some((ranges, _)) => ranges.insert_all(&positions),
            None => self.words.push((positions, text.into())),
        }
    }

    pub(crate) fn forget_words(&mut self, heard: &Ranges) {
        self.unheard.remove_all(heard);
        self.words.iter_mut().for_each(|(ranges, _)| *ranges = ranges.difference(heard));
        self.words.retain(|(ranges, _)| !ranges.is_empty());
    }

    /// Their sender has settled all below `position`.
    pub(crate) fn forget_settled(&mut self, position: u64) {
        self.forget_words(&(0..position).into());
        let unsettled = self.positions.within(position..u64::MAX).count();
        let dropped_below = self.positions.keep_highest(HEARD_RANGES_KEPT + unsettled);
        self.known_from = self.known_from.max(dropped_below.unwrap_or(0));
    }
}

impl Cursor {
    pub(crate) fn reject(&mut self, position: u64, text: &str) {
        let (rejections, position) = (self.rejections.get_or_insert_default(), position..position + 1);
        rejections.positions.insert(position.clone());
        rejections.unheard.insert(position.clone());
        rejections.add_words(position.into(), text);
        let mut texts = (0..rejections.words.len()).filter(|at| !rejections.words[*at].1.is_empty());
        if let Some(oldest) = texts.next().filter(|_| texts.count() >= MOST_UNHEARD) {
            let (positions, _) = rejections.words.remove(oldest);
            rejections.add_words(positions, "");
        }
    }

    pub(crate) fn has_unheard_words(&self) -> bool {
        self.rejections.as_ref().is_some_and(|rejections| !rejections.unheard.is_empty())
    }
}

/// A sender that names no mailbox has no key in the roster to seal words for. Its sealed mail brings this instead.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReplyKey {
    /// [`Era::key_hash`](super::Era::key_hash) of the key from whose seed it follows.
    #[n(0)]
    pub of_key: u64,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub secret: [u8; 32],
}

/// What such a sender last gave to seal words with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GivenKey {
    Secret(ReplyKey),
    /// With direct mail. It comes in a control frame, where no secret belongs.
    Public {
        of_key: u64,
        key: Vec<u8>,
    },
}

impl std::fmt::Debug for ReplyKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ReplyKey(redacted)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn the_words_of_format_6_are_read_and_survive_being_stored_again() {
        let words = BTreeMap::from([(1u64, (3u64, "late")), (3, (4, "")), (7, (8, "twice"))]);
        let stored = postcard::to_allocvec(&(Ranges::from_iter([0..4, 7..8]), words, 0u64)).unwrap();
        let mut cursor = Cursor { rejections: Some(postcard::from_bytes(&stored).unwrap()), ..Cursor::default() };
        cursor.reject(5, "late");
        let again: Cursor = postcard::from_bytes(&postcard::to_allocvec(&cursor).unwrap()).unwrap();
        assert_eq!(again, cursor);
        let wanted = [(Ranges::from_iter([1..3, 5..6]), "late"), ((3..4).into(), ""), ((7..8).into(), "twice")];
        assert_eq!(again.rejections.unwrap().words, wanted.map(|(ranges, text)| (ranges, text.to_owned())));
    }

    #[test]
    fn past_the_limit_the_oldest_text_goes_and_its_rejection_is_still_to_be_told() {
        let mut cursor = Cursor::default();
        (0..=MOST_UNHEARD as u64).rev().for_each(|position| cursor.reject(position, &position.to_string()));
        let words = cursor.rejections.unwrap().words;
        let last = MOST_UNHEARD as u64;
        assert_eq!(words[MOST_UNHEARD - 1..], [((0..1).into(), "0".into()), ((last..last + 1).into(), String::new())]);
    }
}
