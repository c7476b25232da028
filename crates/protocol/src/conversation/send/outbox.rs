//! All that a sender holds for one recipient: what it offers, and what the recipient's word makes of it.

mod chain;
mod listing;
mod places;

use super::cargo::Part;
use super::queue::{Effect, Queue};
use crate::conversation::context::Context;
use crate::store::{Command, Contact, Content, Losses, Message, Outgoing, Reason, StoredQueue};
use crate::wire::{Ack, Greeting, Heard, OldestOwed, Page, QueueOffer, Settled, Words};
use crate::{Incarnation, QueueId, Ranges, StoreId, Time};
use listing::Audit;
pub(super) use places::Place;
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;

/// Streams that have lately had mail stay in the offer, so that their next message needs no new one.
const IDLE_QUEUES_KEPT: usize = 15;

#[derive(Default)]
pub(crate) struct Outbox {
    /// By stream, and within one in the order of delivery.
    queues: Vec<Queue>,
    /// As it is stored.
    contact: Contact,
    adopted: Option<Incarnation>,
    /// The store of that incarnation.
    their_store: Option<StoreId>,
    /// That store may have gone back unnoticed since the last offer before.
    has_their_gap: bool,
    /// Mail has been sealed for another store since that incarnation was last heard. An offer to it would put that
    /// mail in doubt, so none is made until it is heard again.
    pub awaits_word: bool,
    /// The recipient needs a new offer to get on.
    pub is_outdated: bool,
    /// A train has left with mail of a named channel that the last offer did not list.
    pub has_unlisted_train: bool,
    was_cut: bool,
    /// More streams have work than an offer can list.
    is_short_of_places: bool,
    are_places_stale: bool,
    /// `None` between its rounds.
    audit: Option<Box<Audit>>,
    /// No offer may be sent before this command is durable, or a crash could bring back what it leaves out.
    pub last_withdrawal: u64,
    last_settlement: u64,
    /// Above the numbers of all that this process has been handed.
    next_seq: u64,
}

fn was_offered(cx: &Context, contact: &Contact, queue: &Queue) -> bool {
    contact.incarnation.is_some()
        && cx.lineage.start(queue.id.incarnation).is_none_or(|start| start.number <= contact.offered_by)
}

impl Outbox {
    pub fn restore_contact(&mut self, contact: Contact) {
        self.contact = contact;
    }

    /// Call after [`Self::restore_contact`].
    pub fn restore(&mut self, id: QueueId, rows: StoredQueue) {
        let mut queue = Queue::new(id, rows);
        let doubt = self
            .contact
            .doubts
            .iter()
            .find(|(stream, incarnation, _)| (*stream, *incarnation) == (id.stream, id.incarnation));
        queue.sealed_since_round = self.round_number().unwrap_or(0);
        queue.doubt_below = doubt.map_or(0, |(.., below)| *below);
        let at = self.queues.partition_point(|other| (other.id.stream, other.order()) < (id.stream, queue.order()));
        self.queues.insert(at, queue);
        self.is_outdated = true;
    }

    pub fn queues(&self) -> &[Queue] {
        &self.queues
    }

    pub fn queues_mut(&mut self) -> &mut [Queue] {
        &mut self.queues
    }

    fn index(&self, id: QueueId) -> Option<usize> {
        let from = self.queues.partition_point(|queue| queue.id.stream < id.stream);
        self.queues[from..].iter().position(|queue| queue.id == id).map(|at| from + at)
    }

    pub fn get(&self, id: QueueId) -> Option<&Queue> {
        Some(&self.queues[self.index(id)?])
    }

    pub fn get_mut(&mut self, id: QueueId) -> Option<&mut Queue> {
        self.index(id).map(|at| &mut self.queues[at])
    }

    /// Whether `holds` of any of these messages and its queue.
    pub(super) fn has_any(&self, parts: &[Part], holds: impl Fn(&Queue, u64) -> bool) -> bool {
        let is_in = |part: &Part, queue| part.positions.iter().rev().any(|position| holds(queue, *position));
        parts.iter().any(|part| self.get(part.queue).is_some_and(|queue| is_in(part, queue)))
    }

