//! Looks host names up on short-lived threads, because the system's resolver blocks.

use super::transport::Waker;
use splitmesh_protocol::LinkId;
use std::collections::VecDeque;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

/// Enough that a few names that never answer do not hold up the rest.
const MAX_LOOKUPS: usize = 16;

/// No addresses if the name has none.
type Answer = (LinkId, Vec<SocketAddr>);

pub struct Resolver {
    waker: Waker,
    waiting: VecDeque<(LinkId, String)>,
    running: usize,
    sender: Sender<Answer>,
    answers: Receiver<Answer>,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        let (sender, answers) = channel();
        Self { waker, waiting: VecDeque::new(), running: 0, sender, answers }
    }

    pub fn look_up(&mut self, link: LinkId, name: String) {
        self.waiting.push_back((link, name));
        self.start_waiting();
    }

    /// A lookup that has started still answers.
    pub fn cancel(&mut self, link: LinkId) {
        self.waiting.retain(|(waiting, _)| *waiting != link);
    }

    pub fn poll(&mut self) -> Option<Answer> {
        if self.running == 0 {
            return None;
        }
        let answer = self.answers.try_recv().ok()?;
        self.running -= 1;
        self.start_waiting();
        Some(answer)
    }

    fn start_waiting(&mut self) {
        while self.running < MAX_LOOKUPS
            && let Some((link, name)) = self.waiting.pop_front()
        {
            self.running += 1;
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            let lookup = move || answer(&sender, &waker, (link, addresses_of(&name, link)));
            if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(lookup) {
                tracing::warn!(%error, "cannot start a thread to look up a name");
                answer(&self.sender, &self.waker, (link, Vec::new()));
            }
        }
    }
}

fn answer(sender: &Sender<Answer>, waker: &Waker, answer: Answer) {
    if sender.send(answer).is_ok() {
        waker.wake();
    }
}

/// Attempts start at different addresses, so that one that stays silent cannot use up every attempt.
fn addresses_of(name: &str, link: LinkId) -> Vec<SocketAddr> {
    let found = name.to_socket_addrs().inspect_err(|error| tracing::debug!(name, %error, "cannot resolve"));
    let mut addresses: Vec<_> = found.into_iter().flatten().collect();
    let first = link.0.checked_rem(addresses.len() as u64).unwrap_or(0);
    addresses.rotate_left(first as usize);
    addresses
}
