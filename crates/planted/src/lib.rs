//! Bugs that tests plant to prove that the checkers can fail.
//!
//! Without the `armed` feature, [`is_planted`] is always false and the bugs compile away.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AcceptBeforeSync,
    SkipTagsAndDigest,
    RetryOffLedger,
    RelayReroutes,
    ReleaseOutOfOrder,
    TooFewRelays,
}

#[cfg(feature = "armed")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug` on this thread, or with `None` removes it.
#[cfg(feature = "armed")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(feature = "armed")]
pub fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(feature = "armed"))]
pub const fn is_planted(_: Bug) -> bool {
    false
}

/// Switches for experiments, in a file that all nodes map.
#[allow(unsafe_code)]
pub mod knobs {
    use std::sync::OnceLock;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    unsafe extern "C" {
        fn mmap(at: usize, len: usize, prot: i32, flags: i32, fd: i32, offset: i64) -> *const AtomicU64;
    }
    static MAP: OnceLock<Option<&'static [AtomicU64]>> = OnceLock::new();
    fn map() -> Option<&'static [AtomicU64]> {
        *MAP.get_or_init(|| {
            let file = std::fs::File::options().read(true).write(true).open(std::env::var("TRY_KNOBS").ok()?).ok()?;
            let fd = std::os::fd::AsRawFd::as_raw_fd(&file);
            Some(unsafe { std::slice::from_raw_parts(mmap(0, 8192, 3, 1, fd, 0), 1024) })
        })
    }
    pub const GEN: usize = 0;
    pub const CC: usize = 1;
    pub const TIMERFD: usize = 2;
    pub const OPAUSE: usize = 3;
    pub const RPAUSE: usize = 4;
    pub const CONC: usize = 5;
    pub const COUNT: usize = 6;
    pub const QUICK: usize = 7;
    pub const FRAME: usize = 8;
    pub const X: usize = 9;
    pub const Y: usize = 10;
    pub const Z: usize = 11;
    pub fn get(knob: usize) -> u64 {
        map().map_or(0, |map| map[knob].load(Relaxed))
    }
    pub fn count(counter: usize) {
        if get(COUNT) > 0 {
            map().unwrap()[512 + 8 * counter].fetch_add(1, Relaxed);
        }
    }
}
