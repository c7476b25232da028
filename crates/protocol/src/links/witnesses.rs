//! What relays have said of their rosters, and whether that confirms this node's own.
//!
//! A node's rules are confirmed while more relays than there are jammers have lately said that they hold no newer
//! charter or revocation. One of those is honest. A relay that claims a newer one only fails to count, so it can hold
//! nobody up: it must hand over the signed update.
//!
//! A relay also needs the word of a [`Quorum`], and a change is published once a quorum shows it. So where the network
//! splits between operators, the side that lacks a published change confirms nothing.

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

#[derive(Default)]
struct Witness {
    digest: u64,
    /// With when it was asked for.
    testimony: Option<(Testimony, Time)>,
}

pub(crate) struct Witnesses {
    /// A relay's own operator. Its relays go off and are cut off together, so they are no witnesses for each other.
    own_operator: Option<OperatorId>,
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
    /// An office's doubt is borne out: an honest relay has since said that it is unconfirmed.
    is_doubt_shared: bool,
    have_shown_lists: bool,
    is_published: bool,
}

impl Witnesses {
    pub(super) fn new(own: Option<Member>, roster: &Roster, tuning: &RelayTuning) -> Self {
        Self {
            own_operator: if let Some(Member::Relay(slot)) = own { Some(slot.operator) } else { None },
            testimony_life: tuning.gossip.testimony_life,
            cut_off: tuning.cut_off(),
            upkeep_pause: tuning.upkeep_pause,
            quorum: Quorum::of(roster),
            by_slot: FxHashMap::default(),
            heard_at: Time::ZERO,
            online_since: Time::ZERO,
            vouched_until: Time::ZERO,
            doubted_at: Time::ZERO,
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
    pub(super) fn doubt(&mut self, now: Time) -> bool {
        let is_due = !self.is_in_doubt() && now >= self.doubted_at + self.upkeep_pause;
        if is_due {
            (self.doubted_at, self.is_doubt_shared) = (now, false);
        }
        is_due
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

    pub fn showing_lists(&self, roster: &Roster) -> impl Iterator<Item = Slot> {
        self.by_slot.iter().filter(|(_, witness)| roster.has_same_lists(witness.digest)).map(|(slot, _)| *slot)
    }

    pub fn digest_of(&self, slot: Slot) -> Option<u64> {
        Some(self.by_slot.get(&slot)?.digest)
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
        digest: u64,
        said: Option<(Testimony, Time)>,
    ) {
        if self.is_witness(slot) {
            let witness = self.by_slot.entry(slot).or_default();
            (witness.digest, witness.testimony) = (digest, said.or(witness.testimony));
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
        self.is_published =
            self.is_published || self.have_shown_lists && self.quorum.is_met_by(tally(self.showing_lists(roster)));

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
                let others = tally(vouching[..*count].iter().map(|(_, slot, _)| *slot));
                !self.quorum.is_met_by(others.into_iter().chain([(own, usize::MAX)]))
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
