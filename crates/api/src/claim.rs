//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.
//!
//! Any member answers any claim. It picks queues from its own index, and the log grants their leases.

mod grant;
mod index;
mod queues;

pub use index::Index;

use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::guard::RECHECK_EVERY;
use crate::inbox::{self, Selection};
use crate::long_poll::LongPoll;
use crate::params::{self, Query, Seconds};
use crate::parts::Part;
use crate::send::idempotency_key;
use crate::types::{InboxEntry, Messages};
use crate::{Api, App, leases};
use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use futures_util::future::select;
use grant::{Change, Grant};
use queues::{Candidate, Queues, Ready};
use serde::Deserialize;
use splitmesh_protocol::store::{InboxQueue, Incoming, Lease};
use splitmesh_protocol::{OfficeName, Warning};
use splitmesh_store::InboxRow;
use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

const DEFAULT_LIMIT: usize = 100;
const LARGEST_LIMIT: usize = 10_000;
const DEFAULT_LEASE: Duration = Duration::from_secs(60);
const LONGEST_LEASE: Duration = Duration::from_secs(24 * 3600);
/// How long a worker with nothing else to take leaves a queue to the workers at another member.
const HEAD_START: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClaimQuery {
    channel: Option<String>,
    from: Option<String>,
    part: Option<Part>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    wait_s: Seconds,
    lease_s: Option<Seconds>,
}

struct Claim<'a> {
    selection: Selection,
    limit: usize,
    holder: Option<&'a str>,
    /// Of its idempotency key. The versions of its leases begin with it, so that a repeat finds them at any member.
    tag: Option<u64>,
}

/// The bits of such a version that stay random.
const UNTAGGED_BITS: u32 = 20;
/// The lowest bits of a version. Each repeat of its claim changes these alone, so that the claim's id stays.
const TRIES: u64 = 0xf;

fn tag_of(holder: Option<&str>, key: &[u8]) -> u64 {
    let hash = blake3::hash(&key_of(holder, key));
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) >> UNTAGGED_BITS
}

/// The first messages of one queue, and the lease that holds them.
struct Take {
    change: Change,
    rows: Vec<InboxRow>,
    has_lapsed: bool,
}

pub async fn claim(
    api: App,
    access: Access,
    headers: HeaderMap,
    Query(query): Query<ClaimQuery>,
) -> Result<Json<Messages<InboxEntry>>> {
    let selection = Selection::new(&api, &access, query.channel, query.from, query.part)?;
    let limit = query.limit.map_or(DEFAULT_LIMIT, NonZeroUsize::get).min(LARGEST_LIMIT);
    let lease = query.lease_s.map_or(DEFAULT_LEASE, |seconds| seconds.0);
    if lease.is_zero() || lease > LONGEST_LEASE {
        return Err(Error::bad_request("`lease_s` must be over 0, and at most a day"));
    }
    let tag = idempotency_key(&headers)?.map(|key| tag_of(access.owner(), key));
    let (claim, mut poll) = (Claim { selection, limit, holder: access.owner(), tag }, LongPoll::new(query.wait_s));
    let (mut arrivals, mut freed) = (api.office.signals.inbox.subscribe(), api.office.signals.queue_freed.subscribe());
    loop {
        let Some((takes, look_again_in)) = claim.choose(&api, poll.is_last_look())? else {
            _ = timeout(HEAD_START, freed.changed()).await;
            continue;
        };
        if takes.is_empty() {
            let news = (pin!(arrivals.changed()), pin!(freed.changed()));
            if !poll.wait(&api, timeout(look_again_in, select(news.0, news.1))).await? {
                return Ok(Json(Messages { messages: Vec::new() }));
            }
        } else if let messages = hand_out(&api, takes, lease).await?
            && !messages.is_empty()
        {
            // A repeat may be waiting, since the queues were reserved when it looked.
            api.office.signals.queue_freed.send_if_modified(|()| tag.is_some());
            return Ok(Json(Messages { messages }));
        }
    }
}

