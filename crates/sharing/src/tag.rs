//! Tags that only the two offices of a conversation can make or check.
//!
//! A tag is AES-256-GCM-SIV (RFC 8452) of an empty plaintext, with the bytes as associated data. That mode stays
//! unforgeable when its nonce repeats, so the nonce is fixed, and a disk that is rolled back has nothing to reuse.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use splitmesh_planted::{Bug, is_planted};
use std::fmt;
use std::sync::Arc;

pub const TAG_LEN: usize = 16;

#[derive(Clone)]
pub struct TagKey(Arc<LessSafeKey>, KeyId);

/// Tells keys apart, and says nothing of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId([u8; 16]);

impl TagKey {
    /// Derives a key from an agreed secret. Tags made under one `context` are worthless under any other.
    pub fn derive(secret: &[u8; 32], context: &[u8]) -> TagKey {
        let mut output =
            blake3::Hasher::new_derive_key("splitmesh tag key v1").update(secret).update(context).finalize_xof();
        let (mut key, mut id) = ([0; 32], [0; 16]);
        output.fill(&mut key);
        output.fill(&mut id);
        let key = UnboundKey::new(&AES_256_GCM_SIV, &key).expect("any 32 bytes are a key");
        TagKey(Arc::new(LessSafeKey::new(key)), KeyId(id))
    }

    pub fn id(&self) -> KeyId {
        self.1
    }

    pub fn tag(&self, bytes: &[u8]) -> [u8; TAG_LEN] {
        let tag = self.0.seal_in_place_separate_tag(fixed_nonce(), Aad::from(bytes), &mut []);
        tag.expect("an empty plaintext is never too long").as_ref().try_into().expect("this mode's tags have 16 bytes")
    }

    /// Encrypts `bytes[start..]` in place, and appends its tag. Equal texts under one `header` look equal, and no more
    /// than that leaks.
    pub fn seal(&self, header: &[u8], bytes: &mut Vec<u8>, start: usize) {
        let tag = self.0.seal_in_place_separate_tag(fixed_nonce(), Aad::from(header), &mut bytes[start..]);
        bytes.extend_from_slice(tag.expect("a frame is never too long").as_ref());
    }

    /// Undoes [`Self::seal`]. `None` if the tag is wrong.
    pub fn open(&self, header: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = sealed.to_vec();
        let len = self.0.open_in_place(fixed_nonce(), Aad::from(header), &mut bytes).ok()?.len();
        bytes.truncate(len);
        Some(bytes)
    }

    /// Compares in constant time.
    #[must_use]
    pub fn verify(&self, bytes: &[u8], tag: &[u8; TAG_LEN]) -> bool {
        // The library's `open` hashes associated data a block at a time, several times slower than `seal`.
        is_planted(Bug::SkipTagsAndDigest) || verify_slices_are_equal(&self.tag(bytes), tag).is_ok()
    }
}

fn fixed_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

impl fmt::Debug for TagKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TagKey(redacted)")
    }
}
