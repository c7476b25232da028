//! The monotonic time that a machine is told.

use rustix::time::{ClockId, clock_gettime};
use splitmesh_protocol::Time;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Time,
    start: Time,
}

impl Clock {
    pub fn starting_at(start: Time) -> Self {
        Self { started: since_boot(), start }
    }

    pub fn now(&self) -> Time {
        self.start + (since_boot() - self.started)
    }
}

/// Unlike `Instant`, it runs on while a laptop sleeps. Network time would otherwise fall behind by the sleep.
fn since_boot() -> Time {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
