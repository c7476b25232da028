//! An office's links to relays: which it wants, which are alive, and how far away they are.

mod dialling;
mod fleet;
mod lateness;
mod liveness;
mod losses;
mod revival;
mod spares;
mod tie;

pub use fleet::quota as links_per_operator;
pub(super) use fleet::{Fleet, find_end, site_number};

use super::status::OperatorStatus;
use crate::links::{Links, jitter};
use crate::wire::{Frame, LinkReport, Refusal};
use crate::{LinkId, Time, Warning};
use rustc_hash::FxHashMap;
use splitmesh_flow::{End, OperatorId, Slot};
use splitmesh_roster::{Member, OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};
use tie::{State, Tie};

#[derive(Default)]
struct OperatorTies {
    ranked: Vec<u16>,
    live: usize,
    was_live: bool,
    lost_at: Time,
    /// When a doubtful slot was last dialled, and when a lost one last came back.
    scouted_at: Time,
    reopened_at: Time,
    bad_frames: u64,
}

/// What has changed since the last look.
#[derive(Default)]
pub(super) struct Changes {
    pub links: bool,
    /// Enough that peers should be told.
    pub lost_links: bool,
    /// After a start, or after being cut off.
    pub back_online: bool,
}

pub(super) struct Reach {
    office: OfficeId,
    site: u16,
    standing_links: Option<u16>,
    uplink_kbit_s: Option<u32>,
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
    dial_times: lateness::Lateness,
    dial_patience: Time,
    link_gained_at: Time,
    has_new_roster: bool,
    /// Whether a slot that was live keeps its place for a while when it fails.
    grants_grace: bool,
    was_starved: bool,
    revival: revival::Revival,
    eager_until: Time,
    online_since: Option<Time>,
    settled: bool,
    watch: liveness::Watch,
    losses: losses::Losses,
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
            uplink_kbit_s: config.uplink_kbit_s,
            fleet: Fleet::new(roster),
            operators: BTreeMap::new(),
            ties: FxHashMap::default(),
            slot_on: FxHashMap::default(),
            demanded: BTreeMap::new(),
            requested: BTreeMap::new(),
            seed_link: None,
            next_seed: Time::ZERO,
            next_dialling: Time::ZERO,
            dial_times: Default::default(),
            dial_patience: Time::ZERO,
            link_gained_at: Time::ZERO,
            has_new_roster: false,
            grants_grace: true,
            was_starved: false,
            revival: Default::default(),
            eager_until: Time::ZERO,
            online_since: None,
            settled: false,
            watch: liveness::Watch::default(),
            losses: losses::Losses::default(),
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
        (self.outdated, self.has_new_roster) = (true, true);
        self.dial_soon(now);
    }

    /// A slot's new holder starts with a clean record.
    fn forget_former_holders(&mut self, links: &mut Links) {
        let has_left = |slot: Slot, tie: &Tie| links.roster().relay(slot).is_none_or(|relay| relay.key != tie.holder);
        let left: BTreeSet<Slot> =
            self.ties.iter().filter(|(slot, tie)| has_left(**slot, tie)).map(|(slot, _)| *slot).collect();
        for slot in left {
            self.forget(links, slot);
            self.operators.entry(slot.operator).and_modify(|operator| operator.scouted_at = Time::ZERO);
        }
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

    /// The same, for `bytes` that are about to be sent on it.
    pub fn load_link(&mut self, now: Time, slot: Slot, bytes: usize) -> Option<LinkId> {
        let tie = self.ties.get_mut(&slot).filter(|tie| tie.is_live())?;
        if self.uplink_kbit_s.is_none() {
            tie.load(now, bytes);
        }
        tie.link()
    }

    pub fn is_known_dead(&self, slot: Slot) -> bool {
        self.ties.get(&slot).is_some_and(|tie| tie.lost_at.is_some())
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
            Some(slot) if member == Member::Relay(slot) => _ = self.ping(now, links, slot),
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
        let (was_live, pinged_at) = (tie.is_live(), tie.ping.map(|ping| ping.sent_at));
        tie.enter(now, State::Down);
        if was_live { self.on_lost(now, slot, pinged_at) } else { self.dial_soon(now) }
    }

    fn on_live(&mut self, now: Time, slot: Slot, link: LinkId) {
        let Some(tie) = self.ties.get_mut(&slot) else { return };
        if tie.state == State::Dialling(link) {
            // One that waited for a cut to heal says nothing of how long the next will take.
            if tie.lost_at.is_none_or(|_| !tie.was_live) {
                self.dial_times.note(now, slot, now - tie.since);
            }
        }
        if tie.replaces_silent && tie.state == State::Dialling(link) || self.ends.is_empty() {
            self.revival.reopened_at = now;
        }
        let is_return = tie.lost_at.is_some();
        if is_return {
            self.operators.entry(slot.operator).and_modify(|operator| operator.reopened_at = now);
        }
        self.losses.relist(now, slot, tie.was_live);
        tie.enter(now, State::Live(link));
        (self.outdated, self.refused, self.link_gained_at) = (true, None, now);
        let is_awaited = is_return || !self.settled || self.is_eager(now);
        let pause = if is_awaited { Time::from_millis(5) } else { dialling::CALM_PAUSE };
        self.next_dialling = self.next_dialling.min(now + pause);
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

    pub fn advance(&mut self, now: Time, links: &mut Links) {
        if now >= self.watch.next {
            self.keep_watch(now, links);
        }
        self.look_for_more_losses(now, links);
        if std::mem::take(&mut self.has_new_roster) {
            self.forget_former_holders(links);
        }
        // While links are coming up by the hundred, once for each round of dialling is enough.
        if self.outdated && (self.settled || now >= self.next_dialling) {
            self.refresh(now);
        }
        self.announce_losses(now, links);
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
            .filter(|(_, tie)| tie.is_live() && !tie.retired)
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
                (operator.lost_at, self.changes.lost_links) = (now, true);
            } else if was == 0 && operator.live > 0 || was_offline && !live.is_empty() {
                regained.insert(*id);
                operator.lost_at = now;
            }
            operator.was_live |= operator.live > 0;
        }
        // What failed while all else did has had no fair try.
        if !regained.is_empty() {
            self.ties.retain(|slot, tie| tie.state != State::Down || !regained.contains(&slot.operator));
        }
        self.online_since = (!live.is_empty()).then(|| self.online_since.unwrap_or(now));
        if live.is_empty() {
            (self.settled, self.was_starved, self.eager_until) = (false, false, now);
        }
    }
}

fn jammers(links: &Links) -> usize {
    links.roster().rules().policy.jammers.into()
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
