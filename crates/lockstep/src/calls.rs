//! Answers the system calls that a seed must decide.

mod files;
mod sockets;
mod waits;

use crate::kernel::{Ending, Kernel, ProcessId, ThreadId, Wait};
use crate::objects::{Kind, ObjectId};
use crate::tracee::{Call, Memory, Tracee};
use libc::*;
use std::time::Duration;

/// They neither wait nor reach the network, and Linux gives each the same answer in every run, or one that decides nothing.
#[rustfmt::skip]
pub const UNWATCHED: &[c_long] = &[
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_brk, SYS_mlock, SYS_munlock,
    SYS_open, SYS_lseek, SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_access, SYS_faccessat,
    SYS_faccessat2, SYS_getdents64, SYS_getcwd, SYS_readlink, SYS_readlinkat, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_rename,
    SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_unlinkat, SYS_chmod, SYS_fchmod, SYS_fchmodat,
    SYS_fchown, SYS_fchownat, SYS_umask, SYS_utimensat, SYS_flock, SYS_fallocate, SYS_sync_file_range, SYS_dup2,
    SYS_ioctl, SYS_setsockopt, SYS_clone, SYS_clone3, SYS_rseq, SYS_set_robust_list, SYS_set_tid_address, SYS_arch_prctl,
    SYS_prctl, SYS_prlimit64, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_tgkill,
    SYS_getpid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_uname, SYS_sched_getaffinity,
    SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_setscheduler, SYS_getpriority, SYS_setpriority,
];

pub enum Outcome {
    Returns(i64),
    /// Linux carries it out, or has.
    LeftToLinux,
    /// Until it is woken, or until that time. It then has that result, or with none is tried again.
    Waits(Wait, Option<(Duration, Option<i64>)>),
    /// The thread is gone.
    Ended,
}

fn fails(error: i32) -> Outcome {
    Outcome::Returns(-i64::from(error))
}

/// One try of one call.
struct Caller<'a> {
    kernel: &'a mut Kernel,
    process: ProcessId,
    thread: ThreadId,
    tracee: Tracee,
    call: &'a Call,
}

impl Kernel {
    pub fn try_call(&mut self, thread: ThreadId, call: &Call) -> Outcome {
        let (process, tracee) = (self.thread(thread).process, self.thread(thread).tracee);
        Caller { kernel: self, process, thread, tracee, call }.dispatch()
    }
}

