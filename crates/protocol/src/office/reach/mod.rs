//! An office's links to relays: which it wants, which are alive, and how far away they are.

mod dialling;
mod fleet;
mod liveness;

pub use fleet::quota as links_per_operator;
pub(super) use fleet::{Fleet, find_end, site_number};

use super::status::OperatorStatus;
use crate::links::{Links, backoff, jitter};
use crate::wire::{Frame, LinkReport, Refusal};
use crate::{LinkId, Time, Warning};
use rustc_hash::FxHashMap;
use splitmesh_flow::{End, OperatorId, Slot};
use splitmesh_roster::{Member, OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Until the relay's first pong shows that it has let us in.
    Dialling(LinkId),
    Live(LinkId),
    /// A ping has gone unanswered. Any frame revives it.
    Silent(LinkId),
    Down,
}

struct Tie {
    state: State,
    since: Time,
    /// When it was last one of the links that the office wants.
    wanted_at: Time,
    heard_at: Time,
    pinged_at: Option<Time>,
    round_trip: Option<Time>,
    failures: u32,
}

impl Tie {
    fn link(&self) -> Option<LinkId> {
        match self.state {
            State::Dialling(link) | State::Live(link) | State::Silent(link) => Some(link),
            State::Down => None,
        }
    }
}

#[derive(Default)]
struct OperatorTies {
    ranked: Vec<u16>,
    live: usize,
    /// Since it last had a live link.
    failures: u32,
    dialled_at: Time,
    lost_at: Time,
    bad_frames: u64,
}

/// What has changed since the last look.
#[derive(Default)]
pub(super) struct Changes {
    pub links: bool,
    pub lost_operator: bool,
    /// After a start, or after being cut off.
    pub back_online: bool,
}

pub(super) struct Reach {
    office: OfficeId,
    site: u16,
    standing_links: Option<u16>,
    fleet: Fleet,
    operators: BTreeMap<OperatorId, OperatorTies>,
    ties: FxHashMap<Slot, Tie>,
    slot_on: FxHashMap<LinkId, Slot>,
    /// Links wanted for repairs, by the peer that they are for.
    demanded: BTreeMap<OfficeId, (Vec<Slot>, Time)>,
    /// The slots that each peer has asked for lately, and when that is forgotten.
    requested: BTreeMap<OfficeId, (BTreeSet<Slot>, Time)>,
    seed_link: Option<LinkId>,
    next_seed: Time,
    next_dialling: Time,
    eager_until: Time,
    online_since: Option<Time>,
    settled: bool,
    watch: liveness::Watch,
    /// The live links, by slot.
    ends: Vec<End>,
    report: LinkReport,
    outdated: bool,
    changes: Changes,
    refused: Option<Refusal>,
    rng: fastrand::Rng,
}

impl Reach {
    pub fn new(office: OfficeId, roster: &Roster, config: &super::driver::OfficeConfig, seed: u64) -> Self {
        let mut reach = Self {
            office,
            site: 0,
            standing_links: config.links,
            fleet: Fleet::new(roster),
            operators: BTreeMap::new(),
            ties: FxHashMap::default(),
            slot_on: FxHashMap::default(),
            demanded: BTreeMap::new(),
            requested: BTreeMap::new(),
            seed_link: None,
            next_seed: Time::ZERO,
            next_dialling: Time::ZERO,
            eager_until: Time::ZERO,
            online_since: None,
            settled: false,
            watch: liveness::Watch::default(),
            ends: Vec::new(),
            report: LinkReport { downlink_kbit_s: config.downlink_kbit_s, ..LinkReport::default() },
            outdated: false,
            changes: Changes::default(),
            refused: None,
            rng: fastrand::Rng::with_seed(seed),
        };
        reach.rank(roster);
        reach
    }

    fn rank(&mut self, roster: &Roster) {
        self.site = roster.office(self.office).map_or(0, |office| site_number(&office.card.site));
        let mut before = std::mem::take(&mut self.operators);
        for (operator, ranked) in self.fleet.ranked(self.office, self.site) {
            self.operators.insert(operator, OperatorTies { ranked, ..before.remove(&operator).unwrap_or_default() });
        }
    }

