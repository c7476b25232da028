//! The outbox on the route through a mailbox: the headers that chain its mail, and the receipts that settle it.

use super::{Outbox, was_offered};
use crate::conversation::context::Context;
use crate::conversation::send::queue::Queue;
use crate::mailbox::{Keeping, Outlasts};
use crate::store::{Contact, DAY, ReplyKey, Round, Route};
use crate::wire::{Item, Receipt, SealedHeader};
use crate::{QueueId, Ranges, StoreId, Stream, Time};
use std::ops::Range;

/// Until a queue has delivered, any of its parcels may be the first that is not withdrawn, so each carries the whole
/// proof of order. After that they need one only if the recipient has forgotten the queue.
const SHORT_PROOF: usize = 8;

impl Outbox {
    /// The recipient's living incarnation has said which store it is on.
    pub fn on_store_named(&mut self, store: Option<StoreId>) {
        self.is_outdated |= std::mem::replace(&mut self.their_store, store) != store;
    }

    pub fn offers_only_to(&self, store: StoreId) -> bool {
        self.adopted.is_none() || self.their_store == Some(store)
    }

    pub fn round_number(&self) -> Option<u32> {
        self.round().map(|round| round.number)
    }

    fn round(&self) -> Option<Round> {
        self.contact.round.as_deref().copied()
    }

    /// Whether the recipient's living incarnation can open what its mailbox holds, as far as is known.
    pub fn can_open_held(&self) -> bool {
        self.round().is_none_or(|round| self.offers_only_to(round.route.recipient))
    }

    /// A refusal of the other streams' copies still counts.
    fn begin_round(
        &mut self,
        cx: &mut Context,
        route: Route,
        store: Option<StoreId>,
        is_recalled: impl Fn(Stream) -> bool,
    ) {
        let has_moved = store != self.contact.store;
        let (number, held_since, lasts_to_deadlines, side_lines) = Default::default();
        let first = Round { number, route, held_since, has_moved, lasts_to_deadlines, side_lines };
        let round = self.round().map_or(first, |last| Round {
            number: last.number.wrapping_add(1),
            route,
            has_moved: last.has_moved || has_moved,
            ..last
        });
        self.queues
            .iter_mut()
            .filter(|it| is_recalled(it.id.stream))
            .for_each(|it| it.sealed_since_round = round.number);
        self.store_contact(cx, Contact { store, round: Some(round.into()), ..self.contact.clone() });
    }

    fn has_held(&self) -> bool {
        self.queues.iter().any(|queue| queue.held() > 0)
    }

    fn restart_holding(&mut self, cx: &mut Context) {
        let held_since = cx.links.network_time(cx.now);
        let lasts = |round: Round| round.lasts_to_deadlines || !self.queues.iter().any(Queue::has_copies);
        let round = self.round().map(|round| Box::new(Round { held_since, lasts_to_deadlines: lasts(round), ..round }));
        self.store_contact(cx, Contact { round, ..self.contact.clone() });
    }

    /// Call before each batch is stored.
    pub fn note_deposit(&mut self, cx: &mut Context) {
        if !self.has_held() {
            self.restart_holding(cx);
        }
    }

    /// Seals held mail again before its mailbox erases it, so that a recipient finds it however late it comes.
    /// Returns when to look again.
    pub fn renew_held(&mut self, cx: &mut Context) -> Time {
        let (Some(round), Some(now)) = (self.round().filter(|_| self.has_held()), cx.links.network_time(cx.now)) else {
            return Time::MAX;
        };
        // Copies that are kept longer would pile up there.
        let life = |since| {
            let is_long = |queue: &Queue| {
                queue.held() > 0 && queue.expired_before(u64::MAX) > since + DAY * Keeping::USUAL_DAYS.into()
            };
            let is_long = round.lasts_to_deadlines && self.queues.iter().any(is_long);
            if is_long { DAY * Keeping::MOST_DAYS.into() } else { cx.tuning.parcel_life }
        };
        match round.held_since.map(|since| (since + life(since) * 2 / 3).saturating_sub(now)) {
            Some(left) if !left.is_zero() => return cx.now + left,
            Some(_) => {
                self.queues.iter_mut().for_each(|queue| queue.renew(cx));
                self.begin_round(cx, round.route, self.contact.store, |_| true);
            }
            None => self.restart_holding(cx),
        }
        cx.now
    }

