//! The monotonic time that a machine is told.

use rustix::time::{ClockId, clock_gettime};
use splitmesh_protocol::Time;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// `None` if it stands still.
    started: Option<Time>,
    start: Time,
}

impl Clock {
    pub fn starting_at(start: Time) -> Self {
        Self { started: Some(since_boot()), start }
    }

    /// For a simulation, which sets the time itself.
    pub fn stopped_at(start: Time) -> Self {
        Self { started: None, start }
    }

    pub fn now(&self) -> Time {
        self.start + self.started.map_or(Time::ZERO, |started| since_boot() - started)
    }
}

/// Unlike `Instant`, it runs on while a laptop sleeps. Network time would otherwise fall behind by the sleep.
fn since_boot() -> Time {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
