//! Deals the inbox out to workers, so that each message goes to one, and each sender's channel stays in order.
//!
//! Any member answers any claim. It names queues from its own index, the log decides, and the answer is what the store
//! then says that the claim holds.

mod extend;
mod index;
mod queues;
mod release;
mod unanswered;
mod waiting;

pub use extend::extend;
pub use index::{Index, stop_listening_when_idle};
pub use release::release;
pub use waiting::wake_claims;

use super::parts::Part;
use super::{Selection, leases};
use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::http::long_poll::LongPoll;
use crate::http::params::{Query, Seconds};
use crate::members::peers;
use crate::outbox::send::idempotency_key;
use crate::types::{InboxEntry, Messages};
use crate::{Api, App, inbox};
use axum::Json;
use axum::http::HeaderMap;
use index::Reservation;
use queues::{Free, Ready};
use serde::Deserialize;
use splitmesh_protocol::store::{Candidate, Claim, Decision, InboxQueue, Incoming, Lease, LeaseKey};
use splitmesh_protocol::{MessageId, OfficeName, Warning};
use splitmesh_store::InboxRow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;
use unanswered::Unanswered;
use waiting::Waiter;

const DEFAULT_LIMIT: usize = 100;
const LARGEST_LIMIT: usize = 10_000;
const DEFAULT_LEASE: Duration = Duration::from_secs(60);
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
    api: &'a Arc<Api>,
    selection: Arc<Selection>,
    limit: usize,
    /// It names no queues yet.
    claim: Claim,
}

/// The first messages of a queue that seems free.
struct Take {
    queue: InboxQueue,
    /// Never empty.
    rows: Vec<InboxRow>,
}

impl Take {
    fn candidate(&self) -> Candidate {
        let (first, last) = (&self.rows[0].message, &self.rows[self.rows.len() - 1].message);
        Candidate { queue: self.queue.clone(), head: first.id, last: last.order }
    }
}

struct Holding {
    row: InboxRow,
    attempt: u32,
    has_lapsed: bool,
}

pub async fn claim(
    api: App,
    access: Access,
    headers: HeaderMap,
    Query(query): Query<ClaimQuery>,
) -> Result<Json<Messages<InboxEntry>>> {
    let mut poll = LongPoll::new(query.wait_s);
    let request = Request::new(&api, &access, idempotency_key(&headers)?, query)?;
    let mut waiter = Waiter::new(&api, request.claim.id);
    loop {
        release::those_of_revoked_tokens(&api).await?;
        let is_repeat = request.decision()?.is_some_and(|it| it.stands(api.office.incarnation, leases::now(&api)));
        let (takes, look_again_in) =
            if is_repeat { Default::default() } else { request.choose(poll.is_last_look())? };
        if takes.is_empty() && !is_repeat && !poll.is_last_look() {
            poll.wait(&api, timeout(look_again_in, waiter.news(&request.selection))).await?;
            continue;
        }
        let _reserved = Reservation::of(&api, takes.iter().map(|take| take.queue.clone()).collect());
        waiter.pass_on_the_rest();
        // A keyed claim's "nothing" is logged too, since another of its tries may be under way.
        if takes.is_empty() && !request.claim.is_keyed {
            return Ok(Json(Messages { messages: Vec::new() }));
        }
        if let Some(messages) = request.propose(&takes).await? {
            return Ok(Json(Messages { messages }));
        }
    }
}

fn lease_of(lease_s: Option<Seconds>) -> Result<Duration> {
    let lease = Some(lease_s.map_or(DEFAULT_LEASE, |seconds| seconds.0));
    let lease = lease.filter(|lease| !lease.is_zero() && *lease <= Lease::LONGEST);
    lease.ok_or_else(|| Error::bad_request("`lease_s` must be over 0, and at most a day"))
}

/// A later worker may have undone this one's work on these, and then stopped halfway.
pub async fn claimed_since(api: &Api, access: &Access, claim: &str, ids: &[MessageId]) -> Result<BTreeSet<MessageId>> {
    let (claim, mut taken) = (parse_id(claim)?, BTreeSet::new());
    peers::catch_up(api).await?;
    for &id in ids {
        super::check_addressed_here(api, id)?;
        let Some(row) = super::opened(api, access, id)? else { continue };
        let lease = api.office.reader().lease(&LeaseKey::Queue(InboxQueue { from: id.from, channel: row.channel }))?;
        // A delay does not say which claim asked for it.
        let is_own =
            |it: Lease| it.claim == claim || it.claim == Lease::DELAY && it.attempts_of(row.message.order) <= 1;
        taken.extend((!lease.is_none_or(is_own)).then_some(id));
    }
    Ok(taken)
}

fn parse_id(claim: &str) -> Result<u64> {
    u64::from_str_radix(claim, 16).map_err(|_| Error::bad_request("`claim` must be the `claim` of a claimed entry"))
}

