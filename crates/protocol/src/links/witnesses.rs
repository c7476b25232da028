//! What relays have said of their rosters, and whether that confirms this node's own.
//!
//! A node's rules are confirmed while more relays than there are jammers have lately said that they hold no newer
//! charter or revocation. One of those is honest. A relay that claims a newer one only fails to count, so it can hold
//! nobody up: it must hand over the signed update.
//!
//! A relay also needs the word of a [`Quorum`], and a change is published once a quorum shows it. So where the network
//! splits, the side that lacks a published change confirms nothing.

use crate::Time;
use crate::tuning::RelayTuning;
use rustc_hash::FxHashMap;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::quorum::{Quorum, tally};
use splitmesh_roster::{Edition, Member, Roster, Signer};

/// So many that the honest ones among them outnumber the jammers.
pub(crate) fn witnesses_asked(roster: &Roster) -> usize {
    2 * usize::from(roster.rules().policy.jammers) + 1
}

#[derive(Clone, Copy)]
pub(super) struct Testimony {
    pub edition: Edition,
    /// The relay's own rules are confirmed.
    pub is_confirmed: bool,
}

/// What every pong tells.
#[derive(Clone, Copy, Default)]
pub(super) struct Shown {
    pub digest: u64,
    pub votes_left: Option<u16>,
    pub votes_showing: Option<u16>,
}

impl Shown {
    fn votes(self) -> usize {
        self.votes_left.map_or(usize::MAX, usize::from)
    }
}

#[derive(Default)]
struct Witness {
    shown: Shown,
    /// With when it was asked for.
    testimony: Option<(Testimony, Time)>,
}

pub(crate) struct Witnesses {
    /// A relay's own operator. Its relays go off and are cut off together, so they are no witnesses for each other.
    own_operator: Option<OperatorId>,
    /// How many of those it is in touch with, itself included.
    side: usize,
    /// How many of those have shown its lists.
    showing: usize,
    testimony_life: Time,
    cut_off: Time,
    upkeep_pause: Time,
    quorum: Quorum,
    by_slot: FxHashMap<Slot, Witness>,
    heard_at: Time,
    /// The start, or the end of the last cut.
    online_since: Time,
    vouched_until: Time,
    /// The last sign that the network may have split, after which the witnesses are asked again.
    doubted_at: Time,
    /// A relay has lost a witness or a vote, and has yet to ask again.
    has_lost_support: bool,
    /// An office's doubt is borne out: an honest relay has since said that it is unconfirmed.
    is_doubt_shared: bool,
    have_shown_lists: bool,
    is_published: bool,
}

impl Witnesses {
    pub(super) fn new(own: Option<Member>, roster: &Roster, tuning: &RelayTuning) -> Self {
        Self {
            own_operator: if let Some(Member::Relay(slot)) = own { Some(slot.operator) } else { None },
            side: 1,
            showing: 1,
            testimony_life: tuning.gossip.testimony_life,
            cut_off: tuning.cut_off(),
            upkeep_pause: tuning.upkeep_pause,
            quorum: Quorum::of(roster),
            by_slot: FxHashMap::default(),
            heard_at: Time::ZERO,
            online_since: Time::ZERO,
            vouched_until: Time::ZERO,
            doubted_at: Time::ZERO,
            has_lost_support: false,
            is_doubt_shared: false,
            have_shown_lists: false,
            is_published: false,
        }
    }

    pub fn confirm_rules(&self, now: Time) -> bool {
        // An office's thin link may hold answers up for long, so there only an answer ends the benefit of the doubt.
        let is_split = self.is_in_doubt()
            && if self.own_operator.is_some() {
                now >= self.doubted_at + self.upkeep_pause * 2
            } else {
                self.is_doubt_shared
            };
        now < self.vouched_until.min(self.heard_at + self.cut_off) && !is_split || is_planted(Bug::RulesNeedNoWitness)
    }

    fn is_in_doubt(&self) -> bool {
        self.vouched_until < self.doubted_at + self.testimony_life
    }

    /// Makes all testimony from before `now` need renewing. A jammer can cause that only once a round.
    fn doubt(&mut self, now: Time) -> bool {
        let is_due = !self.is_in_doubt() && now >= self.doubted_at + self.upkeep_pause;
        if is_due {
            (self.doubted_at, self.is_doubt_shared) = (now, false);
        }
        is_due
    }

