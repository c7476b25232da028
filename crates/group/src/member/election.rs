//! When to campaign.

use super::process::Process;
use crate::entry::Ballot;
use crate::raft::Raft;

#[derive(Default)]
pub struct Election {
    ballot: Option<Ballot>,
    /// Ticks to leave to the latest candidate. It doubles while elections fail, for they may wait on slow disks.
    allowance: u32,
    waited: u32,
}

impl Election {
    pub async fn tick(&mut self, process: &Process, raft: &Raft) {
        let (ballot, tuning) = (process.log.vote().ballot, &process.tuning);
        let hears_leader = process.health.lock().hears_leader();
        if self.ballot.replace(ballot).is_some_and(|old| old != ballot) {
            (self.allowance, self.waited) = ((self.allowance * 2).clamp(tuning.silence, tuning.longest_campaign), 0);
        }
        if hears_leader && process.log.leader().is_some() {
            self.allowance = 0;
        }
        self.waited = self.waited.saturating_add(1);
        let has_reached_floor = process.log.last() >= process.standing.lock().floor;
        if !hears_leader && self.waited > self.allowance && has_reached_floor && !process.is_stopping() {
            _ = raft.trigger().elect(true).await;
        }
    }
}
