//! Up to 30 offices send one several times what its link carries, in messages of up to 8 MiB, while faults strike.
//! Every pause, the time to drain, the bytes that are resent and each office's memory have a bound (R21, R22).

use super::pauses::{LinkLoads, Pauses, pending_waves};
use super::traffic::time_up_to;
use crate::check::Promise;
use crate::sim::{Mail, Options, Sim, uniform_workload};
use crate::workload::{Action, Jam, Node, Priority as Mark, Target};
use anyhow::Result;
use fastrand::Rng;
use splitmesh_flow::Policy;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_sharing::Priority;
use std::time::Duration;

const HUB: usize = 0;
const MIB: usize = 1 << 20;
const LARGEST: usize = 8 * MIB;
/// Bytes of shares for a byte of message, with all relays there.
const USUAL_COST: f64 = 2.3;
const TICK: Duration = Duration::from_millis(200);
/// With nothing wrong, for pacing and polls. After a fault, also to notice it and to link again.
const CALM_SLACK: Duration = Duration::from_secs(10);
const FAULT_SLACK: Duration = Duration::from_secs(40);
/// Of the time that the links need, and of the first waves' bytes.
const MOST_TIME: f64 = 1.5;
const MOST_BYTES: f64 = 1.25;

type Fault = fn(&mut Trial, &mut Sim) -> Result<()>;

const FAULTS: [Fault; 6] =
    [Trial::restart, Trial::wipe_hub, Trial::close_office, Trial::lose_sender, Trial::lose_relays, Trial::go_quiet];

struct Trial {
    random: Rng,
    /// The offices whose mail must be moving.
    working: Vec<usize>,
    pauses: [Pauses; 2],
    slack: Duration,
    /// The bytes that faults may have made senders repeat.
    at_risk: u64,
    has_channels: bool,
    has_wiped_hub: bool,
}

pub fn play(options: Options, mut random: Rng) -> Result<Sim> {
    let mut sim = draw_network(options, &mut random)?;
    let faults: Vec<Fault> = FAULTS.into_iter().filter(|_| random.u8(..4) == 0).collect();
    let jammers = random.u16(..=sim.options.deployment.policy.jammers);
    let slack = if faults.is_empty() && jammers == 0 { CALM_SLACK } else { FAULT_SLACK };
    let pauses = [Priority::Urgent, Priority::Bulk].map(|lowest| Pauses::new(&sim, lowest, slack));
    let (working, has_channels) = ((0..sim.offices()).collect(), random.u8(..4) > 0);
    let mut trial = Trial { random, working, pauses, slack, at_risk: 0, has_channels, has_wiped_hub: false };
    (0..jammers).try_for_each(|_| trial.start_jammer(&mut sim))?;
    let rounds = trial.random.usize(1..=4);
    let bytes = [4, 4, 12, 24, 24, 48][trial.random.usize(..6)] * MIB / rounds;
    for _ in 0..rounds {
        trial.offer(&mut sim, bytes);
        if let Some(fault) = trial.random.choice(&faults).filter(|_| sim.checker.breaches.is_empty()) {
            fault(&mut trial, &mut sim)?;
        }
    }
    sim.declare_faults_over();
    trial.drain(&mut sim);
    trial.check_bytes(&mut sim);
    Ok(sim)
}

