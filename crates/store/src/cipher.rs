//! Encryption at rest.
//!
//! A store has a random key of its own, which it keeps under the office's [`DiskKey`]. Rows are sealed with AES-256-GCM-SIV,
//! which needs no nonce. Content is sealed with the much faster AES-256-GCM, each ciphertext under a key of its own.

use crate::{Error, Result};
use aws_lc_rs::aead::{AES_256_GCM, AES_256_GCM_SIV, Aad, Algorithm, LessSafeKey, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::StreamKey;
use splitmesh_roster::Identity;
use std::io;

pub const TAG_LEN: usize = 16;
/// Growing a buffer a byte at a time took longer than encrypting it.
const USUAL_ROW: usize = 320;

/// Opens an office's store, backups and roster, and cannot speak for the office. Written down, it is the recovery key.
#[derive(Clone, PartialEq, Eq)]
pub struct DiskKey(pub [u8; 32]);

impl DiskKey {
    pub fn of(identity: &Identity) -> Self {
        Self(blake3::derive_key("splitmesh 3 disk key", &identity.seed()))
    }

    pub fn for_roster(&self) -> [u8; 32] {
        blake3::derive_key("splitmesh 3 roster file", &self.0)
    }

    /// Tells a wrong key from a damaged keyring.
    fn id(&self) -> [u8; 8] {
        shorten(blake3::derive_key("splitmesh 3 disk key id", &self.0))
    }

    fn wrapping(&self) -> ValueKey {
        ValueKey::derive("splitmesh 3 keyring", &self.0)
    }
}

/// A store's own key, under a disk key.
#[derive(Serialize, Deserialize)]
struct Keyring {
    disk_key_id: [u8; 8],
    wrapped: Vec<u8>,
}

fn cipher_key(algorithm: &'static Algorithm, key: [u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(algorithm, &key).expect("the key has the cipher's length"))
}

fn nonce(number: u64) -> Nonce {
    Nonce::assume_unique_for_key(shorten(u128::from(number).to_le_bytes()))
}

/// Encrypts `bytes[from..]`, and appends the tag.
fn seal_in_place(key: &LessSafeKey, number: u64, bytes: &mut Vec<u8>, from: usize) {
    let tag = key.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut bytes[from..]);
    bytes.extend_from_slice(tag.expect("nothing stored nears the cipher's limit on length").as_ref());
}

/// Equal values seal alike, which suits those that name themselves, as every row does.
pub struct ValueKey(LessSafeKey);

impl ValueKey {
    pub fn derive(purpose: &str, secret: &[u8]) -> Self {
        Self(cipher_key(&AES_256_GCM_SIV, blake3::derive_key(purpose, secret)))
    }

    pub fn seal(&self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = encode(value);
        seal_in_place(&self.0, 0, &mut bytes, 0);
        bytes
    }

    pub fn open<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        postcard::from_bytes(self.0.open_in_place(nonce(0), Aad::empty(), &mut sealed.to_vec()).ok()?).ok()
    }
}

/// For one write of content. No two chunks under it may have one `number`.
pub struct ContentKey(LessSafeKey);

impl ContentKey {
    pub fn append_sealed(&self, number: u64, chunk: &[u8], to: &mut Vec<u8>) {
        let from = to.len();
        to.extend_from_slice(chunk);
        seal_in_place(&self.0, number, to, from);
    }

    /// Decrypts in place, and says whether the tag at the end is right.
    pub fn open(&self, number: u64, sealed: &mut [u8]) -> bool {
        self.0.open_in_place(nonce(number), Aad::empty(), sealed).is_ok()
    }
}

pub struct Cipher {
    store_key: [u8; 32],
    rows: ValueKey,
    content: [u8; 32],
    columns: ColumnKey,
}

impl Cipher {
    pub fn generate() -> io::Result<Self> {
        random().map(Self::new)
    }

    fn new(store_key: [u8; 32]) -> Self {
        Self {
            store_key,
            rows: ValueKey::derive("splitmesh 3 rows", &store_key),
            content: blake3::derive_key("splitmesh 3 content", &store_key),
            columns: ColumnKey(blake3::derive_key("splitmesh 3 columns", &store_key)),
        }
    }

    pub fn from_keyring(row: &[u8], key: &DiskKey) -> Result<Self> {
        let keyring: Keyring = unchecksummed(row, "the keyring")?;
        if keyring.disk_key_id != key.id() {
            return Err(Error::WrongKey);
        }
        key.wrapping().open(&keyring.wrapped).map(Self::new).ok_or_else(|| Error::checksum("the keyring"))
    }

    pub fn keyring(&self, key: &DiskKey) -> Vec<u8> {
        checksummed(&Keyring { disk_key_id: key.id(), wrapped: key.wrapping().seal(&self.store_key) })
    }

    /// For a header that has none. Members, and restores of one backup, come to the same.
    pub fn stream_key(&self) -> StreamKey {
        StreamKey(shorten(blake3::derive_key("splitmesh 4 streams", &self.store_key)))
    }

    pub fn seal(&self, row: &impl Serialize) -> Vec<u8> {
        self.rows.seal(row)
    }

    pub fn unseal<T: DeserializeOwned>(&self, sealed: &[u8], what: &str) -> Result<T> {
        self.rows.open(sealed).ok_or_else(|| Error::lost(format!("{what} fails its checksum")))
    }

    /// Whether the row is sound, and its value was followed by these bytes.
    pub fn ends_with(&self, sealed: &[u8], end: &[u8]) -> bool {
        self.rows.0.open_in_place(nonce(0), Aad::empty(), &mut sealed.to_vec()).is_ok_and(|row| row.ends_with(end))
    }

    /// `salt` is drawn afresh for each write, since a counter would repeat in a cloned machine.
    pub fn content_key(&self, salt: [u8; 16]) -> ContentKey {
        ContentKey(cipher_key(&AES_256_GCM, blake3::keyed_hash(&self.content, &salt).into()))
    }

    pub fn columns(&self) -> ColumnKey {
        self.columns
    }

    pub fn blind(&self, name: &str, value: &impl Serialize) -> i64 {
        self.columns.blind(name, value)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ColumnKey([u8; 32]);

impl ColumnKey {
    /// A column that finds the rows with this value, and says nothing else about it. No two columns have a `name` in common.
    pub fn blind(&self, name: &str, value: &impl Serialize) -> i64 {
        i64::from_le_bytes(shorten(*blake3::keyed_hash(&self.0, &encode(&(name, value))).as_bytes()))
    }
}

pub fn random<const LEN: usize>() -> io::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    getrandom::fill(&mut bytes)
        .map_err(|error| io::Error::other(format!("the system's random source failed: {error}")))?;
    Ok(bytes)
}

pub fn shorten<const FROM: usize, const TO: usize>(bytes: [u8; FROM]) -> [u8; TO] {
    std::array::from_fn(|at| bytes[at])
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(USUAL_ROW)).expect("rows hold only types that postcard can encode")
}

/// For what must be read with no key.
pub fn checksummed(value: &impl Serialize) -> Vec<u8> {
    let bytes = encode(value);
    [&bytes, &blake3::hash(&bytes).as_bytes()[..TAG_LEN]].concat()
}

pub fn unchecksummed<T: DeserializeOwned>(row: &[u8], what: &str) -> Result<T> {
    row.split_last_chunk::<TAG_LEN>()
        .filter(|(bytes, checksum)| blake3::hash(bytes).as_bytes().starts_with(*checksum))
        .and_then(|(bytes, _)| postcard::from_bytes(bytes).ok())
        .ok_or_else(|| Error::checksum(what))
}
