//! A relay: it forwards along the lane that the sender wrote, and spreads the roster.

mod dial_budget;
mod offices;
#[cfg(test)]
mod tests;
mod unsaved;

pub use offices::Served;

use crate::links::{LinkEvent, Links, backoff, jitter, witnesses_asked};
use crate::tuning::RelayTuning;
use crate::wire::{Body, Echo, Frame, MuteTarget, Note};
use crate::{LinkAction, LinkId, Machine, Notice, StartError, Time, UnsealedAction, Warning};
use dial_budget::{DialBudget, Purpose};
use offices::{NoRoute, Offices};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::electorate::Voters;
use splitmesh_roster::{AnchorTerm, Applied, Identity, Member, OfficeId, PublicKey, Roster, Update};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayStats {
    pub office_links: usize,
    pub relay_links: usize,
    pub forwarded_frames: u64,
    pub forwarded_bytes: u64,
    pub upkeep_bytes: u64,
    pub queued_bytes: usize,
    pub dropped_no_route: u64,
    pub dropped_muted: u64,
    pub dropped_malformed: u64,
    pub dropped_queue_full: u64,
    pub refused_links: u64,
}

/// How a relay stands with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStanding {
    /// Until then it confirms nothing to offices.
    pub rules_confirmed: bool,
    /// Without one, only the anchor can confirm them.
    pub has_quorum: bool,
    /// A quorum of the earlier voters has shown its roster's.
    pub voters_settled: bool,
    /// The others turn it away, or its own roster has dropped it.
    pub is_refused: bool,
}

#[derive(Default)]
struct Neighbour {
    /// Both ends may dial at once, so there is room for one link each way.
    dialled: Option<LinkId>,
    accepted: Option<LinkId>,
    failures: u32,
    /// The last dial, or loss of a link.
    tried_at: Time,
    pinged: Option<(LinkId, Time)>,
    /// That ping is one of the few in each round that look out for a cut.
    is_lookout: bool,
    answered_at: Time,
}

impl Neighbour {
    /// The newer is the less likely to be stale.
    fn link(&self) -> Option<LinkId> {
        self.dialled.max(self.accepted)
    }

    fn may_dial(&self, now: Time, first_pause: Time, longest_pause: Time) -> bool {
        let pause = backoff(first_pause, self.failures, longest_pause);
        self.link().is_none() && (self.failures == 0 || now >= self.tried_at + pause)
    }
}

pub struct Relay {
    slot: Slot,
    links: Links,
    offices: Offices,
    neighbours: BTreeMap<Slot, Neighbour>,
    neighbour_on: FxHashMap<LinkId, Slot>,
    dial_budget: DialBudget,
    /// What the last round wanted beyond the budget.
    unpaid_dials: Vec<Slot>,
    started_at: Time,
    next_upkeep: Time,
    /// What `advance` last returned, until it is given anything but a frame to forward.
    turn_due: Time,
    /// When it last had a link to another operator, or dialled a seed for want of one.
    met_others_at: Time,
    /// Since when its witnesses have been too few, or about to be.
    in_doubt_since: Option<Time>,
    /// Its start, or the last change to a list or the charter.
    lists_changed_at: Time,
    /// The roster's, at that time.
    digest: u64,
    /// Pings from before then have been answered or missed.
    missed_before: Time,
    /// One has closed its link since the last round.
    has_lost_a_witness: bool,
    rng: fastrand::Rng,
    stats: RelayStats,
}

impl Relay {
    pub fn new(identity: &Identity, roster: Roster, seed: u64, now: Time) -> Result<Self, StartError> {
        Self::with_tuning(identity, roster, seed, now, Arc::default())
    }

