//! Parcels: what passes between two offices by way of a mailbox, which can read only the address.
//!
//! ```text
//! address | kind | hash of the addressee's key: u64 LE | (keeping | labels)? | (hash of the sealing key | capsule)? | encrypted(content | zeros | their count: u16 LE | signature) | tag
//! address | 12 | hash of the addressee's key | encrypted(receipt | signature) | tag
//! ```

use super::{Keyring, RejectionNote};
use crate::conversation::Keys;
use crate::ids::short_hash;
use crate::store::{ClockOffset, Content, Era, Labels, ReplyKey};
use crate::wire::{Author, AuthorsKey, Control, OldestOwed, QueueAck, cbor};
use crate::{Incarnation, StoreId, Stream};
use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Decoder, Encode};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{Identity, NetworkId, OfficeId, PublicKey, Roster};
use splitmesh_sharing::{
    CAPSULE_LEN, Entropy, Envelope, Error, MAX_BODY, MIN_PAYLOAD, Purpose, SIGNATURE_LEN, TAG_LEN, TagKey, encapsulate,
    is_readable,
};

/// As 0.5 and 0.6 sealed it, with no hash of a key.
const UNPADDED_MAIL: u8 = 2;
/// Likewise. It can hold the words of rejections.
const EARLIER_RECEIPT: u8 = 3;
const MAIL: u8 = 4;
/// A [`RejectionNote`]: with no [`WordsKey`], and with each kind of one.
const REJECTIONS: u8 = 5;
const REJECTIONS_FOR_PUBLIC_KEY: u8 = 6;
const REJECTIONS_FOR_REPLY_KEY: u8 = 7;
const TOMBSTONE: u8 = 8;
const RECEIPT: u8 = 12;
/// With all that seals it, a note of this length still looks like any short message.
const NOTE_PADDING: usize = 2048;
const KEY_HASH_LEN: usize = size_of::<u64>();
const LABEL_LEN: usize = size_of::<u64>();
const ADDRESS_LEN: usize = 2 * size_of::<u32>();
const KEEPING_AT: usize = ADDRESS_LEN + 1 + KEY_HASH_LEN;
const LABELS_AT: usize = KEEPING_AT + size_of::<u8>() + size_of::<u16>();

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
    /// `follows` has no room for the starts that are numbered below this.
    #[n(20)]
    pub follows_below: Option<u64>,
    #[n(21)]
    pub oldest_owed: Option<OldestOwed>,
    #[n(22)]
    pub reply_key: Option<ReplyKey>,
    /// The mailbox is to erase the copies of so many of a tombstone's last positions.
    #[n(23)]
    pub erases: Option<u8>,
    /// It is to keep those that the tombstone will precede.
    #[n(24)]
    pub keeps_unsent: Option<bool>,
    /// In network time.
    #[n(25)]
    pub sealed_at_s: Option<u64>,
    /// For each of `asks`, its [`rows_end`](crate::wire::QueueOffer::rows_end).
    #[n(26)]
    pub rows_ends: Option<Vec<Option<u64>>>,
    #[n(30)]
    pub keeping: Option<Keeping>,
    /// For one that is kept longer than those before it may be.
    #[n(31)]
    pub outlasts: Option<Outlasts>,
}

/// What a parcel of mail asks of its mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Keeping {
    /// See [`Stream::on_side_line`].
    #[n(0)]
    pub side_line: u8,
    /// Zero unless it needs more than the usual.
    #[n(1)]
    pub days: u16,
}

impl Keeping {
    pub(crate) const USUAL_DAYS: u16 = 30;
    pub(crate) const MOST_DAYS: u16 = 366;