    /// Call before each deposit. What went by another route goes again.
    pub fn take_route(&mut self, cx: &mut Context, route: Route) {
        let is_new_store = self.contact.store != Some(route.recipient);
        if !is_new_store && self.round().is_some_and(|round| round.route == route) {
            return;
        }
        self.doubt_if_both_went_back(cx, Some(route.recipient));
        for queue in &mut self.queues {
            if is_new_store {
                queue.doubt_sealed();
            }
            queue.recall_from(cx, 0, is_new_store);
        }
        self.awaits_word |= !self.offers_only_to(route.recipient);
        self.begin_round(cx, route, Some(route.recipient), |_| true);
    }

    /// Copies count no longer once the roster has ended the store that they were sealed for, or the one that they go to.
    pub fn recall_if_route_is_void(&mut self, cx: &mut Context) {
        let Some(Round { route, .. }) = self.round().filter(|_| self.queues.iter().any(Queue::has_copies)) else {
            return;
        };
        let roster = cx.links.roster();
        let store_of = |id| StoreId::in_roster(roster, id).filter(|_| roster.office(id).is_some_and(|it| !it.revoked));
        if (store_of(cx.peer), StoreId::of_mailbox(roster, cx.peer)) != (Some(route.recipient), Some(route.mailbox)) {
            self.queues.iter_mut().for_each(|queue| queue.recall_copies(cx));
        }
    }

    /// Call before a batch of this stream is sealed. A stream stays on its side line while it may have mail there,
    /// which its later mail would otherwise overtake.
    pub fn choose_line(&mut self, cx: &mut Context, stream: Stream, has_file: bool) {
        let Some(round) = self.round() else { return };
        let is_in_use = |stream: &Stream| self.queues.iter().any(|it| it.id.stream == *stream && it.may_have_copies());
        let mut side_lines = round.side_lines.map(|line| line.filter(is_in_use));
        if has_file
            && !side_lines.contains(&Some(stream))
            && let Some(free) = side_lines.iter_mut().find(|line| line.is_none())
        {
            *free = Some(stream);
        }
        if side_lines != round.side_lines {
            let round = Some(Box::new(Round { side_lines, ..round }));
            self.store_contact(cx, Contact { round, ..self.contact.clone() });
        }
    }

    /// No parcel is erased before an earlier one of its stream, so none lacks its predecessor until all those have expired.
    fn keeping(&self, cx: &Context, at: usize, position: u64, item: Item) -> (Option<Keeping>, Option<Outlasts>) {
        let queue = &self.queues[at];
        let expired_before =
            |end| self.earlier(at).map(|it| it.expired_before(u64::MAX)).fold(queue.expired_before(end), Time::max);
        let until = match item {
            Item::Message { .. } => expired_before(position + 1),
            Item::Tombstone(end) => expired_before(end),
            Item::Inquiry => Time::ZERO,
        };
        let left = until.saturating_sub(cx.links.network_time(cx.now).unwrap_or(until)) + cx.tuning.deadline_grace;
        let days = left.as_secs().div_ceil(DAY.as_secs()).min(Keeping::MOST_DAYS.into()) as u16;
        let line = self.round().and_then(|round| round.side_line_of(queue.id.stream));
        let keeping = Keeping { side_line: line.unwrap_or(0), days: if days > Keeping::USUAL_DAYS { days } else { 0 } };
        let outlasts = (keeping.days > 0).then(|| {
            let mut before = [(queue, position)].into_iter().chain(self.earlier(at).map(|it| (it, u64::MAX)));
            let last_delivered = before.find_map(|(it, end)| Some((it.id.incarnation, it.last_delivered_before(end)?)));
            Outlasts { others_at_s: expired_before(position).as_secs(), last_delivered }
        });
        (Some(keeping).filter(|it| *it != Keeping::default()), outlasts)
    }

