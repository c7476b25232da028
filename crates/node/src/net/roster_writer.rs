//! Saves roster updates on a thread of its own, so that a slow disk or a large import holds up no mail.

use anyhow::Result;
use splitmesh_roster::{Recorder, Update};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const RETRY: Duration = Duration::from_secs(10);

/// What became of an attempt to save: nothing to report, or why it failed.
pub type Outcome = Result<(), String>;

enum Job {
    Save(Update),
    Confirm(Box<dyn FnOnce(Outcome) + Send>),
    Stop,
}

pub struct RosterWriter {
    jobs: Sender<Job>,
    outcomes: Receiver<Outcome>,
    thread: Option<JoinHandle<()>>,
}

impl RosterWriter {
    pub fn start(recorder: Recorder) -> Result<Self> {
        let ((jobs, queue), (report, outcomes)) = (mpsc::channel(), mpsc::channel());
        let thread = std::thread::Builder::new().name("roster".into()).spawn(move || run(recorder, &queue, &report))?;
        Ok(Self { jobs, outcomes, thread: Some(thread) })
    }

    pub fn save(&self, update: Update) {
        self.send(Job::Save(update));
    }

    /// Calls back once all updates so far are saved, or have failed to be.
    pub fn confirm(&self, reply: impl FnOnce(Outcome) + Send + 'static) {
        self.send(Job::Confirm(Box::new(reply)));
    }

    pub fn poll_outcome(&self) -> Option<Outcome> {
        self.outcomes.try_recv().ok()
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the thread runs until the writer is dropped");
    }
}

impl Drop for RosterWriter {
    fn drop(&mut self) {
        let _ = self.jobs.send(Job::Stop);
        self.thread.take().map(JoinHandle::join);
    }
}

fn run(mut recorder: Recorder, queue: &Receiver<Job>, report: &Sender<Outcome>) {
    let (mut outcome, mut is_stopping) = (Ok(()), false);
    while !is_stopping {
        let first = match queue.recv_timeout(if outcome.is_ok() { Duration::MAX } else { RETRY }) {
            Err(RecvTimeoutError::Disconnected) => Some(Job::Stop),
            waited => waited.ok(),
        };
        let (mut updates, mut replies) = (Vec::new(), Vec::new());
        for job in first.into_iter().chain(queue.try_iter()) {
            match job {
                Job::Save(update) => updates.push(update),
                Job::Confirm(reply) => replies.push(reply),
                Job::Stop => is_stopping = true,
            }
        }
        outcome = recorder.record(&updates).map_err(|error| {
            format!(
                "the roster cannot be saved, so a restart would forget its latest changes, revocations too: {error}"
            )
        });
        let _ = report.send(outcome.clone());
        replies.into_iter().for_each(|reply| reply(outcome.clone()));
    }
    if let Err(detail) = outcome {
        tracing::error!(kind = "roster_unsaved", detail);
    }
}