impl Caller<'_> {
    #[allow(non_upper_case_globals, reason = "they are libc's names")]
    fn dispatch(&mut self) -> Outcome {
        let [first, second, third, fourth, ..] = self.call.args();
        match (self.call.number(), self.object(first)) {
            (SYS_futex, _) => self.futex(first, second as i32, third as u32, fourth),
            (SYS_nanosleep, _) => self.sleep(first, false),
            (SYS_clock_nanosleep, _) => self.sleep(third, second as i32 & TIMER_ABSTIME != 0),
            (SYS_sched_yield, _) => Outcome::Waits(Wait::Time, Some((self.kernel.now, Some(0)))),
            (SYS_getrandom, _) => self.draw(first, second),
            (SYS_exit, _) => self.end_thread(),
            (SYS_exit_group, _) => {
                self.kernel.end(self.process, Ending::Status(first as i32));
                Outcome::Ended
            }
            (SYS_execve, _) => {
                self.kernel.exec(self.process);
                Outcome::Ended
            }

            (SYS_epoll_create1, _) => self.create(Kind::Poll(Default::default())),
            (SYS_eventfd2 | SYS_timerfd_create, _) => self.create(Kind::Flag { is_raised: false, alarm: None }),
            (SYS_epoll_ctl, Some(poll)) => self.change_interest(poll, second as i32, third, fourth),
            (SYS_epoll_wait | SYS_epoll_pwait, Some(poll)) => self.await_events(poll, second, third, fourth as i32),
            (SYS_timerfd_settime, Some(timer)) => self.set_timer(timer, second as i32, third),
            // Rust's runtime asks whether the standard descriptors are open.
            (SYS_poll, _) if third == 0 => Outcome::LeftToLinux,
            (SYS_fcntl, Some(object)) if second as i32 == F_DUPFD_CLOEXEC => {
                self.kernel.objects.duplicate(object);
                self.name(self.tracee.run_call(), object)
            }
            (SYS_close, Some(object)) => {
                self.kernel.process(self.process).descriptors.remove(&(first as i32));
                self.kernel.close(object);
                Outcome::LeftToLinux
            }
            (SYS_fcntl, _) | (SYS_close, None) => Outcome::LeftToLinux,
            (SYS_pipe2, _) => {
                Outcome::Returns(self.tracee.run_instead(self.call, SYS_pipe2, [first, second | O_NONBLOCK as u64, 0]))
            }
            (SYS_read, None) => self.pass_until_ready(),

            (SYS_socket, _) => self.create(Kind::Socket),
            (SYS_socketpair, _) => self.socket_pair(fourth),
            (SYS_bind, Some(socket)) => self.bind(socket, second),
            (SYS_listen, Some(_)) => Outcome::Returns(0),
            (SYS_connect, Some(socket)) => self.connect(socket, second),
            (SYS_accept4, Some(listener)) => self.accept(listener, (second, third), fourth),
            (SYS_getsockname, Some(socket)) => self.own_address(socket, (second, third)),
            (SYS_getpeername, Some(socket)) => self.peers_address(socket, (second, third)),
            (SYS_getsockopt, Some(socket)) => self.option(socket, (second as i32, third as i32), fourth),
            (SYS_shutdown, Some(stream)) => {
                self.kernel.shut_down(stream);
                Outcome::Returns(0)
            }
            (SYS_read, Some(object)) => self.read(object, second, third, false),
            (SYS_recvfrom, Some(object)) => self.read(object, second, third, fourth as i32 & MSG_PEEK != 0),
            (SYS_write | SYS_sendto, Some(object)) => self.write(object, &[second, third]),
            (SYS_writev, Some(object)) => {
                let parts = self.memory().read_words(second, 2 * third);
                self.write(object, &parts)
            }

            (SYS_write, None) => self.write_file(first, self.tracee.position_in(first), third),
            (SYS_pwrite64, None) => self.write_file(first, fourth, third),
            (SYS_writev, None) => self.write_parts(first, self.tracee.position_in(first), (second, third)),
            (SYS_pwritev | SYS_pwritev2, None) => self.write_parts(first, fourth, (second, third)),
            (SYS_fsync | SYS_fdatasync, None) => self.sync(first),
            (SYS_ftruncate, None) => self.truncate(first, second),
            (SYS_fadvise64, None) => self.advise(first, fourth as i32),
            (SYS_pread64, None) => self.read_file(first),
            (SYS_openat, _) => self.with_own_memory(1),
            (SYS_unlink, _) => self.with_own_memory(0),
            (SYS_statfs, _) if self.name_in_memory(first).is_some() => Outcome::LeftToLinux,
            (SYS_statfs | SYS_fstatfs, _) => self.describe_disk(second),
            // The caller then reads and writes.
            (SYS_copy_file_range | SYS_sendfile | SYS_splice, _) => fails(ENOSYS),
            (number, _) => panic!("system call {number} is not simulated: see crates/lockstep/src/calls.rs"),
        }
    }

    fn memory(&mut self) -> &Memory {
        &self.kernel.process(self.process).memory
    }

    fn object(&mut self, descriptor: u64) -> Option<ObjectId> {
        self.kernel.process(self.process).descriptors.get(&(descriptor as i32)).copied()
    }

    /// Linux makes one too, which chooses the number, and takes the options that are set on it.
    fn create(&mut self, kind: Kind) -> Outcome {
        let object = self.kernel.objects.add(kind);
        self.name(self.tracee.run_call(), object)
    }

    fn name(&mut self, descriptor: i64, object: ObjectId) -> Outcome {
        assert!(descriptor >= 0, "Linux gives no descriptor: error {descriptor}");
        self.kernel.process(self.process).descriptors.insert(descriptor as i32, object);
        Outcome::LeftToLinux
    }

    /// A pipe is real, and was made not to block, since the thread at its other end could not run meanwhile.
    fn pass_until_ready(&mut self) -> Outcome {
        if self.tracee.run_call() != -i64::from(EAGAIN) {
            return Outcome::LeftToLinux;
        }
        self.tracee.step_back(self.call);
        self.kernel.thread(self.thread).call = None;
        Outcome::Waits(Wait::Time, Some((self.kernel.now + Duration::from_millis(1), None)))
    }

    fn draw(&mut self, buffer: u64, len: u64) -> Outcome {
        let mut bytes = vec![0; len as usize];
        self.kernel.rng.fill(&mut bytes);
        self.memory().write(buffer, &bytes);
        Outcome::Returns(len as i64)
    }
}
