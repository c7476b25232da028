//! The limits and tuning that a wide seed shrinks, so that a short run gets to them.

use fastrand::Rng;
use splitmesh_protocol::Tuning;
use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

type Shrink = fn(&mut Tuning, &mut Rng);

/// Each stays large enough for mail to move, so every promise and bound holds with it.
const LIMITS: &[(&str, Shrink)] = &[
    ("cursors_kept", |it, random| it.office.cursors_kept = random.usize(4..12)),
    ("queues_per_frame", |it, random| it.office.queues_per_frame = random.usize(3..8)),
    ("ranges_per_frame", |it, random| it.office.ranges_per_frame = random.usize(2..8)),
    ("queues_per_sealed_receipt", |it, random| it.office.queues_per_sealed_receipt = random.usize(24..48)),
    ("tombstones", |it, random| it.office.tombstones = random.usize(1..3)),
    ("unsynced_skips", |it, random| it.office.unsynced_skips = random.usize(1..3)),
    ("quota_for_receipts", |it, random| it.office.quota_for_receipts = random.u64(12..40) << 10),
    ("deposit_bytes", |it, random| it.office.deposit_bytes = random.usize(8..64) * KIB),
    ("parcel_life", |it, random| it.office.parcel_life = Duration::from_secs(random.u64(600..1_200))),
    ("stock_life", |it, random| it.office.stock_life = Duration::from_secs(random.u64(5..60))),
    ("stock_columns", |it, random| it.office.stock_columns = random.usize(4..8) * KIB),
    ("train_bytes", |it, random| it.office.train_bytes = random.usize(16..256) * KIB),
    ("turn_bytes", |it, random| it.office.turn_bytes = random.usize(8..128) * KIB),
    ("first_window", |it, random| it.office.first_window = random.usize(64..256) * KIB),
    ("first_transfers", |it, random| it.office.first_transfers = random.usize(2..8)),
    ("scratch_bytes", |it, random| it.office.scratch_bytes = 12 * MIB..=random.usize(12..24) * MIB),
    ("sender_quota", |it, random| it.office.sender_quota = random.usize(10..16) * MIB),
    ("idle_transfer", |it, random| it.office.idle_transfer = Duration::from_secs(random.u64(3..8))),
    ("abandoned_after", |it, random| it.office.abandoned_after = [30, random.u64(60..600)].map(Duration::from_secs)),
    ("link_queue_bytes", |it, random| it.relay.table.link_queue_bytes = random.usize(64..512) * KIB),
    ("page_bytes", |it, random| it.relay.gossip.page_bytes = [1, random.u64(1..2_000)]),
    ("most_lanes", |it, random| it.relay.floods.most_lanes = random.usize(1..3)),
];

pub fn names() -> impl Iterator<Item = &'static str> {
    LIMITS.iter().map(|(name, _)| *name)
}

/// Shrinks about half of the limits, and returns their names. Leaving out `lifted` changes no other.
pub fn draw(mut random: Rng, lifted: &[String]) -> (Tuning, Vec<&'static str>) {
    let (mut tuning, mut shrunk) = (Tuning::default(), Vec::new());
    for (name, shrink) in LIMITS {
        let mut own = random.fork();
        if own.bool() && !lifted.iter().any(|lifted| lifted == name) {
            shrink(&mut tuning, &mut own);
            shrunk.push(*name);
        }
    }
    (tuning, shrunk)
}
