//! Keeps a step in network time from expiring new mail.
//!
//! A machine that was suspended with its clocks stopped dates mail by the old time, until most relays have told it the new.

use crate::conversation::Events;
use crate::link_manager::LinkManager;
use crate::store::Command;
use crate::{OfficeTuning, Time};

/// An office that has been in touch with its relays for so long has heard the time from most of them.
const HEARD_WITHIN: Time = Time::from_secs(60);

pub(super) struct ClockSteps {
    /// Running time and network time, as last read.
    last: Option<(Time, Time)>,
    /// The order of the newest message, and of the newest that was surely dated rightly.
    accepted: u64,
    dated_rightly: u64,
    /// The newest message at this time. It was dated rightly if the office stays in touch, and sees no step.
    candidate: (Time, u64),
}

impl ClockSteps {
    pub fn new(now: Time, accepted: u64) -> Self {
        Self { last: None, accepted, dated_rightly: accepted, candidate: (now, accepted) }
    }

    pub fn on_accepted(&mut self, order: u64) {
        self.accepted = order;
    }

    /// Call before deadlines are looked at.
    pub fn advance(&mut self, now: Time, links: &LinkManager, events: &mut Events, tuning: &OfficeTuning) {
        let Some(network_time) = links.network_time(now) else { return self.candidate = (now, self.accepted) };
        let expected = self.last.replace((now, network_time)).map(|(then, read)| read + (now - then));
        if expected.is_some_and(|expected| network_time >= expected + tuning.clock_step) {
            events.apply(Command::StepClock { network_time, after: self.dated_rightly });
        }
        if !links.rules_are_confirmed(now) {
            self.candidate = (now, self.accepted);
        } else if now >= self.candidate.0 + HEARD_WITHIN {
            self.dated_rightly = std::mem::replace(&mut self.candidate, (now, self.accepted)).1;
        }
    }
}
