//! Each way in which a deadline is met, under each wrong clock. Every other timer that goes by network time is covered
//! by the check that an office's network time is true whenever it has one.

use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::{Body, Frame};
use std::panic::catch_unwind;
use std::time::Duration;

const MAILBOX: usize = 2;
const OPERATORS: usize = 12;
const RELAYS: usize = 120;
const YEAR_MS: i64 = 365 * 24 * 3_600_000;
const DEADLINE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The clocks of the first operator's relays, and of so many others, which all answer before the rest.
    Operator {
        skew_ms: i64,
        jammers: usize,
    },
    OwnClock {
        skew_ms: i64,
    },
    MiscountedSleep {
        minutes: u64,
        then_restarts: bool,
    },
    FarLine {
        one_way_ms: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    SenderOff,
    SenderAsleep,
    AcceptedWithNoLink,
    RecipientOffWhileHeld,
    RecipientAsleepWhileHeld,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    fault: Fault,
    absence: Absence,
    outlasts_deadline: bool,
}

fn cases() -> Vec<Case> {
    let mut faults = vec![Fault::FarLine { one_way_ms: 1100 }, Fault::FarLine { one_way_ms: 1600 }];
    for skew_ms in [YEAR_MS, 7_200_000, -7_200_000, -100 * YEAR_MS] {
        faults.extend([0, 6].map(|jammers| Fault::Operator { skew_ms, jammers }));
        faults.push(Fault::OwnClock { skew_ms });
    }
    for minutes in [15, 180] {
        faults.extend([false, true].map(|then_restarts| Fault::MiscountedSleep { minutes, then_restarts }));
    }
    let mut cases = Vec::new();
    for fault in faults {
        use Absence::*;
        for absence in [SenderOff, SenderAsleep, RecipientOffWhileHeld, RecipientAsleepWhileHeld] {
            cases.extend([false, true].map(|outlasts_deadline| Case { fault, absence, outlasts_deadline }));
        }
        // Only the office's own count of time can date such mail.
        if !matches!(fault, Fault::MiscountedSleep { .. }) {
            let absence = AcceptedWithNoLink;
            cases.extend([false, true].map(|outlasts_deadline| Case { fault, absence, outlasts_deadline }));
        }
    }
    cases
}

