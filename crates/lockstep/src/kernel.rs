//! Processes, their threads, and the choice of what happens next.

use crate::calls::{Outcome, UNWATCHED};
use crate::disk::Disk;
use crate::net::{Machine, Net};
use crate::objects::{Kind, ObjectId, Objects};
use crate::tracee::{Call, Memory, Stop, Tracee};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash};
use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use tempfile::TempDir;

/// What every clock of every program shows when a run begins.
pub const EPOCH: Duration = Duration::from_secs(2_000_000_000);
/// From one system call to the next, so that a loop which waits for the clock ends.
const STEP: Duration = Duration::from_micros(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(usize);
pub type ThreadId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Status(i32),
    Signal(i32),
}

/// How unevenly threads run.
#[derive(Clone, Copy, Debug)]
pub struct Tempo {
    /// At one system call in so many, the thread gives way to any other that can run.
    pub switch_every: u32,
    /// At one in so many it stands still, for up to `longest_stall`.
    pub stall_every: u32,
    pub longest_stall: Duration,
}

pub struct Process {
    pub name: String,
    pub machine: Machine,
    pub first: Tracee,
    pub memory: Memory,
    /// Only those that are simulated. Linux holds an unused one under each number.
    pub descriptors: BTreeMap<i32, ObjectId>,
    pub is_paused: bool,
    pub ending: Option<Ending>,
    pub unfinished_line: Vec<u8>,
}

pub struct Thread {
    pub process: ProcessId,
    pub tracee: Tracee,
    /// `None` if it is not stopped at one.
    pub call: Option<Call>,
    /// What the call returns once the thread runs. With none, the call is tried then.
    pub result: Option<i64>,
    pub wait: Option<Wait>,
    /// The call has waited before.
    pub has_waited: bool,
    pub alarm: Option<Appointment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Time,
    Futex { address: u64, value: u32 },
    Poll(ObjectId),
}

pub type Appointment = (Duration, u64);

pub enum Event {
    /// With the result of its call, if the wait is that call's timeout.
    Wake(ThreadId, Option<i64>),
    Ring(ObjectId),
    Arrive(ObjectId),
    WakeTasks,
}

pub struct Kernel {
    pub now: Duration,
    pub rng: Rng,
    pub tempo: Tempo,
    pub processes: Vec<Process>,
    pub threads: BTreeMap<ThreadId, Thread>,
    pub objects: Objects,
    pub net: Net,
    pub disks: BTreeMap<Machine, Disk>,
    /// The world's tasks may be able to go on.
    pub has_news: bool,
    pub log: Vec<(Duration, String)>,
    pub calls: u64,
    /// Of every call so far, with its thread and time.
    pub trace: DefaultHasher,
    shared_memories: TempDir,
    ready: Vec<ThreadId>,
    agenda: BTreeMap<Appointment, Event>,
    count: u64,
}

impl Kernel {
    pub fn new(seed: u64, shared_memories: TempDir) -> Self {
        Self {
            now: Duration::ZERO,
            rng: Rng::with_seed(seed),
            tempo: Tempo { switch_every: 4, stall_every: u32::MAX, longest_stall: Duration::ZERO },
            processes: Vec::new(),
            threads: BTreeMap::new(),
            objects: Objects::default(),
            net: Net::default(),
            disks: BTreeMap::new(),
            has_news: true,
            log: Vec::new(),
            calls: 0,
            trace: DefaultHasher::new(),
            shared_memories,
            ready: Vec::new(),
            agenda: BTreeMap::new(),
            count: 0,
        }
    }

    pub fn process(&mut self, ProcessId(place): ProcessId) -> &mut Process {
        &mut self.processes[place]
    }

    pub fn running_on(&self, machine: Machine) -> Vec<ProcessId> {
        let runs_there = |place: &usize| self.processes[*place].machine == machine;
        (0..self.processes.len()).filter(runs_there).map(ProcessId).collect()
    }

    pub fn thread(&mut self, id: ThreadId) -> &mut Thread {
        self.threads.get_mut(&id).expect("it has not ended")
    }

