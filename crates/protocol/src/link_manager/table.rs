//! The state of an office's link to each slot, and the list of live ones. It decides nothing: the dialler and the
//! failure detector do.

mod site_delays;
mod slot_link;

pub(super) use slot_link::{SlotLink, State};

use super::fleet::{Fleet, find_end};
use crate::links::Links;
use crate::tuning::LinkTuning;
use crate::{LinkAction, LinkId, Time, Warning};
use rustc_hash::FxHashMap;
use site_delays::{Trips, site_delays};
use splitmesh_flow::{End, OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// A link's round trip must fall by this much before the sites' delays are worked out again.
pub(super) const NOTABLY_QUICKER: Time = Time::from_millis(4);

#[derive(Clone, Copy, Default)]
pub(super) struct OperatorLinks {
    pub live: usize,
    pub was_live: bool,
    /// When it lost its last live link, or gained its first.
    pub changed_at: Time,
}

#[derive(Default)]
pub(super) struct LinkTable {
    slots: FxHashMap<Slot, SlotLink>,
    slot_on: FxHashMap<LinkId, Slot>,
    /// The live links by slot, and how they fall to operators and sites, as of the last [`Self::refresh`].
    ends: Vec<End>,
    operators: BTreeMap<OperatorId, OperatorLinks>,
    site_delays: BTreeMap<u16, u16>,
    scattered_losses: usize,
    refreshed_at: Time,
    is_outdated: bool,
}

impl LinkTable {
    pub fn get(&self, slot: Slot) -> Option<&SlotLink> {
        self.slots.get(&slot)
    }

    /// The slots that it has tried.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// In no fixed order.
    pub fn iter(&self) -> impl Iterator<Item = (Slot, &SlotLink)> {
        self.slots.iter().map(|(slot, entry)| (*slot, entry))
    }

    /// By slot.
    pub fn slots_where(&self, is_wanted: impl Fn(Slot, &SlotLink) -> bool) -> Vec<Slot> {
        let wanted = self.iter().filter(|(slot, entry)| is_wanted(*slot, entry));
        let mut slots: Vec<Slot> = wanted.map(|(slot, _)| slot).collect();
        slots.sort_unstable();
        slots
    }

    pub fn slot_on(&self, link: LinkId) -> Option<Slot> {
        self.slot_on.get(&link).copied()
    }

    pub fn live_link(&self, slot: Slot) -> Option<LinkId> {
        self.get(slot)?.live_link()
    }

    pub fn ends(&self) -> &[End] {
        &self.ends
    }

    pub fn ends_by_operator(&self) -> impl Iterator<Item = &[End]> {
        self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator)
    }

    /// One way, in milliseconds.
    pub fn site_delays(&self) -> &BTreeMap<u16, u16> {
        &self.site_delays
    }

    /// With no queue. A link's own figure may still be that of its first ping, which queued behind handshakes.
    pub fn least_round_trip(&self, slot: Slot) -> Option<Time> {
        let to_site = find_end(&self.ends, slot).map(|end| Time::from_millis(u64::from(end.delay_ms) * 2));
        Some(self.get(slot)?.round_trip?.min(to_site.unwrap_or(Time::MAX)))
    }

    /// Links that were live, and are lost at operators that have others.
    pub fn scattered_losses(&self) -> usize {
        self.scattered_losses
    }

    pub fn operator(&self, operator: OperatorId) -> OperatorLinks {
        self.operators.get(&operator).copied().unwrap_or_default()
    }

    /// The operators with no live link, and since when.
    pub fn lost_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.operators.iter().filter(|(_, links)| links.live == 0).map(|(id, links)| (*id, links.changed_at))
    }

    /// When it was last refreshed, if it has changed since.
    pub fn outdated_since_refresh(&self) -> Option<Time> {
        self.is_outdated.then_some(self.refreshed_at)
    }

    /// A slot's new holder starts with a clean record. Returns the slots that have one.
    pub fn follow_roster(&mut self, fleet: &Fleet, links: &mut Links) -> Vec<Slot> {
        self.operators =
            fleet.by_operator().map(|ends| ends[0].slot.operator).map(|id| (id, self.operator(id))).collect();
        let left = self.slots_where(|slot, entry| {
            fleet.end(slot).is_none() || links.roster().relay(slot).is_none_or(|it| it.key != entry.holder)
        });
        left.iter().for_each(|slot| self.forget(*slot, links));
        self.is_outdated = true;
        left
    }

    /// In place of any link that the slot has.
    pub fn dial(&mut self, now: Time, slot: Slot, links: &mut Links, rng: &mut fastrand::Rng) {
        let Some(relay) = links.roster().relay(slot) else { return };
        let mut addresses: Vec<String> = relay.addresses().map(str::to_owned).collect();
        let entry = self.slots.entry(slot).or_insert_with(|| SlotLink::new(now, relay.key));
        // A firewall may take the connection, and so win the race, only to drop what is sent on it.
        if entry.lost_at.is_some() && rng.bool() {
            addresses.reverse();
        }
        if let Some(silent) = entry.link() {
            self.slot_on.remove(&silent);
            links.close(silent);
        }
        let (link, was_live, round_trip) = (links.dial(now, addresses), entry.is_live(), entry.round_trip);
        entry.on_dial(now, link);
        // One that was shunned stays in plans while it is dialled again.
        if was_live {
            (entry.state, entry.round_trip) = (State::Live(link), round_trip);
        }
        self.slot_on.insert(link, slot);
    }

    /// Closes its link, without taking that for a dead relay.
    pub fn forget(&mut self, slot: Slot, links: &mut Links) {
        if let Some(link) = self.slots.remove(&slot).and_then(|entry| entry.link()) {
            self.slot_on.remove(&link);
            links.close(link);
        }
    }

    fn change<T>(&mut self, slot: Slot, change: impl FnOnce(&mut SlotLink) -> T) -> Option<T> {
        let entry = self.slots.get_mut(&slot)?;
        let before = entry.state;
        let result = change(entry);
        self.is_outdated |= matches!(before, State::Live(_)) != matches!(entry.state, State::Live(_));
        Some(result)
    }

    /// Brings a retired link back.
    pub fn want(&mut self, now: Time, slot: Slot) {
        self.change(slot, |entry| {
            entry.wanted_at = now;
            if let State::Retired(link) = entry.state {
                entry.state = State::Live(link);
            }
        });
    }

    /// It counts as unwanted since `unwanted_since`.
    pub fn retire(&mut self, slot: Slot, unwanted_since: Time) {
        self.change(slot, |entry| {
            entry.live_link().into_iter().for_each(|link| entry.state = State::Retired(link));
            entry.wanted_at = unwanted_since;
        });
    }

    /// Its dial goes on, but is not counted on.
    pub fn note_slow_dial(&mut self, now: Time, slot: Slot) {
        self.change(slot, |entry| _ = entry.lost_at.get_or_insert(now));
    }

    pub fn on_live(&mut self, now: Time, slot: Slot, link: LinkId, links: &mut Links) {
        if self.change(slot, |entry| std::mem::take(&mut entry.was_cut_off)) == Some(true) {
            links.actions.push_back(LinkAction::ResendOften { link, is_on: false }.into());
        }
        self.change(slot, |entry| entry.on_live(now, link));
    }

    pub fn on_late(&mut self, now: Time, slot: Slot) {
        self.change(slot, |entry| entry.on_late(now));
    }

    pub fn has_late_link(&self, operator: OperatorId) -> bool {
        self.iter().any(|(slot, entry)| slot.operator == operator && entry.is_late())
    }

    pub fn on_silence(&mut self, now: Time, slot: Slot) {
        self.change(slot, |entry| entry.on_silence(now));
    }

    /// The office is cut off, so the link may well be whole, and should be back as soon as the cut ends.
    pub fn on_cut(&mut self, now: Time, slot: Slot, links: &mut Links) {
        if let Some(link) = self.live_link(slot) {
            self.change(slot, |entry| entry.was_cut_off = true);
            links.actions.push_back(LinkAction::ResendOften { link, is_on: true }.into());
        }
        self.on_silence(now, slot);
    }

    /// Returns its slot, and whether it was live.
    pub fn on_down(&mut self, now: Time, link: LinkId, tuning: &LinkTuning) -> Option<(Slot, bool)> {
        let slot = self.slot_on.remove(&link)?;
        self.change(slot, |entry| {
            let was_live = entry.is_live();
            entry.on_down(now, tuning);
            (slot, was_live)
        })
    }

    /// `None` unless `link` is the slot's present one.
    pub fn on_heard(&mut self, now: Time, slot: Slot, link: LinkId) -> Option<&SlotLink> {
        let entry = self.slots.get_mut(&slot).filter(|entry| entry.link() == Some(link))?;
        entry.heard_at = now;
        Some(entry)
    }

    /// Returns by how much it was longer than usual.
    pub fn note_round_trip(&mut self, slot: Slot, sample: Time) -> Time {
        let Some(entry) = self.slots.get_mut(&slot) else { return Time::ZERO };
        let (proven, usual) = (entry.proven_round_trip(), entry.note_round_trip(sample));
        let [before, after] = [proven, entry.proven_round_trip()].map(|time| time.unwrap_or(Time::MAX));
        self.is_outdated |= sample + NOTABLY_QUICKER < usual || before.abs_diff(after) > NOTABLY_QUICKER;
        sample.saturating_sub(usual)
    }

    /// For a pong that no ping asked for. A flood of them closes the link for a while.
    ///
    /// The slot stays in plans. Leaving it out could leave a thin fleet with none, and plans survive its silence.
    pub fn on_guess(&mut self, now: Time, slot: Slot, link: LinkId, links: &mut Links) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        self.is_outdated |= !std::mem::replace(&mut entry.guesses, true);
        if !entry.guess_limit.take(now, links.tuning().rare_frames) {
            self.shun(now, slot, link, links);
        }
    }

    pub fn may_shun(&self, links: &Links) -> bool {
        self.iter().filter(|(_, entry)| entry.shunned_until.is_some()).count() < links.jammers()
    }

    pub fn shun(&mut self, now: Time, slot: Slot, link: LinkId, links: &mut Links) {
        if self.may_shun(links) {
            self.change(slot, |entry| entry.shunned_until = Some(now + links.tuning().floods.shun));
            self.slot_on.remove(&link);
        }
        links.close(link);
        links.warn_sparingly(now, Warning::RelayShunned(slot));
    }

    pub fn refresh(&mut self, now: Time, fleet: &Fleet, jammers: usize) {
        let was_offline = self.ends.is_empty();
        let live = self.iter().filter(|(_, entry)| matches!(entry.state, State::Live(_)));
        let timed: Vec<(End, Trips)> = live
            .filter_map(|(slot, entry)| Some((fleet.end(slot)?, (entry.round_trip?, entry.proven_round_trip()))))
            .collect();
        self.site_delays = site_delays(timed.iter().map(|(end, trips)| (end.site, *trips)), jammers);
        self.ends = timed.iter().map(|(end, _)| End { delay_ms: self.site_delays[&end.site], ..*end }).collect();
        self.ends.sort_unstable_by_key(|end| end.slot);
        (self.refreshed_at, self.is_outdated) = (now, false);

        let live: BTreeMap<OperatorId, usize> =
            self.ends_by_operator().map(|ends| (ends[0].slot.operator, ends.len())).collect();
        let mut regained = BTreeSet::new();
        for (id, operator) in &mut self.operators {
            let was = std::mem::replace(&mut operator.live, live.get(id).copied().unwrap_or(0));
            if was == 0 && operator.live > 0 || was_offline && !live.is_empty() {
                regained.insert(*id);
                operator.changed_at = now;
            } else if was > 0 && operator.live == 0 {
                operator.changed_at = now;
            }
            operator.was_live |= operator.live > 0;
        }
        // What failed while all else did has had no fair try.
        if !regained.is_empty() {
            self.slots.retain(|slot, entry| entry.state != State::Down || !regained.contains(&slot.operator));
        }
        let lost = self.iter().filter(|(_, entry)| entry.was_live && entry.lost_at.is_some());
        self.scattered_losses = lost.filter(|(slot, _)| live.contains_key(&slot.operator)).count();
    }
}
