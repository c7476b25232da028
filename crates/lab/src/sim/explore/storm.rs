//! Draws traffic and faults. Each seed uses only some kinds of fault, so that none drowns out the others.

use super::fleet::Fleet;
use crate::sim::disk::Disk;
use crate::sim::{Ailments, Fuse, Reader, Sim, Weather};
use crate::workload::{Action, Jam, Node, Target};
use anyhow::Result;
use fastrand::Rng;
use splitmesh_protocol::Progress;
use splitmesh_roster::Update;
use std::collections::BTreeSet;
use std::time::Duration;

type Blow = fn(&mut Storm, &mut Sim) -> Result<()>;

/// With how often each is drawn, in a seed that has it.
const BLOWS: [(Blow, usize); 20] = [
    (Storm::change_weather, 2),
    (Storm::jam, 3),
    (Storm::crash_between_steps, 6),
    (Storm::kill, 3),
    (Storm::pause, 2),
    (Storm::cut, 3),
    (Storm::cut_one_way, 2),
    (Storm::reset_links, 2),
    (Storm::churn, 3),
    (Storm::snapshot, 4),
    (Storm::restore, 3),
    (Storm::wipe, 2),
    (Storm::fill_disk, 2),
    (Storm::break_randomness, 1),
    (Storm::slow_down, 2),
    (Storm::change_reader, 3),
    (Storm::cancel, 5),
    (Storm::send_with_deadline, 5),
    (Storm::damage, 1),
    (Storm::change_roster, 2),
];

/// The races between two disks that go back take many particular steps in a row, so some seeds do nothing else.
const ROLLBACK_BLOWS: [(Blow, usize); 8] = [
    (Storm::snapshot, 4),
    (Storm::restore, 6),
    (Storm::wipe, 1),
    (Storm::restart, 3),
    (Storm::cancel_any, 4),
    (Storm::send_with_deadline, 1),
    (Storm::change_reader, 1),
    (Storm::echo_old_frames, 2),
];

/// Others go back to any of several copies, often while the other office is away, so that a disk's history forks.
const FORK_BLOWS: [(Blow, usize); 9] = [
    (Storm::shelve, 5),
    (Storm::restore_any, 5),
    (Storm::wipe, 2),
    (Storm::restart, 2),
    (Storm::kill, 2),
    (Storm::send_away, 3),
    (Storm::cancel_any, 2),
    (Storm::change_reader, 1),
    (Storm::change_weather, 1),
];

/// How to end a fault that lasts.
enum Cure {
    Act(Action),
    Replace(usize),
    Ailment(usize, fn(&mut Ailments)),
    Weather,
    HandOver(Box<Update>),
}

pub struct Storm {
    fleet: Fleet,
    random: Rng,
    blows: Vec<Blow>,
    cures: Vec<Cure>,
    /// The pair that most traffic and faults go to.
    focus: (usize, usize),
    /// Whether it sometimes waits for minutes, past every back-off and time-out.
    patient: bool,
    /// Whether it often waits long enough for a restarted office to talk.
    steady: bool,
    revoked: BTreeSet<usize>,
    updates: Vec<Update>,
    /// Copies of disks, with their offices.
    shelf: Vec<(usize, Disk)>,
}

impl Storm {
    pub fn draw(fleet: Fleet, mut random: Rng, seed: u64) -> Self {
        let density = [0.15, 0.3, 0.6][random.usize(..3)];
        let chosen = BLOWS.into_iter().filter(|_| random.f64() < density).collect();
        let (chosen, steady) = match seed % 12 {
            0 => (ROLLBACK_BLOWS.to_vec(), true),
            6 => (FORK_BLOWS.to_vec(), true),
            _ => (chosen, false),
        };
        let blows = chosen.into_iter().flat_map(|(blow, weight)| std::iter::repeat_n(blow, weight)).collect();
        let (patient, (cures, revoked, updates, shelf)) = (random.u8(..4) == 0, Default::default());
        Self { fleet, random, blows, cures, focus: (0, 1), patient, steady, revoked, updates, shelf }
    }

    pub fn rage(&mut self, sim: &mut Sim) -> Result<()> {
        let cure_chance = [0.1, 0.3][self.random.usize(..2)];
        for _ in 0..self.random.usize(20..160) {
            match (self.random.f64(), self.random.choice(self.blows.clone())) {
                (draw, _) if draw < cure_chance => self.cure_one(sim)?,
                (draw, Some(blow)) if draw < 0.65 => blow(self, sim)?,
                _ => self.send(sim),
            }
            let longest = match self.random.u8(..40) {
                0 if self.patient => 1_500.0,
                0..4 => 60.0,
                _ => 2.0,
            };
            sim.run_for(self.time_up_to(longest));
            if self.steady && self.random.u8(..3) == 0 {
                sim.run_for(Duration::from_millis(self.random.u64(..3_000)));
            }
        }
        Ok(())
    }

