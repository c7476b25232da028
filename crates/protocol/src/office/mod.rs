//! An office: routes each input to its conversation, and shares time, memory and the uplink between them.

mod budget;
mod contact;
pub(crate) mod driver;
mod inbound;
mod input;
pub(crate) mod job;
mod keys;
mod lateness;
mod lineage;
mod outbound;
mod peer;
mod pipe;
mod routes;
mod shared;
mod slim;
pub(crate) mod status;
mod view;

use crate::link_manager::{LinkConfig, LinkManager};
use crate::wire::Uptime;
use crate::{RunId, StartError, Time};
use budget::Budget;
use driver::{OfficeConfig, Reason, RecordKey, Stored};
use inbound::Buffers;
use keys::Keys;
use lineage::Lineage;
use peer::Peer;
use rustc_hash::FxHashMap;
use shared::{ALLOWANCE, Shared};
use splitmesh_flow::{Planner, Request, Rules};
use splitmesh_roster::{Identity, OfficeId, Roster};
use std::cell::OnceCell;
use std::collections::{BTreeSet, VecDeque};

/// Bytes sent in one turn, after which the driver gets to write them and to read.
const TURN_BYTES: usize = 4 << 20;
/// Grants add up to no more than the downlink carries in this time, so that many senders cannot bury it.
const GRANT_SECONDS: usize = 6;

/// Looking for senders to evict walks them all.
const EVICTION_PAUSE: Time = Time::from_millis(100);
const SLIMMING_PAUSE: Time = Time::from_secs(60);

pub struct Office {
    identity: Identity,
    shared: Shared,
    peers: FxHashMap<OfficeId, Box<Peer>>,
    /// Peers with something new to act on.
    stirred: BTreeSet<OfficeId>,
    timers: BTreeSet<(Time, OfficeId)>,
    /// Peers with shares to send, most urgent first.
    uplink_queue: BTreeSet<(Time, OfficeId)>,
    awaiting_disk: BTreeSet<OfficeId>,
    awaiting_plan: BTreeSet<OfficeId>,
    /// What the ledgers in flight were checked against.
    rules: Rules,
    /// Worked out when a client asks, and forgotten when the links change.
    can_plan: OnceCell<bool>,
    now: Time,
    next_slimming: Time,
}

impl Office {
    pub fn new(
        identity: &Identity,
        roster: Roster,
        config: OfficeConfig,
        run: RunId,
        uptime: Uptime,
        mut stored: Stored,
        now: Time,
    ) -> Result<Self, StartError> {
        // A revoked office still starts, so that it can say so.
        let Some((id, _)) = roster.offices().find(|(_, office)| office.key == identity.public()) else {
            return Err(StartError::NotEnrolled("an office"));
        };
        let lineage = Lineage::take_from(&mut stored, run, uptime).ok_or(StartError::BadRecord(id))?;
        let mut rng = fastrand::Rng::with_seed(run.0);
        let percent = |part: usize| config.memory_bytes / 100 * part;
        let downlink_bytes = config.downlink_kbit_s.map_or(usize::MAX, |rate| rate as usize * 125 * GRANT_SECONDS);
        let rules = roster.rules().clone();
        let shared = Shared {
            id,
            run,
            lineage,
            links: LinkManager::new(
                now,
                id,
                identity,
                roster,
                LinkConfig {
                    links: config.links,
                    uplink_kbit_s: config.uplink_kbit_s,
                    downlink_kbit_s: config.downlink_kbit_s,
                },
                Default::default(),
                rng.u64(..),
            ),
            planner: Planner::default(),
            sending: Budget::new(percent(7), percent(24)),
            // Slow senders hold a grant for seconds, so this sets how fast a hub can take in large messages.
            grants: Budget::new(percent(4).min(downlink_bytes / 4), percent(50).min(downlink_bytes)),
            buffers: Buffers::new(percent(15)),
            own_need: Default::default(),
            lateness: Default::default(),
            config,
            deadlines: BTreeSet::new(),
            tasks: VecDeque::new(),
            writes_issued: 0,
            writes_durable: 0,
            tickets: 0,
            counters: Default::default(),
            rng,
        };
        let mut office = Self {
            identity: identity.clone(),
            shared,
            peers: FxHashMap::default(),
            stirred: BTreeSet::new(),
            timers: BTreeSet::new(),
            uplink_queue: BTreeSet::new(),
            awaiting_disk: BTreeSet::new(),
            awaiting_plan: BTreeSet::new(),
            rules,
            can_plan: OnceCell::new(),
            now,
            next_slimming: now,
        };
        office.shared.write(office.shared.lineage.record());
        office.restore(now, stored)?;
        Ok(office)
    }

