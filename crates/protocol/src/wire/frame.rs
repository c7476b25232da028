//! The frames on a link. Each is one CBOR array of its kind and its fields, and a forwarded body follows that.
//!
//! A field's number is its place in the array. A node skips the kinds and the fields that it does not know, so a new
//! field takes the next number and is an `Option`. Bodies are opaque here, as they are to relays.

use super::cbor::{number, optional_number, postcard_bytes};
use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;
use splitmesh_roster::{AnchorTerm, Edition, OfficeId, Receipt, SignedPresence, Update, Versions};

/// The longest header of a forwarding frame, and the length prefix that the link puts before it.
const HEADER_ROOM: usize = 16;

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Frame<'a> {
    /// Office to relay. `via` is the lane's second relay.
    #[n(0)]
    Forward {
        #[cbor(n(0), with = "number")]
        to: OfficeId,
        #[cbor(n(1), with = "optional_number", has_nil)]
        via: Option<Slot>,
        #[cbor(skip)]
        body: &'a [u8],
    },
    /// Relay to relay.
    #[n(1)]
    Pass {
        #[cbor(n(0), with = "number")]
        from: OfficeId,
        #[cbor(n(1), with = "number")]
        to: OfficeId,
        #[cbor(skip)]
        body: &'a [u8],
    },
    /// Relay to office. `via` is the lane's first relay, if it had two.
    #[n(2)]
    Deliver {
        #[cbor(n(0), with = "number")]
        from: OfficeId,
        #[cbor(n(1), with = "optional_number", has_nil)]
        via: Option<Slot>,
        #[cbor(skip)]
        body: &'a [u8],
    },
    #[n(3)]
    Ping,
    #[n(4)]
    Pong {
        #[n(0)]
        roster_digest: u64,
        /// A relay's wall clock, in milliseconds since the Unix epoch.
        #[n(1)]
        clock_ms: Option<u64>,
        #[n(2)]
        edition: Edition,
        /// The relay has started or been cut off, and may lack a charter or a revocation itself. An office leaves it
        /// out only to vouch as the anchor.
        #[n(3)]
        is_unconfirmed: Option<bool>,
        /// By how many its side outnumbers the rest of its operator's relays, unless that side has all their votes.
        #[n(4)]
        lead: Option<i16>,
        /// The same, for those of its operator's relays that have shown it the lists in its own digest.
        #[n(5)]
        lead_showing: Option<i16>,
        #[n(6)]
        caveats: Option<Caveats>,
        #[n(7)]
        unlisted_anchors: Option<Vec<UnlistedAnchor>>,
    },
    /// Asks for the roster updates past `versions`, and with `mutual` for the other side's versions too.
    /// The answer comes in pages, all but the last ended by `MoreUpdates`.
    #[n(5)]
    Sync {
        #[cbor(n(0), with = "postcard_bytes")]
        versions: Versions,
        #[n(1)]
        mutual: bool,
        /// The asker does not know the other's key, and wants its enrolment whatever the versions say.
        #[n(2)]
        to_stranger: bool,
    },
    #[n(6)]
    Update(#[cbor(n(0), with = "postcard_bytes")] Box<Update>),
    #[n(7)]
    Refused(#[n(0)] Refusal),
    /// Office to relay: leave this long between writes to me.
    #[n(8)]
    Space {
        #[n(0)]
        millis: u8,
    },
    /// Office to relay: drop what `target` sends me, for this long.
    #[n(9)]
    Mute {
        #[n(0)]
        target: MuteTarget,
        #[n(1)]
        seconds: u16,
    },
    /// Office to relay, first on every link and again whenever `serves` changes. Some also hear when `start` does.
    #[n(10)]
    Hello {
        /// Tells one start of the office from another.
        #[n(0)]
        incarnation: u64,
        /// Whether the office's frames are to come on this link.
        #[n(1)]
        serves: bool,
        /// A question for any twin on this relay.
        #[n(2)]
        nonce: Option<u64>,
        /// Left out by an office that is one process.
        #[n(3)]
        assignment: Option<Assignment>,
        #[n(4)]
        start: Option<StartRank>,
        /// The relay need not have `start` on its disk any sooner.
        #[n(5)]
        may_wait_ms: Option<u16>,
    },
    /// The answer to a `Hello` that does not serve: no twin serves here, unless it answers in this time.
    #[n(11)]
    Vacancy {
        #[n(0)]
        after_ms: u16,
        /// The last start that served here was another, and this one does not follow it.
        #[n(1)]
        has_missed_a_start: Option<bool>,
        /// That start, if this one may follow it. Only the office knows whether its store has been through it.
        #[n(2)]
        last_start: Option<StartRank>,
    },
    /// Between copies of one office. A relay passes it to that office's other links.
    #[n(12)]
    Twin {
        #[n(0)]
        nonce: Option<u64>,
        #[cbor(n(1), with = "postcard_bytes")]
        proof: Option<Box<SignedPresence>>,
    },
    /// Ends a page of the answer to a `Sync`.
    #[n(13)]
    MoreUpdates,
    /// Asks for the next page.
    #[n(14)]
    NextPage,
    /// From an operator's key to one of its relays, once a link. The answer is all updates past these, and a `Roll`.
    #[n(15)]
    RollCall(#[cbor(n(0), with = "postcard_bytes")] Versions),
    #[n(16)]
    Roll {
        #[n(0)]
        has_quorum: bool,
        /// The indices of the operator's other relays that answer this one.
        #[n(1)]
        in_touch: Vec<u16>,
    },
    /// Office to relay. It replaces the link's last order, and `None` only ends that.
    #[n(17)]
    OrderBeats(#[n(0)] Option<Timetable>),
    /// Relay to office, by that timetable: its last pong is still true, but for a digest that has changed.
    #[n(18)]
    Beat {
        #[n(0)]
        roster_digest: Option<u64>,
    },
    /// Relay to office, ahead of a delivery on a link that has not been told the time lately.
    #[n(19)]
    Clock {
        #[n(0)]
        clock_ms: u64,
    },
    /// Office to relay: sign for the revocations that you hold.
    #[n(20)]
    AskReceipt,
    #[n(21)]
    Receipt(#[cbor(n(0), with = "postcard_bytes")] Box<Receipt>),
    /// Relay to observer.
    #[n(22)]
    ProgramVersion(#[n(0)] ProgramVersion),
    /// Office to relay: which incarnation of that office serves here? The answer is a [body](super::Body::Serving), or none.
    #[n(30)]
    AskServing(#[cbor(n(0), with = "number")] OfficeId),
}

/// The first two numbers of a version.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct ProgramVersion(#[n(0)] pub u16, #[n(1)] pub u16);

impl ProgramVersion {
    pub(crate) fn own() -> Self {
        let number = |text: &str| text.parse().expect("Cargo gives a number");
        Self(number(env!("CARGO_PKG_VERSION_MAJOR")), number(env!("CARGO_PKG_VERSION_MINOR")))
    }
}

/// Counted from the arrival of its order.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Timetable {
    #[n(0)]
    pub first_ms: u32,
    #[n(1)]
    pub period_ms: u32,
}

/// What a pong adds while the network changes or the anchor is away. It is left out if all is false.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Caveats {
    /// No quorum of the earlier voters is known to have shown this roster's.
    #[n(0)]
    pub is_unsettled: bool,
    /// Nor does the relay remember any earlier ones.
    #[n(1)]
    pub is_new: bool,
    /// An acting anchor, or one of its members, may lack this edition.
    #[n(2)]
    pub anchor_may_lack_rules: bool,
    /// An anchor acts, and does not vouch to this relay.
    #[n(3)]
    pub is_anchor_away: bool,
    /// It is unsettled, and finds no quorum that could end that.
    #[n(4)]
    pub is_stranded: bool,
    /// It holds a retired key's revocation, which an office's closing of that handover would undo.
    #[n(5)]
    pub refuses_closing: bool,
}

/// A term that has not ended, though the roster no longer shows it.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct UnlistedAnchor(#[cbor(n(0), with = "postcard_bytes")] pub AnchorTerm);

/// The part of an office that one of its members serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assignment {
    #[n(0)]
    pub member: u16,
    /// Of two members that claim a shard, the one with the later shard map has it.
    #[n(1)]
    pub map_version: u32,
    /// A bit for each remainder of a sender's id by 64.
    #[n(2)]
    pub shards: u64,
}

/// How far an office has got under one key. No part of it falls, unless its disk goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize, serde::Deserialize)]
pub struct StartRank {
    #[n(0)]
    pub epoch: u32,
    #[n(1)]
    pub number: u64,
    /// An epoch that its store has held, and how many messages the store had then been delivered.
    #[n(2)]
    pub received: (u32, u64),
    /// The same for those that it had accepted.
    #[n(3)]
    pub accepted: Option<(u32, u64)>,
    /// Starts with no link can bring a store that has gone back to the same number again.
    #[n(4)]
    pub incarnation: Option<crate::Incarnation>,
    /// How many trains this start has keyed, and tokens it has revoked.
    #[n(5)]
    pub keyings: Option<u64>,
}

impl StartRank {
    /// Whether this start can have come after another one, on the same disk.
    pub(crate) fn follows(self, other: Self) -> bool {
        (self.epoch, self.number) > (other.epoch, other.number)
            && self.received >= other.received
            && self.accepted >= other.accepted
    }
}

/// A relay that holds too many forgets the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum MuteTarget {
    /// One office, by whatever lane.
    #[n(0)]
    Office(#[cbor(n(0), with = "number")] OfficeId),
    /// Every office, when it comes through this first relay.
    #[n(1)]
    Relay(#[cbor(n(0), with = "number")] Slot),
    /// One office, when it comes through this first relay, or with `None` through no other.
    #[n(2)]
    Lane(#[cbor(n(0), with = "number")] OfficeId, #[cbor(n(1), with = "optional_number", has_nil)] Option<Slot>),
    /// Every body that begins with this byte.
    #[n(3)]
    Kind(#[n(0)] u8),
}

impl MuteTarget {
    /// Each target that takes in this body from this office, through this first relay.
    pub(crate) fn covering(from: OfficeId, via: Option<Slot>, body: &[u8]) -> impl Iterator<Item = Self> {
        let kind = body.first().copied().map(Self::Kind);
        [Self::Office(from), Self::Lane(from, via)].into_iter().chain(via.map(Self::Relay)).chain(kind)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, thiserror::Error)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[n(0)]
    #[error("its key is not in the relay's roster")]
    Unknown,
    #[n(1)]
    #[error("its key has been revoked")]
    Revoked,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame")]
pub struct Malformed;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of a kind that a later version added")]
    UnknownKind,
    #[error("malformed frame")]
    Malformed,
}

impl<'a> Frame<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, FrameError> {
        let mut decoder = Decoder::new(bytes);
        let mut frame = decoder.decode::<Self>().map_err(|error| match error.is_unknown_variant() {
            true => FrameError::UnknownKind,
            false => FrameError::Malformed,
        })?;
        if let Self::Forward { body, .. } | Self::Pass { body, .. } | Self::Deliver { body, .. } = &mut frame {
            *body = &bytes[decoder.position()..];
        }
        Ok(frame)
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = match self {
            Self::Forward { body, .. } | Self::Pass { body, .. } | Self::Deliver { body, .. } => *body,
            _ => &[],
        };
        let mut bytes = self.header(body.len());
        bytes.extend_from_slice(body);
        bytes
    }

    fn header(&self, body_len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_ROOM + body_len);
        minicbor::encode(self, &mut bytes).expect("plain data always encodes into memory");
        bytes
    }
}

/// The start of a [`Frame::Forward`], with room for `body_len` more bytes. Appending the body completes the frame.
pub fn forward_header(to: OfficeId, via: Option<Slot>, body_len: usize) -> Vec<u8> {
    Frame::Forward { to, via, body: &[] }.header(body_len)
}

/// What a frame costs on a link: its length prefix, a TLS record and TCP/IP headers.
pub(crate) fn cost_on_link(frame_len: usize) -> usize {
    let record = frame_len + 2 + 22;
    record + 52 * record.div_ceil(1448)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    const OFFICE: OfficeId = OfficeId(2999);
    const SLOT: Slot = Slot { operator: OperatorId(11), index: 49 };

    /// The examples in docs/internals/relays.md.
    #[test]
    fn frames_have_their_documented_bytes() {
        let layouts: [(Frame, &[u8]); 7] = [
            (Frame::Forward { to: OFFICE, via: None, body: b"B" }, b"\x82\x00\x19\x0b\xb7B"),
            (Frame::Forward { to: OFFICE, via: Some(SLOT), body: b"B" }, b"\x83\x00\x19\x0b\xb7\x19\xb0\x31B"),
            (Frame::Pass { from: OfficeId(7), to: OFFICE, body: b"B" }, b"\x83\x01\x07\x19\x0b\xb7B"),
            (Frame::Deliver { from: OfficeId(7), via: None, body: b"B" }, b"\x82\x02\x07B"),
            (Frame::Ping, b"\x81\x03"),
            (Frame::Refused(Refusal::Revoked), b"\x82\x07\x01"),
            (Frame::Mute { target: MuteTarget::Office(OfficeId(7)), seconds: 10 }, b"\x83\x09\x82\x00\x07\x0a"),
        ];
        for (frame, bytes) in layouts {
            assert_eq!(frame.encode(), bytes, "{frame:?}");
            assert_eq!(format!("{:?}", Frame::parse(bytes).unwrap()), format!("{frame:?}"));
        }
    }

    #[test]
    fn fields_that_a_later_version_added_are_skipped() {
        // After `to` and a null `via`: a number, a byte string and an array.
        let forward = Frame::parse(b"\x86\x00\x07\xf6\x03\x42hi\x82\x01\x02body");
        assert!(matches!(forward, Ok(Frame::Forward { to: OfficeId(7), via: None, body: b"body" })), "{forward:?}");
        assert!(matches!(Frame::parse(b"\x82\x03\x01"), Ok(Frame::Ping)));
    }

    #[test]
    fn a_kind_that_a_later_version_added_is_not_malformed() {
        assert_eq!(Frame::parse(b"\x82\x18\x63\x01body").unwrap_err(), FrameError::UnknownKind);
        for broken in [&b""[..], b"\x80", b"\x81\x00", b"\x82\x00\x19\x0b", b"\x00\x07\x00"] {
            assert_eq!(Frame::parse(broken).unwrap_err(), FrameError::Malformed, "{broken:?}");
        }
    }

    #[test]
    fn a_header_and_its_body_make_a_frame_without_a_second_allocation() {
        let mut frame = forward_header(OfficeId(249_999), Some(Slot { operator: OperatorId(255), index: 4095 }), 300);
        let room = frame.capacity();
        frame.extend_from_slice(&[7; 300]);
        assert!(frame.len() + 2 <= room);
        assert!(matches!(Frame::parse(&frame), Ok(Frame::Forward { body, .. }) if body == [7; 300]));
    }
}
