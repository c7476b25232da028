//! Gets silent links back. TCP resends ever more rarely, so a link that was used during a cut stays silent long after,
//! and one whose address has changed stays silent for ever.

use super::LinkManager;
use super::dialling::Round;
use crate::Time;
use splitmesh_flow::Slot;

#[derive(Default)]
pub(super) struct Revival {
    next_scout: Time,
    /// A message has lately run out of lanes.
    pub needed_until: Time,
    /// When a new link last took the place of a silent one, or the office came back from having none.
    pub reopened_at: Time,
}

impl LinkManager {
    /// Of the wanted links, `missed` are lost, the `silent` among them.
    ///
    /// Handshakes are dear, so they are spent only while messages are stuck or over a third of the links are lost.
    /// One silent link is then replaced now and then, and the rest as soon as that works.
    pub(super) fn revive_silent(&mut self, round: &mut Round, mut silent: Vec<Slot>, missed: usize) {
        let (now, tuning) = (round.now, self.tuning.links.liveness);
        let is_needed = !self.standing.has_settled() || round.is_eager || now < self.revival.needed_until;
        let is_urgent = (is_needed || missed * 2 > self.ends.len()) && !silent.is_empty();
        let is_scouting = is_urgent && now >= self.revival.next_scout;
        if is_scouting {
            self.revival.next_scout = now + tuning.revival_pause;
        }
        if is_urgent {
            round.come_back_within(self.revival.next_scout - now);
        }
        self.rng.shuffle(&mut silent);
        // Links that were given up with no ping are untouched, and answer the moment that the path is open.
        let untouched: Vec<Slot> = silent.iter().copied().filter(|slot| self.slots[slot].ping.is_none()).collect();
        let pings = if self.ends.is_empty() { usize::from(is_scouting) } else { usize::MAX };
        untouched.into_iter().take(pings).for_each(|slot| _ = self.ping(now, slot));

        let mut has_scout = is_scouting;
        for slot in silent {
            let entry = &self.slots[&slot];
            let is_expendable = is_urgent && entry.is_expendable(now, &tuning);
            let is_overtaken = self.revival.reopened_at >= entry.since + tuning.shortest_silence;
            if now >= entry.since + tuning.longest_silence || is_expendable && is_overtaken {
                round.queue.push((1, slot));
            } else if is_expendable && std::mem::take(&mut has_scout) {
                round.queue.push((0, slot));
            } else {
                round.come_back_within(entry.since + tuning.longest_silence - now);
            }
        }
    }
}
