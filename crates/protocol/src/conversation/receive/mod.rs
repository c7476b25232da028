//! The recipient's side of a conversation: gathers shares, gives credit, and delivers each stream in order.

mod arrival;
mod credit;
mod parcels;
mod partial;
mod sealed;
mod sealed_state;
mod stock;
mod transfers;

pub(crate) use arrival::Arrival;
pub(crate) use credit::CreditUse;

use super::context::{Context, Event, LinkHint};
use crate::job::Output;
use crate::order::{Cursors, Due, Place};
use crate::store::{Cursor, Era, Incoming, StoredInbox, Watermark, inbox_disk_for};
use crate::wire::{Ack, Demand, Latest, Manifest, Offer, Serial, ShareFrame, StockFrame, TransferId};
use crate::{Incarnation, MessageId, QueueId, Stream, Time, Warning};
use credit::{Credit, Holdings};
use partial::Partial;
use sealed_state::SealedMail;
use splitmesh_flow::Lane;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Priority, TagKey};
use stock::HeldStock;
use transfers::Transfers;

/// What became of a share frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Intake {
    Taken,
    /// Taken, and there is more to do than wait.
    TakenWithNews,
    /// Its transfer has enough without it.
    Spare,
    NoRoom,
    /// An honest sender sends few of its sort, or has sent more spares than one would.
    Useless,
    BadTag,
}

/// The newest offer of the sender's living incarnation. Nothing is delivered without one.
struct StandingOffer {
    offer: Offer,
    serial: Serial,
    era: Era,
}

#[derive(Default)]
pub(super) struct Receiver {
    cursors: Cursors,
    transfers: Transfers,
    credit: Credit,
    stock: HeldStock,
    offer: Option<Box<StandingOffer>>,
    /// The transfer that was last turned away. Its later shares could only begin one that cannot finish.
    refused: Option<TransferId>,
    /// The highest priority that has no disk, and the body that did not fit.
    full: Option<(Priority, u64)>,
    /// What the sender's transfers hold, kept up share by share between steps.
    holdings: Holdings,
    /// The office knows that the sender could use more credit.
    is_in_line: bool,
    sealed: Option<Box<SealedMail>>,
    /// The last step found a parcel next in its stream.
    pub has_parcel: bool,
    pub ack_at: Option<Time>,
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

    pub fn last_received(&self) -> Option<Latest> {
        self.cursors.last_received()
    }

    /// No ack may be sent before this command is durable.
    pub fn last_command(&self) -> u64 {
        self.cursors.last_command
    }

