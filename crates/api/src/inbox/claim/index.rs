//! Keeps the table of queues in step with the store, at a cost that depends only on what has changed.
//!
//! It is only a guide: the log grants no queue that is held, whatever a stale table says.

use super::queues::Queues;
use super::waiting::Claims;
use crate::Api;
use crate::error::Result;
use crate::inbox::parts::{SHARDS, shard_of};
use crate::inbox::{Selection, leases};
use crate::members::peers;
use parking_lot::MutexGuard;
use splitmesh_node::runtime::{Handle, ViewState};
use splitmesh_protocol::store::{Change, InboxQueue, LeaseKey};
use splitmesh_roster::OfficeId;
use splitmesh_store::{InboxFilter, InboxRow};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::broadcast::{Receiver, error::TryRecvError};
use tokio::sync::{Notify, watch};

/// Past so many arrivals, it is quicker to look up the head of each queue afresh.
const MOST_ARRIVALS: usize = 16_384;
/// A member counts as having workers for so long after it has granted a lease.
const CLAIMING_FOR: Duration = Duration::from_secs(1);
/// While it listens, the latest commits' events stay in memory until a claim reads them.
const LISTENING_FOR: Duration = Duration::from_secs(2);
/// A slow worker's own must not have the table read afresh for each claim.
const FEW_COMMITS: usize = 4;

pub struct Index {
    pub(super) queues: Queues,
    pub(super) waiting: Claims,
    pub(super) has_new_waiter: Arc<Notify>,
    /// `None` until the first claim, and when the table must be read afresh.
    events: Option<Receiver<Vec<Change>>>,
    /// Whether a claim has used it since [`stop_listening_when_idle`] last looked.
    is_in_use: bool,
    first_use: Arc<Notify>,
    /// A member's store changes with no events before its office starts, and while it is outside the view.
    view: Option<watch::Receiver<ViewState>>,
    /// The order of the last arrival that the table has.
    arrived: u64,
    /// When each other member last granted a lease.
    grants: BTreeMap<u16, Instant>,
    /// The head of the oldest queue that a claim has left to another member, and when one first did.
    left: Option<(u64, Instant)>,
}

impl Index {
    pub fn new(office: &Handle) -> Self {
        let (queues, view) = (Queues::new(office.incarnation), office.peers.as_ref().map(|it| it.view_state.clone()));
        let (waiting, has_new_waiter, grants) = Default::default();
        Self {
            queues,
            waiting,
            has_new_waiter,
            events: None,
            is_in_use: false,
            first_use: Arc::default(),
            view,
            arrived: 0,
            grants,
            left: None,
        }
    }

