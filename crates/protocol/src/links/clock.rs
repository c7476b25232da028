//! A relay's wall clock, and when it tells an office the time unasked.
//!
//! An office that was paused with all its clocks sees no gap, so it does not know to ask.

use super::Links;
use crate::store::DATE_AGREEMENT;
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_roster::Member;

/// The time that a link was last told is no older than this, and an office's may be as much behind that unnoticed.
pub(crate) const CLOCK_SLACK: Time = Time::from_secs(DATE_AGREEMENT.as_secs() / 2);

impl Links {
    pub(super) fn clock_ms(&self, now: Time) -> Option<u64> {
        self.wall_clock.map(|(then, clock)| (clock + now.saturating_sub(then)).as_millis() as u64)
    }

    /// Call before forwarding on the link, and before feeding it from its queue.
    pub fn tell_time_if_stale(&mut self, now: Time, link: LinkId) {
        let Some((clock_ms, state)) = self.clock_ms(now).zip(self.table.get_mut(&link)) else { return };
        if matches!(state.member, Some(Member::Office(_)))
            && Time::from_millis(clock_ms.abs_diff(state.told_clock_ms)) > CLOCK_SLACK
            && !self.blocked.contains_key(&link)
        {
            state.told_clock_ms = clock_ms;
            self.emit(link, Frame::Clock { clock_ms }.encode());
        }
    }
}