    pub fn is_full(&self) -> bool {
        self.full.is_some()
    }

    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.cursors.awaits_disk(cx) || cx.room.disk_is_behind && !self.transfers.is_empty()
    }

    fn ack_by(&mut self, time: Time) {
        self.ack_at = Some(self.ack_at.map_or(time, |due| due.min(time)));
    }

    /// The sender has restarted, so its last offer is void. Its shares are as good as ever.
    pub fn on_new_incarnation(&mut self) {
        (self.offer, self.refused, self.stock) = Default::default();
        self.credit.on_demand(None);
        // A restore can bring back what it had called settled.
        self.transfers.forget_finished();
    }

    /// Nothing that came under the sender's old key counts.
    pub fn on_new_key(&mut self) {
        self.on_new_incarnation();
        (self.transfers, self.credit, self.sealed) = Default::default();
    }

    pub fn on_collected(&mut self, cx: &Context, message: &Incoming) {
        self.cursors.on_collected(message);
        self.ack_by(cx.now + cx.tuning.receipt_delay);
    }

    pub fn on_damaged(&mut self, cx: &Context, message: &Incoming) {
        self.cursors.on_damaged(message);
        self.transfers.forget_finished();
        self.ask_at = Some(cx.now);
    }

    pub fn on_offer(&mut self, cx: &mut Context, offer: Offer, serial: Serial, key: u64) {
        let lacks_delivered = |queue: &crate::wire::QueueOffer| {
            queue.delivered_below > Some(self.cursors.next((queue.stream, queue.ended.unwrap_or(serial.incarnation))))
        };
        match &self.offer {
            Some(standing) if standing.serial.count >= serial.count => return,
            None if offer.queues.iter().any(lacks_delivered) => cx.warn_about_peer(Warning::InboxRolledBack),
            _ => {}
        }
        if offer.please_link.is_some() {
            cx.emit(Event::Links(LinkHint::PeerNeeds(offer.slots_to_link())));
        }
        self.cursors.on_offer(cx, &offer, serial.incarnation);
        self.credit.on_demand(offer.demand);
        let is_offered = |incarnation| {
            incarnation == serial.incarnation || offer.queues.iter().any(|queue| queue.ended == Some(incarnation))
        };
        self.transfers.drop_if(|_, partial| !is_offered(partial.manifest.incarnation));
        if !self.cursors.has_damage() {
            self.transfers.note_finished(serial.incarnation, 0..offer.settled_below);
        }
        // An epoch that the sender cannot vouch for is taken to be the highest, so that nothing passes for later.
        let known = cx.links.roster().epoch(cx.peer).map_or(0, |epoch| epoch.number);
        let era = Era { key, epoch: offer.epoch.map_or(u32::MAX, |epoch| epoch.max(known)) };
        (self.offer, self.ask_at) = (Some(Box::new(StandingOffer { offer, serial, era })), None);
    }

    pub fn on_share(&mut self, cx: &mut Context, (frame, back): (&ShareFrame, Lane), key: &TagKey) -> Intake {
        match self.take_share(cx, (frame, back), key) {
            Intake::Spare | Intake::NoRoom if !self.credit.tolerate(cx, frame.data.len()) => Intake::Useless,
            intake => intake,
        }
    }

    /// The tag is checked only once the share is known to be of use, and before any memory is set aside.
    fn take_share(&mut self, cx: &mut Context, (frame, back): (&ShareFrame, Lane), key: &TagKey) -> Intake {
        let id = frame.transfer();
        let new = match self.transfers.get(id) {
            Some(partial) if !partial.wants(frame) => return Intake::Spare,
            Some(partial)
                if !self.has_room(cx, self.holdings.stored + frame.data.len())
                    && !self.is_last_resort(partial, frame) =>
            {
                return Intake::NoRoom;
            }
            Some(_) => None,
            None if self.refused == Some(id) => return Intake::NoRoom,
            None => match frame.manifest() {
                Err(_) => return Intake::BadTag,
                Ok(manifest) if self.transfers.is_finished(&manifest) => return Intake::Spare,
                Ok(manifest) if !self.may_be_owed(cx, &manifest) => return Intake::NoRoom,
                Ok(manifest) => Some(manifest),
            },
        };
        if !frame.is_tagged_by(key) {
            return Intake::BadTag;
        }
        let is_first = new.is_some();
        if new.is_some_and(|manifest| !self.admit(cx, manifest, (frame, back))) {
            return Intake::NoRoom;
        }

        if self.transfers.get(id).is_some_and(|partial| partial.is_excess) {
            cx.emit(Event::Wasted(back, frame.data.len()));
        }
        let completes_stripe = self.transfers.add(cx, id, frame);
        self.credit.on_share(cx.now, frame.data.len(), is_first, cx.tuning);
        self.holdings.stored += frame.data.len();
        self.holdings.to_come = self.holdings.to_come.saturating_sub(frame.data.len());
        let wants_credit = || {
            !self.is_in_line
                && self.credit.is_update_due()
                && self.credit.usage(cx.now, self.holdings, cx.tuning).wanted > 0
        };
        let has_news = is_first || completes_stripe || self.ack_at.is_none() || wants_credit();
        self.ack_by(cx.now + cx.tuning.heartbeat);
        if has_news { Intake::TakenWithNews } else { Intake::Taken }
    }

    /// Whether the sender may hold `bytes` in all. There is slack for credit that lapsed while shares were on their way.
    fn has_room(&self, cx: &Context, bytes: usize) -> bool {
        let slack = (2 * cx.tuning.first_window)
            .max(cx.room.for_one_sender / 8)
            .min(cx.room.for_first_windows.max(cx.tuning.first_window));
        let is_covered = self.credit.is_promised() || self.credit.unleased(bytes) <= slack + cx.tuning.urgent_window;
        is_covered && self.holdings.stored < self.holdings.limit.max(cx.room.for_one_sender)
    }

    /// One stripe may always finish, since that frees memory and nothing else may.
    fn is_last_resort(&self, partial: &Partial, frame: &ShareFrame) -> bool {
        let nearest = self.transfers.iter().filter(|partial| partial.is_arriving()).map(Partial::to_come).min();
        partial.is_finished_by(frame)
            && Some(partial.to_come()) == nearest
            && self.holdings.stored < 2 * self.holdings.limit
    }

    fn may_be_owed(&self, cx: &Context, manifest: &Manifest) -> bool {
        let slots: usize =
            cx.links.roster().rules().operators.values().map(|operator| usize::from(operator.slots)).sum();
        let is_over = self.is_offered(manifest.incarnation) == Some(false) && self.cursors.knows(manifest.incarnation);
        // A sender's roster may have more slots than this one yet.
        usize::from(manifest.train.shape().n) <= slots.max(usize::from(u8::MAX)) * 2 && !is_over
    }

    /// `None` without an offer.
    fn is_offered(&self, incarnation: Incarnation) -> Option<bool> {
        let StandingOffer { offer, serial, .. } = self.offer.as_deref()?;
        Some(incarnation == serial.incarnation || offer.queues.iter().any(|queue| queue.ended == Some(incarnation)))
    }

    fn admit(&mut self, cx: &mut Context, manifest: Manifest, (frame, back): (&ShareFrame, Lane)) -> bool {
        // A transfer that comes on credit has its room already.
        let reserve = if self.credit.is_promised() { 0 } else { cx.tuning.first_window };
        let (id, mut partial) = (frame.transfer(), Partial::new(cx.now, manifest, back, reserve));
        let fits_office = self.credit.is_promised() || partial.held() <= cx.room.for_first_windows;
        if !(fits_office && self.has_room(cx, self.holdings.held + partial.held())) {
            let bytes = |bytes: usize| u32::try_from(bytes).unwrap_or(u32::MAX);
            self.credit.on_demand(Some(Demand {
                next: bytes(partial.peak()),
                all: bytes(partial.to_come()),
                is_urgent: false,
            }));
            self.refused = Some(id);
            self.ack_by(cx.now);
            cx.events.queue.extend((!fits_office).then_some(Event::Crowded));
            return false;
        }
        let is_of_living =
            self.offer.as_ref().is_some_and(|standing| standing.serial.incarnation == partial.manifest.sharing);
        if let Some(spend) = partial.manifest.spends.as_ref().filter(|_| is_of_living) {
            partial.add_stock(self.stock.take(spend));
        }
        if !partial.wants(frame) {
            return false;
        }
        if self.is_offered(partial.manifest.incarnation) != Some(true) {
            self.ask_at.get_or_insert(cx.now + cx.tuning.first_poll);
        }
        let is_under_way = |other: &&Partial| other.is_arriving() && cx.now < other.progress_at + cx.tuning.idle_credit;
        partial.is_excess = self.transfers.iter().filter(is_under_way).count()
            >= cx.tuning.transfers_at(cx.links.downlink_kbit_s(), Priority::Urgent);
        self.transfers.begin(cx, id, partial);
        true
    }

    pub fn on_stock(&mut self, cx: &Context, frame: &StockFrame, key: &TagKey) -> Intake {
        let speaker = Serial { incarnation: frame.header.incarnation, count: frame.header.start }.speaker();
        let is_of_living = self.offer.as_ref().is_some_and(|standing| standing.serial.speaker() == speaker);
        if !is_of_living || !self.stock.wants(cx, frame) {
            return if self.credit.tolerate(cx, frame.data.len()) { Intake::Spare } else { Intake::Useless };
        }
        if !frame.is_tagged_by(key) {
            return Intake::BadTag;
        }
        let was_due = self.ack_at;
        let is_whole = self.stock.add(cx.now, frame);
        self.ack_by(cx.now + if is_whole { cx.tuning.receipt_delay } else { cx.tuning.heartbeat / 2 });
        if self.ack_at == was_due { Intake::Taken } else { Intake::TakenWithNews }
    }

    pub fn stock_bytes(&self) -> usize {
        self.stock.bytes()
    }

    pub fn on_done(&mut self, cx: &mut Context, job: u64, output: Output) {
        let places = self.transfers.on_done(cx, job, output);
        if !places.is_empty() {
            self.credit.on_transfer_done();
        }
        for place in places {
            if self.cursors.is_damaged(place) {
                let Some((seq, content)) = self.transfers.take(place) else { continue };
                self.cursors.heal(cx, place, incoming_id(cx, place, seq), content);
            } else if place.2 < self.cursors.next((place.0, place.1)) {
                self.transfers.take(place);
            }
        }
    }

    pub fn tolerate(&mut self, cx: &Context, len: usize) -> bool {
        self.credit.tolerate(cx, len)
    }

    pub fn grant(&mut self, cx: &Context, bytes: usize) {
        let now = cx.now;
        self.credit.grant(now, bytes, self.holdings.stored, cx.tuning);
        self.refused = None;
        self.ack_by(now);
    }

    pub fn usage(&mut self, cx: &Context) -> CreditUse {
        self.count_holdings(cx);
        let usage = self.credit.usage(cx.now, self.holdings, cx.tuning);
        self.is_in_line = usage.wanted > 0;
        if self.full.is_some_and(|(from, _)| from == Priority::Urgent) {
            CreditUse { wanted: 0, ..usage }
        } else {
            usage
        }
    }

    fn count_holdings(&mut self, cx: &Context) {
        let downlink_kbit_s = cx.links.downlink_kbit_s();
        let first_window = if cx.room.is_crowded { 0 } else { cx.tuning.first_window_at(downlink_kbit_s) as u32 };
        let round_trip_ms = cx.links.report().nearest().as_millis() as u16 * 2;
        let mut holdings = Holdings {
            limit: cx.room.for_one_sender,
            first_window,
            downlink_kbit_s,
            round_trip_ms,
            ..Holdings::default()
        };
        for partial in self.transfers.iter() {
            holdings.held += partial.held();
            holdings.stored += partial.stored();
            holdings.to_come += partial.to_come();
            // One message may always finish, however small the office's memory.
            holdings.limit = holdings.limit.max(partial.peak() + cx.tuning.first_window);
            if partial.is_arriving() {
                let to_finish = partial.peak().saturating_sub(partial.stored()).min(partial.to_come());
                holdings.to_finish = Some(holdings.to_finish.map_or(to_finish, |least| least.min(to_finish)));
            }
        }
        self.holdings = holdings;
    }

    /// Others wait for memory. Drops what has stopped arriving, which its sender can send again.
    pub fn evict_idle(&mut self, cx: &mut Context) {
        if !self.credit.is_awaited() {
            self.evict_if_idle(cx);
        }
    }

    fn evict_if_idle(&mut self, cx: &mut Context) {
        if self.credit.idle_for(cx.now) >= cx.tuning.idle_credit {
            self.evict(cx, |_| true);
        }
    }

    fn evict(&mut self, cx: &mut Context, goes: impl Fn(&Partial) -> bool) {
        (0..self.transfers.drop_if(|_, partial| goes(partial))).for_each(|_| cx.emit(Event::Evicted));
    }

    /// Returns when it next has something to do unprompted.
    pub fn step(&mut self, cx: &mut Context) -> Time {
        let (now, tuning) = (cx.now, cx.tuning);
        if let Some((priority, len)) = self.full {
            // With a margin, or each message collected would bring a window of shares to be dropped.
            let uncollected = self.cursors.uncollected_bytes(priority);
            if uncollected + uncollected / 8 + len <= cx.room.inbox {
                self.full = None;
                self.ack_by(now);
            }
        }
        self.has_parcel = false;
        if let Some(standing) = self.offer.take() {
            for stream in standing.offer.queues.chunk_by(|a, b| a.stream == b.stream) {
                self.deliver(cx, stream, &standing);
            }
            self.offer = Some(standing);
        }
        // One that waits for credit is not abandoned.
        let patience = if self.credit.is_awaited() { tuning.longest_poll } else { tuning.idle_transfer };
        self.evict(cx, |partial| now >= partial.progress_at + patience);
        self.count_holdings(cx);
        // A sender whose room is full keeps only the transfer that is furthest on, which fits, and sends the rest again.
        let is_full = self.holdings.stored + tuning.least_credit > self.holdings.limit && !cx.room.disk_is_behind;
        if is_full && !self.credit.is_receiving(now, tuning) {
            // One that the sender has put aside goes first, or it would outlast each new try at the others.
            let newest = self.transfers.iter().map(|partial| partial.progress_at).max().unwrap_or(now);
            self.evict(cx, |partial| partial.is_arriving() && newest >= partial.progress_at + tuning.stalled_after);
            let furthest = self.transfers.iter().filter(|partial| !partial.is_whole()).map(Partial::stored).max();
            self.evict(cx, |partial| partial.is_whole() || partial.is_arriving() && Some(partial.stored()) != furthest);
            self.count_holdings(cx);
            // Only a transfer whose stripes come out of order can be too large alone.
            if self.holdings.stored + tuning.least_credit > self.holdings.limit {
                self.evict_if_idle(cx);
            }
        }
        self.count_holdings(cx);
        if self.cursors.has_news() && self.offer.is_some() {
            // A sender holds memory until its receipt, so a stream is not kept waiting.
            let is_streaming = !self.transfers.is_empty() && self.credit.is_update_due();
            self.ack_by(if is_streaming { now } else { now + tuning.receipt_delay });
        }
        let expiry = self.transfers.iter().map(|partial| partial.progress_at + patience).min();
        self.credit
            .lapse(now, self.holdings, tuning)
            .min(expiry.unwrap_or(Time::MAX))
            .min(self.stock.expire(now, tuning))
    }

    fn deliver(&mut self, cx: &mut Context, stream: &[crate::wire::QueueOffer], standing: &StandingOffer) {
        let (living, first_command) = (standing.serial.incarnation, self.cursors.last_command);
        let name = stream[0].stream;
        while let Some(mut due) = self.cursors.seek(cx, stream, living, |place| self.transfers.peek(place)) {
            if is_planted(Bug::ReleaseOutOfOrder) {
                due.place = self
                    .transfers
                    .places(due.place..(name, due.place.1, u64::MAX))
                    .first()
                    .copied()
                    .unwrap_or(due.place);
            }
            let Some(len) = self.transfers.body_len(due.place).filter(|_| !cx.room.disk_is_behind) else { break };
            self.has_parcel |= name.is_of_parcels();
            if name.is_of_parcels() || !self.deliver_one(cx, due, inbox_disk_for(len), standing.era) {
                break;
            }
        }
        if self.cursors.last_command != first_command {
            let waiting = self.transfers.places(places_of(name));
            let skipped = waiting.into_iter().filter(|place| place.2 < self.cursors.next((place.0, place.1)));
            skipped.for_each(|place| drop(self.transfers.take(place)));
        }
    }

    /// No sender may have more uncollected than is still free, so there is always room for the next.
    fn deliver_one(&mut self, cx: &mut Context, due: Due, disk: u64, era: Era) -> bool {
        let (place, priority) = (due.place, due.place.0.priority());
        if self.cursors.uncollected_bytes(priority) + disk > cx.room.inbox {
            let from = self.full.map_or(Priority::Normal, |(from, _)| from).min(priority);
            self.full = Some((from, disk));
            self.transfers
                .places(places_of(place.0))
                .into_iter()
                .for_each(|place| self.transfers.drop_carrier_of(place));
            cx.warn_about_peer(Warning::InboxFull);
            self.ack_by(cx.now);
            return false;
        }
        let Some((seq, content)) = self.transfers.take(place) else { return false };
        cx.room.inbox -= disk;
        self.cursors.deliver(cx, due, (incoming_id(cx, place, seq), content), era);
        true
    }

    /// An answer lists every queue of the offer, and a receipt only the news.
    pub fn ack(&mut self, cx: &mut Context, is_answer: bool) -> Ack {
        let (now, tuning) = (cx.now, cx.tuning);
        let queues = match self.offer.as_deref() {
            Some(StandingOffer { offer, serial, .. }) if is_answer => {
                self.cursors.answer(&offer.queues, serial.incarnation, tuning)
            }
            Some(StandingOffer { serial, .. }) => self.cursors.receipt(serial.incarnation, tuning),
            None => Vec::new(),
        };
        self.ack_at = (self.cursors.has_news() && self.offer.is_some()).then_some(now);
        let transfers = self.transfers.acks(self.credit.expected_since(now, tuning));
        if is_answer && transfers.iter().any(|transfer| transfer.is_stalled) {
            cx.emit(Event::Links(LinkHint::Sweep));
        }
        // The sender now learns that none of it arrived, and sends it whole when it may.
        self.refused.take_if(|_| is_answer);
        Ack {
            answers: self.offer.as_ref().filter(|_| is_answer).map(|standing| standing.serial.count),
            queues,
            credit: self.credit.advertise(self.holdings),
            transfers,
            is_receiving: self.credit.is_receiving(now, tuning),
            full_from: self.full.map(|(from, _)| from as u8),
            is_fetching: cx.room.is_fetching.then_some(true),
            stock: self.offer.as_ref().and_then(|_| self.stock.ack(cx)),
        }
    }

    pub fn forget_finished(&mut self) {
        self.transfers.forget_finished();
    }

    pub fn trim(&mut self) {
        self.offer.iter_mut().for_each(|standing| standing.offer.queues.shrink_to_fit());
        self.transfers.trim();
        self.cursors.trim();
        self.offer.iter_mut().for_each(|standing| standing.offer.queues.shrink_to_fit());
    }
}

fn incoming_id(cx: &Context, place: Place, seq: u64) -> MessageId {
    MessageId { from: cx.peer, to: cx.lineage.office, incarnation: place.1, seq }
}

fn places_of(stream: Stream) -> std::ops::RangeInclusive<Place> {
    (stream, Incarnation(0), 0)..=(stream, Incarnation(u64::MAX), u64::MAX)
}
