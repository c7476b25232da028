//! Follows a few transfers share by share. Only the sender knows where it sent them, and only the recipient what came.
//!
//! Both rank transfers by a hash under their key, and keep the lowest. So they mostly choose the same ones, with no word
//! beforehand that would tell a relay when to behave.

use super::dossier::{MEMORY, Outcome};
use super::queries::Listing;
use super::short_links::ShortLinks;
use crate::Time;
use crate::link_manager::LinkManager;
use crate::wire::{Note, Sealed, ShareFrame, TransferId, Waybill};
use rustc_hash::FxBuildHasher;
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::TagKey;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

/// A sender writes one waybill in this time, however many it writes to.
const WAYBILL_GAP: Time = Time::from_secs(10);
/// A waybill lists only the shares that left so soon after the first, so that all have time to arrive.
const LISTED_FOR: Time = Time::from_secs(2);
pub(super) const LONGEST_WAYBILL: usize = 1024;
/// A share that has not come by then is missing.
const WATCHED_FOR: Time = Time::from_secs(30);
const MOST_WATCHED: usize = 32;
const MOST_WATCHED_OF_ONE: usize = 8;
/// After the median share, and twice as long again as that took.
const LATE_AFTER: Time = Time::from_secs(3);
/// A transfer whose first half takes longer says more of a queue than of relays.
const SLOWEST_HALF: Time = Time::from_secs(5);
const FINGERPRINTS: usize = 2048;

/// The transfer that this office will write its next waybill for.
struct Pick {
    to: OfficeId,
    transfer: TransferId,
    rank: u64,
    key: TagKey,
    begun_at: Time,
    slots: Vec<Slot>,
    due: Time,
}

struct Watched {
    rank: u64,
    key: TagKey,
    begun_at: Time,
    arrivals: BTreeMap<Slot, Time>,
    waybill: Option<Waybill>,
    /// The relays that got their shares, by the sender's answer.
    reached: Vec<Slot>,
}

#[derive(Default)]
pub(crate) struct Samples {
    pick: Option<Pick>,
    pub(super) short_links: ShortLinks,
    watched: BTreeMap<(TransferId, OfficeId), Watched>,
    next_judgement: Option<Time>,
    /// When each sender last had a share turned away. Its transfers are not watched then, since they begin halfway.
    refused_at: BTreeMap<OfficeId, Time>,
    /// The relays that have brought each sender's waybills, until the time beside them.
    waybills: (BTreeMap<OfficeId, Vec<Slot>>, Time),
    /// Of recent shares with their lanes. Each takes the place of any that it collides with.
    fingerprints: Vec<u32>,
    repeaters: BTreeSet<Slot>,
    /// Its tables are freed once no share has come for long.
    last_share_at: Option<Time>,
}

fn rank(transfer: TransferId, key: &TagKey) -> u64 {
    // No body begins with this kind and has a plain tag.
    let mut text = [Waybill::KIND; 9];
    text[1..].copy_from_slice(&transfer.0.to_le_bytes());
    u128::from_le_bytes(key.tag(&text)) as u64
}

impl Samples {
    /// A transfer's first shares are about to leave.
    pub fn on_departure(&mut self, now: Time, to: OfficeId, transfer: TransferId, key: &TagKey) {
        let rank = rank(transfer, key);
        if self.pick.as_ref().is_none_or(|pick| rank < pick.rank) {
            let due = self.pick.as_ref().map_or(now + WAYBILL_GAP, |pick| pick.due);
            self.pick = Some(Pick { to, transfer, rank, key: key.clone(), begun_at: now, slots: Vec::new(), due });
        }
    }

    /// For a share of the first stripe's first wave.
    pub fn on_sent(&mut self, now: Time, to: OfficeId, transfer: TransferId, lane: Lane) {
        let is_picked =
            |pick: &&mut Pick| (pick.transfer, pick.to) == (transfer, to) && now < pick.begun_at + LISTED_FOR;
        if let (Some(pick), None) = (self.pick.as_mut().filter(is_picked), lane.second) {
            pick.slots.push(lane.first);
            self.short_links.on_sampled(lane.first, pick.begun_at);
        }
    }

