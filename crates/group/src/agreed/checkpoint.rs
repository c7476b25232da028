//! The group's own state machine: who serves, and which of their proposals count. The replica stores it.

use super::edition::Edition;
use super::entry::{Command, Entry, Era, Item, LogId, MemberId, Membership, Payload, ProposalId, Session, Stamped};
use super::probation::Probation;
use super::roll::Roll;
use super::view::View;
use crate::tuning::MOST_MEMBERS;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::time::Duration;

/// Of all that a delivery changed or answered. It is keyed, and equal on replicas that are alike.
pub type Digest = u64;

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
    #[cbor(n(7), default)]
    pub roll: Roll,
    /// Of the outcomes of all deliveries so far.
    #[cbor(n(8), default)]
    pub digest: Digest,
    #[n(10)]
    pub end: Option<End>,
    /// Incarnations that this era has had before the present one.
    #[cbor(n(11), default)]
    ends: u16,
    /// The last few, oldest first.
    #[cbor(n(12), default)]
    pub earlier_eras: Vec<Era>,
    /// The last entry of each of those, but for those that ended under 0.6 or before.
    #[cbor(n(13), default)]
    pub era_ends: Vec<LogId>,
    /// The last few, oldest first, so that a replacement that was cut off can be repeated.
    #[cbor(n(14), default)]
    pub removed: Vec<Removed>,
    /// It never falls.
    #[cbor(n(15), default)]
    pub edition: Edition,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct Removed {
    #[n(0)]
    pub id: MemberId,
    #[n(1)]
    pub address: String,
    #[n(2)]
    pub zone: Option<String>,
}

const ERAS_KEPT: usize = 16;

/// How far a planned stop of most voters has come. Whoever enters the view next begins another incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum End {
    #[n(0)]
    Stopped,
    #[n(1)]
    Sealed,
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
    /// It left for a planned stop. One that only fell silent may return with its process, and then waits for nobody.
    #[cbor(n(3), default)]
    has_stopped: bool,
    #[cbor(n(4), default)]
    probation: Probation,
    /// The latest that the serving process knows. One that has left may return with any program, so it then counts as 0.
    #[cbor(n(5), default)]
    knows: Edition,
}

pub enum Effect {
    Proposal {
        id: ProposalId,
        body: Bytes,
    },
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

    pub fn incarnation(&self) -> u64 {
        self.era().incarnation.wrapping_add(self.ends.into())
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
        View {
            number: self.view,
            incarnation: self.incarnation(),
            has_stopped: self.end == Some(End::Sealed),
            serving,
            is_own,
            members: self.membership.addresses.keys().copied().collect(),
            leaving: self.roll.leaving().collect(),
            copies: self.roll.copies(),
            zones: self.roll.zones.0.clone().into_iter().collect(),
            least_zones: self.roll.spread().least_zones,
            slow: self.roll.slow.iter().copied().collect(),
            edition: self.edition,
        }
    }

