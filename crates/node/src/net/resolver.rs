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

impl Drop for Resolver {
    /// A lookup may take minutes, and its handle must not be dropped. So one that is still running is left as it is.
    fn drop(&mut self) {
        for (_, thread) in self.running.drain() {
            if thread.is_finished() { drop(thread.join()) } else { std::mem::forget(thread) }
        }
    }
}

fn answer(sender: &Sender<Answer>, waker: &Waker, answer: Answer) {
    if sender.send(answer).is_ok() {
        waker.wake();
    }
}

/// A static program would otherwise load the modules that the host's nsswitch.conf names, which are for another glibc.
/// Call before any thread is started.
#[allow(unsafe_code)]
pub fn keep_look_ups_static() {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    {
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const libc::c_char, services: *const libc::c_char) -> libc::c_int;
        }
        // SAFETY: both are C strings, and no lookup is under way.
        assert_eq!(unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) }, 0);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::{Tcp, Transport};
    use parking_lot::RwLock;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn resolver(look_up: LookUp) -> Resolver {
        Resolver::new(Tcp::new(None).unwrap().waker(), look_up)
    }

    fn next_answer(resolver: &mut Resolver, now: Time) -> String {
        loop {
            match resolver.poll(now) {
                Some((name, _)) => return name,
                None => thread::sleep(Time::from_micros(100)),
            }
        }
    }

    #[test]
    fn a_slow_lookup_holds_up_neither_its_last_answer_nor_other_names() {
        static SLOW: RwLock<()> = RwLock::new(());
        let mut resolver = resolver(|name| {
            drop((name == "slow").then(|| SLOW.read()));
            (name, vec![ADDRESS])
        });
        resolver.resolve(Time::ZERO, "slow");
        next_answer(&mut resolver, Time::ZERO);
        let stall = SLOW.write();
        for _ in 0..2 * MAX_LOOKUPS {
            assert_eq!(resolver.resolve(FRESH_FOR, "slow"), [ADDRESS]);
        }
        resolver.resolve(FRESH_FOR, "other");
        assert_eq!(next_answer(&mut resolver, FRESH_FOR), "other");
        drop(stall);
        assert_eq!(next_answer(&mut resolver, FRESH_FOR), "slow");
    }

    /// A thread that was detached as it ended once crashed the process. Only one that is joined has surely ended.
    #[test]
    fn a_lookups_thread_has_ended_by_the_time_that_its_answer_is_given() {
        static ENDED: AtomicUsize = AtomicUsize::new(0);
        struct SlowEnd;
        impl Drop for SlowEnd {
            fn drop(&mut self) {
                thread::sleep(Time::from_millis(20));
                ENDED.fetch_add(1, SeqCst);
            }
        }
        thread_local!(static END: SlowEnd = const { SlowEnd });
        let mut resolver = resolver(|name| END.with(|_| (name, vec![ADDRESS])));
        resolver.resolve(Time::ZERO, "name");
        next_answer(&mut resolver, Time::ZERO);
        assert_eq!(ENDED.load(SeqCst), 1);
    }

    #[test]
    fn past_their_limit_the_names_that_were_answered_longest_ago_are_forgotten() {
        let mut resolver = resolver(|name| (name, vec![ADDRESS]));
        let answered = |n| (format!("name-{n}"), (Time::from_micros(n as u64), vec![ADDRESS]));
        resolver.remembered.extend((0..MAX_REMEMBERED).map(answered));
        resolver.resolve(Time::from_secs(1), "one more");
        next_answer(&mut resolver, Time::from_secs(1));
        let known = [0, MAX_REMEMBERED - 1].map(|n| resolver.resolve(Time::from_secs(1), &format!("name-{n}")).len());
        assert_eq!((known, resolver.remembered.len()), ([0, 1], MAX_REMEMBERED / 2));
    }
}
