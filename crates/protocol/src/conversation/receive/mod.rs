//! The recipient's side of a conversation: gathers shares, grants credit, and delivers each stream in order.

mod allowance;
mod dates;
mod grants;
mod intake;
mod logging;
mod mailbox;
mod pace;
mod parcels;
mod partial;
mod room;
mod space;
mod stock;
mod transfers;

pub(crate) use grants::{DownlinkUse, FlowUse};
pub(crate) use intake::Intake;
pub(crate) use parcels::Arrival;
pub(crate) use space::ArrivingUse;

use super::context::{Context, Event, LinkHint};
use crate::job::Output;
use crate::mailbox::Opener;
use crate::order::{Cursors, Due, Place};
use crate::pacer::bytes_in;
use crate::store::{Cursor, Era, Incoming, StoredInbox, Watermark};
use crate::wire::{Ack, Demand, Latest, Offer, Serial, Token, TransferId, Want};
use crate::{Incarnation, MessageId, OfficeTuning, QueueId, Stream, Time, Warning};
use allowance::Allowance;
use dates::DateCheck;
use grants::Grants;
use pace::Pace;
use parcels::Parcels;
pub(crate) use room::FileRoom;
use room::WithoutRoom;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::Priority;
use std::collections::{BTreeMap, BTreeSet};
use stock::HeldStock;
use transfers::Transfers;

/// The newest offer of the sender's living incarnation. Nothing is delivered without one.
struct StandingOffer {
    offer: Offer,
    serial: Serial,
    era: Era,
    parcels: Parcels,
    /// At most one for each of its streams.
    without_room: Vec<WithoutRoom>,
}

#[derive(Default)]
pub(super) struct Receiver {
    pub cursors: Cursors,
    transfers: Transfers,
    /// The names in the share log, each with its transfer. One that was begun twice has two.
    logged: BTreeMap<TransferId, TransferId>,
    asked_after_logged_at: Time,
    /// Most senders need none.
    grants: Option<Box<Grants>>,
    /// What a transfer that is next to be granted lacks of the office's space.
    wanted_space: Option<usize>,
    /// The transfers whose space was taken out of turn.
    out_of_turn: BTreeSet<TransferId>,
    allowance: Option<Box<Allowance>>,
    /// When the sender first showed that it has heard from this incarnation.
    met_at: Option<Time>,
    /// Shares have found no room since the last ack.
    has_refused: bool,
    pace: Pace,
    /// When it was last given a first window before it had sent anything.
    invited_at: Option<Time>,
    /// To the sender and back, by the best lanes.
    round_trip: Time,
    /// The bytes of shares that have come since the last ack.
    unacked: u32,
    stock: HeldStock,
    dates: DateCheck,
    offer: Option<Box<StandingOffer>>,
    /// Shares have found none, and no message has had room since.
    has_no_disk: bool,
    opener: Option<Box<Opener>>,
    /// The last step found a parcel next in its stream.
    pub has_parcel: bool,
    pub ack_at: Option<Time>,
    /// Jammers may have dropped the last ack, so the next takes more lanes than there are jammers.
    pub repeats_grant: bool,
    /// Shares wait for an offer, which the sender is then asked for.
    pub ask_at: Option<Time>,
}

impl Receiver {
    /// Call in order of rank.
    pub fn restore(&mut self, id: QueueId, cursor: Cursor, inbox: StoredInbox) {
        self.cursors.restore(id, cursor, inbox);
    }

    pub fn restore_watermark(&mut self, watermark: Watermark) {
        self.cursors.restore_watermark(watermark);
    }

    pub fn last_mail(&self) -> Option<Latest> {
        self.cursors.last_mail()
    }

    pub fn last_received(&self) -> Option<Latest> {
        self.cursors.last_received()
    }

    /// No ack may be sent before this command is durable.
    pub fn last_command(&self) -> u64 {
        self.cursors.last_command
    }

