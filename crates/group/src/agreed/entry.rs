//! What the log holds, and how its entries and leaders are named.

use super::edition::Edition;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Never reused within a group.
pub type MemberId = u16;

/// A stretch of history in which nothing confirmed was lost. It leads the term, so Raft itself spreads a new one,
/// and the first entry of a leader that may lack confirmed entries already bears it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Era {
    /// Above every earlier one that was heard of, and at least the Unix time, to outrank those that were forgotten.
    #[n(0)]
    pub rank: u64,
    #[n(1)]
    pub incarnation: u64,
    /// The incarnation of the latest era, this one included, that began without the logs of some majority.
    #[n(2)]
    pub latest_loss: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Term {
    #[n(0)]
    pub era: Era,
    #[n(1)]
    pub count: u64,
}

/// A leader, or a candidate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub member: MemberId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Vote {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub has_won: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct LogId {
    #[n(0)]
    pub leader: Ballot,
    #[n(1)]
    pub index: u64,
}

/// The index after `id`.
pub fn next_index(id: Option<LogId>) -> u64 {
    id.map_or(0, |id| id.index + 1)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Membership {
    /// The entry that holds it.
    #[n(0)]
    pub id: Option<LogId>,
    /// One set, or the old and the new during a change.
    #[n(1)]
    pub voters: Vec<BTreeSet<MemberId>>,
    /// Of voters and learners.
    #[n(2)]
    pub addresses: BTreeMap<MemberId, String>,
}

impl Membership {
    pub fn is_voter(&self, member: MemberId) -> bool {
        self.voters.iter().any(|set| set.contains(&member))
    }

    pub fn all_voters(&self) -> BTreeSet<MemberId> {
        self.voters.iter().flatten().copied().collect()
    }

    /// Whether a majority is left when any one is lost.
    pub fn has_enough_voters(&self) -> bool {
        self.voters.iter().all(|set| set.len() >= 3)
    }

    /// Whether those that pass `test` are a majority of every set of voters.
    pub fn is_quorum(&self, test: impl Fn(MemberId) -> bool) -> bool {
        !self.voters.is_empty() && self.voters.iter().all(|set| is_majority(set, &test))
    }
}

pub fn is_majority(voters: &BTreeSet<MemberId>, test: impl Fn(MemberId) -> bool) -> bool {
    voters.iter().filter(|&&member| test(member)).count() * 2 > voters.len()
}

/// One stay of one process in the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Session {
    #[n(0)]
    pub era: Era,
    /// The number of the view in which it entered.
    #[n(1)]
    pub view: u32,
    #[n(2)]
    pub member: MemberId,
}

/// Names a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ProposalId {
    #[n(0)]
    pub session: Session,
    #[n(1)]
    pub sequence: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Entry {
    #[n(0)]
    pub id: LogId,
    #[n(1)]
    pub payload: Payload,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Payload {
    #[n(0)]
    Blank,
    #[n(1)]
    Membership(#[n(0)] Membership),
    #[n(2)]
    Command(#[n(0)] Stamped),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Stamped {
    #[n(0)]
    pub now: Duration,
    #[n(1)]
    pub command: Command,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Command {
    /// Consecutive proposals of one session.
    #[n(0)]
    Propose {
        #[n(0)]
        first: ProposalId,
        #[n(1)]
        items: Vec<Item>,
    },
    /// Void if the member's place has changed since the view `seen`, so that a late copy displaces nobody.
    #[n(1)]
    Enter {
        #[n(0)]
        member: MemberId,
        #[n(1)]
        process: u64,
        #[n(2)]
        era: Era,
        #[n(3)]
        seen: u32,
        /// The latest that its program knows.
        #[cbor(n(4), default)]
        knows: Edition,
    },
    #[n(2)]
    Leave(#[n(0)] Session),
    /// The member is to be removed.
    #[n(3)]
    Retire {
        #[n(0)]
        member: MemberId,
        #[n(1)]
        is_dead: bool,
        #[cbor(n(2), default)]
        is_written_off: bool,
    },
    /// An operator wants the group to bear so many losses.
    #[n(4)]
    Tolerate(#[n(0)] u8),
    /// As `Leave`, for a planned stop. With the voters that run outside the view. If so many others have stopped like this
    /// that no majority is left, nobody serves in this incarnation any more.
    #[n(5)]
    Stop(#[n(0)] Session, #[n(1)] BTreeSet<MemberId>),
    /// That incarnation's end has been committed. A `Stop` alone does not show it: a later era may commit one that its own
    /// era had dropped.
    #[n(6)]
    Seal(#[n(0)] u64),
    /// It does nothing. A member that starts has the others commit one, so that no vote of its earlier processes can
    /// still elect anybody. One whose disk seems slow has all time a sync by it.
    #[n(7)]
    Fence,
    /// An operator says where the member stands.
    #[n(8)]
    Zone(#[n(0)] MemberId, #[n(1)] String),
    /// These members, and no others, are to be spared what waits for a disk.
    #[n(9)]
    Slow(#[n(0)] BTreeSet<MemberId>),
}

/// What an operator who removes a member has found it to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Condition {
    /// It goes once all that it holds has its full number of copies without it.
    #[n(0)]
    Living,
    /// It goes once all that it holds has another copy that counts.
    #[n(1)]
    Dead,
    /// It goes at once, and with it what nobody else holds.
    #[n(2)]
    WrittenOff,
}

impl Command {
    pub fn retire(member: MemberId, condition: Condition) -> Self {
        Self::Retire {
            member,
            is_dead: condition >= Condition::Dead,
            is_written_off: condition == Condition::WrittenOff,
        }
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Item {
    #[cbor(n(0), with = "crate::codec::byte_string")]
    pub body: Bytes,
}

impl Item {
    /// Roughly the bytes that it takes in memory.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.body.len()
    }
}

impl Entry {
    /// Roughly the bytes that it takes in memory.
    pub fn weight(&self) -> usize {
        let items = match &self.payload {
            Payload::Command(Stamped { command: Command::Propose { items, .. }, .. }) => &items[..],
            _ => &[],
        };
        size_of::<Self>() + items.iter().map(Item::weight).sum::<usize>()
    }
}
