//! What the driver tells an office: about its links, its store and its clients.

use super::Office;
use super::driver::{Activity, Content, Corrupt, Keying, Outgoing, Reason, Task};
use super::job::{Done, Output};
use crate::link_manager::Delivery;
use crate::wire::Body;
use crate::{LinkAction, LinkId, Machine, MessageId, Notice, Time};
use splitmesh_flow::Lane;
use splitmesh_roster::{Applied, OfficeId, PublicKey, Update};

impl Office {
    /// The message is durable. `content` saves reading it back if it can go at once.
    pub fn on_accepted(&mut self, now: Time, outgoing: Outgoing, content: Option<Content>) {
        let (peer, shared) = self.stir(outgoing.id.to);
        peer.outbound.add(now, shared, outgoing, content);
    }

    /// The message is durably out of the inbox.
    pub fn on_collected(&mut self, now: Time, id: MessageId, bytes: u32) {
        self.stir(id.from).0.inbound.on_collected(now, id, bytes);
    }

    /// The outcome is in the store once [`Self::writes_issued`] writes are durable.
    pub fn cancel(&mut self, _now: Time, id: MessageId) {
        if id.from == self.id() && self.peers.contains_key(&id.to) {
            let (peer, shared) = self.stir(id.to);
            peer.outbound.withdraw(shared, id, Reason::Cancelled);
        }
    }

    pub fn poll_task(&mut self) -> Option<Task> {
        self.shared.tasks.pop_front()
    }

    pub fn writes_issued(&self) -> u64 {
        self.shared.writes_issued
    }

    pub fn on_durable(&mut self, _now: Time, writes: u64) {
        self.shared.writes_durable = writes;
        self.shared.buffers.on_durable(writes);
        self.stirred.append(&mut self.awaiting_disk);
    }

    pub fn on_loaded(&mut self, _now: Time, id: MessageId, loaded: Result<(Content, Option<Keying>), Corrupt>) {
        let (peer, shared) = self.stir(id.to);
        peer.outbound.on_loaded(shared, id, loaded);
    }

    pub fn on_done(&mut self, now: Time, Done { ticket, output }: Done) {
        match output {
            Output::Split(split) => {
                let (peer, shared) = self.stir(ticket.id.to);
                peer.outbound.on_split(now, shared, ticket, split);
            }
            Output::Join(content) => {
                let (peer, shared) = self.stir(ticket.id.from);
                peer.inbound.on_joined(now, shared, ticket, content.ok());
            }
        }
    }

    pub fn is_standing_down(&self) -> bool {
        self.shared.links.is_standing_down()
    }

    /// The live view of a pending message.
    pub fn activity(&self, id: MessageId) -> Activity {
        let activity =
            self.peers.get(&id.to).map_or(Activity::Waiting(Reason::Queued), |peer| peer.activity(self.now, id));
        let can_plan = || *self.can_plan.get_or_init(|| self.why_no_plan().is_none());
        match activity {
            Activity::Waiting(Reason::Queued | Reason::RecipientUnreachable) if !can_plan() => {
                Activity::Waiting(Reason::NoSafePlan)
            }
            activity => activity,
        }
    }

    /// Applies a roster update, and hands it to relays.
    pub fn submit_update(&mut self, now: Time, update: &Update) -> Result<Applied, splitmesh_roster::Error> {
        let applied = self.shared.links.submit_update(now, update);
        self.apply_link_changes(now);
        applied
    }

    fn on_body(&mut self, now: Time, from: OfficeId, back: Lane, bytes: &[u8]) {
        self.shared.counters.received_frames += 1;
        let is_enrolled = self.peers.contains_key(&from) || self.roster().office(from).is_some();
        let body = Body::parse(bytes).ok().filter(|_| is_enrolled);
        let Some(body) = body else { return self.count_bad_frame(now, from, back, bytes.len()) };
        let (peer, shared) = self.peer(from);
        if matches!(&body, Body::Share(header, _) if !peer.inbound.wants(header)) {
            return;
        }
        if !peer.keys.as_ref().is_some_and(|keys| Body::is_tagged_by(bytes, keys.receiving())) {
            return self.count_bad_frame(now, from, back, bytes.len());
        }
        shared.links.note_good_tag(now, from);
        let stirs = match body {
            Body::Share(header, data) => peer.inbound.on_share(now, shared, &header, data),
            Body::Talk(talk) => {
                peer.on_talk(now, shared, *talk, back);
                true
            }
        };
        self.stirred.extend(stirs.then_some(from));
        if self.shared.buffers.ungranted > self.shared.room_for_ungranted() {
            self.evict(now);
        }
    }

    fn count_bad_frame(&mut self, now: Time, from: OfficeId, back: Lane, len: usize) {
        self.shared.counters.dropped_frames += 1;
        self.shared.links.note_bad_tag(now, from, back, len);
    }
}

impl Machine for Office {
    fn on_incoming(&mut self, _now: Time) -> Option<LinkId> {
        None
    }

    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        self.shared.links.on_connected(now, link, key);
    }

    fn on_old_protocol(&mut self, now: Time, key: PublicKey) {
        self.shared.links.on_old_protocol(now, key);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        if let Some(Delivery { from, back, body }) = self.shared.links.on_frame(now, link, frame) {
            self.on_body(now, from, back, body);
        }
        self.apply_link_changes(now);
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.shared.links.on_closed(now, link);
    }

    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        self.shared.links.on_pressure(now, link, blocked);
    }

    fn advance(&mut self, now: Time) -> Time {
        self.now = now;
        self.shared.links.advance(now);
        self.apply_link_changes(now);
        let deadline = self.expire_deadlines(now);
        self.slim_peers(now);
        self.step_peers(now);
        let uplink_due = self.fill_uplink(now);
        let timer = self.timers.first().map_or(Time::MAX, |(at, _)| *at);
        self.shared.links.advance(now).min(deadline).min(uplink_due).min(timer).max(now)
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        self.shared.links.poll_link()
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        self.shared.links.poll_notice()
    }
}
