//! A frame of the WAL as the redo log has it: the words in which its page differs from an earlier frame's, or from zeros.
//!
//! No change rests on the database or on another generation, so the log alone gives every page that a checkpoint can tear.

use crate::database::pages::{FRAME_BYTES, FRAME_HEADER_BYTES, PAGE_BYTES, number_in};
use crate::database::wal::FrameBytes;
use std::collections::HashMap;
use std::sync::Arc;

const WORD_BYTES: usize = 16;
const MASK_BYTES: usize = PAGE_BYTES / WORD_BYTES / 8;
/// The frame's header and checksum, the place of its base, a bit for each word, and the words whose bit is set.
pub const MOST_BYTES: usize = FRAME_HEADER_BYTES + 2 * size_of::<u32>() + MASK_BYTES + PAGE_BYTES;
const NO_BASE: u32 = u32::MAX;
/// It bounds the memory of a long generation, at 4 MiB.
const MOST_BASES: u32 = 1 << 10;

pub type Change = Arc<[u8]>;

/// The latest frames with their places in the WAL, by their pages' numbers modulo [`MOST_BASES`].
#[derive(Default)]
pub struct Bases(HashMap<u32, (u32, Box<FrameBytes>)>);

impl Bases {
    pub fn encode(&mut self, at: u64, frame: &FrameBytes) -> Change {
        let latest = self.0.get(&(number_in(frame) % MOST_BASES)).filter(|it| number_in(&it.1) == number_in(frame));
        let (base_at, base) = latest.map_or((NO_BASE, &[0; _]), |(at, base)| (*at, &**base));
        let (mut mask, mut words) = ([0; MASK_BYTES], Vec::with_capacity(PAGE_BYTES));
        for (nth, (word, was)) in words_of(frame).iter().zip(words_of(base)).enumerate() {
            if word != was {
                mask[nth / 8] |= 1 << (nth % 8);
                words.extend_from_slice(word);
            }
        }
        self.keep(at, frame);
        let checksum = crc32fast::hash(frame).to_le_bytes();
        [&frame[..FRAME_HEADER_BYTES], &checksum, &base_at.to_le_bytes(), &mask, &words].concat().into()
    }

    /// Takes one change off `bytes`. Its frame is `None` if neither this nor `elsewhere` has its base.
    pub fn decode(
        &mut self,
        at: u64,
        bytes: &mut &[u8],
        elsewhere: impl FnOnce(u64) -> Option<FrameBytes>,
    ) -> Option<FrameBytes> {
        let (header, rest) = std::mem::take(bytes).split_first_chunk::<FRAME_HEADER_BYTES>()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (base_at, rest) = rest.split_first_chunk()?;
        let (mask, rest) = rest.split_first_chunk::<MASK_BYTES>()?;
        let changed = (0..8 * MASK_BYTES).filter(|nth| mask[nth / 8] >> (nth % 8) & 1 == 1);
        let (words, rest) = rest.split_at_checked(changed.clone().count() * WORD_BYTES)?;
        *bytes = rest;
        let number = u32::from_be_bytes(*header.first_chunk()?);
        let mut frame = match (u32::from_le_bytes(*base_at), self.0.get(&(number % MOST_BASES))) {
            (NO_BASE, _) => [0; FRAME_BYTES],
            (base_at, Some((kept_at, base))) if base_at == *kept_at => **base,
            (base_at, _) => elsewhere(base_at.into())?,
        };
        frame[..FRAME_HEADER_BYTES].copy_from_slice(header);
        for (nth, word) in changed.zip(words.as_chunks::<WORD_BYTES>().0) {
            frame[FRAME_HEADER_BYTES..].as_chunks_mut().0[nth] = *word;
        }
        (crc32fast::hash(&frame) == u32::from_le_bytes(*checksum)).then(|| self.keep(at, &frame)).map(|()| frame)
    }

    fn keep(&mut self, at: u64, frame: &FrameBytes) {
        let kept = self.0.entry(number_in(frame) % MOST_BASES).or_insert_with(|| (0, Box::new([0; _])));
        (kept.0, *kept.1) = (at as u32, *frame);
    }
}

fn words_of(frame: &FrameBytes) -> &[[u8; WORD_BYTES]] {
    frame[FRAME_HEADER_BYTES..].as_chunks().0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_takes_only_its_words_and_gives_its_own_frame_or_none() {
        let (first, mut encoder) = ([7; FRAME_BYTES], Bases::default());
        let mut second = first;
        second[FRAME_BYTES - 1] = 8;
        let [whole, change] = [(0, first), (1, second)].map(|(at, frame)| encoder.encode(at, &frame));
        assert_eq!([whole.len(), change.len()], [MOST_BYTES, MOST_BYTES - PAGE_BYTES + WORD_BYTES]);
        let decode = |mut bytes: &[u8], base| Bases::default().decode(1, &mut bytes, |_| base);
        assert_eq!((decode(&whole, None), decode(&change, Some(first))), (Some(first), Some(second)));
        assert_eq!((decode(&change, None), decode(&change, Some([6; _]))), (None, None));
        for (at, bit) in (0..change.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut altered = change.to_vec();
            altered[at] ^= 1 << bit;
            assert!(decode(&altered, Some(first)).is_none_or(|frame| frame == second), "{at}");
            assert_eq!(decode(&change[..at], Some(first)), None);
        }
    }
}
