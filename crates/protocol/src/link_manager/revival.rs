//! Gets silent links back. TCP resends ever more rarely, so a link that was used during a cut stays silent long after.

use super::LinkManager;
use super::dialling::IDLE_PAUSE;
use super::slot_link::{LONGEST_SILENCE, SHORTEST_SILENCE};
use crate::Time;
use splitmesh_flow::Slot;

const SCOUTING_PAUSE: Time = Time::from_millis(700);

#[derive(Default)]
pub(super) struct Revival {
    next_scout: Time,
    /// A message has lately run out of lanes.
    pub needed_until: Time,
    /// When a new link last took the place of a silent one, or the office came back from having none.
    pub reopened_at: Time,
}

impl LinkManager {
    /// Of the wanted links, `missed` are lost, the `silent` among them. Returns how long until it should be called again.
    ///
    /// Handshakes are dear, so they are spent only while messages are stuck or over a third of the links are lost. One silent link is then
    /// replaced now and then, and the rest as soon as that works.
    pub(super) fn revive_silent(&mut self, now: Time, mut silent: Vec<Slot>, missed: usize) -> Time {
        let is_needed = !self.settled || self.is_eager(now) || now < self.revival.needed_until;
        let is_urgent = (is_needed || missed * 2 > self.ends.len()) && !silent.is_empty();
        let is_scouting = is_urgent && now >= self.revival.next_scout;
        if is_scouting {
            self.revival.next_scout = now + SCOUTING_PAUSE;
        }
        self.rng.shuffle(&mut silent);
        // Links that were given up with no ping are untouched, and answer the moment that the path is open.
        let untouched: Vec<Slot> = silent.iter().copied().filter(|slot| self.slots[slot].ping.is_none()).collect();
        let pings = if self.ends.is_empty() { usize::from(is_scouting) } else { usize::MAX };
        untouched.into_iter().take(pings).for_each(|slot| _ = self.ping(now, slot));

        let (mut scouts, mut pause) = (usize::from(is_scouting), IDLE_PAUSE);
        for slot in silent {
            let entry = &self.slots[&slot];
            let is_expendable = is_urgent && entry.is_expendable(now);
            let is_overtaken = self.revival.reopened_at >= entry.since + SHORTEST_SILENCE;
            if now >= entry.since + LONGEST_SILENCE
                || is_expendable && (is_overtaken || std::mem::take(&mut scouts) > 0)
            {
                self.dial_slot(now, slot);
            } else {
                pause = pause.min(entry.since + LONGEST_SILENCE - now);
            }
        }
        if is_urgent { pause.min(self.revival.next_scout - now) } else { pause }
    }
}
