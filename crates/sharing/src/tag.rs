//! Tags that only the two offices of a conversation can make or check.

use constant_time_eq::constant_time_eq_n;
use splitmesh_planted::{Bug, is_planted};
use std::fmt;

pub const TAG_LEN: usize = 16;

/// A keyed BLAKE3 authenticator. It has no nonce, so a disk that is rolled back cannot reuse one.
#[derive(Clone)]
pub struct TagKey([u8; 32]);

impl TagKey {
    /// Derives a key from an agreed secret. Tags made under one `context` are worthless under any other.
    pub fn derive(secret: &[u8; 32], context: &[u8]) -> TagKey {
        let mut hasher = blake3::Hasher::new_derive_key("splitmesh tag key v1");
        TagKey(hasher.update(secret).update(context).finalize().into())
    }

    pub fn tag(&self, bytes: &[u8]) -> [u8; TAG_LEN] {
        let hash = blake3::keyed_hash(&self.0, bytes);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    #[must_use]
    pub fn verify(&self, bytes: &[u8], tag: &[u8; TAG_LEN]) -> bool {
        is_planted(Bug::SkipTagsAndDigest) || constant_time_eq_n(&self.tag(bytes), tag)
    }
}

impl fmt::Debug for TagKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TagKey(redacted)")
    }
}
