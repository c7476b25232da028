//! What members say to each other. Content travels beside these, in the frame's blob.

use crate::agreed::checkpoint::Digest;
use crate::agreed::edition::Edition;
use crate::agreed::entry::{Ballot, Command, Condition, Entry, Era, LogId, MemberId, Membership, Vote};
use crate::codec::encode;
use crate::host::Frame;
use crate::replica::Flaw;
use crate::tuning::MOST_MEMBERS;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub fn frame(call: u64, head: &impl Encode<()>, blob: Bytes) -> Frame {
    Frame { call, head: encode(head).into(), blob }
}

/// The first frame, from each end.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Hello {
    #[n(0)]
    pub group: u64,
    /// None from the command line.
    #[n(1)]
    pub speaker: Option<Speaker>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Speaker {
    #[n(0)]
    pub member: MemberId,
    /// Random at each start.
    #[n(1)]
    pub process: u64,
    #[n(2)]
    pub address: String,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Request {
    /// Its blob comes back with the reply.
    #[n(0)]
    Pulse,
    #[n(1)]
    Poll,
    #[n(2)]
    Raft(#[n(0)] RaftRequest),
    #[n(3)]
    Submit(#[n(0)] Command),
    #[n(4)]
    ReadIndex,
    #[n(7)]
    Ask,
    /// Starts a snapshot that holds this entry, on this connection.
    #[n(8)]
    OpenSnapshot(#[n(0)] LogId),
    #[n(9)]
    NextChunk,
    #[n(10)]
    Status,
    #[n(11)]
    DeclareDead(#[n(0)] MemberId),
    #[n(12)]
    Add(#[n(0)] String),
    #[n(13)]
    Remove(#[n(0)] MemberId, #[n(1)] Condition),
    #[n(14)]
    Tolerate(#[n(0)] u8),
    /// Asks for the replica's digest after this entry.
    #[n(15)]
    Match(#[n(0)] LogId),
    #[n(16)]
    Transfer(#[cbor(n(0), with = "crate::codec::byte_string")] Bytes),
    /// A voter's digest after this entry. It has no reply.
    #[n(17)]
    Announce(#[n(0)] LogId, #[n(1)] Digest),
    /// A voter has synced its log up to this entry. It has no reply.
    #[n(18)]
    Synced(#[n(0)] LogId),
    #[n(19)]
    Zone(#[n(0)] MemberId, #[n(1)] String),
    /// What a member had left to apply, in microseconds. It has no reply.
    #[n(20)]
    Backlog(#[n(0)] u64),
    /// To a voter, for a barrier.
    #[n(23)]
    Witness,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum RaftRequest {
    #[n(0)]
    Append {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        previous: Option<LogId>,
        #[n(2)]
        entries: Vec<Entry>,
        #[n(3)]
        committed: Option<LogId>,
    },
    #[n(1)]
    Vote {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        last: Option<LogId>,
        #[n(2)]
        handed_over_by: Option<Vote>,
        #[n(3)]
        is_trial: bool,
    },
    /// The follower is to pull a snapshot that reaches `last`.
    #[n(2)]
    Snapshot {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        last: LogId,
        #[n(2)]
        membership: Membership,
    },
    #[n(3)]
    HandOver {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        to: MemberId,
        #[n(2)]
        last: Option<LogId>,
    },
    /// Answers [`Reply::Vouch`]: whether the leader's history holds the entry.
    #[n(4)]
    Vouch {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        entry: LogId,
        #[n(2)]
        is_held: bool,
    },
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Reply {
    #[n(0)]
    Done,
    /// Not now, or not here. It may be asked again.
    #[n(1)]
    Unable,
    #[n(2)]
    Refused(#[n(0)] String),
    /// The asker has been removed from the group.
    #[n(3)]
    Removed,
    /// Another process runs as the asker's member.
    #[n(4)]
    Superseded,
    #[n(5)]
    Pulse(#[n(0)] Pulse),
    #[n(6)]
    Poll(#[n(0)] Box<Answer>),
    #[n(7)]
    Appended(#[n(0)] Option<LogId>),
    /// With some of the follower's own entries, as a hint.
    #[n(8)]
    Conflict(#[n(0)] LogId, #[n(1)] Option<Vec<LogId>>),
    #[n(9)]
    OwnVote(#[n(0)] Vote),
    #[n(10)]
    Voted {
        #[n(0)]
        vote: Vote,
        #[n(1)]
        last: Option<LogId>,
        #[n(2)]
        is_granted: bool,
    },
    /// Before it follows, a member asks whether the leader's history holds the last entry that it knows committed.
    #[n(11)]
    Vouch(#[n(0)] LogId),
    #[n(12)]
    ReadIndex(#[n(0)] LogId),
    /// The new member's id, and the addresses of the others.
    #[n(15)]
    Added(#[n(0)] MemberId, #[n(1)] Vec<String>),
    /// It has begun, and takes as long as it takes. It may be asked again.
    #[n(16)]
    UnderWay,
    #[n(17)]
    Testimony(#[n(0)] Testimony),
    #[n(18)]
    Transfer(#[cbor(n(0), with = "crate::codec::byte_string")] Bytes),
    /// It may be asked again. If this lasts, it is the reason to give.
    #[n(19)]
    NotYet(#[n(0)] String),
    #[n(20)]
    Witness(#[n(0)] Witness),
}

/// How far a member that serves has come, and whom it follows.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Witness {
    #[n(0)]
    pub leader: Ballot,
    /// The latest in its log.
    #[n(1)]
    pub membership: Option<LogId>,
    #[n(2)]
    pub applied: LogId,
    /// Its own, and the last that it has met of each voter.
    #[n(3)]
    pub processes: BTreeMap<MemberId, u64>,
}

/// What a voter says of the outcomes up to an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Testimony {
    #[n(0)]
    Digest(#[n(0)] Digest),
    /// It has logged the entry, and has yet to apply it.
    #[n(1)]
    NotYet,
    /// Its log lacks the entry, or its replica has given way to an intact one.
    #[n(2)]
    Lacking,
    /// Its replica is past the entry.
    #[n(3)]
    Forgotten,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Pulse {
    #[n(0)]
    pub process: u64,
    /// The index after the last entry that it knows committed.
    #[n(1)]
    pub committed: u64,
    /// The index after the last entry that it has applied.
    #[n(2)]
    pub applied: u64,
    /// Whether it may stay in the view.
    #[n(3)]
    pub is_fit: bool,
    /// Whether it is whole and keeps up.
    #[n(4)]
    pub is_ready: bool,
    #[n(5)]
    pub now: Duration,
    #[n(6)]
    pub is_strained: bool,
    /// What its replica's own check found, while replicas differ.
    #[n(7)]
    pub is_intact: Option<bool>,
    #[cbor(n(8), default)]
    pub is_stopping: bool,
    #[cbor(n(9), default)]
    pub is_whole: bool,
    /// Of its log's last few.
    #[n(10)]
    pub longest_sync: Option<Duration>,
    #[cbor(n(11), default)]
    pub is_slow: bool,
    #[n(12)]
    pub flaw: Option<Flaw>,
    /// The index after the last entry of its log. `None` while it awaits an upgrade, which decides that.
    #[n(13)]
    pub logged: Option<u64>,
    /// Those that do not answer its own pulses.
    #[cbor(n(14), default)]
    pub unheard: FewMembers,
    #[cbor(n(15), default)]
    pub lacks_relays: bool,
    /// The last entry that it has applied, or keeps of an earlier version's log.
    #[n(16)]
    pub reach: Option<LogId>,
    /// Of its replica. An earlier program may be unable to read the entries that would tell it so.
    #[cbor(n(17), default)]
    pub edition: Edition,
}

/// As many as a group can have.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct FewMembers(#[n(0)] [Option<MemberId>; MOST_MEMBERS]);

impl FewMembers {
    pub fn of(mut members: impl Iterator<Item = MemberId>) -> Self {
        Self(std::array::from_fn(|_| members.next()))
    }

    pub fn has(&self, member: MemberId) -> bool {
        self.0.contains(&Some(member))
    }

    pub fn to_vec(self) -> Vec<MemberId> {
        self.0.into_iter().flatten().collect()
    }
}

/// What a member tells one that is starting.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Answer {
    #[n(0)]
    pub member: MemberId,
    #[n(1)]
    pub process: u64,
    #[n(2)]
    pub ballot: Ballot,
    /// Synced or not: the asker's last process may have acknowledged it.
    #[n(3)]
    pub last: Option<LogId>,
    #[n(4)]
    pub applied_membership: Membership,
    #[n(5)]
    pub logged_memberships: Vec<Membership>,
    /// It has not caught up since it started, so its disk may be old.
    #[n(6)]
    pub is_fresh: bool,
    /// Processes known to have started before the era of `ballot` was drawn.
    #[n(7)]
    pub witnesses: Vec<u64>,
    #[n(8)]
    pub declared_dead: BTreeSet<MemberId>,
    /// The last few that its history has been through, oldest first.
    #[cbor(n(9), default)]
    pub eras: Vec<Era>,
    /// The last few processes that it has met of the asker's member, oldest first.
    #[cbor(n(12), default)]
    pub askers_processes: Vec<u64>,
    /// Its replica knows of no member with this id, or a higher one.
    #[cbor(n(13), default)]
    pub next_member: MemberId,
    /// The members that it knows of from elsewhere than its disk.
    #[cbor(n(14), default)]
    pub heard_of: BTreeSet<MemberId>,
    /// How far a snapshot of its replica would reach.
    #[n(11)]
    pub applied: Option<LogId>,
    #[n(15)]
    pub flaw: Option<Flaw>,
    /// The last entry that its replica has of each of the last few eras before the present one.
    #[cbor(n(16), default)]
    pub era_ends: Vec<LogId>,
    /// Its folder is still an earlier version's.
    #[n(20)]
    pub awaits_upgrade: bool,
    /// See [`Upgrade::unapplied`](crate::upgrade::Upgrade::unapplied).
    #[n(21)]
    pub unapplied: Option<LogId>,
    /// See [`Upgrade::tail`](crate::upgrade::Upgrade::tail).
    #[n(22)]
    pub tail: Option<LogId>,
    /// Of its replica, which an earlier program must not copy.
    #[cbor(n(23), default)]
    pub edition: Edition,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::decode;

    #[derive(Encode)]
    enum LaterRequest {
        #[n(11)]
        DeclareDead(#[n(0)] MemberId, #[n(1)] Vec<String>),
        #[n(99)]
        Unheard,
    }

    #[test]
    fn a_later_version_may_add_fields_and_its_new_requests_are_not_mistaken() {
        let known =
            encode(&[LaterRequest::DeclareDead(4, vec!["why".into()]), LaterRequest::DeclareDead(5, Vec::new())]);
        assert!(matches!(decode::<[Request; 2]>(&known), Some([Request::DeclareDead(4), Request::DeclareDead(5)])));
        assert!(decode::<Request>(&encode(&LaterRequest::Unheard)).is_none());
    }
}
