//! Has the relays drop all shares that bear no token, while those bury a thin downlink.
//!
//! A stranger cannot know that the link is thin, so its first window proves nothing until it has filled the link for
//! many seconds, and a flood has by then queued many more. Shedding blames nobody and needs no proof: an honest
//! sender has a token with its first ack, and sends again what was dropped.

use super::{Junk, Tally, mute_length};
use crate::Time;
use crate::links::Links;
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

/// A link is thin if it carries no more bytes a second, and so takes 2 s over a stranger's first window.
const THIN: u64 = 192 << 10;

#[derive(Default)]
pub(super) struct Shedding {
    /// What has come with no token since such shares began to fill the link, and from whom.
    tally: Tally,
    since: Time,
    sources: BTreeSet<OfficeId>,
    /// The last shedding: when it ends, how many there have been in a row, and whose shares caused it.
    until: Time,
    times: u32,
    causes: BTreeSet<OfficeId>,
}

impl Shedding {
    pub fn time_left(&self, now: Time) -> Option<Time> {
        (now < self.until).then(|| self.until - now)
    }

    /// `rated` is a second of the downlink's rate, which may be a guess, and `peak` the most that a second has brought.
    /// Returns for how long to shed, if that is to begin now.
    pub fn note(&mut self, now: Time, links: &Links, junk: Junk, (rated, peak): (u64, u64)) -> Option<Time> {
        let tuning = &links.tuning().floods;
        // What comes early in a shedding was already on its way.
        if rated > THIN || now + tuning.first_mute / 2 < self.until {
            return None;
        }
        let second = rated.min(peak).max(tuning.least_flood_bytes);
        if now > self.since + Time::from_secs(1) + Time::from_millis(2_000 * self.tally.total / second) {
            (self.tally, self.since, self.sources) = (Tally::default(), now, BTreeSet::new());
        }
        self.sources.insert(junk.from);
        let is_repeat = now < self.until + tuning.window && self.causes.contains(&junk.from);
        if !self.tally.add(junk, if is_repeat { second / tuning.lane_fraction } else { second }, links.jammers()) {
            return None;
        }
        let times = if is_repeat { self.times } else { 0 };
        let (length, causes) = (mute_length(tuning, times), std::mem::take(&mut self.sources));
        *self = Self { until: now + length, times: times + 1, causes, ..Self::default() };
        Some(length)
    }
}
