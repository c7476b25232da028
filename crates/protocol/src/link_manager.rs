//! An office's links to relays: which it wants, which are alive, and how far away they are.

mod blame;
mod card;
mod confirmation;
mod dialling;
mod facade;
mod fleet;
mod floods;
mod guards;
mod lateness;
mod liveness;
mod losses;
mod network_time;
mod revival;
mod slot_link;
mod spares;
mod twins;

pub(crate) use facade::Delivery;
pub use fleet::quota as links_per_operator;
pub(crate) use fleet::{Fleet, find_end, site_number};

use crate::links::{Links, jitter};
use crate::pacer::Pacer;
use crate::wire::{Frame, LinkReport, Refusal};
use crate::{LinkId, Time, Tuning, Warning};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slot_link::{SlotLink, State};
use splitmesh_flow::{End, OperatorId, Rules, Slot};
use splitmesh_roster::{Identity, Member, OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
struct OperatorLinks {
    ranked: Vec<u16>,
    live: usize,
    was_live: bool,
    lost_at: Time,
    /// When a doubtful slot was last dialled, and when a lost one last came back.
    scouted_at: Time,
    reopened_at: Time,
    bad_frames: u64,
}

/// An office's settings for its links.
#[derive(Clone, Debug, Default)]
pub(crate) struct LinkConfig {
    /// How many standing links to keep. `None` links to every slot.
    pub links: Option<u16>,
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorStatus {
    pub name: String,
    /// In the roster.
    pub relays: usize,
    pub links_up: usize,
    /// Tried, and dead or silent.
    pub links_down: usize,
    /// Frames that failed their tag on a lane that is wholly its own, from a sender whose other frames pass.
    pub bad_shares: u64,
}

/// What has changed since the last look.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Changes {
    pub roster: bool,
    /// What [`LinkManager::confirm_roster`] asked for has come true.
    pub roster_confirmed: bool,
    /// The live links or the report.
    pub links: bool,
    /// Enough that peers should be told.
    pub lost_links: bool,
    /// After a start, or after being cut off.
    pub back_online: bool,
}

pub(crate) struct LinkManager {
    office: OfficeId,
    site: u16,
    identity: Identity,
    config: LinkConfig,
    tuning: Arc<Tuning>,
    links: Links,
    guards: guards::Guards,
    uplink: Pacer,
    /// What the queued shares were cleared under.
    rules: Rules,
    confirming: Option<confirmation::Confirming>,
    next_card_check: Time,
    card_published_at: Time,
    fleet: Fleet,
    operators: BTreeMap<OperatorId, OperatorLinks>,
    slots: FxHashMap<Slot, SlotLink>,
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

impl LinkManager {
    pub fn new(
        now: Time,
        office: OfficeId,
        identity: &Identity,
        roster: Roster,
        config: LinkConfig,
        tuning: Arc<Tuning>,
        seed: u64,
    ) -> Self {
        let mut manager = Self {
            office,
            site: 0,
            identity: identity.clone(),
            uplink: Pacer::new(config.uplink_kbit_s, tuning.links.pace_ahead),
            rules: roster.rules().clone(),
            confirming: None,
            next_card_check: now,
            card_published_at: now,
            fleet: Fleet::new(&roster),
            links: Links::new(identity.public(), roster, tuning.clone()),
            guards: guards::Guards::new(identity, seed),
            operators: BTreeMap::new(),
            slots: FxHashMap::default(),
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
            config,
            tuning,
        };
        manager.rank();
        manager.confirm_roster(now);
        manager
    }

    fn rank(&mut self) {
        self.site = self.roster().office(self.office).map_or(0, |office| site_number(&office.card.site));
        let mut before = std::mem::take(&mut self.operators);
        for (operator, ranked) in self.fleet.ranked(self.office, self.site) {
            self.operators.insert(operator, OperatorLinks { ranked, ..before.remove(&operator).unwrap_or_default() });
        }
    }

    fn on_roster_changed(&mut self, now: Time) {
        self.fleet = Fleet::new(self.roster());
        self.rank();
        self.changes.roster = true;
        if self.rules != *self.roster().rules() {
            self.rules = self.roster().rules().clone();
            self.links.drop_queued();
        }
        (self.outdated, self.has_new_roster) = (true, true);
        self.dial_soon(now);
    }

    /// A slot's new holder starts with a clean record.
    fn forget_former_holders(&mut self) {
        let has_left = |slot: Slot, entry: &SlotLink| {
            self.links.roster().relay(slot).is_none_or(|relay| relay.key != entry.holder)
        };
        let left: BTreeSet<Slot> =
            self.slots.iter().filter(|(slot, entry)| has_left(**slot, entry)).map(|(slot, _)| *slot).collect();
        for slot in left {
            self.forget(slot);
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
        self.settled && self.serves()
    }

    /// A jammer can say so at any time, so it counts only while no relay has the office in.
    pub fn refused(&self) -> Option<Refusal> {
        self.refused.filter(|_| self.ends.is_empty())
    }

    fn jammers(&self) -> usize {
        self.rules.policy.jammers.into()
    }

    pub fn is_live(&self, slot: Slot) -> bool {
        self.live_link(slot).is_some()
    }

    fn live_link(&self, slot: Slot) -> Option<LinkId> {
        match self.slots.get(&slot)?.state {
            State::Live(link) => Some(link),
            _ => None,
        }
    }

    /// The same, for `bytes` that are about to be sent on it.
    fn load_link(&mut self, now: Time, slot: Slot, bytes: usize) -> Option<LinkId> {
        let entry = self.slots.get_mut(&slot).filter(|entry| entry.is_live())?;
        if self.uplink.kbit_s().is_none() {
            entry.load(now, bytes);
        }
        entry.link()
    }

    pub fn is_known_dead(&self, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(|entry| entry.lost_at.is_some())
    }

    pub fn has_operator(&self, operator: OperatorId) -> bool {
        self.operators.get(&operator).is_some_and(|of_operator| of_operator.live > 0)
    }

    /// The operators with no live link, and since when.
    pub fn lost_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.operators
            .iter()
            .filter(|(_, of_operator)| of_operator.live == 0)
            .map(|(id, of_operator)| (*id, of_operator.lost_at))
    }

    pub fn operator_status(&self) -> Vec<OperatorStatus> {
        let status = |(&operator, of_operator): (&OperatorId, &OperatorLinks)| OperatorStatus {
            name: self.roster().operator_name(operator).unwrap_or_default().to_owned(),
            relays: of_operator.ranked.len(),
            links_up: of_operator.live,
            links_down: of_operator
                .ranked
                .iter()
                .filter(|&&index| self.is_known_dead(Slot { operator, index }))
                .count(),
            bad_shares: of_operator.bad_frames,
        };
        self.operators.iter().map(status).collect()
    }

    fn on_up(&mut self, now: Time, link: LinkId, member: Member) {
        match self.slot_on.get(&link).copied() {
            Some(slot) if member == Member::Relay(slot) => {
                self.guard_link(now, link, slot);
                self.ping(now, slot);
            }
            // Whoever it is, it is in the roster and may have a newer one.
            None if self.seed_link == Some(link) => {
                self.stand_by_on(link);
                self.links.send_upkeep(link, &Frame::Ping);
            }
            wrong => {
                wrong.into_iter().for_each(|slot| self.links.warn_sparingly(now, Warning::WrongRelay(slot)));
                self.links.close(link);
            }
        }
    }

    fn on_down(&mut self, now: Time, link: LinkId) {
        self.unguard_link(link);
        self.seed_link.take_if(|seed| *seed == link);
        let Some(slot) = self.slot_on.remove(&link) else { return };
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        let (was_live, pinged_at) = (entry.is_live(), entry.ping.map(|ping| ping.sent_at));
        entry.enter(now, State::Down);
        if was_live { self.on_lost(now, slot, pinged_at) } else { self.dial_soon(now) }
    }

    fn on_live(&mut self, now: Time, slot: Slot, link: LinkId) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        if entry.state == State::Dialling(link) {
            // One that waited for a cut to heal says nothing of how long the next will take.
            if entry.lost_at.is_none_or(|_| !entry.was_live) {
                self.dial_times.note(now, slot, now - entry.since);
            }
        }
        if entry.replaces_silent && entry.state == State::Dialling(link) || self.ends.is_empty() {
            self.revival.reopened_at = now;
        }
        let is_return = entry.lost_at.is_some();
        if is_return {
            self.operators.entry(slot.operator).and_modify(|operator| operator.reopened_at = now);
        }
        self.losses.relist(now, slot, entry.was_live);
        entry.enter(now, State::Live(link));
        (self.outdated, self.refused, self.link_gained_at) = (true, None, now);
        let is_awaited = is_return || !self.settled || self.is_eager(now);
        let pause = if is_awaited { Time::from_millis(5) } else { dialling::CALM_PAUSE };
        self.next_dialling = self.next_dialling.min(now + pause);
    }

    fn on_relay_frame(&mut self, now: Time, link: LinkId, slot: Slot, frame: &Frame) {
        self.guard_frame(now, link, slot, frame);
        if let (Frame::Pong { roster_digest, .. }, Some(entry)) = (frame, self.slots.get_mut(&slot)) {
            entry.roster_digest = Some(*roster_digest);
        }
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

    fn maintain(&mut self, now: Time) {
        if now >= self.watch.next {
            self.keep_watch(now);
        }
        self.look_for_more_losses(now);
        if std::mem::take(&mut self.has_new_roster) {
            self.forget_former_holders();
        }
        // While links are coming up by the hundred, once for each round of dialling is enough.
        if self.outdated && (self.settled || now >= self.next_dialling) {
            self.refresh(now);
        }
        self.announce_losses(now);
        if now >= self.next_dialling {
            let pause = self.dial(now);
            self.next_dialling = now + jitter(&mut self.rng, pause);
        }
    }

    fn due(&self) -> Time {
        if self.outdated && self.settled { Time::ZERO } else { self.watch.next.min(self.next_dialling) }
    }

    pub fn take_changes(&mut self) -> Changes {
        self.changes.back_online &= self.serves();
        std::mem::take(&mut self.changes)
    }

    fn refresh(&mut self, now: Time) {
        self.outdated = false;
        let timed: Vec<(End, Time)> = (self.slots.iter())
            .filter(|(_, entry)| entry.is_live() && !entry.retired)
            .filter_map(|(slot, entry)| Some((self.fleet.end(*slot)?, entry.round_trip?)))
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
            self.slots.retain(|slot, entry| entry.state != State::Down || !regained.contains(&slot.operator));
        }
        self.online_since = (!live.is_empty()).then(|| self.online_since.unwrap_or(now));
        if live.is_empty() {
            (self.settled, self.was_starved, self.eager_until) = (false, false, now);
        }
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
