//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.

use super::access::Access;
use super::error::{Error, Result};
use super::inbox::{self, Selection};
use super::leases::{Lease, Queue};
use super::params::{Query, Seconds};
use super::types::{InboxEntry, Messages};
use super::{Api, App};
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
        let now = Instant::now();
        let rows = take(&api, &selection, limit, now, now + lease)?;
        if !rows.is_empty() || now >= end {
            return Ok(Json(Messages { messages: inbox::entries(&api, &rows).await? }));
        }
        let next_expiry = api.leases.lock().values().map(|lease| lease.until).filter(|until| *until > now).min();
        let news = (pin!(arrivals.changed()), pin!(collections.changed()));
        let _ = timeout_at(next_expiry.map_or(end, |expiry| expiry.min(end)), select(news.0, news.1)).await;
        access.confirm(&api)?;
    }
}

/// Takes all that it can from one queue before the next, which leaves the most queues to other workers.
fn take(api: &Api, selection: &Selection, limit: usize, now: Instant, until: Instant) -> Result<Vec<InboxRow>> {
    // Another member may have handed out what came before this one was the keeper.
    let (_, handed_out_before) = api.office.keeping().ok_or_else(|| super::fellows::not_serving(api))?;
    let (mut leases, reader) = (api.leases.lock(), api.office.reader());
    forget_collected(&reader, &mut leases)?;
    let mut taken = Vec::new();
    for head in reader.inbox_heads(selection.channels.as_deref())? {
        let queue = (head.message.id.from, head.channel);
        let earlier = leases.get(&queue);
        let is_held = earlier.is_some_and(|lease| !lease.messages.is_empty() && now < lease.until);
        if taken.len() == limit || is_held || selection.from.is_some_and(|from| from != queue.0) {
            continue;
        }
        let channels = Some(std::slice::from_ref(&queue.1));
        let filter = InboxFilter { channels, from: Some(queue.0), ..InboxFilter::default() };
        let mut rows = reader.list_inbox(filter, limit - taken.len())?;
        let handed_out = earlier.map(|lease| lease.furthest);
        for row in &mut rows {
            row.message.in_doubt |=
                row.message.order <= handed_out.map_or(0, |(order, _)| order).max(handed_out_before);
        }
        if let Some(furthest) = rows.last().map(|row| (row.message.order, row.message.id)).max(handed_out) {
            let messages = rows.iter().map(|row| row.message.id).collect();
            leases.insert(queue, Lease { messages, until, furthest });
        }
        taken.extend(rows);
    }
    taken.sort_by_key(|row| row.message.order);
    Ok(taken)
}

fn forget_collected(reader: &Reader, leases: &mut HashMap<Queue, Lease>) -> Result<()> {
    let mut finished = Vec::new();
    for (queue, lease) in leases.iter_mut() {
        while let Some(&id) = lease.messages.last()
            && reader.in_inbox(id)?.is_none()
        {
            lease.messages.pop();
        }
        if lease.messages.is_empty() && reader.in_inbox(lease.furthest.1)?.is_none() {
            finished.push(queue.clone());
        }
    }
    finished.iter().for_each(|queue| drop(leases.remove(queue)));
    Ok(())
}
