//! The format of the redo log. A group is a piece of the WAL in whole blocks, and then their XOR.
//!
//! Each block says what it is, so any one of a group can be missing, and no block's place in the file matters.

use crate::database::pages::{PAGE_BYTES, Page};
use crate::database::parity::xor;
use crate::database::wal::{self, Salt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;

/// A block has so much of the WAL, then its [`Label`], and a checksum in its last four bytes.
const PAYLOAD_BYTES: usize = PAGE_BYTES - 56;
const CHECKED_BYTES: usize = PAGE_BYTES - size_of::<u32>();

/// One life of the WAL, up to the checkpoint after which SQLite starts it afresh. Each start of the store begins one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    pub salt: Salt,
    /// It tells one database from another.
    pub checksum_key: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    pub generation: Generation,
    /// It rises with each attempt at a flush.
    pub number: u32,
    /// Its place in the WAL.
    pub offset: u64,
    pub len: u32,
}

/// With the block's place in its group.
type Label = (Group, u8);

/// Those that a group with so much of the WAL takes.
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
    let is_possible = |(group, place): &Label| {
        (usize::from(*place)..=u8::MAX.into()).contains(&group.data_blocks()) && group.offset < 1 << 40
    };
    postcard::from_bytes(label).ok().filter(is_possible)
}

/// Those of the latest generation that a file has, each with the offsets of its sound blocks.
pub struct Groups<'a> {
    file: &'a File,
    found: BTreeMap<Group, BTreeMap<u8, u64>>,
}

impl<'a> Groups<'a> {
    pub fn latest(file: &'a File) -> io::Result<Self> {
        let mut groups = Self { file, found: BTreeMap::new() };
        for offset in (0..file.metadata()?.len()).step_by(PAGE_BYTES) {
            let Some((group, place)) = wal::read_or_zeros(file, offset)?.as_ref().and_then(label_of) else { continue };
            if Some(group.generation) > groups.generation() {
                groups.found.clear();
            }
            if Some(group.generation) >= groups.generation() {
                groups.found.entry(group).or_default().insert(place, offset);
            }
        }
        Ok(groups)
    }

    pub fn generation(&self) -> Option<Generation> {
        self.found.keys().next().map(|group| group.generation)
    }

    /// Gives the WAL all that they have of it before `end`, and says how many of its blocks that changed.
    pub fn lay_over(&self, wal: &File, mut end: u64) -> io::Result<usize> {
        let mut changed = 0;
        for (group, blocks) in self.found.iter().rev() {
            let offsets = (group.offset..end.min(group.offset + u64::from(group.len))).step_by(PAYLOAD_BYTES);
            for (offset, payload) in offsets.zip(self.payloads(group, blocks)?) {
                let len = (end.min(group.offset + u64::from(group.len)) - offset).min(PAYLOAD_BYTES as u64);
                changed += payload.map_or(Ok(0), |payload| wal::overlay(wal, offset, &payload[..len as usize]))?;
            }
            // What an earlier group has from here on is of a flush that failed.
            end = end.min(group.offset);
        }
        Ok(changed)
    }

    fn payloads(&self, group: &Group, blocks: &BTreeMap<u8, u64>) -> io::Result<Vec<Option<Page>>> {
        let mut payloads = vec![None; group.data_blocks() + 1];
        for (&place, &offset) in blocks {
            let block = wal::read_or_zeros(self.file, offset)?;
            payloads[usize::from(place)] = block.filter(|block| label_of(block) == Some((*group, place)));
        }
        if let [missing] = Vec::from_iter((0..payloads.len()).filter(|&place| payloads[place].is_none()))[..] {
            let mut sum = [0; PAGE_BYTES];
            payloads.iter().flatten().for_each(|block| xor(&mut sum, block));
            payloads[missing] = Some(sum);
            tracing::warn!(
                "a flush of the redo log lacks a block, and has lost nothing: unless the power failed, check the disk"
            );
        }
        Ok(payloads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    fn group(generation: u64, number: u32, offset: u64, bytes: &[u8]) -> Vec<u8> {
        let generation = Generation { number: generation, salt: [0xff; 8], checksum_key: u32::MAX };
        Group { generation, number, offset, len: bytes.len() as u32 }.encode(bytes)
    }

    fn wal_from(redo: &[u8]) -> Vec<u8> {
        let [file, wal] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        file.write_all_at(redo, 0).unwrap();
        Groups::latest(&file).unwrap().lay_over(&wal, u64::MAX).unwrap();
        let mut bytes = vec![0; wal.metadata().unwrap().len() as usize];
        wal.read_exact_at(&mut bytes, 0).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    #[test]
    fn the_largest_label_fits() {
        let generation = Generation { number: u64::MAX, salt: [0xff; 8], checksum_key: u32::MAX };
        let group = Group { generation, number: u32::MAX, offset: (1 << 40) - 1, len: 255 * PAYLOAD_BYTES as u32 };
        let blocks = group.encode(&vec![1; group.len as usize]);
        assert!(label_of(blocks.last_chunk().unwrap()) == Some((group, u8::MAX)));
    }

    #[test]
    fn nothing_comes_back_of_a_longer_flush_that_failed_or_of_an_earlier_generation() {
        for (generation, number) in [(2, 1), (1, 7)] {
            let (first, second) = (group(2, 0, 0, &[1; 5000]), group(2, 2, 5000, &[2; 5000]));
            let mut redo = [&first[..], &group(generation, number, 5000, &[9; 30_000])].concat();
            redo[first.len()..][..second.len()].copy_from_slice(&second);
            assert!(wal_from(&redo) == [[1; 5000], [2; 5000]].concat());
        }
    }

    /// A checksum that is a CRC passes the sum of three sound blocks.
    #[test]
    fn blocks_of_two_attempts_never_make_up_a_third() {
        let [failed, retried] = [(0, 7), (1, 8)].map(|(number, byte)| group(1, number, 0, &[byte; 3 * PAYLOAD_BYTES]));
        for is_retried in 0..16 {
            let from = |block: usize| if is_retried >> block & 1 == 1 { &retried } else { &failed };
            let redo = Vec::from_iter((0..4).map(|block| &from(block)[block * PAGE_BYTES..][..PAGE_BYTES])).concat();
            let is_from = |byte: &u8| [0, if is_retried == 0 { 7 } else { 8 }].contains(byte);
            assert!(wal_from(&redo).iter().all(is_from), "{is_retried:b}");
        }
    }
}
