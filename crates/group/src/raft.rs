//! openraft, fitted to our log and our links. Its types go neither on the wire nor on the disk.

pub mod network;
pub mod storage;
pub mod types;

use crate::tuning::Tuning;
use openraft::SnapshotPolicy;
use types::Types;

pub type Raft = openraft::Raft<Types, storage::CommitPoint>;

/// Heartbeats, elections and purges are left to the member's own tick.
pub fn config(tuning: &Tuning) -> openraft::Config {
    let lease = tuning.lease.as_millis() as u64;
    openraft::Config {
        heartbeat_interval: tuning.tick.as_millis() as u64,
        election_timeout_min: lease - 1,
        election_timeout_max: lease,
        enable_tick: false,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // openraft warns that a voter which has lost entries can elect a leader that lacks them. This only lets a leader
        // send them again. The floor of the start rule bars that election, and a member that meets such a leader all the
        // same stops rather than follow it.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        backoff: Some(format!("{}ms ...{}ms", tuning.retry.as_millis(), tuning.tick.as_millis())),
        ..openraft::Config::default()
    }
}
