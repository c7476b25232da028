//! Real offices and relays, and the means to attack them. The targets in `fuzz/` are built from these files too.

pub mod draw;
pub mod driver;
pub mod office_script;
pub mod relay_script;
mod scratch;
pub mod thief;
pub mod world;

use splitmesh_flow::Policy;
use splitmesh_protocol::Time;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use std::sync::LazyLock;

/// With the default policy.
pub static NETWORK: LazyLock<Founded> = LazyLock::new(|| found(&Blueprint::uniform(12, 120, 300)));

/// Small, so that a script takes milliseconds.
pub static SMALL_NETWORK: LazyLock<Founded> =
    LazyLock::new(|| found(&Blueprint { policy: Policy { spies: 2, jammers: 1 }, ..Blueprint::uniform(4, 16, 3) }));

pub fn found(blueprint: &Blueprint) -> Founded {
    Founded::new(blueprint, Keys::Seeded(1)).unwrap()
}

/// The heap that `value` alone holds, whatever it reports of itself.
pub fn heap_of<T>(value: T) -> usize {
    allocation_counter::measure(|| drop(value)).bytes_current.unsigned_abs() as usize
}

/// Repeats `turn`, which returns when it is next due, until it asks for a later time than `now`.
pub fn until_idle(now: Time, mut turn: impl FnMut() -> Time) -> Time {
    // A turn sends at least 64 KiB, so no queue lasts this many.
    (0..1000).map(|_| turn()).find(|due| *due > now).expect("the machine spins")
}
