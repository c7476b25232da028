//! A relay's own part in quorums: the votes of its side, and when it takes a change of the voters for settled.

use super::witnesses::Shown;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::electorate::{Electorate, Voters};
use splitmesh_roster::quorum::{Lead, Quorum};
use splitmesh_roster::{Roster, Signer};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Seat {
    pub slot: Slot,
    electorate: Electorate,
    is_unsaved: bool,
    /// The last pong of each other relay of its operator, by index.
    siblings: BTreeMap<u16, Shown>,
    pub in_touch: BTreeSet<u16>,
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
            siblings: BTreeMap::new(),
            in_touch: BTreeSet::new(),
            lead: 0,
            lead_showing: 0,
        };
        seat.count_side(roster);
        seat
    }

    pub fn quorum(&self) -> &Quorum {
        self.electorate.quorum()
    }

    pub fn is_settled(&self) -> bool {
        self.electorate.is_settled()
    }

    /// It cannot tell what a quorum is, until others say that its roster's voters are settled.
    pub fn is_new(&self) -> bool {
        self.electorate.is_new()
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
        let is_with = |index| self.in_touch.contains(&index);
        let shows = |index| is_with(index) && self.has_sibling_shown_lists(roster, index);
        let lead_of =
            |counts: &dyn Fn(u16) -> bool| self.electorate.lead(operator, |index| index == own || counts(index));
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
    pub(super) fn settle_if_shown(&mut self, roster: &Roster, witnesses: &[(Slot, Shown)]) {
        let policy = roster.rules().policy;
        let is_honest_word = |says: &dyn Fn(&Shown) -> bool| {
            let all = witnesses.iter().map(|(_, shown)| shown).chain(self.siblings.values());
            all.filter(|shown| says(shown)).count() > policy.jammers.into()
        };
        let is_settled_elsewhere = is_honest_word(&|it| !it.caveats.is_unsettled && roster.has_same_lists(it.digest));

        let counts = |(slot, shown): &&(Slot, Shown)| {
            roster.has_same_lists(shown.digest) && self.believes(*slot, *shown, shown.lead_showing)
        };
        let others = witnesses.iter().filter(counts).map(|(slot, shown)| (slot.operator, shown.lead_showing));
        let is_shown = !self.is_new() && self.quorum().is_met_by(others.chain(self.claims(self.lead_showing)));
        if is_shown || is_settled_elsewhere {
            self.electorate.settle(roster);
            self.is_unsaved = true;
            self.count_side(roster);
        }
    }
}
