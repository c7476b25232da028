//! How far behind its own input an office is, judged by how late all its peers' answers come.

use crate::Time;
use splitmesh_roster::OfficeId;
use std::collections::VecDeque;

/// This many different peers must all be late, so that neither a thin link nor a stolen office can pass for it.
const WITNESSES: usize = 8;
const MEMORY: Time = Time::from_secs(2);
/// Less than this delays no ask past its grace.
const NEGLIGIBLE: Time = Time::from_millis(50);
/// Answers that waited while the office was stopped say nothing of the next ones.
const MOST_BELIEVED: Time = Time::from_secs(60);

#[derive(Default)]
pub(super) struct Lateness {
    /// Oldest first: when each peer answered, and how much later than its lane explains.
    answers: VecDeque<(Time, OfficeId, Time)>,
}

impl Lateness {
    pub fn note_answer(&mut self, now: Time, peer: OfficeId, late_by: Time) {
        self.answers.retain(|(_, other, _)| *other != peer);
        self.answers.push_back((now, peer, late_by.min(MOST_BELIEVED)));
        self.answers.drain(..self.answers.len().saturating_sub(WITNESSES));
    }

    pub fn at(&self, now: Time) -> Time {
        let is_attested = self.answers.len() == WITNESSES && now < self.answers[0].0 + MEMORY;
        let least = self.answers.iter().map(|(.., late_by)| *late_by).min();
        least.filter(|least| is_attested && *least >= NEGLIGIBLE).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Time = Time::from_secs(1);

    #[test]
    fn only_many_peers_that_are_all_late_count_and_not_for_long() {
        let mut lateness = Lateness::default();
        (0..100).for_each(|_| lateness.note_answer(SECOND, OfficeId(0), 9 * SECOND));
        assert_eq!(lateness.at(SECOND), Time::ZERO);
        (1..8).for_each(|peer| lateness.note_answer(SECOND, OfficeId(peer), SECOND));
        assert_eq!([lateness.at(SECOND), lateness.at(SECOND + MEMORY)], [SECOND, Time::ZERO]);
        lateness.note_answer(SECOND, OfficeId(9), Time::ZERO);
        assert_eq!(lateness.at(SECOND), Time::ZERO);
    }

    #[test]
    fn a_long_stop_does_not_put_off_asks_for_as_long_again() {
        let mut lateness = Lateness::default();
        (0..8).for_each(|peer| lateness.note_answer(3600 * SECOND, OfficeId(peer), 3600 * SECOND));
        assert_eq!(lateness.at(3600 * SECOND), 60 * SECOND);
    }
}
