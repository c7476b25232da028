//! What claims and turns share.

use crate::Api;
use crate::error::{Error, Result};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::Command;

/// The clock of the log, which leases end by.
pub fn now(api: &Api) -> Time {
    api.office.group().map_or_else(|| api.clock.now(), |group| group.now())
}

pub fn random() -> Result<u64> {
    Ok(u64::from_le_bytes(splitmesh_store::random().map_err(splitmesh_store::Error::from)?))
}

pub async fn apply(api: &Api, command: Command) -> Result<()> {
    api.office.apply(command).await?.map_err(|failure| Error::refused(failure, &api.office))
}
