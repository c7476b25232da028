//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.
//!
//! Any member answers any claim. It names queues from its own index, the log decides, and the answer is whatever the
//! claim's leases then hold.

mod index;
mod queues;
mod release;

pub use index::Index;
pub use release::release;

use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::guard::RECHECK_EVERY;
use crate::inbox::{self, Selection};
use crate::long_poll::LongPoll;
use crate::params::{Query, Seconds};
use crate::parts::Part;
use crate::send::idempotency_key;
use crate::types::{InboxEntry, Messages};
use crate::{Api, App, leases, peers};
use axum::Json;
use axum::http::HeaderMap;
use futures_util::future::select;
use index::Reservation;
use queues::{Free, Ready};
use serde::Deserialize;
use splitmesh_protocol::store::{Candidate, Claim, Command, InboxQueue, Incoming, Lease, LeaseKey};
use splitmesh_protocol::{OfficeName, Warning};
use splitmesh_store::InboxRow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroUsize;
use std::pin::pin;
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

/// One try of a claim.
struct Request<'a> {
    api: &'a Api,
    selection: Selection,
    limit: usize,
    /// It names no queues yet.
    claim: Claim,
}

/// The first messages of a queue that seems free.
struct Take {
    queue: InboxQueue,
    /// Never empty.
    rows: Vec<InboxRow>,
    /// The queue's last lease.
    earlier: Option<Lease>,
}

impl Take {
    fn candidate(&self) -> Candidate {
        let (first, last) = (&self.rows[0].message, &self.rows[self.rows.len() - 1].message);
        Candidate { queue: self.queue.clone(), head: first.id, last: last.order }
    }
}

pub async fn claim(
    api: App,
    access: Access,
    headers: HeaderMap,
    Query(query): Query<ClaimQuery>,
) -> Result<Json<Messages<InboxEntry>>> {
    let mut poll = LongPoll::new(query.wait_s);
    let request = Request::new(&api, &access, idempotency_key(&headers)?, query)?;
    let (mut arrivals, mut freed) = (api.office.signals.inbox.subscribe(), api.office.signals.queue_freed.subscribe());
    let messages = loop {
        release::those_of_revoked_tokens(&api).await?;
        if request.is_granted()? {
            break request.propose(&[]).await?;
        }
        let (takes, look_again_in) = request.choose(poll.is_last_look())?;
        if takes.is_empty() {
            let news = (pin!(arrivals.changed()), pin!(freed.changed()));
            if poll.wait(&api, timeout(look_again_in, select(news.0, news.1))).await? {
                continue;
            }
            // Another try may be under way, and must not take mail once this one has said that there is none.
            break if request.claim.is_keyed { request.propose(&[]).await? } else { Vec::new() };
        }
        let messages = request.propose(&takes).await?;
        if !messages.is_empty() {
            break messages;
        }
        if request.is_decided()? {
            break request.answer(&[], Vec::new()).await?;
        }
    };
    Ok(Json(Messages { messages }))
}

impl<'a> Request<'a> {
    fn new(api: &'a Api, access: &Access, key: Option<&[u8]>, query: ClaimQuery) -> Result<Self> {
        let selection = Selection::new(api, access, query.channel, query.from, query.part)?;
        let limit = query.limit.map_or(DEFAULT_LIMIT, NonZeroUsize::get).min(LARGEST_LIMIT);
        let lease = query.lease_s.map_or(DEFAULT_LEASE, |seconds| seconds.0);
        if lease.is_zero() || lease > LONGEST_LEASE {
            return Err(Error::bad_request("`lease_s` must be over 0, and at most a day"));
        }
        let hash =
            key.map(|key| *blake3::hash(&key_of(access.owner(), key)).as_bytes().first_chunk().expect("8 of 32"));
        let claim = Claim {
            id: hash.map_or_else(leases::random, |hash| Ok(u64::from_le_bytes(hash)))?,
            is_keyed: key.is_some(),
            holder: access.owner().map(str::to_owned),
            member: peers::own_id(api),
            lease,
            candidates: Vec::new(),
            finished: Vec::new(),
        };
        Ok(Self { api, selection, limit, claim })
    }

    /// Whether another try has leases that still run.
    fn is_granted(&self) -> Result<bool> {
        Ok(Index::current(self.api)?.queues.held_by(self.claim.id).next().is_some())
    }

    fn is_decided(&self) -> Result<bool> {
        Ok(self.claim.is_keyed && self.api.office.reader().is_claim_decided(self.claim.id)?)
    }

    /// Takes all that it can from one queue before the next, which leaves the most queues to other workers.
    /// With nothing to take, says when that may change with no news.
    fn choose(&self, is_last_look: bool) -> Result<(Vec<Take>, Duration)> {
        let (mut index, now) = (self.api.claims.lock(), leases::now(self.api));
        let is_anothers = index.left_to_others(self.api, &self.selection);
        let mut takes = self.take_from(index.queues.ready(&self.selection, |it| !is_anothers(it.from)))?;
        let mut look_again_in = index.queues.next_expiry().map_or(Duration::MAX, |until| until.saturating_sub(now));
        if takes.is_empty() && index.queues.ready(&self.selection, |_| true).next().is_some() {
            let is_left_over = |ready: &Ready| is_last_look || now >= ready.since + HEAD_START;
            takes = self.take_from(index.queues.ready(&self.selection, is_left_over))?;
            look_again_in = look_again_in.min(HEAD_START);
        }
        if index.queues.holders().next().is_some() {
            look_again_in = look_again_in.min(RECHECK_EVERY);
        }
        Ok((takes, look_again_in))
    }

