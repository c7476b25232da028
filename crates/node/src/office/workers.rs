//! A hub's extra threads, which split and join messages.

use super::driver::{Event, Mailbox};
use splitmesh_protocol::Job;
use splitmesh_sharing::OsEntropy;
use std::{io, thread};

/// The threads end when this is dropped.
pub struct Workers(crossbeam_channel::Sender<Job>);

impl Workers {
    pub fn start(threads: u16, driver: &Mailbox) -> io::Result<Option<Self>> {
        let (jobs, queue) = crossbeam_channel::unbounded::<Job>();
        for _ in 0..threads {
            let (queue, driver) = (queue.clone(), driver.clone());
            let work = move || queue.iter().for_each(|job| driver.post([Event::Done(job.run(&mut OsEntropy))]));
            thread::Builder::new().name("worker".into()).spawn(work)?;
        }
        Ok((threads > 0).then_some(Self(jobs)))
    }

    /// The queue is bounded by the protocol, which charges each job to its memory budget.
    pub fn submit(&self, job: Job) {
        self.0.send(job).expect("the workers run until the queue is dropped");
    }
}