    fn restore(&mut self, now: Time, stored: Stored) -> Result<(), StartError> {
        for (RecordKey { peer: id, run }, record) in stored.records {
            let (peer, _) = self.stir(id);
            peer.acquainted = true;
            match run {
                Some(run) => peer.inbound.restore(run, &record),
                None => peer.outbound.restore(&record),
            }
            .ok_or(StartError::BadRecord(id))?;
        }
        for (id, bytes) in stored.inbox {
            self.stir(id.from).0.inbound.restore_uncollected(id, bytes).ok_or(StartError::BadRecord(id.from))?;
        }
        for outgoing in stored.outbox {
            self.on_accepted(now, outgoing, None);
        }
        self.review_keys();
        Ok(())
    }

    pub fn id(&self) -> OfficeId {
        self.shared.id
    }

    pub fn roster(&self) -> &Roster {
        self.shared.links.roster()
    }

    /// The conversation with `id`, with its keys if the roster gives any.
    fn peer(&mut self, id: OfficeId) -> (&mut Peer, &mut Shared) {
        let new = || {
            Box::new(Peer::with_keys(
                id,
                Keys::agree(&self.identity, &self.shared, id),
                self.shared.links.uplink().kbit_s(),
            ))
        };
        (self.peers.entry(id).or_insert_with(new), &mut self.shared)
    }

    /// The same, and it is stepped at the next `advance`.
    fn stir(&mut self, id: OfficeId) -> (&mut Peer, &mut Shared) {
        self.stirred.insert(id);
        self.peer(id)
    }

    fn on_roster_changed(&mut self) {
        if self.rules != *self.roster().rules() {
            self.rules = self.roster().rules().clone();
            self.peers.values_mut().for_each(|peer| peer.outbound.ground(&mut self.shared));
        }
        self.review_keys();
        self.stirred.extend(self.peers.iter().filter(|(_, peer)| peer.outbound.has_work()).map(|(id, _)| *id));
        self.can_plan.take();
    }

    fn review_keys(&mut self) {
        for (&id, peer) in &mut self.peers {
            let key = self.shared.links.roster().office(id).filter(|office| !office.revoked).map(|office| office.key);
            if key != peer.keys.as_ref().map(|keys| keys.theirs) {
                peer.forget_keys(&mut self.shared);
                peer.keys = Keys::agree(&self.identity, &self.shared, id);
                self.stirred.insert(id);
            }
            if key.is_none() {
                peer.outbound.on_revoked(&mut self.shared);
            }
        }
    }

    /// A hub's links come and go all the time under load, so only the peers that wait for a plan are stepped.
    fn on_links_changed(&mut self) {
        self.stirred.append(&mut self.awaiting_plan);
        self.can_plan.take();
    }

    fn apply_link_changes(&mut self, now: Time) {
        let changes = self.shared.links.take_changes();
        if changes.roster {
            self.on_roster_changed();
        }
        if changes.links {
            self.on_links_changed();
        }
        if changes.back_online || changes.lost_links {
            for (id, peer) in &mut self.peers {
                if changes.back_online {
                    peer.greet()
                } else {
                    peer.report_loss(now)
                }
                self.stirred.insert(*id);
            }
        }
    }

    /// It needs no timer of its own, since pings wake the office every few seconds.
    fn slim_peers(&mut self, now: Time) {
        if now >= self.next_slimming {
            self.next_slimming = now + SLIMMING_PAUSE;
            self.peers.values_mut().for_each(|peer| peer.slim(now));
        }
    }

