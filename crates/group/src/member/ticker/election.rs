//! When to campaign.

use crate::agreed::entry::Ballot;
use crate::member::process::Process;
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
        self.note_ballot(process);
        if process.health.lock().hears_leader() && process.log.leader().is_some() {
            self.allowance = 0;
        }
        // While its own vote is being synced, a candidate has not even asked.
        self.waited = self.waited.saturating_add(u32::from(!process.log.is_syncing_vote()));
        self.campaign_if_due(process, raft).await;
    }

    pub async fn campaign_if_due(&mut self, process: &Process, raft: &Raft) {
        self.note_ballot(process);
        let has_reached_floor = process.log.last() >= process.standing.lock().floor;
        let hears_leader = process.health.lock().hears_leader();
        let is_beyond_call = process.health.lock().is_beyond_call();
        if !hears_leader
            && !is_beyond_call
            && self.waited > self.allowance
            && !process.log.is_syncing_vote()
            && has_reached_floor
            && !process.is_stopping()
        {
            _ = raft.trigger().elect(true).await;
        }
    }

    fn note_ballot(&mut self, process: &Process) {
        let (ballot, tuning) = (process.log.vote().ballot, &process.tuning);
        if self.ballot.replace(ballot).is_some_and(|old| old != ballot) {
            (self.allowance, self.waited) = ((self.allowance * 2).clamp(tuning.silence, tuning.longest_campaign), 0);
        }
    }
}