    /// For simulations, which shrink limits until they are reached.
    pub fn with_tuning(
        identity: &Identity,
        roster: Roster,
        seed: u64,
        now: Time,
        tuning: Arc<crate::Tuning>,
    ) -> Result<Self, StartError> {
        let Some(Member::Relay(slot)) = roster.member(&identity.public()) else {
            return Err(StartError::NotEnrolled("a relay"));
        };
        Ok(Self {
            slot,
            dial_budget: DialBudget::new(tuning.relay.dials.clone(), roster.rules().policy.jammers.into()),
            unpaid_dials: Vec::new(),
            digest: roster.digest(),
            links: Links::new(identity, roster, tuning),
            offices: Offices::default(),
            neighbours: BTreeMap::new(),
            neighbour_on: FxHashMap::default(),
            started_at: now,
            next_upkeep: now,
            turn_due: Time::ZERO,
            met_others_at: now,
            in_doubt_since: None,
            lists_changed_at: now,
            missed_before: now,
            has_lost_a_witness: false,
            rng: fastrand::Rng::with_seed(seed),
            stats: RelayStats::default(),
        })
    }

    /// What the wall clock reads at `now`, since the Unix epoch. Until it is set, offices get no time from this relay.
    pub fn set_wall_clock(&mut self, now: Time, clock: Duration) {
        self.links.wall_clock = Some((now, clock));
    }

    /// With this many links, each new one takes the place of a stranger's.
    pub fn limit_links(&mut self, sockets: usize) {
        self.links.most_links = sockets;
    }

    /// What [`Self::poll_served`] gave in earlier runs. Call before any link is up.
    pub fn restore_served(&mut self, served: impl IntoIterator<Item = (OfficeId, Served)>) {
        self.offices.last_served.extend(served);
    }

    /// To be saved, since an office whose store has gone back may have nobody else to tell it.
    pub fn poll_served(&mut self) -> Option<(OfficeId, Served)> {
        let office = self.offices.unsaved.pop_released()?;
        Some((office, self.offices.last_served[&office]))
    }

    /// Before a stop: [`Self::poll_served`] then also gives what could have waited.
    pub fn release_served(&mut self) {
        self.offices.unsaved.release_if_due(Time::MAX);
    }

    /// What [`Self::poll_voters`] last gave in an earlier run. Call before any link is up.
    pub fn restore_voters(&mut self, voters: Voters) {
        self.links.restore_voters(voters);
    }

    /// To be saved, since no roster says which voters were settled. An older save only makes the relay ask for more.
    pub fn poll_voters(&mut self) -> Option<Voters> {
        self.links.poll_voters()
    }

    /// What [`Self::poll_anchors`] last gave in an earlier run.
    pub fn restore_anchors(&mut self, terms: Vec<AnchorTerm>) {
        self.links.restore_anchors(terms);
    }

