//! How an office starts, and the one way in which it calls a conversation.

use super::Office;
use super::agenda::Agenda;
use super::arrivals::Inbound;
use super::conversations::Conversations;
use super::deadlines::Deadlines;
use super::epoch::Claims;
use super::outbound::Outbound;
use super::probes::{Allowance, Debt};
use super::resuming::Resuming;
use super::status::OfficeCounters;
use super::stock_memory::StockMemory;
use super::tasks::Tasks;
use super::witnesses::Witnesses;
use crate::conversation::{Context, Conversation, Event, Events, Headroom, Keys, LinkHint};
use crate::health::HealthReports;
use crate::ids::short_hash;
use crate::jamming::JammerWatch;
use crate::link_manager::{LinkConfig, LinkManager};
use crate::mailbox::Mailroom;
use crate::order::{Lineage, Past};
use crate::store::{Command, EpochState, Era, Start, Stored, inbox_disk_for};
use crate::wire::{Frame, StartRank, forward_header};
use crate::{Incarnation, MessageId, OfficeConfig, OfficeName, OwnedShards, StartError, Task, Time, Warning};
use splitmesh_flow::Planner;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{Identity, OfficeId, Roster};
use std::cell::OnceCell;

impl Office {
    /// Its first task is [`Command::Start`], which the driver must apply before any `Accept`. `salt` must be
    /// random and secret.
    pub fn new(
        identity: &Identity,
        roster: Roster,
        config: OfficeConfig,
        (incarnation, salt): (Incarnation, u64),
        stored: Stored,
        now: Time,
    ) -> Result<Self, StartError> {
        let key = short_hash(&identity.public().0);
        let living = Start::after(&stored.header, incarnation, key, Some(salt));
        let mut office = Self::empty(identity, roster, config, living, incarnation.0, &stored, now)?;
        office.events.apply(Command::Start { key, salt: Some(salt) });
        office.handle_events(office.id());
        office.restore(stored);
        Ok(office)
    }

    /// One member of an office, whose store has been through [`Command::Start`] for the `living` incarnation. It holds
    /// no conversation before [`Self::take_hand`]. `seed` must differ for every process.
    pub fn new_member(
        identity: &Identity,
        roster: Roster,
        config: OfficeConfig,
        (living, member, seed): (Start, u16, u64),
        stored: &Stored,
        now: Time,
    ) -> Result<Self, StartError> {
        let office = Self::empty(identity, roster, config, living, seed, stored, now)?;
        let mut office = Self { member: Some(member), owned: OwnedShards::default(), ..office };
        office.links.on_start_stored(now);
        office.announce_assignment();
        Ok(office)
    }