impl<'a> Request<'a> {
    fn new(api: &'a Arc<Api>, access: &Access, key: Option<&[u8]>, query: ClaimQuery) -> Result<Self> {
        let selection = Arc::new(Selection::new(api, access, query.channel, query.from, query.part)?);
        let limit = query.limit.map_or(DEFAULT_LIMIT, NonZeroUsize::get).min(LARGEST_LIMIT);
        let lease = lease_of(query.lease_s)?;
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

    fn decision(&self) -> Result<Option<Decision>> {
        Ok(if self.claim.is_keyed { self.api.office.reader().decision(self.claim.id)? } else { None })
    }

    /// Takes all that it can from one queue before the next, which leaves the most queues to other workers.
    /// With nothing to take, says when a queue that it has left to others may be its own.
    fn choose(&self, is_last_look: bool) -> Result<(Vec<Take>, Duration)> {
        let (mut index, now) = (Index::current(self.api)?, leases::now(self.api));
        let is_anothers = index.left_to_others(self.api, &self.selection);
        let mut takes = self.take_from(index.queues.ready(&self.selection, |it| !is_anothers(it.from)))?;
        let mut look_again_in = Duration::MAX;
        if takes.is_empty() && index.queues.ready(&self.selection, |_| true).next().is_some() {
            let is_left_over = |ready: &Ready| is_last_look || now >= ready.since + HEAD_START;
            takes = self.take_from(index.queues.ready(&self.selection, is_left_over))?;
            look_again_in = HEAD_START;
        }
        Ok((takes, look_again_in))
    }

    fn take_from<'q>(&self, queues: impl Iterator<Item = Free<'q>>) -> Result<Vec<Take>> {
        let (mut takes, mut room) = (Vec::new(), self.limit);
        for Free { queue, head, lease } in queues {
            // The log would grant no more, so no more is read.
            let goes_alone = lease.is_some_and(|lease| head <= lease.lapsed_once_over());
            if goes_alone && !takes.is_empty() {
                continue;
            }
            let rows = index::first_of(self.api, queue, if goes_alone { 1 } else { room })?;
            if !rows.is_empty() {
                room = if goes_alone { 0 } else { room - rows.len() };
                takes.push(Take { queue: queue.clone(), rows });
            }
            if room == 0 {
                break;
            }
        }
        Ok(takes)
    }

    /// Reading the entries can take long, so that comes first. A lease that lapsed meanwhile would count as an attempt.
    /// `None` if it has lost every queue, and is to look again.
    async fn propose(&self, takes: &[Take]) -> Result<Option<Vec<InboxEntry>>> {
        let entries = inbox::entries(self.api, &Vec::from_iter(takes.iter().flat_map(|it| it.rows.clone()))).await?;
        let (candidates, finished) =
            (takes.iter().map(Take::candidate).collect(), self.api.claims.lock().queues.take_finished());
        let unanswered = Unanswered::commit(self.api, Claim { candidates, finished, ..self.claim.clone() }).await?;
        let (decided, mut holdings) = (self.decision()?, Vec::new());
        let takes = BTreeMap::from_iter(takes.iter().map(|take| (&take.queue, take)));
        let granted = decided.iter().flat_map(|decision| &decision.queues).collect::<BTreeSet<_>>();
        for queue in granted.iter().chain(takes.keys()).copied().collect::<BTreeSet<_>>() {
            let stored = self.api.office.reader().lease(&LeaseKey::Queue(queue.clone()))?;
            // An index that had this wrong would name the queue for ever.
            self.api.claims.lock().queues.set_lease(queue, stored.clone());
            if let Some(lease) = stored.filter(|_| !self.claim.is_keyed || granted.contains(queue)) {
                holdings.extend(self.held(queue, &lease, takes.get(queue).copied())?);
            }
        }
        let answer = self.answer(holdings, entries).await?;
        unanswered.note_answer();
        Ok((!answer.is_empty() || decided.is_some() || takes.is_empty()).then_some(answer))
    }

    /// A short lease may have lapsed in its own commit. Its worker gets the mail all the same, unless another has it.
    fn held(&self, queue: &InboxQueue, lease: &Lease, take: Option<&Take>) -> Result<Vec<Holding>> {
        let is_own = lease.claim == self.claim.id && lease.holder == self.claim.holder && lease.until.is_some();
        let rows = match take {
            _ if !is_own || !self.selection.has(queue.from, &queue.channel) => Vec::new(),
            Some(take) if lease.last <= take.candidate().last => take.rows.clone(),
            // Another try was granted it.
            _ => index::first_of(self.api, queue, self.limit)?,
        };
        let holding = |row: InboxRow| Holding {
            attempt: lease.attempts_of(row.message.order),
            has_lapsed: row.message.order <= lease.lapsed_through,
            row,
        };
        Ok(rows.into_iter().filter(|row| row.message.order <= lease.last).map(holding).collect())
    }

    /// `entries` are those that have been read already.
    async fn answer(&self, mut holdings: Vec<Holding>, entries: Vec<InboxEntry>) -> Result<Vec<InboxEntry>> {
        holdings.sort_by_key(|holding| holding.row.message.order);
        let by_id = |entry: InboxEntry| (entry.id.clone(), entry);
        let mut entries: HashMap<_, _> = entries.into_iter().map(by_id).collect();
        let unread = holdings.iter().map(|it| &it.row).filter(|row| !entries.contains_key(&row.message.id.to_string()));
        entries.extend(inbox::entries(self.api, &Vec::from_iter(unread.cloned())).await?.into_iter().map(by_id));
        let mut answer = Vec::new();
        for Holding { row: InboxRow { message: message @ Incoming { id, .. }, .. }, attempt, has_lapsed } in holdings {
            let Some(entry) = entries.remove(&id.to_string()) else { continue };
            let claim = Some(format!("{:016x}", self.claim.id));
            let redelivered = message.is_redelivered(self.api.office.incarnation) || attempt > 1;
            answer.push(InboxEntry { attempts: Some(attempt), claim, redelivered, ..entry });
            if has_lapsed {
                let from = OfficeName::of(&self.api.office.roster(), id.from);
                self.api.office.warn(Warning::LeaseLapsed { id, from, attempt }).await;
            }
        }
        Ok(answer)
    }
}
