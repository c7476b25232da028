//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.

use super::App;
use super::access::Access;
use super::error::{Error, Result};
use super::inbox::{self, Selection};
use super::keeper_leases::{Lease, Queue, Table};
use super::params::{Query, Seconds};
use super::peers::not_serving;
use super::types::{InboxEntry, Messages};
use crate::store::{InboxFilter, InboxRow, Reader};
use axum::Json;
use futures_util::future::select;
use serde::Deserialize;
use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const DEFAULT_LIMIT: usize = 100;
const LARGEST_LIMIT: usize = 10_000;
const DEFAULT_LEASE: Duration = Duration::from_secs(60);
const LONGEST_LEASE: Duration = Duration::from_secs(24 * 3600);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClaimQuery {
    channel: Option<String>,
    from: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    wait_s: Seconds,
    lease_s: Option<Seconds>,
}

pub async fn claim(api: App, access: Access, Query(query): Query<ClaimQuery>) -> Result<Json<Messages<InboxEntry>>> {
    let selection = Selection::new(&api, &access, query.channel, query.from)?;
    let limit = query.limit.map_or(DEFAULT_LIMIT, NonZeroUsize::get).min(LARGEST_LIMIT);
    let lease = query.lease_s.map_or(DEFAULT_LEASE, |seconds| seconds.0);
    if lease.is_zero() || lease > LONGEST_LEASE {
        return Err(Error::bad_request("`lease_s` must be over 0, and at most a day"));
    }
    let end = query.wait_s.end_of_wait();
    let (mut arrivals, mut collections) = (api.office.news.inbox.subscribe(), api.office.news.collected.subscribe());
    loop {
        let (term, now) = (api.office.keeper_term().ok_or_else(|| not_serving(&api))?, api.leases.now(&api.office));
        let (rows, next_expiry) = {
            let mut leases = api.leases.lock(&api.office, term)?;
            (take(&api.office.reader(), &mut leases, &selection, limit, (now, lease))?, leases.next_expiry(now))
        };
        api.leases.note(&api.office, term).await?;
        if !rows.is_empty() || Instant::now() >= end {
            return Ok(Json(Messages { messages: inbox::entries(&api, &rows).await? }));
        }
        let news = (pin!(arrivals.changed()), pin!(collections.changed()));
        let _ =
            timeout_at(next_expiry.map_or(end, |wait| end.min(Instant::now() + wait)), select(news.0, news.1)).await;
    }
}

/// Takes all that it can from one queue before the next, which leaves the most queues to other workers.
fn take(
    reader: &Reader,
    leases: &mut Table,
    selection: &Selection,
    limit: usize,
    (now, lease): (Duration, Duration),
) -> Result<Vec<InboxRow>> {
    let heads = reader.inbox_heads(selection.channels.as_deref())?.into_iter();
    let heads: Vec<(Queue, u64)> =
        heads.map(|head| ((head.message.id.from, head.channel), head.message.order)).collect();
    let oldest: HashMap<_, _> = heads.iter().map(|(queue, order)| (queue, *order)).collect();
    let is_listed = |queue: &Queue| selection.channels.as_ref().is_none_or(|channels| channels.contains(&queue.1));
    leases.forget(|queue, lease| is_listed(queue) && oldest.get(queue).is_none_or(|order| *order > lease.furthest));

    let mut taken = Vec::new();
    for (queue, oldest) in heads {
        let earlier = leases.get(&queue);
        let is_held = earlier.is_some_and(|lease| oldest <= lease.last && now < Duration::from_millis(lease.until_ms));
        if taken.len() == limit || is_held || selection.from.is_some_and(|from| from != queue.0) {
            continue;
        }
        let channels = Some(std::slice::from_ref(&queue.1));
        let filter = InboxFilter { channels, from: Some(queue.0), ..InboxFilter::default() };
        let mut rows = reader.list_inbox(filter, limit - taken.len())?;
        let handed_out = earlier.map_or(0, |lease| lease.furthest);
        rows.iter_mut().for_each(|row| row.message.in_doubt |= row.message.order <= handed_out);
        if let Some(last) = rows.last().map(|row| row.message.order) {
            let until_ms = (now + lease).as_nanos().div_ceil(1_000_000) as u64;
            leases.set(queue, Lease { last, furthest: last.max(handed_out), until_ms });
        }
        taken.extend(rows);
    }
    taken.sort_by_key(|row| row.message.order);
    Ok(taken)
}
