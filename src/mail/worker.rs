//! Hands messages over one at a time, each under a claim. One that fails is put off, and holds up only its sender's channel.

use super::recv::Item;
use crate::client::{self, Client};
use crate::output::plain;
use anyhow::Result;
use splitmesh_api::Code;
use splitmesh_node::folder::Folder;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// How long the mail of a worker that was killed waits for the next.
const FIRST_LEASE: Duration = Duration::from_secs(10);
const LONGEST_LEASE: Duration = Duration::from_secs(80);
const EXTEND_EVERY: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// For work to be stopped before its lease runs out.
const STOPPING: Duration = Duration::from_millis(500);

/// From when another worker may get the message, if that is known.
pub struct Lease(Mutex<Option<Instant>>);

impl Lease {
    pub fn is_lost(&self) -> bool {
        self.0.lock().expect("nothing panics with it").is_some_and(|end| end <= Instant::now())
    }

    fn end_at(&self, end: Option<Instant>) {
        *self.0.lock().expect("nothing panics with it") = end;
    }
}

pub struct Worker {
    /// It doubles with each one that is lost, or an office with a slow disk would have all work stopped for ever.
    lease: Duration,
}

impl Default for Worker {
    fn default() -> Self {
        Self { lease: FIRST_LEASE }
    }
}

impl Worker {
    /// Gives the message that `handle` has dealt with, for the caller to collect. `None` if it failed, or none came.
    pub fn handle_next<T>(
        &mut self,
        client: &Client,
        channel: Option<&str>,
        wait: Duration,
        handle: impl FnOnce(&Item, &Lease) -> Result<T>,
    ) -> Result<Option<(Item, T)>> {
        let Some(entry) = client.claim_one(channel, wait, self.lease)? else { return Ok(None) };
        let (claim, item) = (entry.claim.clone().unwrap_or_default(), Item { entry, after: None });
        let outcome = extending(client, &claim, &item.entry.id, self.lease, |lease| {
            let outcome = item.require_whole().and_then(|()| handle(&item, lease));
            if lease.is_lost() {
                self.lease = LONGEST_LEASE.min(2 * self.lease);
            }
            outcome
        });
        match outcome {
            Ok(outcome) => Ok(Some((item, outcome))),
            Err(error) => {
                let (entry, pause) = (&item.entry, pause_after(item.entry.attempts.unwrap_or(1)));
                remark!("{} from {} is tried again in {} s: {error:#}", entry.id, plain(&entry.from), pause.as_secs());
                client.release(&claim, &entry.id, pause).map(|()| None)
            }
        }
    }
}

fn extending<T>(client: &Client, claim: &str, id: &str, length: Duration, work: impl FnOnce(&Lease) -> T) -> T {
    // An office of one machine that does not answer gives nobody else the mail. A silent member's fellows do.
    let is_member = Folder::at(&client.dir).seat_path().exists();
    let end_if_granted_now = move || Instant::now() + length - STOPPING;
    let mut held_until = end_if_granted_now();
    let lease = &Lease(is_member.then_some(held_until).into());
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(EXTEND_EVERY) == Err(RecvTimeoutError::Timeout) {
                let end = end_if_granted_now();
                match client.extend(claim, length) {
                    Ok(()) => {
                        held_until = end;
                        lease.end_at(is_member.then_some(end));
                    }
                    Err(error) if client::code_of(&error) == Some(Code::TooLate) => {
                        // An earlier worker's collect can come late. No further try would finish what is stopped then.
                        let was_collected_while_held = Instant::now() < held_until && client.has_left_inbox(id);
                        return lease.end_at((!was_collected_while_held).then(Instant::now));
                    }
                    Err(_) => {}
                }
            }
        });
        work(lease)
    })
}

fn pause_after(attempts: u32) -> Duration {
    Duration::from_secs(2u64.saturating_pow(attempts.saturating_sub(1))).min(LONGEST_PAUSE)
}

#[cfg(test)]
mod tests {
    #[test]
    fn pauses_double_up_to_a_minute() {
        assert_eq!([1, 2, 3, 6, 7, u32::MAX].map(|it| super::pause_after(it).as_secs()), [1, 2, 4, 32, 60, 60]);
    }
}