    pub fn shared_memory(&self, machine: Machine) -> PathBuf {
        let folder = self.shared_memories.path().join(machine.to_string());
        std::fs::create_dir_all(&folder).map(|()| folder).expect("there is memory")
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(..=longest.as_micros() as u64))
    }

    pub fn schedule(&mut self, at: Duration, event: Event) -> Appointment {
        self.count += 1;
        self.agenda.insert((at, self.count), event);
        (at, self.count)
    }

    pub fn cancel(&mut self, appointment: Option<Appointment>) {
        appointment.and_then(|it| self.agenda.remove(&it));
    }

    pub fn start(&mut self, machine: Machine, name: &str, command: Command) -> io::Result<ProcessId> {
        let (first, id) = (Tracee::spawn(command, UNWATCHED)?, ProcessId(self.processes.len()));
        self.net.unpowered.remove(&machine);
        self.resend();
        self.processes.push(Process {
            name: name.into(),
            machine,
            first,
            memory: Memory::take_over(first),
            descriptors: BTreeMap::new(),
            is_paused: false,
            ending: None,
            unfinished_line: Vec::new(),
        });
        self.begin_program(id);
        Ok(id)
    }

    fn begin_program(&mut self, id: ProcessId) {
        let descriptors = [1, 2].map(|descriptor| (descriptor, self.objects.add(Kind::Console)));
        self.process(id).descriptors = descriptors.into();
        let first = self.process(id).first;
        self.add_thread(id, first);
    }

    fn add_thread(&mut self, process: ProcessId, tracee: Tracee) {
        self.count += 1;
        let thread = Thread { process, tracee, call: None, result: None, wait: None, has_waited: false, alarm: None };
        self.threads.insert(self.count, thread);
        self.ready.push(self.count);
    }

    /// Does nothing if it has ended.
    pub fn end(&mut self, id: ProcessId, ending: Ending) {
        if self.process(id).ending.is_none() {
            self.process(id).ending = Some(ending);
            self.process(id).first.kill();
            self.end_program(id);
            self.has_news = true;
        }
    }

    fn end_program(&mut self, id: ProcessId) {
        self.threads.retain(|_, thread| thread.process != id);
        self.ready.retain(|thread| self.threads.contains_key(thread));
        std::mem::take(&mut self.process(id).descriptors).into_values().for_each(|object| self.close(object));
    }

    pub fn exec(&mut self, id: ProcessId) {
        let process = self.process(id);
        process.first.run_exec();
        process.memory = Memory::take_over(process.first);
        self.end_program(id);
        self.begin_program(id);
    }

    pub fn signal(&mut self, id: ProcessId, signal: i32) {
        let first = self.process(id).first;
        let Some((&id, thread)) = self.threads.iter().find(|(_, it)| it.process == id && it.tracee == first) else {
            return;
        };
        first.signal(signal);
        if matches!(thread.wait, Some(Wait::Poll(_) | Wait::Futex { .. })) {
            self.wake(id, Some(-i64::from(libc::EINTR)));
        }
    }

    pub fn wake(&mut self, id: ThreadId, result: Option<i64>) {
        let Some(thread) = self.threads.get_mut(&id) else { return };
        thread.result = thread.result.or(result);
        if thread.wait.take().is_some() {
            self.ready.push(id);
        }
    }

    /// Runs one thread for a while, or lets one thing happen. `false` if nothing ever will.
    pub fn step(&mut self) -> bool {
        let can_run = |at: &usize| !self.processes[self.threads[&self.ready[*at]].process.0].is_paused;
        let runnable: Vec<_> = (0..self.ready.len()).filter(can_run).collect();
        if let Some(next) = self.agenda.first_entry().filter(|it| runnable.is_empty() || it.key().0 <= self.now) {
            self.now = self.now.max(next.key().0);
            match next.remove() {
                Event::Wake(thread, result) => self.wake(thread, result),
                Event::Ring(timer) => self.raise(timer),
                Event::Arrive(stream) => self.arrive(stream),
                Event::WakeTasks => self.has_news = true,
            }
            return true;
        }
        let Some(at) = self.rng.choice(runnable) else { return false };
        let thread = self.ready.swap_remove(at);
        while self.finish_call(thread) && self.run_to_next_call(thread) && !self.gives_way(thread) {}
        true
    }

    /// Says whether the thread can go on.
    fn finish_call(&mut self, id: ThreadId) -> bool {
        let Some(call) = self.thread(id).call else { return true };
        let outcome = self.thread(id).result.take().map(Outcome::Returns);
        match outcome.unwrap_or_else(|| self.try_call(id, &call)) {
            Outcome::Returns(result) => self.thread(id).tracee.answer(&call, result),
            Outcome::LeftToLinux => {}
            Outcome::Ended => return false,
            Outcome::Waits(wait, timeout) => {
                let (earlier, alarm) =
                    (self.thread(id).alarm, timeout.map(|(at, result)| self.schedule(at, Event::Wake(id, result))));
                self.cancel(earlier);
                let thread = self.thread(id);
                (thread.wait, thread.has_waited, thread.alarm) = (Some(wait), true, alarm);
                return false;
            }
        }
        let alarm = self.thread(id).alarm.take();
        self.cancel(alarm);
        true
    }

    /// `false` if a signal ends the process first.
    fn run_to_next_call(&mut self, id: ThreadId) -> bool {
        let (&mut Thread { process, tracee, .. }, mut signal) = (self.thread(id), 0);
        self.now += STEP;
        self.processes[process.0].memory.set_clock(EPOCH + self.now);
        loop {
            match tracee.run(std::mem::take(&mut signal)) {
                Stop::Call => break,
                Stop::NewThread(new) => self.add_thread(process, new),
                Stop::Signal(libc::SIGTERM) if tracee.handles(libc::SIGTERM) => signal = libc::SIGTERM,
                Stop::Signal(fatal) => {
                    self.end(process, Ending::Signal(fatal));
                    return false;
                }
                stop => panic!("{stop:?} came with no call"),
            }
        }
        let call = tracee.call();
        (self.thread(id).call, self.thread(id).has_waited) = (Some(call), false);
        self.calls += 1;
        (id, call.number(), self.now).hash(&mut self.trace);
        true
    }

    fn gives_way(&mut self, id: ThreadId) -> bool {
        if self.rng.u32(..self.tempo.stall_every) == 0 {
            let until = self.now + self.up_to(self.tempo.longest_stall);
            self.thread(id).wait = Some(Wait::Time);
            self.schedule(until, Event::Wake(id, None));
            return true;
        }
        let gives_way = self.rng.u32(..self.tempo.switch_every) == 0;
        self.ready.extend(gives_way.then_some(id));
        gives_way
    }
}

impl Drop for Kernel {
    fn drop(&mut self) {
        self.processes.iter().filter(|process| process.ending.is_none()).for_each(|process| process.first.kill());
    }
}
