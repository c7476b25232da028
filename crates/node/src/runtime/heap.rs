//! Gives freed memory back to the system. glibc would keep the room of the largest message that each thread has seen.

use super::large_blocks;
use splitmesh_protocol::Time;
use std::sync::OnceLock;

/// Rare enough that taking the pages again costs nothing that shows.
const TRIM_INTERVAL: Time = Time::from_secs(60);
const BUDGET_AN_ARENA: usize = 16 << 20;
const LOOK_INTERVAL: Time = Time::from_millis(100);

/// The budget, if there are several arenas. What one has freed is of no use to the others, so their peaks add up.
static SHARED_BUDGET: OnceLock<usize> = OnceLock::new();

/// Buffers over a 64th of the budget are mapped apart: a burst of them would stretch the heap, and any small allocation
/// behind them would keep it so. Smaller ones are reused.
///
/// Trimming leaves up to a twelfth of the budget free at the top of every arena but the first, and glibc would make one
/// for each of a member's 35 threads. So the default budget gets one arena, and only a hub's gets many:
/// journal/member-memory.md.
#[allow(unsafe_code)]
pub fn fit_heap_to(memory_bytes: usize) {
    let arenas = (memory_bytes / BUDGET_AN_ARENA).saturating_sub(1).max(1) as i32;
    let [largest_reused, free_at_top] = [64, 12].map(|part| (memory_bytes / part).min(8 << 20) as i32);
    if arenas > 1 {
        SHARED_BUDGET.get_or_init(|| memory_bytes);
    }
    // SAFETY: the calls take no pointer, and glibc locks its arena for them.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, largest_reused);
        libc::mallopt(libc::M_TRIM_THRESHOLD, free_at_top);
        libc::mallopt(libc::M_ARENA_MAX, arenas);
    }
}

/// Keeps a few buffers of the size of a file's pieces and their keys for a moment. A member's budget has no room for that.
pub fn reuse_large_blocks(memory_bytes: usize) {
    large_blocks::keep_within(3 << 19, memory_bytes / 4);
}

/// Trims each minute, and a hub also whenever it grows while it is near its budget.
pub struct Trimmer {
    trimmed_at: Time,
    looked_at: Time,
    swept_at: Time,
    /// The least resident size since the last trim.
    least_resident: usize,
}

impl Trimmer {
    pub fn new(now: Time) -> Self {
        Self { trimmed_at: now, looked_at: now, swept_at: now, least_resident: 0 }
    }

    /// Returns when to be called again, at the latest.
    #[allow(unsafe_code)]
    pub fn trim_if_due(&mut self, now: Time, idle_memory: usize) -> Time {
        large_blocks::lend(idle_memory);
        if now >= self.trimmed_at + TRIM_INTERVAL || self.is_pressed(now) {
            // SAFETY: it takes no pointer, and locks each arena that it looks at.
            #[cfg(target_env = "gnu")]
            unsafe {
                libc::malloc_trim(0);
            }
            self.trimmed_at = now;
            self.least_resident = SHARED_BUDGET.get().and_then(|_| resident_bytes()).unwrap_or(0);
        }
        if now >= self.swept_at + LOOK_INTERVAL {
            large_blocks::sweep();
            self.swept_at = now;
        }
        if large_blocks::are_any_kept() { self.swept_at + LOOK_INTERVAL } else { Time::MAX }
    }

    fn is_pressed(&mut self, now: Time) -> bool {
        let Some(budget) = SHARED_BUDGET.get().filter(|_| now >= self.looked_at + LOOK_INTERVAL) else { return false };
        self.looked_at = now;
        let Some(resident) = resident_bytes() else { return false };
        self.least_resident = self.least_resident.min(resident);
        // Without growth, what is resident is in use, and another trim would free nothing.
        resident > (budget / 4 * 3).max(self.least_resident + budget / 16)
    }
}

fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: usize = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}
