//! The inbox's queues in memory: which are ready to be claimed and in what order, and which are held and until when.

use crate::http::params::Channel;
use crate::inbox::Selection;
use splitmesh_protocol::store::{InboxQueue, Lease};
use splitmesh_protocol::{Incarnation, Time};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

/// The leases of empty queues are left for the next claim to overwrite, until there are so many.
const FINISHED_KEPT: usize = 8192;
const DELETED_AT_ONCE: usize = 256;

pub struct Queues {
    incarnation: Incarnation,
    now: Time,
    /// The order of the latest message that it has heard of.
    latest: u64,
    all: BTreeMap<InboxQueue, State>,
    /// The rest is derived from `all`, and names a queue by the order of its head.
    heads: BTreeMap<u64, InboxQueue>,
    ready: BTreeMap<Place, Ready>,
    ready_by_channel: BTreeMap<(Channel, Place), Ready>,
    held_until: BTreeSet<(Time, u64)>,
    /// How many queues each scoped token holds.
    holders: BTreeMap<String, usize>,
    finished: BTreeSet<InboxQueue>,
    newly_ready: BTreeSet<InboxQueue>,
}

#[derive(Default)]
struct State {
    /// The order of its oldest message.
    head: Option<u64>,
    lease: Option<Lease>,
    /// The claims for it that this member has under way.
    reservations: u32,
    /// From when it is first ready with this head and lease.
    place: Option<Place>,
}

/// Where a queue stands in line: at its head, or after a delay, behind all mail that is waiting by then. Otherwise two
/// messages that each fail slowly would take turns for ever.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    order: u64,
    delayed_until: Option<Time>,
    head: u64,
}

/// All that it takes to pass a queue over, so that doing so costs no lookup.
#[derive(Clone, Copy)]
pub struct Ready {
    pub head: u64,
    pub from: OfficeId,
    pub since: Time,
}

pub struct Free<'a> {
    pub queue: &'a InboxQueue,
    /// Its last, which holds nothing any more.
    pub lease: Option<&'a Lease>,
    pub head: u64,
}

impl Queues {
    pub fn new(incarnation: Incarnation) -> Self {
        let (now, latest, all, heads, ready, ready_by_channel, held_until, holders, finished) = Default::default();
        Self {
            incarnation,
            now,
            latest,
            all,
            heads,
            ready,
            ready_by_channel,
            held_until,
            holders,
            finished,
            newly_ready: BTreeSet::new(),
        }
    }

