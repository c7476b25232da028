//! A traced thread of a child process. All of this crate's unsafe code is here.
#![allow(unsafe_code)]

use libc::{c_int, c_long, c_uint, pid_t, sock_filter, user_regs_struct};
use std::ffi::CStr;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{io, mem};

/// Keeps aws-lc from mixing the processor's own random numbers in.
const WITHOUT_RDRAND: (&str, &str) = ("OPENSSL_ia32cap", "~0x4000000000000000:~0x40000");
/// The end of the vDSO holds nothing that runs or is looked up.
const CLOCK_FROM_END: u64 = 64;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// In real seconds. A thread that blocks in Linux would hold the whole run for ever, so its process then ends by SIGALRM.
const LONGEST_LIFE: c_uint = 1200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tracee(pub pid_t);

#[derive(Debug, PartialEq, Eq)]
pub enum Stop {
    /// Before a system call that the filter does not let through.
    Call,
    /// After one, for [`Tracee::run_call`].
    Return,
    NewThread(Tracee),
    NewProgram,
    Signal(c_int),
    Gone,
}

/// A system call that a thread has stopped at.
#[derive(Clone, Copy)]
pub struct Call(user_regs_struct);

impl Call {
    pub fn number(&self) -> c_long {
        self.0.orig_rax as c_long
    }

    /// Where a few thousand bytes may be put for the call to read.
    pub fn free_stack(&self) -> u64 {
        self.0.rsp - 4096
    }

    pub fn args(&self) -> [u64; 6] {
        [self.0.rdi, self.0.rsi, self.0.rdx, self.0.r10, self.0.r8, self.0.r9]
    }
}

