//! One turn of an office: steps the conversations that are due, hands out memory, and fills the uplink.

use super::state::Office;
use crate::Time;
use crate::conversation::Keys;
use crate::wire::TagChecker;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::STRIPE_LEN;

impl Office {
    /// Returns when to be called again.
    pub(super) fn take_turn(&mut self) -> Time {
        let now = self.now;
        self.links.advance(now);
        self.apply_link_changes();
        let signer = self.owned.keeper_since().map(|_| &self.identity);
        let was_current = self.lineage.is_current;
        self.claims.advance(now, signer, &mut self.links, &mut self.lineage, &mut self.events);
        if !was_current {
            self.lineage.store = self.claims.store(&self.identity);
            self.waiting.woken.extend(self.conversations.keys().filter(|_| self.lineage.is_current));
        }
        self.keep_profile_true();
        let deadline = if self.owned.is_empty() {
            Time::MAX
        } else {
            self.deadlines.advance(now, &self.links, &mut self.events, &self.tuning.office)
        };
        let deadline =
            deadline.min(self.claims.awaited_until(now, &self.links, &self.tuning.office).unwrap_or(Time::MAX));
        self.handle_events(self.id());
        // It needs no timer of its own, since pings wake the office every few seconds.
        if now >= self.next_trim {
            self.next_trim = now + self.tuning.office.trim_pause;
            self.conversations.values_mut().for_each(|it| it.trim(now, &self.tuning.office));
            self.tag_checker.iter().for_each(TagChecker::forget_all);
            self.receive_memory.trim();
            self.grant_queue.trim();
        }
        let due = self.waiting.timers.iter().take_while(|(at, _)| *at <= now);
        self.waiting.woken.extend(due.map(|(_, peer)| peer));
        self.review_downlink();
        self.step_all();
        let uplink_due = self.fill_uplink();
        let reclaim_due = self.reclaim_send_memory().min(self.relieve_receive_memory());
        let probe_due = self.probes.next(now, self.probe_allowance()).map_or(Time::MAX, |(_, at)| at);
        let timer = self.waiting.timers.first().map_or(Time::MAX, |(at, _)| at);
        let is_done = self.waiting.woken.is_empty() && !self.has_arrivals_to_serve();
        let woken = if is_done { Time::MAX } else { now };
        [self.links.advance(now), deadline, uplink_due, reclaim_due, probe_due, timer, woken]
            .into_iter()
            .fold(Time::MAX, Time::min)
            .max(now)
    }

    pub(super) fn peers(&self) -> Vec<OfficeId> {
        let mut peers: Vec<OfficeId> = self.conversations.keys().copied().collect();
        peers.sort_unstable();
        peers
    }

    pub(super) fn apply_link_changes(&mut self) {
        let changes = self.links.take_changes();
        if changes.roster {
            self.on_roster_changed();
        }
        // A hub's links come and go all the time, so only the conversations that wait for a plan are stepped.
        if changes.links || changes.roster {
            self.waiting.woken.append(&mut self.waiting.for_links);
            self.can_plan.take();
        }
        if changes.rules_confirmed {
            self.waiting.woken.extend(self.conversations.keys());
        }
        // The reserve goes at once for shares whose first relays have died.
        if changes.lanes_closed {
            let sending = self.conversations.iter().filter(|(_, it)| it.has_transfers()).map(|(peer, _)| *peer);
            let mut sending: Vec<OfficeId> = sending.collect();
            sending.sort_unstable();
            sending.into_iter().for_each(|peer| self.wake(peer, |it, cx| it.on_lanes_closed(cx)));
        }
        if changes.back_online {
            self.peers().into_iter().for_each(|peer| self.wake(peer, |it, _| it.on_back_online()));
            self.greet_mailbox();
        } else if changes.lost_links {
            self.peers().into_iter().for_each(|peer| self.wake(peer, |it, cx| it.on_links_lost(cx)));
        }
    }

    fn on_roster_changed(&mut self) {
        if self.rules != *self.roster().rules() {
            self.rules = self.roster().rules().clone();
            self.peers().into_iter().for_each(|peer| self.wake(peer, |it, _| it.on_rules_changed()));
        }
        let affected = self.conversations.iter().filter(|(peer, it)| it.is_affected_by(self.links.roster(), **peer));
        let mut affected: Vec<OfficeId> = affected.map(|(peer, _)| *peer).collect();
        affected.sort_unstable();
        let identity = self.identity.clone();
        for peer in affected {
            self.wake(peer, |it, cx| {
                let (roster, own_id) = (cx.links.roster(), cx.lineage.office);
                it.on_roster_changed(cx, || Keys::agree(&identity, roster, own_id, peer));
            });
        }
    }