    /// Ends the leases that have run out by `now`.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        while let Some(&(_, head)) = self.held_until.first().filter(|(until, _)| *until <= now) {
            self.change(&self.heads[&head].clone(), |_| {});
        }
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.held_until.first().map(|(until, _)| *until)
    }

    pub fn holders(&self) -> impl Iterator<Item = &String> {
        self.holders.keys()
    }

    /// Those that a running lease holds.
    pub fn held(&self) -> impl Iterator<Item = (&InboxQueue, &Lease)> {
        self.held_until.iter().filter_map(|(_, head)| {
            let (queue, state) = self.all.get_key_value(&self.heads[head])?;
            Some((queue, state.lease.as_ref()?))
        })
    }

    pub fn headed_by(&self, order: u64) -> Option<&InboxQueue> {
        self.heads.get(&order)
    }

    fn lease(&self, queue: &InboxQueue) -> Option<&Lease> {
        self.all.get(queue)?.lease.as_ref()
    }

    /// By their places. It looks only at the queues of the one sender or channel that `selection` may name.
    pub fn ready<'a>(
        &'a self,
        selection: &'a Selection,
        is_wanted: impl Fn(&Ready) -> bool,
    ) -> impl Iterator<Item = Free<'a>> {
        let ready: Box<dyn Iterator<Item = &Ready>> = match (selection.from, selection.channels.as_deref()) {
            (Some(from), _) => {
                let queues = self.all.range(InboxQueue { from, channel: None }..).take_while(|(it, _)| it.from == from);
                let places: BTreeSet<_> = queues.filter_map(|(_, state)| state.place).collect();
                Box::new(places.into_iter().filter_map(|place| self.ready.get(&place)))
            }
            (None, Some([channel])) => {
                let from_its_first = self.ready_by_channel.range((channel.clone(), Place::default())..);
                Box::new(from_its_first.take_while(move |((of, _), _)| of == channel).map(|it| it.1))
            }
            (None, _) => Box::new(self.ready.values()),
        };
        ready.filter(move |ready| is_wanted(ready) && selection.has_sender(ready.from)).filter_map(|ready| {
            let queue = Some(&self.heads[&ready.head]).filter(|queue| selection.has(queue.from, &queue.channel))?;
            Some(Free { queue, head: ready.head, lease: self.lease(queue) })
        })
    }

    pub fn add_message(&mut self, queue: &InboxQueue, order: u64) {
        self.latest = self.latest.max(order);
        if self.all.get(queue).is_none_or(|state| state.head.is_none()) {
            self.set_head(queue, Some(order));
        }
    }

    pub fn set_head(&mut self, queue: &InboxQueue, head: Option<u64>) {
        self.latest = self.latest.max(head.unwrap_or(0));
        self.change(queue, |state| (state.place, state.head) = (state.place.filter(|_| state.head == head), head));
    }

    pub fn set_lease(&mut self, queue: &InboxQueue, lease: Option<Lease>) {
        self.change(queue, |state| (state.place, state.lease) = (state.place.filter(|_| state.lease == lease), lease));
    }

    pub fn reserve(&mut self, queue: &InboxQueue) {
        self.change(queue, |state| state.reservations += 1);
    }

    pub fn unreserve(&mut self, queue: &InboxQueue) {
        self.change(queue, |state| state.reservations -= 1);
    }

    /// Some may no longer be.
    pub fn take_newly_ready(&mut self) -> BTreeSet<InboxQueue> {
        std::mem::take(&mut self.newly_ready)
    }

    pub fn is_ready(&self, queue: &InboxQueue) -> bool {
        self.all.get(queue).and_then(|state| state.place).is_some_and(|place| self.ready.contains_key(&place))
    }

    pub fn replace(&mut self, heads: Vec<(InboxQueue, u64)>, leases: Vec<(InboxQueue, Lease)>) {
        let blank = Self { now: self.now, latest: self.latest, ..Self::new(self.incarnation) };
        for (queue, old) in std::mem::replace(self, blank).all {
            self.change(&queue, |state| state.reservations = old.reservations);
        }
        heads.iter().for_each(|(queue, head)| self.set_head(queue, Some(*head)));
        leases.into_iter().for_each(|(queue, lease)| self.set_lease(&queue, Some(lease)));
    }

    /// Some empty queues with the `last` of their leases, if there are too many.
    pub fn take_finished(&mut self) -> Vec<(InboxQueue, u64)> {
        let count = if self.finished.len() > FINISHED_KEPT { DELETED_AT_ONCE } else { 0 };
        let queues: Vec<_> = (0..count).filter_map(|_| self.finished.pop_first()).collect();
        queues.into_iter().filter_map(|queue| self.lease(&queue).map(|lease| (queue, lease.last))).collect()
    }

    /// The one way to change a queue, which keeps all that is derived from it true.
    fn change(&mut self, queue: &InboxQueue, change: impl FnOnce(&mut State)) {
        let (queue, mut state) = self.all.remove_entry(queue).unwrap_or_else(|| (queue.clone(), State::default()));
        let ready_since = self.unfile(&queue, &state);
        change(&mut state);
        self.file(&queue, &mut state, ready_since);
        if state.head.is_some() || state.lease.is_some() || state.reservations > 0 {
            self.all.insert(queue, state);
        }
    }

    /// Returns the time since which it has been ready, if it is.
    fn unfile(&mut self, queue: &InboxQueue, state: &State) -> Option<Time> {
        let Some(head) = state.head else { return self.finished.take(queue).and(None) };
        self.heads.remove(&head);
        if let Some(Lease { until: Some(until), holder, .. }) = &state.lease
            && self.held_until.remove(&(*until, head))
            && let Some((holder, count)) = holder.as_ref().and_then(|holder| self.holders.remove_entry(holder))
        {
            self.holders.extend((count > 1).then(|| (holder, count - 1)));
        }
        self.ready.remove(&state.place?)?;
        self.ready_by_channel.remove(&(queue.channel.clone(), state.place?)).map(|ready| ready.since)
    }

    fn file(&mut self, queue: &InboxQueue, state: &mut State, ready_since: Option<Time>) {
        let Some(head) = state.head else { return self.finished.extend(state.lease.as_ref().map(|_| queue.clone())) };
        self.heads.insert(head, queue.clone());
        let holding = state.lease.as_ref().filter(|lease| lease.holds(head, self.incarnation, self.now));
        if let Some(Lease { until: Some(until), holder, .. }) = holding {
            self.held_until.insert((*until, head));
            holder.iter().for_each(|holder| *self.holders.entry(holder.clone()).or_default() += 1);
        } else if state.reservations == 0 {
            self.newly_ready.extend(ready_since.is_none().then(|| queue.clone()));
            let ready = Ready { head, from: queue.from, since: ready_since.unwrap_or(self.now) };
            let delay = state.lease.as_ref().filter(|lease| lease.claim == Lease::DELAY && head <= lease.last);
            let (order, delayed_until) = delay.map_or((head, None), |delay| (self.latest, delay.until));
            let place = *state.place.get_or_insert(Place { order, delayed_until, head });
            self.ready.insert(place, ready);
            self.ready_by_channel.insert((queue.channel.clone(), place), ready);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queues_that_fail_slowly_each_have_their_turn() {
        let mut queues = Queues::new(Incarnation(1));
        let queue = |head: u64| InboxQueue { from: OfficeId(head as u32), channel: None };
        (1..=4).for_each(|head| queues.add_message(&queue(head), head));
        let tries = Vec::from_iter((0..12).map(|minute| {
            queues.advance(Time::from_secs(60 * minute));
            let last = queues.ready.values().next().unwrap().head;
            let (claim, incarnation, until) = (Lease::DELAY, Incarnation(1), Some(Time::from_secs(60 * minute + 61)));
            let (holder, member, lapsed_through, attempts) = Default::default();
            let delay = Lease { claim, incarnation, until, holder, member, last, lapsed_through, attempts };
            queues.set_lease(&queue(last), Some(delay));
            last
        }));
        assert_eq!(tries, [1, 2, 3, 4].repeat(3));
    }

    #[test]
    fn finished_leases_are_deleted_only_past_their_limit() {
        let (incarnation, mut queues) = (Incarnation(1), Queues::new(Incarnation(1)));
        let (until, holder, member, claim, lapsed_through, attempts) = Default::default();
        let lease = Lease { claim, incarnation, until, holder, member, last: 7, lapsed_through, attempts };
        for sender in 0..=FINISHED_KEPT as u32 {
            assert!(queues.take_finished().is_empty());
            queues.set_lease(&InboxQueue { from: OfficeId(sender), channel: None }, Some(lease.clone()));
        }
        let finished = queues.take_finished();
        assert!(finished.len() == DELETED_AT_ONCE && finished.iter().all(|(_, last)| *last == 7));
        assert!(queues.take_finished().is_empty());
    }
}