/// Its plans cost at most [`USUAL_COST`], so that the largest fits the default memory.
fn draw_network(mut options: Options, random: &mut Rng) -> Result<Sim> {
    let (policy, operators, each) = match random.u8(..20) {
        0 => (Policy::default(), 12, 6),
        1..8 => (Policy { spies: 2, jammers: 2 }, 6, 4),
        _ => (Policy { spies: 1, jammers: 1 }, random.usize(5..=6), 3),
    };
    let senders = if random.u8(..6) == 0 { random.usize(8..=30) } else { random.usize(1..=4) };
    let mut workload = uniform_workload(operators, operators * each, 1 + senders);
    workload.delays_ms = vec![vec![[0.1, 5.0, 40.0][random.usize(..3)]]];
    let links = [(1000.0, 0.1), (1000.0, 0.1), (40.0, 5.0), (5.0, 30.0), (2.0, 300.0), (1.0, 20.0)];
    let usual = links[random.usize(..links.len())];
    for (number, office) in workload.offices.iter_mut().enumerate() {
        let (mbit_s, delay_ms) = if number == HUB || random.u8(..4) == 0 { links[random.usize(..6)] } else { usual };
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = (mbit_s, mbit_s, delay_ms);
    }
    (options.deployment.policy, options.deployment.unknown_rates) = (policy, random.bool());
    let mut sim = Sim::new(&workload, options)?;
    for office in 0..=senders {
        let memory = if office == HUB { [16, 24, 40, 40][random.usize(..4)] } else { 40 };
        sim.configure(office, |config| config.memory_bytes = memory * MIB);
        sim.checker.trace(format_args!("{:?}, {memory} MiB", workload.offices[office]));
    }
    // One sender may fill only a part of the disk, and that part must hold the largest message.
    let disk_bytes = (random.u8(..4) == 0).then(|| (random.usize(32..64) * MIB) as u64);
    sim.set_faults(HUB, |faults| faults.disk_bytes = disk_bytes);
    sim.checker.trace(format_args!("{policy:?}, {operators} operators of {each}, {:?}", sim.options.deployment));
    sim.bring_up();
    Ok(sim)
}

impl Trial {
    fn start_jammer(&mut self, sim: &mut Sim) -> Result<()> {
        let fraction = [0.3, 1.0][self.random.usize(..2)];
        let jams = [Jam::Drop { fraction }, Jam::Alter { fraction }, Jam::Hold { ms: 3_000 }, Jam::Replay, Jam::Stall];
        let relay = self.random.usize(..sim.workload().relays.len());
        sim.act(Action::Jam { relay, jam: jams[self.random.usize(..jams.len())] })
    }

    /// Offers about `bytes` at up to five times the hub's rate, or in a crowd one message from each at once.
    fn offer(&mut self, sim: &mut Sim, bytes: usize) {
        let senders = 1..sim.offices();
        if senders.len() >= 8 && self.random.bool() {
            let each = (4 * bytes / senders.len()).min(LARGEST);
            senders.for_each(|from| _ = sim.send_as(from, HUB, each, self.mail()));
            return self.run_for(sim, TICK);
        }
        let times = [0.5, 2.0, 5.0, f64::INFINITY][self.random.usize(..4)];
        let (rate, mut offered) = (times * sim.workload().offices[HUB].down_mbit_s * 125_000.0, 0);
        while offered < bytes && sim.checker.breaches.is_empty() {
            let (from, size) = (self.random.usize(senders.clone()), self.size());
            match self.random.u8(..10) {
                0 => sim.send_as(HUB, from, size.min(MIB), self.mail()),
                _ => sim.send_as(from, HUB, size, self.mail()),
            };
            offered += size;
            self.run_for(sim, Duration::from_secs_f64(size as f64 / rate));
        }
        let longest = (bytes as f64 / (sim.workload().offices[HUB].down_mbit_s * 125_000.0)).max(1.0);
        let time = time_up_to(&mut self.random, longest);
        self.run_for(sim, time);
    }

    fn size(&mut self) -> usize {
        match self.random.u8(..20) {
            0 | 1 => LARGEST,
            2 => self.random.usize(..LARGEST),
            3..6 => self.random.usize(..2 * MIB),
            6..11 => self.random.usize(..400_000),
            _ => self.random.usize(..8_000),
        }
    }

    fn mail(&mut self) -> Mail {
        let channel = [None, None, Some(0), Some(self.random.usize(..4))][self.random.usize(..4)];
        let priority = [Mark::Urgent, Mark::Normal, Mark::Normal, Mark::Bulk][self.random.usize(..4)];
        if self.has_channels { Mail { channel, priority, ..Mail::default() } } else { Mail::default() }
    }

