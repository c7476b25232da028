//! Finds that this member is strained, by how long copies and commands queue.

use super::shared::Shared;
use parking_lot::Mutex;
use splitmesh_placement::{MemberId, Put, QueueDelay, Session};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A member whose delay averages more over about so many looks passes shards to one whose delay does not.
const STRAINED_PAST: Duration = Duration::from_millis(150);
const LOOKS_AVERAGED: u32 = 20;

/// How long each other member's puts take to come.
pub struct IncomingPuts {
    started: Instant,
    /// Another session may be another process, with another clock.
    delays: Mutex<BTreeMap<MemberId, (Session, QueueDelay)>>,
}

impl IncomingPuts {
    pub fn new() -> Self {
        Self { started: Instant::now(), delays: Mutex::default() }
    }

    pub fn note(&self, put: &Put) {
        let mut delays = self.delays.lock();
        let known = delays.remove(&put.writer.member).filter(|(session, _)| *session == put.writer);
        let mut delay = known.map(|(_, delay)| delay).unwrap_or_default();
        delay.note(self.started.elapsed(), put.since);
        delays.insert(put.writer.member, (put.writer, delay));
    }

    /// A queue that only some writers meet is on their side.
    fn delay(&self) -> Duration {
        let now = self.started.elapsed();
        self.delays.lock().values().filter_map(|(_, delay)| delay.get(now)).min().unwrap_or_default()
    }
}

pub async fn run(shared: Arc<Shared>) {
    let mut mean = Duration::ZERO;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let delay = shared.writing.command_delay().max(shared.copies.incoming_puts.delay());
        mean = (mean * (LOOKS_AVERAGED - 1) + delay) / LOOKS_AVERAGED;
        shared.copies.has_long_queues.store(mean > STRAINED_PAST, Relaxed);
    }
}