impl Claim<'_> {
    fn is_own(&self, version: u64) -> bool {
        Some(version >> UNTAGGED_BITS) == self.tag
    }

    /// Whether an earlier try is under way here, or another request is about to change what one holds.
    fn is_unsettled(&self, Index { queues, versions_under_way, .. }: &Index) -> bool {
        self.tag.is_some()
            && (versions_under_way.iter().any(|version| self.is_own(*version))
                || queues.held().any(|(queue, lease)| self.is_own(lease.version) && queues.is_reserved(queue)))
    }

    /// Takes all that it can from one queue before the next, which leaves the most queues to other workers.
    /// With nothing to take, says when that may change with no news. `None` until it can tell what its earlier tries hold.
    fn choose(&self, api: &Api, is_last_look: bool) -> Result<Option<(Vec<Take>, Duration)>> {
        let (mut index, now) = (api.claims.lock(), leases::now(api));
        index.refresh(api)?;
        if self.is_unsettled(&index) {
            return Ok(None);
        }
        if let takes = self.take_again(api, &index.queues)?
            && !takes.is_empty()
        {
            return Ok(Some((takes, Duration::ZERO)));
        }
        let is_anothers = index.left_to_others(api, &self.selection);
        let mut takes = self.take_from(api, index.queues.ready(&self.selection, |it| !is_anothers(it.from)))?;
        let mut look_again_in = index.queues.next_expiry().map_or(Duration::MAX, |until| until.saturating_sub(now));
        if takes.is_empty() && index.queues.ready(&self.selection, |_| true).next().is_some() {
            let is_left_over = |ready: &Ready| is_last_look || now >= ready.since + HEAD_START;
            takes = self.take_from(api, index.queues.ready(&self.selection, is_left_over))?;
            look_again_in = look_again_in.min(HEAD_START);
        }
        if index.queues.holders().next().is_some() {
            look_again_in = look_again_in.min(RECHECK_EVERY);
        }
        Ok(Some((takes, look_again_in)))
    }

    fn new_lease(&self, api: &Api) -> Result<Lease> {
        let lease = leases::new_lease(api, self.holder)?;
        let tagged = |tag| tag << UNTAGGED_BITS | lease.version >> (u64::BITS - UNTAGGED_BITS);
        Ok(Lease { version: self.tag.map_or(lease.version, tagged), ..lease })
    }

    /// What a claim under the same key holds, whose answer may have been lost. Each lease gets a new version, so that the
    /// first request cannot take it back as it ends.
    fn take_again(&self, api: &Api, queues: &Queues) -> Result<Vec<Take>> {
        if self.tag.is_none() {
            return Ok(Vec::new());
        }
        let (mut takes, blank) = (Vec::new(), self.new_lease(api)?);
        for (queue, earlier) in queues.held().filter(|(_, lease)| self.is_own(lease.version)) {
            let mut rows = index::first_of(api, queue, self.limit)?;
            rows.retain(|row| row.message.order <= earlier.last && self.selection.has(queue.from, &queue.channel));
            let version = earlier.version & !TRIES | earlier.version.wrapping_add(1) & TRIES;
            let lease = Lease { version, member: blank.member, ..earlier.clone() };
            let change = Change::new(queue, Some(earlier), lease);
            takes.extend((!rows.is_empty()).then_some(Take { change, rows, has_lapsed: false }));
        }
        Ok(takes)
    }

    fn take_from<'a>(&self, api: &Api, candidates: impl Iterator<Item = Candidate<'a>>) -> Result<Vec<Take>> {
        let (mut takes, mut room, blank) = (Vec::new(), self.limit, self.new_lease(api)?);
        for Candidate { queue, head, lease: earlier } in candidates {
            let lapsed_through = earlier.map_or(0, |lease| queues::lapsed_through(lease, api.office.incarnation));
            // It may be what killed a worker, and must not take other mail down with it again.
            let has_lapsed = head <= lapsed_through;
            if has_lapsed && !takes.is_empty() {
                continue;
            }
            let rows = index::first_of(api, queue, if has_lapsed { 1 } else { room })?;
            let Some((first, last)) = rows.first().zip(rows.last()) else { continue };
            // The index may have yet to hear that its head has been collected.
            let (head, last) = (first.message.order, last.message.order);
            let has_lapsed = head <= lapsed_through;
            let attempts = queues::count_attempt(earlier.map_or(&[], |lease| &lease.attempts), head..=last);
            let lease = Lease { last, lapsed_through, attempts, ..blank.clone() };
            room = if has_lapsed { 0 } else { room - rows.len() };
            takes.push(Take { change: Change::new(queue, earlier, lease), rows, has_lapsed });
            if room == 0 {
                break;
            }
        }
        Ok(takes)
    }
}