    pub(crate) fn of(parcel: &[u8]) -> Self {
        match (parcel.get(ADDRESS_LEN), parcel.get(KEEPING_AT..LABELS_AT)) {
            (Some(&(MAIL | TOMBSTONE)), Some(&[side_line, low, high])) => {
                Self { side_line, days: u16::from_le_bytes([low, high]).min(Self::MOST_DAYS) }
            }
            _ => Self::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Outlasts {
    /// By then, in network time, all the undelivered mail before it in its stream has expired.
    #[n(0)]
    pub others_at_s: u64,
    /// Its predecessor from then on.
    #[n(1)]
    pub last_delivered: Option<(Incarnation, u64)>,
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
    Receipt(Receipt, RejectionNote),
    Rejections(RejectionNote),
}

/// What keeps the words of rejections from a mailbox that could break the pair's secret.
#[derive(Clone, Copy)]
pub enum WordsKey<'a> {
    /// The one in their recipient's profile.
    Public(&'a [u8]),
    Reply(&'a ReplyKey),
}

/// Who can open a parcel. Only some kinds name the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Addressee {
    pub office: OfficeId,
    key_hash: Option<u64>,
    /// Only of a message or an inquiry. A tombstone erases mail whatever it is sealed to.
    sealing_key: Option<u64>,
}

impl Addressee {
    pub fn of(parcel: &[u8]) -> Option<Self> {
        let (kind, rest) = parcel.get(ADDRESS_LEN..)?.split_first()?;
        let key_hash = rest.first_chunk().filter(|_| *kind >= MAIL).map(|hash| u64::from_le_bytes(*hash));
        let sealing_key = sealing_key_of(parcel).filter(|_| *kind == MAIL);
        Some(Self { office: Address::of(parcel)?.to, key_hash, sealing_key })
    }

    /// Its key is known to be revoked or replaced. A parcel that names no key may be for any that the office has had.
    pub fn has_ended(self, roster: &Roster) -> bool {
        let Some(office) = roster.office(self.office) else { return false };
        let may_be_former = !office.former_keys.is_empty();
        let is_other = |key| self.key_hash.map_or(may_be_former, |hash| hash != Era::key_hash(key));
        Keys::in_force(roster, self.office).is_none_or(is_other) || self.has_retired_its_key(roster)
    }

    /// The parcel is sealed to another key than the one in its profile.
    pub fn has_retired_its_key(self, roster: &Roster) -> bool {
        self.sealing_key.zip(roster.named_mailbox(self.office)).is_some_and(|(hash, it)| hash != short_hash(&it.key))
    }
}

/// The hash of the key that its capsule is for.
fn sealing_key_of(parcel: &[u8]) -> Option<u64> {
    let (_, at) =
        labels_in(parcel).filter(|_| matches!(parcel[ADDRESS_LEN], MAIL | TOMBSTONE | REJECTIONS_FOR_PUBLIC_KEY))?;
    parcel[at..].first_chunk().map(|hash| u64::from_le_bytes(*hash))
}

/// Returns the key's hash and the capsule, and the secret.
fn encapsulate_to(public: &[u8], entropy: &mut dyn Entropy) -> Result<(Vec<u8>, [u8; 32]), Error> {
    let (capsule, secret) = encapsulate(public, entropy)?;
    Ok(([&short_hash(public).to_le_bytes()[..], &capsule].concat(), secret))
}

impl Keyring {
    pub(crate) fn has_key_of(&self, parcel: &[u8]) -> bool {
        self.find(sealing_key_of(parcel)).is_some()
    }
}

/// Mail has one label, and a tombstone a flag, a count and so many. Returns them, and where they end.
fn labels_in(parcel: &[u8]) -> Option<(&[u8], usize)> {
    let (start, count) = match *parcel.get(ADDRESS_LEN)? {
        ..MAIL => (ADDRESS_LEN + 1, 0),
        MAIL => (LABELS_AT, 1),
        TOMBSTONE => (LABELS_AT + 2, usize::from(*parcel.get(LABELS_AT + 1)?)),
        _ => (KEEPING_AT, 0),
    };
    let end = start + count * LABEL_LEN;
    Some((parcel.get(start..end)?, end))
}

impl Labels {
    /// Each is bound to the parcel's address, so that no sender can name another's.
    pub(crate) fn of(parcel: &[u8], serves_addressee: bool) -> Self {
        let Some((labels, _)) = labels_in(parcel) else { return Self::None };
        let mut labels = labels.chunks(LABEL_LEN).map(|label| short_hash(&[&parcel[..ADDRESS_LEN], label].concat()));
        match parcel[ADDRESS_LEN] {
            TOMBSTONE => {
                let keeps_unsent = parcel[LABELS_AT] != 0;
                Self::Tombstone { erases: labels.collect(), keeps_unsent, serves_addressee }
            }
            _ => match (labels.next(), sealing_key_of(parcel).filter(|_| serves_addressee)) {
                (Some(label), Some(sealing_key)) => Self::SealedMail { label, sealing_key },
                (label, _) => label.map_or(Self::None, Self::Mail),
            },
        }
    }
}

impl ReplyKey {
    pub(crate) fn new(sender: &Identity, recipient: PublicKey) -> Self {
        let secret = blake3::derive_key("splitmesh reply key v1", &[&sender.seed()[..], &recipient.0].concat());
        Self { of_key: Era::key_hash(sender.public()), secret }
    }
}

/// A note's capsule is drawn from its author's seed and its own bytes, since a conversation has no generator.
struct Derived(blake3::OutputReader);

impl Entropy for Derived {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

/// Adds zeros up to `len`, which is less than 64 KiB further on.
fn pad(parcel: &mut Vec<u8>, len: usize) {
    let zeros = len.saturating_sub(parcel.len());
    parcel.resize(parcel.len() + zeros, 0);
    parcel.extend((zeros as u16).to_le_bytes());
}

fn unpad(padded: Bytes) -> Option<Bytes> {
    let (rest, zeros) = padded.split_last_chunk()?;
    Some(padded.slice(..rest.len().checked_sub(u16::from_le_bytes(*zeros).into())?))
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
        matches!(parcel.get(ADDRESS_LEN), Some(&(MAIL | TOMBSTONE | UNPADDED_MAIL)))
    }

    /// And not of a tombstone, or an inquiry, whose label is zero.
    pub(crate) fn is_of_message(parcel: &[u8]) -> bool {
        matches!(parcel.get(ADDRESS_LEN), Some(&(MAIL | UNPADDED_MAIL)))
            && labels_in(parcel).is_some_and(|(label, _)| label != [0; LABEL_LEN])
    }

    fn begin(self, kind: u8) -> Vec<u8> {
        [&self.from.0.to_le_bytes()[..], &self.to.0.to_le_bytes(), &[kind]].concat()
    }
}

impl SealedHeader {
    /// These keep the largest message within the largest parcel.
    pub const MAX_FOLLOWS: usize = 128;
    pub const MAX_ASKS: usize = 32;
    pub(crate) const MOST_ERASED: u64 = u8::MAX as u64;

    pub(crate) fn most_asks(item: Item) -> usize {
        if item == Item::Inquiry { Control::MAX_QUEUES } else { Self::MAX_ASKS }
    }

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

    fn head(&self, author: &Author, kind: u8, capsule: &[u8]) -> Vec<u8> {
        [&author.address.begin(kind)[..], &Era::key_hash(self.theirs).to_le_bytes(), capsule].concat()
    }

    /// The kind of its parcel, and what follows the key's hash there. A label shows neither channel nor position.
    fn labels(&self, header: &SealedHeader, envelope: &Envelope) -> (u8, Vec<u8>) {
        let label = |position: u64| {
            let mut place = self.secret.to_vec();
            cbor::append(&(header.stream, header.incarnation, position), &mut place);
            blake3::derive_key("splitmesh parcel label v1", &place).into_iter().take(LABEL_LEN)
        };
        match header.item {
            Item::Message { seq, .. } => (MAIL, label(envelope.position.unwrap_or(seq)).collect()),
            Item::Inquiry => (MAIL, vec![0; LABEL_LEN]),
            Item::Tombstone(end) => {
                let count = end.min(header.erases.unwrap_or(0).into());
                let first = [header.keeps_unsent.is_some().into(), count as u8];
                (TOMBSTONE, first.into_iter().chain((end - count..end).flat_map(label)).collect())
            }
        }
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
        let (envelope, mut described) = (content.envelope.encode()?, Vec::new());
        cbor::append(&(header, <&ByteSlice>::from(&envelope[..])), &mut described);
        let purpose = Purpose::default().and(public).and(&described).and(&content.body);
        let (capsule, encapsulated) = encapsulate_to(public, &mut purpose.hedge(entropy))?;
        let (kind, labels) = self.labels(header, &content.envelope);
        let Keeping { side_line, days } = header.keeping.unwrap_or_default();
        let mut parcel = self.head(author, kind, &[&[side_line][..], &days.to_le_bytes(), &labels, &capsule].concat());
        let (key, start) = (self.key(&parcel, &encapsulated), parcel.len());
        parcel.extend(described);
        let mut framed_envelope = Vec::new();
        cbor::append(&<&ByteSlice>::from(&envelope[..]), &mut framed_envelope);
        let least = parcel.len() - framed_envelope.len() + MIN_PAYLOAD;
        parcel.reserve_exact(content.body.len().max(MIN_PAYLOAD) + size_of::<u16>() + SIGNATURE_LEN + TAG_LEN);
        parcel.extend_from_slice(&content.body);
        pad(&mut parcel, if matches!(header.item, Item::Message { .. }) { least } else { 0 });
        parcel.extend(author.sign_parcel(blake3::hash(&parcel).into()));
        key.seal(&[], &mut parcel, start);
        if is_planted(Bug::ParcelInTheClear) {
            parcel.extend_from_slice(&content.body);
        }
        Ok(parcel.into())
    }

    pub fn seal_receipt(&self, author: &Author, receipt: &Receipt) -> Bytes {
        let mut parcel = self.head(author, RECEIPT, &[]);
        let (key, start) = (self.key(&parcel, &[]), parcel.len());
        cbor::append(receipt, &mut parcel);
        parcel.extend(author.sign_parcel(blake3::hash(&parcel).into()));
        key.seal(&[], &mut parcel, start);
        parcel.into()
    }

    pub fn seal_rejections(
        &self,
        author: &Author,
        key: Option<WordsKey>,
        note: &RejectionNote,
    ) -> Result<Bytes, Error> {
        let mut plain = Vec::new();
        cbor::append(note, &mut plain);
        let padded_len = plain.len().next_multiple_of(NOTE_PADDING);
        pad(&mut plain, padded_len);
        let (mut parcel, secret) = match key {
            None => (self.head(author, REJECTIONS, &[]), [0; 32]),
            Some(WordsKey::Reply(key)) => (self.head(author, REJECTIONS_FOR_REPLY_KEY, &[]), key.secret),
            Some(WordsKey::Public(public)) => {
                let mut hasher = blake3::Hasher::new_derive_key("splitmesh rejection capsule v1");
                let drawn = hasher.update(&author.identity.seed()[..]).update(public).update(&plain).finalize_xof();
                let (capsule, secret) = encapsulate_to(public, &mut Derived(drawn))?;
                (self.head(author, REJECTIONS_FOR_PUBLIC_KEY, &capsule), secret)
            }
        };
        let (key, start) = (self.key(&parcel, &secret), parcel.len());
        parcel.extend(plain);
        parcel.extend(author.sign_parcel(blake3::hash(&parcel).into()));
        key.seal(&[], &mut parcel, start);
        Ok(parcel.into())
    }

    /// `None` unless the other office of this pair made it, for this one, and within the limits.
    pub fn open(&self, identity: &Identity, own: &Keyring, parcel: &[u8]) -> Option<Opened> {
        let kind = *parcel.get(ADDRESS_LEN)?;
        let ((_, labels_end), sealing_key) = (labels_in(parcel)?, sealing_key_of(parcel));
        let has_capsule = sealing_key.is_some() || kind == UNPADDED_MAIL;
        let capsule_at = labels_end + sealing_key.map_or(0, |_| KEY_HASH_LEN);
        let (head, sealed) = parcel.split_at_checked(capsule_at + usize::from(has_capsule) * CAPSULE_LEN)?;
        let secret: &[u8] = match kind {
            RECEIPT | EARLIER_RECEIPT => &[],
            REJECTIONS => &[0; 32],
            REJECTIONS_FOR_REPLY_KEY => &ReplyKey::new(identity, self.theirs).secret,
            _ if has_capsule => &own.find(sealing_key)?.decapsulate(head.last_chunk()?),
            _ => return None,
        };
        let plain = self.unseal(head, secret, sealed)?;
        match kind {
            UNPADDED_MAIL => read_mail(plain),
            MAIL | TOMBSTONE => read_mail(unpad(plain)?),
            _ if plain.len() > crate::MAX_FRAME => None,
            RECEIPT | EARLIER_RECEIPT => {
                let mut receipt: Receipt = minicbor::decode(&plain).ok()?;
                let note = RejectionNote::split_from(&mut receipt, &plain);
                (receipt.queues.len().max(receipt.refused.len()) <= Control::MAX_QUEUES)
                    .then_some(Opened::Receipt(receipt, note))
            }
            _ => minicbor::decode(&unpad(plain)?).ok().map(Opened::Rejections),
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
    let mut content = Content { envelope: Envelope::decode(envelope)?, body: plain.slice(decoder.position()..) };
    content.salt_with(content.envelope.salt);
    let is_in_stream = !matches!(header.item, Item::Message { .. }) || Stream::of(&content.envelope) == header.stream;
    let is_within_limits = header.follows.len() <= SealedHeader::MAX_FOLLOWS
        && header.asks.len() <= SealedHeader::most_asks(header.item)
        && content.body.len() <= MAX_BODY
        && is_readable(&content.envelope, &content.body);
    (is_in_stream && is_within_limits && !header.stream.is_of_parcels()).then_some(Opened::Mail(header, content))
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_roster::founding::{Blueprint, Founded, Keys};

    #[test]
    fn no_receipt_leaves_for_a_replaced_key() {
        let mut net = Founded::new(&Blueprint::uniform(12, 120, 2), Keys::Seeded(1)).unwrap();
        let (address, network) = (Address { from: OfficeId(0), to: OfficeId(1) }, net.roster.network());
        let author = Author { identity: net.offices[0].clone(), network, address };
        let store = StoreId::in_roster(&net.roster, address.from).unwrap();
        let seal = |roster: &Roster| {
            let secret = PairSecret { secret: [0; 32], network, theirs: roster.office(address.to).unwrap().key };
            secret.seal_receipt(&author, &Receipt { store, queues: Vec::new(), refused: Vec::new(), vouches: None })
        };
        let has_ended = |parcel: &Bytes, roster: &Roster| Addressee::of(parcel).unwrap().has_ended(roster);
        let (of_0_6, old) = (address.begin(EARLIER_RECEIPT).into(), seal(&net.roster));
        assert_eq!([&of_0_6, &old].map(|parcel| has_ended(parcel, &net.roster)), [false; 2]);
        net.succeed(address.to).unwrap();
        let new = seal(&net.roster);
        assert_eq!([&of_0_6, &old, &new].map(|parcel| has_ended(parcel, &net.roster)), [true, true, false]);
    }
}
