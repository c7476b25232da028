//! A hub's extra threads, which split and join messages. Those that are idle help with a large one.

use super::mailbox::{Event, Mailbox};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use splitmesh_protocol::Job;
use splitmesh_sharing::Threads;
use std::sync::Arc;

/// As a [`Job::cost`]. Waking the pool, its search for more work and waking the machine again cost about as much.
const LEAST_WORTH_WAKING: usize = 256 << 10;

/// The threads end when this is dropped and their jobs are done.
#[derive(Clone)]
pub struct Workers {
    pool: Arc<ThreadPool>,
    driver: Mailbox,
}

impl Workers {
    pub fn start(threads: u16, driver: &Mailbox) -> Result<Option<Self>, ThreadPoolBuildError> {
        let pool = || ThreadPoolBuilder::new().num_threads(threads.into()).thread_name(|_| "worker".into()).build();
        (threads > 0).then(|| Ok(Self { pool: Arc::new(pool()?), driver: driver.clone() })).transpose()
    }

    /// A machine that falls behind has more jobs in each turn, so it then keeps none for itself.
    pub fn are_worth_waking_for(jobs: &[Job]) -> bool {
        jobs.iter().map(Job::cost).sum::<Option<usize>>().is_none_or(|cost| cost > LEAST_WORTH_WAKING)
    }

    /// The queue is bounded by the protocol, which charges each job to its memory budget. Waking a thread is a system
    /// call, so the caller makes one, and a worker the rest.
    pub fn submit(&self, mut jobs: Vec<Job>) {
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