    pub(super) fn review(&mut self, now: Time, has_lost_one: bool) {
        self.has_lost_support = (self.has_lost_support || has_lost_one) && !self.doubt(now);
    }

    pub(super) fn set_side(&mut self, roster: &Roster, relays: usize, showing: usize) {
        let before = self.own_votes();
        (self.side, self.showing) = (relays, showing);
        if self.own_votes() != before {
            self.has_lost_support |= self.own_votes() < before;
            self.count(roster);
        }
    }

    fn own_votes(&self) -> usize {
        self.own_operator.map_or(0, |own| self.quorum.votes_on_side(own, self.side))
    }

    /// The votes that a relay's side has of its own operator's, unless it has them all.
    pub fn own_votes_left(&self) -> Option<u16> {
        self.votes_unless_all(self.side)
    }

    /// The same, for the relays that have shown its lists.
    pub fn own_votes_showing(&self) -> Option<u16> {
        self.votes_unless_all(self.showing)
    }

    fn votes_unless_all(&self, relays: usize) -> Option<u16> {
        let votes = self.quorum.votes_on_side(self.own_operator?, relays);
        (votes < self.quorum.votes_of(self.own_operator?)).then_some(votes as u16)
    }

    /// With the votes that it last said its side has.
    fn voter(&self, slot: Slot) -> (OperatorId, usize) {
        let of_witness = || self.by_slot.get(&slot).map_or(usize::MAX, |witness| witness.shown.votes());
        (slot.operator, if self.is_witness(slot) { of_witness() } else { self.own_votes() })
    }

    /// Those that show this node's lists, each with the votes that it has seen them at. Who is in touch would not do,
    /// since a cut takes some seconds to notice, and "published" is final.
    fn showing_voters(&self, roster: &Roster) -> impl Iterator<Item = (Slot, usize)> {
        self.showing_lists(roster)
            .map(|slot| (slot, self.by_slot[&slot].shown.votes_showing.map_or(usize::MAX, usize::from)))
    }

    pub fn showing_with_all_votes(&self, roster: &Roster) -> impl Iterator<Item = Slot> {
        let has_all = |(slot, votes): &(Slot, usize)| *votes >= self.quorum.votes_of(slot.operator);
        self.showing_voters(roster).filter(has_all).map(|(slot, _)| slot)
    }

    pub fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    /// The rules are not confirmed, or soon will not be unless more relays are asked.
    pub fn want_renewal(&self, now: Time) -> bool {
        !self.confirm_rules(now) || self.is_in_doubt() || now + self.testimony_life / 3 >= self.vouched_until
    }

    pub fn has_just_vouched(&self, now: Time, slot: Slot) -> bool {
        let testimony = self.by_slot.get(&slot).and_then(|witness| witness.testimony);
        testimony.is_some_and(|(testimony, asked_at)| {
            testimony.is_confirmed
                && asked_at >= self.online_since.max(self.doubted_at)
                && now < asked_at + self.cut_off
        })
    }

    /// Whether more relays than there are jammers have shown this node's lists, since it was last handed an update.
    pub fn have_shown_lists(&self) -> bool {
        self.have_shown_lists
    }

    /// Whether a quorum has shown this office's lists, since it was last handed a change to them or a charter.
    pub fn is_published(&self) -> bool {
        self.is_published
    }

    fn showing_lists(&self, roster: &Roster) -> impl Iterator<Item = Slot> {
        self.by_slot.iter().filter(|(_, witness)| roster.has_same_lists(witness.shown.digest)).map(|(slot, _)| *slot)
    }

    pub fn digest_of(&self, slot: Slot) -> Option<u64> {
        Some(self.by_slot.get(&slot)?.shown.digest)
    }

    fn is_witness(&self, slot: Slot) -> bool {
        Some(slot.operator) != self.own_operator
    }

    /// For every frame and every new link.
    pub(super) fn hear(&mut self, now: Time, from: Member) {
        if matches!(from, Member::Relay(slot) if self.is_witness(slot)) {
            if now >= self.heard_at + self.cut_off {
                (self.online_since, self.vouched_until) = (now, Time::ZERO);
            }
            self.heard_at = now;
        }
    }

