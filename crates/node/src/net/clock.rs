//! The monotonic time that a machine is told.

use splitmesh_protocol::Time;
use std::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
    start: Time,
}

impl Clock {
    pub fn starting_at(start: Time) -> Self {
        Self { started: Instant::now(), start }
    }

    pub fn now(&self) -> Time {
        self.start + self.started.elapsed()
    }
}
