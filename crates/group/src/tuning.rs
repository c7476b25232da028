//! The group's timeouts and limits.
//!
//! Silence is counted in ticks of the observer, not in seconds, so that a process that stalls blames nobody else.

use std::time::Duration;

const MIB: usize = 1 << 20;
pub const MOST_MEMBERS: usize = 16;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// Between heartbeats, and between pulses to and from the leader.
    pub tick: Duration,
    /// Ticks without an answer, after which a member is silent.
    pub silence: u32,
    /// The same for a member that has answered every pulse within its tick, for the last `punctuality` ticks.
    pub sudden_silence: u32,
    pub punctuality: u32,
    /// Ticks between two tries of whether a line carries full packets.
    pub full_packets_every: u64,
    /// How long after a heartbeat a voter refuses to depose its leader. Shorter than `silence`.
    pub lease: Duration,
    /// The most ticks between campaigns. The gap doubles up to this, for slow disks.
    pub longest_campaign: u32,
    /// Ticks for which a serving member may have no leader, make no progress, or not be whole.
    pub grace: u32,
    /// A disk is slow if its syncs take twice as long as the others', and this much more.
    pub slow_sync: Duration,
    /// The most ticks for which a disk that keeps relapsing must be quick, before its member gets its work back.
    pub longest_probation: u32,
    /// Before a refused or failed request is made again.
    pub retry: Duration,
    /// Before something that takes longer is looked at again.
    pub longest_retry: Duration,
    /// For an answer to a small request.
    pub control_patience: Duration,
    /// For an answer that waits for a disk.
    pub disk_patience: Duration,
    /// For an answer from a replica.
    pub replica_patience: Duration,
    /// Bytes a second. An answer may take that much longer for what has been sent ahead of it.
    pub slowest_disk: usize,
    pub barrier_patience: Duration,
    /// For each step of a planned stop.
    pub stop_patience: Duration,
    /// For a change of members.
    pub admin_patience: Duration,
    /// Ticks between purges of the log.
    pub purge_every: u32,
    /// The most that the log holds in memory of what is applied, and the most of what is not.
    pub log_bytes: usize,
    /// The most applied entries that it holds. Each can take a whole block of its files, however little it weighs.
    pub log_entries: usize,
    /// The most that it keeps for a member that is away.
    pub absence_bytes: usize,
    /// The size at which a message or a batch is closed.
    pub batch_bytes: usize,
    /// For each round that may be under way.
    pub submits_in_flight: usize,
    /// Between the rounds of the log, where members are so far apart that they overlap.
    pub round_gap: Duration,
    /// Under way on one connection, before a transfer takes the next.
    pub lane_bytes: usize,
    pub longest_body: usize,
    pub most_members: usize,
    /// Entries after which a replica remembers its digest, for members that are behind it.
    pub digests_kept: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(200),
            silence: 5,
            sudden_silence: 3,
            punctuality: 50,
            full_packets_every: 40,
            lease: Duration::from_millis(600),
            longest_campaign: 32,
            grace: 25,
            slow_sync: Duration::from_millis(50),
            longest_probation: 3000,
            retry: Duration::from_millis(25),
            longest_retry: Duration::from_secs(1),
            control_patience: Duration::from_secs(2),
            disk_patience: Duration::from_secs(6),
            replica_patience: Duration::from_secs(60),
            slowest_disk: 4 * MIB,
            barrier_patience: Duration::from_secs(4),
            stop_patience: Duration::from_secs(1),
            admin_patience: Duration::from_secs(15),
            purge_every: 25,
            log_bytes: 32 * MIB,
            log_entries: 16_384,
            absence_bytes: 512 * MIB,
            batch_bytes: 2 * MIB,
            submits_in_flight: 4,
            round_gap: Duration::from_millis(5),
            lane_bytes: MIB / 2,
            longest_body: 256 * MIB,
            most_members: MOST_MEMBERS,
            digests_kept: 60_000,
        }
    }
}
