//! After the last fault a network is as it was (R29): steady mail waits no longer than in a control, and no office
//! pings beyond its budget. The control is the same network after both offices have restarted, which ends every estimate.

use super::settles;
use super::traffic::FOCUS;
use crate::check::Promise;
use crate::sim::Sim;
use crate::workload::{Action, Node, Target};
use anyhow::Result;
use splitmesh_protocol::wire::Frame;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A measured rate does not always come back under notes alone, so one such seed is no breach, and many are.
pub const STAYED_SLOW: &str = "seed whose notes stayed slow after the last fault";
pub const SEEDS_FOR_ONE_SLOW: u64 = 50;

const NOTES: usize = 24;
/// Estimates get so long to come back before each run of notes. Jammers make single runs uneven, so the best counts.
const REST: Duration = Duration::from_secs(20);
const RUNS: usize = 3;
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const HEADERS: usize = 128;
/// The pings that confirm an office's rules and its time are outside the budget.
const OTHER_PINGS_A_SECOND: f64 = 5.0;

pub fn check(sim: &mut Sim) -> Result<()> {
    let first = sim.send(FOCUS.0, FOCUS.1, 100);
    sim.run_until(LONGEST_WAIT, |sim| sim.wait_of(first).is_some());
    // Each leaves before the receipt of the last.
    let gap = sim.wait_of(first).unwrap_or(LONGEST_WAIT);
    let after_faults = quickest_run(sim, gap);
    let everyone = Vec::from_iter(0..sim.offices());
    if !settles(sim, &everyone) {
        return Ok(());
    }
    restart(sim, FOCUS.0)?;
    restart(sim, FOCUS.1)?;
    let mut control = Duration::ZERO;
    let is_about_as_slow = |_| {
        control = control.max(median_wait(sim, gap));
        after_faults <= control * 3 / 2 + Duration::from_millis(50)
    };
    if !(0..RUNS).any(is_about_as_slow) {
        sim.checker
            .trace(format_args!("notes wait {after_faults:.2?} after faults, and {control:.2?} after a restart"));
        sim.checker.count(STAYED_SLOW);
    }
    settles(sim, &everyone);
    Ok(())
}

fn restart(sim: &mut Sim, office: usize) -> Result<()> {
    let (seats, target) = (sim.seats().into_iter().filter(|seat| seat.0 == office), Target::Node(Node::Office(office)));
    if seats.clone().count() == 0 {
        return sim.act(Action::Kill(target)).and_then(|()| sim.act(Action::Start(target)));
    }
    sim.cut_all_members(office);
    sim.run_for(Duration::from_secs(1));
    seats.for_each(|seat| sim.restart_member(seat));
    Ok(())
}

fn quickest_run(sim: &mut Sim, gap: Duration) -> Duration {
    (0..RUNS).map(|_| median_wait(sim, gap)).min().unwrap_or_default()
}

fn median_wait(sim: &mut Sim, gap: Duration) -> Duration {
    sim.run_for(REST);
    let (began, bytes) = (sim.now(), watch_frames(sim));
    let send = |_| {
        let row = sim.send(FOCUS.0, FOCUS.1, 100);
        sim.run_for(gap);
        row
    };
    let rows = Vec::from_iter((0..NOTES).map(send));
    sim.run_until(LONGEST_WAIT, |sim| sim.wait_of(rows[NOTES - 1]).is_some());
    sim.set_filter(None);
    check_pings(sim, bytes.load(Relaxed), sim.now() - began);
    let mut waits = Vec::from_iter(rows.iter().map(|row| sim.wait_of(*row).unwrap_or(LONGEST_WAIT)));
    waits.sort_unstable();
    waits[NOTES / 2]
}

/// Starts to count pings, and gives the count of bytes between offices.
fn watch_frames(sim: &mut Sim) -> Arc<AtomicUsize> {
    let bytes = Arc::new(AtomicUsize::new(0));
    let shared = bytes.clone();
    sim.network.pings = Default::default();
    sim.set_filter(Some(Box::new(move |_, frame| {
        if let Frame::Forward { body, .. } = frame {
            shared.fetch_add(body.len() + HEADERS, Relaxed);
        }
        true
    })));
    bytes
}

/// Pongs would not do, since a jammer sends them unasked.
fn check_pings(sim: &mut Sim, bytes_between_offices: usize, time: Duration) {
    let budget = sim.options.tuning.links.budget;
    let (depth, bytes) = (budget.depth_for(sim.workload().relays.len()) as f64, bytes_between_offices as f64);
    let for_trouble = depth * (1.0 + time.div_duration_f64(budget.refill)) + bytes / budget.bytes_for_a_frame as f64;
    let for_rates = f64::from(budget.probes.burst)
        + time.div_duration_f64(budget.probes.interval)
        + bytes / budget.bytes_for_a_probe[0] as f64;
    let by_host = std::mem::take(&mut sim.network.pings).into_inner().unwrap_or_default();
    for office in 0..sim.offices() {
        let own = by_host.iter().filter(|(host, _)| sim.hosts[**host].node == Node::Office(office));
        let pings: usize = own.map(|(_, pings)| pings).sum();
        let members = sim.seats().iter().filter(|seat| seat.0 == office).count().max(1) as f64;
        let allowed = (for_trouble + for_rates + OTHER_PINGS_A_SECOND * time.as_secs_f64()) * members;
        if pings as f64 > allowed {
            let what = format!("office {office} sent {pings} pings in {time:.1?}, and its budget allows {allowed:.0}");
            sim.checker.breach(Promise::Progress, what);
        }
    }
}