    /// With the key to seal it under.
    pub(super) fn take_waybill(
        &mut self,
        now: Time,
        links: &LinkManager,
        rng: &mut fastrand::Rng,
    ) -> Option<(Listing, TagKey)> {
        let Pick { to, transfer, key, begun_at, mut slots, .. } = self.pick.take_if(|pick| now >= pick.due)?;
        slots.sort_unstable();
        self.short_links.forget_steady(now);
        let mut lasting = slots.clone();
        lasting.retain(|slot| self.short_links.has_lasted(now, links, *slot, begun_at));
        slots.retain(|slot| lasting.contains(slot) || self.short_links.has_reached(*slot, begun_at));
        let through = rng.choice(lasting)?;
        Some((Listing { peer: to, transfer, begun_at, slots, through }, key))
    }

    /// A transfer's first share has been taken.
    pub fn on_first_share(&mut self, now: Time, from: OfficeId, transfer: TransferId, key: &TagKey) {
        let was_refused = self.refused_at.get(&from).is_some_and(|at| now < *at + WAYBILL_GAP);
        if was_refused || self.watched.contains_key(&(transfer, from)) {
            return;
        }
        let rank = rank(transfer, key);
        let has_its_part = self.watched.keys().filter(|(_, sender)| *sender == from).count() >= MOST_WATCHED_OF_ONE;
        if has_its_part || self.watched.len() >= MOST_WATCHED {
            let rivals = self.watched.iter().filter(|(id, it)| it.waybill.is_none() && (!has_its_part || id.1 == from));
            let highest = rivals.map(|(id, it)| (it.rank, *id)).max().filter(|(highest, _)| *highest > rank);
            let Some((_, id)) = highest else { return };
            self.watched.remove(&id);
        }
        let watched = Watched {
            rank,
            key: key.clone(),
            begun_at: now,
            arrivals: BTreeMap::new(),
            waybill: None,
            reached: Vec::new(),
        };
        self.watched.insert((transfer, from), watched);
        self.next_judgement.get_or_insert(now + WATCHED_FOR);
    }

    pub fn on_refusal(&mut self, now: Time, from: OfficeId) {
        self.refused_at.insert(from, now);
        self.next_judgement.get_or_insert(now + WATCHED_FOR);
    }

    /// For every share, spares too, whose tags nobody has checked.
    pub fn on_share(&mut self, now: Time, id: (TransferId, OfficeId), frame: &ShareFrame, back: Lane, key: &TagKey) {
        self.last_share_at = Some(now);
        let Lane { first: slot, second: None } = back else { return };
        self.fingerprints.resize(FINGERPRINTS, 0);
        let hash = FxBuildHasher.hash_one((id, frame.index, frame.stripe, frame.token.0, frame.offset, slot.rank()));
        let fingerprint = (hash >> 32) as u32;
        if std::mem::replace(&mut self.fingerprints[hash as usize % FINGERPRINTS], fingerprint) == fingerprint {
            self.repeaters.insert(slot);
        }
        if frame.stripe == 0
            && let Some(watched) = self.watched.get_mut(&id)
            && !watched.arrivals.contains_key(&slot)
            && frame.is_tagged_by(key)
        {
            watched.arrivals.insert(slot, now);
        }
    }

    /// The relays that have brought a share twice. Its sender may have sent it twice.
    pub(super) fn take_repeaters(&mut self) -> BTreeSet<Slot> {
        std::mem::take(&mut self.repeaters)
    }

    /// Whether it is worth opening.
    pub(super) fn admits(
        &mut self,
        now: Time,
        from: OfficeId,
        back: Lane,
        sealed: &Sealed<Waybill>,
        jammers: usize,
    ) -> bool {
        back.second.is_none()
            && sealed.byte_len() <= LONGEST_WAYBILL
            && self.is_within_ration(now, from, back.first, jammers)
    }

