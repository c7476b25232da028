//! When this run started, on the kernel's count since boot. It orders two runs whose disks know nothing of each other.

use rustix::time::{ClockId, clock_gettime};
use splitmesh_protocol::RunId;
use splitmesh_protocol::wire::Uptime;
use std::fs;

pub fn read(run: RunId) -> Uptime {
    // With no name for the boot, the reading compares with no other.
    let mut name = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_else(|_| run.0.to_le_bytes().into());
    // A container can be given a count of its own.
    name.extend(fs::read("/proc/self/timens_offsets").unwrap_or_default());
    let digest = blake3::hash(&name);
    let now = clock_gettime(ClockId::Monotonic);
    Uptime {
        boot: u64::from_le_bytes(std::array::from_fn(|at| digest.as_bytes()[at])),
        ms: now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000,
    }
}
