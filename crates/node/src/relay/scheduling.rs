//! A relay that is woken by a frame would normally push aside whatever runs on its processor, such as the writer of
//! that frame. Under Linux's batch policy it waits its turn instead, and keeps its full share of the processors.

use std::io;

/// Applies to this thread and those that it starts later. A policy that the administrator chose stays.
#[allow(unsafe_code)]
pub fn wake_without_preempting() -> io::Result<()> {
    let (mut policy, mut parameters) = (0, libc::sched_param { sched_priority: 0 });
    // SAFETY: both calls name this very thread, and both pointers are to locals that outlive them.
    let error = unsafe {
        match libc::pthread_getschedparam(libc::pthread_self(), &mut policy, &mut parameters) {
            0 if policy == libc::SCHED_OTHER => {
                libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_BATCH, &parameters)
            }
            error => error,
        }
    };
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread::spawn;

    /// Counted in `stat` from the field after the command's name.
    const NICENESS: usize = 16;
    const POLICY: usize = 38;

    fn stat(field: usize) -> i32 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(')').unwrap().1.split_whitespace().nth(field).unwrap().parse().unwrap()
    }

    #[test]
    fn later_threads_inherit_the_policy_and_keep_their_niceness() {
        let niceness = stat(NICENESS);
        let inherited = spawn(|| {
            wake_without_preempting().unwrap();
            spawn(|| [POLICY, NICENESS].map(stat)).join().unwrap()
        });
        assert_eq!(inherited.join().unwrap(), [libc::SCHED_BATCH, niceness]);
    }
}