    /// Ends every fault, but may leave as many jammers as the policy allows. Returns the offices that are members.
    pub fn calm(&mut self, sim: &mut Sim) -> Result<Vec<usize>> {
        sim.workload().nodes().for_each(|node| sim.light_fuse(node, None));
        while !self.cures.is_empty() {
            self.cure_one(sim)?;
        }
        sim.workload().nodes().try_for_each(|node| sim.act(Action::Start(Target::Node(node))))?;
        let relay = self.relay(sim);
        self.updates.iter().for_each(|update| _ = sim.hand_over(Node::Relay(relay), update));
        for _ in 0..self.random.u16(0..=self.fleet.policy.jammers) {
            let (relay, jam) = (self.relay(sim), self.any_jam());
            sim.act(Action::Jam { relay, jam })?;
        }
        sim.declare_calm();
        Ok((0..self.fleet.offices).filter(|office| !self.revoked.contains(office)).collect())
    }

    /// Gives each revoked office a successor. Returns all the offices.
    pub fn appoint_successors(&mut self, sim: &mut Sim) -> Result<Vec<usize>> {
        std::mem::take(&mut self.revoked).into_iter().try_for_each(|office| sim.succeed(office, self.random.bool()))?;
        Ok((0..self.fleet.offices).collect())
    }

    fn cure_one(&mut self, sim: &mut Sim) -> Result<()> {
        if self.cures.is_empty() {
            return Ok(());
        }
        match self.cures.swap_remove(self.random.usize(..self.cures.len())) {
            Cure::Act(action) => sim.act(action)?,
            Cure::Replace(relay) => _ = sim.replace(relay)?,
            Cure::Ailment(office, cure) => sim.ail(office, cure),
            Cure::Weather => sim.set_weather(Weather::default()),
            Cure::HandOver(update) => _ = sim.hand_over(self.node(sim), &update),
        }
        Ok(())
    }

    /// Every order of magnitude from 100 µs up is as likely as the next, so that faults race with every step.
    fn time_up_to(&mut self, seconds: f64) -> Duration {
        let (shortest, longest) = (100_000u64, (seconds * 1e9) as u64);
        let ceiling = longest >> self.random.u32(..=(longest / shortest).ilog2());
        Duration::from_nanos(self.random.u64(ceiling / 2..=ceiling))
    }

    fn office(&mut self) -> usize {
        [self.focus.0, self.focus.1, self.random.usize(..self.fleet.offices)][self.random.usize(..3)]
    }

    /// One that has not left. Churn always leaves some.
    fn relay(&mut self, sim: &Sim) -> usize {
        self.random.choice(present_relays(sim)).unwrap_or_default()
    }

    fn node(&mut self, sim: &Sim) -> Node {
        if self.random.u8(..3) == 0 { Node::Relay(self.relay(sim)) } else { Node::Office(self.office()) }
    }

    fn target(&mut self, sim: &Sim) -> Target {
        if self.random.u8(..5) == 0 {
            Target::Operator(self.random.usize(..self.fleet.operators))
        } else {
            Target::Node(self.node(sim))
        }
    }

    /// One office, or both of the pair at once.
    fn offices(&mut self) -> Vec<usize> {
        if self.random.u8(..4) == 0 { vec![self.focus.0, self.focus.1] } else { vec![self.office()] }
    }

    fn message(&mut self) -> (usize, usize, usize) {
        let offices = self.fleet.offices;
        let from = self.random.usize(..offices);
        let any = (from, (from + self.random.usize(1..offices)) % offices);
        let (from, to) = if self.random.u8(..3) == 0 { any } else { self.focus };
        let most = match self.random.u8(..50) {
            0 => 300_000,
            1..8 => 30_000,
            _ => 4_000,
        };
        (from, to, self.random.usize(..most))
    }

    fn send(&mut self, sim: &mut Sim) {
        let (from, to, bytes) = self.message();
        for _ in 0..[1, 1, 1, 1, 2, 6][self.random.usize(..6)] {
            sim.send(from, to, bytes);
        }
    }

