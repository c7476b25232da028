//! Conversions between our types and openraft's.

use crate::agreed::entry::{Ballot, Entry, LogId, MemberId, Membership, Payload, Stamped, Term, Vote};
use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, SnapshotMetaOf, StoredMembershipOf, VoteOf};
use openraft::{BasicNode, EntryPayload};
use std::collections::BTreeMap;
use std::fmt;

openraft::declare_raft_types!(
    pub Types:
        D = Stamped,
        R = (),
        NodeId = MemberId,
        Term = Term,
        AsyncRuntime = crate::task::Runtime,
);

impl openraft::vote::RaftTerm for Term {
    fn next(&self) -> Self {
        Self { era: self.era, count: self.count + 1 }
    }

    fn as_u64(&self) -> Option<u64> {
        None
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.era.rank, self.count)
    }
}

/// Shows nothing of the bodies, which openraft would log.
impl fmt::Display for Stamped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command at {:?}", self.now)
    }
}

impl From<Ballot> for LeaderIdOf<Types> {
    fn from(ballot: Ballot) -> Self {
        Self { term: ballot.term, node_id: ballot.member }
    }
}

impl From<LeaderIdOf<Types>> for Ballot {
    fn from(leader: LeaderIdOf<Types>) -> Self {
        Self { term: leader.term, member: leader.node_id }
    }
}

impl From<Vote> for VoteOf<Types> {
    fn from(vote: Vote) -> Self {
        Self { leader_id: vote.ballot.into(), committed: vote.has_won }
    }
}

impl From<VoteOf<Types>> for Vote {
    fn from(vote: VoteOf<Types>) -> Self {
        Self { ballot: vote.leader_id.into(), has_won: vote.committed }
    }
}

impl From<LogId> for LogIdOf<Types> {
    fn from(id: LogId) -> Self {
        Self::new(id.leader.into(), id.index)
    }
}

impl From<LogIdOf<Types>> for LogId {
    fn from(id: LogIdOf<Types>) -> Self {
        Self { leader: id.leader_id.into(), index: id.index }
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Membership(membership) => EntryPayload::Membership(membership.into()),
            Payload::Command(command) => EntryPayload::Normal(command),
        };
        Self { log_id: entry.id.into(), payload }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let id = entry.log_id.into();
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Membership(membership) => Payload::Membership(own_membership(Some(id), &membership)),
            EntryPayload::Normal(command) => Payload::Command(command),
        };
        Self { id, payload }
    }
}

impl From<Membership> for openraft::Membership<MemberId, BasicNode> {
    fn from(membership: Membership) -> Self {
        let nodes: BTreeMap<_, _> =
            membership.addresses.into_iter().map(|(id, addr)| (id, BasicNode { addr })).collect();
        Self::new(membership.voters, nodes).unwrap_or_default()
    }
}

pub fn own_membership(id: Option<LogId>, membership: &openraft::Membership<MemberId, BasicNode>) -> Membership {
    let addresses = membership.nodes().map(|(&id, node)| (id, node.addr.clone())).collect();
    Membership { id, voters: membership.get_joint_config().clone(), addresses }
}

pub fn snapshot_meta(last: Option<LogId>, membership: Membership) -> SnapshotMetaOf<Types> {
    let last_membership = StoredMembershipOf::<Types>::new(membership.id.map(Into::into), membership.into());
    SnapshotMetaOf::<Types> { last_log_id: last.map(Into::into), last_membership }
}
