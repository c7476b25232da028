//! How other threads reach the driver.

use crate::net::{Notices, Waker};
use splitmesh_protocol::store::{Applied, Load, Loaded};
use splitmesh_protocol::{Done, Office, Time};
use std::sync::mpsc;

pub type Call = Box<dyn FnOnce(&mut Office, &Notices, Time) + Send>;

pub enum Event {
    /// With what keeps the clients' requests charged until the office has taken their content, and any news of the
    /// inbox's room.
    Applied(Box<Applied>, Vec<Box<dyn Send>>, Option<u64>),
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
