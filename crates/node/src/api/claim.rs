//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.

use super::access::Access;
use super::error::{Error, Result};
use super::inbox::{Selection, entry};
use super::leases::{Lease, Queue};
use super::params::{Query, Seconds};
use super::types::{InboxEntry, Messages};
use super::{Api, App};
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
    let (mut arrivals, mut collections) = (api.office.news.inbox.subscribe(), api.leases.collected.subscribe());
    loop {
        let now = Instant::now();
        let messages = take(&api, &selection, limit, now, now + lease)?;
        if !messages.is_empty() || now >= end {
            return Ok(Json(Messages { messages }));
        }
        let next_expiry = api.leases.lock().values().map(|lease| lease.until).filter(|until| *until > now).min();
        let news = (pin!(arrivals.changed()), pin!(collections.changed()));
        let _ = timeout_at(next_expiry.map_or(end, |expiry| expiry.min(end)), select(news.0, news.1)).await;
        access.confirm(&api)?;
    }
}

fn take(api: &Api, selection: &Selection, limit: usize, now: Instant, until: Instant) -> Result<Vec<InboxEntry>> {
    let mut leases = api.leases.lock();
    forget_collected(api, &mut leases)?;
    let is_held =
        |queue: &Queue| leases.get(queue).is_some_and(|lease| !lease.messages.is_empty() && now < lease.until);
    let (mut rows, mut after) = (Vec::new(), Some(0));
    while let Some(position) = after.filter(|_| rows.len() < limit) {
        let page = selection.page(api, Some(position), 500)?;
        let queue =
            |(row, _): &(crate::store::InboxRow, _)| (row.message.id.from, super::types::DEFAULT_CHANNEL.into());
        rows.extend(page.items.into_iter().filter(|item| !is_held(&queue(item))));
        after = page.resume_after;
    }
    rows.truncate(limit);

    let mut taken: HashMap<Queue, Lease> = HashMap::new();
    let mut entries = Vec::new();
    for (row, envelope) in rows {
        let mut entry = entry(api, &row, envelope);
        let queue = (row.message.id.from, entry.channel.clone());
        let earlier = leases.get(&queue).map(|lease| lease.furthest);
        entry.redelivered |= earlier.is_some_and(|(position, _)| row.message.order <= position);
        let furthest = earlier.unwrap_or((row.message.order, row.message.id)).max((row.message.order, row.message.id));
        let lease = taken.entry(queue).or_insert(Lease { messages: Vec::new(), until, furthest });
        lease.messages.push(row.message.id);
        lease.furthest = furthest;
        entries.push(entry);
    }
    leases.extend(taken);
    Ok(entries)
}

fn forget_collected(api: &Api, leases: &mut HashMap<Queue, Lease>) -> Result<()> {
    let reader = api.office.reader();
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
