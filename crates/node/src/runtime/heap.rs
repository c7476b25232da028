//! Gives freed memory back to the system. glibc would keep the room of the largest message that each thread has seen.

use splitmesh_protocol::Time;

/// Rare enough that taking the pages again costs nothing that shows.
const TRIM_INTERVAL: Time = Time::from_secs(60);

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
