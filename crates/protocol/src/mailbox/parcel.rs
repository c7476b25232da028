//! Parcels: what passes between two offices by way of a mailbox, which can read only the address.
//!
//! ```text
//! mail:    from: u32 LE | to: u32 LE | 2 | capsule | encrypted(header | envelope | body | signature) | tag
//! receipt: from: u32 LE | to: u32 LE | 3 | encrypted(receipt | signature) | tag
//! ```

use crate::store::{ClockOffset, Content, Era};
use crate::wire::{Author, AuthorsKey, Control, QueueAck, cbor};
use crate::{Incarnation, StoreId, Stream};
use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Decoder, Encode};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{NetworkId, OfficeId, PublicKey, Roster};
use splitmesh_sharing::{
    CAPSULE_LEN, Entropy, Envelope, Error, KemKey, MAX_BODY, SIGNATURE_LEN, TAG_LEN, TagKey, encapsulate, is_readable,
};

const MAIL: u8 = 2;
const RECEIPT: u8 = 3;
const ADDRESS_LEN: usize = 2 * size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub from: OfficeId,
    pub to: OfficeId,
}

/// What a sender says of one item of mail. It stands in for the offer that no living sender is there to make.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct SealedHeader {
    /// No other store of the recipient acts on it.
    #[n(0)]
    pub store: StoreId,
    /// A refusal names it.
    #[n(1)]
    pub round: u32,
    #[n(2)]
    pub stream: Stream,
    #[n(3)]
    pub incarnation: Incarnation,
    #[n(4)]
    pub item: Item,
    /// The last message before it in its stream that is still owed. Those between the two are skipped.
    #[n(5)]
    pub predecessor: Option<(Incarnation, u64)>,
    /// Two proofs of order: incarnations that are earlier than this queue's, and the era that its own held.
    #[n(6)]
    pub follows: Vec<Incarnation>,
    #[n(7)]
    pub began: Era,
    /// The highest epoch that the sender knows its office to have had.
    #[n(8)]
    pub epoch: u32,
    /// For queues of this stream, the sender asks what became of the positions from these on.
    #[n(9)]
    pub asks: Vec<(Incarnation, u64)>,
    /// The last of the recipient's incarnations that was offered mail directly.
    #[n(10)]
    pub knew: Option<Incarnation>,
    /// All of the sender's earlier mail has settled, and so has this incarnation's below this number.
    #[n(11)]
    pub settled_below: Option<u64>,
    /// If it passes over withdrawn messages: the recipient's epoch then. A store that has since been found to be old
    /// may have delivered them first, and must be able to take them again.
    #[n(12)]
    pub withdraws_in: Option<u32>,
    /// The message, or an inquiry's predecessor, had been delivered. So the recipient may take back its skip of it.
    #[n(13)]
    pub reopens: Option<bool>,
    /// `knew` may have shown it, on another store.
    #[n(14)]
    pub needs_vouching: Option<bool>,
    /// The message is skipped if it comes later, since its sender may be off then.
    #[n(15)]
    pub deadline: Option<SealedDeadline>,
    /// Its key has been brought back so many times, and the queue's incarnation has run since.
    #[n(16)]
    pub key_returns: Option<u8>,
    /// A run that its sender has lost may have sent it. It is in doubt if the recipient may have lost one too since `knew`.
    #[n(17)]
    pub may_have_gone_back: Option<bool>,
    /// See [`Start::first_offset`](crate::store::Start::first_offset).
    #[n(18)]
    pub first_offset: Option<ClockOffset>,
    /// The message's date is not among its start's [checked ones](crate::store::CheckedDates).
    #[n(19)]
    pub is_date_unchecked: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SealedDeadline {
    /// In network time.
    #[n(0)]
    pub at_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Item {
    #[n(0)]
    Message {
        #[n(0)]
        seq: u64,
        /// An earlier store of the recipient may have shown it.
        #[n(1)]
        in_doubt: bool,
    },
    /// The messages from the predecessor up to this position have been withdrawn.
    #[n(1)]
    Tombstone(#[n(0)] u64),
    /// It only asks for a receipt.
    #[n(2)]
    Inquiry,
}

/// What one store of a recipient has done. Each fact stays true, so a receipt that comes late or twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Receipt {
    #[n(0)]
    pub store: StoreId,
    #[n(1)]
    pub queues: Vec<QueueAck>,
    /// The streams whose mail it lacks or could not release, each with the round in which it found that.
    #[n(2)]
    pub refused: Vec<(Stream, u32)>,
    /// Answers a header's `knew`: whether this store holds all that that incarnation did.
    #[n(3)]
    pub vouches: Option<(Incarnation, bool)>,
}

#[allow(clippy::large_enum_variant, reason = "most parcels are mail")]
pub enum Opened {
    /// Only a message has content.
    Mail(SealedHeader, Content),
    Receipt(Receipt),
}

/// What two offices have agreed from their keys in the roster. It shows that one of the two made a parcel.
#[derive(Clone)]
pub struct PairSecret {
    pub secret: [u8; 32],
    pub network: NetworkId,
    /// The other office's key, which signs the parcels that this one opens.
    pub theirs: PublicKey,
}

impl Address {
    pub fn of(parcel: &[u8]) -> Option<Self> {
        let (from, rest) = parcel.split_first_chunk()?;
        Some(Self { from: OfficeId(u32::from_le_bytes(*from)), to: OfficeId(u32::from_le_bytes(*rest.first_chunk()?)) })
    }

    pub(crate) fn is_of_mail(parcel: &[u8]) -> bool {
        parcel.get(ADDRESS_LEN) == Some(&MAIL)
    }

    fn begin(self, kind: u8) -> Vec<u8> {
        [&self.from.0.to_le_bytes()[..], &self.to.0.to_le_bytes(), &[kind]].concat()
    }
}

impl SealedHeader {
    /// These keep the largest message within the largest parcel.
    pub const MAX_FOLLOWS: usize = 128;
    pub const MAX_ASKS: usize = 32;

    /// How often an office's present key has been brought back, if ever.
    pub(crate) fn key_returns_of(roster: &Roster, office: OfficeId) -> Option<u8> {
        let entry = roster.office(office)?;
        u8::try_from(entry.former_keys.iter().filter(|key| **key == entry.key).count()).ok().filter(|count| *count > 0)
    }

    /// As its own incarnation or an earlier one.
    pub(crate) fn names(&self, incarnation: Incarnation) -> bool {
        self.incarnation == incarnation || self.follows.contains(&incarnation)
    }
}

impl PairSecret {
    /// `head` is all that precedes the ciphertext.
    fn key(&self, head: &[u8], encapsulated: &[u8]) -> TagKey {
        TagKey::derive(&self.secret, &[b"parcel", &self.network.0[..], head, encapsulated].concat())
    }

    /// `public` is the key in the recipient's profile.
    pub fn seal_mail(
        &self,
        author: &Author,
        public: &[u8],
        header: &SealedHeader,
        content: &Content,
        entropy: &mut dyn Entropy,
    ) -> Result<Bytes, Error> {
        let (capsule, encapsulated) = encapsulate(public, entropy)?;
        let mut parcel = [&author.address.begin(MAIL)[..], &capsule].concat();
        let (key, start) = (self.key(&parcel, &encapsulated), parcel.len());
        cbor::append(&(header, <&ByteSlice>::from(&content.envelope.encode()?[..])), &mut parcel);
        parcel.reserve_exact(content.body.len() + SIGNATURE_LEN + TAG_LEN);
        parcel.extend_from_slice(&content.body);
        parcel.extend(author.sign_parcel(blake3::hash(&parcel).into()));
        key.seal(&[], &mut parcel, start);
        if is_planted(Bug::ParcelInTheClear) {
            parcel.extend_from_slice(&content.body);
        }
        Ok(parcel.into())
    }

    pub fn seal_receipt(&self, author: &Author, receipt: &Receipt) -> Bytes {
        let mut parcel = author.address.begin(RECEIPT);
        let (key, start) = (self.key(&parcel, &[]), parcel.len());
        cbor::append(receipt, &mut parcel);
        parcel.extend(author.sign_parcel(blake3::hash(&parcel).into()));
        key.seal(&[], &mut parcel, start);
        parcel.into()
    }

    /// `None` unless the other office of this pair made it, for this one, and within the limits.
    pub fn open(&self, own: &KemKey, parcel: &[u8]) -> Option<Opened> {
        match *parcel.get(ADDRESS_LEN)? {
            MAIL => {
                let (head, sealed) = parcel.split_at_checked(ADDRESS_LEN + 1 + CAPSULE_LEN)?;
                read_mail(self.unseal(head, &own.decapsulate(head.last_chunk()?), sealed)?)
            }
            RECEIPT => {
                let (head, sealed) = parcel.split_at(ADDRESS_LEN + 1);
                let plain = self.unseal(head, &[], sealed).filter(|plain| plain.len() <= crate::MAX_FRAME)?;
                let receipt: Receipt = minicbor::decode(&plain).ok()?;
                (receipt.queues.len().max(receipt.refused.len()) <= Control::MAX_QUEUES)
                    .then_some(Opened::Receipt(receipt))
            }
            _ => None,
        }
    }

    /// Decrypts it, and checks and takes off the signature.
    fn unseal(&self, head: &[u8], encapsulated: &[u8], sealed: &[u8]) -> Option<Bytes> {
        let plain = Bytes::from(self.key(head, encapsulated).open(&[], sealed)?);
        let (signed, signature) = plain.split_last_chunk()?;
        let author = AuthorsKey { key: self.theirs, network: self.network, address: Address::of(head)? };
        let hash = blake3::Hasher::new().update(head).update(signed).finalize();
        author.signed_parcel(hash.into(), signature).then(|| plain.slice_ref(signed))
    }
}

fn read_mail(plain: Bytes) -> Option<Opened> {
    let mut decoder = Decoder::new(&plain[..plain.len().min(crate::MAX_FRAME)]);
    let (header, envelope): (SealedHeader, &ByteSlice) = decoder.decode().ok()?;
    let content = Content { envelope: Envelope::decode(envelope)?, body: plain.slice(decoder.position()..) };
    let is_in_stream = !matches!(header.item, Item::Message { .. }) || Stream::of(&content.envelope) == header.stream;
    let is_within_limits = header.follows.len() <= SealedHeader::MAX_FOLLOWS
        && header.asks.len() <= SealedHeader::MAX_ASKS
        && content.body.len() <= MAX_BODY
        && is_readable(&content.envelope, &content.body);
    (is_in_stream && is_within_limits && !header.stream.is_of_parcels()).then_some(Opened::Mail(header, content))
}
