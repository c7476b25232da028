//! Has the relays drop floods of useless frames before they reach this office's downlink.
//!
//! Any relay on a lane can invent or replay a frame in any office's name. So a frame counts only against its own
//! lane, and an office is muted everywhere only for what no set of jammers can have sent.

use crate::links::{Links, RateLimit};
use crate::wire::{Frame, MuteTarget, UNSOLICITED_SHARES};
use crate::{LinkId, OfficeName, Time, Warning};
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::{BTreeMap, BTreeSet};

/// A frame that this office had no use for.
#[derive(Clone, Copy)]
pub(super) struct Junk {
    pub from: OfficeId,
    /// Its first relay is the one that delivered the frame.
    pub back: Lane,
    pub bytes: u64,
    pub has_bad_tag: bool,
}

/// One source's useless bytes.
#[derive(Default)]
struct Tally {
    by_relay: BTreeMap<Slot, u64>,
    total: u64,
    /// The total at which it may next prove to be a flood.
    review_at: u64,
}

impl Tally {
    /// Returns whether the source itself has now sent `flood` bytes.
    fn add(&mut self, junk: Junk, flood: u64, jammers: usize) -> bool {
        junk.back.slots().for_each(|relay| *self.by_relay.entry(relay).or_default() += junk.bytes);
        self.total += junk.bytes;
        if self.total < self.review_at.max(flood) {
            return false;
        }
        let lacking = flood.saturating_sub(self.beyond_doubt(jammers));
        self.review_at = self.total + lacking.max(flood / 16);
        lacking == 0
    }

    /// The bytes that are left, whichever relays the jammers are.
    fn beyond_doubt(&self, jammers: usize) -> u64 {
        let mut loads: Vec<u64> = self.by_relay.values().copied().collect();
        loads.sort_unstable();
        self.total.saturating_sub(loads.iter().rev().take(jammers).sum())
    }
}

/// The bytes that have arrived in this half second and in the one before.
#[derive(Default)]
struct Arrivals {
    half_second: u128,
    bytes: [u64; 2],
}

/// What is counted afresh in each window.
#[derive(Default)]
struct Window {
    ends_at: Time,
    tallies: BTreeMap<OfficeId, Tally>,
    lanes: BTreeMap<(OfficeId, Slot, Option<Slot>), u64>,
    bad_tag_bytes: u64,
    /// The most that has arrived in a second. Junk passes it only by lasting, however fast the link is.
    peak_bytes: u64,
    /// By the relay that was asked.
    muted_lanes: BTreeMap<Slot, (BTreeSet<MuteTarget>, RateLimit)>,
}

#[derive(Clone, Copy, Default)]
struct Muted {
    until: Time,
    /// In a row.
    times: u32,
    key: Option<PublicKey>,
}

#[derive(Default)]
pub(super) struct Floods {
    window: Window,
    arrivals: Arrivals,
    muted: BTreeMap<OfficeId, Muted>,
    relays: BTreeMap<Slot, LinkId>,
    sheds_until: Time,
}

impl Floods {
    pub fn on_up(&mut self, now: Time, links: &mut Links, link: LinkId, slot: Slot) {
        self.relays.insert(slot, link);
        for (&office, Muted { until, .. }) in self.muted.iter().filter(|(_, muted)| now < muted.until) {
            links.send_upkeep(link, &mute_frame(MuteTarget::Office(office), *until - now));
        }
    }

    pub fn on_down(&mut self, link: LinkId) {
        self.relays.retain(|_, open| *open != link);
    }

    /// For every body, of use or not.
    pub fn on_arrival(&mut self, now: Time, bytes: u64) {
        let (arrivals, half_second) = (&mut self.arrivals, now.as_millis() / 500);
        match half_second - std::mem::replace(&mut arrivals.half_second, half_second) {
            0 => arrivals.bytes[0] += bytes,
            1 => arrivals.bytes = [bytes, arrivals.bytes[0]],
            _ => arrivals.bytes = [bytes, 0],
        }
    }

    /// First windows that this office would turn away are better dropped before they take up its downlink.
    pub fn shed_first_windows(&mut self, now: Time, links: &mut Links) {
        if now >= self.sheds_until {
            let length = links.tuning().floods.shedding;
            self.sheds_until = now + length;
            let frame = mute_frame(MuteTarget::Kind(UNSOLICITED_SHARES), length);
            self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
        }
    }

    /// A stolen office's successor has its number, and has done nothing.
    pub fn pardon_successors(&mut self, links: &mut Links) {
        self.muted.retain(|&office, muted| {
            let is_same = muted.key == key_of(links, office);
            if !is_same {
                let frame = mute_frame(MuteTarget::Office(office), Time::ZERO);
                self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
            }
            is_same
        });
    }

