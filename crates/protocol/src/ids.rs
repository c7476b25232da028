//! Names for incarnations, messages and the queues that order them.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_roster::{Epoch, OfficeId, PublicKey, Roster};
use splitmesh_sharing::{Envelope, Priority};
use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::sync::LazyLock;

/// One start of an office. It is random, because a counter would repeat after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

/// One life of an office's store: a hash of its key and of [`Epoch::store`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct StoreId(NonZeroU64);

impl StoreId {
    pub fn new(key: PublicKey, store: u32) -> Self {
        Self(NonZeroU64::MIN | short_hash(&[&key.0[..], &store.to_le_bytes()].concat()))
    }

    /// The one that the office began with, under its first key.
    pub fn first(roster: &Roster, office: OfficeId) -> Option<Self> {
        let entry = roster.office(office)?;
        Some(Self::new(entry.former_keys.first().copied().unwrap_or(entry.key), Epoch::store(None)))
    }

    /// For a route: the store of the office's mailbox. What that holds is void too once the office has lost its sealing keys.
    pub(crate) fn of_mailbox(roster: &Roster, office: OfficeId) -> Option<Self> {
        let named = roster.mailbox(office)?;
        Self::in_roster(roster, named.office())
            .map(|Self(id)| Self(NonZeroU64::MIN | (id.get() ^ named.series.unwrap_or(0))))
    }

    pub fn in_roster(roster: &Roster, office: OfficeId) -> Option<Self> {
        Some(Self::new(roster.office(office)?.key, Epoch::store(roster.epoch(office))))
    }
}

/// A channel at one priority: the unit of order. The low two bits are the priority. The rest stand for the
/// channel, under a key that never leaves the sender's store, since control frames hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Stream(pub u64);

impl Stream {
    /// Mail that names neither channel nor priority.
    pub const DEFAULT: Self = Self(Priority::Normal as u64);
    const MAIN_LINES: u64 = 1 << 16;
    pub const SIDE_LINES: usize = 7;
    const PARCEL_LINES: u64 = Self::MAIN_LINES * (1 + Self::SIDE_LINES as u64);

    pub fn of(envelope: &Envelope) -> Self {
        envelope.stream.map_or_else(|| Self::by_name(envelope), |number| Self(number << 2 | envelope.priority as u64))
    }

    /// What goes into [`Envelope::stream`].
    pub fn number_for(self, envelope: &Envelope) -> Option<u64> {
        (self != Self::by_name(envelope)).then_some(self.0 >> 2)
    }

    /// The same for every store of every office, so it confirms a guess of the name. Format 3 numbered streams so.
    pub fn by_name(envelope: &Envelope) -> Self {
        let hash = |name: &String| short_hash(name.as_bytes());
        Self(envelope.channel.as_ref().map_or(0, hash) << 2 | envelope.priority as u64)
    }

    /// Its messages carry sealed mail or receipts between an office and a mailbox.
    pub fn is_of_parcels(self) -> bool {
        self.parcel_line() < Self::PARCEL_LINES
    }

    /// The streams of parcels differ from the common one in their low bits.
    fn parcel_line(self) -> u64 {
        static COMMON: LazyLock<Stream> = LazyLock::new(|| Stream::by_name(&Envelope::of_parcel(Priority::Urgent)));
        (self.0 ^ COMMON.0) >> 2
    }

    fn on_parcel_line(line: u64, priority: Priority) -> Self {
        Self(Self(line << 2).parcel_line() << 2 | priority as u64)
    }

    /// For the parcels that an office seals, and those that a mailbox has no stream left for.
    pub fn of_parcels(priority: Priority) -> Self {
        Self::on_parcel_line(0, priority)
    }

    /// For tombstones and receipts, which must pass all mail.
    pub fn of_notes() -> Self {
        Self::on_parcel_line(1, Priority::Urgent)
    }

    /// For what a mailbox holds from one sender, so that it can wait while the others' goes on.
    pub fn of_parcels_from(sender: OfficeId, priority: Priority) -> Self {
        Self::on_parcel_line(2 + u64::from(sender.0) % (Self::MAIN_LINES - 2), priority)
    }

    /// Beside one sender's main line, for a channel with a file, which may have to wait for room. They count from 1.
    pub(crate) fn on_side_line(self, number: u8) -> Self {
        let number = u64::from(number).min(Self::SIDE_LINES as u64);
        Self::on_parcel_line(self.parcel_line() % Self::MAIN_LINES + number * Self::MAIN_LINES, self.priority())
    }

