//! A queue's mail on the route through a mailbox: which of it has sealed copies, and what receipts say of it.

use super::{Effect, Queue};
use crate::conversation::context::Context;
use crate::store::{Command, StoredCopies, Trail, Verdict};
use crate::wire::{QueueAck, SealedHeader};
use crate::{Incarnation, Ranges, Stream, Time};
use splitmesh_planted::{Bug, is_planted};

const MOST_HEALED_URGENTLY: u64 = 8;

impl Queue {
    fn copies(&self) -> Option<&StoredCopies> {
        self.rows.sealed.as_deref()
    }

    pub fn sealed_below(&self) -> u64 {
        self.copies().map_or(0, |copies| copies.below)
    }

    /// Another store of the recipient may have shown all that has been sealed.
    pub fn doubt_sealed(&mut self) {
        self.doubt(self.sealed_below());
    }

    fn pending(&self) -> Ranges {
        self.rows.offered.difference(&self.rows.delivered)
    }

    pub fn has_pending(&self) -> bool {
        !self.pending().is_empty()
    }

    /// The positions that need a sealed copy.
    pub fn to_deposit(&self) -> Ranges {
        let Some(copies) = self.copies() else { return self.pending() };
        let mut due = self.pending().difference(&copies.deposited).difference(&copies.held);
        due.insert_all(&copies.lapsed.intersection(&self.rows.offered));
        due
    }

    /// How many copies are on their way to the mailbox.
    pub fn depositing(&self) -> u64 {
        self.copies().map_or(0, |copies| copies.deposited.count())
    }

    /// What it would send next is at the mailbox.
    pub fn is_next_held(&self) -> bool {
        self.copies().zip(self.next()).is_some_and(|(copies, next)| copies.held.contains(next))
    }

    pub fn is_offered(&self, position: u64) -> bool {
        self.rows.offered.contains(position)
    }

    pub fn is_delivered(&self, position: u64) -> bool {
        self.rows.delivered.contains(position)
    }

    pub fn has_delivered(&self) -> bool {
        self.delivered_below > 0
    }

    pub fn reopens(&self, position: u64) -> bool {
        self.reopened.as_ref().is_some_and(|reopened| reopened.contains(position))
    }

    pub fn longest_body(&self) -> usize {
        self.rows.longest_body as usize
    }

    /// How many are at the mailbox, and not known to have arrived.
    pub fn held(&self) -> u64 {
        self.copies().map_or(0, |copies| copies.held.count())
    }

    pub fn has_copies(&self) -> bool {
        self.copies().is_some_and(|copies| !copies.held.is_empty() || !copies.deposited.is_empty())
    }

    /// Also those that count no longer, or that a tombstone has yet to erase.
    pub fn may_have_copies(&self) -> bool {
        self.first_undelivered().is_some_and(|first| first < self.sealed_below())
    }

    /// `deadline` is in network time.
    pub fn note_sealed_deadline(&mut self, position: u64, deadline: Time) {
        self.rows.sealed.get_or_insert_default().last_days.add(position, deadline);
    }

    /// When all the sealed mail before this position has.
    pub fn expired_before(&self, position: u64) -> Time {
        self.copies().map_or(Time::ZERO, |copies| copies.last_days.before(position))
    }

    pub fn last_delivered_before(&self, position: u64) -> Option<u64> {
        self.rows.delivered.intersection(&self.rows.offered).within(0..position).last().map(|range| range.end - 1)
    }

    /// For a mailbox's notes: one that the recipient has yet to take withdraws mail in this line.
    pub fn has_tombstone_for(&self, line: Stream) -> bool {
        let last = self.copies().and_then(|copies| copies.held_tombstones.get(&line));
        last.is_some_and(|last| self.unresolved().first().is_some_and(|first| first <= *last))
    }

    /// For a mailbox's line of parcels: the hashes of the keys that they are sealed to. `None` if one's is not known.
    pub fn sealing_keys(&self) -> Option<impl Iterator<Item = u64>> {
        let by_key = || self.copies().into_iter().flat_map(|copies| &copies.by_sealing_key);
        let known: u64 = by_key().map(|(_, positions)| positions.count()).sum();
        (known == self.rows.unsettled.count()).then(|| by_key().map(|(key, _)| *key))
    }

    pub(super) fn forget_sealing_keys(&mut self, settled: &Ranges) {
        if let Some(copies) = &mut self.rows.sealed {
            copies.by_sealing_key.values_mut().for_each(|positions| positions.remove_all(settled));
            copies.by_sealing_key.retain(|_, positions| !positions.is_empty());
        }
    }