fn run(Case { fault, absence, outlasts_deadline }: Case) {
    let is_held = matches!(absence, Absence::RecipientOffWhileHeld | Absence::RecipientAsleepWhileHeld);
    let sleeps = matches!(absence, Absence::SenderAsleep | Absence::RecipientAsleepWhileHeld);
    let (tested, other) = if is_held { (RECIPIENT, SENDER) } else { (SENDER, RECIPIENT) };
    let mut workload = uniform_workload(OPERATORS, RELAYS, 3);
    workload.offices[RECIPIENT].mailbox = is_held.then_some(MAILBOX);
    if let Fault::FarLine { one_way_ms } = fault {
        workload.offices[tested].delay_ms = one_way_ms.into();
    }
    let mut sim = up(&workload);
    introduce(&mut sim);
    let beginning = sim.network_time(other).unwrap() - sim.now();
    let watch = |sim: &mut Sim, time| {
        let error = |sim: &Sim| sim.network_time(tested).map(|time| time.abs_diff(beginning + sim.now()));
        assert!(!sim.run_until(time, |sim| error(sim) > Some(seconds(30))), "its time is out by {:?}", error(sim));
    };

    let leave = if sleeps { Action::Pause } else { Action::Stop };
    act(&mut sim, [if is_held { leave(office(RECIPIENT)) } else { Action::Stop(office(RECIPIENT)) }]);
    if is_held {
        // The shares of a direct try leave in time, and can wait out a sleep in a socket.
        sim.set_filter(Some(Box::new(|at, frame| match frame {
            Frame::Deliver { from, body, .. } if at == Node::Office(RECIPIENT) && from.0 as usize == SENDER => {
                !matches!(Body::parse(body), Ok(Body::Shares(_)))
            }
            _ => true,
        })));
    }
    let mut left_at = sim.now();
    sim.run_for(minutes(1));
    if absence == Absence::AcceptedWithNoLink {
        act(&mut sim, [Action::Cut(office(SENDER))]);
        restart(&mut sim, SENDER);
    }
    let row = sim.send_within(SENDER, RECIPIENT, 1_000, DEADLINE);
    sim.run_for(seconds(20));
    if is_held {
        assert!(sim.run_until(minutes(2), |sim| sim.is_held(row)), "it is not held");
        act(&mut sim, [Action::Stop(office(SENDER))]);
    } else {
        act(&mut sim, (absence != Absence::AcceptedWithNoLink).then(|| leave(office(SENDER))));
        left_at = sim.now();
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
    }
    sim.run_for(if outlasts_deadline { DEADLINE + minutes(1) } else { minutes(1) });

    let mut later_relays = Vec::new();
    match fault {
        Fault::Operator { skew_ms, jammers } => {
            let (own, others): (Vec<_>, Vec<_>) = (0..RELAYS).partition(|relay| relay % OPERATORS == 0);
            own.iter().chain(&others[..jammers]).for_each(|relay| sim.skew_clock(Node::Relay(*relay), skew_ms));
            later_relays.extend(others[8..].iter().map(|relay| Target::Node(Node::Relay(*relay))));
        }
        Fault::OwnClock { skew_ms } => sim.skew_clock(Node::Office(tested), skew_ms),
        Fault::MiscountedSleep { .. } => act(&mut sim, [Action::Cut(office(tested))]),
        Fault::FarLine { .. } => {}
    }
    act(&mut sim, later_relays.iter().copied().map(Action::Pause));
    if sleeps {
        sim.wake(Node::Office(tested), sim.now() - left_at).unwrap();
    } else if absence != Absence::AcceptedWithNoLink {
        act(&mut sim, [Action::Start(office(tested))]);
    }
    if let Fault::MiscountedSleep { minutes: extra, then_restarts } = fault {
        watch(&mut sim, seconds(2));
        sim.miscount_time(Node::Office(tested), minutes(extra));
        watch(&mut sim, seconds(70));
        if then_restarts {
            act(&mut sim, [Action::Stop(office(tested)), Action::Start(office(tested))]);
        }
    }
    act(&mut sim, [Action::Heal(office(tested))]);
    watch(&mut sim, seconds(30));
    act(&mut sim, later_relays.into_iter().map(Action::Resume));
    watch(&mut sim, minutes(3));

    assert_eq!(rows_read(&sim).contains(&row), !outlasts_deadline, "whether it is read: {:?}", sim.progress(row));
    act(&mut sim, is_held.then_some(Action::Start(office(SENDER))));
    assert!(sim.settle(minutes(3)));
    let has_failed = matches!(sim.progress(row), Some(Progress::Failed { reason: Reason::Deadline, .. }));
    assert_eq!(has_failed, outlasts_deadline);
    assert_no_breach(&mut sim);
}

fn assert_all_pass(cases: Vec<Case>) {
    let failed = Vec::from_iter(cases.iter().filter(|case| catch_unwind(|| run(**case)).is_err()));
    let lines = Vec::from_iter(failed.iter().map(|case| format!("{case:?}")));
    assert!(failed.is_empty(), "{} of {} fail:\n{}", failed.len(), cases.len(), lines.join("\n"));
}

#[test]
fn a_sample_of_wrong_clocks_makes_no_deadline_early_or_late() {
    assert_all_pass(fastrand::Rng::with_seed(1).choose_multiple(cases(), 30));
}

#[test]
#[ignore = "the sample stands for it"]
fn no_wrong_clock_makes_a_deadline_early_or_late() {
    std::thread::scope(|scope| {
        cases().chunks(30).map(Vec::from).for_each(|cases| drop(scope.spawn(|| assert_all_pass(cases))));
    });
}
