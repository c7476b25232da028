//! An office as one of several members: it holds the conversations that the shard map gives it, and no others.

use super::Office;
use crate::store::{EpochState, Stored};
use crate::wire::Assignment;
use crate::{Fellows, OwnedShards, Time};
use splitmesh_roster::OfficeId;

impl Office {
    /// Call at the shard map's place among the store's changes, with what the store held there. That need cover only the
    /// shards that it gains, and the header.
    pub fn take_shards(&mut self, now: Time, owned: OwnedShards, mut stored: Stored) {
        self.now = now;
        let before = std::mem::replace(&mut self.owned, owned.clone());
        let has_moved = |peer: OfficeId| before.term_of(peer) != owned.term_of(peer);
        let moved = self.conversations.peers_where(|peer, _| has_moved(peer));
        moved.into_iter().for_each(|peer| self.drop_conversation(peer));
        if before.is_empty() {
            // What it issued before it lost its last hand may never be applied, and nothing rests on it any more.
            self.on_durable(now, self.tasks.issued());
        }
        self.announce_assignment();
        self.mailroom.adopt_keys(&self.identity, std::mem::take(&mut stored.sealing_keys));
        self.deadlines.look_again(&stored.header);
        self.claims.on_stored_start(stored.header.start, &mut self.lineage);
        self.lineage.replays.on_stored(stored.replays_until);
        self.claims.adopt(stored.header.epoch_state, &mut self.lineage);

        for carrier in self.conversations.peers_where(|_, it| it.awaits_parcel_word()) {
            self.wake(carrier, |it, cx| it.stop_awaiting_parcel_word(cx));
        }
        stored.retain(|peer| has_moved(peer) && owned.holds(peer));
        self.restore(stored);
        // What they had under way went to the last owner, and they would only find that out by a timeout.
        for peer in self.conversations.peers_where(|peer, _| has_moved(peer)) {
            self.wake(peer, |it, _| it.on_back_online());
        }
    }

    /// Whether it has the links to carry its part of the mail.
    pub fn is_ready(&self) -> bool {
        self.links.is_settled() && self.can_plan()
    }

    /// Its clock has gained on the other members'. Its network time then has too, and would end their mail's deadlines early.
    pub fn on_clock_gain(&mut self, now: Time) {
        self.links.forget_time(now);
        self.links.recheck_time(now);
    }

    /// Whether it is the anchor, and a quorum has shown its roster to it or to a member that it has read from.
    pub fn is_on_duty(&self) -> bool {
        self.links.is_on_duty()
    }

    /// A member vouches as the anchor only while this is called every second or so.
    pub fn on_fellows(&mut self, fellows: Fellows) {
        self.links.on_fellows(fellows);
    }

    /// Another member has set it.
    pub fn on_epoch_state(&mut self, epoch_state: EpochState) {
        self.claims.adopt(epoch_state, &mut self.lineage);
    }

    pub(super) fn announce_assignment(&mut self) {
        if let Some(member) = self.member {
            let assignment = Assignment { member, map_version: self.owned.number(), shards: self.owned.shards() };
            self.links.set_assignment(self.now, self.lineage.incarnation(), assignment);
        }
    }

    fn drop_conversation(&mut self, peer: OfficeId) {
        self.call(peer, |it, cx| it.hand_receipts_on(cx));
        self.conversations.remove(peer);
        self.stock_memory.book(peer, [0; 2]);
        self.inbound.book(self.now, peer, Default::default(), Default::default());
        self.outbound.remove(peer);
        self.agenda.remove(peer);
        self.agenda.wake_all(self.mailroom.leave(peer));
    }
}
