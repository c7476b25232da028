//! How fast the mail of one priority goes to a mailbox. Each has its own, so that a full quota holds up no urgent mail.

use crate::conversation::{Context, Outbox, Queue};
use crate::links::backoff;
use crate::pacer::time_to_send;
use crate::store::Loaded;
use crate::{OfficeTuning, QueueId, Stream, Time};
use splitmesh_sharing::MIN_PAYLOAD;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Pace {
    /// The last batch's messages and stream.
    messages: u64,
    pub stream: Option<Stream>,
    /// The size of the message that it had no room for.
    next_len: usize,
    /// Other streams' mail may be smaller, and fit.
    refused: BTreeMap<Stream, Refused>,
    /// Since a parcel was last held, this office's own disk has had no room for one.
    pub has_no_room: bool,
    paused_until: Time,
}

/// The message at which the mailbox has stopped a stream. It counts only while that still needs a copy there.
struct Refused {
    place: (QueueId, u64),
    /// Of its last try.
    bytes: usize,
    backoff: Backoff,
}

impl Refused {
    fn counts(&self, outbox: &Outbox) -> bool {
        outbox.get(self.place.0).is_some_and(|queue| queue.awaits_mailbox(self.place.1))
    }
}

impl Pace {
    pub fn forget_lapsed_refusals(&mut self, outbox: &Outbox) {
        self.refused.retain(|_, refused| refused.counts(outbox));
    }

    /// A batch may go while only the last is on its way. A mailbox that has refused is tried with one message.
    pub fn allows(&self, now: Time, queue: &Queue, on_their_way: u64) -> bool {
        let may_try = |refused: &Refused| now >= refused.backoff.paused_until && queue.depositing() == 0;
        now >= self.paused_until
            && on_their_way <= if self.has_no_room { 0 } else { self.messages }
            && self.refused.get(&queue.id.stream).is_none_or(may_try)
    }

    pub fn pauses(&self) -> impl Iterator<Item = Time> {
        self.refused.values().map(|refused| refused.backoff.paused_until).chain([self.paused_until])
    }

    pub fn batch_bytes(&self, cx: &Context, stream: Stream) -> usize {
        let is_wary = self.has_no_room || self.refused.contains_key(&stream);
        if is_wary { 0 } else { cx.tuning.deposit_bytes }.max(self.next_len)
    }

    pub fn on_loaded(&mut self, stream: Stream, loaded: &Loaded) {
        (self.messages, self.stream) = (loaded.messages.len() as u64, Some(stream));
        self.next_len = loaded.next.map_or(0, |(_, len)| len);
        if let Some(refused) = self.refused.get_mut(&stream) {
            refused.bytes = loaded.messages.iter().map(|message| message.content.body.len().max(MIN_PAYLOAD)).sum();
        }
    }

    pub fn on_no_room(&mut self, cx: &Context) {
        (self.paused_until, self.has_no_room) = (cx.now + cx.tuning.retry_pause, true);
    }

    /// The first refusal may be chance. After that, what all streams send in vain must stay a small part of a metered link.
    pub fn on_refused(&mut self, cx: &Context, outbox: &Outbox, place: (QueueId, u64)) {
        self.forget_lapsed_refusals(outbox);
        let (streams, first) = (self.refused.len(), Refused { place, bytes: 0, backoff: Backoff::default() });
        let others_wait = self.pauses().max().unwrap_or_default().saturating_sub(cx.now);
        let refused = self.refused.entry(place.0.stream).or_insert(first);
        // The streams take turns, so that some try soon finds new room. A small message need not wait for large ones.
        let cost = |tries| time_to_send(refused.bytes * tries, cx.tuning.refused_kbit_s);
        let pause = cost(streams).min(others_wait + cost(1));
        refused.backoff.on_refused(cx, pause);
    }

    /// If it had been refused, the mailbox has new room, which the smallest of the others may fit too.
    pub fn on_held(&mut self, now: Time, place: (QueueId, u64)) {
        self.has_no_room = false;
        if self.refused.get(&place.0.stream).is_some_and(|refused| refused.place == place) {
            self.on_new_room(now);
        }
    }

    pub fn on_new_room(&mut self, now: Time) {
        let paused = self.refused.values_mut().filter(|refused| now < refused.backoff.paused_until);
        paused.min_by_key(|refused| refused.bytes).into_iter().for_each(|next| next.backoff.paused_until = now);
    }

    /// Not while other mail is on its way there.
    pub fn is_refused<'a>(&self, outbox: &Outbox, mut own: impl Iterator<Item = &'a Queue>) -> bool {
        self.refused.values().any(|refused| refused.backoff.refusals > 1 && refused.counts(outbox))
            && own.all(|queue| queue.depositing() == 0 || self.refused.contains_key(&queue.id.stream))
    }
}

#[derive(Default)]
pub(super) struct Backoff {
    refusals: u32,
    pub paused_until: Time,
}

impl Backoff {
    pub fn on_held(&mut self) {
        self.refusals = 0;
    }

    pub fn on_refused(&mut self, cx: &Context, least_pause: Time) {
        if cx.now >= self.paused_until {
            let [first, longest] = cx.tuning.deposit_pauses;
            let pause = backoff(first, self.refusals, longest).max(least_pause);
            (self.paused_until, self.refusals) = (cx.now + pause, self.refusals + 1);
        }
    }
}

/// A peer can provoke notes at will, and each costs as much as a small message. So after a burst they are rare.
#[derive(Default)]
pub(crate) struct NotePace {
    paid_at: Time,
}

impl NotePace {
    pub fn affordable_at(&self, tuning: &OfficeTuning) -> Time {
        self.paid_at.saturating_sub(tuning.sealing_pause * tuning.sealed_receipt_burst)
    }

    pub fn pay(&mut self, now: Time, tuning: &OfficeTuning) {
        self.paid_at = self.paid_at.max(now) + tuning.sealing_pause;
    }

    pub fn is_paid(&self, now: Time) -> bool {
        self.paid_at <= now
    }
}
