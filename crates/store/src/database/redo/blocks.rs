//! The format of the redo log. A group is the WAL's header and some [changes](super::changes) in whole blocks, and then their XOR.
//!
//! Each block says what it is, so any one of a group can be missing, and no block's place in the file matters.

use crate::database::pages::{PAGE_BYTES, Page};
use crate::database::parity::xor;
use crate::database::wal::{self, Salt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;

/// A block has so much of its group, then its [`Label`], and a checksum in its last four bytes.
pub const PAYLOAD_BYTES: usize = PAGE_BYTES - 56;
const CHECKED_BYTES: usize = PAGE_BYTES - size_of::<u32>();

/// One life of the WAL, up to the checkpoint after which SQLite starts it afresh. A start of the store gives it a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    pub salt: Salt,
    /// It tells one database from another.
    pub checksum_key: u32,
}

impl Generation {
    pub fn is_same_life(self, other: Self) -> bool {
        (self.salt, self.checksum_key) == (other.salt, other.checksum_key)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    pub generation: Generation,
    /// It rises with each attempt at a flush.
    pub number: u32,
    /// Its first frame's place in the WAL.
    pub first: u32,
    pub len: u32,
    /// A start wrote it, of frames that earlier groups may have too. Any other takes the place of all those from its first on.
    pub is_copy: bool,
}

/// With the block's place in its group.
type Label = (Group, u8);

/// Those that a group of this length takes.
pub fn bytes_for(len: u64) -> u64 {
    (len.div_ceil(PAYLOAD_BYTES as u64) + 1) * PAGE_BYTES as u64
}

impl Group {
    pub fn encode(self, bytes: &[u8]) -> Vec<u8> {
        let mut parity = [0; PAYLOAD_BYTES];
        let mut blocks = vec![[0; PAGE_BYTES]; bytes_for(self.len.into()) as usize / PAGE_BYTES];
        let mut payloads = bytes.chunks(PAYLOAD_BYTES);
        for (block, place) in blocks.iter_mut().zip(0..=u8::MAX) {
            let payload = payloads.next().unwrap_or(&parity);
            block[..payload.len()].copy_from_slice(payload);
            xor(&mut parity, &block[..PAYLOAD_BYTES]);
            let label: Label = (self, place);
            postcard::to_slice(&label, &mut block[PAYLOAD_BYTES..CHECKED_BYTES])
                .expect("a label takes 50 bytes at most");
            let checksum = crc32fast::hash(&block[..CHECKED_BYTES]);
            block[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        }
        blocks.into_flattened()
    }

    /// The parity's place is the one after theirs.
    fn data_blocks(&self) -> usize {
        (self.len as usize).div_ceil(PAYLOAD_BYTES)
    }
}

fn label_of(block: &Page) -> Option<Label> {
    let (checked, checksum) = block.split_at(CHECKED_BYTES);
    let label = (checksum == crc32fast::hash(checked).to_le_bytes()).then_some(&checked[PAYLOAD_BYTES..])?;
    let is_possible = |(group, place): &Label| (usize::from(*place)..=u8::MAX.into()).contains(&group.data_blocks());
    postcard::from_bytes(label).ok().filter(is_possible)
}

/// Those of the latest life of the WAL that a file has, each with the offsets of its sound blocks.
pub struct Groups<'a> {
    file: &'a File,
    found: BTreeMap<Group, BTreeMap<u8, u64>>,
}

impl<'a> Groups<'a> {
    pub fn latest(file: &'a File) -> io::Result<Self> {
        let mut groups = Self { file, found: BTreeMap::new() };
        for offset in (0..file.metadata()?.len()).step_by(PAGE_BYTES) {
            let Some((group, place)) = wal::read_or_zeros(file, offset)?.as_ref().and_then(label_of) else { continue };
            groups.found.entry(group).or_default().insert(place, offset);
        }
        let latest = groups.generation();
        groups.found.retain(|group, _| latest.is_some_and(|latest| latest.is_same_life(group.generation)));
        Ok(groups)
    }

    pub fn generation(&self) -> Option<Generation> {
        self.found.keys().next_back().map(|group| group.generation)
    }

    /// No block of theirs lies beyond it.
    pub fn end(&self) -> u64 {
        self.found.values().flat_map(BTreeMap::values).max().map_or(0, |last| last + PAGE_BYTES as u64)
    }