/// The entries of those whose leases this member wins. If the request ends first, the leases are taken back.
///
/// Reading the entries can take long, so that comes first. A lease that lapsed meanwhile would count as an attempt.
async fn hand_out(api: &Arc<Api>, takes: Vec<Take>, lease: Duration) -> Result<Vec<InboxEntry>> {
    let mut grant = Grant::begin(api, takes.iter().map(|take| take.change.clone()).collect());
    let mut rows: Vec<InboxRow> = takes.iter().flat_map(|take| take.rows.iter().cloned()).collect();
    rows.sort_by_key(|row| row.message.order);
    let mut entries = inbox::entries(api, &rows).await?;
    grant.run_for(lease);
    let (mut attempts, mut warning) = (HashMap::new(), None);
    for (take, _) in takes.into_iter().zip(grant.commit().await?).filter(|(_, is_won)| *is_won) {
        for InboxRow { message: Incoming { id, order, .. }, .. } in take.rows {
            let attempt = queues::attempts_of(&take.change.after.attempts, order);
            let from = || OfficeName::of(&api.office.roster(), id.from);
            warning = warning.or(take.has_lapsed.then(|| Warning::LeaseLapsed { id, from: from(), attempt }));
            attempts.insert(id.to_string(), (attempt, claim_id(&take.change.after)));
        }
    }
    entries.retain_mut(|entry| {
        (entry.attempts, entry.claim) = attempts.remove(&entry.id).unzip();
        entry.redelivered |= entry.attempts > Some(1);
        entry.attempts.is_some()
    });
    if let Some(warning) = warning {
        api.office.warn(warning).await;
    }
    grant.keep();
    Ok(entries)
}

/// All the leases of one claim have one, also after a repeat.
fn claim_id(lease: &Lease) -> String {
    format!("{:016x}", lease.version & !TRIES)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseQuery {
    claim: Option<String>,
}

impl ReleaseQuery {
    /// A worker whose lease has lapsed, or ended with a restart, must not end the next worker's.
    fn is_from_holder(&self, api: &Api, access: &Access, lease: &Lease, first: &Incoming) -> bool {
        let had_no_late_worker = first.order > lease.lapsed_through && first.stored_by == api.office.incarnation;
        access.owner().is_none_or(|owner| lease.holder.as_deref() == Some(owner))
            && self.claim.as_ref().map_or(had_no_late_worker, |id| *id == claim_id(lease))
    }
}

/// Ends the caller's lease on each of the messages, if it has one. Its other messages are free again too.
pub async fn release(api: App, access: Access, Query(query): Query<ReleaseQuery>, body: Body) -> Result<StatusCode> {
    let mut first_named = BTreeMap::new();
    for id in params::ids(&api, body).await? {
        inbox::check_addressed_here(&api, id)?;
        if let Some(InboxRow { message, channel, .. }) = inbox::opened(&api, &access, id)? {
            let first = first_named.entry(InboxQueue { from: id.from, channel }).or_insert(message);
            *first = std::cmp::min_by_key(message, *first, |message| message.order);
        }
    }
    let find_changes = || -> Result<Vec<Change>> {
        let (mut index, now, version) = (api.claims.lock(), leases::now(&api), leases::random()?);
        index.refresh(&api)?;
        let end = |(queue, first): (&InboxQueue, &Incoming)| {
            let lease =
                index.queues.lease(queue).filter(|it| first.order <= it.last && leases::is_running(&api, it, now))?;
            query.is_from_holder(&api, &access, lease, first).then_some(())?;
            Some(Change::new(queue, Some(lease), Lease { version, until: None, holder: None, ..lease.clone() }))
        };
        Ok(first_named.iter().filter_map(end).collect())
    };
    loop {
        let mut grant = Grant::begin(&api, find_changes()?);
        let outcome = grant.commit().await;
        grant.keep();
        // A repeat of the claim may have come first at another member. Without the claim's id, it may be another's.
        if !outcome?.contains(&false) || query.claim.is_none() {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
}
