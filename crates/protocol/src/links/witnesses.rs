//! What relays have said of their rosters, and whether that confirms this node's own.
//!
//! A node's rules are confirmed while more relays than there are jammers have lately said that they hold no newer
//! charter or revocation. One of those is honest. A relay that claims a newer one only fails to count, so it can hold
//! nobody up: it must hand over the signed update.
//!
//! A relay also needs the word of a [`Quorum`] or of [the anchor](super::anchors), and a change is published once both
//! show it. So where the network splits, the side that lacks a published change confirms nothing.

use super::noted::NotedAnchors;
use super::seat::Seat;
use crate::Time;
use crate::tuning::RelayTuning;
use crate::wire::Caveats;
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::electorate::Voters;
use splitmesh_roster::quorum::{Lead, Quorum, UNOPPOSED, tally};
use splitmesh_roster::{Edition, Member, Roster, Signer};
use std::collections::BTreeSet;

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

/// Why those that refuse a closing may have to prevail.
#[derive(Clone, Copy)]
pub(super) enum Refusers {
    LeaveNoQuorum,
    /// An honest one of them was, without the closing, when it was asked at this time or later.
    WereConfirmed(Time),
}

/// What every pong tells.
#[derive(Clone, Copy, Default)]
pub(super) struct Shown {
    pub digest: u64,
    pub lead: Lead,
    pub lead_showing: Lead,
    pub caveats: Caveats,
}

#[derive(Default)]
struct Witness {
    shown: Shown,
    /// With when it was asked for.
    testimony: Option<(Testimony, Time)>,
    /// It has shown lists in which the newest anchor acts. Until then, it has no reason to call that one away.
    knows_anchor: bool,
}

pub(crate) struct Witnesses {
    own: Option<Member>,
    /// A relay's. Those of one operator go off and are cut off together, so they are no witnesses for each other.
    seat: Option<Seat>,
    testimony_life: Time,
    cut_off: Time,
    upkeep_pause: Time,
    /// Of the roster alone.
    quorum: Quorum,
    /// The roster's, when it last changed.
    digest: u64,
    /// Whether this office is the named anchor, and whether it acts as one.
    duty: [bool; 2],
    pub anchors: NotedAnchors,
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
    has_quorum_shown_lists: bool,
    is_published: bool,
}

fn duty_of(own: Option<Member>, roster: &Roster) -> [bool; 2] {
    let is_own = |id| own == Some(Member::Office(id));
    [roster.named_anchors().any(is_own), roster.acting_anchors().any(is_own)]
}

impl Witnesses {
    pub(super) fn new(own: Option<Member>, roster: &Roster, tuning: &RelayTuning) -> Self {
        Self {
            own,
            seat: if let Some(Member::Relay(slot)) = own { Some(Seat::new(slot, roster, None)) } else { None },
            digest: roster.digest(),
            duty: duty_of(own, roster),
            anchors: NotedAnchors::of(roster),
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
            has_quorum_shown_lists: false,
            is_published: false,
        }
    }

