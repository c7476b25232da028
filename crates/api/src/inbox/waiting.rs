//! The long polls that wait for mail. New mail wakes only those that it is for, so the others cost nothing.

use super::Selection;
use crate::Api;
use crate::error::Result;
use crate::http::params::Channel;
use futures_util::future::select;
use parking_lot::Mutex;
use splitmesh_roster::OfficeId;
use splitmesh_store::InboxFilter;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot};

/// Rows read before other requests have a turn.
const PAGE: usize = 128;

/// The one sender and a channel that a request names, if it does.
type Key = (Option<OfficeId>, Option<Channel>);

/// Requests by what they wait for. Each has a number, which rises with the time at which it began to.
pub struct Waiters<T> {
    next: u64,
    all: BTreeMap<u64, (Arc<Selection>, T)>,
    by_key: BTreeSet<(Key, u64)>,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self { next: 0, all: BTreeMap::new(), by_key: BTreeSet::new() }
    }
}

fn keys(selection: &Selection) -> Vec<Key> {
    match &selection.channels {
        Some(channels) => channels.iter().map(|channel| (selection.from, Some(channel.clone()))).collect(),
        None => vec![(selection.from, None)],
    }
}

impl<T> Waiters<T> {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn clear(&mut self) {
        (self.all, self.by_key) = Default::default();
    }

    pub fn add(&mut self, selection: &Arc<Selection>, waiter: T) -> u64 {
        self.next += 1;
        self.by_key.extend(keys(selection).into_iter().map(|key| (key, self.next)));
        self.all.insert(self.next, (selection.clone(), waiter));
        self.next
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let (selection, waiter) = self.all.remove(&number)?;
        keys(&selection).into_iter().for_each(|key| _ = self.by_key.remove(&(key, number)));
        Some(waiter)
    }

    /// The one that has waited longest, of those that such mail is for.
    pub fn first_for(&self, sender: OfficeId, channel: &Channel) -> Option<u64> {
        let first_under = |key: Key| {
            let mut numbers = self.by_key.range((key.clone(), 0)..=(key, u64::MAX)).map(|(_, number)| *number);
            numbers.find(|number| self.all[number].0.has_sender(sender))
        };
        let senders = [None, Some(sender)].into_iter();
        senders.flat_map(|from| [(from, None), (from, Some(channel.clone()))]).filter_map(first_under).min()
    }
}

/// The lists that wait.
#[derive(Default)]
pub struct Lists {
    state: Mutex<State>,
    joined: Notify,
}

#[derive(Default)]
struct State {
    /// Each wakes when its sender is dropped.
    waiters: Waiters<oneshot::Sender<()>>,
    /// No mail up to this order is news to any of them.
    passed: u64,
}

struct Place<'a>(&'a Lists, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiters.remove(self.1);
    }
}

impl Lists {
    /// Ends once there may be mail for `selection` beyond that order.
    pub async fn news(&self, selection: &Arc<Selection>, beyond: u64) {
        let (waiter, woken) = oneshot::channel();
        let _place = {
            let state = &mut *self.state.lock();
            state.passed = if state.waiters.is_empty() { beyond } else { state.passed.min(beyond) };
            Place(self, state.waiters.add(selection, waiter))
        };
        self.joined.notify_one();
        let _ = woken.await;
    }

    /// Says whether there is more to read.
    fn wake_for_a_page(&self, api: &Api) -> Result<bool> {
        let state = &mut *self.state.lock();
        if state.waiters.is_empty() {
            return Ok(false);
        }
        let rows =
            api.office.reader().list_inbox(InboxFilter { after: Some(state.passed), ..Default::default() }, PAGE)?;
        for row in &rows {
            while let Some(number) = state.waiters.first_for(row.message.id.from, &row.channel) {
                state.waiters.remove(number);
            }
            state.passed = row.message.order;
        }
        Ok(rows.len() == PAGE)
    }
}

/// Reads each new row once, for all lists.
pub async fn wake_lists(api: Arc<Api>) {
    let (lists, mut arrivals) = (&api.waiting_lists, api.office.signals.inbox.subscribe());
    loop {
        select(pin!(arrivals.changed()), pin!(lists.joined.notified())).await;
        loop {
            match lists.wake_for_a_page(&api) {
                Ok(true) => tokio::task::yield_now().await,
                Ok(false) => break,
                // Each then looks for itself, and fails only if the error is in its way.
                Err(_) => lists.state.lock().waiters.clear(),
            }
        }
    }
}