    /// The queues of its stream that come before the one at `at`.
    pub fn earlier(&self, at: usize) -> impl Iterator<Item = &Queue> {
        self.queues[..at].iter().rev().take_while(move |queue| queue.id.stream == self.queues[at].id.stream)
    }

    /// Those of its channel under an earlier number. No offer orders two streams, so it must wait until their mail has arrived.
    pub fn under_old_number(&self, cx: &Context, queue: &Queue) -> impl Iterator<Item = &Queue> {
        let old = cx.lineage.stream_before(queue.id).into_iter();
        old.flat_map(|old| self.queues.iter().filter(move |other| other.id.stream == old))
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(Queue::is_empty)
    }

    pub fn has_work(&self) -> bool {
        self.queues.iter().any(Queue::has_work)
    }

    /// The last of the recipient's incarnations that was offered mail.
    pub fn last_offered_to(&self) -> Option<Incarnation> {
        self.contact.incarnation
    }

    pub fn add(&mut self, now: Time, row: &Outgoing, content: Option<Content>) {
        self.next_seq = row.id.seq + 1;
        let at = self.index(row.queue()).unwrap_or_else(|| {
            if self.queues.iter().filter(|queue| queue.is_empty()).nth(IDLE_QUEUES_KEPT - 1).is_some() {
                self.queues.retain(|queue| !queue.is_empty());
            }
            let at = self.queues.partition_point(|queue| queue.id.stream <= row.stream);
            self.queues.insert(at, Queue::new(row.queue(), StoredQueue::default()));
            self.queues[at].sealed_since_round = self.round_number().unwrap_or(0);
            at
        });
        let (seq, position, deadline) = (row.id.seq, row.position, row.deadline);
        let message =
            content.map(|content| Message { seq, position, deadline, content, keying: None, keyed: false, rescues: 0 });
        if self.is_short_of_places && row.stream.is_named_channel() && !self.queues[at].has_work() {
            (self.queues[at].place, self.is_outdated) = (Place::Awaited, true);
        }
        self.is_outdated |= !self.queues[at].add(now, row, message);
    }

    pub fn withdraw(&mut self, cx: &mut Context, id: QueueId, positions: Ranges, reason: Reason) {
        if let Some(queue) = self.get_mut(id).filter(|_| !positions.is_empty()) {
            (self.last_withdrawal, self.is_outdated) = (queue.withdraw(cx, positions, reason), true);
        }
    }

    pub fn on_withdrawn(&mut self, row: &Outgoing) {
        self.get_mut(row.queue()).into_iter().for_each(|queue| queue.on_withdrawn(row));
        self.is_outdated = true;
    }

    /// The recipient's living incarnation is now `theirs`.
    pub fn on_new_recipient(&mut self, cx: &Context, theirs: Incarnation, greeting: &Greeting) {
        let last = self.contact.incarnation;
        // Whatever the one adopted before had forgotten is in doubt already.
        let is_enough = |vouched: &Option<Incarnation>| vouched.is_some() && [last, self.adopted].contains(vouched);
        let may_have_forgotten = last.is_some() && last != Some(theirs) && !greeting.vouches_for.iter().any(is_enough);
        (self.has_their_gap, self.are_places_stale) = (greeting.has_no_gap.is_none(), true);
        if self.adopted.replace(theirs) != Some(theirs) {
            self.their_store = None;
        }
        for queue in &mut self.queues {
            if may_have_forgotten && was_offered(cx, &self.contact, queue) {
                queue.doubt_keyed();
            }
            if last == Some(theirs) {
                queue.expect_no_rollback();
            }
        }
        (self.last_withdrawal, self.is_outdated) = (self.last_withdrawal.max(self.last_settlement), true);
    }

    pub fn losses(&self) -> Losses {
        self.contact.losses.as_deref().copied().unwrap_or_default()
    }

    pub fn note_losses(&mut self, cx: &mut Context, losses: Losses) {
        self.store_contact(cx, Contact { losses: Some(losses.into()), ..self.contact.clone() });
    }

    /// Makes sure that a contact is stored.
    pub fn remember_peer(&mut self, cx: &mut Context) {
        if self.contact == Contact::default() {
            self.note_losses(cx, Losses::default());
        }
    }

