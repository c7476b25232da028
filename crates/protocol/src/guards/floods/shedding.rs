//! Has the relays drop all shares that bear no token, once those have buried a thin downlink.
//!
//! A stranger cannot know that the link is thin, so its first window proves nothing until it has filled the link for
//! many seconds, and a flood has by then queued many more. Shedding blames nobody and needs no proof: an honest
//! sender has a token with its first answer, and sends again what was dropped.

use super::{Junk, Tally};
use crate::Time;
use crate::links::Links;

/// A link is thin if it carries no more bytes a second, and so takes 2 s over a stranger's first window.
pub(super) const THIN: u64 = 192 << 10;

#[derive(Default)]
pub(super) struct Shedding {
    /// What has come with no token since such shares began to fill the link.
    tally: Tally,
    since: Time,
    /// How many transfers, besides each sender's first, have begun meanwhile.
    further_transfers: u32,
    until: Time,
}

impl Shedding {
    pub fn time_left(&self, now: Time) -> Option<Time> {
        (now < self.until).then(|| self.until - now)
    }

    pub fn note_further_transfer(&mut self) {
        self.further_transfers += 1;
    }

    /// `rated` is a second of the downlink's rate, which may be a guess, and `peak` the most that a second has brought.
    /// Returns for how long to shed, if that is to begin now. It is brief, since honest strangers cause most of it.
    pub fn note(&mut self, now: Time, links: &Links, junk: Junk, (rated, peak): (u64, u64)) -> Option<Time> {
        let tuning = &links.tuning().floods;
        // What comes early in a shedding was already on its way.
        if rated > THIN || now + tuning.first_mute / 2 < self.until {
            return None;
        }
        let second = rated.min(peak).max(tuning.least_flood_bytes);
        if now > self.since + Time::from_secs(1) + Time::from_millis(2_000 * self.tally.total / second) {
            *self = Self { since: now, until: self.until, ..Self::default() };
        }
        let is_buried = self.tally.add(junk, (second / 2).max(tuning.least_flood_bytes), links.jammers())
 // One large message is the usual cause, and a frame on every link would only slow it.
 && self.further_transfers > 1;
        if is_buried {
            *self = Self { until: now + tuning.first_mute, ..Self::default() };
        }
        is_buried.then_some(tuning.first_mute)
    }

    /// More has come in one name than an honest office sends. That is no proof, since jammers may have sent it, but each
    /// gap in the shedding would let a flood's queue build again. Returns for how long to shed, if that is longer now.
    pub fn prolong(&mut self, now: Time, links: &Links) -> Option<Time> {
        let tuning = &links.tuning().floods;
        let is_brief = self.time_left(now).is_some_and(|left| left <= tuning.first_mute);
        self.until = if is_brief { now + tuning.longest_mute } else { self.until };
        is_brief.then_some(tuning.longest_mute)
    }
}
