//! One host's own time, luck and events, and its line to the checker.

use super::checker::{Checker, Report};
use super::events::{EventQueue, Nanos};
use super::member::MemberEvent;
use super::network::HostIndex;
use super::office::OfficeEvent;
use super::sockets::{Connection, Segment};
use splitmesh_protocol::Time;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The true time when a simulation begins, since 1970.
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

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
    /// After a crash point.
    Restart,
    /// An office's clients have something for it.
    Serve,
    /// For the process of this start only.
    Office(u32, OfficeEvent),
    Member(u32, MemberEvent),
}

/// Carries events to another host, late and in order: between a member and its log.
pub struct Line {
    to: HostIndex,
    delays: RangeInclusive<Nanos>,
    last_arrival: Nanos,
}

impl Line {
    pub fn new(to: HostIndex, shortest: Nanos, lag: Nanos) -> Self {
        Self { to, delays: shortest..=shortest + lag, last_arrival: 0 }
    }

    pub fn post(&mut self, context: &mut Context, event: Event) {
        self.last_arrival = self.last_arrival.max(context.now() + context.random.u64(self.delays.clone()));
        context.posted.push((self.last_arrival, self.to, event));
    }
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

pub struct Context {
    pub events: EventQueue<Event>,
    pub random: fastrand::Rng,
    pub crash: Option<CrashPoint>,
    pub starts: u32,
    pub started_at: Nanos,
    pub clock_at_start: Time,
    /// How much of its clock's time in this start was sleep, truly or not.
    pub slept: Time,
    /// How far ahead its wall clock is.
    pub skew_ms: i64,
    pub reports: Vec<(Nanos, Report)>,
    /// On a [`Line`], with when and where each arrives.
    pub posted: Vec<(Nanos, HostIndex, Event)>,
    pub tracing: bool,
}

impl Context {
    pub fn new(random: fastrand::Rng, tracing: bool) -> Self {
        let (events, starts, started_at, clock_at_start, skew_ms, reports, posted) = Default::default();
        Self {
            events,
            random,
            crash: None,
            starts,
            started_at,
            clock_at_start,
            slept: Time::ZERO,
            skew_ms,
            reports,
            posted,
            tracing,
        }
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

    /// What its store goes by.
    pub fn running_time(&self) -> Time {
        self.clock() - self.slept
    }

    pub fn wall_clock(&self) -> Duration {
        let true_time = BEGINNING + Duration::from_nanos(self.now());
        Duration::from_millis((true_time.as_millis() as u64).saturating_add_signed(self.skew_ms))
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
