//! How fast the mail of one priority goes to a mailbox. Each has its own, so that a full quota holds up no urgent mail.

use crate::conversation::Context;
use crate::links::backoff;
use crate::pacer::time_to_send;
use crate::store::Loaded;
use crate::{OfficeTuning, Stream, Time};

#[derive(Default)]
pub(super) struct Pace {
    /// The last batch's messages, bytes and stream.
    messages: u64,
    bytes: usize,
    pub stream: Option<Stream>,
    /// The size of the message that it had no room for.
    next_len: usize,
    /// Since a parcel was last held.
    refusals: u32,
    /// Since then, this office's own disk has had no room for one.
    pub has_no_room: bool,
    pub paused_until: Time,
}

impl Pace {
    /// A batch may go while only the last is on its way. A mailbox that has refused is tried with one message.
    pub fn allows(&self, now: Time, on_their_way: u64) -> bool {
        now >= self.paused_until && on_their_way <= if self.is_wary() { 0 } else { self.messages }
    }

    fn is_wary(&self) -> bool {
        self.refusals > 0 || self.has_no_room
    }

    pub fn batch_bytes(&self, cx: &Context) -> usize {
        if self.is_wary() { 0 } else { cx.tuning.deposit_bytes }.max(self.next_len)
    }

    pub fn on_loaded(&mut self, stream: Stream, loaded: &Loaded) {
        (self.messages, self.stream) = (loaded.messages.len() as u64, Some(stream));
        self.bytes = loaded.messages.iter().map(|message| message.content.body.len()).sum();
        self.next_len = loaded.next.map_or(0, |(_, len)| len);
    }

    pub fn on_held(&mut self) {
        (self.refusals, self.has_no_room) = (0, false);
    }

    pub fn on_no_room(&mut self, cx: &Context) {
        (self.paused_until, self.has_no_room) = (cx.now + cx.tuning.retry_pause, true);
    }

    /// The first refusal may be chance. After that, what is sent in vain must stay a small part of a metered link.
    pub fn on_refused(&mut self, cx: &Context) {
        if cx.now >= self.paused_until {
            let [first, longest] = cx.tuning.deposit_pauses;
            let wasted = if self.refusals > 0 { self.bytes } else { 0 };
            let pause = backoff(first, self.refusals, longest).max(time_to_send(wasted, cx.tuning.refused_kbit_s));
            (self.paused_until, self.refusals) = (cx.now + pause, self.refusals + 1);
        }
    }

    pub fn is_refused(&self) -> bool {
        self.refusals > 1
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
