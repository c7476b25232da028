//! A relay's beats: pongs that a [resting](crate::link_manager) office has asked for once, to come at fixed times.
//!
//! The office dates each by its place in that timetable, so none may leave early.

use super::Links;
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_flow::Slot;
use splitmesh_roster::Member;
use std::collections::{BTreeMap, BTreeSet};

/// A wall clock that has moved by more against the running time has been set.
const CLOCK_STEP: Time = Time::from_secs(1);

#[derive(Default)]
pub(super) struct Beats {
    orders: BTreeMap<LinkId, Order>,
    timetable: BTreeSet<(Time, LinkId)>,
}

struct Order {
    next: Time,
    period: Time,
    told: Option<Word>,
}

/// What a pong says.
struct Word {
    digest: u64,
    /// The wall clock less the running time.
    clock_offset: Time,
    rest: Vec<u8>,
}

impl Word {
    fn of(now: Time, mut pong: Frame) -> Option<Self> {
        let Frame::Pong { roster_digest, clock_ms, .. } = &mut pong else { return None };
        let clock_offset = Time::from_millis(clock_ms.take().unwrap_or(0)).saturating_sub(now);
        Some(Self { digest: std::mem::take(roster_digest), clock_offset, rest: pong.encode() })
    }
}

impl Beats {
    pub fn order(&mut self, link: LinkId, next: Time, period: Time) {
        self.cancel(link);
        self.orders.insert(link, Order { next, period, told: None });
        self.timetable.insert((next, link));
    }

    pub fn cancel(&mut self, link: LinkId) {
        if let Some(order) = self.orders.remove(&link) {
            self.timetable.remove(&(order.next, link));
        }
    }

    pub fn note_pong(&mut self, now: Time, link: LinkId, pong: &Frame) {
        if let Some(order) = self.orders.get_mut(&link) {
            order.told = Word::of(now, pong.clone());
        }
    }

    pub fn due(&self) -> Time {
        self.timetable.first().map_or(Time::MAX, |(next, _)| *next)
    }

    /// One that has more news than a digest, or has slept through a beat, ends its order. The office then pings.
    fn take_next(&mut self, now: Time, word: Word) -> Option<(LinkId, Frame<'static>)> {
        let (_, link) = self.timetable.pop_first()?;
        let Order { next, period, told } = self.orders.remove(&link)?;
        let told = told.filter(|told| told.rest == word.rest && now < next + period)?;
        if told.clock_offset.abs_diff(word.clock_offset) > CLOCK_STEP {
            return None;
        }
        let beat = Frame::Beat { roster_digest: (word.digest != told.digest).then_some(word.digest) };
        self.orders
            .insert(link, Order { next: next + period, period, told: Some(Word { digest: word.digest, ..told }) });
        self.timetable.insert((next + period, link));
        Some((link, beat))
    }
}

impl Links {
    pub(super) fn send_beats(&mut self, now: Time) {
        while now >= self.beats.due()
            && let Some(word) = Word::of(now, self.pong(now))
        {
            self.beats.take_next(now, word).into_iter().for_each(|(link, beat)| self.send_upkeep(link, &beat));
        }
    }

    /// For an office: the relay's last pong was still true at `true_at`, but for a new digest.
    pub fn on_beat(&mut self, now: Time, (link, slot): (LinkId, Slot), new_digest: Option<u64>, true_at: Time) {
        self.witnesses.renew(now, &self.roster, slot, new_digest, true_at);
        self.note_if_published();
        if let Some(digest) = self.witnesses.digest_of(slot).filter(|digest| *digest != self.roster.digest()) {
            self.sync(now, link, Member::Relay(slot), Some(digest), false);
        }
    }
}
