//! Signatures on mail and control frames. Either office of a pair can make its tags, so these keep a recipient's stolen key
//! from forging them.
//!
//! A signature would confirm a guess of what it covers, so it travels only where that does: in the payload, or sealed.

use super::{Address, Manifest};
use crate::ids::short_hash;
use crate::{Incarnation, MessageId};
use serde::Serialize;
use splitmesh_roster::{Identity, NetworkId, OfficeId, PublicKey};
use splitmesh_sharing::{Key, SIGNATURE_LEN, Shape, Signed, Unpacked};

pub type Signature = [u8; SIGNATURE_LEN];

#[derive(Serialize)]
enum Words<'a> {
    /// The message has the content with this hash.
    Message(MessageId, [u8; 32]),
    /// These messages were keyed with no signature by the sender's present key, and a payload never changes.
    Waiver([OfficeId; 2], Incarnation, &'a [u64]),
    /// A hash of a parcel with its address, before it is encrypted.
    Parcel([u8; 32]),
    /// A hash of a control frame, likewise.
    Control([OfficeId; 2], [u8; 32]),
}

/// An office as the writer of mail to one other.
#[derive(Clone)]
pub struct Author {
    pub identity: Identity,
    pub network: NetworkId,
    pub address: Address,
}

/// The same as its recipient knows it.
#[derive(Clone, Copy)]
pub struct AuthorsKey {
    pub key: PublicKey,
    pub network: NetworkId,
    pub address: Address,
}

/// What a control frame ends with, and a hash of what comes before. Checking it is dear, so that is left for new frames.
#[derive(Clone, Copy, Debug)]
pub struct ControlSignature {
    hash: [u8; 32],
    signature: Signature,
}

impl ControlSignature {
    pub(super) fn of(plain: &[u8]) -> Option<Self> {
        let (signed, signature) = plain.split_last_chunk()?;
        Some(Self { hash: blake3::hash(signed).into(), signature: *signature })
    }
}

impl Address {
    fn message(self, incarnation: Incarnation, seq: u64, hash: [u8; 32]) -> Words<'static> {
        Words::Message(MessageId { from: self.from, to: self.to, incarnation, seq }, hash)
    }

    fn waiver(self, manifest: &Manifest) -> Words<'_> {
        Words::Waiver([self.from, self.to], manifest.incarnation, &manifest.seqs)
    }

    fn control(self, hash: [u8; 32]) -> Words<'static> {
        Words::Control([self.from, self.to], hash)
    }
}

impl Author {
    fn signer(&self) -> u64 {
        short_hash(&self.identity.public().0)
    }

    /// `hash` is the content's [`hash_to_sign`](splitmesh_sharing::hash_to_sign).
    pub fn sign(&self, incarnation: Incarnation, seq: u64, hash: [u8; 32]) -> Signed {
        let signature = self.identity.sign_mail(self.network, &self.address.message(incarnation, seq, hash));
        Signed { signature, signer: self.signer() }
    }

    pub(crate) fn has_signed(&self, key: &Key, shape: &Shape) -> bool {
        key.signed(shape).is_some_and(|signed| signed.signer == self.signer())
    }

    pub fn waive(&self, manifest: &Manifest) -> Box<Signature> {
        self.identity.sign_mail(self.network, &self.address.waiver(manifest)).into()
    }

    pub(crate) fn sign_parcel(&self, hash: [u8; 32]) -> Signature {
        self.identity.sign_mail(self.network, &Words::Parcel(hash))
    }

    /// `plain` is the encoded frame, with its padding.
    pub fn sign_control(&self, plain: &[u8]) -> Signature {
        self.identity.sign_mail(self.network, &self.address.control(blake3::hash(plain).into()))
    }
}

impl AuthorsKey {
    /// Whether it answers for all the messages of a transfer.
    pub(crate) fn wrote(&self, manifest: &Manifest, messages: &[Unpacked]) -> bool {
        if let Some(waiver) = &manifest.waiver {
            return self.signed(&self.address.waiver(manifest), waiver);
        }
        let claim = |(seq, message): (&u64, &Unpacked)| {
            message.signed.map(|(hash, signature)| (self.address.message(manifest.incarnation, *seq, hash), signature))
        };
        let claims: Option<Vec<_>> = manifest.seqs.iter().zip(messages).map(claim).collect();
        claims.is_some_and(|claims| self.key.signed_all_mail(self.network, &claims))
    }

    pub(crate) fn signed_parcel(&self, hash: [u8; 32], signature: &Signature) -> bool {
        self.signed(&Words::Parcel(hash), signature)
    }

    pub fn signed_control(&self, claim: &ControlSignature) -> bool {
        self.signed(&self.address.control(claim.hash), &claim.signature)
    }

    fn signed(&self, words: &Words, signature: &Signature) -> bool {
        self.key.signed_mail(self.network, words, signature)
    }
}