    fn send_with_deadline(&mut self, sim: &mut Sim) -> Result<()> {
        let (from, to, bytes) = self.message();
        sim.send_within(from, to, bytes, self.time_up_to(10.0));
        Ok(())
    }

    /// Most often the newest, whose delivery is the likeliest to be under way.
    fn recent_row(&mut self, sim: &Sim) -> Option<usize> {
        let back = [0, 0, 1, self.random.usize(..10)][self.random.usize(..4)];
        sim.workload().traffic.len().checked_sub(back + 1)
    }

    fn cancel(&mut self, sim: &mut Sim) -> Result<()> {
        self.recent_row(sim).inspect(|&row| sim.cancel(row));
        Ok(())
    }

    fn cancel_any(&mut self, sim: &mut Sim) -> Result<()> {
        let pending = (0..sim.workload().traffic.len()).filter(|&row| sim.progress(row) == Some(Progress::Pending));
        self.random.choice(pending.collect::<Vec<_>>()).inspect(|&row| sim.cancel(row));
        Ok(())
    }

    /// Frames of runs that have ended keep coming.
    fn echo_old_frames(&mut self, sim: &mut Sim) -> Result<()> {
        let [repeat, put_off] = [(); 2].map(|()| [0.0, 0.3, 0.8][self.random.usize(..3)]);
        let put_off_for = Duration::from_secs(self.random.u64(1..10));
        sim.set_weather(Weather { repeat, put_off, put_off_for, ..Weather::default() });
        self.cures.push(Cure::Weather);
        Ok(())
    }

    fn restart(&mut self, sim: &mut Sim) -> Result<()> {
        let office = Node::Office(self.office());
        sim.cut_power(office);
        sim.act(Action::Start(Target::Node(office)))
    }

    fn damage(&mut self, sim: &mut Sim) -> Result<()> {
        if let Some(id) = self.recent_row(sim).and_then(|row| sim.id(row)) {
            sim.damage(id);
        }
        Ok(())
    }

    fn change_weather(&mut self, sim: &mut Sim) -> Result<()> {
        let [lose, repeat, put_off] = [(); 3].map(|()| [0.0, 0.02, 0.15, 0.6][self.random.usize(..4)]);
        sim.set_weather(Weather {
            lose,
            repeat,
            put_off,
            put_off_for: self.time_up_to(120.0),
            jitter: self.time_up_to(1.0),
        });
        self.cures.push(Cure::Weather);
        Ok(())
    }

    fn any_jam(&mut self) -> Jam {
        let fraction = [0.3, 1.0][self.random.usize(..2)];
        let ms = [50, 3_000, 20_000, 600_000][self.random.usize(..4)];
        [Jam::Drop { fraction }, Jam::Alter { fraction }, Jam::Hold { ms }, Jam::Replay, Jam::Forge, Jam::Misroute]
            [self.random.usize(..6)]
    }

    fn lasting(&mut self, sim: &mut Sim, action: Action, cure: Action) -> Result<()> {
        self.cures.push(Cure::Act(cure));
        sim.act(action)
    }

    /// Safety must hold with any number of jammers.
    fn jam(&mut self, sim: &mut Sim) -> Result<()> {
        let (relay, jam) = (self.relay(sim), self.any_jam());
        self.lasting(sim, Action::Jam { relay, jam }, Action::Honest { relay })
    }

    fn crash_between_steps(&mut self, sim: &mut Sim) -> Result<()> {
        let most = [4, 20, 200][self.random.usize(..3)];
        let fuse =
            Fuse { steps: self.random.u32(..most), power_cut: self.random.bool(), down_for: self.time_up_to(5.0) };
        sim.light_fuse(self.node(sim), Some(fuse));
        Ok(())
    }

    fn kill(&mut self, sim: &mut Sim) -> Result<()> {
        let target = self.target(sim);
        match target {
            Target::Node(node) if self.random.bool() => sim.cut_power(node),
            _ => sim.act(Action::Kill(target))?,
        }
        if self.random.bool() {
            return sim.act(Action::Start(target));
        }
        self.cures.push(Cure::Act(Action::Start(target)));
        Ok(())
    }

    fn pause(&mut self, sim: &mut Sim) -> Result<()> {
        let target = self.target(sim);
        self.lasting(sim, Action::Pause(target), Action::Resume(target))
    }

    fn cut(&mut self, sim: &mut Sim) -> Result<()> {
        let target = self.target(sim);
        self.lasting(sim, Action::Cut(target), Action::Heal(target))
    }

