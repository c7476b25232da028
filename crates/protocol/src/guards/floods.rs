//! Has the relays drop floods of useless frames before they reach this office's downlink.
//!
//! Any relay on a lane can invent or replay a frame in any office's name. So a frame counts only against its own
//! lane, and an office is muted everywhere only for well-tagged shares beyond its credit, which no set of jammers can
//! have sent.

mod shedding;

use crate::links::{Links, RateLimit};
use crate::tuning::FloodTuning;
use crate::wire::{Body, Frame, MuteTarget};
use crate::{LinkId, OfficeName, Time, Warning};
use shedding::Shedding;
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::{BTreeMap, BTreeSet};

/// A frame that this office had no use for.
#[derive(Clone, Copy)]
pub(crate) struct Junk {
    pub from: OfficeId,
    /// Its first relay is the one that delivered the frame.
    pub back: Lane,
    pub bytes: u64,
}

/// What is known of a sender whose well-tagged shares seem to be beyond its credit.
#[derive(Clone, Copy)]
pub(crate) struct Excess {
    /// The most of this kind that it can have sent if it is honest.
    pub allowed: u64,
    pub kind: Kind,
    /// It has heard this incarnation, and so knows what it may send.
    pub has_heard: bool,
}

/// Each is counted by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Bytes with a bad tag, or with none that can be checked.
    Forgeable,
    /// Bytes of shares that bear a token.
    Late,
    /// Bytes of shares that do not, and the number of their transfers.
    Blind,
    BlindTransfers,
}

/// One source's useless bytes of one kind.
#[derive(Default)]
struct Tally {
    by_relay: BTreeMap<Slot, u64>,
    total: u64,
    /// The total at which it may next prove to be a flood.
    review_at: u64,
    is_flood: bool,
}