    fn take_from<'q>(&self, queues: impl Iterator<Item = Free<'q>>) -> Result<Vec<Take>> {
        let (mut takes, mut room) = (Vec::new(), self.limit);
        for Free { queue, head, lease } in queues {
            // The log would grant no more, so no more is read.
            let goes_alone = lease.is_some_and(|lease| head <= lease.lapsed_once_over(self.api.office.incarnation));
            if goes_alone && !takes.is_empty() {
                continue;
            }
            let rows = index::first_of(self.api, queue, if goes_alone { 1 } else { room })?;
            if !rows.is_empty() {
                room = if goes_alone { 0 } else { room - rows.len() };
                takes.push(Take { queue: queue.clone(), rows, earlier: lease.cloned() });
            }
            if room == 0 {
                break;
            }
        }
        Ok(takes)
    }

    /// Reading the entries can take long, so that comes first. A lease that lapsed meanwhile would count as an attempt.
    async fn propose(&self, takes: &[Take]) -> Result<Vec<InboxEntry>> {
        let _reserved = Reservation::of(self.api, takes.iter().map(|take| take.queue.clone()).collect());
        let entries = inbox::entries(self.api, &Vec::from_iter(takes.iter().flat_map(|it| it.rows.clone()))).await?;
        let (candidates, finished) =
            (takes.iter().map(Take::candidate).collect(), self.api.claims.lock().queues.take_finished());
        leases::apply(self.api, Command::Claim(Claim { candidates, finished, ..self.claim.clone() })).await?;
        self.answer(takes, entries).await
    }

    /// The messages that the claim holds, in order, whichever of its tries was granted them.
    fn holdings(&self, takes: &[Take]) -> Result<BTreeMap<u64, (InboxRow, u32, bool)>> {
        let (mut index, mut holdings) = (Index::current(self.api)?, BTreeMap::new());
        let takes = BTreeMap::from_iter(takes.iter().map(|take| (&take.queue, take)));
        // A short lease may have lapsed in its own commit. Its worker gets it all the same, unless another has it.
        let queues = BTreeSet::from_iter(index.queues.held_by(self.claim.id).chain(takes.keys().copied()).cloned());
        for queue in queues {
            let (stored, take) = (self.api.office.reader().lease(&LeaseKey::Queue(queue.clone()))?, takes.get(&queue));
            index.queues.set_lease(&queue, stored.clone());
            let is_own = |it: &Lease| it.claim == self.claim.id && it.holder == self.claim.holder && it.until.is_some();
            let is_new = |it: &Lease| take.is_none_or(|take| take.earlier.as_ref() != Some(it));
            let Some(lease) = stored.filter(|it| is_own(it) && is_new(it)) else { continue };
            let rows = match take.filter(|take| lease.last <= take.candidate().last) {
                Some(take) => take.rows.clone(),
                None if self.selection.has(queue.from, &queue.channel) => {
                    index::first_of(self.api, &queue, self.limit)?
                }
                None => continue,
            };
            for row in rows.into_iter().filter(|row| row.message.order <= lease.last) {
                let order = row.message.order;
                holdings
                    .insert(order, (row, lease.attempts_of(order), take.is_some() && order <= lease.lapsed_through));
            }
        }
        Ok(holdings)
    }

    /// `entries` are those that have been read already.
    async fn answer(&self, takes: &[Take], entries: Vec<InboxEntry>) -> Result<Vec<InboxEntry>> {
        let by_id = |entry: InboxEntry| (entry.id.clone(), entry);
        let (holdings, mut entries) =
            (self.holdings(takes)?, HashMap::<_, _>::from_iter(entries.into_iter().map(by_id)));
        let rows = holdings.values().map(|(row, ..)| row);
        let unread = Vec::from_iter(rows.filter(|row| !entries.contains_key(&row.message.id.to_string())).cloned());
        entries.extend(inbox::entries(self.api, &unread).await?.into_iter().map(by_id));
        let mut answer = Vec::new();
        for (InboxRow { message: Incoming { id, .. }, .. }, attempt, has_lapsed) in holdings.into_values() {
            let Some(entry) = entries.remove(&id.to_string()) else { continue };
            let (claim, redelivered) = (Some(format!("{:016x}", self.claim.id)), entry.redelivered || attempt > 1);
            answer.push(InboxEntry { attempts: Some(attempt), claim, redelivered, ..entry });
            if has_lapsed {
                let from = OfficeName::of(&self.api.office.roster(), id.from);
                self.api.office.warn(Warning::LeaseLapsed { id, from, attempt }).await;
            }
        }
        Ok(answer)
    }
}