    fn empty(
        identity: &Identity,
        roster: Roster,
        config: OfficeConfig,
        living: Start,
        seed: u64,
        stored: &Stored,
        now: Time,
    ) -> Result<Self, StartError> {
        // A revoked office still starts, so that it can say so.
        let own = roster.office_ever_with(identity.public());
        let (id, _) = own.ok_or(StartError::NotEnrolled("an office"))?;
        let (tuning, mut rng) = (config.tuning.clone(), fastrand::Rng::with_seed(seed));
        let rules = roster.rules().clone();
        let OfficeConfig { links, uplink_kbit_s, downlink_kbit_s, memory_bytes, .. } = config;
        let link_config = LinkConfig { links, uplink_kbit_s, downlink_kbit_s };
        let sending = memory_bytes / 100 * tuning.office.sending_percent;
        let stock = tuning.office.stock_percent.map(|percent| memory_bytes / 100 * percent);
        let has_predecessor = stored.header.start.is_some() || stored.header.epoch_state == EpochState::New;
        let mut office = Self {
            member: None,
            owned: OwnedShards::all(),
            identity: identity.clone(),
            memory_bytes,
            now,
            is_in_burst: false,
            links: LinkManager::new(now, id, identity, roster, link_config, tuning.clone(), rng.u64(..)),
            lineage: Lineage::new(id, stored, living),
            claims: Claims::new(now, stored, living.era.epoch, rng.u64(..)),
            card: Default::default(),
            health: HealthReports::new(identity, id, seed),
            dispatches: Default::default(),
            watch: JammerWatch::new(seed),
            findings: Default::default(),
            mailroom: Mailroom::new(identity, &config, stored.sealing_keys.clone()),
            key_upkeep: Default::default(),
            lost_receipts: Default::default(),
            deadlines: Deadlines::new(&stored.header, stored.has_uncounted_sleep),
            conversations: Conversations::new(now, rng),
            agenda: Agenda::default(),
            inbound: Inbound::new(
                memory_bytes - sending - stock.iter().sum::<usize>(),
                has_predecessor,
                &tuning.office,
            ),
            outbound: Outbound::new(now, sending),
            resuming: Resuming::default(),
            stock_memory: StockMemory::new(if config.key_ahead { stock } else { [0; 2] }),
            is_budget_spent: false,
            excess: Default::default(),
            witnesses: Witnesses::new(&stored.header),
            is_stopping: false,
            planner: Planner::default(),
            events: Events::default(),
            tasks: Tasks::default(),
            untold_peers: Default::default(),
            rules,
            can_plan: OnceCell::new(),
            counters: OfficeCounters::default(),
            tuning,
        };
        office.lineage.read_former_keys(office.links.roster());
        let (Start { number, incarnation, era: Era { epoch, .. }, .. }, header) = (living, stored.header);
        let (received, accepted) = ((epoch, header.received), Some((epoch, header.accepted)));
        let rank = StartRank {
            epoch,
            number,
            received,
            accepted,
            incarnation: Some(incarnation),
            keyings: Some(living.keyings),
        };
        office.links.set_start(rank, Past::new(&office.lineage, stored), has_predecessor);
        office.inbound.review(now, &office.links, &office.tuning.office);
        if stored.header.epoch_state == EpochState::New {
            office.links.warn(Warning::StoreReplaced);
        }
        Ok(office)
    }

    pub(super) fn restore(&mut self, mut stored: Stored) {
        self.lineage.note_old_streams(&stored);
        stored.date_waits();
        stored.contacts.into_iter().for_each(|(peer, contact)| self.wake(peer, |it, _| it.restore_contact(contact)));
        stored.outbox.into_iter().for_each(|(id, rows)| self.wake(id.peer, |it, _| it.restore_queue(id, rows)));
        stored.cursors.sort_by_key(|(_, cursor)| cursor.rank);
        self.note_lost_receipts(&stored.cursors);
        for (id, cursor) in stored.cursors {
            let inbox = stored.inbox.remove(&id).unwrap_or_default();
            self.wake(id.peer, |it, _| it.restore_cursor(id, cursor, inbox));
        }
        stored.reply_keys.into_iter().for_each(|(peer, key)| self.wake(peer, |it, _| it.restore_reply_key(key)));
        stored.watermarks.into_iter().for_each(|(peer, mark)| self.wake(peer, |it, _| it.restore_watermark(mark)));
    }

    pub fn id(&self) -> OfficeId {
        self.lineage.office
    }

    pub fn roster(&self) -> &Roster {
        self.links.roster()
    }

    pub(super) fn probe_allowance(&self) -> Allowance {
        Allowance::of(self.links.uplink().kbit_s(), &self.tuning.office)
    }