    fn run_for(&mut self, sim: &mut Sim, time: Duration) {
        let end = sim.now() + time;
        while sim.now() < end && sim.checker.breaches.is_empty() {
            sim.run_for(TICK.min(end - sim.now()));
            self.pauses.iter_mut().for_each(|pauses| pauses.watch(sim, &self.working));
            check_memory(sim);
        }
    }

    /// Does `strike`, and `undo` after `time`. Meanwhile the mail of `spared` must go on.
    fn lasting(
        &mut self,
        sim: &mut Sim,
        spared: Vec<usize>,
        time: Duration,
        [strike, undo]: [Vec<Action>; 2],
    ) -> Result<()> {
        let everyone = std::mem::replace(&mut self.working, spared);
        let before = self.under_way_with_the_stricken(sim);
        strike.into_iter().try_for_each(|action| sim.act(action))?;
        self.run_for(sim, time.max(Duration::from_millis(1)));
        self.at_risk += before.max(self.under_way_with_the_stricken(sim));
        self.working = everyone;
        undo.into_iter().try_for_each(|action| sim.act(action))
    }

    /// Delivered mail counts, since its receipt or its recipient's disk may be lost.
    fn under_way_with_the_stricken(&self, sim: &Sim) -> u64 {
        let unsettled = (0..sim.offices()).flat_map(|office| sim.unsettled(office)).map(|sent| sent.id);
        let stricken =
            unsettled.filter(|id| [id.from, id.to].iter().any(|end| !self.working.contains(&(end.0 as usize))));
        stricken.map(|id| sim.checker.wave_bytes(id)).sum()
    }

    fn strike_office(
        &mut self,
        sim: &mut Sim,
        office: usize,
        time: Duration,
        actions: [fn(Target) -> Action; 2],
    ) -> Result<()> {
        let spared = (0..sim.offices()).filter(|other| *other != office).collect();
        self.lasting(sim, spared, time, actions.map(|action| vec![action(Target::Node(Node::Office(office)))]))
    }

    fn any_office(&mut self, sim: &Sim) -> usize {
        if self.random.bool() { HUB } else { self.random.usize(..sim.offices()) }
    }

    fn restart(&mut self, sim: &mut Sim) -> Result<()> {
        let (office, time) = (self.any_office(sim), time_up_to(&mut self.random, 8.0));
        self.strike_office(sim, office, time, [Action::Kill, Action::Start])
    }

    fn wipe_hub(&mut self, sim: &mut Sim) -> Result<()> {
        self.has_wiped_hub = true;
        self.strike_office(sim, HUB, Duration::ZERO, [Action::Kill, |_| Action::Wipe { office: HUB }])
    }

    fn close_office(&mut self, sim: &mut Sim) -> Result<()> {
        let (office, time) = (self.any_office(sim), Duration::from_secs([2, 12, 44][self.random.usize(..3)]));
        self.strike_office(sim, office, time, [Action::Pause, Action::Resume])
    }

    /// It stays away for longer than the others may wait.
    fn lose_sender(&mut self, sim: &mut Sim) -> Result<()> {
        let (lost, other) = (self.random.usize(1..sim.offices()), self.random.usize(1..sim.offices()));
        sim.send(other, HUB, LARGEST);
        self.strike_office(sim, lost, 3 * FAULT_SLACK, [Action::Kill, Action::Start])
    }

    /// Up to half of them are killed or paused, and the hub may restart meanwhile.
    fn lose_relays(&mut self, sim: &mut Sim) -> Result<()> {
        let all = sim.workload().relays.len();
        let count = self.random.usize(all / 8..=all / 2 + 1);
        let targets: Vec<Target> = self
            .random
            .choose_multiple(0..all, count)
            .into_iter()
            .map(|relay| Target::Node(Node::Relay(relay)))
            .collect();
        let actions: [fn(Target) -> Action; 2] =
            if self.random.bool() { [Action::Kill, Action::Start] } else { [Action::Pause, Action::Resume] };
        let [mut strike, undo] = actions.map(|action| targets.iter().copied().map(action).collect::<Vec<_>>());
        if self.random.u8(..3) == 0 {
            strike.extend([Action::Kill, Action::Start].map(|action| action(Target::Node(Node::Office(HUB)))));
        }
        let time = Duration::from_millis(self.random.u64(..4_000));
        self.lasting(sim, Vec::new(), time, [strike, undo])
    }

