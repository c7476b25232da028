//! Counts a plain office's commit on another thread, while the store's thread goes on with the next.
//!
//! Until it is counted a start may go back to before it. So nothing may be confirmed, erased or copied on the strength of it.
//! See journal/syncs-off-the-path.md.

use crate::Store;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, mem, thread};

type Job = Box<dyn FnOnce() + Send>;

/// Runs its jobs in order.
pub struct Counter {
    jobs: Sender<Job>,
    ends: Receiver<()>,
    under_way: usize,
    /// What the commit that is being counted has freed.
    freed: Vec<Range<u64>>,
}

impl Counter {
    /// Its thread ends when it is dropped.
    pub fn start() -> io::Result<Self> {
        let ((jobs, queue), (report, ends)) = (mpsc::channel::<Job>(), mpsc::channel());
        let run = move |job: Job| {
            job();
            report.send(()).ok()
        };
        thread::Builder::new().name("count".into()).spawn(move || queue.into_iter().try_for_each(run))?;
        Ok(Self { jobs, ends, under_way: 0, freed: Vec::new() })
    }

    pub fn count(&mut self, note: impl FnOnce() + Send + 'static, freed: Vec<Range<u64>>) {
        assert!(self.under_way == 0 && self.freed.is_empty(), "one commit at a time is being counted");
        self.freed = freed;
        self.add(note);
    }

    pub fn holds_freed_bytes(&self) -> bool {
        !self.freed.is_empty()
    }

    fn add(&mut self, job: impl FnOnce() + Send + 'static) {
        self.jobs.send(Box::new(job)).expect("the counting thread does not panic");
        self.under_way += 1;
    }

    fn is_idle(&mut self) -> bool {
        self.under_way -= self.ends.try_iter().count();
        self.under_way == 0
    }

    fn wait(&mut self) {
        self.ends.iter().take(mem::take(&mut self.under_way)).for_each(drop);
    }
}

impl Drop for Counter {
    fn drop(&mut self) {
        self.wait();
    }
}

impl Store {
    /// Runs `tell` once every commit so far is counted, and after all that was given here before.
    pub fn once_counted(&mut self, tell: impl FnOnce() + Send + 'static) {
        match self.counter.as_mut().and_then(|counter| (!counter.is_idle()).then_some(counter)) {
            Some(counter) => counter.add(tell),
            None => tell(),
        }
    }

    pub(crate) fn wait_for_count(&mut self) {
        self.counter.iter_mut().for_each(Counter::wait);
        self.release_if_counted();
    }

    pub(crate) fn release_if_counted(&mut self) {
        let freed = self.counter.as_mut().and_then(|counter| counter.is_idle().then(|| mem::take(&mut counter.freed)));
        self.release(freed.unwrap_or_default());
    }
}
