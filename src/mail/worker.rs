//! Hands messages over one at a time, each under a claim. One that fails is put off, and holds up only its sender's channel.

use super::recv::Item;
use crate::client::Client;
use crate::output::plain;
use anyhow::Result;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// How long the mail of a worker that was killed waits for the next.
const LEASE: Duration = Duration::from_secs(10);
const EXTEND_EVERY: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Gives the message that `handle` has dealt with, for the caller to collect. `None` if it failed, or none came.
pub fn handle_next<T>(
    client: &Client,
    channel: Option<&str>,
    wait: Duration,
    handle: impl FnOnce(&Item) -> Result<T>,
) -> Result<Option<(Item, T)>> {
    let Some(entry) = client.claim_one(channel, wait, LEASE)? else { return Ok(None) };
    let (claim, item) = (entry.claim.clone().unwrap_or_default(), Item { entry, after: None });
    match extending(client, &claim, || item.require_whole().and_then(|()| handle(&item))) {
        Ok(outcome) => Ok(Some((item, outcome))),
        Err(error) => {
            let (entry, pause) = (&item.entry, pause_after(item.entry.attempts.unwrap_or(1)));
            remark!("{} from {} is tried again in {} s: {error:#}", entry.id, plain(&entry.from), pause.as_secs());
            client.release(&claim, &entry.id, pause).map(|()| None)
        }
    }
}

fn extending<T>(client: &Client, claim: &str, work: impl FnOnce() -> T) -> T {
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(EXTEND_EVERY) == Err(RecvTimeoutError::Timeout) {
                // A restart of the office ends the lease. Work that is half done is better finished all the same.
                let _ = client.extend(claim, LEASE);
            }
        });
        work()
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
