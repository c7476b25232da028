//! One host's own time, luck and events, and its line to the checker.

use super::checker::Checker;
use super::events::{EventQueue, MILLISECOND, Nanos};
use super::office::OfficeEvent;
use super::sockets::{Connection, Segment};
use splitmesh_protocol::Time;
use splitmesh_protocol::wire::Uptime;
use std::time::Duration;

pub enum Event {
    /// A packet reaches the far side of the downlink.
    Arrive(Segment),
    /// It is through.
    Land(Segment),
    /// What a cut held up has crossed the path again.
    Resend(Connection),
    UplinkTurns,
    Pressure(Connection, bool),
    /// A frame that was repeated or put off.
    Stray(Connection, Vec<u8>),
    Wake,
    Start,
    /// An office's clients have something for it.
    Serve,
    /// For the process of this start only.
    Office(u32, OfficeEvent),
}

/// A crash that waits for a node's next few steps.
#[derive(Clone, Copy, Debug)]
pub struct CrashPoint {
    pub steps: u32,
    pub power_cut: bool,
    pub down_for: Duration,
}

/// Going on, unless the crash point is reached.
pub type Step = Result<(), CrashPoint>;

pub type Report = Box<dyn FnOnce(&mut Checker) + Send>;

pub struct Context {
    pub events: EventQueue<Event>,
    pub random: fastrand::Rng,
    pub crash: Option<CrashPoint>,
    pub starts: u32,
    pub started_at: Nanos,
    pub clock_at_start: Time,
    boots: u64,
    booted_at: Nanos,
    pub reports: Vec<(Nanos, Report)>,
    pub tracing: bool,
}

impl Context {
    pub fn new(random: fastrand::Rng, tracing: bool) -> Self {
        let (events, starts, started_at, clock_at_start, boots, booted_at, reports) = Default::default();
        Self { events, random, crash: None, starts, started_at, clock_at_start, boots, booted_at, reports, tracing }
    }

    pub fn now(&self) -> Nanos {
        self.events.now()
    }

    /// What the process's own clock says at `now`.
    pub fn clock_at(&self, now: Nanos) -> Time {
        self.clock_at_start + Duration::from_nanos(now - self.started_at)
    }

    pub fn clock(&self) -> Time {
        self.clock_at(self.now())
    }

    pub fn reboot(&mut self) {
        (self.boots, self.booted_at) = (self.boots + 1, self.now());
    }

    pub fn uptime(&self) -> Uptime {
        Uptime { boot: self.boots, ms: (self.now() - self.booted_at) / MILLISECOND }
    }

    /// Called before each step that the world could see.
    pub fn step(&mut self) -> Step {
        if let Some(reached) = self.crash.take_if(|crash| crash.steps == 0) {
            return Err(reached);
        }
        self.crash.iter_mut().for_each(|crash| crash.steps -= 1);
        Ok(())
    }

    pub fn report(&mut self, report: impl FnOnce(&mut Checker) + Send + 'static) {
        self.reports.push((self.now(), Box::new(report)));
    }

    pub fn count(&mut self, name: &'static str) {
        self.report(move |checker| checker.count(name));
    }

    pub fn trace(&mut self, what: impl FnOnce() -> String) {
        if self.tracing {
            let what = what();
            self.report(move |checker| checker.trace(format_args!("{what}")));
        }
    }
}