    fn mute(&mut self, now: Time, links: &mut Links, office: OfficeId) {
        let tuning = &links.tuning().floods;
        self.muted.retain(|_, muted| now < muted.until + tuning.longest_mute);
        let Muted { until, times, key } = self.muted.entry(office).or_default();
        if now >= *until {
            let length = (tuning.first_mute * tuning.mute_growth.pow((*times).min(4))).min(tuning.longest_mute);
            (*until, *times, *key) = (now + length, *times + 1, key_of(links, office));
            let frame = mute_frame(MuteTarget::Office(office), length);
            self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
            links.warn_sparingly(now, Warning::Muted(OfficeName::of(links.roster(), office), length.as_secs() as u16));
        }
    }

    pub fn note(&mut self, now: Time, links: &mut Links, junk: Junk, downlink_kbit_s: Option<u32>) {
        let tuning = &links.tuning().floods;
        if now >= self.window.ends_at {
            self.window = Window { ends_at: now + tuning.window, ..Window::default() };
        }
        let Muted { until: muted_until, times, .. } = self.muted.get(&junk.from).copied().unwrap_or_default();
        // It was on its way before the mute, or its relay is a jammer.
        if now < muted_until {
            return;
        }
        self.window.peak_bytes = self.window.peak_bytes.max(self.arrivals.bytes.iter().sum());
        let downlink = downlink_kbit_s.map_or(self.window.peak_bytes, |kbit_s| u64::from(kbit_s) * 125);
        let flood = downlink.clamp(tuning.least_flood_bytes, tuning.most_flood_bytes);
        let is_lane_flooded = if junk.has_bad_tag {
            // An honest lane carries no bad tags, so in a flood of them one is enough.
            self.window.bad_tag_bytes += junk.bytes;
            self.window.bad_tag_bytes > flood
        } else {
            self.window.count_lane(junk, tuning.most_lanes) > flood / tuning.lane_fraction
        };
        let has_record = times > 0 && now < muted_until + tuning.window;
        let allowed = if has_record { flood / tuning.lane_fraction } else { flood };
        // A relay that this roster lacks cannot be discounted, and may be a jammer.
        let is_listed = junk.back.slots().all(|slot| links.roster().relay(slot).is_some());
        if is_listed && self.window.tally(junk.from, tuning.most_sources).add(junk, allowed, links.jammers()) {
            self.window.tallies.remove(&junk.from);
            return self.mute(now, links, junk.from);
        }
        if is_lane_flooded {
            self.mute_lane(now, links, junk);
        }
    }

    fn mute_lane(&mut self, now: Time, links: &mut Links, Junk { from, back, .. }: Junk) {
        let Some(&link) = self.relays.get(&back.first) else { return };
        let tuning = &links.tuning().floods;
        let (muted, limit) = self.window.muted_lanes.entry(back.first).or_default();
        let names = muted.iter().filter(|target| matches!(target, MuteTarget::Lane(_, via) if *via == back.second));
        let forger = back.second.filter(|_| names.count() >= tuning.forged_names);
        let target = forger.map_or(MuteTarget::Lane(from, back.second), MuteTarget::Relay);
        let is_covered = MuteTarget::covering(from, back.second, &[]).any(|target| muted.contains(&target));
        if !is_covered && limit.take(now, tuning.lane_mutes) {
            muted.insert(target);
            links.send_upkeep(link, &mute_frame(target, tuning.window));
        }
    }
}

/// Forgetting only ever excuses a source, so a full table forgets.
impl Window {
    /// Returns the bytes that the frame's lane has carried from its source.
    fn count_lane(&mut self, junk: Junk, most_lanes: usize) -> u64 {
        if self.lanes.len() >= most_lanes {
            self.lanes.clear();
        }
        let bytes = self.lanes.entry((junk.from, junk.back.first, junk.back.second)).or_default();
        *bytes += junk.bytes;
        *bytes
    }

    fn tally(&mut self, source: OfficeId, most_sources: usize) -> &mut Tally {
        if self.tallies.len() >= most_sources
            && !self.tallies.contains_key(&source)
            && let Some((&least, _)) = self.tallies.iter().min_by_key(|(_, tally)| tally.total)
        {
            self.tallies.remove(&least);
        }
        self.tallies.entry(source).or_default()
    }
}

fn key_of(links: &Links, office: OfficeId) -> Option<PublicKey> {
    links.roster().office(office).map(|office| office.key)
}

fn mute_frame(target: MuteTarget, length: Time) -> Frame<'static> {
    Frame::Mute { target, seconds: length.as_millis().div_ceil(1000).try_into().unwrap_or(u16::MAX) }
}