impl Tally {
    /// Returns whether the source itself has now sent `flood` bytes.
    fn add(&mut self, junk: Junk, flood: u64, jammers: usize) -> bool {
        junk.back.slots().for_each(|relay| *self.by_relay.entry(relay).or_default() += junk.bytes);
        self.total += junk.bytes;
        if !self.is_flood && self.total >= self.review_at.max(flood) {
            let lacking = flood.saturating_sub(self.beyond_doubt(jammers));
            (self.review_at, self.is_flood) = (self.total + lacking.max(flood / 16), lacking == 0);
        }
        self.is_flood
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
    tallies: BTreeMap<(OfficeId, Kind), Tally>,
    lanes: BTreeMap<(OfficeId, Slot, Option<Slot>), u64>,
    forgeable_bytes: u64,
    /// What each relay has delivered of them since it was asked to mute a lane.
    despite_mutes: BTreeMap<Slot, u64>,
    /// The most that has arrived in a second. Junk passes it only by lasting, however fast the link is.
    peak_bytes: u64,
    /// It costs a frame on every link.
    has_muted_kind: bool,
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
struct LanesMuted {
    until: Time,
    times: u32,
    key: Option<PublicKey>,
    targets: BTreeSet<(Slot, MuteTarget)>,
}

#[derive(Default)]
pub(crate) struct Floods {
    window: Window,
    arrivals: Arrivals,
    muted: BTreeMap<OfficeId, Muted>,
    /// Sources whose lanes are muted for long: the key that each had, and the last relays that were told.
    lanes_muted: BTreeMap<OfficeId, LanesMuted>,
    /// When to name each of them, if it then has the same key: this office's roster may be behind.
    suspects: BTreeMap<OfficeId, Time>,
    relays: BTreeMap<Slot, LinkId>,
    shedding: Shedding,
    first_linked_at: Option<Time>,
    pub has_predecessor: bool,
}

impl Floods {
    pub fn on_up(&mut self, now: Time, links: &mut Links, link: LinkId, slot: Slot) {
        self.relays.insert(slot, link);
        self.first_linked_at.get_or_insert(now);
        for (&office, Muted { until, .. }) in self.muted.iter().filter(|(_, muted)| now < muted.until) {
            links.send_upkeep(link, &mute_frame(MuteTarget::Office(office), *until - now));
        }
        self.shedding.time_left(now).into_iter().for_each(|left| links.send_upkeep(link, &shed_frame(left)));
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

    /// Returns when to be called again.
    pub fn advance(&mut self, now: Time, links: &mut Links) -> Time {
        self.pardon_successors(links);
        self.suspects.retain(|office, _| self.lanes_muted.contains_key(office));
        for (office, _) in self.suspects.extract_if(.., |_, due| now >= *due) {
            links.warn_sparingly(now, Warning::JunkFlood(OfficeName::of(links.roster(), office)));
        }
        self.suspects.values().copied().min().unwrap_or(Time::MAX)
    }

    /// A stolen office's successor has its number, and has done nothing.
    fn pardon_successors(&mut self, links: &mut Links) {
        self.muted.retain(|&office, muted| {
            let is_same = muted.key == key_of(links, office);
            if !is_same {
                let frame = mute_frame(MuteTarget::Office(office), Time::ZERO);
                self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
            }
            is_same
        });
        for (_, muted) in
            self.lanes_muted.extract_if(.., |&office, muted| muted.key != key_of(links, office)).collect::<Vec<_>>()
        {
            for (link, target) in
                muted.targets.iter().filter_map(|(relay, target)| Some((self.relays.get(relay)?, target)))
            {
                links.send_upkeep(*link, &mute_frame(*target, Time::ZERO));
            }
        }
    }

    fn mute(&mut self, now: Time, links: &mut Links, office: OfficeId) {
        let tuning = &links.tuning().floods;
        self.muted.retain(|_, muted| now < muted.until + tuning.longest_mute);
        let Muted { until, times, key } = self.muted.entry(office).or_default();
        let length = mute_length(tuning, *times);
        (*until, *times, *key) = (now + length, *times + 1, key_of(links, office));
        let frame = mute_frame(MuteTarget::Office(office), length);
        self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
        links.warn_sparingly(now, Warning::Muted(OfficeName::of(links.roster(), office), length.as_secs() as u16));
    }

    /// A second of the downlink. `None` if the frame's source is muted, so that it counts for nothing.
    fn flood_bytes(&mut self, now: Time, links: &Links, from: OfficeId, downlink_kbit_s: Option<u32>) -> Option<u64> {
        let tuning = &links.tuning().floods;
        if now >= self.window.ends_at {
            self.window = Window { ends_at: now + tuning.window, ..Window::default() };
            self.lanes_muted.retain(|_, muted| now < muted.until + tuning.window);
        }
        self.window.peak_bytes = self.window.peak_bytes.max(self.arrivals.bytes.iter().sum());
        let downlink = downlink_kbit_s.map_or(self.window.peak_bytes, |kbit_s| u64::from(kbit_s) * 125);
        // It was on its way before the mute, or its relay is a jammer. Near the mute's end it shows a queue that lasts.
        let is_muted = self.muted.get(&from).is_some_and(|muted| now + tuning.first_mute / 2 < muted.until);
        (!is_muted).then(|| downlink.clamp(tuning.least_flood_bytes, tuning.most_flood_bytes))
    }

    /// Whether no set of jammers can account for what has come in the source's name beyond `allowed`.
    fn is_own_flood(&mut self, links: &Links, junk: Junk, kind: Kind, allowed: u64) -> bool {
        // A relay that this roster lacks cannot be discounted, and may be a jammer.
        let is_listed = junk.back.slots().all(|slot| links.roster().relay(slot).is_some());
        let most_sources = links.tuning().floods.most_sources;
        is_listed && self.window.tally((junk.from, kind), most_sources).add(junk, allowed, links.jammers())
    }

    /// For a frame with a bad tag or with none that can be checked. An honest lane carries none, so in a flood of them
    /// one is enough to mute its lane.
    pub fn note_forgeable(&mut self, now: Time, links: &mut Links, junk: Junk, downlink_kbit_s: Option<u32>) {
        let Some(flood) = self.flood_bytes(now, links, junk.from, downlink_kbit_s) else { return };
        self.window.forgeable_bytes += junk.bytes;
        let has_record = self.lanes_muted.contains_key(&junk.from);
        let is_own = has_record || self.is_own_flood(links, junk, Kind::Forgeable, flood);
        if is_own || self.window.forgeable_bytes > flood {
            self.mute_lane(now, links, junk, is_own);
        }
    }

    /// For the same frame. Returns whether its relay alone has filled a thin downlink for seconds, despite a mute. It is a
    /// jammer or has a long queue of junk, and only closing its link ends either.
    pub fn buries_downlink(&mut self, junk: Junk, downlink_kbit_s: Option<u32>) -> bool {
        let second = downlink_kbit_s.map(|kbit_s| u64::from(kbit_s) * 125).filter(|bytes| *bytes <= shedding::THIN);
        let Some(second) = second.filter(|_| self.window.muted_lanes.contains_key(&junk.back.first)) else {
            return false;
        };
        let bytes = self.window.despite_mutes.entry(junk.back.first).or_default();
        *bytes += junk.bytes;
        *bytes > (2 * second).max(3 * crate::MAX_FRAME as u64)
    }

    /// No body that begins with this byte can be read here, so if a source floods with them, the relays drop all.
    pub fn note_unknown_kind(&mut self, links: &mut Links, from: OfficeId, kind: u8) {
        let tuning = &links.tuning().floods;
        if self.lanes_muted.contains_key(&from) && !std::mem::replace(&mut self.window.has_muted_kind, true) {
            let frame = mute_frame(MuteTarget::Kind(kind), tuning.longest_mute);
            self.relays.values().for_each(|link| links.send_upkeep(*link, &frame));
        }
    }

    pub fn note_excess(
        &mut self,
        now: Time,
        links: &mut Links,
        junk: Junk,
        excess: Excess,
        downlink_kbit_s: Option<u32>,
    ) {
        let Some(flood) = self.flood_bytes(now, links, junk.from, downlink_kbit_s) else { return };
        self.shed_if_buried(now, links, junk, excess, flood);
        let tuning = &links.tuning().floods;
        let lane_bytes = self.window.count_lane(junk, tuning.most_lanes);
        let is_lane_flooded = lane_bytes > (flood + excess.allowed) / tuning.lane_fraction;
        // One that was proved a moment ago is not excused its first windows again.
        let has_record = self.muted.get(&junk.from).is_some_and(|muted| now < muted.until + tuning.window);
        let allowed = if has_record { excess.allowed.min(flood / tuning.lane_fraction) } else { excess.allowed };
        let is_own = self.is_own_flood(links, junk, excess.kind, allowed);
        if is_own && excess.has_heard {
            self.window.tallies.remove(&(junk.from, excess.kind));
            self.mute(now, links, junk.from);
        } else if is_own || is_lane_flooded {
            self.mute_lane(now, links, junk, is_own);
        }
    }

    fn shed_if_buried(&mut self, now: Time, links: &mut Links, junk: Junk, excess: Excess, flood: u64) {
        let seen = self.window.tallies.get(&(junk.from, excess.kind)).map_or(0, |tally| tally.total) + junk.bytes;
        let brief = match excess.kind {
            Kind::Blind => self.shedding.note(now, links, junk, (flood, self.window.peak_bytes)),
            Kind::BlindTransfers => {
                self.shedding.note_further_transfer();
                None
            }
            Kind::Late | Kind::Forgeable => return,
        };
        let long = (seen >= excess.allowed).then(|| self.shedding.prolong(now, links)).flatten();
        if let Some(length) = long.or(brief) {
            self.relays.values().for_each(|link| links.send_upkeep(*link, &shed_frame(length)));
        }
    }

    /// A lane of a source that floods by its own doing is muted for long.
    fn mute_lane(&mut self, now: Time, links: &mut Links, Junk { from, back, .. }: Junk, is_own: bool) {
        let Some(&link) = self.relays.get(&back.first) else { return };
        let tuning = &links.tuning().floods;
        let (muted, limit) = self.window.muted_lanes.entry(back.first).or_default();
        let count = |is_like: &dyn Fn(OfficeId, Option<Slot>) -> bool| {
            muted
                .iter()
                .filter(|target| matches!(target, MuteTarget::Lane(office, via) if is_like(*office, *via)))
                .count()
        };
        let target = match back.second {
            Some(forger) if count(&|_, via| via == back.second) >= tuning.forged_names => MuteTarget::Relay(forger),
            // More first relays than there are jammers have passed it here, so all its lanes that end here carry it.
            _ if count(&|office, _| office == from) > links.jammers() => MuteTarget::Office(from),
            via => MuteTarget::Lane(from, via),
        };
        let is_covered = MuteTarget::covering(from, back.second, &[]).any(|target| muted.contains(&target));
        if is_covered || !limit.take(now, tuning.lane_mutes) {
            return;
        }
        muted.insert(target);
        let mut length = tuning.window;
        if is_own && !matches!(target, MuteTarget::Relay(_)) {
            let muted = self.lanes_muted.entry(from).or_default();
            if now >= muted.until {
                // It has no first, short mute: each lane's next frame would be seen only at the end of a new queue.
                let times = muted.times + 1;
                let until = now + mute_length(tuning, times);
                *muted = LanesMuted { until, times, key: key_of(links, from), targets: BTreeSet::new() };
            }
            muted.targets.insert((back.first, target));
            length = length.max(muted.until - now);
            // What was on its way to the last start, with its credit, key or version, accuses nobody.
            let is_just_back = self.first_linked_at.is_some_and(|at| now < at + links.tuning().floods.window * 2);
            if !(self.has_predecessor && is_just_back) {
                self.suspects.entry(from).or_insert(now + links.tuning().key_change_time());
            }
        }
        links.send_upkeep(link, &mute_frame(target, length));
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

    fn tally(&mut self, source: (OfficeId, Kind), most_sources: usize) -> &mut Tally {
        if self.tallies.len() >= most_sources
            && !self.tallies.contains_key(&source)
            && let Some((&least, _)) = self.tallies.iter().min_by_key(|(_, tally)| tally.total)
        {
            self.tallies.remove(&least);
        }
        self.tallies.entry(source).or_default()
    }
}

fn mute_length(tuning: &FloodTuning, earlier_mutes: u32) -> Time {
    (tuning.first_mute * tuning.mute_growth.pow(earlier_mutes.min(4))).min(tuning.longest_mute)
}

fn key_of(links: &Links, office: OfficeId) -> Option<PublicKey> {
    links.roster().office(office).map(|office| office.key)
}

fn shed_frame(length: Time) -> Frame<'static> {
    mute_frame(MuteTarget::Kind(Body::BLIND_SHARES), length)
}

fn mute_frame(target: MuteTarget, length: Time) -> Frame<'static> {
    Frame::Mute { target, seconds: length.as_millis().div_ceil(1000).try_into().unwrap_or(u16::MAX) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_of_tallies_forgets_its_smallest() {
        let (mut window, most) = (Window::default(), FloodTuning::default().most_sources);
        let source = |number: usize| (OfficeId(number as u32), Kind::Late);
        for number in 0..=most {
            window.tally(source(number), most).total = 1 + number.abs_diff(7) as u64;
        }
        assert_eq!((window.tallies.len(), window.tallies.contains_key(&source(7))), (most, false));
    }
}
