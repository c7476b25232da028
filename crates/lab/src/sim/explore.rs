//! The `explore` command: each seed draws a small network and its faults, then stops the faults and demands that
//! everything settle.

mod aftermath;
mod fleet;
mod isolation;
mod limits;
mod load;
mod members;
mod pauses;
mod pressure;
mod schedule;
mod shifts;
mod traffic;
mod wide;

pub use fleet::has_mailboxes;
pub use wide::explore_wide_seed;

use super::world::{Options, Sim};
use crate::check::{Breach, Promise};
use anyhow::{Context as _, Result, ensure};
use load::Load;
use schedule::Schedule;
use splitmesh_flow::SharingKind;
use splitmesh_protocol::store::{Outgoing, Progress, Reason, Sent};
use splitmesh_protocol::{Activity, MessageId};
use splitmesh_roster::Roster;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

/// The longest back-off is 10 minutes, and a message may wait for several in turn.
const SETTLING_TIME: Duration = Duration::from_secs(40 * 60);
/// So many wide seeds must reach every limit.
const SEEDS_TO_REACH_LIMITS: usize = 10_000;
const SPREADING_TIME: Duration = Duration::from_secs(5 * 60);

#[derive(Debug, clap::Args)]
pub struct ExploreArgs {
    /// One seed, or A..B for those from A up to but not including B
    #[arg(long, value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    pub jobs: Option<NonZeroUsize>,
    /// Print each fault, durable write, warning and frame between offices
    #[arg(long)]
    pub trace: bool,
    /// Run only those of the seeds that have mailboxes
    #[arg(long)]
    pub only_mailboxes: bool,
    /// Also shrink the limits, draw large mail and overload, and bound pauses, resent bytes and memory
    #[arg(long, conflicts_with = "only_mailboxes")]
    pub wide: bool,
    /// Give the offices the node's own store and upkeep, in place of the model's
    #[arg(long, conflicts_with = "wide")]
    pub real_stores: bool,
    /// The root's first choice of shares. With short ones, it changes its mind back and forth in some seeds
    #[arg(long, value_name = "full|short", default_value_t, conflicts_with = "wide")]
    pub sharing: SharingKind,
    /// Run only the wide seeds with these remainders by 16: 13,14,15 are the overloads
    #[arg(long, requires = "wide", value_delimiter = ',', value_name = "REMAINDERS")]
    pub only: Vec<u64>,
    /// Leave these limits as they are in production, to see what else a seed finds
    #[arg(long, requires = "wide", value_delimiter = ',', value_name = "LIMITS")]
    #[arg(value_parser = clap::builder::PossibleValuesParser::new(limits::names()))]
    pub lift: Vec<String>,
}

pub fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let number = |text: &str| text.parse::<u64>().context("give a seed such as 7, or a range such as 0..1000");
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "that range holds no seeds");
    Ok(seeds)
}

/// What one seed, or many, came to.
#[derive(Debug, Default)]
pub struct Findings {
    pub breaches: Vec<(u64, Breach)>,
    pub messages: usize,
    pub events: u64,
    /// How often each outcome, warning and rare case came up.
    pub counts: BTreeMap<&'static str, u64>,
    /// How many wide seeds were seen to reach each limit. Only some are tried, each for one limit.
    pub limits: BTreeMap<&'static str, u64>,
}

impl Findings {
    fn of(seed: u64, mut sim: Sim) -> Self {
        Self {
            breaches: sim.breaches().iter().map(|breach| (seed, breach.clone())).collect(),
            messages: sim.workload().traffic.len(),
            events: sim.events(),
            counts: sim.counts().clone(),
            limits: BTreeMap::new(),
        }
    }

    /// Whether more of so many seeds stayed slow after their last fault than chance explains.
    pub fn are_many_slow(&self, seeds: usize) -> bool {
        self.counts
            .get(aftermath::STAYED_SLOW)
            .is_some_and(|slow| *slow > 2 + seeds as u64 / aftermath::SEEDS_FOR_ONE_SLOW)
    }

    pub fn add(&mut self, other: Self) {
        self.breaches.extend(other.breaches);
        self.messages += other.messages;
        self.events += other.events;
        other.counts.into_iter().for_each(|(mark, count)| *self.counts.entry(mark).or_default() += count);
        other.limits.into_iter().for_each(|(limit, count)| *self.limits.entry(limit).or_default() += count);
    }
}

