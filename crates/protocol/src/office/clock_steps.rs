//! Keeps a step in network time from expiring new mail.
//!
//! A machine that was suspended with its clocks stopped dates mail by the old time, until most relays have told it the new.

use crate::conversation::Events;
use crate::link_manager::LinkManager;
use crate::store::{Command, HEARD_WITHIN};
use crate::{OfficeTuning, Time};

pub(super) struct ClockSteps {
    /// Running time and network time, as last read.
    last: Option<(Time, Time)>,
    /// The order of the newest message, and of the newest that was surely dated rightly.
    accepted: u64,
    dated_rightly: u64,
    /// The newest message at this time. It was dated rightly if the office stays in touch, and sees no step.
    candidate: (Time, u64),
    /// The order of the newest message that a relay's clock has borne out since, and the check that is under way.
    checked: u64,
    check: Option<Check>,
    /// The command that last moved deadlines.
    step: u64,
}

struct Check {
    since: Time,
    accepted: u64,
    ask_at: Time,
}

impl ClockSteps {
    pub fn new(now: Time, accepted: u64) -> Self {
        Self {
            last: None,
            accepted,
            dated_rightly: accepted,
            candidate: (now, accepted),
            checked: accepted,
            check: None,
            step: 0,
        }
    }

    pub fn on_accepted(&mut self, order: u64) {
        self.accepted = order;
    }

    /// No step is still to move the deadline of a message up to this order.
    pub fn dated_up_to(&self, durable: u64) -> u64 {
        match self.checked.max(self.dated_rightly) {
            _ if self.step > durable => 0,
            order if order >= self.accepted => u64::MAX,
            order => order,
        }
    }

    /// Asks relays for the time, for the sake of all that has been accepted.
    pub fn check(&mut self, now: Time, links: &mut LinkManager, tuning: &OfficeTuning) {
        let check = self.check.get_or_insert(Check { since: now, accepted: self.accepted, ask_at: now });
        if now >= check.ask_at {
            check.ask_at = now + tuning.heartbeat / 4;
            links.check_time(now);
        }
    }

    /// The store does so only if its own clock is behind.
    pub fn move_deadlines(&mut self, network_time: Time, events: &mut Events) {
        self.step = events.apply(Command::StepClock { network_time, after: self.dated_rightly });
    }

    /// Call before deadlines are looked at.
    pub fn advance(&mut self, now: Time, links: &LinkManager, events: &mut Events, tuning: &OfficeTuning) {
        let Some(network_time) = links.network_time(now) else {
            // Its deadlines go by running time.
            return (self.candidate, self.checked) = ((now, self.accepted), self.accepted);
        };
        if let Some(check) = self.check.take_if(|check| links.time_checked_at() >= check.since) {
            self.checked = self.checked.max(check.accepted);
        }
        let expected = self.last.replace((now, network_time)).map(|(then, read)| read + (now - then));
        if expected.is_some_and(|expected| network_time >= expected + tuning.clock_step) {
            self.move_deadlines(network_time, events);
        }
        if !links.rules_are_confirmed(now) {
            self.candidate = (now, self.accepted);
        } else if now >= self.candidate.0 + HEARD_WITHIN {
            self.dated_rightly = std::mem::replace(&mut self.candidate, (now, self.accepted)).1;
        }
    }
}
