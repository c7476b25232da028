//! Takes a sender's shares and stock, and reports what it had no leave to send.

use super::allowance::{PERIOD, Unexplained};
use super::partial::Partial;
use super::{Receiver, StandingOffer};
use crate::conversation::context::{Context, Event};
use crate::guards::{Excess, Kind};
use crate::pacer::bytes_in;
use crate::wire::{Manifest, Serial, ShareFrame, StockFrame, Token, TransferId};
use crate::{Incarnation, OfficeTuning};
use splitmesh_flow::Lane;
use splitmesh_sharing::{Priority, STRIPE_LEN, TagKey};

/// What became of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Intake {
    Taken,
    /// Taken, and there is more to do than wait.
    TakenWithNews,
    /// Its transfer has enough without it.
    Spare,
    NoRoom,
    /// No honest sender sends its sort.
    Useless,
    BadTag,
}

impl Receiver {
    /// `back` is the lane that it came by, reversed.
    pub fn on_share(&mut self, cx: &mut Context, frame: &ShareFrame, back: Lane, key: &TagKey) -> Intake {
        let (id, len) = (frame.transfer(), frame.data.len());
        let had_refused = self.has_refused;
        let intake = self.take_share(cx, id, frame, key);
        if intake == Intake::BadTag {
            return intake;
        }
        let is_taken = matches!(intake, Intake::Taken | Intake::TakenWithNews);
        if is_taken {
            self.log_share(cx, id, frame);
        } else if intake == Intake::NoRoom {
            cx.samples.on_refusal(cx.now, cx.peer);
        }
        if intake == Intake::TakenWithNews && self.transfers.get(id).is_some_and(|partial| partial.shares() == 1) {
            cx.samples.on_first_share(cx.now, cx.peer, id, key);
        }
        cx.samples.on_share(cx.now, (id, cx.peer), frame, back, key);
        // A spare's tag is checked only if the frame would change something.
        let is_genuine = || is_taken || frame.is_tagged_by(key);
        let received = self.transfers.get(id).filter(|_| is_taken).map_or(0, Partial::received);
        let offset = frame.offset.unwrap_or(0).max(received);
        let grants = self.grants.as_mut().filter(|grants| grants.is_advanced_by(id, offset) && is_genuine());
        let needs_booking = grants.is_some_and(|grants| grants.on_frame(cx.now, id, offset, len));

        let (tuning, round_trip) = (cx.tuning, self.round_trip);
        let unasked = || {
            let assumed = tuning.widest_first_window_at(cx.links.downlink_kbit_s(), round_trip);
            (assumed + tuning.urgent_window() + STRIPE_LEN) as u64
        };
        let is_explained =
            is_taken && self.allowance.get_or_insert_default().explains(cx.now, frame.token, len as u64, unasked);
        if !is_explained && !self.note_unexplained(cx, back, Some(frame.token), len, is_taken.then_some(id), is_genuine)
        {
            return Intake::BadTag;
        }
        if needs_booking || self.has_refused != had_refused { Intake::TakenWithNews } else { intake }
    }

    /// The tag is checked only once the share is known to be of use, and before any memory is set aside.
    pub(super) fn take_share(&mut self, cx: &mut Context, id: TransferId, frame: &ShareFrame, key: &TagKey) -> Intake {
        let new = match self.transfers.get(id) {
            Some(partial) if !partial.wants(frame) => return Intake::Spare,
            Some(partial) if partial.runs_ahead(frame) && !self.has_space_to_run_ahead(cx) => return Intake::NoRoom,
            Some(_) => None,
            None => match frame.manifest() {
                Err(_) => return Intake::BadTag,
                Ok(manifest) if self.transfers.is_finished(&manifest) => return Intake::Spare,
                Ok(manifest) if !self.may_be_owed(cx, &manifest) => return Intake::NoRoom,
                Ok(manifest) => Some(manifest),
            },
        };
        if !cx.room.receiving.has_room_for_shares {
            return Intake::NoRoom;
        }
        if !frame.is_tagged_by(key) {
            return Intake::BadTag;
        }
        let is_first = new.is_some();
        if new.is_some_and(|manifest| !self.begin(cx, id, manifest, frame)) {
            return Intake::NoRoom;
        }
        let Some(partial) = self.transfers.get_mut(id) else { return Intake::NoRoom };
        if let Some(spend) = frame.spend.filter(|_| frame.stripe == 0) {
            let living = self.offer.as_ref().map(|standing| standing.serial.incarnation);
            partial.add_stock(|manifest| match living == Some(manifest.sharing) && spend.fits(&manifest.train) {
                true => self.stock.take(&spend),
                false => Vec::new(),
            });
        }
        let (allocated, completes_stripe) = partial.add(cx.now, frame);
        cx.events.queue.extend((allocated > 0).then_some(Event::Buffered(allocated)));
        if completes_stripe && !partial.is_arriving() {
            self.grants.iter_mut().for_each(|grants| grants.remove(id));
        }
        // A transfer whose patch is arriving is not idle.
        if let Some(base) = partial.manifest.patches.and_then(|base| self.transfers.get_mut(base)) {
            base.progress_at = cx.now;
        }
        self.pace.on_share(cx.now, is_first, cx.tuning);
        self.unacked = self.unacked.saturating_add(frame.data.len() as u32);
        let has_news = is_first || completes_stripe || self.ack_at.is_none();
        self.ack_by(cx.now + cx.tuning.heartbeat);
        if has_news { Intake::TakenWithNews } else { Intake::Taken }
    }

