//! Gives a worker more time.

use super::index::Index;
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::{Query, Seconds};
use crate::inbox::leases;
use crate::types::Code;
use crate::{Api, App};
use axum::http::StatusCode;
use serde::Deserialize;
use splitmesh_protocol::store::{Command, Extension, InboxQueue, Lease, LeaseKey};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExtendQuery {
    claim: String,
    lease_s: Option<Seconds>,
}

pub async fn extend(api: App, access: Access, Query(query): Query<ExtendQuery>) -> Result<StatusCode> {
    let (claim, lease) = (super::parse_id(&query.claim)?, super::lease_of(query.lease_s)?);
    let queues = held_by(&api, &access, claim)?;
    if !queues.is_empty() {
        leases::apply(&api, Command::ExtendLeases(Extension { claim, queues: queues.clone(), lease })).await?;
    }
    // They may have lapsed on the way to the log.
    for queue in queues {
        let stored = api.office.reader().lease(&LeaseKey::Queue(queue))?;
        if stored.is_some_and(|it| it.claim == claim && it.is_running(api.office.incarnation, leases::now(&api))) {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
    Err(Error::new(Code::TooLate, "that claim holds nothing any more, so another worker may have its mail"))
}

fn held_by(api: &Api, access: &Access, claim: u64) -> Result<Vec<InboxQueue>> {
    let is_callers =
        |it: &Lease| it.claim == claim && access.owner().is_none_or(|own| it.holder.as_deref() == Some(own));
    Ok(Index::current(api)?.queues.held().filter(|(_, it)| is_callers(it)).map(|(queue, _)| queue.clone()).collect())
}
