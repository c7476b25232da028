//! Wide seeds: the same faults under shrunken limits, and overload with large mail.

use super::pauses::Pauses;
use super::{Findings, SETTLING_TIME, check_recovery, discard_what_cannot_heal, limits, play_faults, pressure};
use super::{random_of, tests_isolation};
use crate::sim::{Options, Sim};
use anyhow::Result;
use splitmesh_sharing::Priority;
use std::sync::Arc;
use std::time::Duration;

/// One seed in so many runs twice, to learn whether it reached one of its limits. It is prime, to meet every kind.
const SEEDS_FOR_A_TRIAL: u64 = 5;
/// After faults of any length: for the slowest probe, redial or mute to run out.
const SLACK: Duration = Duration::from_secs(11 * 60);

/// Runs one wide seed on this thread, with the `lifted` limits as they are in production.
pub fn explore_wide_seed(seed: u64, trace: bool, lifted: &[String]) -> Result<Findings> {
    let (mut findings, shrunk) = play(seed, trace, lifted)?;
    // A run has reached a limit if it goes otherwise with that one lifted. So the product need not report it.
    let tried = random_of(seed).choice(shrunk).filter(|_| seed.is_multiple_of(SEEDS_FOR_A_TRIAL) && !trace);
    if let Some(limit) = tried
        && play(seed, false, &[lifted, &[limit.into()]].concat())?.0.events != findings.events
    {
        findings.limits.insert(limit, 1);
    }
    Ok(findings)
}

/// Of each 16 seeds, the first 12 are the ordinary kinds, one more has mailboxes, and three are overloads.
fn play(seed: u64, trace: bool, lifted: &[String]) -> Result<(Findings, Vec<&'static str>)> {
    let (kind, is_overload) = (seed / 16 * 12 + (seed % 16).min(11), seed % 16 > 12);
    // The bound on a healthy pair's wait is for the default tuning, which a third of the overloads keep too.
    let keeps_defaults = if is_overload { seed % 16 == 13 } else { tests_isolation(kind) };
    let (tuning, shrunk) = if keeps_defaults { Default::default() } else { limits::draw(random_of(!seed), lifted) };
    if trace {
        println!("{shrunk:?}: {tuning:?}");
    }
    let options = Options { trace, wide: true, tuning: Arc::new(tuning), ..Options::new(seed) };
    let sim = if is_overload {
        let mut sim = pressure::play(options, random_of(seed))?;
        if sim.offices() <= 5 {
            check_recovery(&mut sim);
        }
        sim
    } else {
        play_faults(kind, options)?
    };
    Ok((Findings::of(seed, sim), shrunk))
}

/// Watches the pending mail among `members` once the faults have ended. Returns whether no pause was too long.
pub fn drains(sim: &mut Sim, members: &[usize]) -> bool {
    let (mut pauses, start) = (Pauses::new(sim, Priority::Bulk, SLACK), sim.now());
    pauses.watch(sim, members);
    while !pauses.is_idle() && sim.checker.breaches.is_empty() && sim.now() - start < SETTLING_TIME {
        discard_what_cannot_heal(sim, members);
        sim.run_for(((sim.now() - start) / 10).clamp(Duration::from_millis(100), Duration::from_secs(5)));
        pauses.watch(sim, members);
    }
    sim.checker.breaches.is_empty()
}
