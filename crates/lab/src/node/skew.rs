//! Shifts the wall clock of a whole lab node, libraries included, so that the product needs no hook for it.
//!
//! The lab's binary defines `clock_gettime` itself, and the linker prefers that to the C library's.

use super::PANEL;
use rustix::time::{ClockId, clock_gettime as kernel_time};

const NANOS_PER_SECOND: i128 = 1_000_000_000;

/// # Safety
/// `time` must be valid for writes.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> libc::c_int {
    let (tv_sec, tv_nsec) = match clock {
        libc::CLOCK_MONOTONIC => {
            let now = kernel_time(ClockId::Monotonic);
            (now.tv_sec, now.tv_nsec)
        }
        libc::CLOCK_REALTIME => {
            let now = kernel_time(ClockId::Realtime);
            let skew = i128::from(PANEL.get().map_or(0, |panel| panel.skew_ms())) * 1_000_000;
            // Like the kernel's, this clock cannot be set before 1970.
            let nanos = (i128::from(now.tv_sec) * NANOS_PER_SECOND + i128::from(now.tv_nsec) + skew).max(0);
            ((nanos / NANOS_PER_SECOND) as i64, (nanos % NANOS_PER_SECOND) as i64)
        }
        // SAFETY: the caller's arguments go to the call that they were meant for.
        _ => return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as libc::c_int,
    };
    // SAFETY: the caller promises this.
    unsafe { time.write(libc::timespec { tv_sec, tv_nsec }) };
    0
}
