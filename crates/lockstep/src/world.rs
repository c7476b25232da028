//! What a test does with the machines. Its own tasks run between the programs' threads, in the same virtual time.

use crate::disk::DiskFaults;
use crate::kernel::{Ending, Event, Kernel, ProcessId, Tempo};
use crate::net::Machine;
use crate::objects::{Kind, ObjectId};
use fastrand::Rng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::hash::Hasher;
use std::net::SocketAddrV4;
use std::pin::{Pin, pin};
use std::process::Command;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{io, mem};

type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Clone)]
pub struct World {
    kernel: Rc<RefCell<Kernel>>,
    new_tasks: Rc<RefCell<Vec<Task>>>,
}

impl World {
    /// Runs `main` to its end, and then kills what is left. The calling thread must have no other children.
    pub fn run<T>(seed: u64, main: impl AsyncFnOnce(World) -> T) -> io::Result<T> {
        // The programs inherit one core. So they see the same machine everywhere, and no turn waits for another core to wake.
        let (cores, mut one) = (sched_getaffinity(None)?, CpuSet::new());
        one.set(sched_getcpu());
        sched_setaffinity(None, &one)?;
        let world = Self {
            kernel: Rc::new(Kernel::new(seed, tempfile::TempDir::with_prefix_in("lockstep-", "/dev/shm")?).into()),
            new_tasks: Rc::default(),
        };
        let (mut main, mut tasks) = (pin!(main(world.clone())), Vec::<Task>::new());
        let mut context = Context::from_waker(Waker::noop());
        loop {
            while !mem::take(&mut world.kernel().has_news) {
                assert!(world.kernel().step(), "everything waits for ever");
            }
            tasks.retain_mut(|task| task.as_mut().poll(&mut context).is_pending());
            let outcome = main.as_mut().poll(&mut context);
            tasks.extend(world.new_tasks.take());
            if let Poll::Ready(outcome) = outcome {
                return Ok(sched_setaffinity(None, &cores).map(|()| outcome)?);
            }
        }
    }

    fn kernel(&self) -> RefMut<'_, Kernel> {
        self.kernel.borrow_mut()
    }

    /// A task may wait only for what this world gives it.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.new_tasks.borrow_mut().push(Box::pin(task));
        self.kernel().has_news = true;
    }

    pub fn now(&self) -> Duration {
        self.kernel().now
    }

    pub fn rng(&self) -> Rng {
        self.kernel().rng.fork()
    }

    async fn until<T>(&self, mut look: impl FnMut(&mut Kernel) -> Option<T>) -> T {
        poll_fn(|_| look(&mut self.kernel()).map_or(Poll::Pending, Poll::Ready)).await
    }

    pub async fn sleep(&self, time: Duration) {
        let end = self.now() + time;
        self.kernel().schedule(end, Event::WakeTasks);
        self.until(|kernel| (kernel.now >= end).then_some(())).await;
    }

    /// `None` if `work` takes longer.
    pub async fn within<T>(&self, time: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut timer) = (pin!(work), pin!(self.sleep(time)));
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
            Poll::Pending => timer.as_mut().poll(context).map(|()| None),
        })
        .await
    }

    /// Gives the machine power, if it had none. The program's output goes into the log under `name`.
    pub fn start(&self, machine: Machine, name: &str, command: Command) -> io::Result<ProcessId> {
        self.kernel().start(machine, name, command)
    }

    pub fn ending(&self, process: ProcessId) -> Option<Ending> {
        self.kernel().process(process).ending
    }

    pub async fn ended(&self, process: ProcessId) -> Ending {
        self.until(|kernel| kernel.process(process).ending).await
    }

    pub fn terminate(&self, process: ProcessId) {
        self.kernel().signal(process, libc::SIGTERM);
    }

    pub fn kill(&self, process: ProcessId) {
        self.kernel().end(process, Ending::Signal(libc::SIGKILL));
    }

    pub fn set_paused(&self, process: ProcessId, is_paused: bool) {
        self.kernel().process(process).is_paused = is_paused;
    }

    pub fn cut_power(&self, machine: Machine) {
        self.kernel().net.unpowered.insert(machine);
        let processes = self.kernel().running_on(machine);
        processes.into_iter().for_each(|process| self.kill(process));
        let kernel = &mut *self.kernel();
        std::fs::remove_dir_all(kernel.shared_memory(machine)).expect("it is ours");
        kernel.disks.entry(machine).or_default().lose_power(&mut kernel.rng);
    }

    pub fn change_disk(&self, machine: Machine, change: impl FnOnce(&mut DiskFaults)) {
        change(&mut self.kernel().disks.entry(machine).or_default().faults);
    }

    /// Nothing passes from the first of a pair to the second until `spell` is over.
    pub async fn cut(&self, paths: &[(Machine, Machine)], spell: impl Future<Output = ()>) {
        self.kernel().net.cuts.extend(paths);
        spell.await;
        let mut kernel = self.kernel();
        for path in paths {
            let place = kernel.net.cuts.iter().position(|cut| cut == path).expect("it was put there");
            kernel.net.cuts.swap_remove(place);
        }
        kernel.resend();
    }

    pub fn set_longest_delay(&self, delay: Duration) {
        self.kernel().net.longest_delay = delay;
    }

    pub fn set_tempo(&self, tempo: Tempo) {
        self.kernel().tempo = tempo;
    }

    pub async fn connect(&self, address: SocketAddrV4) -> io::Result<Socket> {
        let socket = Socket { stream: self.kernel().objects.add(Kind::Socket), world: self.clone() };
        self.kernel().dial(socket.stream, 0, address);
        let outcome = |kernel: &mut Kernel| {
            let stream = kernel.stream(socket.stream);
            stream.error.map(Err).or(stream.is_connected.then_some(Ok(())))
        };
        self.until(outcome).await.map(|()| socket).map_err(io::Error::from_raw_os_error)
    }

    pub fn note(&self, line: String) {
        let now = self.now();
        self.kernel().log.push((now, line));
    }

    /// What has been noted or printed since the last call.
    pub fn take_log(&self) -> Vec<(Duration, String)> {
        mem::take(&mut self.kernel().log)
    }

    /// How many system calls have been answered, and a hash of their order and times.
    pub fn trace(&self) -> (u64, u64) {
        let kernel = self.kernel();
        (kernel.calls, kernel.trace.finish())
    }
}

pub struct Socket {
    world: World,
    stream: ObjectId,
}

impl Socket {
    pub fn write(&self, bytes: Vec<u8>) -> io::Result<()> {
        self.world.kernel().write_to(self.stream, bytes).map_err(io::Error::from_raw_os_error)
    }

    pub async fn read_to_end(&self) -> io::Result<Vec<u8>> {
        let mut all = Vec::new();
        loop {
            let read = |kernel: &mut Kernel| kernel.stream(self.stream).read(usize::MAX, false);
            match self.world.until(|kernel| Some(read(kernel)).filter(|read| *read != Err(libc::EAGAIN))).await {
                Ok(bytes) if bytes.is_empty() => return Ok(all),
                read => all.extend(read.map_err(io::Error::from_raw_os_error)?),
            }
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.world.kernel().close(self.stream);
    }
}
