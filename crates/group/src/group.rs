//! The handle on a running member.

use crate::{Config, Error, MemberId, NotServing, ProposeError, Replica, Result, Status};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// Makes `config.dir` a group of one around an existing replica. The group's running time starts at `now`.
pub fn found(_config: &Config, _now: Duration) -> Result<()> {
    Err(Error::Refused("not built yet".into()))
}

#[derive(Clone)]
pub struct Group(watch::Receiver<Status>);

impl Group {
    pub fn start(_config: Config, _replica: Arc<impl Replica>) -> Result<Self> {
        Err(Error::Refused("not built yet".into()))
    }

    /// Takes its place in the order at the call, whether or not the future is ever polled.
    pub fn propose(
        &self,
        _ticket: u64,
        _body: Bytes,
        _parcel: Bytes,
        _is_chained: bool,
    ) -> impl Future<Output = Result<(), ProposeError>> + Send + use<> {
        async { Err(ProposeError::NotServing) }
    }

    pub async fn barrier(&self) -> Result<(), NotServing> {
        Err(NotServing)
    }

    pub async fn ask(&self, member: MemberId, _question: Bytes) -> Result<Bytes> {
        Err(Error::Unreachable(member))
    }

    /// This member's estimate of the group's running time. It never goes back.
    pub fn now(&self) -> Duration {
        Duration::ZERO
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.clone()
    }

    /// Blocks until the member has left the view, handed over any leadership, and stopped.
    pub fn stop(self) {}
}