    fn expire_deadlines(&mut self, now: Time) -> Time {
        while let Some(&(deadline, id)) = self.shared.deadlines.first() {
            if deadline > now {
                return deadline;
            }
            self.shared.deadlines.pop_first();
            let (peer, shared) = self.stir(id.to);
            peer.outbound.withdraw(shared, id, Reason::Deadline);
        }
        Time::MAX
    }

    fn step_peers(&mut self, now: Time) {
        self.shared.fit_grants();
        self.stirred.extend(self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, id)| *id));
        while let Some(id) = (self.stirred.pop_first())
            .or_else(|| self.shared.sending.call_next())
            .or_else(|| self.shared.grants.call_next())
        {
            self.step_peer(now, id);
        }
    }

    fn step_peer(&mut self, now: Time, id: OfficeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let mut wake_at = peer.step(now, &mut self.shared);
        let mut urgency = peer.outbound.urgency();
        if urgency.is_some() && peer.outbound.downlink.is_full(now) {
            (urgency, wake_at) = (None, wake_at.min(peer.outbound.downlink.refill_at()));
        }
        let timer = (wake_at < Time::MAX).then_some(wake_at);
        requeue(&mut self.timers, id, &mut peer.wake_at, timer);
        requeue(&mut self.uplink_queue, id, &mut peer.queued_as, urgency);
        if peer.awaits_disk(&self.shared) {
            self.awaiting_disk.insert(id);
        }
        if peer.outbound.awaits_plan() {
            self.awaiting_plan.insert(id);
        }
    }

    /// Returns when there will be more to send.
    fn fill_uplink(&mut self, now: Time) -> Time {
        let mut left = TURN_BYTES;
        while let Some(&(_, id)) = self.uplink_queue.first() {
            if self.shared.links.uplink().is_full(now) {
                return self.shared.links.uplink().refill_at();
            }
            if left == 0 {
                return now;
            }
            let (peer, shared) = self.peer(id);
            left = left.saturating_sub(peer.send_shares(now, shared, left).max(1));
            self.step_peer(now, id);
        }
        Time::MAX
    }

    /// Takes from the senders that hold the most without a grant. It spares those under way, short of an emergency.
    fn evict(&mut self, now: Time) {
        let room = self.shared.room_for_ungranted();
        let is_over_budget = self.shared.memory_used() > self.shared.config.memory_bytes;
        let is_emergency = is_over_budget && self.shared.buffers.ungranted > room + room / 4 + ALLOWANCE;
        if now < self.shared.buffers.next_eviction && !is_emergency {
            return;
        }
        let evictable = self.peers.iter().filter(|(_, peer)| is_emergency || peer.inbound.is_evictable(now));
        let mut holders: Vec<(usize, OfficeId)> = evictable.map(|(id, peer)| (peer.inbound.ungranted(), *id)).collect();
        holders.retain(|(held, _)| *held > 0);
        holders.sort_unstable();
        let target = room / 8 * 7;
        while let Some((held, id)) = holders.pop().filter(|_| self.shared.buffers.ungranted > target) {
            let (peer, shared) = self.stir(id);
            peer.inbound.evict(shared, held.saturating_sub(shared.buffers.ungranted - target));
            // It looked honest, so there are too many senders rather than one bad one.
            if held <= 2 * ALLOWANCE {
                shared.buffers.note_crowding(now);
            }
        }
        if self.shared.buffers.ungranted > target {
            self.shared.buffers.next_eviction = now + EVICTION_PAUSE;
        }
    }

    /// Why this office could not send even to one with the same links.
    fn why_no_plan(&self) -> Option<String> {
        let (ends, rules) = (self.shared.links.ends(), self.roster().rules());
        let request = Request { rules, sender: ends, recipient: ends, payload_len: 4096, kbit_s: None, seed: 0 };
        Planner::default().plan(&request).err().map(|no_plan| no_plan.to_string())
    }
}

/// Moves a peer's entry from `place` to `new`.
fn requeue(queue: &mut BTreeSet<(Time, OfficeId)>, id: OfficeId, place: &mut Option<Time>, new: Option<Time>) {
    if *place != new {
        if let Some(old) = std::mem::replace(place, new) {
            queue.remove(&(old, id));
        }
        queue.extend(new.map(|new| (new, id)));
    }
}
