//! The `age` command: a small network lives for months, with a mailbox, restarts, churn and ever new channels.
//! They have the node's own store and upkeep. What they keep, spend and wait must level off.

use super::office::RealStore;
use super::{Mail, Options, Sim, uniform_workload};
use crate::check::Promise;
use crate::workload::{Action, Node, Target};
use anyhow::Result;
use fastrand::Rng;
use splitmesh_flow::Policy;
use std::collections::BTreeMap;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);
const OFFICES: usize = 4;
/// The first office never stops. The second restarts every day, and the last is on for a third of it.
const RESTARTING: usize = 1;
const MAILBOX: usize = 2;
const ON_SHIFTS: usize = 3;
const DISK_BYTES: u64 = 16 << 20;
const NEW_CHANNELS_AN_HOUR: usize = 4;
/// What the last third of the days may peak at, over the peak of the middle third.
const MOST_GROWTH: f64 = 1.2;

#[derive(Debug, clap::Args)]
pub struct AgeArgs {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Growth is judged from 30 days up, since some tables take ten to fill
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u16).range(1..))]
    pub days: u16,
    /// How long the offices keep their history
    #[arg(long, default_value_t = 10)]
    pub history_days: u16,
}

/// Each measure, for each day.
type Gauges = BTreeMap<&'static str, Vec<u64>>;

/// Returns whether every promise held, and nothing kept growing.
pub fn age(args: &AgeArgs) -> Result<bool> {
    let mut options = Options { any_mailbox: true, wide: true, ..Options::new(args.seed) };
    options.deployment.policy = Policy { spies: 1, jammers: 1 };
    let mut sim = Sim::new(&uniform_workload(3, 6, OFFICES), options)?;
    sim.use_real_stores(24 * HOUR * u32::from(args.history_days), Some(DISK_BYTES))?;
    sim.set_mailbox(ON_SHIFTS, Some(MAILBOX));
    sim.bring_up();
    let (mut random, mut gauges, mut first_rows) = (Rng::with_seed(args.seed), Gauges::new(), Vec::new());
    for day in 0..usize::from(args.days) {
        let (first_row, bytes_before) = (sim.workload().traffic.len(), sim.pipes(Node::Office(0)).0.bytes);
        live_a_day(&mut sim, day, &mut random)?;
        first_rows.push(first_row);
        check_upkeep(&mut sim, &first_rows, args.history_days.into())?;
        let sent = ("bytes that the first office sent", sim.pipes(Node::Office(0)).0.bytes - bytes_before);
        let measures = measure(&sim, first_row).into_iter().chain([sent]);
        measures.for_each(|(name, value)| gauges.entry(name).or_default().push(value));
    }
    sim.act(Action::Start(Target::Node(Node::Office(ON_SHIFTS))))?;
    if !sim.settle(HOUR) || sim.readings().len() < sim.workload().traffic.len() {
        sim.checker.breach(Promise::ExactlyOnce, "some mail was never read");
    }
    for (name, days) in &gauges {
        let peaks: Vec<u64> = days.chunks(days.len().div_ceil(3)).flat_map(|days| days.iter().copied().max()).collect();
        println!("{name}, at most, by thirds of the run: {peaks:?}");
        if args.days >= 30 && peaks[2] as f64 > peaks[1] as f64 * MOST_GROWTH {
            sim.checker.breach(Promise::Progress, format_args!("{name} kept growing"));
        }
    }
    sim.breaches().iter().for_each(|breach| println!("BREACH of {breach}"));
    println!("{} days, {} messages, {} events", args.days, sim.workload().traffic.len(), sim.events());
    Ok(sim.breaches().is_empty())
}

fn live_a_day(sim: &mut Sim, day: usize, random: &mut Rng) -> Result<()> {
    let process = |office| Target::Node(Node::Office(office));
    for hour in 0..24 {
        match hour {
            0 => sim.act(Action::Start(process(ON_SHIFTS)))?,
            8 => sim.act(Action::Stop(process(ON_SHIFTS)))?,
            12 if day.is_multiple_of(3) => {
                let present = (0..sim.workload().relays.len()).filter(|relay| sim.relay_node(*relay).present);
                let relay = random.choice(present.collect::<Vec<_>>()).unwrap_or_default();
                sim.act(Action::Leave { relay })?;
                sim.replace(relay)?;
            }
            _ => {}
        }
        sim.run_for(HOUR / 2);
        for channel in (0..NEW_CHANNELS_AN_HOUR).map(|nth| Some((day * 24 + hour) * NEW_CHANNELS_AN_HOUR + nth)) {
            let others = [(RESTARTING, 0), (0, ON_SHIFTS), (ON_SHIFTS, 0), (0, MAILBOX)];
            for (from, to) in [(0, RESTARTING), others[random.usize(..others.len())]] {
                let mail = Mail { channel: channel.filter(|_| random.u8(..8) > 0), ..Mail::default() };
                sim.send_as(from, to, random.usize(..60_000), mail);
            }
        }
        if hour == 16 {
            sim.run_for(Duration::from_millis(random.u64(..200)));
            sim.act(if random.bool() { Action::Kill } else { Action::Stop }(process(RESTARTING)))?;
            sim.act(Action::Start(process(RESTARTING)))?;
        }
        sim.run_for(HOUR / 2);
    }
    Ok(())
}

fn real_store(sim: &Sim, office: usize) -> &RealStore {
    sim.office_node(office).real_store.as_ref().expect("every office was given one")
}

/// At the end of a day, when no mail has moved for a while. `first_rows` has each day's first message, which the first
/// office sent. A message's key lasts for a day and up to an hour, and its record at least as long.
fn check_upkeep(sim: &mut Sim, first_rows: &[usize], history_days: usize) -> Result<()> {
    sim.check_erasure()?;
    for (days_ago, is_kept) in [(history_days.max(1), true), (history_days.max(1) + 1, false)] {
        let Some(id) = first_rows.len().checked_sub(days_ago).and_then(|day| sim.id(first_rows[day])) else { continue };
        if real_store(sim, 0).remembers(id)? != Some(is_kept) {
            sim.checker.breach(Promise::Progress, format_args!("after {days_ago} days, {id} is kept: {}", !is_kept));
        }
    }
    Ok(())
}

fn measure(sim: &Sim, first_row: usize) -> [(&'static str, u64); 6] {
    let stored: Vec<_> = (0..OFFICES).map(|office| sim.office_node(office).disk.tables.stored()).collect();
    let most = |count: &dyn Fn(usize) -> usize| (0..OFFICES).map(count).max().unwrap_or_default() as u64;
    let rows = (first_row..).zip(&sim.workload().traffic[first_row..]);
    let direct = rows.filter(|(_, message)| ![message.from, message.to].contains(&ON_SHIFTS));
    let mut waits: Vec<Duration> = direct.map(|(row, _)| sim.wait_of(row).unwrap_or(24 * HOUR)).collect();
    waits.sort_unstable();
    [
        ("cursors of one pair", stored[RESTARTING].cursors.len() as u64),
        ("queues with unsettled mail", most(&|office| stored[office].outbox.len())),
        ("bytes in flight when idle", most(&|office| sim.status(office).map_or(0, |status| status.memory_bytes))),
        ("bytes on disk", most(&|office| real_store(sim, office).bytes() as usize)),
        ("bytes of the roster", splitmesh_roster::file::export(&sim.founded().roster).len() as u64),
        ("p90 of waits in ms", waits[waits.len() * 9 / 10].as_millis() as u64),
    ]
}
