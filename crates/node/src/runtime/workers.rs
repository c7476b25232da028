//! Extra threads, which split and join messages. Those that are idle help with a large one.
//!
//! A hub has them always. Another office of one machine has a few only while the pieces of a large file pass.

use super::mailbox::{Event, Mailbox};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use splitmesh_protocol::{Job, Time};
use splitmesh_sharing::Threads;
use std::sync::Arc;
use std::thread::available_parallelism;

/// As a [`Job::cost`]. Waking the pool, its search for more work and waking the machine again cost about as much.
const LEAST_WORTH_WAKING: usize = 256 << 10;

/// As [`Job::bytes`]: a stripe of a file's piece, which takes some fifty times as long as it takes to start a thread.
const LEAST_WORTH_HIRING: usize = 3 << 20;
const MOST_HIRED: usize = 3;
const HIRED_FOR: Time = Time::from_secs(1);

/// An office's workers, if it has any now.
pub struct Crew {
    workers: Option<Workers>,
    /// `Time::MAX` if they stand, or there are none.
    hired_until: Time,
    may_hire: bool,
    driver: Mailbox,
}

impl Crew {
    /// A member hires none, since jobs that overlap would take it past its memory budget.
    pub fn start(threads: u16, is_member: bool, driver: &Mailbox) -> Result<Self, ThreadPoolBuildError> {
        let workers = (threads > 0).then(|| Workers::start(threads.into(), driver)).transpose()?;
        Ok(Self { workers, hired_until: Time::MAX, may_hire: threads == 0 && !is_member, driver: driver.clone() })
    }

    /// Takes the jobs, unless the caller had better run them.
    pub fn offer(&mut self, now: Time, jobs: &mut Vec<Job>, idle_memory: usize) {
        let largest = jobs.iter().map(Job::bytes).max().unwrap_or(0);
        // Jobs that overlap each need room to work in, which is not charged to their mail.
        if self.may_hire && idle_memory < MOST_HIRED * largest {
            return;
        }
        if self.may_hire && largest >= LEAST_WORTH_HIRING {
            let threads = || available_parallelism().map_or(1, usize::from).min(MOST_HIRED);
            // Where no thread can be started, the caller goes on by itself.
            self.workers = self.workers.take().or_else(|| Workers::start(threads(), &self.driver).ok());
            self.hired_until = now + HIRED_FOR;
        }
        if let Some(workers) = self.workers.as_ref().filter(|_| Workers::are_worth_waking_for(jobs)) {
            workers.submit(std::mem::take(jobs));
        }
    }

    /// Returns when to be called again.
    pub fn dismiss_if_due(&mut self, now: Time) -> Time {
        if now >= self.hired_until {
            (self.workers, self.hired_until) = (None, Time::MAX);
        }
        self.hired_until
    }
}

/// The threads end when this is dropped and their jobs are done.
#[derive(Clone)]
struct Workers {
    pool: Arc<ThreadPool>,
    driver: Mailbox,
}

impl Workers {
    fn start(threads: usize, driver: &Mailbox) -> Result<Self, ThreadPoolBuildError> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "worker".into()).build()?;
        Ok(Self { pool: Arc::new(pool), driver: driver.clone() })
    }

    /// A machine that falls behind has more jobs in each turn, so it then keeps none for itself.
    fn are_worth_waking_for(jobs: &[Job]) -> bool {
        jobs.iter().map(Job::cost).sum::<Option<usize>>().is_none_or(|cost| cost > LEAST_WORTH_WAKING)
    }

    /// The queue is bounded by the protocol, which charges each job to its memory budget. Waking a thread is a system
    /// call, so the caller makes one, and a worker the rest.
    fn submit(&self, mut jobs: Vec<Job>) {
        let workers = self.clone();
        self.pool.spawn_fifo(move || {
            for job in jobs.drain(1..) {
                let other = workers.clone();
                workers.pool.spawn_fifo(move || other.run(job));
            }
            jobs.into_iter().for_each(|first| workers.run(first));
        });
    }

    fn run(&self, job: Job) {
        let mut threads = Threads::Pool(&self.pool);
        self.driver.post([Event::Done(job.run_with(threads, &mut threads))]);
    }
}
