//! An office as one of several members: it holds the conversations that are dealt to it, and no others.

use super::state::Office;
use crate::store::{EpochState, Stored};
use crate::wire::Post;
use crate::{Hand, Time};
use splitmesh_roster::OfficeId;

impl Office {
    /// Call at the deal's place among the store's changes, with what the store held there. That need cover only the
    /// shards that it gains, and the header.
    pub fn take_hand(&mut self, now: Time, hand: Hand, mut stored: Stored) {
        self.now = now;
        let before = std::mem::replace(&mut self.hand, hand.clone());
        let has_moved = |peer: OfficeId| before.term_of(peer) != hand.term_of(peer);
        self.peers().into_iter().filter(|peer| has_moved(*peer)).for_each(|peer| self.drop_conversation(peer));
        if before.is_empty() {
            // What it issued before it lost its last hand may never be applied, and nothing rests on it any more.
            self.on_durable(now, self.issued);
        }
        self.announce_post();
        self.deadlines.look_again(&stored.header);
        self.claims.adopt(stored.header.epoch_state, &mut self.lineage);

        stored.retain(|peer| has_moved(peer) && hand.holds(peer));
        self.restore(stored);
        // What they had under way went to the last owner, and they would only find that out by a timeout.
        for peer in self.peers().into_iter().filter(|peer| has_moved(*peer)) {
            self.wake(peer, |it, _| it.on_back_online());
        }
    }

    /// Whether it has the links to carry its part of the mail.
    pub fn is_fit(&self) -> bool {
        self.links.is_settled() && self.can_plan()
    }

    /// A member's store runs on its log's clock, which read `store_time` at `now`.
    pub fn on_store_time(&mut self, now: Time, store_time: Time) {
        self.deadlines.set_store_time(now, store_time);
    }

    /// Another member has set it.
    pub fn on_epoch_state(&mut self, epoch_state: EpochState) {
        self.claims.adopt(epoch_state, &mut self.lineage);
    }

    pub(super) fn announce_post(&mut self) {
        if let Some(member) = self.member {
            let post = Post { member, deal: self.hand.number(), shards: self.hand.shards() };
            self.links.take_post(self.now, self.lineage.incarnation(), post);
        }
    }

    fn drop_conversation(&mut self, peer: OfficeId) {
        self.conversations.remove(&peer);
        self.stock_memory.book(peer, [0; 2]);
        self.send_memory.book(peer, Default::default(), |_| Time::ZERO);
        self.receive_memory.book(self.now, peer, Default::default());
        self.grant_queue.book(peer, Default::default());
        self.turns.set(peer, [None; 3]);
        self.probes.set(peer, None);
        self.probes.refund(peer);
        self.waiting.remove(peer);
        self.waiting.woken.extend(self.mailroom.leave(peer));
    }
}