    pub fn is_full(&self) -> bool {
        self.has_no_disk
            || self.offer.as_ref().is_some_and(|standing| !standing.without_room.is_empty())
            || self.opener.as_ref().is_some_and(|opener| !opener.held_up.is_empty())
    }

    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.cursors.awaits_disk(cx)
            || self.offer.as_ref().is_some_and(|standing| standing.parcels.awaits_disk())
            || cx.room.disk_is_behind && !self.transfers.is_empty()
    }

    /// An ack has told of cursors that can now be forgotten, and a new queue waits for that.
    pub fn may_find_a_cursor(&mut self) -> bool {
        self.cursors.take_retry()
    }

    fn ack_by(&mut self, time: Time) {
        self.ack_at = Some(self.ack_at.map_or(time, |due| due.min(time)));
    }

    /// The sender has restarted, so its last offer is void. Its shares are as good as ever.
    pub fn on_new_incarnation(&mut self, cx: &Context, adopted: Option<Serial>) {
        let has_offered_early =
            adopted.is_some() && adopted.map(Serial::speaker) == self.offered_in().map(Serial::speaker);
        // A restore can bring back what it had called settled.
        if !has_offered_early {
            self.transfers.forget_finished();
        }
        (self.offer, self.grants, self.stock) = Default::default();
        self.allowance.iter_mut().for_each(|allowance| allowance.on_restart(cx.now));
    }

    /// The frame that brought the standing offer.
    pub fn offered_in(&self) -> Option<Serial> {
        self.offer.as_ref().map(|standing| standing.serial)
    }

    /// Mail is delivered under it, and no more: its sender has yet to hear from this office.
    pub fn on_early_offer(&mut self, cx: &mut Context, offer: Offer, serial: Serial, key: u64) {
        self.on_offer(cx, Offer { demand: None, please_link: None, ..offer }, serial, key, None);
        self.met_at = None;
    }

    /// Its first windows arrive before the challenge is answered, and it may die before it answers.
    pub fn on_unproven_start(&mut self, cx: &Context) {
        self.allowance.iter_mut().for_each(|allowance| allowance.on_unproven_start(cx.now));
    }

    /// Nothing that came under the sender's old key counts.
    pub fn on_new_key(&mut self) {
        (self.offer, self.grants, self.stock, self.transfers, self.allowance) = Default::default();
        self.opener.iter_mut().for_each(|opener| opener.on_new_key());
    }

    pub fn on_collected(&mut self, cx: &Context, message: &Incoming) {
        self.cursors.on_collected(message);
        self.ack_by(cx.now + cx.tuning.receipt_delay);
    }

    pub fn on_damaged(&mut self, cx: &Context, message: &Incoming) {
        self.cursors.on_damaged(message);
        self.fetch_damaged(cx);
    }

    fn fetch_damaged(&mut self, cx: &Context) {
        self.transfers.forget_finished();
        self.ask_at = Some(cx.now);
    }

    pub fn on_offer(
        &mut self,
        cx: &mut Context,
        mut offer: Offer,
        serial: Serial,
        key: u64,
        disowned: Option<Incarnation>,
    ) {
        let lacks_delivered = |queue| self.cursors.lacks_delivered(queue, serial.incarnation);
        match &self.offer {
            Some(standing) if standing.serial.count >= serial.count => return,
            None if offer.queues.iter().any(lacks_delivered) => cx.warn_about_peer(Warning::InboxRolledBack),
            _ => {}
        }
        if offer.please_link.is_some() {
            cx.emit(Event::Links(LinkHint::PeerNeeds(offer.slots_to_link())));
        }
        self.cursors.note_oldest_owed(cx, offer.oldest_owed.take().map(|owed| *owed), Some(serial.incarnation));
        self.cursors.on_offer(cx, &offer, serial.incarnation, disowned);
        if self.cursors.reopen(&offer, serial.incarnation) {
            self.transfers.forget_finished();
        }
        self.met_at.get_or_insert(cx.now);
        self.on_demand(cx, offer.demand.take());
        let is_offered = |incarnation| {
            incarnation == serial.incarnation || offer.queues.iter().any(|queue| queue.ended == Some(incarnation))
        };
        self.transfers.drop_if(|_, partial| !is_offered(partial.manifest.incarnation));
        if !self.cursors.has_damage() {
            self.transfers.note_finished(serial.incarnation, 0..offer.settled_below);
            self.transfers.drop_if(|_, partial| {
                partial.manifest.incarnation == serial.incarnation
                    && partial.manifest.seqs.last() < Some(&offer.settled_below)
                    && partial.is_arriving()
            });
        }
        // An epoch that the sender cannot vouch for is taken to be the highest, so that nothing passes for later.
        let known = cx.links.roster().epoch(cx.peer).map_or(0, |epoch| epoch.number);
        let era = Era { key, epoch: offer.epoch.map_or(u32::MAX, |epoch| epoch.max(known)) };
        let (mut parcels, mut without_room) =
            self.offer.take().map(|last| (last.parcels, last.without_room)).unwrap_or_default();
        without_room.retain(|next| offer.queues.iter().any(|queue| queue.stream == next.place.0));
        parcels.on_offer(&offer);
        (self.offer, self.ask_at) = (Some(Box::new(StandingOffer { offer, serial, era, parcels, without_room })), None);
    }

    /// Call before each offer.
    pub fn set_round_trip(&mut self, round_trip: Time) {
        self.round_trip = round_trip.min(OfficeTuning::LONGEST_ROUND_TRIP);
    }

    fn on_demand(&mut self, cx: &Context, demand: Option<Demand>) {
        let Some(demand) = demand else { return self.grants = None };
        // An offer can overtake shares, so what was sent before it is lost only if no more is arriving.
        let expected_since = self.pace.expected_since(cx);
        let seen = |want: &Want| match self.transfers.get(want.id) {
            None if self.pace.has_had_share_since(expected_since) => Some(0),
            None => Some(want.sent),
            Some(partial) if !partial.is_arriving() => None,
            Some(partial) if partial.progress_at > expected_since => Some(partial.received()),
            Some(partial) => Some(partial.received().max(want.sent)),
        };
        self.grants.get_or_insert_default().on_demand(cx.now, demand, self.round_trip, seen);
    }

    pub fn stock_bytes(&self) -> usize {
        self.stock.bytes()
    }

    pub fn on_done(&mut self, cx: &mut Context, job: u64, output: Output) {
        let living = self.offer.as_ref().map(|standing| standing.serial.incarnation);
        for place in self.transfers.on_done(cx, job, output, living) {
            if self.cursors.is_damaged(place) {
                let Some((seq, content)) = self.transfers.take(place) else { continue };
                self.cursors.heal(cx, place, incoming_id(cx, place, seq), content);
            } else if place.2 < self.cursors.next((place.0, place.1)) {
                self.transfers.discard(place);
            }
        }
    }

    /// It is this sender's turn, and `kbit_s` of the downlink is free.
    pub fn grant(&mut self, cx: &mut Context, priority: Priority, kbit_s: u32) {
        let pace = |it: &Self| it.grants.as_ref().and_then(|grants| grants.pace_kbit_s(priority)).unwrap_or(u32::MAX);
        let (mut granted, pace_before) = (0, pace(self));
        while let Some((id, space)) = self.grants.as_mut().and_then(|it| it.grant(cx, priority, kbit_s, &mut granted))
            && self.admit(cx, id, space, priority == Priority::Urgent)
        {
            self.grants.iter_mut().for_each(|grants| grants.set_admitted(id));
        }
        if granted > 0 || pace(self).abs_diff(pace_before) > pace_before / 8 {
            self.allowance.get_or_insert_default().earn(cx.now, granted);
            self.ack_by(cx.now);
        }
    }

    pub fn downlink_use(&mut self, cx: &Context) -> DownlinkUse {
        let usage = self.grants.as_mut().map(|grants| grants.usage(cx)).unwrap_or_default();
        let is_active = self.takes_part(cx);
        // A sender can begin transfers and never end them, so one alone does not make a crowd.
        let most = bytes_in(cx.tuning.queue_target * 2, cx.room.receiving.downlink_kbit_s).min(cx.tuning.first_window);
        let (mut unscheduled, mut work) = (0, usage.work);
        for (id, partial) in self.transfers.iter() {
            work += partial.work_to_decode(cx.tuning);
            if is_active && self.grants.as_ref().is_none_or(|it| it.last_moved(id).is_none()) {
                unscheduled += partial.to_come();
                // Old shares from jammers begin transfers whose rest never comes.
                if partial.shares() > cx.jammers() && partial.progress_at > self.pace.expected_since(cx) {
                    work += cx.tuning.work_to_come(partial.work_to_come(cx.tuning), self.round_trip);
                }
            }
        }
        DownlinkUse { is_active, unscheduled: unscheduled.min(most), work, ..usage }
    }

    fn is_active(&self, cx: &Context) -> bool {
        self.is_invited(cx) || self.pace.has_had_share_since(cx.now.saturating_sub(cx.tuning.heartbeat))
    }

    fn is_invited(&self, cx: &Context) -> bool {
        self.invited_at.is_some_and(|at| cx.now < at + cx.tuning.heartbeat && !self.pace.has_had_share_since(at))
    }

    /// It has a part in what grants leave of the downlink.
    fn takes_part(&self, cx: &Context) -> bool {
        self.is_invited(cx) || self.is_active(cx) && !self.transfers.is_empty()
    }

    /// Call after any ack has been made. It must be booked again by then, since it may have fallen silent.
    pub fn silent_at(&self, cx: &Context) -> Time {
        if self.takes_part(cx) { cx.now + cx.tuning.heartbeat } else { Time::MAX }
    }

    /// The sender's part of what grants leave of the downlink, for as long as a grant would take to ask for and come.
    fn first_window(&self, cx: &Context) -> usize {
        let room = &cx.room.receiving;
        bytes_in(cx.tuning.first_window_time(self.round_trip), room.first_window_kbit_s).min(room.widest_window)
    }

    /// Returns when it next has something to do unprompted.
    pub fn step(&mut self, cx: &mut Context) -> Time {
        let (now, tuning) = (cx.now, cx.tuning);
        let files_expire_at = self.cursors.expire_unfinished(cx);
        self.notice_disk(cx);
        let pass_again_at = self.offer.as_mut().map_or(Time::MAX, |standing| standing.parcels.forget_unanswered(cx));
        self.has_parcel = false;
        if let Some(mut standing) = self.offer.take() {
            let mut waiting = std::mem::take(&mut standing.without_room);
            let without_cursor = self.cursors.take_refused_streams();
            for stream in standing.offer.queues.chunk_by(|a, b| a.stream == b.stream) {
                self.deliver(cx, stream, &standing, &mut waiting);
            }
            if self.cursors.refused_streams().ne(without_cursor) {
                self.ack_by(now);
            }
            standing.without_room = waiting;
            self.offer = Some(standing);
        }
        if self.cursors.take_asked_again() {
            self.fetch_damaged(cx);
        }
        self.transfers.start_jobs(cx);
        if self.cursors.has_news() && self.offer.is_some() {
            // A sender holds memory and its first window until its receipt, so a stream is not kept waiting.
            let is_streaming = !self.transfers.is_empty() && self.unacked as usize * 3 >= self.first_window(cx);
            self.ack_by(if is_streaming { now } else { now + tuning.receipt_delay });
        }
        let mut wake_at = self.expire(cx).min(self.unblock(cx)).min(self.stock.expire(now, tuning));
        self.erase_logs(cx);
        wake_at =
            wake_at.min(self.ask_after_logged(cx)).min(pass_again_at).min(files_expire_at).min(self.dates.ask(cx));
        wake_at = wake_at.min(self.held_up_is_late_at(now));
        self.grants.take_if(|grants| grants.is_empty());
        if let Some(grants) = &mut self.grants {
            if grants.needs_repeating(cx) {
                (self.repeats_grant, self.ack_at) = (true, Some(now));
            }
            wake_at = wake_at.min(grants.lapses_at(cx));
        }
        wake_at
    }

    fn deliver(
        &mut self,
        cx: &mut Context,
        stream: &[crate::wire::QueueOffer],
        standing: &StandingOffer,
        waiting: &mut Vec<WithoutRoom>,
    ) {
        let (living, first_command) = (standing.serial.incarnation, self.cursors.last_command);
        let name = stream[0].stream;
        if standing.parcels.waits(name) || self.stream_waits(cx, stream, living, waiting) {
            self.drop_whole(name);
        }
        while let Some(mut due) = self.cursors.seek(cx, stream, living, |place| self.transfers.peek(place)) {
            if is_planted(Bug::ReleaseOutOfOrder) {
                due.place = self
                    .transfers
                    .places(due.place..(name, due.place.1, u64::MAX))
                    .first()
                    .copied()
                    .unwrap_or(due.place);
            }
            if self.transfers.peek(due.place).is_some_and(|(_, envelope)| self.dates.holds(cx, envelope)) {
                break;
            }
            let Some(len) = self.transfers.fetch(due.place).filter(|_| !cx.room.disk_is_behind) else { break };
            self.has_parcel |= name.is_of_parcels();
            if name.is_of_parcels() || !self.deliver_one(cx, due, len, standing.era, waiting) {
                break;
            }
        }
        if self.cursors.last_command != first_command {
            let waiting = self.transfers.places(places_of(name));
            let skipped = waiting.into_iter().filter(|place| place.2 < self.cursors.next((place.0, place.1)));
            skipped.for_each(|place| drop(self.transfers.discard(place)));
        }
    }

    fn deliver_one(
        &mut self,
        cx: &mut Context,
        due: Due,
        len: usize,
        era: Era,
        waiting: &mut Vec<WithoutRoom>,
    ) -> bool {
        let place = due.place;
        let Some((seq, envelope)) = self.transfers.peek(place) else { return false };
        let need = self.cursors.need_of(cx, place, seq, envelope, len);
        if let Some(need) = need.filter(|need| !self.cursors.has_room(cx, place.0.priority(), *need)) {
            self.wait_for_room(cx, place, need, waiting);
            return false;
        }
        if self.cursors.awaits_erased(place, need.and_then(|need| need.piece)) {
            return false;
        }
        let work = self.transfers.work_of(place, cx.tuning);
        let Some((seq, content)) = self.transfers.take(place) else { return false };
        cx.room.inbox = cx.room.inbox.saturating_sub(need.map_or(0, |need| need.disk));
        self.cursors.deliver(cx, due, incoming_id(cx, place, seq), content, era);
        cx.emit(Event::Delivered(work));
        true
    }

    fn drop_whole(&mut self, stream: Stream) {
        self.transfers.places(places_of(stream)).into_iter().for_each(|place| self.transfers.drop_carrier_of(place));
    }

    /// An answer lists every queue of the offer, and a receipt only the news.
    pub fn ack(&mut self, cx: &mut Context, is_answer: bool, rng: &mut fastrand::Rng) -> Ack {
        let now = cx.now;
        let queues = match self.offer.as_deref() {
            Some(StandingOffer { offer, serial, .. }) if is_answer => {
                self.cursors.answer(cx, &offer.queues, serial.incarnation)
            }
            Some(StandingOffer { serial, .. }) => self.cursors.receipt(cx, serial.incarnation),
            None => Vec::new(),
        };
        self.ack_at = (self.cursors.has_news() && self.offer.is_some()).then_some(now);
        let expected_since = self.pace.expected_since(cx);
        let transfers = self.transfers.acks(expected_since);
        if is_answer && transfers.iter().any(|transfer| transfer.is_stalled) {
            cx.emit(Event::Links(LinkHint::Sweep));
        }
        // A sender that has yet to begin may be one of a crowd, so only the first such is given a window.
        let owes_mail = |standing: &StandingOffer| standing.offer.queues.iter().any(|queue| !queue.owed.is_empty());
        if is_answer && cx.room.receiving.is_unused && self.offer.as_deref().is_some_and(owes_mail) {
            self.invited_at = Some(now);
        }
        // What came with no grant while space is short would only be sent twice.
        let is_blocked = |grants: &Grants| Priority::ALL.into_iter().any(|priority| grants.blocked(priority).is_some());
        let window = match std::mem::take(&mut self.has_refused) || self.grants.as_deref().is_some_and(is_blocked) {
            false if self.is_active(cx) => Some(self.first_window(cx)),
            false if self.grants.is_none() => None,
            _ => Some(0),
        };
        let promised = window.unwrap_or(0) as u64 + self.grants.as_ref().map_or(0, |grants| grants.outstanding());
        self.unacked = 0;
        Ack {
            answers: self.offer.as_ref().filter(|_| is_answer).map(|standing| standing.serial.count),
            queues,
            first_window: window.map(|bytes| u32::try_from(bytes).unwrap_or(u32::MAX)),
            token: self.allowance.get_or_insert_default().token_for(promised, rng),
            grants: self.grants.as_ref().map(|grants| grants.ack()),
            transfers,
            is_receiving: self.pace.has_had_share_since(expected_since),
            full_from: self.full_from(cx).map(|from| from as u8),
            full_streams: self.full_streams(cx),
            is_fetching: cx.room.is_fetching.then_some(true),
            stock: self.offer.as_ref().and_then(|_| self.stock.ack(cx)),
        }
    }

    /// Says that there is no room, and nothing of any queue. A true ack follows as soon as one can.
    pub fn refusal(&mut self, now: Time, rng: &mut fastrand::Rng) -> Ack {
        self.ack_by(now);
        Ack { full_from: Some(Priority::Urgent as u8), first_window: Some(0), token: self.token(rng), ..Ack::default() }
    }

    /// For a challenge, which promises nothing.
    pub fn token(&mut self, rng: &mut fastrand::Rng) -> Token {
        self.allowance.get_or_insert_default().token_for(0, rng)
    }

    /// Forgets what only a sender that has lately sent shares needs remembered.
    pub fn forget_if_quiet_since(&mut self, since: Time) {
        if !self.pace.has_had_share_since(since) {
            self.transfers.forget_finished();
        }
    }

    pub fn trim(&mut self) {
        self.offer.iter_mut().for_each(|standing| standing.offer.queues.shrink_to_fit());
        self.transfers.trim();
        self.cursors.trim();
    }
}

fn incoming_id(cx: &Context, place: Place, seq: u64) -> MessageId {
    MessageId { from: cx.peer, to: cx.lineage.office, incarnation: place.1, seq }
}

fn places_of(stream: Stream) -> std::ops::RangeInclusive<Place> {
    (stream, Incarnation(0), 0)..=(stream, Incarnation(u64::MAX), u64::MAX)
}