    fn may_be_owed(&self, cx: &Context, manifest: &Manifest) -> bool {
        let slots: usize =
            cx.links.roster().rules().operators.values().map(|operator| usize::from(operator.slots)).sum();
        let is_over = self.is_offered(manifest.incarnation) == Some(false) && self.cursors.knows(manifest.incarnation);
        // A sender's roster may have more slots than this one yet.
        usize::from(manifest.train.shape().n) <= slots.max(usize::from(u8::MAX)) * 2 && !is_over
    }

    /// `None` without an offer.
    pub(super) fn is_offered(&self, incarnation: Incarnation) -> Option<bool> {
        let StandingOffer { offer, serial, .. } = self.offer.as_deref()?;
        Some(incarnation == serial.incarnation || offer.queues.iter().any(|queue| queue.ended == Some(incarnation)))
    }

    /// Returns whether there is now a transfer that wants the frame.
    fn begin(&mut self, cx: &mut Context, id: TransferId, manifest: Manifest, frame: &ShareFrame) -> bool {
        if !self.admit(cx, id, manifest.peak_bytes(), false) {
            if !std::mem::replace(&mut self.has_refused, true) {
                self.ack_by(cx.now);
            }
            return false;
        }
        let partial = Partial::new(cx.now, manifest);
        if !partial.wants(frame) {
            return false;
        }
        if self.is_offered(partial.manifest.incarnation) != Some(true) {
            self.ask_at.get_or_insert(cx.now + cx.tuning.heartbeat);
        }
        self.transfers.begin(id, partial);
        true
    }

    pub fn on_stock(&mut self, cx: &mut Context, frame: &StockFrame, back: Lane, key: &TagKey) -> Intake {
        let speaker = Serial { incarnation: frame.header.incarnation, count: frame.header.start }.speaker();
        let is_of_living = self.offer.as_ref().is_some_and(|standing| standing.serial.speaker() == speaker);
        if !is_of_living || !self.stock.wants(cx, frame) {
            let may_be_genuine =
                self.note_unexplained(cx, back, None, frame.data.len(), None, || frame.is_tagged_by(key));
            return if may_be_genuine { Intake::Spare } else { Intake::BadTag };
        }
        if !frame.is_tagged_by(key) {
            return Intake::BadTag;
        }
        let was_due = self.ack_at;
        let is_whole = self.stock.add(cx.now, frame);
        self.ack_by(cx.now + if is_whole { cx.tuning.receipt_delay } else { cx.tuning.heartbeat / 2 });
        if self.ack_at == was_due { Intake::Taken } else { Intake::TakenWithNews }
    }

    /// Spares, replays, late copies and first windows from before any ack. Once they pass what the sender has earned,
    /// they are counted by relay, to see whether jammers can account for them. Returns false for a bad tag.
    fn note_unexplained(
        &mut self,
        cx: &mut Context,
        back: Lane,
        token: Option<Token>,
        len: usize,
        taken_for: Option<TransferId>,
        is_genuine: impl Fn() -> bool,
    ) -> bool {
        let allowance = self.allowance.get_or_insert_default();
        let bytes = allowance.note_unexplained(cx.now, token, len as u64);
        if bytes.kind == Kind::Blind && taken_for.is_some_and(|id| allowance.note_blind_transfer(id)) {
            let allowed = bytes.first_windows * cx.tuning.first_transfers_for(Priority::Urgent) as u64;
            cx.emit(Event::Excess(back, 1, Excess { allowed, kind: Kind::BlindTransfers, ..self.excess(cx, bytes) }));
        }
        // Counting by relay is dear, so what can do no harm is left out.
        let harmless = bytes_in(cx.tuning.queue_target, cx.room.receiving.downlink_kbit_s).min(cx.tuning.first_window);
        if bytes.total <= bytes.earned + harmless as u64 {
            return true;
        }
        let (is_genuine, excess) = (is_genuine(), self.excess(cx, bytes));
        cx.events.queue.extend(is_genuine.then_some(Event::Excess(back, len, excess)));
        is_genuine
    }

    /// What an honest sender's total of this kind can come to.
    fn excess(&self, cx: &Context, unexplained: Unexplained) -> Excess {
        let Unexplained { kind, earned, promised, first_windows, .. } = unexplained;
        let (tuning, room) = (cx.tuning, &cx.room.receiving);
        // Until it had heard from this office, it may have been sending on a predecessor's credit and token.
        let inherits = kind == Kind::Late && room.has_predecessor && self.met_at.is_none_or(|at| cx.now < at + PERIOD);
        let widest = match kind {
            Kind::Late => tuning.widest_first_window_at(Some(room.highest_kbit_s), OfficeTuning::LONGEST_ROUND_TRIP),
            _ => 0,
        };
        let window = widest.max(tuning.first_window) + tuning.urgent_window();
        let inherited =
            if inherits { bytes_in((tuning.horizon + self.round_trip) * 3, room.highest_kbit_s) } else { 0 };
        let allowed = earned + promised + first_windows * window as u64 + inherited as u64;
        Excess { allowed, kind, has_heard: self.met_at.is_some() }
    }

    /// Whether an honest sender may have sent this many more bytes that this office cannot read.
    pub fn excuses(&mut self, cx: &Context, len: usize) -> bool {
        let unexplained = self.allowance.get_or_insert_default().note_unexplained(cx.now, None, len as u64);
        unexplained.total <= self.excess(cx, unexplained).allowed
    }
}