    /// To be saved, since a later roster may not show an anchor that still acts.
    pub fn poll_anchors(&mut self) -> Option<Vec<AnchorTerm>> {
        self.links.poll_anchors()
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn roster(&self) -> &Roster {
        self.links.roster()
    }

    pub fn standing(&self, now: Time) -> RelayStanding {
        RelayStanding {
            rules_confirmed: self.links.rules_are_confirmed(now),
            has_quorum: self.links.witnesses().confirm_rules(now),
            voters_settled: !self.links.witnesses().is_unsettled(),
            is_refused: self.links.is_refused(),
        }
    }

    pub fn stats(&self) -> RelayStats {
        let counters = &self.links.counters;
        RelayStats {
            office_links: self.offices.len(),
            relay_links: self.neighbour_on.len(),
            upkeep_bytes: counters.upkeep_bytes,
            queued_bytes: self.links.queued_bytes(),
            dropped_malformed: counters.malformed,
            dropped_queue_full: counters.overflowed,
            refused_links: counters.refused,
            ..self.stats.clone()
        }
    }

    pub fn submit_update(&mut self, now: Time, update: &Update) -> Result<Applied, splitmesh_roster::Error> {
        let applied = self.links.apply(now, update, None);
        self.handle_link_events(now);
        applied
    }

    fn on_member_frame(&mut self, now: Time, link: LinkId, member: Member, frame: Frame) {
        match (member, frame) {
            (Member::Office(from), Frame::Forward { to, via: None, body: Body::SEEK }) => {
                if let Err(NoRoute::NotLinked) = self.offices.route(now, from, None, to, Body::SEEK) {
                    self.forward(
                        now,
                        link,
                        from,
                        Ok(link),
                        &Frame::Deliver { from: to, via: None, body: Body::ABSENT },
                    );
                }
            }
            (Member::Office(from), Frame::AskServing(office)) => {
                if let Some(body) = self.offices.serving(office).map(Body::serving) {
                    self.forward(now, link, from, Ok(link), &Frame::Deliver { from: office, via: None, body: &body });
                }
            }
            // It goes back to the very member that sent it.
            (Member::Office(from), Frame::Forward { to, via: None, body: body @ [Echo::KIND, ..] }) if to == from => {
                self.forward(now, link, from, Ok(link), &Frame::Deliver { from, via: None, body });
            }
            (Member::Office(from), Frame::Forward { to, via, body }) => match via.or_else(|| self.planted_detour()) {
                None => self.deliver(now, link, from, None, to, body),
                Some(via) => {
                    let next = self.link_for_lane(now, via);
                    self.forward(now, link, from, next.ok_or(NoRoute::NotLinked), &Frame::Pass { from, to, body });
                }
            },
            (Member::Relay(first), Frame::Pass { from, to, body }) if self.roster().office(from).is_some() => {
                self.deliver(now, link, from, Some(first), to, body);
            }
            (Member::Office(office), hello @ Frame::Hello { .. }) => {
                self.offices.on_hello(now, &mut self.links, office, link, &hello);
                self.links.ask_anchor(now, office, link, false);
            }
            (Member::Office(office), frame @ Frame::Twin { .. }) => {
                self.offices.pass_to_twins(&mut self.links, office, link, &frame);
            }
            (Member::Office(office), Frame::Mute { target, seconds }) => {
                if self.offices.mute(&self.links, now, office, link, target, Time::from_secs(seconds.into())) {
                    self.links.drop_queued_on(link, |frame| is_muted_by(target, frame));
                }
            }
            (Member::Relay(slot), Frame::Pong { .. }) => {
                let neighbour = self.neighbours.entry(slot).or_default();
                if let Some((_, asked_at)) = neighbour.pinged.filter(|(pinged, _)| *pinged == link) {
                    self.dial_budget.on_answer(now, slot, now - asked_at);
                }
                (neighbour.pinged, neighbour.failures, neighbour.answered_at) = (None, 0, now);
                if slot.operator == self.slot.operator {
                    self.count_side(now);
                }
            }
            (_, Frame::Refused(_) | Frame::Pong { .. }) => {}
            _ => self.links.counters.malformed += 1,
        }
    }

    fn deliver(&mut self, now: Time, link: LinkId, from: OfficeId, via: Option<Slot>, to: OfficeId, body: &[u8]) {
        let next = self.offices.route(now, from, via, to, body);
        self.forward(now, link, from, next, &Frame::Deliver { from, via, body });
    }

    fn forward(&mut self, now: Time, link: LinkId, from: OfficeId, next: Result<LinkId, NoRoute>, frame: &Frame) {
        match next {
            Err(NoRoute::NotLinked) => self.stats.dropped_no_route += 1,
            Err(NoRoute::Muted) => self.stats.dropped_muted += 1,
            Ok(next) => {
                self.links.tell_time_if_stale(now, next);
                let frame = frame.encode();
                self.stats.forwarded_frames += 1;
                self.stats.forwarded_bytes += frame.len() as u64;
                self.links.send(next, (link, from), frame);
            }
        }
    }

    fn planted_detour(&self) -> Option<Slot> {
        let first = || self.roster().relays().map(|(slot, _)| slot).find(|slot| *slot != self.slot);
        is_planted(Bug::RelayReroutes).then(first).flatten()
    }

    /// The link to `slot`, dialling it if need be.
    fn link_for_lane(&mut self, now: Time, slot: Slot) -> Option<LinkId> {
        let link = |relay: &Self| relay.neighbours.get(&slot).and_then(Neighbour::link);
        link(self).or_else(|| {
            if self.may_dial(now, slot, self.links.tuning().upkeep_pause) && self.dial_budget.take(now, Purpose::Lane) {
                self.dial(now, slot);
            }
            link(self)
        })
    }

    fn may_dial(&self, now: Time, slot: Slot, longest_pause: Time) -> bool {
        let first_pause = self.links.link_tuning().retry.shortest;
        slot != self.slot
            && self.neighbours.get(&slot).is_none_or(|known| known.may_dial(now, first_pause, longest_pause))
            && self.roster().relay(slot).is_some()
    }

    fn dial(&mut self, now: Time, slot: Slot) {
        let Some(relay) = self.roster().relay(slot) else { return };
        let link = self.links.dial(now, relay.addresses().map(str::to_owned).collect());
        let neighbour = self.neighbours.entry(slot).or_default();
        (neighbour.dialled, neighbour.tried_at) = (Some(link), now);
        self.neighbour_on.insert(link, slot);
    }

    /// Dials as many as the budget allows of those that the last round wanted.
    fn dial_unpaid(&mut self, now: Time) {
        while let Some(&slot) = self.unpaid_dials.last() {
            if self.neighbours.get(&slot).and_then(Neighbour::link).is_none() {
                if !self.dial_budget.take(now, Purpose::Upkeep) {
                    return;
                }
                self.dial(now, slot);
            }
            self.unpaid_dials.pop();
        }
    }

    fn handle_link_events(&mut self, now: Time) {
        while let Some(event) = self.links.events.pop_front() {
            self.turn_due = Time::ZERO;
            match event {
                LinkEvent::Up(link, member) => {
                    self.on_up(now, link, member);
                    if matches!(member, Member::Relay(slot) if slot.operator == self.slot.operator) {
                        self.count_side(now);
                    }
                }
                LinkEvent::Down(link, member) => self.on_down(now, link, member),
                LinkEvent::RosterChanged(update, from) => {
                    if !self.roster().has_same_lists(self.digest) {
                        (self.lists_changed_at, self.digest) = (now, self.roster().digest());
                        self.count_side(now);
                        self.ask_anchors(now);
                        self.hurry_while_lists_are_unshown(now);
                    }
                    self.spread(update, from);
                }
            }
        }
    }

    fn on_up(&mut self, now: Time, link: LinkId, member: Member) {
        let replaced = match (self.neighbour_on.get(&link).copied(), member) {
            (Some(slot), _) if member != Member::Relay(slot) => {
                self.links.warn_sparingly(now, Warning::WrongRelay(slot));
                Some(link)
            }
            (Some(slot), _) => {
                // It has taken two round trips.
                self.dial_budget.on_answer(now, slot, self.links.timing(link).0 / 2);
                // A ping from before the handshake never left.
                self.neighbours.entry(slot).or_default().pinged.take_if(|(pinged, _)| *pinged == link);
                return self.ping(now, slot);
            }
            (None, Member::Office(office)) => {
                self.offices.on_up(&mut self.links, office, link);
                return self
                    .links
                    .take_early_hello(link)
                    .into_iter()
                    .for_each(|hello| self.on_frame(now, link, &hello));
            }
            // A seed may name this very relay.
            (None, Member::Relay(slot)) if slot == self.slot => Some(link),
            (None, Member::Relay(slot)) => {
                self.neighbour_on.insert(link, slot);
                self.neighbours.entry(slot).or_default().accepted.replace(link)
            }
        };
        if let Some(replaced) = replaced {
            self.links.close(replaced);
        }
    }

    fn on_down(&mut self, now: Time, link: LinkId, member: Option<Member>) {
        self.has_lost_a_witness |= matches!(member, Some(Member::Relay(slot)) if slot.operator != self.slot.operator);
        if let Some(neighbour) = self.neighbour_on.remove(&link).and_then(|slot| self.neighbours.get_mut(&slot)) {
            let was_dialled = neighbour.dialled.take_if(|dialled| *dialled == link).is_some();
            if was_dialled && member.is_none() && now < neighbour.tried_at + self.links.tuning().dials.prompt {
                self.dial_budget.refund();
            }
            neighbour.accepted.take_if(|accepted| *accepted == link);
            neighbour.pinged.take_if(|(pinged, _)| *pinged == link);
            (neighbour.failures, neighbour.tried_at) = (neighbour.failures + 1, now);
        } else if let Some(Member::Office(office)) = member {
            self.offices.on_down(&mut self.links, office, link);
        }
    }

    fn ping(&mut self, now: Time, slot: Slot) {
        if let Some(neighbour) = self.neighbours.get_mut(&slot)
            && let (Some(link), None) = (neighbour.link(), neighbour.pinged)
        {
            (neighbour.pinged, neighbour.is_lookout) = (Some((link, now)), false);
            self.links.ping(now, link);
        }
    }

    /// Pings the first few whose links are up. Only their silence is a sign of a cut. Any other that is silent just casts
    /// no vote: if that too had everybody asked again, one late pong in forty would keep the asking going.
    fn post_lookouts(&mut self, now: Time, unasked: &[(Slot, LinkId)], count: usize) {
        for (slot, _) in Vec::from_iter(unasked.iter().filter(|(_, link)| self.links.is_up(*link)).take(count)) {
            self.ping(now, *slot);
            self.neighbours.entry(*slot).or_default().is_lookout = true;
        }
    }

    /// Linked relays of this operator or of the others, in random order.
    fn linked(&mut self, own_operator: bool) -> Vec<(Slot, LinkId)> {
        let side = self.neighbours.iter().filter(|(slot, _)| (slot.operator == self.slot.operator) == own_operator);
        let mut linked: Vec<_> = side.filter_map(|(slot, neighbour)| Some((*slot, neighbour.link()?))).collect();
        self.rng.shuffle(&mut linked);
        linked
    }

    fn spread(&mut self, update: Box<Update>, from: Option<LinkId>) {
        let may_end_rules = update.may_end_rules();
        let (frame, fan_out) = (Frame::Update(update), self.links.tuning().fan_out);
        if may_end_rules {
            self.links.tell_offices(&frame, &mut self.rng);
        }
        for own_operator in [true, false] {
            for (_, link) in self.linked(own_operator).into_iter().filter(|(_, link)| Some(*link) != from).take(fan_out)
            {
                self.links.send_upkeep(link, &frame);
            }
        }
    }

    fn upkeep(&mut self, now: Time) {
        let &RelayTuning { upkeep_pause, timeout, .. } = self.links.tuning();
        self.next_upkeep = now + jitter(&mut self.rng, upkeep_pause);
        self.dial_budget.jammers = self.links.jammers();
        let pinged = self.neighbours.values().filter_map(|neighbour| neighbour.pinged);
        let silent: Vec<LinkId> = pinged.filter(|(_, at)| now >= *at + timeout).map(|(link, _)| link).collect();
        silent.into_iter().for_each(|link| self.links.close(link));
        // A cut must be noticed in time, so lateness excuses one round at most.
        let lateness = self.dial_budget.lateness(now).unwrap_or_default();
        let missed_before = now.saturating_sub(upkeep_pause / 2 + (lateness * 4).min(upkeep_pause));
        let newly_missed = self.missed_before..missed_before;
        self.missed_before = self.missed_before.max(missed_before);
        let is_missed = |own_operator: bool| {
            self.neighbours.iter().any(|(slot, neighbour)| {
                (slot.operator == self.slot.operator) == own_operator
                    && neighbour.is_lookout
                    && neighbour.pinged.is_some_and(|(_, at)| newly_missed.contains(&at))
            })
        };
        let (misses_own, misses_witness) = (is_missed(true), is_missed(false));
        let has_lost_a_witness = std::mem::take(&mut self.has_lost_a_witness) || misses_witness;
        self.keep_in_touch(now, misses_own || misses_witness);
        self.links.review_witnesses(now, has_lost_a_witness);
        self.ask_witnesses(now, lateness);
        // So that the first few are not all with one operator that is out.
        self.rng.shuffle(&mut self.unpaid_dials);
        // Lanes, which offices choose, could otherwise keep it from ever finding witnesses.
        if let Some(slot) = self.unpaid_dials.pop_if(|_| !self.links.rules_are_confirmed(now)) {
            self.dial(now, slot);
        }
        self.ask_anchors(now);
        self.dial_seed_if_alone(now);
    }

    /// Every relay in its roster may have been replaced. Whoever answers is then like a relay that has called.
    fn dial_seed_if_alone(&mut self, now: Time) {
        if self.neighbour_on.iter().any(|(link, slot)| slot.operator != self.slot.operator && self.links.is_up(*link)) {
            self.met_others_at = now;
        } else if now >= self.met_others_at + self.links.tuning().timeout {
            self.met_others_at = now;
            if let Some(seed) = self.rng.choice(Vec::from_iter(self.links.roster().seeds().map(str::to_owned))) {
                self.links.dial(now, vec![seed]);
            }
        }
    }

    /// It asks while its doubt is still young, so that mail does not pause when the quorum goes.
    fn ask_anchors(&mut self, now: Time) {
        let lacks_quorum = self.in_doubt_since.is_some_and(|since| now >= since + self.links.tuning().upkeep_pause / 4)
            || !self.links.witnesses().confirm_rules(now + self.links.tuning().upkeep_pause);
        for anchor in Vec::from_iter(self.roster().acting_anchors()) {
            self.offices.links_of(anchor).for_each(|link| self.links.ask_anchor(now, anchor, link, lacks_quorum));
        }
    }

    fn lacks_votes_showing(&self) -> bool {
        self.links.witnesses().seat().is_some_and(|seat| seat.lacks_votes(seat.lead_showing) || seat.is_new())
    }

    fn count_side(&mut self, now: Time) {
        let patience = self.links.tuning().upkeep_pause;
        let is_in_touch = |(slot, neighbour): &(&Slot, &Neighbour)| {
            slot.operator == self.slot.operator
                && [neighbour.dialled, neighbour.accepted].into_iter().flatten().any(|link| self.links.is_up(link))
                && neighbour.pinged.is_none_or(|(_, at)| now < at + patience)
        };
        self.links.set_side(self.neighbours.iter().filter(is_in_touch).map(|(slot, _)| slot.index).collect());
    }

    /// A publisher may be waiting for this relay's word.
    fn hurry_while_lists_are_unshown(&mut self, now: Time) {
        if self.lacks_votes_showing() || self.links.witnesses().is_unsettled() || self.links.anchor_may_lack_rules() {
            let pause = (now - self.lists_changed_at).max(self.links.link_tuning().retry.shortest);
            self.next_upkeep = self.next_upkeep.min(now + pause);
        }
    }

    /// Keeps links to all of its own operator's relays, which tell it what share of their votes is on its side of a cut.
    /// Most two-relay lanes use those links too, and should not wait for a handshake.
    fn keep_in_touch(&mut self, now: Time, may_be_cut: bool) {
        self.count_side(now);
        let mut linked = self.linked(true);
        linked.retain(|(slot, _)| self.neighbours[slot].pinged.is_none());
        if self.lacks_votes_showing() && !may_be_cut {
            let seat = self.links.witnesses().seat();
            let shows_lists =
                |slot: &Slot| seat.is_some_and(|seat| seat.has_sibling_shown_lists(self.roster(), slot.index));
            linked.sort_by_key(|(slot, _)| shows_lists(slot));
            linked.truncate(1 + linked.partition_point(|(slot, _)| !shows_lists(slot)));
        } else if !may_be_cut {
            linked.truncate(1);
        }
        self.hurry_while_lists_are_unshown(now);
        self.post_lookouts(now, &linked, 1);
        linked.into_iter().for_each(|(slot, _)| self.ping(now, slot));

        // The lower slot of a pair dials, unless this one has waited a round for that and lacks votes.
        let own = self.slot;
        let lacks_votes = self.links.witnesses().seat().is_some_and(|seat| seat.lacks_votes(seat.lead));
        let (first, longest_pause) = if lacks_votes && !self.may_yet_be_dialled(now) {
            (0, self.links.tuning().upkeep_pause)
        } else {
            (own.index + 1, self.links.link_tuning().retry.longest)
        };
        let slots = self.roster().rules().operators.get(&own.operator).map_or(0, |operator| operator.slots);
        let siblings = (first..slots).map(|index| Slot { index, ..own });
        self.unpaid_dials = siblings.filter(|slot| self.may_dial(now, *slot, longest_pause)).collect();
    }

    /// When an operator's relays start together, the dials of the lower slots take about as long as its own.
    fn may_yet_be_dialled(&self, now: Time) -> bool {
        self.neighbours.is_empty()
            || now < self.started_at + self.links.tuning().upkeep_pause / 2 && self.links.has_handshakes_under_way()
    }

    /// Leaves out those whose next pong could count for no more than their last, and operators whose votes are all cast.
    fn keep_those_whose_word_is_lacking(&self, now: Time, linked: &mut Vec<(Slot, LinkId)>) {
        let witnesses = self.links.witnesses();
        let has_voted = |slot: &Slot| witnesses.has_just_vouched(now, *slot) && witnesses.may_vote(*slot);
        let voted = Vec::from_iter(witnesses.showing_with_all_votes(self.roster()).filter(has_voted));
        let (uncast, are_few) = (witnesses.quorum().uncast(voted.iter().copied()), voted.len() <= self.links.jammers());
        linked.retain(|(slot, _)| !voted.contains(slot) && (are_few || uncast.contains_key(&slot.operator)));
    }

    /// Keeps links to enough relays of other operators, and pings the two that testified longest ago. In doubt it also
    /// pings those whose word it lacks.
    fn ask_witnesses(&mut self, now: Time, lateness: Time) {
        let (upkeep_pause, retry) = (self.links.tuning().upkeep_pause, self.links.link_tuning().retry);
        let is_in_doubt = self.links.witnesses().want_renewal(now);
        self.in_doubt_since = is_in_doubt.then(|| self.in_doubt_since.unwrap_or(now));
        let doubted_for = self.in_doubt_since.map(|since| now - since);
        // Every relay comes to doubt at once when an operator restarts, and one witness for each vote mostly ends that.
        let asks_voters_only = doubted_for == Some(Time::ZERO) && self.links.witnesses().confirm_rules(now);
        if let Some(lasted) = doubted_for {
            let least = if asks_voters_only { self.links.tuning().dials.prompt } else { retry.shortest };
            self.next_upkeep = self.next_upkeep.min(now + lasted.max(least + lateness * 2));
        }
        let mut linked = self.linked(false);
        let jammers = self.links.jammers();
        let wanted = match doubted_for {
            // When all start together, as many again dial this one.
            Some(Time::ZERO) | None => jammers + 2,
            // Doubt that lasts may mean that jammers are among them.
            Some(lasted) if lasted >= upkeep_pause => witnesses_asked(self.roster()) + jammers,
            Some(_) => witnesses_asked(self.roster()),
        };
        let missing = wanted.saturating_sub(linked.len());
        // Where doubt lasts, a link that brings no answer casts no vote. While all are late, a new one would be too.
        let unanswered_since = self
            .in_doubt_since
            .filter(|since| now >= *since + upkeep_pause)
            .map(|_| now.saturating_sub(upkeep_pause / 2 + lateness * 4));
        let may_vote = |slot: &Slot| {
            self.links.witnesses().may_vote(*slot)
                && unanswered_since.zip(self.neighbours[slot].pinged).is_none_or(|(since, (_, at))| at > since)
        };
        let mut uncast = self.links.witnesses().quorum().uncast(linked.iter().map(|(slot, _)| *slot).filter(may_vote));

        linked.retain(|(slot, _)| self.neighbours[slot].pinged.is_none());
        if asks_voters_only {
            let mut votes = self.links.witnesses().quorum().uncast([]);
            linked.retain(|(slot, _)| take_vote(&mut votes, *slot));
        }
        linked.sort_by_key(|(slot, _)| self.neighbours[slot].answered_at);
        self.post_lookouts(now, &linked, 2);
        match (self.links.witnesses().is_unsettled(), is_in_doubt) {
            (true, _) => {}
            (false, true) => self.keep_those_whose_word_is_lacking(now, &mut linked),
            (false, false) => linked.truncate(2),
        }
        linked.into_iter().for_each(|(slot, _)| self.ping(now, slot));

        uncast.remove(&self.slot.operator);
        if missing > 0 || !uncast.is_empty() {
            let longest = if is_in_doubt { upkeep_pause } else { retry.longest };
            let may_dial = |slot: &Slot| slot.operator != self.slot.operator && self.may_dial(now, *slot, longest);
            let mut unlinked: Vec<Slot> = self.links.roster().relays().map(|(slot, _)| slot).filter(may_dial).collect();
            self.rng.shuffle(&mut unlinked);
            let (voters, others): (Vec<_>, Vec<_>) =
                unlinked.into_iter().partition(|slot| take_vote(&mut uncast, *slot));
            let count =
                if doubted_for == Some(Time::ZERO) { missing.max(voters.len() / 2) } else { missing.max(voters.len()) };
            self.unpaid_dials.extend(voters.into_iter().chain(others).take(count));
        }
    }
}

/// Whether the slot's operator had a vote left.
fn take_vote(votes: &mut BTreeMap<OperatorId, usize>, slot: Slot) -> bool {
    votes.get_mut(&slot.operator).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
}

fn is_muted_by(target: MuteTarget, frame: &Frame) -> bool {
    matches!(*frame, Frame::Deliver { from, via, body } if MuteTarget::covering(from, via, body).any(|each| each == target))
}

impl Machine for Relay {
    fn on_incoming(&mut self, now: Time) -> Option<LinkId> {
        Some(self.links.accept(now))
    }

    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        self.links.on_connected(now, link, key);
        self.handle_link_events(now);
    }

