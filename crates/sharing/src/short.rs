//! Short shares, after Krawczyk, "Secret Sharing Made Short" (1993): only a cipher's key is shared in secret.
//!
//! ```text
//! each of the z + k fragments:  32 random bytes | a part of the payload, encrypted
//! ```
//!
//! The last fragment's random bytes are the cipher's key. They are the highest coefficients of their columns, whose
//! others are random too. So those columns are Shamir's scheme, and fewer than `z + k` shares say nothing of the key.

use crate::Shape;
use crate::payload::Packed;
use aws_lc_rs::cipher::{AES_256, AES_256_KEY_LEN, EncryptingKey, EncryptionContext, UnboundCipherKey};

/// The bytes at the start of each short share that share the cipher's key.
pub const KEY_SHARE_LEN: usize = AES_256_KEY_LEN;

/// All `z + k` fragments, end to end. The padding is encrypted too, so they do not show where the payload ends.
pub(crate) fn encrypt(shape: &Shape, key: &[u8], payload: &Packed) -> Vec<u8> {
    let len = shape.fragment_len();
    let mut fragments = vec![0; shape.needed() * len];
    for (fragment, part) in fragments.chunks_mut(len).zip(payload.fragments(shape.payload_columns())) {
        fragment[KEY_SHARE_LEN..][..part.len()].copy_from_slice(part);
    }
    add_key_stream(&key[key.len() - KEY_SHARE_LEN..], &mut fragments);
    for (fragment, part) in fragments.chunks_mut(len).zip(key.chunks(KEY_SHARE_LEN)) {
        fragment[..KEY_SHARE_LEN].copy_from_slice(part);
    }
    fragments
}

/// Turns all `z + k` fragments into the payload.
pub(crate) fn decrypt(shape: &Shape, mut fragments: Vec<u8>) -> Vec<u8> {
    let (len, columns) = (shape.fragment_len(), shape.payload_columns());
    let key = fragments[fragments.len() - len..][..KEY_SHARE_LEN].to_vec();
    add_key_stream(&key, &mut fragments);
    for nth in 0..shape.needed() {
        fragments.copy_within(nth * len + KEY_SHARE_LEN..(nth + 1) * len, nth * columns);
    }
    fragments.truncate(shape.capacity());
    fragments
}

/// AES-256 in counter mode. A key serves one payload, so the counter starts at zero. Shares' tags and the payload's digest
/// vouch for the bytes.
fn add_key_stream(key: &[u8], bytes: &mut [u8]) {
    let cipher = UnboundCipherKey::new(&AES_256, key).and_then(EncryptingKey::ctr).expect("any 32 bytes are a key");
    cipher.less_safe_encrypt(bytes, EncryptionContext::Iv128([0; 16].into())).expect("this mode takes any length");
}