/// Returns whether every seed kept every promise.
pub fn explore(args: &ExploreArgs) -> Result<bool> {
    let jobs = args.jobs.map_or_else(thread::available_parallelism, Ok)?.get();
    let chosen = args.seeds.clone().filter(|seed| !args.only_mailboxes || has_mailboxes(*seed));
    let chosen = chosen.filter(|seed| args.only.is_empty() || args.only.contains(&(seed % 16)));
    let (seeds, total) = (Mutex::new(chosen.clone()), Mutex::new(Findings::default()));
    let work = || -> Result<()> {
        while let Some(seed) = seeds.lock().ok().and_then(|mut seeds| seeds.next()) {
            // A thread's name puts the seed in the message of a panic.
            let (trace, wide, lifted) = (args.trace, args.wide, args.lift.clone());
            let options = Options { trace, real_stores: args.real_stores, ..Options::new(seed).sharing(args.sharing) };
            let run = move || if wide { explore_wide_seed(seed, trace, &lifted) } else { explore_with(options) };
            let worker = thread::Builder::new().name(format!("seed {seed}")).spawn(run)?;
            let mut findings =
                worker.join().unwrap_or_else(|_| Ok(panicked(seed))).with_context(|| format!("seed {seed}"))?;
            findings.breaches.truncate(1);
            findings.breaches.iter().for_each(|(seed, breach)| println!("seed {seed}: BREACH of {breach}"));
            total.lock().map_err(|_| anyhow::anyhow!("a worker panicked"))?.add(findings);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers
            .into_iter()
            .try_for_each(|worker| worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })?;

    let total = total.into_inner()?;
    total.counts.iter().for_each(|(mark, count)| println!("{count:>12}  {mark}"));
    let (seeds, failed) = (chosen.count(), total.breaches.len());
    println!("{seeds} seeds, {} messages, {} events: {failed} seeds with a breach", total.messages, total.events);
    let is_whole = args.wide && args.only.is_empty() && args.lift.is_empty() && seeds >= SEEDS_TO_REACH_LIMITS;
    let missed: Vec<_> = limits::names().filter(|name| is_whole && !total.limits.contains_key(name)).collect();
    total.limits.iter().for_each(|(name, count)| println!("{count:>12}  seeds seen to reach {name}"));
    missed.iter().for_each(|name| println!("never reached: {name}"));
    let are_many_slow = total.are_many_slow(seeds);
    if are_many_slow {
        println!("too many seeds stayed slow after their last fault");
    }
    Ok(failed == 0 && missed.is_empty() && !are_many_slow)
}

fn panicked(seed: u64) -> Findings {
    Findings {
        breaches: vec![(seed, Breach { promise: Promise::WholeRecord, detail: "a panic".into() })],
        ..Findings::default()
    }
}

/// Runs one seed on this thread.
pub fn explore_seed(seed: u64, trace: bool) -> Result<Findings> {
    explore_with(Options { trace, ..Options::new(seed) })
}

/// Runs the seed of these options on this thread.
pub fn explore_with(options: Options) -> Result<Findings> {
    let seed = options.seed;
    let mut sim = play_faults(seed, options)?;
    if sim.checker.breaches.is_empty() {
        aftermath::check(&mut sim)?;
    }
    if sim.options.real_stores && sim.checker.breaches.is_empty() {
        sim.run_for(Duration::from_secs(2));
        sim.check_erasure()?;
    }
    Ok(Findings::of(seed, sim))
}

fn random_of(seed: u64) -> fastrand::Rng {
    fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..))
}

/// The remainder of `kind` by 12 picks the faults.
fn play_faults(kind: u64, options: Options) -> Result<Sim> {
    let (mut random, tests_isolation) = (random_of(options.seed), tests_isolation(kind));
    let (fleet, mut sim) = fleet::draw(options, has_mailboxes(kind), tests_isolation, &mut random)?;
    if tests_isolation {
        isolation::play(&mut sim, &fleet, &mut random)?;
        check_recovery(&mut sim);
    } else if kind % 12 == 5 {
        members::play(&mut sim, &fleet, &mut random)?;
        check_recovery(&mut sim);
        members::check_alarms(&mut sim);
    } else {
        let mut schedule = Schedule::draw(fleet, random, kind);
        schedule.play(&mut sim)?;
        let members = schedule.end_faults(&mut sim)?;
        if has_mailboxes(kind) && members.len() == sim.offices() {
            shifts::settle_apart(&mut sim, &members)?;
        }
        if sim.checker.breaches.is_empty() && settles(&mut sim, &members) {
            schedule.appoint_successors(&mut sim)?;
            check_recovery(&mut sim);
        }
    }
    Ok(sim)
}

fn tests_isolation(kind: u64) -> bool {
    kind % 6 == 2
}

fn check_recovery(sim: &mut Sim) {
    let everyone: Vec<usize> = (0..sim.offices()).collect();
    if sim.checker.breaches.is_empty() && rosters_agree(sim) && settles(sim, &everyone) {
        check_conversations_go_on(sim, &everyone);
    }
}