    fn on_other_version(&mut self, now: Time, key: PublicKey) {
        self.links.on_other_version(now, key);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        let taken = self.links.on_frame(now, link, frame);
        if !matches!(taken, Some((_, Frame::Forward { .. } | Frame::Pass { .. } | Frame::AskServing(_)))) {
            self.turn_due = Time::ZERO;
        }
        if let Some((member, frame)) = taken {
            self.on_member_frame(now, link, member, frame);
        }
        self.handle_link_events(now);
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.links.on_closed(link);
        self.handle_link_events(now);
    }

    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        self.links.on_pressure(now, link, blocked);
    }

    fn advance(&mut self, now: Time) -> Time {
        if now >= self.next_upkeep {
            self.upkeep(now);
        }
        self.dial_unpaid(now);
        let links_due = self.links.advance(now);
        let unfinished = !self.links.events.is_empty();
        self.handle_link_events(now);
        let save_due = self.offices.unsaved.release_if_due(now);
        self.turn_due = if unfinished { now } else { links_due.min(self.next_upkeep).min(save_due) };
        self.turn_due
    }

    fn turn_due(&self) -> Time {
        // Unpaid dials have no timer, and are tried in every turn.
        if self.unpaid_dials.is_empty() { self.turn_due.min(self.links.due()) } else { Time::ZERO }
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        self.links.actions.pop_front().map(UnsealedAction::seal)
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        self.links.notices.pop_front()
    }
}
