//! What relays have said of their rosters, and whether that confirms this node's own.
//!
//! A node's rules are confirmed while more relays than there are jammers have lately said that they hold no newer
//! charter or revocation. One of those is honest. A relay that claims a newer one only fails to count, so it can hold
//! nobody up: it must hand over the signed update.

use crate::Time;
use crate::tuning::RelayTuning;
use rustc_hash::FxHashMap;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{Edition, Member, Roster};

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
    by_slot: FxHashMap<Slot, Witness>,
    heard_at: Time,
    /// The start, or the end of the last cut.
    online_since: Time,
    vouched_until: Time,
    have_shown_lists: bool,
}

impl Witnesses {
    pub(super) fn new(own: Option<Member>, tuning: &RelayTuning) -> Self {
        Self {
            own_operator: if let Some(Member::Relay(slot)) = own { Some(slot.operator) } else { None },
            testimony_life: tuning.gossip.testimony_life,
            cut_off: tuning.cut_off(),
            by_slot: FxHashMap::default(),
            heard_at: Time::ZERO,
            online_since: Time::ZERO,
            vouched_until: Time::ZERO,
            have_shown_lists: false,
        }
    }

    pub fn confirm_rules(&self, now: Time) -> bool {
        now < self.vouched_until.min(self.heard_at + self.cut_off) || is_planted(Bug::RulesNeedNoWitness)
    }

    /// The rules are not confirmed, or soon will not be unless more relays are asked.
    pub fn want_renewal(&self, now: Time) -> bool {
        !self.confirm_rules(now) || now + self.testimony_life / 3 >= self.vouched_until
    }

    pub fn has_just_vouched(&self, now: Time, slot: Slot) -> bool {
        let testimony = self.by_slot.get(&slot).and_then(|witness| witness.testimony);
        testimony.is_some_and(|(testimony, asked_at)| {
            testimony.is_confirmed && asked_at >= self.online_since && now < asked_at + self.cut_off
        })
    }

    /// Whether more relays than there are jammers have shown this node's lists, since it was last handed an update.
    pub fn have_shown_lists(&self) -> bool {
        self.have_shown_lists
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
            // A busy office has hundreds of pongs a second.
            if now + self.testimony_life * 5 / 6 >= self.vouched_until || !self.have_shown_lists {
                self.count(roster);
            }
        }
    }

    /// `was_handed_over` unless the update came by a link.
    pub(super) fn on_roster_changed(&mut self, roster: &Roster, was_handed_over: bool) {
        self.have_shown_lists &= !was_handed_over;
        self.count(roster);
    }

    fn count(&mut self, roster: &Roster) {
        let jammers = usize::from(roster.rules().policy.jammers);
        self.have_shown_lists = self.have_shown_lists
            || self.by_slot.values().filter(|witness| roster.has_same_lists(witness.digest)).count() > jammers;

        // When the last of the `count` newest testimonies was asked for.
        let asked_at = |count: usize, takes_unconfirmed: bool| {
            let testimonies = self.by_slot.values().filter_map(|witness| witness.testimony);
            let vouches = |(testimony, asked_at): &(Testimony, Time)| {
                (testimony.is_confirmed || takes_unconfirmed)
                    && *asked_at >= self.online_since
                    && roster.covers(testimony.edition)
            };
            let mut times: Vec<Time> = testimonies.filter(vouches).map(|(_, asked_at)| asked_at).collect();
            times.len().checked_sub(count).map(|spare| *times.select_nth_unstable(spare).1)
        };
        // When all relays start together, none is confirmed. Then a relay needs the word of all that it asks, and
        // those are spread so that one which stayed up is among them, if many did. Any safe plan leaves that many.
        let honest_in_a_plan = roster.rules().policy.lanes_needed() - jammers;
        let all_asked = self.own_operator.and_then(|_| asked_at(witnesses_asked(roster).min(honest_in_a_plan), true));
        let until = asked_at(jammers + 1, false).max(all_asked).map(|at| at + self.testimony_life);
        self.vouched_until = until.unwrap_or_default();
    }
}