    /// Stores it with the queues' doubts, if either is news.
    fn store_contact(&mut self, cx: &mut Context, contact: Contact) {
        let doubtful = self.queues.iter().filter(|queue| queue.doubt_below > 0);
        let doubts: Vec<_> = doubtful.map(|queue| (queue.id.stream, queue.id.incarnation, queue.doubt_below)).collect();
        if contact != self.contact || !doubts.iter().all(|doubt| contact.doubts.contains(doubt)) {
            self.contact = Contact { doubts, ..contact };
            self.last_withdrawal = cx.apply(Command::SetContact(cx.peer, self.contact.clone()));
        }
    }

    /// Mail can reach no store from before its acceptance. So a first contact is noted at once, or a crash here would
    /// put that mail in doubt for a disk that its recipient lost long ago.
    pub fn note_first_store(&mut self, cx: &mut Context) {
        let is_all_new = || !self.is_empty() && self.queues.iter().all(|it| it.id.incarnation == cx.incarnation());
        if self.contact.store.is_none() && self.contact.incarnation.is_none() && is_all_new() {
            let roster = cx.links.roster();
            let store = StoreId::in_roster(roster, cx.peer).filter(|it| Some(*it) != StoreId::first(roster, cx.peer));
            self.store_contact(cx, Contact { store, ..self.contact.clone() });
        }
    }

    /// Neither disk then knows whether a lost start of this office sent its mail to a lost store of the recipient.
    /// Call before the contact names `theirs`.
    fn doubt_if_both_went_back(&mut self, cx: &Context, theirs: Option<StoreId>) {
        let has_lost_a_store = match self.contact.store {
            Some(known) => Some(known) != theirs,
            None => {
                let is_same_start = self.adopted.is_some() && self.contact.incarnation == self.adopted;
                !is_same_start && (theirs.is_none() || theirs != StoreId::first(cx.links.roster(), cx.peer))
            }
        };
        let has_their_gap = self.has_their_gap && self.contact.incarnation != self.adopted;
        let is_undone = |since| {
            has_lost_a_store && cx.lineage.may_have_gone_back_since(since)
                || has_their_gap && cx.lineage.has_lost_or_gap_since(since)
        };
        self.queues.iter_mut().filter(|queue| is_undone(queue.id.incarnation)).for_each(Queue::doubt_all);
    }

