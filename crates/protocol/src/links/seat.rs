//! A relay's own part in quorums: the votes of its side, and when it takes a change of the voters for settled.

use super::witnesses::Shown;
use crate::Time;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::electorate::{Electorate, Voters};
use splitmesh_roster::quorum::{Lead, Quorum};
use splitmesh_roster::{Roster, Signer};
use std::collections::{BTreeMap, BTreeSet};

/// What a successor gives until it has settled.
const NO_SAY: Lead = Lead::MIN;

pub(crate) struct Seat {
    pub slot: Slot,
    electorate: Electorate,
    is_unsaved: bool,
    /// It knows that voters have been settled before, so it may not take its roster's for the first.
    is_latecomer: bool,
    /// Nor may others found a network on its votes.
    is_successor: bool,
    /// Since when a quorum has shown a roster that may be the first.
    founding_since: Option<Time>,
    /// The last pong of each other relay of its operator, by index.
    siblings: BTreeMap<u16, Shown>,
    in_touch: BTreeSet<u16>,
    /// Of the siblings that it is in touch with, and itself.
    pub lead: Lead,
    /// Of those that have also shown its lists.
    pub lead_showing: Lead,
}

impl Seat {
    pub(super) fn new(slot: Slot, roster: &Roster, settled: Option<Voters>) -> Self {
        let electorate = Electorate::new(roster, settled.clone());
        let mut seat = Self {
            slot,
            is_unsaved: electorate.settled() != settled.as_ref(),
            electorate,
            // An anchor claims its duty only once a quorum has settled.
            is_latecomer: roster.acting_anchors().next().is_some(),
            is_successor: false,
            founding_since: None,
            siblings: BTreeMap::new(),
            in_touch: BTreeSet::new(),
            lead: 0,
            lead_showing: 0,
        };
        seat.count_side(roster);
        seat
    }

    pub(super) fn join_late(&mut self, roster: &Roster) {
        (self.is_latecomer, self.is_successor) = (true, true);
        self.count_side(roster);
    }

    pub fn quorum(&self) -> &Quorum {
        self.electorate.quorum()
    }

    pub fn is_settled(&self) -> bool {
        self.electorate.is_settled()
    }

    /// It remembers no settled voters.
    pub fn is_new(&self) -> bool {
        self.electorate.settled().is_none()
    }

    /// It cannot tell what a quorum is, until others say that its roster's voters are settled.
    pub(super) fn is_at_a_loss(&self) -> bool {
        self.is_new() && self.is_latecomer
    }

    pub fn lacks_votes(&self, lead: Lead) -> bool {
        !self.quorum().has_all_votes(self.slot.operator, lead)
    }

    pub(super) fn votes(&self) -> usize {
        self.quorum().votes_on_side(self.slot.operator, self.lead)
    }

    /// Its own word stands for as many relays as its operator has votes.
    pub(super) fn claims(&self, lead: Lead) -> impl Iterator<Item = (OperatorId, Lead)> + use<> {
        std::iter::repeat_n((self.slot.operator, lead), self.quorum().votes_of(self.slot.operator))
    }

    pub(super) fn believes(&self, slot: Slot, shown: Shown, lead: Lead) -> bool {
        self.electorate.believes(slot, shown.caveats.is_new, lead)
    }

    pub(super) fn note_sibling(&mut self, index: u16, shown: Shown) {
        self.siblings.insert(index, shown);
    }

    pub(super) fn set_side(&mut self, roster: &Roster, in_touch: BTreeSet<u16>) {
        self.in_touch = in_touch;
        self.count_side(roster);
    }

    pub fn has_sibling_shown_lists(&self, roster: &Roster, index: u16) -> bool {
        self.siblings.get(&index).is_some_and(|shown| roster.has_same_lists(shown.digest))
    }

    fn count_side(&mut self, roster: &Roster) {
        let Slot { operator, index: own } = self.slot;
        let has_say = |index| !self.is_new() || self.siblings.get(&index).is_none_or(|shown| shown.lead != NO_SAY);
        let is_with = |index| self.in_touch.contains(&index) && has_say(index);
        let shows = |index| is_with(index) && self.has_sibling_shown_lists(roster, index);
        let lead_of = |counts: &dyn Fn(u16) -> bool| match self.is_successor && self.is_new() {
            true => NO_SAY,
            false => self.electorate.lead(operator, |index| index == own || counts(index)),
        };
        (self.lead, self.lead_showing) = (lead_of(&is_with), lead_of(&shows));
    }

    pub(super) fn follow(&mut self, roster: &Roster, signer: Signer) {
        let was_settled = self.is_settled();
        self.electorate.follow(roster, signer);
        self.is_unsaved |= self.is_settled() && !was_settled;
        self.count_side(roster);
    }

    pub(super) fn poll_voters(&mut self) -> Option<Voters> {
        std::mem::take(&mut self.is_unsaved).then(|| self.electorate.settled().cloned())?
    }

    /// Settles the roster's voters if the last pongs of other operators' relays allow it.
    ///
    /// The first voters of all need every vote. Or they need a quorum that has lasted from one `round` to another after
    /// its pause, which gives relays that remember earlier voters the time to say so.
    pub(super) fn settle_if_shown(
        &mut self,
        roster: &Roster,
        witnesses: &[(Slot, Shown)],
        round: Option<(Time, Time)>,
    ) {
        let policy = roster.rules().policy;
        let is_honest_word = |says: &dyn Fn(&Shown) -> bool| {
            let all = witnesses.iter().map(|(_, shown)| shown).chain(self.siblings.values());
            all.filter(|shown| says(shown)).count() > policy.jammers.into()
        };
        let is_settled_elsewhere = is_honest_word(&|it| !it.caveats.is_unsettled && roster.has_same_lists(it.digest));
        self.is_latecomer |= is_honest_word(&|it| !it.caveats.is_new);

        let counts = |(slot, shown): &&(Slot, Shown)| {
            roster.has_same_lists(shown.digest) && self.believes(*slot, *shown, shown.lead_showing)
        };
        let others = witnesses.iter().filter(counts).map(|(slot, shown)| (slot.operator, shown.lead_showing));
        let claims = Vec::from_iter(others.chain(self.claims(self.lead_showing)));
        let mut is_shown = !self.is_at_a_loss() && self.quorum().is_met_by(claims.iter().copied());
        if self.is_new() {
            is_shown &= self.quorum().relays_outside_largest() >= policy.lanes_needed();
            self.founding_since = self.founding_since.or(round.map(|(now, _)| now)).filter(|_| is_shown);
            let has_lasted = self.founding_since.zip(round).is_some_and(|(since, (now, pause))| now >= since + pause);
            is_shown &= has_lasted || self.quorum().is_unanimous(claims);
        }
        if is_shown || is_settled_elsewhere {
            self.electorate.settle(roster);
            self.is_unsaved = true;
            self.count_side(roster);
        }
    }
}