    /// Visits those that can be read, in the order of their writing: with the frames before `end` for which each still stands, its
    /// bytes, and its generation if it has all of its blocks.
    pub fn for_each(
        &self,
        mut end: u64,
        mut visit: impl FnMut(Range<u64>, &[u8], Option<Generation>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut standing = Vec::new();
        for (group, blocks) in self.found.iter().rev() {
            standing.push((u64::from(group.first)..end, group, blocks));
            // What an earlier group has from here on is of a flush that failed.
            end = if group.is_copy { end } else { end.min(group.first.into()) };
        }
        for (frames, group, blocks) in standing.into_iter().rev().filter(|(frames, ..)| !frames.is_empty()) {
            if let Some((bytes, is_whole)) = self.read(group, blocks)? {
                visit(frames, &bytes, is_whole.then_some(group.generation))?;
            }
        }
        Ok(())
    }

    fn read(&self, group: &Group, blocks: &BTreeMap<u8, u64>) -> io::Result<Option<(Vec<u8>, bool)>> {
        let mut payloads: Vec<Option<Page>> = vec![None; group.data_blocks() + 1];
        for (&place, &offset) in blocks {
            let block = wal::read_or_zeros(self.file, offset)?;
            payloads[usize::from(place)] = block.filter(|block| label_of(block) == Some((*group, place)));
        }
        let (missing, mut sum) = (payloads.iter().filter(|it| it.is_none()).count(), [0; PAGE_BYTES]);
        if missing > 1 {
            return Ok(None);
        } else if missing == 1 {
            payloads.iter().flatten().for_each(|block| xor(&mut sum, block));
            tracing::warn!(
                "a flush of the redo log lacks a block, and has lost nothing: unless the power failed, check the disk"
            );
        }
        let mut bytes =
            Vec::from_iter(payloads.iter().map(|it| &it.as_ref().unwrap_or(&sum)[..PAYLOAD_BYTES])).concat();
        bytes.truncate(group.len as usize);
        Ok(Some((bytes, missing == 0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    fn group(generation: u8, number: u32, first: u32, bytes: &[u8]) -> Vec<u8> {
        let generation = Generation { number: generation.into(), salt: [generation; 8], checksum_key: u32::MAX };
        Group { generation, number, first, len: bytes.len() as u32, is_copy: false }.encode(bytes)
    }

    /// Here each byte stands for a frame.
    fn wal_from(redo: &[u8]) -> Vec<u8> {
        let (file, mut wal) = (tempfile::tempfile().unwrap(), BTreeMap::new());
        file.write_all_at(redo, 0).unwrap();
        let lay = |frames: Range<u64>, bytes: &[u8], _| {
            wal.extend(frames.zip(bytes.iter().copied()));
            Ok(())
        };
        Groups::latest(&file).unwrap().for_each(u64::MAX, lay).unwrap();
        wal.into_values().collect()
    }

    #[test]
    fn the_largest_label_fits() {
        let generation = Generation { number: u64::MAX, salt: [0xff; 8], checksum_key: u32::MAX };
        let len = 255 * PAYLOAD_BYTES as u32;
        let group = Group { generation, number: u32::MAX, first: u32::MAX, len, is_copy: true };
        let blocks = group.encode(&vec![1; group.len as usize]);
        assert!(label_of(blocks.last_chunk().unwrap()) == Some((group, u8::MAX)));
    }

    #[test]
    fn nothing_comes_back_of_a_longer_flush_that_failed_or_of_an_earlier_generation() {
        for (generation, number) in [(2, 1), (1, 7)] {
            let (first, second) = (group(2, 0, 0, &[1; 5000]), group(2, 2, 5000, &[2; 5000]));
            let failed = group(generation, number, 5000, &[9; 30_000]);
            let mut redo = [&first[..], &failed].concat();
            redo[first.len()..][..second.len()].copy_from_slice(&second);
            for redo in [redo, [first, failed, second].concat()] {
                assert!(wal_from(&redo) == [[1; 5000], [2; 5000]].concat());
            }
        }
    }

    /// A checksum that is a CRC passes the sum of three sound blocks.
    #[test]
    fn blocks_of_two_attempts_never_make_up_a_third() {
        let [failed, retried] = [(0, 7), (1, 8)].map(|(number, byte)| group(1, number, 0, &[byte; 3 * PAYLOAD_BYTES]));
        for is_retried in 0..16 {
            let from = |block: usize| if is_retried >> block & 1 == 1 { &retried } else { &failed };
            let redo = Vec::from_iter((0..4).map(|block| &from(block)[block * PAGE_BYTES..][..PAGE_BYTES])).concat();
            let is_from = |byte: &u8| *byte == if is_retried == 0 { 7 } else { 8 };
            assert!(wal_from(&redo).iter().all(is_from), "{is_retried:b}");
        }
    }
}