    /// For an item at `position` in the queue at `at`.
    pub fn header(&self, cx: &Context, at: usize, position: u64, item: Item) -> Option<SealedHeader> {
        let queue = &self.queues[at];
        let last_in = |queue: &Queue, end| Some((queue.id.incarnation, queue.last_offered_before(end)?));
        let own = last_in(queue, position);
        let start = cx.lineage.start(queue.id.incarnation);
        let earlier = start.map(|start| cx.lineage.before(start)).unwrap_or_default();
        let proof_len = match item {
            Item::Message { .. } if own.is_some() && queue.has_delivered() => SHORT_PROOF,
            Item::Message { .. } => SealedHeader::MAX_FOLLOWS,
            Item::Tombstone(_) | Item::Inquiry => 0,
        };
        let follows: Vec<_> =
            queue.after().into_iter().chain(earlier.iter().map(|start| start.incarnation)).take(proof_len).collect();
        let left_out = earlier.get(SealedHeader::MAX_FOLLOWS - usize::from(queue.after().is_some()));
        let follows_below = left_out.filter(|_| proof_len == SealedHeader::MAX_FOLLOWS).map(|start| start.number + 1);
        let in_stream = || self.queues.iter().filter(|other| other.id.stream == queue.id.stream);
        // Nothing can settle before the pending mail ahead of it. What has no room is left to an inquiry.
        let mut asked: Vec<_> = in_stream().collect();
        asked.sort_by_cached_key(|other| match item {
            Item::Inquiry => (false, false, other.is_asked),
            _ => (other.id != queue.id, !other.has_pending(), other.is_asked),
        });
        asked.retain(|other| !other.is_empty());
        asked.truncate(SealedHeader::most_asks(item));
        let rows_ends = Vec::from_iter(asked.iter().map(|other| other.rows_end(cx)));
        let roster = cx.links.roster();
        let lacks_key = roster.named_mailbox(cx.lineage.office).is_none();
        let is_first_unsettled = queue.id.incarnation == cx.incarnation()
            && self.queues.iter().all(|other| other.id.incarnation == cx.incarnation() || other.is_empty());
        // The recipient would forget predecessors that the parcels which this one overtakes still name.
        let line = |it: Stream| (it.priority(), self.round().and_then(|round| round.side_line_of(it)));
        let may_overtake =
            self.queues.iter().any(|it| line(it.id.stream) != line(queue.id.stream) && it.may_have_copies());
        let their_epoch = cx.links.roster().epoch(cx.peer).map_or(0, |epoch| epoch.number);
        let predecessor =
            own.map(|own| (queue, own)).or_else(|| self.earlier(at).find_map(|it| Some((it, last_in(it, u64::MAX)?))));
        let (reopens, needs_vouching) = match item {
            Item::Message { .. } => {
                let was_under_way = was_offered(cx, &self.contact, queue) && position < queue.may_be_shown_below();
                (queue.reopens(position), self.round()?.has_moved && was_under_way)
            }
            Item::Inquiry => (predecessor.is_some_and(|(queue, (_, position))| queue.is_delivered(position)), false),
            Item::Tombstone(_) => (false, false),
        };
        let (keeping, outlasts) = self.keeping(cx, at, position, item);
        Some(SealedHeader {
            keeping,
            outlasts,
            deadline: None,
            is_date_unchecked: None,
            erases: None,
            keeps_unsent: None,
            sealed_at_s: cx.links.network_time(cx.now).map(|time| time.as_secs()),
            first_offset: start.and_then(|start| start.first_offset),
            may_have_gone_back: cx.lineage.has_lost_or_gap_since(queue.id.incarnation).then_some(true),
            key_returns: SealedHeader::key_returns_of(cx.links.roster(), cx.lineage.office)
                .filter(|_| cx.lineage.has_run_since_return(queue.id.incarnation)),
            reopens: reopens.then_some(true),
            needs_vouching: needs_vouching.then_some(true),
            settled_below: (is_first_unsettled && !may_overtake).then(|| self.least_seq(cx.incarnation())),
            withdraws_in: (item != Item::Inquiry && in_stream().any(Queue::has_withdrawn)).then_some(their_epoch),
            store: self.round()?.route.recipient,
            round: self.round()?.number,
            stream: queue.id.stream,
            incarnation: queue.id.incarnation,
            item,
            predecessor: predecessor.map(|(_, place)| place),
            follows,
            follows_below,
            oldest_owed: self.oldest_owed(cx, Queue::first_undelivered),
            reply_key: roster
                .office(cx.peer)
                .filter(|_| lacks_key)
                .map(|it| ReplyKey::new(cx.links.identity(), it.key)),
            began: start.map(|start| start.era).unwrap_or_default(),
            epoch: cx.lineage.highest_epoch?,
            knew: self.contact.incarnation,
            asks: asked.iter().filter_map(|other| Some((other.id.incarnation, other.first_unsettled()?))).collect(),
            rows_ends: rows_ends.iter().any(Option::is_some).then_some(rows_ends),
        })
    }

