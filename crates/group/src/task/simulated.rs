//! A seeded scheduler. Tasks belong to owners, which can be paused and killed. Only the clock is tokio's.

use futures_util::future::BoxFuture;
use openraft::{AsyncRuntime, TokioRuntime};
use parking_lot::Mutex;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tokio::sync::oneshot;

pub type Owner = u64;

/// More rounds than this at one instant are a busy loop.
const MOST_ROUNDS: u32 = 100_000;

#[derive(Default)]
struct Scheduler {
    tasks: BTreeMap<u64, Task>,
    count: u64,
    ready: Arc<Mutex<Ready>>,
    /// With the tasks that were woken meanwhile.
    paused: BTreeMap<Owner, Vec<u64>>,
}

#[derive(Default)]
struct Ready {
    /// A set, since tokio wakes the watchers of a channel in a random order.
    tasks: BTreeSet<u64>,
    root: Option<Waker>,
}

struct Task {
    owner: Owner,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

struct Wakeup(u64, Arc<Mutex<Ready>>);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut ready = self.1.lock();
        ready.tasks.insert(self.0);
        ready.root.take().into_iter().for_each(Waker::wake);
    }
}

thread_local! {
    static SCHEDULER: RefCell<Scheduler> = RefCell::default();
    static OWNER: Cell<Owner> = const { Cell::new(0) };
}

/// Runs `main` as owner 0, in simulated time. The thread's `fastrand` orders the tasks.
pub fn run<T: Send + 'static>(main: impl Future<Output = T> + Send + 'static) -> T {
    struct Cleanup;
    impl Drop for Cleanup {
        fn drop(&mut self) {
            drop(SCHEDULER.take());
            OWNER.set(0);
        }
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(tokio::task::unconstrained(async {
        let (_cleanup, mut main) = (Cleanup, pin!(Runtime::spawn(main)));
        poll_fn(|context| {
            run_ready(context.waker());
            main.as_mut().poll(context).map(Result::unwrap)
        })
        .await
    }))
}

fn run_ready(root: &Waker) {
    let ready = SCHEDULER.with_borrow(|scheduler| scheduler.ready.clone());
    for _ in 0..MOST_ROUNDS {
        let mut round: Vec<u64> = std::mem::take(&mut ready.lock().tasks).into_iter().collect();
        if round.is_empty() {
            return ready.lock().root = Some(root.clone());
        }
        fastrand::shuffle(&mut round);
        round.into_iter().for_each(poll_task);
    }
    panic!("tasks keep waking each other while no time passes");
}

fn poll_task(id: u64) {
    let task =
        SCHEDULER.with_borrow_mut(|scheduler| match scheduler.paused.get_mut(&scheduler.tasks.get(&id)?.owner) {
            Some(woken) => {
                woken.push(id);
                None
            }
            None => scheduler.tasks.remove(&id),
        });
    let Some(mut task) = task else { return };
    OWNER.set(task.owner);
    if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)) == Poll::Pending {
        SCHEDULER.with_borrow_mut(|scheduler| scheduler.tasks.insert(id, task));
    }
}

pub fn spawn_as(owner: Owner, future: impl Future<Output = ()> + Send + 'static) {
    SCHEDULER.with_borrow_mut(|scheduler| {
        scheduler.count += 1;
        let waker = Waker::from(Arc::new(Wakeup(scheduler.count, scheduler.ready.clone())));
        waker.wake_by_ref();
        scheduler.tasks.insert(scheduler.count, Task { owner, future: Box::pin(future), waker });
    });
}

pub fn kill(owner: Owner) {
    let tasks: Vec<_> =
        SCHEDULER.with_borrow_mut(|all| all.tasks.extract_if(.., |_, task| task.owner == owner).collect());
    drop(tasks);
}

pub fn pause(owner: Owner) {
    SCHEDULER.with_borrow_mut(|scheduler| _ = scheduler.paused.entry(owner).or_default());
}

pub fn resume(owner: Owner) {
    SCHEDULER.with_borrow_mut(|scheduler| {
        let woken = scheduler.paused.remove(&owner).unwrap_or_default();
        woken.iter().filter_map(|id| scheduler.tasks.get(id)).for_each(|task| task.waker.wake_by_ref());
    });
}

/// openraft's tokio runtime, but for where its tasks go.
#[derive(Debug)]
pub struct Runtime;

impl AsyncRuntime for Runtime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = <TokioRuntime as AsyncRuntime>::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + Send> = <TokioRuntime as AsyncRuntime>::Timeout<R, T>;
    /// It only ever draws an election timeout, from a range of one.
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(future: T) -> Self::JoinHandle<T::Output> {
        let (done, handle) = oneshot::channel();
        spawn_as(OWNER.get(), async { _ = done.send(future.await) });
        handle
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: Self::Instant, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        false
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(_: usize) -> Self {
        Self
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, _: F) -> T {
        unreachable!("Raft never blocks on its runtime")
    }
}
