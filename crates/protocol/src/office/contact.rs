//! Which run of a peer is the living one, decided by challenge and response alone.
//!
//! Runs of one office never overlap. So a run that echoes a stamp made after another was adopted is the later one.

use crate::RunId;
use crate::wire::{Stamp, Talk};
use std::collections::VecDeque;

const RUNS_REMEMBERED: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// Heard before.
    Repeat,
    /// It may be a replay, so nothing in it counts. It gets a challenge.
    Unproven,
    Fresh,
    /// Fresh, and the first from a new run of the peer.
    Adopted,
}

/// The counts heard from one run: the newest, and a bit for each of the 64 up to it.
struct Heard {
    newest: Stamp,
    recent: u64,
}

#[derive(Default)]
pub(super) struct Contact {
    count: u64,
    adopted: Option<Stamp>,
    count_at_adoption: u64,
    heard: VecDeque<Heard>,
}

impl Contact {
    /// The count of the last talk sent.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The newest stamp of the peer's living run.
    pub fn adopted(&self) -> Option<Stamp> {
        self.adopted
    }

    pub fn next_stamp(&mut self, run: RunId) -> Stamp {
        self.count += 1;
        Stamp { run, count: self.count }
    }

    /// For a peer with a new key.
    pub fn forget(&mut self) {
        *self = Self { count: self.count, count_at_adoption: self.count, ..Self::default() };
    }

    pub fn hear(&mut self, own_run: RunId, talk: &Talk) -> Standing {
        if !self.is_first_hearing(talk.stamp) {
            return Standing::Repeat;
        }
        let echo = talk.echo.filter(|echo| echo.run == own_run && echo.count <= self.count);
        match (&mut self.adopted, echo) {
            (Some(adopted), Some(_)) if adopted.run == talk.stamp.run => {
                adopted.count = adopted.count.max(talk.stamp.count);
                Standing::Fresh
            }
            (_, Some(echo)) if echo.count > self.count_at_adoption => {
                (self.adopted, self.count_at_adoption) = (Some(talk.stamp), self.count);
                Standing::Adopted
            }
            _ => Standing::Unproven,
        }
    }

    fn is_first_hearing(&mut self, stamp: Stamp) -> bool {
        let Some(heard) = self.heard.iter_mut().find(|heard| heard.newest.run == stamp.run) else {
            self.heard.truncate(RUNS_REMEMBERED - 1);
            self.heard.push_front(Heard { newest: stamp, recent: 1 });
            return true;
        };
        let distance = stamp.count.abs_diff(heard.newest.count).min(64) as u32;
        if stamp.count > heard.newest.count {
            *heard = Heard { newest: stamp, recent: heard.recent.unbounded_shl(distance) | 1 };
            return true;
        }
        let bit = 1u64.unbounded_shl(distance) & !heard.recent;
        heard.recent |= bit;
        bit != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: RunId = RunId(1);

    fn talk(run: u64, count: u64, echo: Option<Stamp>) -> Talk {
        let stamp = Stamp { run: RunId(run), count };
        Talk { stamp, echo, ask: 0, report_held: 0, report: None, offer: None, account: None }
    }

    #[test]
    fn a_late_answer_from_a_dead_run_cannot_displace_the_living_one() {
        let mut contact = Contact::default();
        let challenge = Some(contact.next_stamp(OWN));
        assert_eq!(contact.hear(OWN, &talk(20, 1, None)), Standing::Unproven);
        assert_eq!(contact.hear(OWN, &talk(20, 2, challenge)), Standing::Adopted);
        assert_eq!(contact.hear(OWN, &talk(10, 9, challenge)), Standing::Unproven);
        let later = Some(contact.next_stamp(OWN));
        assert_eq!(contact.hear(OWN, &talk(30, 1, later)), Standing::Adopted);
    }

    #[test]
    fn each_talk_counts_once_in_any_order() {
        let mut contact = Contact::default();
        let challenge = Some(contact.next_stamp(OWN));
        let standings = [5, 3, 5, 3, 100, 6].map(|count| contact.hear(OWN, &talk(20, count, challenge)));
        use Standing::*;
        assert_eq!(standings, [Adopted, Fresh, Repeat, Repeat, Fresh, Repeat]);
    }
}
