//! Which messages travel in the next train.
//!
//! A train costs a frame on each lane however little it carries. So a queue that cannot fill half of one takes along the
//! mail of other such queues. The recipient learns each message's stream from its envelope.

use super::Sender;
use super::cargo::{Cargo, Part};
use super::planning::{payload, train_limit};
use super::queue::Queue;
use crate::conversation::context::Context;
use crate::pacer::bytes_in;
use crate::store::{Keying, Message};
use crate::wire::Manifest;
use splitmesh_sharing::Train;
use std::sync::Arc;

/// For a queue that is loaded to join a train: a note with its key.
const LEAST_LOAD: usize = 16 << 10;

/// A message, and the place of its queue in the outbox.
pub(super) type Seat<'a> = (usize, &'a Message);

fn has_same_sharing(a: &Keying, b: &Keying) -> bool {
    (Arc::ptr_eq(&a.ledger, &b.ledger) || a.ledger == b.ledger)
        && (a.sharing, a.rescue, a.shape.codec) == (b.sharing, b.rescue, b.shape.codec)
}

/// A larger message does not join a train.
pub(super) fn largest_to_join(cx: &Context, kbit_s: u32) -> usize {
    bytes_in(cx.tuning.key_lead(), kbit_s).max(cx.tuning.largest_in_train())
}

/// The next message of the first of `riders`, and those at the fronts of all that can travel with it.
fn seats<'a>(queues: &'a [Queue], riders: &[usize], largest: usize) -> Vec<Seat<'a>> {
    let lead = &queues[riders[0]];
    let Some(first) = lead.ready.front() else { return Vec::new() };
    let (keying, is_patch) = (lead.next_keying(first), lead.patch_for(first).is_some());
    let joins = |queue: &Queue, message: &Message| match keying {
        _ if message.seq == first.seq => true,
        _ if first.position < lead.alone_below || message.position < queue.alone_below => false,
        _ if queue.next_keying(message) != keying => false,
        Some(_) => !is_patch && queue.patch_for(message).is_none() && payload(message) <= largest,
        None => first.keying.as_ref().zip(message.keying.as_ref()).is_some_and(|(a, b)| has_same_sharing(a, b)),
    };
    let front = |&at: &usize| {
        queues[at].ready.iter().take_while(move |message| joins(&queues[at], message)).map(move |it| (at, it))
    };
    riders.iter().flat_map(front).take(Manifest::MAX_MESSAGES).collect()
}

/// The same, but the oldest train that was keyed across them goes first, or it would go again in bits.
pub(super) fn board<'a>(queues: &'a [Queue], riders: &[usize], largest: usize) -> Vec<Seat<'a>> {
    let keyed_seq = |at: usize| queues[at].ready.front().filter(|first| first.keyed).map(|first| first.seq);
    let oldest = (0..riders.len()).filter_map(|nth| Some((keyed_seq(riders[nth])?, nth))).min();
    let of_oldest = oldest.filter(|(_, nth)| *nth > 0).map(|(_, nth)| {
        let mut riders = riders.to_vec();
        riders.swap(0, nth);
        seats(queues, &riders, largest)
    });
    let is_shared = |seats: &Vec<Seat>| seats.iter().any(|(at, _)| *at != seats[0].0);
    of_oldest.filter(is_shared).unwrap_or_else(|| seats(queues, riders, largest))
}

impl Sender {
    /// The queue at `lead`, and those of `others` that may join it. A queue with a long backlog would only hold it up.
    pub(super) fn riders(&self, cx: &Context, lead: usize, others: &[usize]) -> Vec<usize> {
        if others.is_empty() {
            return vec![lead];
        }
        let (queues, rate) = (self.outbox.queues(), self.assumed_kbit_s(cx));
        let (limit, own) = (train_limit(cx, rate), seats(queues, &[lead], largest_to_join(cx, rate)));
        let (is_new, place) = (queues[lead].next_needs_key(), self.place_for(lead));
        // Keyed mail joins only the train that it was keyed with.
        let weight = |at: usize| if is_new { queues[at].least_payload() } else { 0 };
        let mut total = weight(lead).max(own.into_iter().map(|(_, it)| payload(it)).sum());
        let is_short = total * 2 < limit;
        let keeps_order = |at: usize| {
            let passed = self.transfers.get(place..self.place_for(at));
            passed.is_some_and(|passed| passed.iter().all(|it| it.cargo.part_in(queues[at].id.stream).is_none()))
        };
        let may_join = |at: &usize| {
            queues[*at].id.incarnation == queues[lead].id.incarnation
                && queues[*at].next_needs_key() == is_new
                && weight(*at) * 2 < limit
                && keeps_order(*at)
        };
        let has_room = |at: &usize| {
            let before = total;
            total += weight(*at);
            before < limit
        };
        let company = others.iter().copied().take_while(|_| is_short).filter(may_join).take_while(has_room);
        std::iter::once(lead).chain(company).collect()
    }

    /// Loads those that have nothing in memory, once for each train, and as far as memory is free.
    pub(super) fn load_company(&mut self, cx: &mut Context, riders: &[usize]) {
        let is_on_disk = |at: &usize| self.outbox.queues()[*at].ready.is_empty();
        if !riders[1..].iter().any(is_on_disk)
            || !self.keyings.allow_loading(cx.durable)
            || !self.departures.call_company()
        {
            return;
        }
        let rate = self.assumed_kbit_s(cx);
        let (limit, largest) = (train_limit(cx, rate), largest_to_join(cx, rate));
        for at in &riders[1..] {
            let queue = &mut self.outbox.queues_mut()[*at];
            let all_new = if queue.next_needs_key() { queue.least_payload() } else { 0 };
            let bytes = (limit / riders.len()).max(all_new).max(queue.next_len).max(LEAST_LOAD);
            if queue.ready.is_empty()
                && !queue.is_loading()
                && queue.next_len <= largest
                && let Some(left) = cx.room.to_send.checked_sub(bytes)
            {
                (cx.room.to_send, cx.room.to_read_ahead) = (left, cx.room.to_read_ahead.saturating_sub(bytes));
                queue.load(cx, bytes);
            }
        }
    }

    /// Takes the next message of the queue at each of `places`, and puts them in the order of a manifest.
    pub(super) fn take_cargo(&mut self, places: &[usize], train: &mut Train) -> (Cargo, Vec<Message>) {
        let (mut parts, mut messages) = (Vec::new(), Vec::with_capacity(places.len()));
        for run in places.chunk_by(|a, b| a == b) {
            let queue = &mut self.outbox.queues_mut()[run[0]];
            let taken = queue.take_ready(run.len());
            parts.push(Part { queue: queue.id, positions: taken.iter().map(|message| message.position).collect() });
            messages.extend(taken);
        }
        if parts.len() > 1 {
            let mut shaped = Vec::from_iter(messages.into_iter().zip(train.shapes().iter().copied()));
            shaped.sort_by_key(|(message, _)| message.seq);
            let shapes;
            (messages, shapes) = shaped.into_iter().unzip();
            *train = Train::new(shapes).expect("a train's messages may come in any order");
        }
        (Cargo::new(parts), messages)
    }
}
