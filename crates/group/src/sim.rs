//! Runs whole groups in simulated time, under faults drawn from a seed: docs/internals/replication.md.

mod backlogs;
mod barriers;
mod damage;
mod disk;
mod editions;
mod faults;
mod files;
mod lines;
mod machine;
mod net;
mod oracle;
mod raft_suite;
mod removals;
mod replica;
mod restarts;
mod returns;
mod scenarios;
mod seeds;
mod slow_disks;
mod store;
mod workload;
mod world;
mod zones;

use std::ops::RangeInclusive;
use std::time::Duration;

async fn pause(millis: RangeInclusive<u64>) {
    tokio::time::sleep(Duration::from_millis(fastrand::u64(millis))).await;
}

fn chance(percent: u32) -> bool {
    fastrand::u32(..100) < percent
}
