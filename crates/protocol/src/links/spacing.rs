//! Spaces out the writes on a busy office's links, so that several frames share each packet and system call.

use crate::tuning::SpacingTuning;
use crate::wire::OutgoingFrame;
use crate::{LinkId, Time, UnsealedAction};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// Covers a frame's allocation, so that the limit in bytes also limits the count.
const FRAME_OVERHEAD: usize = 64;

#[derive(Default)]
struct Spaced {
    spacing: Time,
    next_write: Time,
    frames: Vec<OutgoingFrame>,
    bytes: usize,
}

impl Spaced {
    fn release(&mut self, link: LinkId, actions: &mut VecDeque<UnsealedAction>) {
        actions.extend(self.frames.drain(..).map(|frame| UnsealedAction::Send { link, frame }));
        self.bytes = 0;
    }
}

/// Holds a spaced link's frames until its last write is long enough ago. A frame after a pause goes at once.
pub(super) struct Spacer {
    longest: Time,
    full_write_bytes: usize,
    links: FxHashMap<LinkId, Spaced>,
    /// One entry for each link with frames. Entries of links that have been flushed since are skipped.
    writes: BinaryHeap<Reverse<(Time, LinkId)>>,
}

impl Spacer {
    pub fn new(&SpacingTuning { longest, full_write_bytes, .. }: &SpacingTuning) -> Self {
        Self { longest, full_write_bytes, links: FxHashMap::default(), writes: BinaryHeap::new() }
    }

    /// Zero sends what is held, and forgets the link.
    pub fn set(&mut self, link: LinkId, spacing: Time, actions: &mut VecDeque<UnsealedAction>) {
        if !spacing.is_zero() {
            self.links.entry(link).or_default().spacing = spacing.min(self.longest);
        } else if let Some(mut spaced) = self.links.remove(&link) {
            spaced.release(link, actions);
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn retain(&mut self, link: LinkId, keep: impl Fn(&[u8]) -> bool) {
        self.links.get_mut(&link).into_iter().for_each(|spaced| spaced.frames.retain(|frame| keep(frame.head())));
    }

    pub fn send(&mut self, link: LinkId, frame: OutgoingFrame, actions: &mut VecDeque<UnsealedAction>) {
        let Some(spaced) = self.links.get_mut(&link) else {
            return actions.push_back(UnsealedAction::Send { link, frame });
        };
        if spaced.frames.is_empty() {
            self.writes.push(Reverse((spaced.next_write, link)));
        }
        spaced.bytes += frame.byte_len() + FRAME_OVERHEAD;
        spaced.frames.push(frame);
        if spaced.bytes >= self.full_write_bytes {
            spaced.release(link, actions);
        }
    }

    pub fn release_due(&mut self, now: Time, actions: &mut VecDeque<UnsealedAction>) {
        while let Some(&Reverse((at, link))) = self.writes.peek().filter(|Reverse((at, _))| *at <= now) {
            self.writes.pop();
            if let Some(spaced) = self.links.get_mut(&link).filter(|spaced| spaced.next_write == at) {
                spaced.release(link, actions);
                spaced.next_write = now + spaced.spacing;
            }
        }
    }

    pub fn due(&self) -> Time {
        self.writes.peek().map_or(Time::MAX, |Reverse((at, _))| *at)
    }
}

/// Judges from an office's count of frames whether it is busy.
#[derive(Default)]
pub(super) struct Meter {
    window: (Time, u64),
    busy_until: Time,
}

impl Meter {
    /// Once in each window, the spacing that `links` should have. It is at most `affordable`.
    pub fn review(
        &mut self,
        tuning: &SpacingTuning,
        now: Time,
        frames: u64,
        links: usize,
        affordable: impl FnOnce() -> Time,
    ) -> Option<Time> {
        let (since, before) = self.window;
        if now < since + tuning.window {
            return None;
        }
        self.window = (now, frames);
        let rate = (frames - before) * 1000 / (now - since).as_millis() as u64;
        if rate >= if now < self.busy_until { tuning.busy_rate / 4 * 3 } else { tuning.busy_rate } {
            self.busy_until = now + tuning.calm_for;
        }
        let wanted = Time::from_secs(links as u64) / tuning.writes_a_second;
        Some(if now < self.busy_until { wanted.min(affordable()) } else { Time::ZERO })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: LinkId = LinkId(1);

    fn ms(count: u64) -> Time {
        Time::from_millis(count)
    }

    /// Offers a frame of `len` bytes at each time, and returns when writes were made and how many frames each had.
    fn writes(spacing: Time, offers: &[(u64, usize)]) -> Vec<(u64, usize)> {
        let (mut spacer, mut actions) = (Spacer::new(&SpacingTuning::default()), VecDeque::new());
        spacer.set(LINK, spacing, &mut actions);
        let turn = |now| {
            for (_, len) in offers.iter().filter(|(at, _)| *at == now) {
                spacer.send(LINK, vec![0; *len].into(), &mut actions);
            }
            spacer.release_due(ms(now), &mut actions);
            (!actions.is_empty()).then(|| (now, actions.drain(..).count()))
        };
        (0..500).filter_map(turn).collect()
    }

    #[test]
    fn frames_close_together_share_a_write_and_one_after_a_pause_does_not_wait() {
        let offers = [0, 1, 5, 19, 25, 100].map(|at| (at, 400));
        assert_eq!(writes(ms(20), &offers), [(0, 1), (20, 3), (40, 1), (100, 1)]);
        assert_eq!(writes(Time::ZERO, &offers).len(), offers.len());
    }

    #[test]
    fn what_is_held_is_bounded_in_time_and_bytes() {
        assert_eq!(writes(Time::from_secs(60), &[(0, 1), (1, 1)]), [(0, 1), (40, 1)]);
        assert_eq!(writes(ms(20), &[(0, 1), (1, 20_000), (2, 20_000), (3, 1)]), [(0, 1), (2, 2), (20, 1)]);
    }

    #[test]
    fn only_a_busy_office_on_long_paths_spaces_its_links() {
        let (mut meter, mut frames) = (Meter::default(), 0);
        let seconds = [(19_000, 80), (30_000, 80), (50_000, 80), (50_000, 0), (25_000, 10), (0, 80)];
        let spacings = (1..).zip(seconds).map(|(second, (rate, affordable))| {
            frames += rate;
            meter
                .review(&SpacingTuning::default(), Time::from_secs(second), frames, 600, || ms(affordable))
                .unwrap()
                .as_millis()
        });
        assert_eq!(spacings.collect::<Vec<_>>(), [0, 0, 30, 0, 10, 30]);
        assert_eq!(
            meter.review(&SpacingTuning::default(), Time::from_secs(10), frames, 600, || ms(80)),
            Some(Time::ZERO)
        );
    }
}