    fn room_for(&self, peer: OfficeId) -> Headroom {
        let ((to_send, to_read_ahead), allowance) = (self.outbound.memory().room_for(peer), self.probe_allowance());
        let [for_own_stock, for_their_stock] = self.stock_memory.free();
        Headroom {
            for_own_stock,
            for_their_stock,
            to_send,
            to_read_ahead,
            recipients: self.outbound.memory().peers(),
            most_for_shares: self.memory_bytes / 8 * 5,
            receiving: self.inbound.room_for(peer, &self.tuning.office),
            disk_is_behind: self.inbound.memory().is_disk_behind(),
            inbox: self.inbound.inbox_room(),
            idle_files_give_way: self.agenda.wants_idle_room_of(peer),
            is_budget_spent: self.is_budget_spent,
            // Mail that is delivered under an offer with no epoch could never be proved earlier than a later store's.
            may_send: !self.deadlines.is_catching_up()
                && self.links.rules_are_confirmed(self.now)
                && (self.lineage.highest_epoch.is_some() || is_planted(Bug::RulesNeedNoWitness)),
            may_seal: self.mailroom.may_seal(peer),
            awaits_parcel_from: self.mailroom.deposits.has_one_from(peer),
            awaits_parcel_for: self.mailroom.deposits.has_one_for(peer),
            mailbox_is_behind: self.mailbox_is_behind(peer),
            past_limit: self.excess.accounts,
            stamped_up_to: self.deadlines.stamps.stamped_up_to(),
            is_stopping: self.is_stopping,
            is_fetching: self.mailroom.is_fetching(self.now),
            may_probe: self.outbound.probes().may_probe(self.now, peer, allowance),
            // On a disk that is short, the key of mail for an absent peer could take the room that its parcel needs.
            may_speculate: self.outbound.probes().may_speculate(self.now, allowance) && self.inbound.inbox_room() > 0,
        }
    }

    /// Calls the conversation with `peer`, and carries out what it emits.
    pub(super) fn call<T>(&mut self, peer: OfficeId, action: impl FnOnce(&mut Conversation, &mut Context) -> T) -> T {
        let (room, roster) = (self.room_for(peer), self.links.roster());
        let conversation = self.conversations.get_or_begin(peer, |seed| {
            let keys = Keys::agree(&self.identity, roster, self.lineage.office, peer);
            let (epoch, term) = (roster.epoch(peer).map(|epoch| epoch.number), self.owned.term_of(peer));
            Conversation::new(self.now, keys, epoch, term.unwrap_or_default(), &self.tuning, seed)
        });
        let Self { now, links, lineage, tuning, tasks, planner, events, watch, .. } = self;
        let mut cx = Context {
            now: *now,
            peer,
            links,
            lineage,
            tuning: &tuning.office,
            room,
            durable: tasks.durable(),
            planner,
            events,
            samples: &mut watch.samples,
        };
        let result = action(conversation, &mut cx);
        self.handle_events(peer);
        result
    }

    /// The same, and what it now holds is booked.
    pub(super) fn call_and_book<T>(
        &mut self,
        peer: OfficeId,
        action: impl FnOnce(&mut Conversation, &mut Context) -> T,
    ) -> T {
        let (result, (memory, arriving, downlink), stock) =
            self.call(peer, |it, cx| (action(it, cx), it.usage(cx), it.stock_bytes()));
        self.stock_memory.book(peer, stock);
        self.outbound.book(self.now, peer, memory, self.links.uplink().kbit_s(), &self.tuning.office);
        self.inbound.book(self.now, peer, arriving, downlink);
        result
    }

    /// The same, and it is stepped at the next `advance`.
    pub(super) fn wake<T>(&mut self, peer: OfficeId, action: impl FnOnce(&mut Conversation, &mut Context) -> T) -> T {
        self.agenda.wake(peer);
        self.call_and_book(peer, action)
    }

    pub(super) fn handle_events(&mut self, peer: OfficeId) {
        let mut events = std::mem::take(&mut self.events.queue);
        events.drain(..).for_each(|event| self.handle(peer, event));
        // Handling one can add another.
        std::mem::swap(&mut self.events.queue, &mut events);
        events.into_iter().for_each(|event| self.handle(peer, event));
    }

