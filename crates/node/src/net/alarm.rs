//! A timer for long sleeps. A poll's own timeout is set and cancelled in the kernel for every frame that wakes it,
//! although a relay's next deadline changes only every few seconds. This one stays set.

use super::Clock;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use rustix::time::{timerfd_create, timerfd_settime};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

/// A deadline nearer than this is likely to move again, so the poll keeps it.
const LONG_SLEEP: Duration = Duration::from_millis(100);
/// It may ring this late, as a poll's timeout may.
const GRAIN: Duration = Duration::from_millis(1);

/// Becomes readable when it rings. Poll it edge-triggered, since it is never read.
pub struct Alarm {
    timer: OwnedFd,
    /// Like the timer and every deadline, it runs on while the machine is suspended.
    clock: Clock,
    rings_at: Option<Duration>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer, clock: Clock::starting_at(Duration::ZERO), rings_at: None })
    }

    /// Takes over a long timeout. Returns the timeout that the poll still needs.
    pub fn take_over(&mut self, timeout: Duration) -> io::Result<Option<Duration>> {
        if timeout < LONG_SLEEP {
            return Ok(Some(timeout));
        }
        let deadline = self.clock.now() + timeout;
        // A little early costs one empty turn, and lets "an hour from now" stay the same deadline.
        let near_enough = deadline - timeout / 100..deadline + GRAIN;
        if !self.rings_at.is_some_and(|at| near_enough.contains(&at)) {
            let it_value = Timespec::try_from(timeout).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.rings_at = Some(deadline);
        }
        Ok(None)
    }
}

impl AsRawFd for Alarm {
    fn as_raw_fd(&self) -> RawFd {
        self.timer.as_raw_fd()
    }
}