    /// Credit is given first, so that an answer that is owed already carries it.
    fn step_all(&mut self) {
        let mut served = None;
        loop {
            self.grant_downlink();
            let probing = || {
                self.probes
                    .next(self.now, self.probe_allowance())
                    .filter(|(_, at)| *at <= self.now)
                    .map(|(peer, _)| peer)
            };
            // Whoever is first in a line and can make no use of its turn must not be offered it without end.
            let in_line = self
                .next_with_room_to_receive()
                .or_else(|| self.send_memory.next_served().or_else(probing).filter(|peer| served != Some(*peer)));
            let Some(peer) = self.waiting.woken.pop_first().or_else(|| in_line.inspect(|peer| served = Some(*peer)))
            else {
                return;
            };
            self.step(peer);
        }
    }

    fn step(&mut self, peer: OfficeId) {
        let needs = self.call_and_book(peer, |it, cx| it.step(cx));
        let waiting = &mut self.waiting;
        waiting.timers.set(peer, needs.wake_at);
        waiting.for_disk.extend(needs.disk.then_some(peer));
        waiting.for_inbox_room.extend(needs.inbox_room.then_some(peer));
        waiting.for_links.extend(needs.links.then_some(peer));
        if needs.idle_uplink {
            waiting.for_idle_uplink.insert(peer);
        } else {
            waiting.for_idle_uplink.remove(&peer);
        }
        self.turns.set(peer, needs.turns);
        self.probes.set(peer, needs.probe);
        self.waiting.woken.extend(self.mailroom.note_turn(peer, needs.sealing));
        if needs.has_parcel {
            self.take_parcels(peer);
        }
    }

    /// Returns when there will be more to send.
    fn fill_uplink(&mut self) -> Time {
        if !self.links.rules_are_confirmed(self.now) {
            return Time::MAX;
        }
        let mut left = self.tuning.office.turn_bytes;
        while let Some((priority, peer, is_contended)) = self.turns.next() {
            if self.links.uplink().is_full(self.now) {
                return self.links.uplink().refill_at();
            }
            if left == 0 {
                return self.now;
            }
            let most = if is_contended { STRIPE_LEN } else { left };
            let mut sent = 1;
            for share in self.call(peer, |it, cx| it.send_shares(cx, priority, most)) {
                let len = share.frame.len() as u64;
                let cost = self.links.send(self.now, share.first, peer, share.frame);
                let bytes = &mut self.counters.sent_bytes;
                *(if share.is_repair { &mut bytes.repair } else { &mut bytes.first_wave }) +=
                    if cost > 0 { len } else { 0 };
                sent += cost;
            }
            self.turns.charge(priority, sent as u64 * self.tuning.office.turn_costs[priority as usize]);
            left = left.saturating_sub(sent);
            self.step(peer);
        }
        self.send_stock()
    }

    /// A frame at a time, and only onto an empty uplink, so that no message waits behind more than one.
    fn send_stock(&mut self) -> Time {
        while let Some(&peer) = self.waiting.for_idle_uplink.first() {
            let uplink = self.links.uplink();
            if uplink.is_full(self.now) {
                return uplink.refill_at();
            }
            if uplink.free_at() > self.now + self.tuning.office.stock_lead {
                return uplink.free_at();
            }
            match self.call(peer, |it, cx| it.send_stock(cx)) {
                Some((first, frame)) => {
                    let len = frame.len() as u64;
                    self.counters.sent_bytes.stock +=
                        if self.links.send(self.now, first, peer, frame) > 0 { len } else { 0 };
                }
                None => {
                    self.step(peer);
                    self.waiting.for_idle_uplink.remove(&peer);
                }
            }
        }
        Time::MAX
    }

    /// While some wait for memory, asks the others to give up what they are not using. Returns when to ask again.
    fn reclaim_send_memory(&mut self) -> Time {
        if !self.send_memory.is_short() {
            return Time::MAX;
        }
        if self.now < self.next_reclaim {
            return self.next_reclaim;
        }
        let used = self.send_memory.used();
        for peer in self.send_memory.holders_to_ask().unwrap_or_default() {
            self.wake(peer, |it, cx| it.shed(cx));
        }
        self.next_reclaim = self.now + self.tuning.office.reclaim_pause;
        if self.send_memory.used() < used || self.send_memory.next_served().is_some() {
            self.now
        } else {
            self.next_reclaim
        }
    }
}
