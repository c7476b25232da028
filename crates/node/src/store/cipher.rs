//! Encryption at rest.
//!
//! A store has a random key of its own, which it keeps under the office's [`DiskKey`]. The cipher is AES-256-GCM-SIV,
//! in which a nonce that a cloned machine repeats shows only that two texts are equal.

use super::{Error, Result};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_roster::Identity;
use std::io;

pub const TAG_LEN: usize = 16;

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

    fn wrapping(&self) -> Aead {
        Aead::derive("splitmesh 3 keyring", &self.0)
    }
}

/// A store's own key, under a disk key.
#[derive(Serialize, Deserialize)]
struct Keyring {
    disk_key_id: [u8; 8],
    wrapped: Vec<u8>,
}

pub struct Aead(LessSafeKey);

impl Aead {
    pub fn derive(purpose: &str, secret: &[u8]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &blake3::derive_key(purpose, secret));
        Self(LessSafeKey::new(key.expect("the key has the cipher's length")))
    }

    /// Encrypts `bytes[from..]`, and appends the tag.
    pub fn seal(&self, nonce: (u64, u32), bytes: &mut Vec<u8>, from: usize) {
        let tag = self.0.seal_in_place_separate_tag(Self::nonce(nonce), Aad::empty(), &mut bytes[from..]);
        bytes.extend_from_slice(tag.expect("nothing stored nears the cipher's limit on length").as_ref());
    }

    /// Decrypts in place. `None` if the tag, at the end, is wrong.
    pub fn open<'a>(&self, nonce: (u64, u32), sealed: &'a mut [u8]) -> Option<&'a mut [u8]> {
        self.0.open_in_place(Self::nonce(nonce), Aad::empty(), sealed).ok()
    }

    /// With no nonce to store, which suits a text that names itself, as every row does.
    pub fn seal_value(&self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = encode(value);
        self.seal((0, 0), &mut bytes, 0);
        bytes
    }

    pub fn open_value<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        postcard::from_bytes(self.open((0, 0), &mut sealed.to_vec())?).ok()
    }

    fn nonce((high, low): (u64, u32)) -> Nonce {
        Nonce::assume_unique_for_key(shorten((u128::from(high) << 32 | u128::from(low)).to_le_bytes()))
    }
}

pub struct Cipher {
    store_key: [u8; 32],
    rows: Aead,
    pub content: Aead,
    columns: [u8; 32],
}

impl Cipher {
    pub fn generate() -> io::Result<Self> {
        random().map(Self::new)
    }

    fn new(store_key: [u8; 32]) -> Self {
        Self {
            store_key,
            rows: Aead::derive("splitmesh 3 rows", &store_key),
            content: Aead::derive("splitmesh 3 content", &store_key),
            columns: blake3::derive_key("splitmesh 3 columns", &store_key),
        }
    }

    pub fn from_keyring(row: &[u8], key: &DiskKey) -> Result<Self> {
        let keyring: Keyring = unchecksummed(row, "the keyring")?;
        if keyring.disk_key_id != key.id() {
            return Err(Error::WrongKey);
        }
        key.wrapping().open_value(&keyring.wrapped).map(Self::new).ok_or_else(|| Error::checksum("the keyring"))
    }

    pub fn keyring(&self, key: &DiskKey) -> Vec<u8> {
        checksummed(&Keyring { disk_key_id: key.id(), wrapped: key.wrapping().seal_value(&self.store_key) })
    }

    pub fn seal(&self, row: &impl Serialize) -> Vec<u8> {
        self.rows.seal_value(row)
    }

    pub fn unseal<T: DeserializeOwned>(&self, sealed: &[u8], what: &str) -> Result<T> {
        self.rows.open_value(sealed).ok_or_else(|| Error::checksum(what))
    }

    /// A column that finds the rows with this value, and says nothing else about it. No two columns have a `name` in common.
    pub fn blind(&self, name: &str, value: &impl Serialize) -> i64 {
        i64::from_le_bytes(shorten(*blake3::keyed_hash(&self.columns, &encode(&(name, value))).as_bytes()))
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
    postcard::to_stdvec(value).expect("rows hold only types that postcard can encode")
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