    /// The damaged messages that need a copy, if they are few. Many are the erased pieces of a file, which nobody is reading.
    pub fn to_heal_urgently(&self) -> Ranges {
        let few = self.copies().filter(|copies| copies.healing.count() <= MOST_HEALED_URGENTLY);
        few.map(|it| it.healing.intersection(&it.lapsed).intersection(&self.rows.offered)).unwrap_or_default()
    }

    pub fn recall_copies(&mut self, cx: &mut Context) {
        let copied = self.copies().into_iter().flat_map(|copies| copies.held.iter().chain(copies.deposited.iter()));
        self.recall(cx, &copied.collect());
        self.ask_again();
    }

    /// By what receipts have said.
    pub fn first_undelivered(&self) -> Option<u64> {
        let again = self.copies().into_iter().flat_map(|it| [&it.lapsed, &it.deposited, &it.held]);
        again.chain([&self.rows.unsettled.difference(&self.rows.delivered)]).filter_map(Ranges::first).min()
    }

    /// What is held needs new copies, since the mailbox will soon erase it.
    pub fn renew(&mut self, cx: &mut Context) {
        let held = self.copies().map(|copies| copies.held.clone()).unwrap_or_default();
        self.recall(cx, &held);
        self.ask_again();
    }

    pub fn last_offered_before(&self, position: u64) -> Option<u64> {
        self.rows.offered.within(0..position).last().map(|range| range.end - 1)
    }

    pub fn first_unsettled(&self) -> Option<u64> {
        self.rows.unsettled.first()
    }

    /// The recipient's latest incarnation in this stream, once this queue is proved to be later.
    pub fn after(&self) -> Option<Incarnation> {
        self.after
    }

    /// The withdrawn positions that need a tombstone. Some may be delivered, lost, and unfit to be sent again.
    pub fn to_bury(&self) -> Ranges {
        let mut withdrawn = self.rows.unsettled.difference(&self.rows.offered);
        self.copies().into_iter().for_each(|copies| withdrawn.remove_all(&copies.buried));
        withdrawn
    }

    /// Those of them for which none has been refused.
    pub fn to_bury_at_once(&self) -> Ranges {
        let mut fresh = self.to_bury();
        self.copies().into_iter().for_each(|copies| fresh.remove_all(&copies.refused));
        fresh
    }

    pub fn has_copies_to_erase(&self) -> bool {
        self.to_bury_at_once().first().is_some_and(|first| first < self.sealed_below())
    }

    pub fn has_copies_to_bury(&self) -> bool {
        self.copies().is_some_and(|copies| self.to_bury().first().is_some_and(|first| first < copies.below))
    }

    /// Some mail from there on is still offered, and may have a sealed copy.
    pub fn has_sealed_from(&self, position: u64) -> bool {
        self.rows.offered.first_from(position).is_some_and(|first| first < self.sealed_below())
    }

    /// It has been sealed, and still needs a copy at the mailbox.
    pub fn awaits_mailbox(&self, position: u64) -> bool {
        let lacks = |copies: &StoredCopies| copies.lapsed.contains(position) || copies.deposited.contains(position);
        self.is_offered(position) && self.copies().is_some_and(lacks)
    }

    pub fn has_withdrawn(&self) -> bool {
        self.rows.unsettled.count() > self.rows.offered.count()
    }

    pub fn note_buried(&mut self, below: u64) {
        if let Some(grave) = self.to_bury().within(below.saturating_sub(SealedHeader::MOST_ERASED)..below).last() {
            self.rows.sealed.get_or_insert_default().buried.insert(grave);
        }
    }

    /// The tombstone that ends with this position was refused.
    pub fn bury_again(&mut self, position: u64) {
        let (Some(copies), end) = (&mut self.rows.sealed, position + 1) else { return };
        let grave = copies.buried.within(end.saturating_sub(SealedHeader::MOST_ERASED)..end).last();
        if let Some(grave) = grave.filter(|grave| grave.end == end) {
            copies.buried.remove(grave.clone());
            copies.refused.insert(grave);
        }
    }

    /// Tombstones and inquiries may have been lost, so they go again.
    pub fn ask_again(&mut self) {
        self.rows.sealed.iter_mut().for_each(|copies| copies.buried = Ranges::default());
        self.is_asked = false;
    }

    pub fn note_deposited(&mut self, position: u64) {
        let copies = self.rows.sealed.get_or_insert_default();
        copies.below = copies.below.max(position + 1);
        copies.lapsed.remove(position..position + 1);
        copies.deposited.insert(position..position + 1);
    }

