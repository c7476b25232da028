//! Most of a message's hundred shares are only put by, and so need no turn of the whole office.
//!
//! A driver may always feed many frames before a turn, so putting one off can cost time and nothing else.

use super::Office;
use crate::Time;

/// For what such frames leave to the turn: the share log, spills, and the count of what arrives.
const LONGEST_LULL: Time = Time::from_millis(40);
const MOST_BYTES_IN_A_LULL: usize = 128 << 10;
/// Frames are gathered for one part in so many of the delay to the farthest relays. A message loses half of that.
const DELAY_PARTS_FOR_GATHERING: u32 = 32;
const LONGEST_GATHERING: Time = Time::from_millis(3);

/// What has come by the links since the last turn.
#[derive(Default)]
pub(super) struct Lull {
    until: Time,
    bytes: usize,
    /// All that the office had sent at its last turn. A frame that leaves may have set a timer.
    sent_frames: u64,
}

impl Office {
    pub(super) fn begin_lull(&mut self, until: Time) {
        self.lull = Lull { until, bytes: 0, sent_frames: self.links.counters().sent_frames };
    }

    pub(super) fn end_lull(&mut self) {
        self.lull.until = Time::ZERO;
    }

    /// `is_routine` is for a share that completes nothing, or a relay's clock.
    pub(super) fn note_frame(&mut self, len: usize, is_routine: bool) {
        self.lull.bytes += len;
        let goes_on = is_routine
            && self.now < self.lull.until
            && self.lull.bytes <= MOST_BYTES_IN_A_LULL
            && self.lull.sent_frames == self.links.counters().sent_frames
            && !self.links.time_may_be_behind();
        let until = self.lull.until.min(self.now + LONGEST_LULL);
        self.lull.until = if goes_on { until.min(self.agenda.due(self.now)) } else { Time::ZERO };
    }

    pub(super) fn lull_ends_at(&self) -> Time {
        self.lull.until
    }

    pub(super) fn time_for_gathering(&self) -> Time {
        if self.now >= self.lull.until {
            return Time::ZERO;
        }
        (self.links.report().farthest() / DELAY_PARTS_FOR_GATHERING).min(LONGEST_GATHERING)
    }
}
