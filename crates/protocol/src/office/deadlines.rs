//! Keeps the store's clock on network time, and has it give up on messages when their deadlines pass.

use super::clock_steps::ClockSteps;
use crate::conversation::Events;
use crate::link_manager::LinkManager;
use crate::store::{Command, Deadline, Header};
use crate::{Office, OfficeTuning, Time};

pub(super) struct Deadlines {
    /// Network time less running time, as it is stored, and whether this incarnation has heard it.
    offset: Option<(Time, bool)>,
    next_clock_check: Time,
    /// The earliest of each kind that the store is known to hold.
    running: Option<Time>,
    network: Option<Time>,
    /// `Expire` commands that have yet to report.
    expiring: usize,
    /// Mail may have expired while the office was off, and the store is still working through it.
    is_catching_up: bool,
    /// For a member, a reading of its own clock, and one of the store's that it heard at that moment.
    clocks: Option<(Time, Time)>,
    /// Until the store's clock reads this, it may yet take a member's last `SetClock`.
    unsettled_until: Option<Time>,
    /// Those that came too late while the store had no fresh offset. Each doubles the time that the next is given.
    late_settings: u32,
    /// Since when a member's network time has been behind the store's, by its own clock.
    behind_since: Option<Time>,
}

impl Office {
    /// Until it has heard network time, a new message's deadline would leave out any time switched off.
    pub fn knows_time(&self) -> bool {
        self.deadlines.offset.is_some_and(|(_, is_fresh)| is_fresh) || self.links.network_time(self.now).is_some()
    }

    /// A member's store passes over a `SetClock` that comes late, and only the offset in its header shows that.
    pub fn on_stored_offset(&mut self, store_time: Time, offset: Option<(Time, bool)>) {
        self.deadlines.on_stored_offset(store_time, offset);
    }
}

impl Deadlines {
    pub fn new(header: &Header) -> Self {
        let has_mail = header.outbox_messages > 0;
        Self {
            offset: header.clock_offset.map(|(offset, _)| (offset, false)),
            next_clock_check: Time::ZERO,
            running: has_mail.then_some(Time::ZERO),
            network: None,
            expiring: 0,
            is_catching_up: has_mail,
            clocks: None,
            unsettled_until: None,
            late_settings: 0,
            behind_since: None,
        }
    }

    /// A member's conversations have changed, and its last commands may never be applied.
    pub fn look_again(&mut self, header: &Header) {
        *self = Self { offset: header.clock_offset, clocks: self.clocks, ..Self::new(header) };
    }

    pub fn set_store_time(&mut self, now: Time, store_time: Time) {
        self.clocks = Some((now, store_time));
    }

    fn on_stored_offset(&mut self, store_time: Time, offset: Option<(Time, bool)>) {
        if self.unsettled_until.take_if(|until| *until < store_time).is_some() {
            self.offset = offset;
            self.late_settings = if offset.is_some_and(|(_, is_fresh)| is_fresh) { 0 } else { self.late_settings + 1 };
        }
    }

    fn store_time(&self, now: Time) -> Time {
        self.clocks.map_or(now, |(own, store)| store + now.saturating_sub(own))
    }

    /// By the stored offset. One from an earlier incarnation leaves out the time since.
    pub fn least_network_time(&self, now: Time) -> Option<Time> {
        self.offset.map(|(offset, _)| self.store_time(now) + offset)
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    pub fn note(&mut self, deadline: Deadline) {
        let (earliest, at) = match deadline {
            Deadline::Running(at) => (&mut self.running, at),
            Deadline::Network(at) => (&mut self.network, at),
        };
        *earliest = Some(earliest.map_or(at, |earliest| earliest.min(at)));
    }

    pub fn on_expired(&mut self, now: Time, earliest: Vec<Deadline>) {
        earliest.into_iter().for_each(|deadline| self.note(deadline));
        self.expiring = self.expiring.saturating_sub(1);
        self.is_catching_up &= self.expiring > 0 || self.due() <= self.store_time(now);
    }

    /// In running time. Once network time is known, deadlines of the other kind are due to be converted.
    fn due(&self) -> Time {
        let running =
            self.running.map(|at| if self.offset.is_some_and(|(_, is_fresh)| is_fresh) { Time::ZERO } else { at });
        let network = self.network.zip(self.offset).map(|(at, (offset, _))| at.saturating_sub(offset));
        running.into_iter().chain(network).min().unwrap_or(Time::MAX)
    }

    /// Returns when to be called again.
    pub fn advance(
        &mut self,
        own_now: Time,
        links: &LinkManager,
        steps: &mut ClockSteps,
        events: &mut Events,
        tuning: &OfficeTuning,
    ) -> Time {
        let now = self.store_time(own_now);
        let stored = self.offset.and_then(|(offset, is_fresh)| is_fresh.then_some(offset));
        if (stored.is_none() || now >= self.next_clock_check)
            && let Some(offset) = links.network_time(own_now).map(|time| time.saturating_sub(now))
        {
            self.next_clock_check = now + tuning.clock_step;
            // A member that has been suspended is behind, so a relay must first bear it out.
            let is_behind = self.clocks.is_some() && stored.is_some_and(|stored| stored >= offset + tuning.clock_step);
            self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(own_now));
            if stored.is_none_or(|stored| stored.abs_diff(offset) >= tuning.clock_step)
                && self.behind_since.is_none_or(|since| links.time_checked_at() >= since)
            {
                self.offset = Some((offset, true));
                let patience = tuning.clock_step.saturating_mul(2u32.saturating_pow(self.late_settings));
                self.unsettled_until = self.clocks.map(|_| now + patience);
                // A member that has just started sees no step, and another may have set the store's clock back.
                if self.clocks.is_some() {
                    steps.move_deadlines(now + offset, events);
                }
                events.apply(Command::SetClock { offset, until: self.unsettled_until });
                if self.expiring > 0 || self.network.is_some() && self.due() <= now {
                    self.is_catching_up = true;
                }
            }
        }
        if self.expiring == 0 && self.due() <= now {
            let revoked = links.roster().offices().filter(|(_, office)| office.revoked).map(|(id, _)| id).collect();
            events.apply(Command::Expire { revoked });
            (self.running, self.network, self.expiring) = (None, None, 1);
        }
        if self.expiring > 0 { Time::MAX } else { own_now.saturating_add(self.due().saturating_sub(now)) }
    }
}
