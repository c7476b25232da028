//! Looks host names up on short-lived threads, because the system's resolver blocks. It remembers each name's last
//! addresses, so that known relays can be dialled while DNS is down.

use super::transport::Waker;
use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_protocol::Time;
use std::collections::VecDeque;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

/// A lookup that gets no answer holds its thread for many seconds. This is enough for several whole operators' names.
const MAX_LOOKUPS: usize = 256;
/// An answer older than this is still used, but looked up again.
const FRESH_FOR: Time = Time::from_secs(10);
/// Past this many names, the half that were answered longest ago are forgotten.
const MAX_REMEMBERED: usize = 16_384;

/// A name as host:port, and its addresses, if it has any.
pub type Answer = (String, Vec<SocketAddr>);

/// Blocks until it has a name's addresses.
pub type LookUp = fn(String) -> Answer;

pub struct Resolver {
    waker: Waker,
    look_up: LookUp,
    remembered: FxHashMap<String, (Time, Vec<SocketAddr>)>,
    /// Those that are waiting or running.
    asked: FxHashSet<String>,
    waiting: VecDeque<String>,
    /// Joined once they have answered. To drop a handle while its thread ends can crash glibc's `pthread_detach`.
    running: FxHashMap<String, JoinHandle<()>>,
    sender: Sender<Answer>,
    answers: Receiver<Answer>,
}

impl Resolver {
    pub fn new(waker: Waker, look_up: LookUp) -> Self {
        let (sender, answers) = channel();
        Self {
            waker,
            look_up,
            remembered: FxHashMap::default(),
            asked: FxHashSet::default(),
            waiting: VecDeque::new(),
            running: FxHashMap::default(),
            sender,
            answers,
        }
    }

    /// The addresses that are known now. If there are none, an answer will come from [`Self::poll`].
    pub fn resolve(&mut self, now: Time, name: &str) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let known = self.remembered.get(name).cloned();
        if known.as_ref().is_none_or(|(at, _)| now >= *at + FRESH_FOR) && self.asked.insert(name.to_owned()) {
            self.waiting.push_back(name.to_owned());
            self.start_waiting();
        }
        known.unwrap_or_default().1
    }

    pub fn poll(&mut self, now: Time) -> Option<Answer> {
        if self.asked.is_empty() {
            return None;
        }
        let (name, addresses) = self.answers.try_recv().ok()?;
        self.asked.remove(&name);
        if let Some(Err(_)) = self.running.remove(&name).map(JoinHandle::join) {
            tracing::warn!(name, "a lookup failed after it had answered");
        }
        self.start_waiting();
        if !addresses.is_empty() {
            self.make_room();
            self.remembered.insert(name.clone(), (now, addresses.clone()));
        }
        Some((name, addresses))
    }

    fn make_room(&mut self) {
        if self.remembered.len() >= MAX_REMEMBERED {
            let mut times: Vec<Time> = self.remembered.values().map(|(at, _)| *at).collect();
            let median = *times.select_nth_unstable(MAX_REMEMBERED / 2).1;
            self.remembered.retain(|_, (at, _)| *at > median);
        }
    }

    fn start_waiting(&mut self) {
        while self.asked.len() - self.waiting.len() < MAX_LOOKUPS
            && let Some(name) = self.waiting.pop_front()
        {
            let (sender, waker, copy, look_up) = (self.sender.clone(), self.waker.clone(), name.clone(), self.look_up);
            let lookup = move || answer(&sender, &waker, look_up(copy));
            match thread::Builder::new().name("resolver".into()).spawn(lookup) {
                Ok(thread) => drop(self.running.insert(name, thread)),
                Err(error) => {
                    tracing::warn!(%error, "cannot start a thread to look up a name");
                    answer(&self.sender, &self.waker, (name, Vec::new()));
                }
            }
        }
    }
}

fn answer(sender: &Sender<Answer>, waker: &Waker, answer: Answer) {
    if sender.send(answer).is_ok() {
        waker.wake();
    }
}

pub fn look_up(name: String) -> Answer {
    let found = name.to_socket_addrs().inspect_err(|error| tracing::debug!(name, %error, "cannot resolve"));
    let addresses = alternate_families(found.into_iter().flatten());
    (name, addresses)
}

/// Keeps the system's preference for the first, so that a family that is a black hole costs only one turn.
pub fn alternate_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let (mut addresses, mut seen): (Vec<_>, _) = (addresses.collect(), [0; 2]);
    addresses.sort_by_cached_key(|address| {
        let rank = &mut seen[usize::from(address.is_ipv6())];
        *rank += 1;
        *rank
    });
    addresses
}