    pub fn on_roster_changed(&mut self, now: Time, roster: &Roster) {
        self.fleet = Fleet::new(roster);
        self.rank(roster);
        // Any dead slot may have a new holder.
        self.ties.retain(|slot, tie| tie.state != State::Down || self.fleet.end(*slot).is_some());
        self.ties.values_mut().for_each(|tie| tie.failures = tie.failures.min(1));
        self.operators.values_mut().for_each(|operator| operator.dialled_at = Time::ZERO);
        self.outdated = true;
        self.dial_soon(now);
    }

    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    pub fn ends(&self) -> &[End] {
        &self.ends
    }

    pub fn report(&self) -> &LinkReport {
        &self.report
    }

    pub fn site(&self) -> u16 {
        self.site
    }

    /// Until then, plans and reports would be narrower than they need be.
    pub fn is_settled(&self) -> bool {
        self.settled
    }

    /// A jammer can say so at any time, so it counts only while no relay has the office in.
    pub fn refused(&self) -> Option<Refusal> {
        self.refused.filter(|_| self.ends.is_empty())
    }

    pub fn live_link(&self, slot: Slot) -> Option<LinkId> {
        match self.ties.get(&slot)?.state {
            State::Live(link) => Some(link),
            _ => None,
        }
    }

    pub fn is_known_dead(&self, slot: Slot) -> bool {
        self.ties.get(&slot).is_some_and(|tie| tie.failures > 0 || matches!(tie.state, State::Silent(_)))
    }

    pub fn has_operator(&self, operator: OperatorId) -> bool {
        self.operators.get(&operator).is_some_and(|ties| ties.live > 0)
    }

