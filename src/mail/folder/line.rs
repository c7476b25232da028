//! The files for one office, and which of those that have been sent to ask about.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Instant;

pub struct Line<Job> {
    /// Quiet files in `out`, oldest first, as this round has listed them.
    pub due: VecDeque<PathBuf>,
    /// Later files stay in `out`, which keeps their order.
    pub unaccepted: Vec<Job>,
    /// Nothing more is sent in this round.
    pub is_held_up: bool,
    pub sent: Sent<Job>,
    pub last_turn: Option<Instant>,
}

/// An office gets its mail in order, so the oldest is the one to ask about. The others take turns, as any may have failed.
pub struct Sent<Job> {
    jobs: VecDeque<Job>,
    /// The place of the next of those others.
    next: usize,
    /// In this round.
    found_open: usize,
}

impl<Job> Default for Line<Job> {
    fn default() -> Self {
        let sent = Sent { jobs: VecDeque::new(), next: 1, found_open: 0 };
        Self { due: VecDeque::new(), unaccepted: Vec::new(), is_held_up: false, sent, last_turn: None }
    }
}

impl<Job> Line<Job> {
    pub fn begin_round(&mut self) {
        self.due.clear();
        (self.is_held_up, self.sent.found_open) = (false, 0);
    }

    pub fn is_empty(&self) -> bool {
        self.due.is_empty() && self.unaccepted.is_empty() && self.sent.jobs.is_empty()
    }
}

impl<Job> Sent<Job> {
    pub fn push(&mut self, job: Job) {
        self.jobs.push_back(job);
    }

    /// Asks about one job, unless this round has found the oldest and so many `others` open. Says whether it has asked.
    pub fn look(&mut self, others: usize, has_ended: impl FnOnce(&mut Job) -> bool) -> bool {
        if self.found_open >= self.jobs.len().min(1 + others) {
            return false;
        }
        if self.next >= self.jobs.len() {
            self.next = 1;
        }
        let at = if self.found_open == 0 { 0 } else { self.next };
        if has_ended(&mut self.jobs[at]) {
            self.jobs.remove(at);
        } else {
            self.found_open += 1;
            self.next += usize::from(at > 0);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The jobs that one round asks about.
    fn round(line: &mut Line<u32>, has_ended: impl Fn(u32) -> bool) -> Vec<u32> {
        let mut asked = Vec::new();
        line.begin_round();
        while line.sent.look(2, |job| has_ended(*asked.push_mut(*job))) {}
        asked
    }

    #[test]
    fn a_round_asks_about_the_oldest_and_a_few_others_in_turn_and_ends_all_that_have_arrived() {
        let mut line = Line::default();
        (0..4000).for_each(|job| line.sent.push(job));
        assert_eq!(round(&mut line, |_| false), [0, 1, 2]);
        assert_eq!(round(&mut line, |job| job == 3), [0, 3, 4, 5]);
        assert_eq!(round(&mut line, |job| job < 3998).len(), 3999);
        assert_eq!(round(&mut line, |_| true), [3998, 3999]);
        assert!(line.is_empty());
    }
}
