//! Learns from the relays by when mail was accepted.
//!
//! No clock here can date mail, since the machine may just have been resumed with all its clocks behind. Only the
//! answers to pings that left after the acceptance can.

use crate::link_manager::LinkManager;
use crate::store::{Header, Stamp};
use crate::{OfficeTuning, Time};

/// Mail waits so long for pings that cost nothing: those that keep the links alive, or that go with news. No beat can
/// date mail, since it may have left before the acceptance.
const PATIENCE: Time = Time::from_secs(22);

pub(super) struct Stamps {
    /// The orders of the newest message, of the newest that is stamped on disk, and of the newest that cannot wait.
    accepted: u64,
    stamped: u64,
    wanted: u64,
    /// Since when some mail has waited, unhurried. And since when some has that the inquiry does not cover.
    waits_since: [Option<Time>; 2],
    inquiry: Option<Inquiry>,
    /// Until the store has applied it to all the mail that it covers.
    found: Option<Stamp>,
}

struct Inquiry {
    up_to: u64,
    /// The store's running time as it began.
    as_of: Time,
    /// `None` while the pings that keep the links alive are left to answer it, which takes about 20 s.
    ask_at: Option<Time>,
}

impl Stamps {
    pub fn new(header: &Header) -> Self {
        let stamped = if header.outbox_messages > 0 { 0 } else { header.accepted };
        Self { accepted: header.accepted, stamped, wanted: 0, waits_since: [None; 2], inquiry: None, found: None }
    }

    pub fn on_accepted(&mut self, order: u64) {
        self.accepted = self.accepted.max(order);
    }

    /// For all that has been accepted so far.
    pub fn hurry(&mut self) {
        self.wanted = self.accepted;
    }

    pub fn is_awaited(&self) -> bool {
        self.wanted > self.stamped
    }

    pub fn stamped_up_to(&self) -> u64 {
        self.stamped
    }

    pub fn found(&self) -> Option<Stamp> {
        self.found
    }

    pub fn drop_inquiry(&mut self) {
        self.inquiry = None;
    }

    /// A stamp from before a sleep would set the store's clock back by that much.
    pub fn begin_again(&mut self) {
        (self.inquiry, self.found) = (None, None);
    }

    /// By this process or another member.
    pub fn on_stamped(&mut self, up_to: u64) {
        self.stamped = self.stamped.max(up_to);
        self.found.take_if(|stamp| stamp.up_to <= up_to);
        self.inquiry.take_if(|inquiry| inquiry.up_to <= up_to);
    }

    /// Returns when to be called again.
    pub fn advance(&mut self, now: Time, store_time: Time, links: &mut LinkManager, tuning: &OfficeTuning) -> Time {
        self.inquiry.take_if(|_| !links.has_time_inquiry());
        if let Some(Inquiry { up_to, as_of, .. }) = self.inquiry
            && let Some(network_time) = links.latest_time_of_inquiry()
        {
            (self.inquiry, self.found) = (None, Some(Stamp { up_to, as_of, network_time }));
            self.waits_since = [self.waits_since[1], None];
        }
        let covered = self.found.map_or(self.stamped, |stamp| stamp.up_to);
        let [oldest, _] = &mut self.waits_since;
        *oldest = (self.accepted > covered.max(self.wanted)).then_some(oldest.unwrap_or(now));
        if oldest.take_if(|since| now >= *since + PATIENCE).is_some() {
            self.hurry();
        }
        let is_wanted = self.wanted > covered;
        self.inquiry.take_if(|inquiry| inquiry.ask_at.is_none() && self.wanted > inquiry.up_to);
        // The first answers after a cut must cover the mail that was accepted during it.
        let is_cut_off = now >= links.time_inquiry_heard_at() + tuning.heartbeat * 5;
        self.inquiry.take_if(|inquiry| is_cut_off && self.accepted > inquiry.up_to);
        if self.inquiry.is_none() && self.accepted > covered {
            self.inquiry = Some(Inquiry { up_to: self.accepted, as_of: store_time, ask_at: None });
            links.begin_time_inquiry(now);
        }
        let [oldest, uncovered] = &mut self.waits_since;
        *uncovered = self.inquiry.as_ref().filter(|it| self.accepted > it.up_to).map(|_| uncovered.unwrap_or(now));
        let hurry_at = oldest.map_or(Time::MAX, |since| since + PATIENCE);
        let Some(Inquiry { ask_at, .. }) = self.inquiry.as_mut().filter(|_| is_wanted) else { return hurry_at };
        if ask_at.is_none_or(|at| now >= at) {
            links.ask_the_time(now);
            *ask_at = Some(now + tuning.heartbeat / 4);
        }
        ask_at.unwrap_or(Time::MAX)
    }
}
