//! How other threads reach the driver.

use crate::net::{Notices, Waker};
use splitmesh_protocol::store::{Change, Load, Loaded, Standing, Stored};
use splitmesh_protocol::{Done, Hand, Office, Time};
use std::sync::mpsc;

pub type Call = Box<dyn FnOnce(&mut Office, &Notices, Time) + Send>;

pub enum Event {
    /// A commit's changes, and how many of the office's commands are now durable.
    Durable {
        changes: Vec<Change>,
        commands: u64,
        /// Keeps the clients' requests charged until the office has taken their content.
        memory: Vec<Box<dyn Send>>,
    },
    /// For a member: its log's clock, and a standing that another member has set.
    Logged {
        store_time: Time,
        standing: Option<Standing>,
    },
    Hand(Hand, Box<Stored>),
    Loaded(Load, Option<Loaded>),
    InboxRoom(u64),
    Done(Done),
    Call(Call),
}

/// What is posted after the driver has stopped is dropped.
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

    /// Runs `question` on the driver's thread, so it must be brief. `None` if the driver has stopped.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Office, &Notices, Time) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = tokio::sync::oneshot::channel();
        self.post([Event::Call(Box::new(|office, notices, now| drop(reply.send(question(office, notices, now)))))]);
        answer.await.ok()
    }

    pub fn stop(&self) {
        self.waker.stop();
    }
}