    fn handle(&mut self, peer: OfficeId, event: Event) {
        let now = self.now;
        match event {
            Event::Task(task) => self.hand_out(task),
            Event::Control(lanes, body) => {
                for lane in lanes {
                    let mut frame = forward_header(peer, lane.second, body.len());
                    frame.extend_from_slice(&body);
                    let len = frame.len() as u64;
                    if self.links.send(now, lane.first, peer, frame) > 0 {
                        self.counters.sent_bytes.control += len;
                    }
                }
            }
            Event::AskServing(relays) => {
                let frame = Frame::AskServing(peer).encode();
                for relay in relays {
                    let cost = self.links.send(now, relay, peer, frame.clone());
                    self.counters.sent_bytes.control += if cost > 0 { frame.len() as u64 } else { 0 };
                    self.handle(peer, Event::Probed(cost));
                }
            }
            Event::Warn(warning) => self.links.warn(warning),
            Event::WarnSparingly(warning) => self.links.warn_sparingly(now, warning),
            Event::Probed(asks) => self.outbound.on_probed(now, peer, Debt { asks, shares: 0 }, self.probe_allowance()),
            Event::Speculated(shares) => {
                self.outbound.on_probed(now, peer, Debt { asks: 0, shares }, self.probe_allowance())
            }
            Event::Challenged => self.inbound.on_challenge(now, &self.tuning.office),
            Event::HoldsNoNotes { held_keys, echoed } => self.on_no_notes(peer, held_keys, echoed),
            Event::AwaitsNoParcel => self.on_no_parcel_awaited(peer),
            Event::DepositsFor(addressees) => self.mailroom.deposits.set(peer, addressees),
            Event::Answered => self.outbound.on_answered(peer),
            Event::StoreIsBehind(latest) => {
                let last = MessageId { from: self.id(), to: peer, incarnation: latest.incarnation, seq: latest.seq };
                self.links.warn(Warning::OutboxLost { to: OfficeName::of(self.roster(), peer), last });
                self.claims.on_unknown_incarnation(latest, &mut self.lineage, &mut self.events);
            }
            Event::Buffered(bytes) => self.inbound.on_buffered(peer, bytes),
            Event::Delivered(work) => self.inbound.on_work_delivered(self.tasks.issued(), work),
            Event::Excess(back, bytes, excess) => self.links.note_excess(now, peer, back, bytes, excess),
            Event::Log(edit) => self.resuming.edit(edit),
            Event::AwaitsStamp => self.deadlines.stamps.hurry(),
            Event::Trouble(frames) => self.links.charge_for_peer(now, frames),
            Event::Repaired => self.counters.repairs += 1,
            Event::Evicted => self.counters.evictions += 1,
            Event::Links(LinkHint::Suspect(slots)) => {
                self.watch.doubt(now, self.links.roster(), slots.iter().copied());
                self.links.probe(now, slots);
            }
            Event::Links(LinkHint::Sweep) => self.links.sweep(now),
            Event::Links(LinkHint::Compare(report)) => self.links.compare(now, peer, &report),
            Event::Links(LinkHint::Need(slots)) => self.links.demand(now, peer, slots),
            Event::Links(LinkHint::PeerNeeds(slots)) => self.links.request(now, peer, slots),
            Event::Links(LinkHint::NeedMore) => self.links.be_eager(now),
            Event::Links(LinkHint::RecheckTime) => self.links.recheck_time(now),
        }
    }

    fn hand_out(&mut self, task: Task) {
        let number = self.tasks.issued() + 1;
        match &task {
            Task::Apply(Command::Deliver { content, .. }) => {
                self.inbound.on_delivery(number, inbox_disk_for(content.body.len()));
                self.counters.messages_received += u64::from(content.envelope.piece.is_none_or(|it| it.is_last()));
            }
            Task::Apply(Command::Refill { content, .. }) => {
                self.inbound.on_delivery(number, inbox_disk_for(content.body.len()));
            }
            Task::Apply(command @ (Command::TakeParcel { .. } | Command::PassParcel { .. })) => {
                self.inbound.on_parcel(number, command.content_len())
            }
            _ => {}
        }
        self.tasks.push(task);
    }
}
