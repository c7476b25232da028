//! Up to 30 offices send one several times what its link carries, in messages of up to 8 MiB, while faults strike.
//! Every pause, the time to drain, the bytes that are resent and each office's memory have a bound (R21, R22).

use super::pauses::{LinkLoads, Pauses, pending_waves, round_trip};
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
    /// Memory and scratch disk for messages that are half received.
    hub_space: usize,
    /// The offices that a fault struck, and when it ended.
    returns: Vec<(usize, Duration)>,
}

pub fn play(options: Options, mut random: Rng) -> Result<Sim> {
    let (mut sim, hub_space) = draw_network(options, &mut random)?;
    let faults: Vec<Fault> = FAULTS.into_iter().filter(|_| random.u8(..4) == 0).collect();
    let jammers = random.u16(..=sim.options.deployment.policy.jammers);
    let slack = if faults.is_empty() && jammers == 0 { CALM_SLACK } else { FAULT_SLACK };
    let pauses = [Priority::Urgent, Priority::Bulk].map(|lowest| Pauses::new(&sim, lowest, slack));
    let (working, has_channels) = ((0..sim.offices()).collect(), random.u8(..4) > 0);
    let (at_risk, has_wiped_hub, returns) = Default::default();
    let mut trial = Trial { random, working, pauses, slack, at_risk, has_channels, has_wiped_hub, hub_space, returns };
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

/// Its plans cost at most 2.3 times a message, so that the largest fits the default memory. Also gives the hub's space.
fn draw_network(mut options: Options, random: &mut Rng) -> Result<(Sim, usize)> {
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
    let hub_memory = [16, 24, 40, 40][random.usize(..4)];
    for office in 0..=senders {
        let memory = if office == HUB { hub_memory } else { 40 };
        sim.configure(office, |config| config.memory_bytes = memory * MIB);
        sim.checker.trace(format_args!("{:?}, {memory} MiB", workload.offices[office]));
    }
    // One sender may fill only a part of the disk, and that part must hold the largest message.
    let disk_bytes = (random.u8(..4) == 0).then(|| (random.usize(32..64) * MIB) as u64);
    sim.set_faults(HUB, |faults| faults.disk_bytes = disk_bytes);
    sim.checker.trace(format_args!("{policy:?}, {operators} operators of {each}, {:?}", sim.options.deployment));
    sim.bring_up();
    // The scratch file takes half of the room that it leaves to the inbox.
    let (least, most) = sim.options.tuning.office.scratch_bytes.clone().into_inner();
    let scratch = disk_bytes.map_or(most, |bytes| (bytes as usize / 3).clamp(least, most));
    Ok((sim, hub_memory * MIB / 4 + scratch))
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
        let stricken = everyone.iter().filter(|office| !self.working.contains(office));
        self.returns.extend(stricken.map(|office| (*office, sim.now())));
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
        let in_turns = self.time_in_turns(sim, &backlog);
        let allowed = |(carrying, round_trips): (Duration, _)| carrying.mul_f64(MOST_TIME).max(in_turns) + round_trips;
        let bound = bounds.map(allowed).max().map(|allowed| allowed + self.slack);
        if let Some(bound) = bound.filter(|bound| sim.now() - start > *bound) {
            let what =
                format!("a backlog took {:.1?} to drain, over {bound:.1?}, ending with {last:x?}", sim.now() - start);
            sim.checker.breach(Promise::Progress, what);
        }
    }

    /// If the hub has no space for all of its backlog half received, messages must wait for each other. This is the
    /// bound of list scheduling: a message that waits while there is space for it breaks it.
    fn time_in_turns(&self, sim: &Sim, backlog: &[MessageId]) -> Duration {
        let size_and_time = |id: &MessageId| {
            let size = sim.office_node(id.from.0 as usize).disk.tables.sent.get(id)?.message.body_len;
            let (alone, _) = LinkLoads::of(sim, [(*id, sim.checker.wave_bytes(*id))]).times(sim, *id);
            Some((size as usize, alone))
        };
        let inbound: Vec<_> = backlog.iter().filter(|id| id.to.0 as usize == HUB).filter_map(size_and_time).collect();
        if inbound.iter().map(|(size, _)| size).sum::<usize>() <= self.hub_space {
            return Duration::ZERO;
        }
        let surely_used = (self.hub_space - inbound.iter().map(|(size, _)| *size).max().unwrap_or(0)) as f64;
        let longest = inbound.iter().map(|(_, time)| *time).max().unwrap_or_default();
        longest.mul_f64(MOST_TIME) + inbound.iter().map(|(size, time)| time.mul_f64(*size as f64 / surely_used)).sum()
    }

    /// It was keyed after its recipient came back from a fault, and sooner than its sender could have heard of that.
    fn was_keyed_unaware(&self, sim: &Sim, id: MessageId) -> bool {
        let is_just_after = |at: Duration, end: Duration| end <= at && at < end + round_trip(sim, id);
        let mut ends = self.returns.iter().filter(|(office, _)| *office == id.to.0 as usize);
        sim.checker.keyed_at(id).is_some_and(|at| ends.any(|(_, end)| is_just_after(at, *end)))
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
        let wave_of = |id| sim.checker.wave_bytes(id);
        let ids = rows.filter_map(|row| sim.id(row));
        let (waves, unaware) = (ids.clone(), ids.filter(|id| self.was_keyed_unaware(sim, *id)));
        let (waves, at_risk) = (waves.map(wave_of).sum::<u64>(), self.at_risk + unaware.map(wave_of).sum::<u64>());
        let bound = (waves as f64 * MOST_BYTES) as u64 + at_risk + (sim.offices() * MIB / 2) as u64;
        if sim.checker.share_bytes > bound {
            let what = format!(
                "{} bytes of shares were sent for first waves of {waves}, over {bound}",
                sim.checker.share_bytes
            );
            sim.checker.breach(Promise::Progress, what);
        }
    }
}

fn check_memory(sim: &mut Sim) {
    for office in 0..sim.offices() {
        let Some((held, budget)) = sim.status(office).map(|it| (it.memory_bytes, it.memory_budget_bytes)) else {
            continue;
        };
        if held > budget {
            sim.checker
                .breach(Promise::Progress, format_args!("office {office} holds {held} bytes, over its {budget}"));
        }
    }
}