    /// For a pong. One that no ping asked for testifies to nothing.
    pub(super) fn note(
        &mut self,
        now: Time,
        roster: &Roster,
        slot: Slot,
        shown: Shown,
        said: Option<(Testimony, Time)>,
    ) {
        if self.is_witness(slot) {
            let witness = self.by_slot.entry(slot).or_default();
            self.has_lost_support |= witness.testimony.is_some() && shown.votes() < witness.shown.votes();
            (witness.shown, witness.testimony) = (shown, said.or(witness.testimony));
            let is_office = self.own_operator.is_none();
            if is_office && said.is_some_and(|(testimony, _)| !testimony.is_confirmed) {
                self.doubt(now);
            }
            // A busy office has hundreds of pongs a second.
            let is_unsure = self.is_in_doubt() || !self.have_shown_lists || is_office && !self.is_published;
            if now + self.testimony_life * 5 / 6 >= self.vouched_until || is_unsure {
                self.count(roster);
            }
        }
    }

    /// `was_handed_over` unless the update came by a link.
    pub(super) fn on_roster_changed(&mut self, roster: &Roster, signer: Signer, was_handed_over: bool) {
        if matches!(signer, Signer::Root | Signer::Operator(_)) {
            self.quorum = Quorum::of(roster);
        }
        self.have_shown_lists &= !was_handed_over;
        self.is_published &= !was_handed_over || matches!(signer, Signer::Office(_));
        self.count(roster);
    }

    /// Changes that came by a link leave the flag alone, or every office would ask a quorum after each.
    pub(super) fn recount_publication(&mut self, roster: &Roster) {
        self.is_published = false;
        self.count(roster);
    }

    fn count(&mut self, roster: &Roster) {
        let jammers = usize::from(roster.rules().policy.jammers);
        self.have_shown_lists = self.have_shown_lists || self.showing_lists(roster).count() > jammers;
        self.is_published = self.is_published
            || self.have_shown_lists
                && self.quorum.is_met_by(self.showing_voters(roster).map(|(slot, votes)| (slot.operator, votes)));

        let testimonies = || self.by_slot.iter().filter_map(|(slot, witness)| Some((*slot, witness.testimony?)));
        // Those that vouch, the last to be asked first.
        let mut vouching: Vec<_> = testimonies()
            .filter(|(_, (testimony, asked_at))| *asked_at >= self.online_since && roster.covers(testimony.edition))
            .map(|(slot, (testimony, asked_at))| (asked_at, slot, testimony.is_confirmed))
            .collect();
        vouching.sort_unstable_by(|a, b| b.cmp(a));
        let mut since = vouching.iter().filter(|(_, _, is_confirmed)| *is_confirmed).nth(jammers).map(|last| last.0);
        if let Some(own) = self.own_operator {
            // When all relays start together, none is confirmed. Then a relay needs the word of all that it asks, and
            // those are spread so that one which stayed up is among them, if many did. Any safe plan leaves that many.
            let all_asked = witnesses_asked(roster).min(roster.rules().policy.lanes_needed() - jammers);
            let lacks_quorum = |count: &usize| {
                let others = vouching[..*count].iter().map(|(_, slot, _)| self.voter(*slot));
                !self.quorum.is_met_by(others.chain(std::iter::repeat_n((own, usize::MAX), self.own_votes())))
            };
            let last_of_quorum = Vec::from_iter(1..=vouching.len()).partition_point(lacks_quorum);
            let asked_at = |place: usize| vouching.get(place).map(|(asked_at, ..)| *asked_at);
            since = since.max(asked_at(all_asked - 1)).min(asked_at(last_of_quorum));
        }
        self.vouched_until = since.map_or(Time::ZERO, |since| since + self.testimony_life);

        // One operator's relays are unconfirmed together whenever they come back.
        let is_doubter =
            |(testimony, asked_at): &(Testimony, Time)| !testimony.is_confirmed && *asked_at >= self.doubted_at;
        let doubters = tally(testimonies().filter(|(_, said)| is_doubter(said)).map(|(slot, _)| slot));
        self.is_doubt_shared = doubters.len() > 1 && doubters.values().sum::<usize>() > jammers;
    }
}
