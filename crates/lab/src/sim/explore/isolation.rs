//! Two healthy offices write to each other among troublesome peers, twins and as many jammers as the policy allows.
//! Each of their messages must be read within a bound that follows from their own links alone.

use super::fleet::Fleet;
use crate::check::Promise;
use crate::shaper::wire_bytes;
use crate::sim::{Reader, Sim, Thief};
use crate::workload::{Action, Jam, Node, Target};
use anyhow::Result;
use fastrand::Rng;
use splitmesh_sharing::STRIPE_LEN;
use std::time::Duration;

const PAIR: [usize; 2] = [0, 1];
const TICK: Duration = Duration::from_millis(100);
/// For the pair to notice a flood, and for a twin to stand down.
const ONSET: Duration = Duration::from_secs(10);
/// A greeting, a grant, the shares and one repair, with each control frame lost once.
const ROUND_TRIPS: u32 = 8;
/// Delayed acks, pacing and the shortest time-outs.
const TIMERS: Duration = Duration::from_secs(1);
/// Floods on faster links would take most of a seed's time.
const MOST_JUNK_MBIT_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    Slow,
    Off,
    Paused,
    NotReading,
    CutOneWay,
    DiskFull,
    InboxFull,
    /// It floods with junk, or else with well-tagged shares.
    Stolen {
        sends_junk: bool,
    },
}

const TROUBLES: [Trouble; 9] = [
    Trouble::Slow,
    Trouble::Off,
    Trouble::Paused,
    Trouble::NotReading,
    Trouble::CutOneWay,
    Trouble::DiskFull,
    Trouble::InboxFull,
    Trouble::Stolen { sends_junk: true },
    Trouble::Stolen { sends_junk: false },
];

struct Trial<'a> {
    fleet: &'a Fleet,
    random: &'a mut Rng,
    /// With the office that each attacks, and whether it sends junk or well-tagged shares.
    thieves: Vec<(Thief, usize, bool)>,
}

pub fn play(sim: &mut Sim, fleet: &Fleet, random: &mut Rng) -> Result<()> {
    let mut trial = Trial { fleet, random, thieves: Vec::new() };
    trial.start_jammers(sim)?;
    (PAIR.len()..fleet.offices).try_for_each(|peer| trial.make_trouble(sim, peer))?;
    trial.run_for(sim, ONSET);
    for _ in 0..trial.random.usize(4..12) {
        if trial.random.u8(..8) == 0 {
            sim.start_twin(PAIR[trial.random.usize(..2)]);
            trial.run_for(sim, ONSET);
        }
        if !sim.checker.breaches.is_empty() {
            break;
        }
        trial.time_a_message(sim);
        let pause = Duration::from_millis([0, 300, 3_000, 15_000][trial.random.usize(..4)]);
        trial.run_for(sim, pause);
    }
    trial.end(sim)
}

