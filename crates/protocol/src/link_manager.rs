//! An office's links to relays: which it wants, which are alive, and how far away they are.

mod blame;
mod card;
mod config;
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
mod rates;
mod report;
mod revival;
mod settling;
mod slot_link;
mod spares;
mod standing;
#[cfg(test)]
mod tests;
mod twins;

pub(crate) use facade::Delivery;
pub use fleet::quota as links_per_operator;
pub(crate) use fleet::{Fleet, find_end, site_number};

use crate::links::{Links, jitter};
use crate::wire::{Frame, LinkReport, Refusal};
use crate::{LinkId, Time, Tuning, Warning};
pub(crate) use config::LinkConfig;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slot_link::{SlotLink, State};
use splitmesh_flow::{End, OperatorId, Rules, Slot};
use splitmesh_roster::{Identity, Member, OfficeId, Roster};
use standing::Standing;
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
    /// Shares may leave again.
    pub rules_confirmed: bool,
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
    rates: rates::Rates,
    /// What the queued shares were cleared under.
    rules: Rules,
    confirmation: confirmation::Confirmation,
    next_card_check: Time,
    card_published_at: Time,
    fleet: Fleet,
    operators: BTreeMap<OperatorId, OperatorLinks>,
    slots: FxHashMap<Slot, SlotLink>,
    slot_on: FxHashMap<LinkId, Slot>,
    spares: spares::Spares,
    seed_link: Option<LinkId>,
    next_seed: Time,
    next_dialling: Time,
    dial_times: lateness::Lateness,
    link_gained_at: Time,
    revival: revival::Revival,
    eager_until: Time,
    standing: Standing,
    watch: liveness::Watch,
    losses: losses::Losses,
    /// The live links, by slot.
    ends: Vec<End>,
    report: LinkReport,
    /// `ends` and `report` need working out again.
    outdated: bool,
    changes: Changes,
    /// The last word of each relay that has not let this office in since.
    refusals: BTreeMap<Slot, Refusal>,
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
            rates: rates::Rates::new(&config, &tuning.links, roster.rules().policy.jammers.into(), seed),
            rules: roster.rules().clone(),
            confirmation: Default::default(),
            next_card_check: now,
            card_published_at: now,
            fleet: Fleet::new(&roster),
            links: Links::new(identity.public(), roster, tuning.clone()),
            guards: guards::Guards::new(identity, seed),
            operators: BTreeMap::new(),
            slots: FxHashMap::default(),
            slot_on: FxHashMap::default(),
            spares: Default::default(),
            seed_link: None,
            next_seed: Time::ZERO,
            next_dialling: Time::ZERO,
            dial_times: Default::default(),
            link_gained_at: Time::ZERO,
            revival: Default::default(),
            eager_until: Time::ZERO,
            standing: Standing::Offline,
            watch: liveness::Watch::default(),
            losses: losses::Losses::default(),
            ends: Vec::new(),
            report: LinkReport { downlink_kbit_s: config.downlink_kbit_s, ..LinkReport::default() },
            outdated: false,
            changes: Changes::default(),
            refusals: BTreeMap::new(),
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
            self.rates.set_jammers(self.jammers());
        }
        self.forget_former_holders();
        self.outdated = true;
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

    /// Why relays turn this office away, if more say the same than there are jammers, and no more than that let it in.
    pub fn refused(&self) -> Option<Refusal> {
        let is_believed =
            |refusal: &Refusal| self.refusals.values().filter(|said| *said == refusal).count() > self.jammers();
        self.refusals.values().copied().find(is_believed).filter(|_| self.ends.len() <= self.jammers())
    }

    fn jammers(&self) -> usize {
        self.rules.policy.jammers.into()
    }

    pub fn is_live(&self, slot: Slot) -> bool {
        self.live_link(slot).is_some()
    }

    fn live_link(&self, slot: Slot) -> Option<LinkId> {
        self.slots.get(&slot)?.live_link()
    }

    pub fn is_known_dead(&self, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(|entry| entry.lost_at.is_some())
    }

    pub fn has_operator(&self, operator: OperatorId) -> bool {
        self.operators.get(&operator).is_some_and(|links| links.live > 0)
    }

    /// The operators with no live link, and since when.
    pub fn lost_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.operators.iter().filter(|(_, links)| links.live == 0).map(|(id, links)| (*id, links.lost_at))
    }

    pub fn operator_status(&self) -> Vec<OperatorStatus> {
        let status = |(&operator, links): (&OperatorId, &OperatorLinks)| OperatorStatus {
            name: self.roster().operator_name(operator).unwrap_or_default().to_owned(),
            relays: links.ranked.len(),
            links_up: links.live,
            links_down: links.ranked.iter().filter(|&&index| self.is_known_dead(Slot { operator, index })).count(),
            bad_shares: links.bad_frames,
        };
        self.operators.iter().map(status).collect()
    }

    fn on_up(&mut self, now: Time, link: LinkId, member: Member) {
        match self.slot_on.get(&link).copied() {
            Some(slot) if member == Member::Relay(slot) => {
                if let Some(entry) = self.slots.get(&slot).filter(|_| !self.standing.has_settled()) {
                    self.rates.on_handshake(now, entry.since);
                    self.report_downlink();
                }
                self.guard_link(now, link, slot);
                self.ping(now, slot);
            }
            // Whoever it is, it is in the roster and may have a newer one.
            None if self.seed_link == Some(link) => {
                self.stand_by_on(link);
                self.links.ping(now, link);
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
        entry.on_down(now, &self.tuning.links.dialling);
        if was_live { self.on_lost(now, slot, pinged_at) } else { self.dial_soon(now) }
    }

    fn on_live(&mut self, now: Time, slot: Slot, link: LinkId) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        let (tuning, has_settled) = (&self.tuning.links, self.standing.has_settled());
        // One that waited for a cut to heal says nothing of how long the next will take.
        if entry.state == State::Dialling(link) && (entry.lost_at.is_none() || !entry.was_live) {
            self.dial_times.note(now, slot, now - entry.since, tuning.liveness.lateness_memory);
        }
        if entry.state == State::Redialling(link) || self.ends.is_empty() {
            self.revival.reopened_at = now;
        }
        let is_return = entry.lost_at.is_some();
        if is_return {
            self.operators.entry(slot.operator).and_modify(|operator| operator.reopened_at = now);
        }
        self.losses.relist(now, slot, entry.was_live);
        entry.on_live(now, link);
        self.refusals.remove(&slot);
        (self.outdated, self.link_gained_at) = (true, now);
        let is_awaited = is_return || !has_settled || self.is_eager(now);
        let pause = if is_awaited { tuning.dialling.shortest_pause / 4 } else { tuning.dialling.calm_pause };
        self.next_dialling = self.next_dialling.min(now + pause);
    }

    fn on_relay_frame(&mut self, now: Time, link: LinkId, slot: Slot, frame: &Frame) {
        self.guard_frame(now, link, slot, frame);
        if let Frame::Refused(refusal) = frame {
            self.refusals.insert(slot, *refusal);
        } else {
            self.hear(now, link, slot, matches!(frame, Frame::Pong { .. }));
        }
    }

    fn dial_soon(&mut self, now: Time) {
        // Spread out, or every office of a site would turn to the same relay at once.
        let is_calm = self.standing.has_settled() && !self.is_eager(now);
        let spread = if is_calm { self.tuning.links.dialling.spread / 1000 * self.rng.u32(..1000) } else { Time::ZERO };
        self.next_dialling = self.next_dialling.min(now + spread);
    }

    /// Returns when to be called again.
    fn maintain(&mut self, now: Time) -> Time {
        if now >= self.watch.next {
            self.keep_watch(now);
        }
        self.look_for_more_losses(now);
        // While links are coming up by the hundred, once for each round of dialling is enough.
        if self.outdated && (self.standing.has_settled() || now >= self.next_dialling) {
            self.refresh(now);
        }
        self.announce_losses(now);
        if now >= self.next_dialling {
            let pause = self.dial(now);
            self.next_dialling = now + jitter(&mut self.rng, pause);
        }
        self.survey(now)
    }

    fn due(&self) -> Time {
        if self.outdated && self.standing.has_settled() { Time::ZERO } else { self.watch.next.min(self.next_dialling) }
    }

    pub fn take_changes(&mut self) -> Changes {
        self.changes.back_online &= self.serves();
        std::mem::take(&mut self.changes)
    }
}