    pub fn confirm_rules(&self, now: Time) -> bool {
        // An office's thin link may hold answers up for long, so there only an answer ends the benefit of the doubt.
        // It takes a pause too, in which to find the relays that the anchor confirms.
        let has_lasted = |pauses| now >= self.doubted_at + self.upkeep_pause * pauses;
        let is_split = self.is_in_doubt()
            && if self.seat.is_some() { has_lasted(2) } else { self.is_doubt_shared && has_lasted(1) };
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

    pub(super) fn review(&mut self, now: Time, roster: &Roster, has_lost_one: bool) {
        if self.settle_voters(roster) {
            self.count(roster);
        }
        self.has_lost_support = (self.has_lost_support || has_lost_one) && !self.doubt(now);
    }

    pub fn seat(&self) -> Option<&Seat> {
        self.seat.as_ref()
    }

    pub(super) fn restore_voters(&mut self, roster: &Roster, voters: Voters) {
        self.seat = self.seat.take().map(|seat| Seat::new(seat.slot, roster, Some(voters)));
    }

    pub(super) fn poll_voters(&mut self) -> Option<Voters> {
        self.seat.as_mut()?.poll_voters()
    }

    pub fn is_unsettled(&self) -> bool {
        self.seat().is_some_and(|seat| !seat.is_settled())
    }

    /// Returns whether they have just been settled.
    fn settle_voters(&mut self, roster: &Roster) -> bool {
        let Some(seat) = self.seat.as_mut().filter(|seat| !seat.is_settled()) else { return false };
        let witnesses = Vec::from_iter(self.by_slot.iter().map(|(slot, witness)| (*slot, witness.shown)));
        seat.settle_if_shown(roster, &witnesses);
        seat.is_settled()
    }

    pub(super) fn set_side(&mut self, roster: &Roster, in_touch: BTreeSet<u16>) {
        let Some(seat) = &mut self.seat else { return };
        let before = seat.votes();
        seat.set_side(roster, in_touch);
        self.has_lost_support |= seat.votes() < before;
        if seat.votes() != before || !seat.is_settled() {
            self.count(roster);
        }
    }

    /// False for a witness whose last pong could not count, since it is too new.
    pub fn may_vote(&self, slot: Slot) -> bool {
        self.seat().zip(self.by_slot.get(&slot)).is_none_or(|(seat, it)| seat.believes(slot, it.shown, it.shown.lead))
    }

    /// There are too few relays for a safe plan.
    pub fn is_young(&self, roster: &Roster) -> bool {
        self.quorum.relays_outside_largest() < roster.rules().policy.lanes_needed()
    }

    /// Those that show this node's lists, and have settled their voters.
    fn showing_voters(&self, roster: &Roster) -> impl Iterator<Item = (Slot, Shown)> {
        self.showing_lists(roster).filter(|(_, it)| !it.caveats.is_unsettled)
    }

    /// Those that need not be asked again whether this node's lists are published.
    pub fn showing_with_all_votes(&self, roster: &Roster) -> impl Iterator<Item = Slot> {
        self.showing_voters(roster)
            .filter(move |(slot, shown)| {
                self.quorum.has_all_votes(slot.operator, shown.lead_showing) && !shown.caveats.anchor_may_lack_rules
            })
            .map(|(slot, _)| slot)
    }

    pub fn quorum(&self) -> &Quorum {
        self.seat().map_or(&self.quorum, Seat::quorum)
    }

    /// The rules are not confirmed, or soon will not be unless more relays are asked.
    pub fn want_renewal(&self, now: Time) -> bool {
        self.lapse_within(now, self.testimony_life / 3)
    }

    pub fn lapse_within(&self, now: Time, notice: Time) -> bool {
        !self.confirm_rules(now) || self.is_in_doubt() || now + notice >= self.vouched_until
    }

    pub fn was_unconfirmed(&self, slot: Slot) -> bool {
        self.by_slot.get(&slot).and_then(|witness| witness.testimony).is_some_and(|(said, _)| !said.is_confirmed)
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

    /// Whether a quorum has shown this office's lists, since it was last handed a change to them or a charter, and
    /// since its duty as the anchor last changed.
    pub fn has_quorum_shown_lists(&self) -> bool {
        self.has_quorum_shown_lists
    }

    /// Whether every acting anchor has then shown their rules too.
    pub fn is_published(&self) -> bool {
        self.is_published
    }

    fn showing_lists(&self, roster: &Roster) -> impl Iterator<Item = (Slot, Shown)> {
        self.by_slot
            .iter()
            .map(|(slot, witness)| (*slot, witness.shown))
            .filter(|(_, it)| roster.has_same_lists(it.digest))
    }

    pub fn say_anchor_vouches(&self, roster: &Roster) -> bool {
        roster.acting_anchors().next().is_some() && self.say_lately(roster, |caveats| !caveats.is_anchor_away)
    }

    /// When the relay was last asked, and whether it then heard the anchor.
    pub fn word_on_anchor(&self, slot: Slot) -> Option<(Time, bool)> {
        let witness = self.by_slot.get(&slot).filter(|it| it.knows_anchor)?;
        Some((witness.testimony?.1, !witness.shown.caveats.is_anchor_away))
    }

    pub fn say_voters_are_unsettled(&self, roster: &Roster) -> bool {
        !self.is_young(roster) && self.say_lately(roster, |caveats| caveats.is_unsettled)
    }

    /// Whether the roster's relays make no quorum, however many of them are up.
    pub fn say_voters_are_lost(&self, roster: &Roster) -> bool {
        self.say_lately(roster, |caveats| caveats.is_stranded)
            && !self.say_lately(roster, |caveats| !caveats.is_stranded)
    }

    pub(super) fn refusers_of_closing(&self, now: Time, roster: &Roster) -> Option<Refusers> {
        let is_fresh = |(said, asked_at): &(Testimony, Time)| {
            said.edition.charter == roster.charter().version && now < *asked_at + self.testimony_life
        };
        let saying = |refuses: bool| {
            let agreeing = self.by_slot.iter().filter(move |(_, it)| it.shown.caveats.refuses_closing == refuses);
            agreeing.filter_map(|(slot, it)| Some((*slot, it.testimony.filter(is_fresh)?)))
        };
        let [refusers, others] = [true, false].map(|refuses| tally(saying(refuses).map(|(slot, _)| slot)));
        let votes_left = self.quorum.uncast([]).into_iter().flat_map(|(operator, votes)| {
            let [refusers, others] = [&refusers, &others].map(|it| it.get(&operator).copied().unwrap_or(0));
            std::iter::repeat_n((operator, UNOPPOSED), votes.saturating_sub(refusers).max(others))
        });
        let jammers = usize::from(roster.rules().policy.jammers);
        if saying(true).count() > jammers && !self.quorum.is_met_by(votes_left) {
            return Some(Refusers::LeaveNoQuorum);
        }
        let mut confirmed = Vec::from_iter(saying(true).filter_map(|(_, (said, at))| said.is_confirmed.then_some(at)));
        confirmed.sort_unstable();
        confirmed.into_iter().nth_back(jammers).map(Refusers::WereConfirmed)
    }

    pub fn await_first_voters(&self, roster: &Roster) -> bool {
        roster.awaits_first_voters() && self.say_lately(roster, |caveats| caveats.is_new)
    }

    /// Whether more than the jammers do, among the last few to be asked. It serves only to tell people.
    fn say_lately(&self, roster: &Roster, says: impl Fn(Caveats) -> bool) -> bool {
        let jammers = usize::from(roster.rules().policy.jammers);
        let mut words =
            Vec::from_iter(self.by_slot.values().filter_map(|it| Some((it.testimony?.1, says(it.shown.caveats)))));
        words.sort_unstable();
        words.iter().rev().take(2 * witnesses_asked(roster)).filter(|(_, says)| *says).count() > jammers
    }

    /// Those that have shown this node's lists when asked at `since` or later.
    pub fn showing_lists_since(&self, roster: &Roster, since: Time) -> BTreeSet<Slot> {
        let is_fresh = |slot: &Slot| self.by_slot[slot].testimony.is_some_and(|(_, asked_at)| asked_at >= since);
        self.showing_lists(roster).map(|(slot, _)| slot).filter(is_fresh).collect()
    }

    /// How many knew no newer rules when asked at `since` or later.
    pub fn vouching_since(&self, roster: &Roster, since: Time) -> usize {
        let testimonies = self.by_slot.values().filter_map(|witness| witness.testimony);
        testimonies.filter(|(said, asked_at)| *asked_at >= since && roster.covers(said.edition)).count()
    }

    pub fn digest_of(&self, slot: Slot) -> Option<u64> {
        Some(self.by_slot.get(&slot)?.shown.digest)
    }

    fn is_witness(&self, slot: Slot) -> bool {
        self.seat().is_none_or(|seat| seat.slot.operator != slot.operator)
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
            let votes = |shown: Shown| self.quorum.votes_on_side(slot.operator, shown.lead);
            self.has_lost_support |=
                witness.testimony.is_some() && shown.lead < witness.shown.lead && votes(shown) < votes(witness.shown);
            (witness.shown, witness.testimony) = (shown, said.or(witness.testimony));
            witness.knows_anchor |= !self.anchors.terms().is_empty() && roster.has_same_lists(shown.digest);
            let is_office = self.seat.is_none();
            if is_office && said.is_some_and(|(testimony, _)| !testimony.is_confirmed) {
                self.doubt(now);
            }
            // A busy office has hundreds of pongs a second.
            let is_unsure =
                self.is_in_doubt() || !self.have_shown_lists || is_office && !self.is_published || self.is_unsettled();
            if now + self.testimony_life * 5 / 6 >= self.vouched_until || is_unsure {
                self.count(roster);
            }
        } else if let Some(seat) = &mut self.seat {
            seat.note_sibling(slot.index, shown);
        }
    }

    /// For a beat, which says the last pong again.
    pub(super) fn renew(&mut self, now: Time, roster: &Roster, slot: Slot, new_digest: Option<u64>, true_at: Time) {
        if let Some(&Witness { shown, testimony: Some((said, at)), .. }) = self.by_slot.get(&slot) {
            let shown = Shown { digest: new_digest.unwrap_or(shown.digest), ..shown };
            self.note(now, roster, slot, shown, Some((said, at.max(true_at))));
        }
    }

    /// `was_handed_over` unless the update came by a link.
    pub(super) fn on_roster_changed(&mut self, roster: &Roster, signer: Signer, was_handed_over: bool) {
        if matches!(signer, Signer::Root | Signer::Operator(_)) {
            self.quorum = Quorum::of(roster);
        }
        if roster.acting_terms().any(|term| !self.anchors.terms().contains(&term)) {
            self.by_slot.values_mut().for_each(|witness| witness.knows_anchor = false);
        }
        self.anchors.follow(roster, []);
        self.have_shown_lists &= !was_handed_over;
        if !roster.has_same_lists(std::mem::replace(&mut self.digest, roster.digest())) {
            self.seat.iter_mut().for_each(|seat| seat.follow(roster, signer));
            let duty = duty_of(self.own, roster);
            if std::mem::replace(&mut self.duty, duty) != duty || was_handed_over {
                (self.has_quorum_shown_lists, self.is_published) = (false, false);
            }
        }
        self.count(roster);
    }

    /// Changes that came by a link leave the flag alone, or every office would ask a quorum after each.
    pub(super) fn recount_publication(&mut self, roster: &Roster) {
        (self.has_quorum_shown_lists, self.is_published) = (false, false);
        self.count(roster);
    }

    /// It goes by the leads that relays have seen these lists at. Who is in touch would not do, since a cut takes some
    /// seconds to notice, and "published" is final.
    fn is_shown_by(&self, quorum: &Quorum, roster: &Roster, counts: fn(Caveats) -> bool) -> bool {
        let voters = || self.showing_voters(roster).filter(|(_, shown)| counts(shown.caveats));
        voters().count() > roster.rules().policy.jammers.into()
            && quorum.is_met_by(voters().map(|(slot, it)| (slot.operator, it.lead_showing)))
    }

    /// For a roster with the same relays as this node's.
    pub(super) fn does_quorum_show(&self, roster: &Roster) -> bool {
        self.is_shown_by(&self.quorum, roster, |_| true)
    }

    fn count_publication(&mut self, roster: &Roster) {
        let is_shown = |counts| self.is_shown_by(&self.quorum, roster, counts);
        // A whole quorum must have seen the rules at the anchor. One of those then tells it, if it starts on an old disk.
        let is_published =
            is_shown(|caveats| !caveats.anchor_may_lack_rules || is_planted(Bug::PublishedWithoutAnchor))
                && self.anchors.unlisted().is_empty();
        (self.has_quorum_shown_lists, self.is_published) =
            (self.has_quorum_shown_lists || is_shown(|_| true), is_published);
    }

    fn count(&mut self, roster: &Roster) {
        let jammers = usize::from(roster.rules().policy.jammers);
        self.have_shown_lists = self.have_shown_lists || self.showing_lists(roster).count() > jammers;
        self.settle_voters(roster);
        if self.seat.is_none() && !self.is_published {
            self.count_publication(roster);
        }

        let testimonies = || self.by_slot.iter().filter_map(|(slot, witness)| Some((*slot, witness.testimony?)));
        // Those that vouch, the last to be asked first.
        let mut vouching: Vec<_> = testimonies()
            .filter(|(_, (testimony, asked_at))| *asked_at >= self.online_since && roster.covers(testimony.edition))
            .map(|(slot, (testimony, asked_at))| (asked_at, slot, testimony.is_confirmed))
            .collect();
        vouching.sort_unstable_by(|a, b| b.cmp(a));
        let mut since = vouching.iter().filter(|(_, _, is_confirmed)| *is_confirmed).nth(jammers).map(|last| last.0);
        if let Some(seat) = &self.seat {
            // When all relays start together, none is confirmed. Then a relay needs the word of all that it asks, and
            // those are spread so that one which stayed up is among them, if many did. Any safe plan leaves that many.
            let all_asked = witnesses_asked(roster).min(roster.rules().policy.lanes_needed() - jammers);
            let lacks_quorum = |count: &usize| {
                let others = vouching[..*count].iter().filter(|(_, slot, _)| self.may_vote(*slot));
                let others = others.map(|(_, slot, _)| (slot.operator, self.by_slot[slot].shown.lead));
                seat.is_new() || !seat.quorum().is_met_by(others.chain(seat.claims(seat.lead)))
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