    pub(super) fn current(api: &Api) -> Result<MutexGuard<'_, Self>> {
        let mut index = api.claims.lock();
        index.is_in_use = true;
        if index.events.is_none() {
            index.first_use.notify_one();
        }
        index.refresh(api)?;
        index.offer(BTreeSet::new());
        Ok(index)
    }

    /// Offers the queues that have become ready to the claims that wait, and those of `declined` that still are.
    pub(super) fn offer(&mut self, mut declined: BTreeSet<InboxQueue>) {
        declined.append(&mut self.queues.take_newly_ready());
        declined.into_iter().filter(|queue| self.queues.is_ready(queue)).for_each(|queue| self.waiting.offer(queue));
    }

    /// Says which senders a claim should leave to the workers at the members that store their mail, so that members
    /// seldom race for a queue. Those workers may want other channels, so none is left while the oldest does not move.
    pub(super) fn left_to_others(&mut self, api: &Api, selection: &Selection) -> impl Fn(OfficeId) -> bool + use<> {
        let mut is_left = [false; SHARDS as usize];
        if selection.is_of_all_senders() && !self.grants.is_empty() {
            let has_workers =
                |shard| peers::owner_of(api, OfficeId(shard)).is_some_and(|it| self.grants.contains_key(&it));
            is_left = std::array::from_fn(|shard| has_workers(shard as u32));
            let oldest = self.queues.ready(selection, |_| true).next().filter(|it| is_left[shard_of(it.queue.from)]);
            if let Some(head) = oldest.map(|oldest| oldest.head) {
                let (_, since) =
                    *self.left.insert(self.left.filter(|left| left.0 == head).unwrap_or((head, Instant::now())));
                is_left = is_left.map(|is_left| is_left && since.elapsed() < CLAIMING_FOR);
            }
        }
        move |sender| is_left[shard_of(sender)]
    }

    fn refresh(&mut self, api: &Api) -> Result<()> {
        self.queues.advance(leases::now(api));
        if self.view.as_mut().is_some_and(|view| view.borrow_and_update().has_changed()) {
            self.events = None;
        }
        // After an error, the next claim reads the table afresh.
        let events = match self.events.take().map(|events| self.follow(api, events)).transpose()?.flatten() {
            Some(events) => events,
            None => self.read_afresh(api)?,
        };
        self.events = Some(events);
        self.grants.retain(|_, at| at.elapsed() < CLAIMING_FOR);
        Ok(())
    }

    /// `None` if it has fallen too far behind.
    fn follow(&mut self, api: &Api, mut events: Receiver<Vec<Change>>) -> Result<Option<Receiver<Vec<Change>>>> {
        let mut lost_their_heads = BTreeSet::new();
        loop {
            let commit = match events.try_recv() {
                Err(TryRecvError::Empty) => break,
                Err(_) => return Ok(None),
                Ok(commit) => commit,
            };
            for event in commit {
                match event {
                    Change::Collected(row) => lost_their_heads.extend(self.queues.headed_by(row.order).cloned()),
                    Change::Leased(queue, lease) => {
                        if let Some(member) = lease.as_ref().map(|it| it.member).filter(|it| *it != peers::own_id(api))
                        {
                            self.grants.insert(member, Instant::now());
                        }
                        lease.iter().for_each(|lease| self.waiting.wake_tries_of(lease.claim));
                        self.queues.set_lease(&queue, lease);
                    }
                    _ => {}
                }
            }
        }
        for queue in lost_their_heads {
            self.queues.set_head(&queue, first_of(api, &queue, 1)?.first().map(|row| row.message.order));
        }
        let filter = InboxFilter { after: Some(self.arrived), ..InboxFilter::default() };
        let arrivals = api.office.reader().list_inbox(filter, MOST_ARRIVALS)?;
        let is_all = arrivals.len() < MOST_ARRIVALS;
        for row in arrivals {
            self.arrived = row.message.order;
            self.queues.add_message(&queue_of(row), self.arrived);
        }
        Ok(is_all.then_some(events))
    }

    fn read_afresh(&mut self, api: &Api) -> Result<Receiver<Vec<Change>>> {
        let (events, reader) = (api.office.signals.inbox_events.subscribe(), api.office.reader());
        self.arrived = reader.totals()?.header.received;
        let heads = reader.inbox_heads()?.into_iter().map(|row| (row.message.order, queue_of(row)));
        let of_queue = |(key, lease)| if let LeaseKey::Queue(queue) = key { Some((queue, lease)) } else { None };
        let leases: Vec<_> = reader.leases()?.into_iter().filter_map(of_queue).collect();
        // One of them may have been granted to another try of a claim that waits.
        leases.iter().for_each(|(_, lease)| self.waiting.wake_tries_of(lease.claim));
        self.queues.replace(heads.map(|(order, queue)| (queue, order)).collect(), leases);
        Ok(events)
    }
}

pub async fn stop_listening_when_idle(api: Arc<Api>) {
    let first_use = api.claims.lock().first_use.clone();
    first_use.notified().await;
    loop {
        tokio::time::sleep(LISTENING_FOR).await;
        let mut index = api.claims.lock();
        if !std::mem::take(&mut index.is_in_use) {
            index.events.take_if(|events| events.len() > FEW_COMMITS);
        }
    }
}

/// While it lives, no other claim at this member names its queues, which would only waste a commit.
pub struct Reservation<'a>(&'a Api, Vec<InboxQueue>);

impl<'a> Reservation<'a> {
    pub fn of(api: &'a Api, queues: Vec<InboxQueue>) -> Self {
        let mut index = api.claims.lock();
        queues.iter().for_each(|queue| index.queues.reserve(queue));
        Self(api, queues)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut index = self.0.claims.lock();
        self.1.iter().for_each(|queue| index.queues.unreserve(queue));
        index.offer(BTreeSet::new());
    }
}

fn queue_of(row: InboxRow) -> InboxQueue {
    InboxQueue { from: row.message.id.from, channel: row.channel }
}

pub fn first_of(api: &Api, queue: &InboxQueue, limit: usize) -> Result<Vec<InboxRow>> {
    let channels = Some(std::slice::from_ref(&queue.channel));
    Ok(api.office.reader().list_inbox(InboxFilter { channels, from: Some(queue.from), ..Default::default() }, limit)?)
}