    /// Long enough for the offices to forget what a jammer still remembers.
    fn go_quiet(&mut self, sim: &mut Sim) -> Result<()> {
        self.drain(sim);
        sim.run_for(Duration::from_secs(660));
        Ok(())
    }

    /// What is pending now must be through in not much more than the time that its links need.
    fn drain(&mut self, sim: &mut Sim) {
        self.run_for(sim, TICK);
        let start = sim.now();
        let pending = |sim: &Sim| -> Vec<_> {
            (0..sim.offices()).flat_map(|office| pending_waves(sim, office, Priority::Bulk)).map(|(id, _)| id).collect()
        };
        let (backlog, mut last) = (pending(sim), Vec::new());
        while !self.pauses.iter().all(Pauses::is_idle) && sim.checker.breaches.is_empty() {
            last = pending(sim);
            self.run_for(sim, TICK);
        }
        let loads = LinkLoads::of(sim, backlog.iter().map(|id| (*id, sim.checker.wave_bytes(*id))));
        let bounds = backlog.iter().map(|id| loads.times(sim, *id));
        let bound = bounds.map(|(carrying, round_trips)| carrying.mul_f64(MOST_TIME) + round_trips + self.slack).max();
        if let Some(bound) = bound.filter(|bound| sim.now() - start > *bound) {
            let what =
                format!("a backlog took {:.1?} to drain, over {bound:.1?}, ending with {last:x?}", sim.now() - start);
            sim.checker.breach(Promise::Progress, what);
        }
    }

    /// Each sender may also lose one first window.
    fn check_bytes(&self, sim: &mut Sim) {
        let rows = 0..sim.workload().traffic.len();
        // A hub that was wiped may have no proof of order, which the checker judges.
        let is_excused = |reason| self.has_wiped_hub && reason == Reason::Superseded;
        let has_failed =
            |row| matches!(sim.progress(row), Some(Progress::Failed { reason, .. }) if !is_excused(reason));
        if let Some(row) = rows.clone().find(|row| has_failed(*row)) {
            let what = format!("row {row} is {:?}, and every relay came back", sim.progress(row));
            sim.checker.breach(Promise::Progress, what);
        }
        let waves: u64 = rows.filter_map(|row| sim.id(row)).map(|id| sim.checker.wave_bytes(id)).sum();
        let bound = (waves as f64 * MOST_BYTES) as u64 + self.at_risk + (sim.offices() * MIB / 2) as u64;
        if sim.checker.share_bytes > bound {
            let what = format!(
                "{} bytes of shares were sent for first waves of {waves}, over {bound}",
                sim.checker.share_bytes
            );
            sim.checker.breach(Promise::Progress, what);
        }
    }
}

/// A message that is keyed while relays are away can cost far more, and its shares must exist whole.
fn check_memory(sim: &mut Sim) {
    for office in 0..sim.offices() {
        let Some((held, budget)) = sim.status(office).map(|it| (it.memory_bytes, it.memory_budget_bytes)) else {
            continue;
        };
        let beyond_usual = |(id, wave): (MessageId, u64)| {
            let body_len = sim.office_node(office).disk.tables.sent[&id].message.body_len;
            wave.saturating_sub((f64::from(body_len) * USUAL_COST) as u64) as usize
        };
        if held > budget + pending_waves(sim, office, Priority::Bulk).map(beyond_usual).max().unwrap_or(0) {
            sim.checker
                .breach(Promise::Progress, format_args!("office {office} holds {held} bytes, over its {budget}"));
        }
    }
}
