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
const LEASE: Duration = Duration::from_secs(10);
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

/// Gives the message that `handle` has dealt with, for the caller to collect. `None` if it failed, or none came.
pub fn handle_next<T>(
    client: &Client,
    channel: Option<&str>,
    wait: Duration,
    handle: impl FnOnce(&Item, &Lease) -> Result<T>,
) -> Result<Option<(Item, T)>> {
    let Some(entry) = client.claim_one(channel, wait, LEASE)? else { return Ok(None) };
    let (claim, item) = (entry.claim.clone().unwrap_or_default(), Item { entry, after: None });
    match extending(client, &claim, |lease| item.require_whole().and_then(|()| handle(&item, lease))) {
        Ok(outcome) => Ok(Some((item, outcome))),
        Err(error) => {
            let (entry, pause) = (&item.entry, pause_after(item.entry.attempts.unwrap_or(1)));
            remark!("{} from {} is tried again in {} s: {error:#}", entry.id, plain(&entry.from), pause.as_secs());
            client.release(&claim, &entry.id, pause).map(|()| None)
        }
    }
}

fn extending<T>(client: &Client, claim: &str, work: impl FnOnce(&Lease) -> T) -> T {
    // An office of one machine that does not answer gives nobody else the mail. A silent member's fellows do.
    let is_member = Folder::at(&client.dir).seat_path().exists();
    let end_if_granted_now = || is_member.then(|| Instant::now() + LEASE - STOPPING);
    let lease = &Lease(end_if_granted_now().into());
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(EXTEND_EVERY) == Err(RecvTimeoutError::Timeout) {
                let end = end_if_granted_now();
                match client.extend(claim, LEASE) {
                    Ok(()) => lease.end_at(end),
                    Err(error) if client::code_of(&error) == Some(Code::TooLate) => lease.end_at(Some(Instant::now())),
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