    /// Notes durably who may now show the mail, and lists each stream's queues as far as one frame has room.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        to: Incarnation,
        count: u64,
        most_queues: usize,
    ) -> (Vec<QueueOffer>, Option<Page>) {
        let (offered_by, living) = (cx.lineage.living.number, cx.incarnation());
        // A run that was undone may have fetched sealed mail, though it never held an offer.
        let may_have_fetched = self.has_their_gap && self.contact.incarnation != Some(to);
        if self.their_store.is_none() || self.their_store != self.contact.store || may_have_fetched {
            self.queues.iter_mut().for_each(Queue::doubt_sealed);
        }
        self.doubt_if_both_went_back(cx, self.their_store);
        let mut contact =
            Contact { incarnation: Some(to), offered_by, store: self.their_store, ..self.contact.clone() };
        contact.round.iter_mut().for_each(|round| round.has_moved = false);
        if self.adopted.is_none() && is_planted(Bug::EarlyOfferUnrecorded) {
            contact = Contact { losses: Some(Default::default()), ..self.contact.clone() };
        }
        self.store_contact(cx, contact);
        let is_in_use =
            |queue: &Queue| queue.id.incarnation == living && cx.now < queue.keyed_at + cx.tuning.longest_quiet;
        self.queues.retain(|queue| !queue.is_empty() || is_in_use(queue));

        self.assign_places(cx);
        let (offers, page) = self.list(cx, count, most_queues);
        self.note_places_offered(count);
        (self.is_outdated, self.has_unlisted_train) = (false, false);
        self.was_cut = self.is_short_of_places || offers.iter().any(|offered| offered.is_cut);
        (offers, page)
    }

    pub fn audit_goes_on(&self) -> bool {
        self.audit.as_ref().is_some_and(|audit| audit.goes_on)
    }

    /// `first_owed` gives a queue's first position that the recipient may lack.
    pub fn oldest_owed(&self, cx: &Context, first_owed: fn(&Queue) -> Option<u64>) -> Option<OldestOwed> {
        let owed = |queue: &Queue| {
            let (seq, QueueId { stream, incarnation, .. }) = (queue.least_seq_from(first_owed(queue)?), queue.id);
            let (era, number) = cx.lineage.start(incarnation).map(|it| (it.era, it.number)).unwrap_or_default();
            Some(((number, seq), OldestOwed { stream, seq, start: Some((incarnation, era, number)) }))
        };
        self.queues.iter().filter_map(owed).min_by_key(|(age, _)| *age).map(|(_, owed)| owed)
    }

    /// Returns what the recipient need tell of no more.
    pub fn on_words(&mut self, cx: &mut Context, words: &[Words]) -> Vec<Heard> {
        let (peer, mut told) = (cx.peer, BTreeMap::<_, Ranges>::new());
        let id = |(stream, incarnation)| QueueId { peer, stream, incarnation };
        for words in words {
            let command = self.get_mut(id(words.queue)).map_or(0, |queue| queue.on_words(cx, words));
            self.last_settlement = self.last_settlement.max(command);
            told.entry(words.queue).or_default().insert_all(&words.positions);
        }
        let heard = |(queue, positions): (_, Ranges)| match self.get(id(queue)) {
            Some(own) => own.settled_among(&positions),
            None => Heard { queue, settled_below: positions.end(), positions },
        };
        told.into_iter().map(heard).filter(|heard| !heard.positions.is_empty()).collect()
    }

    /// All of the living incarnation's messages below this number have settled.
    fn least_seq(&self, living: Incarnation) -> u64 {
        let own = self.queues.iter().filter(|queue| queue.id.incarnation == living);
        own.filter_map(Queue::least_seq).fold(self.next_seq, u64::min)
    }

    /// A crash must not bring back what it says has settled.
    pub fn settled(&self, cx: &Context) -> Option<Settled> {
        let living = cx.incarnation();
        let is_true = self.last_settlement <= cx.durable
            && self.queues.iter().all(|queue| queue.id.incarnation == living || !queue.has_work());
        (is_true && self.next_seq > 0).then(|| Settled { below_seq: self.least_seq(living), next_seq: self.next_seq })
    }

    /// No share of the living incarnation's messages below this number is on its way, or yet to leave.
    pub fn settled_below(&self, living: Incarnation) -> u64 {
        let queues = || self.queues.iter().filter(|queue| queue.id.incarnation == living);
        queues().filter_map(Queue::first_owed).min().or(queues().map(Queue::end).max()).unwrap_or(0)
    }

    /// Returns whether it told anything new.
    pub fn on_ack(&mut self, cx: &mut Context, ack: &Ack) -> bool {
        let mut is_news = false;
        let place = |told: &crate::wire::QueueAck| {
            self.index(QueueId {
                peer: cx.peer,
                stream: told.stream,
                incarnation: told.ended.unwrap_or(cx.incarnation()),
            })
        };
        let mut listed: Vec<_> = ack.queues.iter().filter_map(|told| Some((place(told)?, told))).collect();
        listed.sort_by_key(|(at, _)| *at);
        let (is_audit, mut unfinished) =
            (self.audit.as_ref().is_some_and(|it| it.is_answered_by(ack.answers)), Vec::new());
        self.note_places_answered(is_audit);
        for (at, told) in listed {
            let is_next = self.earlier(at).all(Queue::is_resolved);
            let effect = self.queues[at].on_ack(cx, told, is_next);
            if is_audit {
                unfinished.extend(self.queues[at].on_audit(told).map(|has_moved| (self.queues[at].key(), has_moved)));
            }
            self.note(effect);
            is_news |= effect.is_news;
        }
        if is_audit {
            self.audit = self.audit.take().and_then(|audit| audit.turn(unfinished.into_iter().min())).map(Box::new);
        }
        self.is_outdated |= self.was_cut && is_news;
        is_news
    }

    fn note(&mut self, effect: Effect) {
        self.last_withdrawal = self.last_withdrawal.max(effect.withdrawal);
        self.last_settlement = self.last_settlement.max(effect.last_command);
        self.is_outdated |= effect.needs_ask;
    }

    pub fn trim(&mut self) {
        self.queues.shrink_to_fit();
        self.queues.iter_mut().for_each(Queue::trim);
    }
}