    pub(crate) fn main_line(self) -> Self {
        if self.is_of_parcels() { self.on_side_line(0) } else { self }
    }

    pub(crate) fn is_side_line(self) -> bool {
        self != self.main_line()
    }

    pub fn is_of_one_senders_parcels(self) -> bool {
        (2..Self::PARCEL_LINES).contains(&self.parcel_line())
    }

    /// Ordinary letters go by it.
    pub(crate) fn is_default_channel(self) -> bool {
        self.0 >> 2 == 0
    }

    /// The other streams are few, so no limit applies to them and every offer has room for them.
    pub(crate) fn is_named_channel(self) -> bool {
        !self.is_default_channel() && !self.is_of_parcels()
    }

    /// For a stream of parcels.
    pub fn parcel_envelope(self) -> Envelope {
        let envelope = Envelope::of_parcel(self.priority());
        Envelope { stream: self.number_for(&envelope), ..envelope }
    }

    pub fn priority(self) -> Priority {
        Priority::ALL.get(self.0 as usize % 4).copied().unwrap_or(Priority::Bulk)
    }
}

/// A store's secret, from which it numbers its streams.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamKey(pub [u8; 16]);

impl StreamKey {
    /// The default channel has no name to hide.
    pub fn stream(self, to: OfficeId, envelope: &Envelope) -> Stream {
        let Some(name) = &envelope.channel else {
            return Stream::by_name(envelope);
        };
        let number = short_hash(&[&self.0[..], &to.0.to_le_bytes(), name.as_bytes()].concat());
        Stream(number << 2 | envelope.priority as u64)
    }

    /// For a channel's new mail, while it has older mail in a stream that is numbered [by name](Stream::by_name).
    pub(crate) fn stream_after(self, to: OfficeId, old: Stream) -> Stream {
        let number = short_hash(&[&self.0[..], &to.0.to_le_bytes(), &[0xff], &old.0.to_le_bytes()].concat());
        Stream(number << 2 | old.priority() as u64)
    }
}

impl fmt::Debug for StreamKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StreamKey(redacted)")
    }
}

/// The messages that one incarnation of a sender accepted for one stream. Each has a position in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueId {
    /// The other office.
    pub peer: OfficeId,
    pub stream: Stream,
    pub incarnation: Incarnation,
}

/// It names the sender, so that no office can collide with another's ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId {
    pub from: OfficeId,
    pub to: OfficeId,
    /// The sender's incarnation that accepted it.
    pub incarnation: Incarnation,
    /// Counts from 0 for each incarnation and recipient.
    pub seq: u64,
}

impl MessageId {
    /// Its own id for its first sharing, which is rescue zero.
    pub fn name_of_rescue(self, rescue: usize) -> String {
        if rescue == 0 { self.to_string() } else { format!("{self}-r{rescue}") }
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}-{}", self.from.0, self.to.0, self.incarnation.0, self.seq)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a message id; one looks like 3-17-9f2c41d07be85a63-0")]
pub struct BadMessageId;

impl FromStr for MessageId {
    type Err = BadMessageId;

    fn from_str(text: &str) -> Result<Self, BadMessageId> {
        let parse = || {
            let mut parts = text.split('-');
            Some(Self {
                from: OfficeId(parts.next()?.parse().ok()?),
                to: OfficeId(parts.next()?.parse().ok()?),
                incarnation: Incarnation(u64::from_str_radix(parts.next()?, 16).ok()?),
                seq: parts.next()?.parse().ok()?,
            })
        };
        // One spelling for each id.
        parse().filter(|id| id.to_string() == text).ok_or(BadMessageId)
    }
}

pub(crate) fn short_hash(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_exactly_one_spelling() {
        let id = MessageId { from: OfficeId(3), to: OfficeId(17), incarnation: Incarnation(0xab), seq: 9 };
        assert_eq!("3-17-00000000000000ab-9".parse(), Ok(id));
        for other in ["", "3-17-ab-9", "+3-17-00000000000000ab-9", "3-17-00000000000000ab-9-1", "../x"] {
            assert_eq!(other.parse::<MessageId>(), Err(BadMessageId));
        }
    }
}