impl Trial<'_> {
    fn start_jammers(&mut self, sim: &mut Sim) -> Result<()> {
        let fraction = [0.5, 1.0][self.random.usize(..2)];
        let tricks = [
            Jam::EarlyPong,
            Jam::Stall,
            Jam::DropControl { fraction },
            Jam::Drop { fraction },
            Jam::Pick { offices: PAIR },
        ];
        let tricks: Vec<Jam> = tricks.into_iter().filter(|_| self.random.bool()).collect();
        for &relay in &self.fleet.jammers {
            tricks.iter().try_for_each(|&jam| sim.act(Action::Jam { relay, jam }))?;
            sim.skew_clock(Node::Relay(relay), [0, -1_000_000_000, 1_000_000_000][self.random.usize(..3)]);
        }
        Ok(())
    }

    fn make_trouble(&mut self, sim: &mut Sim, peer: usize) -> Result<()> {
        let (node, victim) = (Node::Office(peer), PAIR[self.random.usize(..2)]);
        let trouble = TROUBLES[usize::from(self.random.u8(..TROUBLES.len() as u8))];
        if trouble == Trouble::Slow {
            sim.set_rates(node, 0.064, 0.064);
        }
        let (count, bytes) = [(200, 1_000), (8, 60_000), (2, 400_000)][self.random.usize(..3)];
        sim.checker.trace(format_args!("{node:?} is trouble for {victim}: {trouble:?}, {count} of {bytes} bytes"));
        for (from, to) in [(victim, peer), (peer, victim)] {
            (0..count).for_each(|_| _ = sim.send(from, to, bytes));
        }
        sim.run_for(Duration::from_millis([0, 100, 1_000][self.random.usize(..3)]));
        match trouble {
            Trouble::Slow => {}
            Trouble::Off => sim.cut_power(node),
            Trouble::Paused => sim.act(Action::Pause(Target::Node(node)))?,
            Trouble::NotReading => sim.stop_reading(node, true),
            Trouble::CutOneWay => sim.cut_one_way(node, self.random.bool()),
            Trouble::DiskFull => sim.set_faults(peer, |office| office.disk_full = true),
            Trouble::InboxFull => {
                sim.set_faults(peer, |office| (office.inbox_limit, office.reader) = (Some(20_000), Reader::Away))
            }
            Trouble::Stolen { sends_junk } => {
                self.thieves.extend(Thief::new(sim, peer, victim).map(|thief| (thief, victim, sends_junk)))
            }
        }
        Ok(())
    }

    fn run_for(&mut self, sim: &mut Sim, time: Duration) {
        if self.thieves.is_empty() {
            return sim.run_for(time);
        }
        for _ in 0..time.div_duration_f64(TICK).ceil() as u32 {
            for (thief, victim, sends_junk) in &mut self.thieves {
                let mbit_s = (1.25 * sim.workload().offices[*victim].down_mbit_s).min(MOST_JUNK_MBIT_S);
                let bytes = (mbit_s * 125_000.0 * TICK.as_secs_f64()) as usize;
                match (*sends_junk, self.fleet.is_wide && thief.office().is_multiple_of(2)) {
                    (true, _) => thief.send_junk(sim, bytes),
                    (false, true) => thief.send_whole_messages(sim, bytes),
                    (false, false) => thief.leave_messages_incomplete(sim, bytes),
                }
            }
            sim.run_for(TICK);
        }
    }

    fn time_a_message(&mut self, sim: &mut Sim) {
        let from = self.random.usize(..2);
        let (from, to, bytes) = (PAIR[from], PAIR[1 - from], [100, 4_000, 50_000][self.random.usize(..3)]);
        let (row, sent) = (sim.send(from, to, bytes), sim.now());
        while sim.wait_of(row).is_none() && sim.now() - sent <= 4 * self.bound(sim, row) {
            self.run_for(sim, TICK);
        }
        let bound = self.bound(sim, row);
        match sim.wait_of(row).filter(|wait| *wait <= bound) {
            Some(wait) if wait > bound / 2 => sim.checker.count("healthy pair's wait over half its bound"),
            Some(_) => sim.checker.count("healthy pair's wait within half its bound"),
            None => {
                let what = format!(
                    "row {row}, from healthy office {from}, waited {:.1?}, over {bound:.1?}",
                    sim.wait_of(row).unwrap_or(sim.now() - sent)
                );
                sim.checker.breach(Promise::ExactlyOnce, what);
            }
        }
    }

    /// Each peer may take an equal part of either link, and have one frame ahead on it.
    fn bound(&self, sim: &Sim, row: usize) -> Duration {
        let workload = sim.workload();
        let [from, to] = [workload.traffic[row].from, workload.traffic[row].to].map(|office| &workload.offices[office]);
        let farthest_ms = workload.delays_ms.iter().flatten().copied().fold(0.0, f64::max);
        let round_trip = Duration::from_secs_f64(2.0 * (from.delay_ms + to.delay_ms + 3.0 * farthest_ms) / 1e3);
        let bytes = sim.id(row).map_or(0, |id| sim.checker.wave_bytes(id)) as usize + STRIPE_LEN;
        let seconds = |mbit_s: f64| (self.fleet.offices - 1) as f64 * wire_bytes(bytes) as f64 * 8.0 / (mbit_s * 1e6);
        TIMERS + ROUND_TRIPS * round_trip + Duration::from_secs_f64(seconds(from.up_mbit_s) + seconds(to.down_mbit_s))
    }

    /// The jammers go on. A stolen office gets a new key.
    fn end(self, sim: &mut Sim) -> Result<()> {
        PAIR.into_iter().for_each(|office| sim.stop_twin(office));
        for peer in PAIR.len()..self.fleet.offices {
            let (node, setup) = (Node::Office(peer), &sim.workload().offices[peer]);
            sim.set_rates(node, setup.up_mbit_s, setup.down_mbit_s);
            sim.stop_reading(node, false);
            sim.set_faults(peer, |office| *office = Default::default());
            [Action::Heal, Action::Resume, Action::Start]
                .into_iter()
                .try_for_each(|undo| sim.act(undo(Target::Node(node))))?;
        }
        // What is queued on a slow link still crosses it at the old rate.
        let queued = |peer| sim.pipes(Node::Office(peer)).1.backlog(sim.now);
        sim.run_for((PAIR.len()..self.fleet.offices).map(queued).max().unwrap_or_default());
        self.thieves.iter().try_for_each(|(thief, ..)| sim.succeed(thief.office(), true))?;
        sim.declare_faults_over();
        Ok(())
    }
}
