//! The group's own state machine: who serves, and which of their proposals count. The replica stores it.

use crate::config::MemberId;
use crate::entry::{Command, Entry, Era, Item, LogId, Membership, Payload, ProposalId, Session};
use crate::replica::View;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Checkpoint {
    #[n(0)]
    pub group: u64,
    #[n(1)]
    pub applied: Option<LogId>,
    #[n(2)]
    pub membership: Membership,
    /// No member has ever had this id, or a higher one.
    #[n(3)]
    pub next_member: MemberId,
    #[n(4)]
    pub now: Duration,
    #[n(5)]
    pub view: u32,
    #[n(6)]
    places: BTreeMap<MemberId, Place>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct Place {
    /// The view in which the member last entered or left.
    #[n(0)]
    since: u32,
    /// The process that serves.
    #[n(1)]
    process: Option<u64>,
    #[n(2)]
    next_sequence: u64,
}

pub enum Effect {
    Proposal {
        id: ProposalId,
        body: Bytes,
        parcel_len: usize,
    },
    Withdrawn(ProposalId),
    /// The view has changed.
    View,
}

impl Checkpoint {
    pub fn empty(group: u64) -> Self {
        Self { group, ..Self::default() }
    }

    pub fn founding(group: u64, membership: Membership, now: Duration) -> Self {
        let mut checkpoint = Self { group, applied: membership.id, now, ..Self::default() };
        checkpoint.change_members(membership);
        checkpoint
    }

    pub fn era(&self) -> Era {
        self.applied.map(|id| id.leader.term.era).unwrap_or_default()
    }

    /// Those who serve, each with its process.
    pub fn sessions(&self) -> impl Iterator<Item = (Session, u64)> {
        self.places.iter().filter_map(|(&member, place)| {
            Some((Session { era: self.era(), view: place.since, member }, place.process?))
        })
    }

    pub fn session_of(&self, member: MemberId) -> Option<(Session, u64)> {
        self.sessions().find(|(session, _)| session.member == member)
    }

    pub fn view(&self, is_own: bool) -> View {
        let serving = self.sessions().map(|(session, _)| (session.member, session.view)).collect();
        View { number: self.view, incarnation: self.era().incarnation, serving, is_own }
    }

    pub fn has_removed(&self, member: MemberId) -> bool {
        member < self.next_member && !self.membership.addresses.contains_key(&member)
    }

    /// The sequence that `session` must bring next, if it serves.
    pub fn next_sequence(&self, session: Session) -> Option<u64> {
        let place = self.places.get(&session.member)?;
        (session.era == self.era() && place.since == session.view && place.process.is_some())
            .then_some(place.next_sequence)
    }

    /// Whether the proposal has been delivered, or never will be.
    pub fn has_passed(&self, id: ProposalId) -> bool {
        let has_begun = (id.session.era, id.session.view) <= (self.era(), self.view);
        has_begun && self.next_sequence(id.session).is_none_or(|next| id.sequence < next)
    }

    pub fn apply(&mut self, entry: Entry) -> Vec<Effect> {
        let (old_era, mut effects) = (self.era(), Vec::new());
        self.applied = Some(entry.id);
        let is_new_era = self.era() != old_era;
        if is_new_era {
            self.places.clear();
        }
        let has_changed = match entry.payload {
            Payload::Blank => false,
            Payload::Membership(membership) => self.change_members(membership),
            Payload::Command(stamped) => {
                self.now = self.now.max(stamped.now);
                self.obey(stamped.command, &mut effects)
            }
        };
        if is_new_era || has_changed {
            self.view += 1;
            effects.push(Effect::View);
        }
        effects
    }

    /// Returns whether the view changes.
    fn change_members(&mut self, membership: Membership) -> bool {
        let serving = self.sessions().count();
        self.places.retain(|&member, _| membership.is_voter(member));
        self.next_member = membership.addresses.keys().map(|id| id + 1).fold(self.next_member, MemberId::max);
        self.membership = membership;
        self.sessions().count() != serving
    }

    /// Returns whether the view changes.
    fn obey(&mut self, command: Command, effects: &mut Vec<Effect>) -> bool {
        let (member, process) = match command {
            Command::Propose { first, items } => {
                self.deliver(first, items, effects);
                return false;
            }
            Command::Enter { member, process, era, seen } => {
                let is_current = era == self.era() && self.places.get(&member).is_none_or(|place| place.since <= seen);
                if !is_current || !self.membership.is_voter(member) {
                    return false;
                }
                (member, Some(process))
            }
            Command::Leave(session) if self.next_sequence(session).is_some() => (session.member, None),
            Command::Leave(_) => return false,
        };
        self.places.insert(member, Place { since: self.view + 1, process, next_sequence: 0 });
        true
    }

    /// Passes over repeats, items after a gap, and all from a session that has ended.
    fn deliver(&mut self, first: ProposalId, items: Vec<Item>, effects: &mut Vec<Effect>) {
        let session = first.session;
        if self.next_sequence(session).is_none() && !is_planted(Bug::DeposedMemberCarriesOn) {
            return;
        }
        let Some(place) = self.places.get_mut(&session.member) else { return };
        for (sequence, item) in (first.sequence..).zip(items) {
            if sequence == place.next_sequence || place.process.is_none() {
                place.next_sequence += 1;
                let id = ProposalId { session, sequence };
                effects.push(match item {
                    Item::Proposal { body, parcel_len } => Effect::Proposal { id, body, parcel_len },
                    Item::Withdrawn => Effect::Withdrawn(id),
                });
            }
        }
    }
}
