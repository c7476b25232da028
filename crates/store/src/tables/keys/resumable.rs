//! A key's fingerprint, for bytes that come in several requests. BLAKE3's own state cannot be stored, but its subtrees can.

use crate::cipher::shorten;
use blake3::Hasher;
use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::store::RetryKey;

/// Enough for the widest vector instructions.
const LEAF: usize = 16 * blake3::CHUNK_LEN;

/// Gives what [`super::RetryKeyHasher`] does. It holds some of the bytes, so it must be stored as content.
#[derive(Serialize, Deserialize)]
pub struct ResumableHasher {
    key: [u8; 32],
    leaves: u64,
    /// One for each bit of `leaves` that is set, the largest first.
    subtrees: Vec<ChainingValue>,
    /// It waits for a later byte, since the end is hashed differently.
    last_leaf: Vec<u8>,
}

impl ResumableHasher {
    pub fn new(key: &[u8]) -> Self {
        Self { key: blake3::hash(key).into(), leaves: 0, subtrees: Vec::new(), last_leaf: Vec::new() }
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while let Some((more, rest @ [_, ..])) = bytes.split_at_checked(LEAF - self.last_leaf.len()) {
            self.last_leaf.extend(more);
            let subtree = self.merged_from((self.leaves + 1).count_ones() as usize - 1);
            self.subtrees.push(subtree);
            self.last_leaf.clear();
            (self.leaves, bytes) = (self.leaves + 1, rest);
        }
        self.last_leaf.extend(bytes);
    }

    /// The last leaf with the subtrees from this one on, which it removes.
    fn merged_from(&mut self, first: usize) -> ChainingValue {
        let mut leaf = Hasher::new_keyed(&self.key);
        let leaf = leaf.set_input_offset(self.leaves * LEAF as u64).update(&self.last_leaf).finalize_non_root();
        let merge = |right, left| merge_subtrees_non_root(&left, &right, Mode::KeyedHash(&self.key));
        self.subtrees.drain(first..).rfold(leaf, merge)
    }

    pub fn finish(mut self) -> RetryKey {
        let hash = match self.subtrees.first().copied() {
            None => blake3::keyed_hash(&self.key, &self.last_leaf),
            Some(left) => merge_subtrees_root(&left, &self.merged_from(1), Mode::KeyedHash(&self.key)),
        };
        RetryKey { key: shorten(self.key), fingerprint: shorten(*hash.as_bytes()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_same_fingerprint_wherever_it_is_stored_and_resumed() {
        let body = Vec::from_iter((0..10 * LEAF).map(|at| (at % 251) as u8));
        for len in (0..10).flat_map(|leaves| (leaves * LEAF).saturating_sub(1)..=leaves * LEAF + 1) {
            for step in [5_000, LEAF, 3 * LEAF + 1] {
                let mut hasher = ResumableHasher::new(b"key");
                for bytes in body[..len].chunks(step) {
                    hasher.update(bytes);
                    hasher = postcard::from_bytes(&postcard::to_stdvec(&hasher).unwrap()).unwrap();
                }
                assert_eq!(hasher.finish(), crate::retry_key(b"key", &body[..len]), "{len} by {step}");
            }
        }
    }
}