    fn cut_one_way(&mut self, sim: &mut Sim) -> Result<()> {
        let (node, outward) = (self.node(sim), self.random.bool());
        sim.cut_one_way(node, outward);
        self.cures.push(Cure::Act(Action::Heal(Target::Node(node))));
        Ok(())
    }

    fn reset_links(&mut self, sim: &mut Sim) -> Result<()> {
        let node = self.node(sim);
        (0..self.random.u8(1..8)).for_each(|_| sim.reset_a_link(node));
        Ok(())
    }

    fn churn(&mut self, sim: &mut Sim) -> Result<()> {
        for _ in 0..[1, 1, 2, 5][self.random.usize(..4)].min(present_relays(sim).len() - 1) {
            let relay = self.relay(sim);
            sim.act(Action::Leave { relay })?;
            self.cures.push(Cure::Replace(relay));
        }
        Ok(())
    }

    fn snapshot(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| sim.act(Action::Snapshot { office }))
    }

    fn restore(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| {
            sim.act(if sim.desk(office).snapshot.is_some() {
                Action::Restore { office }
            } else {
                Action::Snapshot { office }
            })
        })
    }

    fn shelve(&mut self, sim: &mut Sim) -> Result<()> {
        let offices = self.offices();
        self.shelf.extend(offices.into_iter().map(|office| (office, sim.desk(office).disk.clone())));
        Ok(())
    }

    fn restore_any(&mut self, sim: &mut Sim) -> Result<()> {
        let Some((office, copy)) = self.random.choice(&self.shelf).cloned() else { return Ok(()) };
        sim.at_desk(office, |desk, _| desk.snapshot = Some(copy));
        sim.act(Action::Restore { office })
    }

    fn send_away(&mut self, sim: &mut Sim) -> Result<()> {
        let recipient = Target::Node(Node::Office(self.focus.1));
        self.lasting(sim, Action::Kill(recipient), Action::Start(recipient))
    }

    fn wipe(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| sim.act(Action::Wipe { office }))
    }

    fn ail(&mut self, sim: &mut Sim, ailment: impl FnOnce(&mut Ailments), cure: fn(&mut Ailments)) -> Result<()> {
        let office = self.office();
        sim.ail(office, ailment);
        self.cures.push(Cure::Ailment(office, cure));
        Ok(())
    }

    fn fill_disk(&mut self, sim: &mut Sim) -> Result<()> {
        self.ail(sim, |office| office.disk_full = true, |office| office.disk_full = false)
    }

    fn break_randomness(&mut self, sim: &mut Sim) -> Result<()> {
        self.ail(sim, |office| office.no_randomness = true, |office| office.no_randomness = false)
    }

    fn slow_down(&mut self, sim: &mut Sim) -> Result<()> {
        let slowness = self.time_up_to(3.0);
        self.ail(sim, |office| office.slowness = slowness, |office| office.slowness = Duration::ZERO)
    }

    fn change_reader(&mut self, sim: &mut Sim) -> Result<()> {
        let reader = [Reader::Peeks, Reader::Picks, Reader::Away, Reader::Away][self.random.usize(..4)];
        self.ail(sim, |office| office.reader = reader, |office| office.reader = Reader::Collects)
    }

    /// The update goes to any node at any later time, so updates also come late and out of order.
    fn change_roster(&mut self, sim: &mut Sim) -> Result<()> {
        let office = self.random.usize(..self.fleet.offices);
        let update = match self.random.u8(..4) {
            0 if self.revoked.insert(office) => Some(sim.revoke(office)?),
            0 | 1 => {
                self.revoked.remove(&office);
                return sim.succeed(office, self.random.bool());
            }
            _ => self.merge(sim)?,
        };
        self.updates.extend(update.clone());
        self.cures.extend(update.map(Box::new).map(Cure::HandOver));
        Ok(())
    }

    fn merge(&mut self, sim: &mut Sim) -> Result<Option<Update>> {
        let rules = sim.founded().roster.rules();
        let owners: Vec<usize> = rules.operators.values().map(|operator| operator.owner.0.into()).collect();
        let [first, second] = [(); 2].map(|()| self.random.usize(..self.fleet.operators));
        let merged: Vec<usize> =
            owners.iter().map(|&owner| if owner == owners[second] { owners[first] } else { owner }).collect();
        (merged != owners && self.fleet.is_safe_under(&merged)).then(|| sim.merge_owners(first, second)).transpose()
    }
}

fn present_relays(sim: &Sim) -> Vec<usize> {
    (0..sim.workload().relays.len()).filter(|&relay| sim.post(relay).present).collect()
}
