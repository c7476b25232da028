//! The wait of a request with `wait_s`. "Nothing came" is said only by a member that is known to be up to date.

use super::params::Seconds;
use crate::Api;
use crate::error::Result;
use crate::members::peers;
use futures_util::future::{Either, select};
use std::pin::pin;
use tokio::time::{Instant, timeout_at};

pub struct LongPoll {
    /// `None` once it is time for the last look.
    end: Option<Instant>,
}

impl LongPoll {
    pub fn new(wait: Seconds) -> Self {
        Self { end: (!wait.0.is_zero()).then(|| wait.end_of_wait()) }
    }

    pub fn is_last_look(&self) -> bool {
        self.end.is_none()
    }

    /// Waits for `news`. It fails as soon as this member knows that it is cut off.
    pub async fn wait(&mut self, api: &Api, news: impl Future) -> Result<()> {
        let Some(end) = self.end else { return Ok(()) };
        match timeout_at(end, select(pin!(news), pin!(peers::stops_serving(api)))).await {
            Ok(Either::Right(_)) => return Err(peers::not_serving(api)),
            Ok(Either::Left(_)) if Instant::now() < end => {}
            _ => {
                peers::catch_up(api).await?;
                self.end = None;
            }
        }
        Ok(())
    }
}