    /// For withdrawn positions of the queue at `at`.
    pub fn tombstone(&self, cx: &Context, at: usize, grave: Range<u64>) -> Option<SealedHeader> {
        let (queue, header) = (&self.queues[at], self.header(cx, at, grave.start, Item::Tombstone(grave.end))?);
        let mut later = self.queues[at + 1..].iter().take_while(|later| later.id.stream == queue.id.stream);
        // Later copies then need these, to show a recipient that has restarted that the earlier queues' mail has come.
        let links_two_queues = queue.last_offered_before(grave.start).is_none()
            && self.earlier(at).any(Queue::has_pending)
            && (queue.has_sealed_from(grave.end) || later.any(|later| later.has_sealed_from(0)));
        let erases = u8::try_from(grave.end - grave.start).ok().filter(|_| grave.start < queue.sealed_below());
        Some(SealedHeader { erases, keeps_unsent: links_two_queues.then_some(true), ..header })
    }

    /// Whether a mailbox may hold withdrawn mail that the recipient can open, and has had no tombstone for it.
    pub fn has_copies_to_bury(&self, cx: &Context) -> bool {
        let is_in_force = |round: Round| StoreId::in_roster(cx.links.roster(), cx.peer) == Some(round.route.recipient);
        self.queues.iter().any(Queue::has_copies_to_bury) && self.round().is_some_and(is_in_force)
    }

    pub fn note_asked(&mut self, header: &SealedHeader) {
        for queue in self.queues.iter_mut().filter(|queue| queue.id.stream == header.stream) {
            queue.is_asked |= header.asks.iter().any(|(incarnation, _)| *incarnation == queue.id.incarnation);
        }
    }

    /// The mailbox has refused this message, so the recipient could release none that follows it.
    pub fn recall_from(&mut self, cx: &mut Context, id: QueueId, position: u64) {
        let commands = cx.events.commands;
        let at = self.index(id).unwrap_or_else(|| self.queues.partition_point(|queue| queue.id.stream < id.stream));
        for queue in self.queues[at..].iter_mut().take_while(|queue| queue.id.stream == id.stream) {
            queue.recall_refused(cx, if queue.id == id { position } else { 0 });
        }
        // The first refusal of a batch recalls it all.
        if let Some(round) = self.round().filter(|_| cx.events.commands > commands) {
            self.begin_round(cx, round.route, self.contact.store, |stream| stream == id.stream);
        }
    }

    /// Returns whether it told anything new.
    pub fn on_receipt(&mut self, cx: &mut Context, receipt: &Receipt) -> bool {
        // Doubts are noted against the store in the contact, and what a replaced store skipped, its successor may not.
        if [self.contact.store, StoreId::in_roster(cx.links.roster(), cx.peer)] != [Some(receipt.store); 2] {
            return false;
        }
        let told_of = |id: QueueId| {
            receipt.queues.iter().find(|told| (told.stream, told.ended) == (id.stream, Some(id.incarnation)))
        };
        let round = self.round().filter(|round| round.route.recipient == receipt.store);
        let counts = |(stream, number): &&(Stream, u32)| {
            let since = self.queues.iter().filter(|it| it.id.stream == *stream).map(|it| it.sealed_since_round).min();
            since.zip(round).is_some_and(|(since, round)| (since..=round.number).contains(number))
        };
        let refused: Vec<_> = receipt.refused.iter().filter(counts).map(|(stream, _)| *stream).collect();
        let mut is_news = false;
        for at in 0..self.queues.len() {
            let (id, is_next) = (self.queues[at].id, !self.earlier(at).any(Queue::has_pending));
            if let Some(told) = told_of(id) {
                // What it says was skipped, an incarnation that held a direct offer may have shown and forgotten.
                let mut told = told.clone();
                match receipt.vouches.filter(|(knew, _)| Some(*knew) == self.contact.incarnation) {
                    _ if !was_offered(cx, &self.contact, &self.queues[at]) => {}
                    Some((_, true)) => {}
                    Some((_, false)) => self.queues[at].doubt_keyed(),
                    None => told.skipped = Ranges::default(),
                }
                let effect = self.queues[at].on_receipt(cx, &told, is_next);
                self.note(effect);
                is_news |= effect.is_news;
            }
            if refused.contains(&id.stream) {
                self.queues[at].on_refused(cx, told_of(id));
            }
        }
        if let Some(round) = round.filter(|_| !refused.is_empty()) {
            self.begin_round(cx, round.route, self.contact.store, |stream| refused.contains(&stream));
        }
        is_news
    }
}