    /// Each step is one to one, so digests that have come to differ stay apart.
    pub fn chain(&mut self, outcome: Digest) {
        self.digest = (self.digest.rotate_left(23) ^ outcome).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub fn is_on_probation(&self, member: MemberId, now: Duration) -> bool {
        self.places.get(&member).is_some_and(|place| place.probation.lasts_at(now))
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

    pub fn apply(&mut self, entry: Entry) -> Vec<Effect> {
        let (old_era, mut effects) = (self.era(), Vec::new());
        let is_proposal = matches!(&entry.payload, Payload::Command(Stamped { command: Command::Propose { .. }, .. }));
        // An era begins with a leader's blank entry, so no proposal changes the view.
        let old_view = (!is_proposal).then(|| self.view(false));
        let previous = self.applied.replace(entry.id);
        if self.era() != old_era {
            self.era_ends.extend(previous);
            self.era_ends.drain(..self.era_ends.len().saturating_sub(ERAS_KEPT));
            self.earlier_eras.push(old_era);
            self.earlier_eras.drain(..self.earlier_eras.len().saturating_sub(ERAS_KEPT));
            (self.end, self.ends) = (None, 0);
            self.places.clear();
            self.roll.follow(&self.membership);
        }
        match entry.payload {
            Payload::Blank => {}
            Payload::Membership(membership) => self.change_members(membership),
            Payload::Command(stamped) => {
                self.now = self.now.max(stamped.now);
                self.obey(stamped.command, &mut effects);
            }
        }
        if !is_proposal {
            self.edition = self.edition.max(self.known_to_all());
        }
        if old_view.is_some_and(|old| old != self.view(false)) {
            self.view += 1;
            effects.push(Effect::View);
        }
        effects
    }

    fn known_to_all(&self) -> Edition {
        let knows = |member| self.places.get(member).map_or(0, |place| place.knows);
        let each = self.membership.addresses.keys().map(knows);
        if is_planted(Bug::EditionRisesEarly) { each.max() } else { each.min() }.unwrap_or(0)
    }

    fn change_members(&mut self, membership: Membership) {
        self.places.retain(|member, _| membership.addresses.contains_key(member));
        self.next_member = membership.addresses.keys().map(|id| id + 1).fold(self.next_member, MemberId::max);
        self.roll.follow(&membership);
        for (&id, address) in self.membership.addresses.iter().filter(|(id, _)| !membership.addresses.contains_key(id))
        {
            self.removed.push(Removed { id, address: address.clone(), zone: self.roll.zones.0.get(&id).cloned() });
        }
        self.removed.drain(..self.removed.len().saturating_sub(MOST_MEMBERS));
        self.membership = membership;
    }

    fn obey(&mut self, command: Command, effects: &mut Vec<Effect>) {
        let is_member = |member| self.membership.addresses.contains_key(&member);
        match command {
            Command::Propose { first, items } => self.deliver(first, items, effects),
            Command::Enter { member, process, era, seen, knows } => {
                let is_current = era == self.era() && self.places.get(&member).is_none_or(|place| place.since <= seen);
                if is_current && is_member(member) {
                    self.ends = self.ends.wrapping_add(self.end.take().is_some().into());
                    self.place(member, Some(process));
                    self.places.entry(member).and_modify(|place| place.knows = knows);
                    self.roll.join(member);
                }
            }
            Command::Leave(session) if self.next_sequence(session).is_some() => self.place(session.member, None),
            Command::Retire { member, is_dead, is_written_off } if is_member(member) => {
                self.roll.retire(member, is_dead, is_written_off)
            }
            Command::Tolerate(losses) => self.roll.ask(losses),
            Command::Zone(member, zone) => {
                self.roll.zones.0.insert(member, zone);
                self.roll.zones.0.retain(|&member, _| is_member(member));
            }
            Command::Slow(members) => self.roll.slow = members,
            Command::Stop(session, running) if self.next_sequence(session).is_some() => {
                self.place(session.member, None);
                self.places
                    .entry(session.member)
                    .and_modify(|place| (place.has_stopped, place.probation) = (true, Probation::default()));
                let has_stopped = |voter| self.places.get(&voter).is_some_and(|place| place.has_stopped);
                if !self.membership.is_quorum(|voter| running.contains(&voter) || !has_stopped(voter)) {
                    self.end_incarnation();
                }
            }
            Command::Seal(incarnation) if incarnation == self.incarnation() => self.end = self.end.map(|_| End::Sealed),
            Command::Leave(_) | Command::Retire { .. } | Command::Stop(..) | Command::Seal(_) | Command::Fence => {}
        }
    }

    /// Every place changes, so that no `Enter` from before begins the next.
    fn end_incarnation(&mut self) {
        self.membership.addresses.clone().into_keys().for_each(|member| self.place(member, None));
        self.end = Some(End::Stopped);
    }

    fn place(&mut self, member: MemberId, process: Option<u64>) {
        let before = self.places.get(&member);
        let mut probation = before.map(|place| place.probation).unwrap_or_default();
        if before.is_some_and(|place| place.process.is_some()) {
            probation.drop_out(self.now);
        }
        if process.is_some() {
            probation.enter(self.now);
        }
        let since = self.view + 1;
        self.places.insert(member, Place { since, process, next_sequence: 0, has_stopped: false, probation, knows: 0 });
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
                effects.push(Effect::Proposal { id, body: item.body });
            }
        }
    }
}
