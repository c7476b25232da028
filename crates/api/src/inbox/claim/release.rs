//! Ends leases before their time.

use super::index::{Index, first_of};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::{self, Query, Seconds};
use crate::inbox::{self, leases};
use crate::{Api, App};
use axum::body::Body;
use axum::http::StatusCode;
use serde::Deserialize;
use splitmesh_protocol::store::{Command, InboxQueue, Lease, LeaseEnd};
use splitmesh_store::InboxRow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseQuery {
    claim: Option<String>,
    #[serde(default)]
    delay_s: Seconds,
}

/// Ends the caller's lease on each of the messages, if it has one. Its other messages are free again too.
pub async fn release(api: App, access: Access, Query(query): Query<ReleaseQuery>, body: Body) -> Result<StatusCode> {
    let (claim, Seconds(delay)) = (query.claim.as_deref().map(super::parse_id).transpose()?, query.delay_s);
    if delay > Lease::LONGEST {
        return Err(Error::bad_request("`delay_s` is at most a day"));
    }
    let mut first_named = BTreeMap::new();
    for id in params::ids(&api, body).await? {
        inbox::check_addressed_here(&api, id)?;
        if let Some(InboxRow { message, channel, .. }) = inbox::opened(&api, &access, id)? {
            let first = first_named.entry(InboxQueue { from: id.from, channel }).or_insert(message);
            *first = std::cmp::min_by_key(message, *first, |message| message.order);
        }
    }
    let holder = access.owner().map(str::to_owned);
    let ends = first_named.into_iter().map(|(queue, it)| LeaseEnd {
        queue,
        message: it.id,
        claim,
        holder: holder.clone(),
        delay,
    });
    end(&api, ends.collect()).await.map(|()| StatusCode::NO_CONTENT)
}

/// A plain office's tokens are revoked outside its log, so the next claim tells the log.
pub async fn those_of_revoked_tokens(api: &Api) -> Result<()> {
    let mut ends = Vec::new();
    {
        let index = Index::current(api)?;
        let revoked = BTreeSet::from_iter(index.queues.holders().filter(|holder| api.tokens.is_revoked(holder)));
        if revoked.is_empty() {
            return Ok(());
        }
        for (queue, lease) in index.queues.held().filter(|(_, it)| it.holder.iter().any(|it| revoked.contains(it))) {
            ends.extend(first_of(api, queue, 1)?.first().map(|head| LeaseEnd {
                queue: queue.clone(),
                message: head.message.id,
                claim: Some(lease.claim),
                holder: lease.holder.clone(),
                delay: Duration::ZERO,
            }));
        }
    }
    end(api, ends).await
}

async fn end(api: &Api, ends: Vec<LeaseEnd>) -> Result<()> {
    if ends.is_empty() { Ok(()) } else { leases::apply(api, Command::EndLeases(ends)).await }
}
