//! Calls that wait for another thread, an event or the clock.

use super::{Caller, Outcome, fails};
use crate::kernel::{EPOCH, Event, ThreadId, Wait};
use crate::objects::{Kind, ObjectId};
use crate::tracee::Stop;
use std::time::Duration;

impl Caller<'_> {
    fn deadline(&mut self, time: u64, is_absolute: bool) -> Duration {
        let time = self.memory().read_time(time);
        if is_absolute { time.saturating_sub(EPOCH) } else { self.kernel.now.saturating_add(time) }
    }

    pub fn sleep(&mut self, time: u64, is_absolute: bool) -> Outcome {
        Outcome::Waits(Wait::Time, Some((self.deadline(time, is_absolute), Some(0))))
    }

    pub fn futex(&mut self, address: u64, operation: i32, value: u32, timeout: u64) -> Outcome {
        match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if self.memory().read_u32(address) != value => {
                fails(libc::EAGAIN)
            }
            wait @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
                let until = (timeout != 0).then(|| self.deadline(timeout, wait == libc::FUTEX_WAIT_BITSET));
                Outcome::Waits(Wait::Futex { address, value }, until.map(|at| (at, Some(-i64::from(libc::ETIMEDOUT)))))
            }
            libc::FUTEX_WAKE | libc::FUTEX_WAKE_BITSET => {
                let mut waiters = self.futex_waiters();
                waiters.retain(|(_, at, _)| *at == address);
                self.kernel.rng.shuffle(&mut waiters);
                waiters.truncate(value as usize);
                waiters.iter().for_each(|(thread, ..)| self.kernel.wake(*thread, Some(0)));
                Outcome::Returns(waiters.len() as i64)
            }
            other => panic!("futex operation {other} is not simulated"),
        }
    }

    /// Each with its address and the value that it saw.
    fn futex_waiters(&self) -> Vec<(ThreadId, u64, u32)> {
        let own = self.kernel.threads.iter().filter(|(_, thread)| thread.process == self.process);
        own.filter_map(|(id, thread)| match thread.wait? {
            Wait::Futex { address, value } => Some((*id, address, value)),
            _ => None,
        })
        .collect()
    }

    /// Linux clears a word for whoever joins the thread, and cannot wake one who waits here.
    pub fn end_thread(&mut self) -> Outcome {
        assert_eq!(self.tracee.run(0), Stop::Gone);
        self.kernel.threads.remove(&self.thread);
        for (thread, address, value) in self.futex_waiters() {
            if self.memory().read_u32(address) != value {
                self.kernel.wake(thread, Some(0));
            }
        }
        Outcome::Ended
    }

    pub fn change_interest(&mut self, poll: ObjectId, operation: i32, descriptor: u64, event: u64) -> Outcome {
        let object = self.object(descriptor).expect("only what is simulated can be polled");
        let memory = self.memory();
        let interest =
            (operation != libc::EPOLL_CTL_DEL).then(|| (memory.read_u32(event), memory.read_words(event + 4, 1)[0]));
        self.kernel.set_interest(poll, object, interest);
        Outcome::Returns(0)
    }

    pub fn await_events(&mut self, poll: ObjectId, buffer: u64, most: u64, millis: i32) -> Outcome {
        let events = self.kernel.objects.take_events(poll, most as u32 as usize);
        if events.is_empty() && millis != 0 {
            self.kernel.objects.poll(poll).waiter = Some(self.thread);
            let asked = u64::try_from(millis).ok().map(|millis| self.kernel.now + Duration::from_millis(millis));
            let until = self.kernel.thread(self.thread).alarm.map(|(at, _)| at).or(asked);
            return Outcome::Waits(Wait::Poll(poll), until.map(|at| (at, Some(0))));
        }
        let encode = |(ready, word): &(u32, u64)| [&ready.to_le_bytes()[..], &word.to_le_bytes()].concat();
        self.memory().write(buffer, &events.iter().flat_map(encode).collect::<Vec<_>>());
        Outcome::Returns(events.len() as i64)
    }

    pub fn set_timer(&mut self, timer: ObjectId, flags: i32, setting: u64) -> Outcome {
        assert!(self.memory().read_time(setting).is_zero(), "a timer that repeats is not simulated");
        let at = self.deadline(setting + 16, flags & libc::TFD_TIMER_ABSTIME != 0);
        let set = Kind::Flag { is_raised: false, alarm: Some(self.kernel.schedule(at, Event::Ring(timer))) };
        if let Kind::Flag { alarm, .. } = std::mem::replace(self.kernel.objects.kind(timer), set) {
            self.kernel.cancel(alarm);
        }
        Outcome::Returns(0)
    }
}
