//! Keys and signatures.

use crate::error::require;
use crate::{Error, PublicKey};
use ed25519_dalek::pkcs8::{EncodePrivateKey, KeypairBytes};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The hash of a network's first charter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NetworkId(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signature([[u8; 32]; 2]);

impl From<ed25519_dalek::Signature> for Signature {
    fn from(signature: ed25519_dalek::Signature) -> Self {
        Self([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl From<Signature> for ed25519_dalek::Signature {
    fn from(Signature([r, s]): Signature) -> Self {
        Self::from_components(r, s)
    }
}

/// Something that can be signed. The purpose keeps a signature on one kind from passing for another.
pub(crate) trait Statement: Serialize {
    const PURPOSE: &'static str;

    fn hash(&self, network: NetworkId) -> [u8; 32] {
        blake3::derive_key(Self::PURPOSE, &encode(&(network, self)))
    }
}

/// The hash of an export of an office's ledgers.
#[derive(Serialize)]
struct Export([u8; 32]);

impl Statement for Export {
    const PURPOSE: &'static str = "splitmesh audit export";
}

/// What an office says of mail that it has written.
#[derive(Serialize)]
struct Mail<'a, T>(&'a T);

impl<T: Serialize> Statement for Mail<'_, T> {
    const PURPOSE: &'static str = "splitmesh mail";
}

/// What the delegate says of some offices' settings.
#[derive(Serialize)]
pub(crate) struct Settings<'a, T>(pub &'a T);

impl<T: Serialize> Statement for Settings<'_, T> {
    const PURPOSE: &'static str = "splitmesh settings";
}

pub(crate) fn short_hash(hash: [u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| hash[at]))
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes into memory")
}

impl PublicKey {
    /// False for bytes that are no curve point, or a point that anyone could sign for.
    pub fn is_usable(&self) -> bool {
        self.point().is_some()
    }

    fn point(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())
    }

    pub fn signed_export(&self, network: NetworkId, hash: [u8; 32], signature: [u8; 64]) -> bool {
        self.signed(network, &Export(hash), ed25519_dalek::Signature::from_bytes(&signature).into())
    }

    pub fn signed_mail(&self, network: NetworkId, words: &impl Serialize, signature: &[u8; 64]) -> bool {
        self.signed(network, &Mail(words), ed25519_dalek::Signature::from_bytes(signature).into())
    }

    /// As [`Self::signed_mail`] for each, in about a third of the time. Only this key's holder can make signatures on which
    /// the two differ.
    pub fn signed_all_mail<Words: Serialize>(&self, network: NetworkId, all: &[(Words, [u8; 64])]) -> bool {
        if let [(words, signature)] = all {
            return self.signed_mail(network, words, signature);
        }
        let hashes = Vec::from_iter(all.iter().map(|(words, _)| Mail(words).hash(network)));
        let hashes = Vec::from_iter(hashes.iter().map(|hash| &hash[..]));
        let signatures = Vec::from_iter(all.iter().map(|(_, it)| ed25519_dalek::Signature::from_bytes(it)));
        self.point().is_some_and(|key| ed25519_dalek::verify_batch(&hashes, &signatures, &vec![key; all.len()]).is_ok())
    }

    pub(crate) fn signed(&self, network: NetworkId, statement: &impl Statement, signature: Signature) -> bool {
        self.point().is_some_and(|key| key.verify_strict(&statement.hash(network), &signature.into()).is_ok())
    }
}

impl FromStr for PublicKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // Mail programs wrap a long key, and word processors lengthen its dash.
        let digits: String =
            text.chars().filter(|c| !c.is_whitespace() && !matches!(c, '-' | '\u{2010}'..='\u{2015}')).collect();
        let (mut key, (body, checksum)) = (Self([0; 32]), digits.split_at_checked(64).unwrap_or_default());
        let is_whole = hex::decode_to_slice(body, &mut key.0).is_ok() && matches!(checksum.len(), 0 | 8);
        require!(is_whole, "a public key is 64 hex digits, a dash and 8 more");
        let is_checked = checksum.is_empty() || checksum.eq_ignore_ascii_case(&key.checksum());
        require!(is_checked, "a digit of this key is wrong, since its checksum does not match: copy it again");
        require!(key.is_usable(), "not an Ed25519 public key: copy it again");
        Ok(key)
    }
}

impl fmt::Display for NetworkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// A private key: a node's, an operator's, the delegate's or a root's.
#[derive(Clone)]
pub struct Identity(SigningKey);

impl Identity {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    pub fn generate() -> Result<Self, Error> {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).map_err(Error::Entropy)?;
        Ok(Self::from_seed(seed))
    }

    /// The secret, for the key file alone.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// The secret in PKCS#8 DER, for TLS.
    pub fn pkcs8(&self) -> Vec<u8> {
        let pair = KeypairBytes { secret_key: self.seed(), public_key: None };
        pair.to_pkcs8_der().expect("32 bytes always encode").as_bytes().to_vec()
    }

    /// The X25519 secret that this office shares with another, or `None` if the other's key is weak.
    pub fn agree(&self, peer: PublicKey) -> Option<[u8; 32]> {
        Some(peer.point()?.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).to_bytes())
    }

    /// Signs the hash of an export of this office's ledgers.
    pub fn sign_export(&self, network: NetworkId, hash: [u8; 32]) -> [u8; 64] {
        ed25519_dalek::Signature::from(self.sign(network, &Export(hash))).to_bytes()
    }

    pub fn sign_mail(&self, network: NetworkId, words: &impl Serialize) -> [u8; 64] {
        ed25519_dalek::Signature::from(self.sign(network, &Mail(words))).to_bytes()
    }

    pub fn sign_settings(&self, network: NetworkId, words: &impl Serialize) -> [u8; 64] {
        ed25519_dalek::Signature::from(self.sign(network, &Settings(words))).to_bytes()
    }

    pub(crate) fn sign(&self, network: NetworkId, statement: &impl Statement) -> Signature {
        self.0.sign(&statement.hash(network)).into()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({}, secret redacted)", self.public())
    }
}