/// Only a link that cannot carry its load in [`SETTLING_TIME`] earns more, and then only for that link's messages.
fn settles(sim: &mut Sim, members: &[usize]) -> bool {
    let start = sim.now();
    // What clients handed over before the last fault is part of the load.
    sim.run_until(SETTLING_TIME / 40, |sim| members.iter().all(|&office| sim.office_node(office).requests.is_empty()));
    let load = Load::of(sim, members);
    if sim.options.wide && !wide::drains(sim, members) {
        return false;
    }
    while sim.now() - start < SETTLING_TIME && first_unsettled(sim, members, |_| false).is_some() {
        discard_what_cannot_heal(sim, members);
        sim.run_until(SETTLING_TIME / 40, |sim| first_unsettled(sim, members, |_| false).is_none());
    }
    while first_unsettled(sim, members, |_| false).is_some() {
        let waited = sim.now() - start;
        if let Some(what) = first_unsettled(sim, members, |sent| waited < load.time_allowed(sim, sent.id)) {
            sim.checker.breach(Promise::ExactlyOnce, what);
            return false;
        }
        sim.checker.count("second of waiting for an overloaded link");
        sim.run_for(Duration::from_secs(1));
    }
    true
}

/// A damaged inbox message holds up its reader. It must heal while its sender has a good copy.
fn discard_what_cannot_heal(sim: &mut Sim, members: &[usize]) {
    let can_heal = |id: MessageId| {
        let sent = sim.office_node(id.from.0 as usize).disk.tables.sent.get(&id);
        let is_offered = |sent: &Sent| matches!(sent.message.progress, Progress::Pending | Progress::Delivered);
        members.contains(&(id.from.0 as usize)) && sent.is_some_and(|sent| is_offered(sent) && sent.content.is_some())
    };
    let inboxes = members.iter().flat_map(|&office| sim.office_node(office).disk.tables.inbox.values());
    let damaged = inboxes.filter(|received| received.message.damaged).map(|received| received.message.id);
    for id in damaged.filter(|id| !can_heal(*id)).collect::<Vec<_>>() {
        sim.checker.count("damaged at both ends");
        sim.discard(id);
    }
}

/// Every update, wherever it was handed over, reaches every node.
fn rosters_agree(sim: &mut Sim) -> bool {
    let laggard = |sim: &Sim| {
        let rosters = sim.workload().nodes().filter_map(|node| Some((node, sim.host(node).role.roster()?)));
        let newest = &sim.founded().roster;
        let keys = |roster: &Roster| -> Vec<_> {
            roster.relays().map(|(_, relay)| relay.key).chain(roster.offices().map(|(_, office)| office.key)).collect()
        };
        let mut behind = rosters.filter(|(_, roster)| roster.rules() != newest.rules() || keys(roster) != keys(newest));
        behind.next().map(|(node, _)| node)
    };
    let agree = sim.run_until(SPREADING_TIME, |sim| laggard(sim).is_none());
    if let Some(node) = laggard(sim) {
        sim.checker.breach(Promise::WholeRecord, format_args!("{node:?} never got the newest roster"));
    }
    agree
}

/// Mail for a revoked office may wait for its successor, as long as it says so.
fn first_unsettled(sim: &Sim, members: &[usize], has_time: impl Fn(&Outgoing) -> bool) -> Option<String> {
    members.iter().find_map(|&office| {
        if !sim.office_node(office).requests.is_empty() {
            return Some(format!("a client of office {office} never got an answer"));
        }
        let activity = |sent: &Outgoing| {
            sim.office_node(office).office().map(|office| office.activity(sent.id, sent.stream.priority()))
        };
        let may_wait = |sent: &Outgoing| {
            let may_yet_arrive = matches!(sent.progress, Progress::Overdue(Reason::Cancelled))
                && sim.checker.may_sealed_copy_arrive(sent.id)
                || matches!(sent.progress, Progress::Withheld(_)) && sim.checker.is_before_deadline(sent.id);
            let says_why = (sent.progress == Progress::Pending || may_yet_arrive)
                && activity(sent) == Some(Activity::Waiting(Reason::RecipientRevoked));
            !members.contains(&(sent.id.to.0 as usize)) && (says_why || sent.progress == Progress::Delivered)
        };
        let stuck =
            sim.unsettled(office).filter(|sent| !may_wait(sent) && !has_time(sent)).min_by_key(|sent| sent.order)?;
        Some(format!(
            "{} never settled: it is {:?}, {:?}, keyed: {}",
            stuck.id,
            stuck.progress,
            activity(&stuck),
            stuck.keyed
        ))
    })
}

/// Whatever has happened, a new message between any two members goes through.
fn check_conversations_go_on(sim: &mut Sim, offices: &[usize]) {
    let pairs =
        offices.iter().flat_map(|&from| offices.iter().map(move |&to| (from, to))).filter(|(from, to)| from != to);
    let rows: Vec<usize> = pairs.map(|(from, to)| sim.send(from, to, 100)).collect();
    if settles(sim, offices)
        && let Some(&row) = rows.iter().find(|&&row| sim.progress(row) != Some(Progress::Collected))
    {
        let what = format!("row {row} was sent after the last fault, and is {:?}", sim.progress(row));
        sim.checker.breach(Promise::ExactlyOnce, what);
    }
}
