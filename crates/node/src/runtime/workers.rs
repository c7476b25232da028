//! A hub's extra threads, which split and join messages. Those that are idle help with a large one.

use super::mailbox::{Event, Mailbox};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use splitmesh_protocol::Job;
use splitmesh_sharing::Threads;
use std::sync::Arc;

/// The threads end when this is dropped and their jobs are done.
pub struct Workers {
    pool: Arc<ThreadPool>,
    driver: Mailbox,
}

impl Workers {
    pub fn start(threads: u16, driver: &Mailbox) -> Result<Option<Self>, ThreadPoolBuildError> {
        let pool = || ThreadPoolBuilder::new().num_threads(threads.into()).thread_name(|_| "worker".into()).build();
        (threads > 0).then(|| Ok(Self { pool: Arc::new(pool()?), driver: driver.clone() })).transpose()
    }

    /// The queue is bounded by the protocol, which charges each job to its memory budget.
    pub fn submit(&self, job: Job) {
        let (pool, driver) = (self.pool.clone(), self.driver.clone());
        self.pool.spawn_fifo(move || {
            driver.post([Event::Done(job.run_with(Threads::Pool(&pool), &mut Threads::Pool(&pool)))])
        });
    }
}