    /// If any of its transfers is watched.
    pub(super) fn key_of(&self, from: OfficeId) -> Option<&TagKey> {
        self.watched.iter().find(|(id, _)| id.1 == from).map(|(_, watched)| &watched.key)
    }

    /// Returns the listed relays that have brought nothing so far.
    pub(super) fn on_waybill(&mut self, peer: OfficeId, through: Slot, waybill: Waybill) -> Option<Listing> {
        let transfer = waybill.transfer;
        let watched = self.watched.get_mut(&(transfer, peer)).filter(|it| it.waybill.is_none())?;
        let slots = waybill.listed().filter(|slot| !watched.arrivals.contains_key(slot)).collect();
        watched.waybill = Some(waybill);
        Some(Listing { peer, transfer, begun_at: watched.begun_at, slots, through })
    }

    pub(super) fn on_answer(&mut self, from: OfficeId, transfer: TransferId, reached: Vec<Slot>) {
        if let Some(watched) = self.watched.get_mut(&(transfer, from)) {
            watched.reached.extend(reached);
        }
    }

    /// An honest sender has few, and jammers must not be able to use up its ration.
    fn is_within_ration(&mut self, now: Time, from: OfficeId, slot: Slot, jammers: usize) -> bool {
        if now >= self.waybills.1 {
            self.waybills = (BTreeMap::new(), now + WAYBILL_GAP);
        }
        let brought = self.waybills.0.entry(from).or_default();
        let is_within = brought.len() < 2 * (jammers + 1) && brought.iter().filter(|by| **by == slot).count() < 2;
        brought.extend(is_within.then_some(slot));
        is_within
    }

    /// Each listed share of the transfers whose time is up, with its sender and whether that reached the relay.
    pub(super) fn judge(&mut self, now: Time, links: &LinkManager) -> Vec<(OfficeId, Slot, Outcome, bool)> {
        if self.last_share_at.is_some_and(|at| now >= at + MEMORY) {
            *self =
                Self { pick: self.pick.take(), short_links: std::mem::take(&mut self.short_links), ..Self::default() };
        }
        if self.next_judgement.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let mut judged = Vec::new();
        for ((_, from), watched) in self.watched.extract_if(.., |_, it| now >= it.begun_at + WATCHED_FOR) {
            let outcomes = watched.outcomes().into_iter();
            let of_sound_links = outcomes.filter(|(slot, _)| links.has_trusted_since(*slot, watched.begun_at));
            judged.extend(of_sound_links.map(|(slot, outcome)| (from, slot, outcome, watched.reached.contains(&slot))));
        }
        self.refused_at.retain(|_, at| now < *at + WAYBILL_GAP);
        self.next_judgement = self.watched.values().map(|it| it.begun_at + WATCHED_FOR).min();
        judged
    }

    pub(super) fn due(&self) -> Time {
        let at_once = (!self.repeaters.is_empty()).then_some(Time::ZERO);
        self.pick.iter().map(|pick| pick.due).chain(self.next_judgement).chain(at_once).fold(Time::MAX, Time::min)
    }
}

impl Watched {
    /// None if most shares were missing or slow, which no few relays can cause.
    fn outcomes(&self) -> Vec<(Slot, Outcome)> {
        let listed = self.waybill.iter().flat_map(Waybill::listed);
        let delay_of = |slot| self.arrivals.get(&slot).map_or(Time::MAX, |at| *at - self.begun_at);
        let mut delays = Vec::from_iter(listed.map(|slot| (delay_of(slot), slot)));
        delays.sort_unstable();
        let Some(&(median, _)) = delays.get(delays.len() / 2).filter(|it| it.0 <= SLOWEST_HALF) else {
            return Vec::new();
        };
        let outcome = |delay| match delay {
            Time::MAX => Outcome::Missing,
            _ if delay > median * 3 + LATE_AFTER => Outcome::Late,
            _ => Outcome::Prompt,
        };
        delays.into_iter().map(|(delay, slot)| (slot, outcome(delay))).collect()
    }
}
