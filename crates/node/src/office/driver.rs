//! The machine's thread: feeds the protocol machine, and hands its tasks to the committer and the workers.

use super::committer::{FlushReply, Request};
use super::heap::Trimmer;
use super::news::News;
use super::workers::Workers;
use crate::net::{Carrier, Notices, Waker};
use anyhow::Result;
use splitmesh_protocol::{Content, Corrupt, Done, Keying, Machine, MessageId, Office, Outgoing, Task, Time};
use splitmesh_sharing::OsEntropy;
use std::sync::{Arc, mpsc};
use tokio::sync::OwnedSemaphorePermit;

pub type Call = Box<dyn FnOnce(&mut Office, &Notices, Time) + Send>;

pub enum Event {
    /// The permit keeps the request's memory charged until the protocol has taken the content.
    Accepted(Vec<(Outgoing, Content)>, OwnedSemaphorePermit),
    Collected(MessageId, u32),
    Durable(u64),
    Loaded(MessageId, Box<Result<(Content, Option<Keying>), Corrupt>>),
    Done(Done),
    Cancel(MessageId, FlushReply),
    Call(Call),
}

/// Reaches the driver from other threads. What is posted after it has stopped is dropped.
#[derive(Clone)]
pub struct Mailbox {
    events: mpsc::Sender<Event>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel();
        (Self { events, waker }, receiver)
    }

    pub fn post(&self, events: impl IntoIterator<Item = Event>) {
        if events.into_iter().filter_map(|event| self.events.send(event).ok()).count() > 0 {
            self.waker.wake();
        }
    }

    pub fn stop(&self) {
        self.waker.stop();
    }
}

pub struct Driver {
    office: Office,
    notices: Notices,
    committer: mpsc::Sender<Vec<Request>>,
    workers: Option<Workers>,
    news: Arc<News>,
    flushes: Vec<FlushReply>,
}

impl Driver {
    pub fn new(
        office: Office,
        notices: Notices,
        committer: mpsc::Sender<Vec<Request>>,
        workers: Option<Workers>,
        news: Arc<News>,
    ) -> Self {
        Self { office, notices, committer, workers, news, flushes: Vec::new() }
    }

    /// Runs until the links are stopped.
    pub fn run(mut self, links: &mut impl Carrier, events: &mpsc::Receiver<Event>) -> Result<()> {
        let mut trimmer = Trimmer::new(links.now());
        while !links.is_stopped() {
            trimmer.trim_if_due(links.now());
            let now = links.now();
            events.try_iter().for_each(|event| self.on_event(event, now));
            let due = self.office.advance(now);
            let has_news = self.hand_out_tasks(now);
            self.notices.drain(&mut self.office);
            self.publish_roster();
            links.exchange(&mut self.office, if has_news { now } else { due })?;
        }
        Ok(())
    }

    fn on_event(&mut self, event: Event, now: Time) {
        match event {
            Event::Accepted(messages, _permit) => {
                for (outgoing, content) in messages {
                    self.office.on_accepted(now, outgoing, Some(content));
                }
            }
            Event::Collected(id, bytes) => self.office.on_collected(now, id, bytes),
            Event::Durable(writes) => self.office.on_durable(now, writes),
            Event::Loaded(id, loaded) => self.office.on_loaded(now, id, *loaded),
            Event::Done(done) => self.office.on_done(now, done),
            Event::Cancel(id, reply) => {
                self.office.cancel(now, id);
                self.flushes.push(reply);
            }
            Event::Call(call) => {
                self.notices.drain(&mut self.office);
                self.publish_roster();
                call(&mut self.office, &self.notices, now);
            }
        }
    }

    /// Says whether a job ran here, in which case the machine must advance again before any sleep.
    fn hand_out_tasks(&mut self, now: Time) -> bool {
        let mut requests = Vec::new();
        let mut has_news = false;
        while let Some(task) = self.office.poll_task() {
            match (task, &self.workers) {
                (Task::Write(write), _) => requests.push(Request::Write(write)),
                (Task::Load(id), _) => requests.push(Request::Load(id)),
                (Task::Work(job), Some(workers)) => workers.submit(job),
                (Task::Work(job), None) => {
                    // The disk works while this thread does.
                    self.send(std::mem::take(&mut requests));
                    self.office.on_done(now, job.run(&mut OsEntropy));
                    has_news = true;
                }
            }
        }
        requests.extend(self.flushes.drain(..).map(Request::Flush));
        self.send(requests);
        has_news
    }

    fn send(&self, requests: Vec<Request>) {
        if !requests.is_empty() {
            // A committer that has gone has stopped the links too, and reports why.
            let _ = self.committer.send(requests);
        }
    }

    fn publish_roster(&self) {
        let roster = self.office.roster();
        if self.news.roster.borrow().digest() != roster.digest() {
            self.news.roster.send_replace(roster.clone());
        }
    }
}