fn checked(result: impl Into<c_long>) -> io::Result<()> {
    if result.into() == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

impl Tracee {
    /// It is stopped at its first instruction, and will stop at every call but the `unwatched`.
    pub fn spawn(mut command: Command, unwatched: &[c_long]) -> io::Result<Self> {
        let step = |code: u32, jt: usize, k: u32| sock_filter { code: code as u16, jt: jt as u8, jf: 0, k };
        let mut filter = vec![step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
        let skip_if_equal = libc::BPF_JMP | libc::BPF_JEQ;
        filter
            .extend(unwatched.iter().enumerate().map(|(at, it)| step(skip_if_equal, unwatched.len() - at, *it as u32)));
        filter.extend([libc::SECCOMP_RET_TRACE, libc::SECCOMP_RET_ALLOW].map(|it| step(libc::BPF_RET, 0, it)));
        command
            .env(WITHOUT_RDRAND.0, WITHOUT_RDRAND.1)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        // SAFETY: between the fork and the exec this only makes system calls, with pointers to what it owns.
        unsafe {
            command.pre_exec(|| {
                libc::alarm(LONGEST_LIFE);
                checked(libc::personality(libc::ADDR_NO_RANDOMIZE as _))?;
                checked(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))?;
                checked(libc::ptrace(libc::PTRACE_TRACEME, 0, 0, 0))
            })
        };
        let tracee = Self(command.spawn()?.id() as pid_t);
        assert_eq!(tracee.wait(tracee.0), Stop::Signal(libc::SIGTRAP));
        let events = libc::PTRACE_O_TRACESECCOMP | libc::PTRACE_O_TRACECLONE | libc::PTRACE_O_TRACEEXEC;
        tracee.request(libc::PTRACE_SETOPTIONS, (events | libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL) as _);
        tracee.install(&filter).map(|()| tracee)
    }

    /// Has the new program make the call, since a filter from before the exec would have failed that.
    fn install(self, filter: &[sock_filter]) -> io::Result<()> {
        let (memory, start) = (Memory::open(self), self.call());
        let (steps_at, program_at) = (start.free_stack() + 16, start.free_stack());
        let encode = |it: &sock_filter| [&it.code.to_le_bytes()[..], &[it.jt, it.jf], &it.k.to_le_bytes()].concat();
        memory.write(steps_at, &filter.iter().flat_map(encode).collect::<Vec<_>>());
        memory.write_words(program_at, &[filter.len() as u64, steps_at]);
        let first_instruction = memory.read(start.0.rip, 2);
        memory.write(start.0.rip, &SYSCALL);
        let (rax, rdi) = (libc::SYS_seccomp as u64, libc::SECCOMP_SET_MODE_FILTER.into());
        self.set(user_regs_struct { rax, rdi, rsi: 0, rdx: program_at, ..start.0 });
        let [_entered, result] = [self.run_call(), self.run_call()];
        memory.write(start.0.rip, &first_instruction);
        self.set(start.0);
        if result == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(-result as i32)) }
    }

    fn request(self, request: c_uint, data: usize) {
        // SAFETY: where `data` is a pointer, the caller has made it from a value of the type that the request takes.
        checked(unsafe { libc::ptrace(request, self.0, 0, data) }).expect("the thread is traced and stopped");
    }

    /// With -1 for `among`, it reaps other threads meanwhile: a process's first one reports only after them.
    fn wait(self, among: pid_t) -> Stop {
        let mut status = 0;
        loop {
            // SAFETY: the pointer is to a local.
            match unsafe { libc::waitpid(among, &mut status, libc::__WALL | libc::__WNOTHREAD) } {
                thread if thread == self.0 => break,
                -1 => assert_eq!(io::Error::last_os_error().kind(), io::ErrorKind::Interrupted),
                _ => {}
            }
        }
        match (status >> 16, libc::WSTOPSIG(status)) {
            _ if !libc::WIFSTOPPED(status) => Stop::Gone,
            (libc::PTRACE_EVENT_SECCOMP, _) => Stop::Call,
            (libc::PTRACE_EVENT_EXEC, _) => Stop::NewProgram,
            (libc::PTRACE_EVENT_CLONE, _) => {
                let mut id = 0u64;
                self.request(libc::PTRACE_GETEVENTMSG, &raw mut id as usize);
                let thread = Self(id as pid_t);
                assert_eq!(thread.wait(thread.0), Stop::Signal(libc::SIGSTOP));
                Stop::NewThread(thread)
            }
            (_, signal) if signal == libc::SIGTRAP | 0x80 => Stop::Return,
            (_, signal) => Stop::Signal(signal),
        }
    }

    /// Runs it to its next stop, with that signal unless it is 0.
    pub fn run(self, signal: c_int) -> Stop {
        self.request(libc::PTRACE_CONT, signal as usize);
        self.wait(self.0)
    }

    /// Lets Linux carry the call out, and gives its result.
    pub fn run_call(self) -> i64 {
        self.request(libc::PTRACE_SYSCALL, 0);
        assert_eq!(self.wait(self.0), Stop::Return);
        self.call().0.rax as i64
    }

    /// The same, for another call in place of `call`.
    pub fn run_instead(self, call: &Call, number: c_long, [rdi, rsi, rdx]: [u64; 3]) -> i64 {
        self.set(user_regs_struct { orig_rax: number as u64, rdi, rsi, rdx, ..call.0 });
        let result = self.run_call();
        self.answer(call, result);
        result
    }

    /// Lets Linux carry an `execve` out, which ends the other threads.
    pub fn run_exec(self) {
        self.request(libc::PTRACE_CONT, 0);
        assert_eq!(self.wait(-1), Stop::NewProgram);
    }

    pub fn call(self) -> Call {
        // SAFETY: they are plain numbers.
        let mut registers: user_regs_struct = unsafe { mem::zeroed() };
        self.request(libc::PTRACE_GETREGS, &raw mut registers as usize);
        Call(registers)
    }

    /// Linux then skips the call.
    pub fn answer(self, call: &Call, result: i64) {
        self.set(user_regs_struct { orig_rax: u64::MAX, rax: result as u64, ..call.0 });
    }

    /// After a call has returned. The thread then makes it again.
    pub fn step_back(self, Call(call): &Call) {
        self.set(user_regs_struct { rip: call.rip - SYSCALL.len() as u64, rax: call.orig_rax, ..*call });
    }

    fn set(self, registers: user_regs_struct) {
        self.request(libc::PTRACE_SETREGS, &raw const registers as usize);
    }

    /// For a process's first thread, as is the next.
    pub fn signal(self, signal: c_int) {
        // SAFETY: it takes no pointer. The process has not been reaped, so its number is still its own.
        checked(unsafe { libc::syscall(libc::SYS_tgkill, self.0, self.0, signal) }).expect("it is our child");
    }

    pub fn kill(self) {
        self.signal(libc::SIGKILL);
        while self.wait(-1) != Stop::Gone {}
    }

    pub fn handles(self, signal: c_int) -> bool {
        u64::from_str_radix(&self.field("status", "SigCgt:"), 16).is_ok_and(|caught| caught >> (signal - 1) & 1 == 1)
    }

    pub fn path_of(self, descriptor: u64) -> String {
        format!("/proc/{}/fd/{}", self.0, descriptor as i32)
    }

    pub fn position_in(self, descriptor: u64) -> u64 {
        self.field(&format!("fdinfo/{}", descriptor as i32), "pos:").parse().expect("a position is a number")
    }

    fn describe(self, file: &str) -> String {
        fs::read_to_string(format!("/proc/{}/{file}", self.0)).expect("/proc is mounted")
    }

    fn field(self, file: &str, name: &str) -> String {
        self.describe(file).lines().find_map(|line| line.strip_prefix(name)).expect("Linux has it").trim().into()
    }
}