    /// The operators with no live link, and since when.
    pub fn lost_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.operators.iter().filter(|(_, ties)| ties.live == 0).map(|(id, ties)| (*id, ties.lost_at))
    }

    pub fn count_bad_frame(&mut self, slot: Slot) {
        if let Some(operator) = self.operators.get_mut(&slot.operator) {
            operator.bad_frames += 1;
        }
    }

    pub fn operator_status(&self, roster: &Roster) -> Vec<OperatorStatus> {
        let status = |(&operator, ties): (&OperatorId, &OperatorTies)| OperatorStatus {
            name: roster.operator_name(operator).unwrap_or_default().to_owned(),
            relays: ties.ranked.len(),
            links_up: ties.live,
            links_down: ties.ranked.iter().filter(|&&index| self.is_known_dead(Slot { operator, index })).count(),
            bad_shares: ties.bad_frames,
        };
        self.operators.iter().map(status).collect()
    }

    pub fn on_up(&mut self, now: Time, links: &mut Links, link: LinkId, member: Member) {
        match self.slot_on.get(&link).copied() {
            Some(slot) if member == Member::Relay(slot) => self.ping(now, links, slot),
            // Whoever it is, it is in the roster and may have a newer one.
            None if self.seed_link == Some(link) => links.send_upkeep(link, &Frame::Ping),
            wrong => {
                wrong.into_iter().for_each(|slot| links.warn_sparingly(now, Warning::WrongRelay(slot)));
                links.close(link);
            }
        }
    }

    pub fn on_down(&mut self, now: Time, link: LinkId) {
        self.seed_link.take_if(|seed| *seed == link);
        let Some(slot) = self.slot_on.remove(&link) else { return };
        let Some(tie) = self.ties.get_mut(&slot) else { return };
        self.outdated |= tie.state == State::Live(link);
        (tie.state, tie.since, tie.pinged_at, tie.round_trip) = (State::Down, now, None, None);
        tie.failures += 1;
        if let Some(operator) = self.operators.get_mut(&slot.operator) {
            operator.failures += 1;
        }
        self.dial_soon(now);
    }

    pub fn on_frame(&mut self, now: Time, link: LinkId, slot: Slot, frame: &Frame) {
        if let Frame::Refused(refusal) = frame {
            self.refused = Some(*refusal);
        } else {
            self.hear(now, link, slot, matches!(frame, Frame::Pong { .. }));
        }
    }

    fn dial_soon(&mut self, now: Time) {
        // Spread out, or every office of a site would turn to the same relay at once.
        let pause = if self.settled && !self.is_eager(now) { self.rng.u64(..2000) } else { 0 };
        self.next_dialling = self.next_dialling.min(now + Time::from_millis(pause));
    }

    fn retry_pause(&self, now: Time, failures: u32) -> Time {
        let longest = Time::from_secs(if self.is_eager(now) { 4 } else { 60 });
        backoff(Time::from_millis(125), failures, longest)
    }

    pub fn advance(&mut self, now: Time, links: &mut Links) {
        if now >= self.watch.next {
            self.keep_watch(now, links);
        }
        // While links are coming up by the hundred, once for each round of dialling is enough.
        if self.outdated && (self.settled || now >= self.next_dialling) {
            self.refresh(now);
        }
        if now >= self.next_dialling {
            let pause = self.dial(now, links);
            self.next_dialling = now + jitter(&mut self.rng, pause);
        }
    }

    pub fn due(&self) -> Time {
        if self.outdated && self.settled { Time::ZERO } else { self.watch.next.min(self.next_dialling) }
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    fn refresh(&mut self, now: Time) {
        self.outdated = false;
        let timed: Vec<(End, Time)> = (self.ties.iter())
            .filter(|(_, tie)| matches!(tie.state, State::Live(_)))
            .filter_map(|(slot, tie)| Some((self.fleet.end(*slot)?, tie.round_trip?)))
            .collect();
        let delays = site_delays(&timed);
        self.ends = timed.iter().map(|(end, _)| End { delay_ms: delays[&end.site], ..*end }).collect();
        self.ends.sort_unstable_by_key(|end| end.slot);

        let slots = LinkReport::listing(self.ends.iter().map(|end| end.slot));
        let has_moved = |(site, delay): (&u16, &u16)| {
            self.report.delay_to(*site).is_none_or(|reported| reported.abs_diff(*delay) > 5 + reported / 8)
        };
        if slots != self.report.slots || delays.iter().take(LinkReport::MAX_SITES).any(has_moved) {
            self.report.version += 1;
            self.report.slots = slots;
            self.report.site_delays = delays.into_iter().take(LinkReport::MAX_SITES).collect();
            self.changes.links = true;
        }
        self.count_live(now);
    }

    fn count_live(&mut self, now: Time) {
        let was_offline = self.online_since.is_none();
        let live: BTreeMap<OperatorId, usize> =
            self.report.slots.iter().map(|(id, bits)| (*id, bits.count())).collect();
        let mut regained = BTreeSet::new();
        for (id, operator) in &mut self.operators {
            let was = std::mem::replace(&mut operator.live, live.get(id).copied().unwrap_or(0));
            if was > 0 && operator.live == 0 {
                (operator.lost_at, self.changes.lost_operator) = (now, true);
            } else if was == 0 && operator.live > 0 || was_offline && !live.is_empty() {
                regained.insert(*id);
                (operator.failures, operator.lost_at) = (0, now);
            }
        }
        // What failed while all else did has had no fair try.
        if !regained.is_empty() {
            self.ties.retain(|slot, tie| tie.state != State::Down || !regained.contains(&slot.operator));
        }
        self.online_since = (!live.is_empty()).then(|| self.online_since.unwrap_or(now));
        self.settled &= !live.is_empty();
    }
}

/// Half the shortest round trip to each site, since queues only ever add to it.
fn site_delays(timed: &[(End, Time)]) -> BTreeMap<u16, u16> {
    let mut delays = BTreeMap::new();
    for (end, round_trip) in timed {
        let delay = (round_trip.as_millis() / 2).min(10_000) as u16;
        delays.entry(end.site).and_modify(|least: &mut u16| *least = delay.min(*least)).or_insert(delay);
    }
    delays
}
