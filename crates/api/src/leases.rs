//! Leases on the inbox. Members settle them by compare-and-set in the log, and a plain office keeps them in memory.

use crate::Api;
use crate::error::{Error, Result};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Command, Lease, LeaseEdit};

/// The clock that leases end by. Members share it.
pub fn now(api: &Api) -> Time {
    api.office.group().map_or_else(|| api.started.elapsed(), |group| group.now())
}

pub fn is_running(api: &Api, lease: &Lease, now: Time) -> bool {
    lease.incarnation == api.office.incarnation && lease.until.is_some_and(|until| now < until)
}

pub fn random() -> Result<u64> {
    Ok(u64::from_le_bytes(splitmesh_store::random().map_err(splitmesh_store::Error::from)?))
}

/// One that holds nothing yet.
pub fn new_lease(api: &Api, holder: Option<&str>) -> Result<Lease> {
    Ok(Lease {
        version: random()?,
        incarnation: api.office.incarnation,
        until: None,
        holder: holder.map(str::to_owned),
        member: super::peers::own_id(api),
        last: 0,
        lapsed_through: 0,
        attempts: Vec::new(),
    })
}

/// Says for each edit whether it took effect. One does not if another member's came first.
pub async fn commit(api: &Api, edits: &[LeaseEdit]) -> Result<Vec<bool>> {
    if api.office.group().is_none() {
        return Ok(vec![true; edits.len()]);
    }
    let outcome = api.office.apply(Command::Lease(edits.to_vec())).await?;
    outcome.map_err(|failure| Error::refused(failure, &api.office))?;
    let reader = api.office.reader();
    edits.iter().map(|edit| Ok(reader.lease(&edit.key)? == edit.lease)).collect()
}
