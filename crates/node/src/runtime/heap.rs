//! Gives freed memory back to the system. glibc would keep the room of the largest message that each thread has seen.

use splitmesh_protocol::Time;

/// Rare enough that taking the pages again costs nothing that shows.
const TRIM_INTERVAL: Time = Time::from_secs(60);
const BUDGET_AN_ARENA: usize = 16 << 20;

/// Buffers over a 64th of the budget go back at once: a burst of them would stretch the heap, and any small allocation
/// behind them would keep it so. Smaller ones are reused.
///
/// Trimming leaves up to a twelfth of the budget free at the top of every arena but the first, and glibc would make one
/// for each of a member's 35 threads. So the default budget gets one arena, and only a hub's gets many:
/// journal/member-memory.md.
#[allow(unsafe_code)]
pub fn fit_heap_to(memory_bytes: usize) {
    let arenas = (memory_bytes / BUDGET_AN_ARENA).saturating_sub(1).max(1) as i32;
    let [largest_reused, free_at_top] = [64, 12].map(|part| (memory_bytes / part).min(8 << 20) as i32);
    // SAFETY: the calls take no pointer, and glibc locks its arena for them.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, largest_reused);
        libc::mallopt(libc::M_TRIM_THRESHOLD, free_at_top);
        libc::mallopt(libc::M_ARENA_MAX, arenas);
    }
}

pub struct Trimmer {
    trimmed_at: Time,
}

impl Trimmer {
    pub fn new(now: Time) -> Self {
        Self { trimmed_at: now }
    }

    #[allow(unsafe_code)]
    pub fn trim_if_due(&mut self, now: Time) {
        if now >= self.trimmed_at + TRIM_INTERVAL {
            self.trimmed_at = now;
            // SAFETY: it takes no pointer, and locks each arena that it looks at.
            #[cfg(target_env = "gnu")]
            unsafe {
                libc::malloc_trim(0);
            }
        }
    }
}