    pub fn note_held(&mut self, cx: &mut Context, position: u64) {
        if let Some(copies) = self.rows.sealed.as_mut().filter(|copies| copies.deposited.contains(position)) {
            copies.deposited.remove(position..position + 1);
            copies.held.insert(position..position + 1);
            // A tombstone that has overtaken it erased nothing.
            copies.buried.remove(position..position + 1);
            copies.refused.remove(position..position + 1);
        }
        if is_planted(Bug::TrustMailbox) {
            self.settle(cx, (position..position + 1).into(), Verdict::Delivered);
        }
    }

    pub(super) fn forget_copies(&mut self, positions: &Ranges) {
        if let Some(StoredCopies { deposited, held, lapsed, buried, refused, healing, .. }) =
            self.rows.sealed.as_deref_mut()
        {
            [deposited, held, lapsed, buried, refused, healing].into_iter().for_each(|set| set.remove_all(positions));
        }
    }

    /// The messages from `position` on need new copies, the delivered ones too if the recipient has lost them.
    pub fn recall_from(&mut self, cx: &mut Context, position: u64, has_lost_inbox: bool) {
        let mut positions: Ranges = self.rows.unsettled.within(position..u64::MAX).collect();
        if !has_lost_inbox {
            positions.remove_all(&self.rows.delivered);
        }
        self.recall(cx, &positions);
        self.ask_again();
    }

    /// The same, while the mailbox still has the tombstones.
    pub fn recall_refused(&mut self, cx: &mut Context, position: u64) {
        let positions: Ranges = self.rows.unsettled.within(position..u64::MAX).collect();
        self.recall(cx, &positions.difference(&self.rows.delivered));
        self.is_asked = false;
    }

    fn recall(&mut self, cx: &mut Context, positions: &Ranges) {
        let mut lapsed = positions.intersection(&self.rows.delivered);
        for copied in self.copies().into_iter().flat_map(|copies| [&copies.deposited, &copies.held]) {
            lapsed.insert_all(&positions.intersection(copied));
        }
        if !lapsed.is_empty() {
            self.forget_copies(&lapsed);
            self.rows.sealed.get_or_insert_default().lapsed.insert_all(&lapsed);
            cx.apply(Command::Recall(self.id, lapsed));
        }
    }

    /// A receipt may be old, so unlike an ack it never shows what the living recipient holds. With `is_next`, no
    /// earlier queue of its stream has pending mail.
    pub fn on_receipt(&mut self, cx: &mut Context, told: &QueueAck, is_next: bool) -> Effect {
        let told = &*self.discount_impostors(cx, told);
        let told = &*self.await_proof(cx, told);
        let (told, undelivered) = (&*self.reopen(told), self.rows.unsettled.difference(&self.rows.delivered));
        // Overdue mail may have arrived too. It need not be told of before what follows it, but waits for what precedes it.
        let mut fates = self.read(cx, told, &if is_next { self.pending() } else { undelivered.clone() }, is_next);
        let known = 0..fates.first_untold.unwrap_or(u64::MAX).min(told.next);
        fates.present = told.uncollected.within(known).collect::<Ranges>().intersection(&undelivered);
        fates.present = fates.present.difference(&told.skipped).difference(&told.collected);
        // Overdue mail can be checked only until the last of its run has settled.
        for run in told.trail.iter().flat_map(Trail::runs) {
            if [&fates.present, &fates.collected, &fates.lost].iter().any(|it| it.contains(run.last)) {
                let untold = undelivered.within(run.start..run.last).collect::<Ranges>();
                fates.present.insert_all(&untold.difference(&told.skipped).difference(&told.collected));
            }
        }
        let mut effect = self.record(cx, told, &fates);
        self.prove_order(cx, told, &mut effect);
        self.heal_by_mailbox(cx, told);
        effect
    }

    /// Several receipts may wait with the same news, so each start acts on it once. An inquiry finds a copy that was lost.
    fn heal_by_mailbox(&mut self, cx: &mut Context, told: &QueueAck) {
        let mut damaged = told.damaged.intersection(&self.rows.delivered);
        self.copies().into_iter().for_each(|copies| damaged.remove_all(&copies.healing));
        if !damaged.is_empty() {
            self.recall(cx, &damaged);
            self.rows.sealed.get_or_insert_default().healing.insert_all(&damaged);
        }
    }

    /// The recipient could not go on in this stream. `told` is where it stands in this queue, if it has said.
    pub fn on_refused(&mut self, cx: &mut Context, told: Option<&QueueAck>) {
        let next = told.map_or(0, |told| self.reopen(told).next);
        self.recall_from(cx, next, told.is_some());
        if let Some(told) = told.filter(|told| !told.damaged.is_empty()) {
            self.recall(cx, &told.damaged);
            let damaged = told.damaged.intersection(&self.rows.delivered);
            self.rows.sealed.get_or_insert_default().healing.insert_all(&damaged);
        }
    }
}