/// Of one program in one process.
pub struct Memory {
    file: File,
    clock_at: u64,
}

impl Memory {
    fn open(process: Tracee) -> Self {
        let file = File::options().read(true).write(true).open(format!("/proc/{}/mem", process.0));
        Self { file: file.expect("a tracer may open it"), clock_at: 0 }
    }

    /// Call before a program's first instruction. Its vDSO, which answers without a system call, then tells only the time
    /// that it has been [told](Self::set_clock), and declines to draw random bytes.
    pub fn take_over(process: Tracee) -> Self {
        let maps = process.describe("maps");
        let line = maps.lines().find(|line| line.ends_with("[vdso]")).expect("there is a vDSO");
        let mut ends = line.split(['-', ' ']).flat_map(|it| u64::from_str_radix(it, 16));
        let (start, end) = ends.next().zip(ends.next()).expect("a mapping has two ends");
        let memory = Self { clock_at: end - CLOCK_FROM_END, ..Self::open(process) };
        let entry = start + place_in_vdso(c"__vdso_clock_gettime").expect("the vDSO tells the time");
        // jmp clock_at
        memory.write(entry, &[&[0xe9][..], &((memory.clock_at - entry - 5) as u32).to_le_bytes()].concat());
        if let Some(place) = place_in_vdso(c"__vdso_getrandom") {
            // push -ENOSYS; pop rax; ret
            memory.write(start + place, &[0x6a, -libc::ENOSYS as u8, 0x58, 0xc3]);
        }
        memory
    }

    pub fn set_clock(&self, time: Duration) {
        // mov rax, seconds; mov [rsi], rax; mov qword [rsi + 8], nanoseconds; xor eax, eax; ret
        let (seconds, nanoseconds) = (time.as_secs().to_le_bytes(), time.subsec_nanos().to_le_bytes());
        let code: [&[u8]; 5] =
            [&[0x48, 0xb8], &seconds, &[0x48, 0x89, 0x06, 0x48, 0xc7, 0x46, 0x08], &nanoseconds, &[0x31, 0xc0, 0xc3]];
        self.write(self.clock_at, &code.concat());
    }

    pub fn read(&self, address: u64, len: u64) -> Vec<u8> {
        let mut bytes = vec![0; len as usize];
        self.file.read_exact_at(&mut bytes, address).expect("the program passes good pointers");
        bytes
    }

    pub fn write(&self, address: u64, bytes: &[u8]) {
        self.file.write_all_at(bytes, address).expect("the program passes good pointers");
    }

    /// Up to 256 bytes of a C string.
    pub fn read_text(&self, address: u64) -> Vec<u8> {
        let mut bytes = [0; 256];
        self.file.read_at(&mut bytes, address).expect("the program passes good pointers");
        bytes.into_iter().take_while(|byte| *byte != 0).collect()
    }

    pub fn read_u32(&self, address: u64) -> u32 {
        u32::from_le_bytes(self.read(address, 4).as_chunks().0[0])
    }

    pub fn read_words(&self, address: u64, count: u64) -> Vec<u64> {
        self.read(address, 8 * count).as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect()
    }

    pub fn write_words(&self, address: u64, words: &[u64]) {
        self.write(address, &words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>());
    }

    pub fn read_time(&self, address: u64) -> Duration {
        let words = self.read_words(address, 2);
        Duration::new(words[0], words[1] as u32)
    }
}

/// Every process has the same vDSO, so this one's will do.
fn place_in_vdso(name: &CStr) -> Option<u64> {
    // SAFETY: the names are C strings, and nothing is loaded or called.
    unsafe {
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        (libc::dlsym(vdso, name.as_ptr()) as u64).checked_sub(libc::getauxval(libc::AT_SYSINFO_EHDR))
    }
}
