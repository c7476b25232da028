//! Draws traffic and faults. Each seed uses only some kinds of fault, so that none drowns out the others.

mod mailboxes;

use super::fleet::Fleet;
use super::traffic::{FOCUS, Traffic, recent_row, time_up_to};
use crate::sim::disk::Disk;
use crate::sim::{CrashPoint, Impairment, MachineFaults, Reader, Sim};
use crate::workload::{Action, Jam, Node, Target};
use anyhow::Result;
use fastrand::Rng;
use splitmesh_flow::SharingKind;
use splitmesh_protocol::store::Progress;
use splitmesh_roster::Update;
use std::collections::BTreeSet;
use std::time::Duration;

type Fault = fn(&mut Schedule, &mut Sim) -> Result<()>;

/// With how often each is drawn, in a seed that has it.
const FAULTS: [(Fault, usize); 26] = [
    (Schedule::spend_budget, 2),
    (Schedule::stop_cleanly, 3),
    (Schedule::fail_reads, 2),
    (Schedule::damage_inbox, 2),
    (Schedule::shrink_disk, 2),
    (Schedule::skew_clock, 1),
    (Schedule::change_impairment, 2),
    (Schedule::jam, 3),
    (Schedule::crash_between_steps, 6),
    (Schedule::kill, 3),
    (Schedule::pause, 2),
    (Schedule::cut, 3),
    (Schedule::cut_one_way, 2),
    (Schedule::reset_links, 2),
    (Schedule::churn, 3),
    (Schedule::snapshot, 4),
    (Schedule::restore, 3),
    (Schedule::wipe, 2),
    (Schedule::fill_disk, 2),
    (Schedule::break_randomness, 1),
    (Schedule::slow_down, 2),
    (Schedule::change_reader, 3),
    (Schedule::cancel, 5),
    (Schedule::send_with_deadline, 5),
    (Schedule::damage, 1),
    (Schedule::change_roster, 2),
];

/// The races between two disks that go back take many particular steps in a row, so some seeds do nothing else.
const ROLLBACK_FAULTS: [(Fault, usize); 9] = [
    (Schedule::stop_cleanly, 2),
    (Schedule::snapshot, 4),
    (Schedule::restore, 6),
    (Schedule::wipe, 1),
    (Schedule::restart, 3),
    (Schedule::cancel_any, 4),
    (Schedule::send_with_deadline, 1),
    (Schedule::change_reader, 1),
    (Schedule::echo_old_frames, 2),
];

/// Others go back to any of several copies, often while the other office is away, so that a disk's history forks.
const FORK_FAULTS: [(Fault, usize); 9] = [
    (Schedule::keep_copy, 5),
    (Schedule::restore_any, 5),
    (Schedule::wipe, 2),
    (Schedule::restart, 2),
    (Schedule::kill, 2),
    (Schedule::send_away, 3),
    (Schedule::cancel_any, 2),
    (Schedule::change_reader, 1),
    (Schedule::change_impairment, 1),
];

/// In others no office ever crashes or goes back, so that nothing may be marked.
const CLEAN_FAULTS: [(Fault, usize); 6] = [
    (Schedule::stop_cleanly, 8),
    (Schedule::cut, 2),
    (Schedule::cancel, 3),
    (Schedule::send_with_deadline, 2),
    (Schedule::change_impairment, 1),
    (Schedule::echo_old_frames, 1),
];

/// In others the pair keeps earning stock, which few seeds otherwise send enough for.
const STOCK_FAULTS: [(Fault, usize); 11] = [
    (Schedule::earn_stock, 6),
    (Schedule::snapshot, 2),
    (Schedule::restore, 2),
    (Schedule::crash_between_steps, 2),
    (Schedule::break_randomness, 1),
    (Schedule::slow_down, 1),
    (Schedule::churn, 3),
    (Schedule::change_roster, 1),
    (Schedule::change_impairment, 2),
    (Schedule::jam, 2),
    (Schedule::cancel, 2),
];

/// How to end a fault that lasts.
enum Undo {
    Act(Action),
    Replace(usize),
    Machine(usize, fn(&mut MachineFaults)),
    Impairment,
    Quota(usize),
    HandOver(Box<Update>),
}

pub struct Schedule {
    fleet: Fleet,
    random: Rng,
    faults: Vec<Fault>,
    undos: Vec<Undo>,
    traffic: Traffic,
    /// Whether it sometimes waits for minutes, past every back-off and time-out.
    patient: bool,
    /// Whether it often waits long enough for a restarted office to talk.
    steady: bool,
    revoked: BTreeSet<usize>,
    updates: Vec<Update>,
    /// Copies of disks, with their offices.
    copies: Vec<(usize, Disk)>,
}

impl Schedule {
    pub fn draw(fleet: Fleet, mut random: Rng, seed: u64) -> Self {
        let density = [0.15, 0.3, 0.6][random.usize(..3)];
        let chosen = FAULTS.into_iter().filter(|_| random.f64() < density).collect();
        // Seeds with mailboxes take their turns at each kind of faults too.
        let (mut chosen, steady) = match if fleet.has_mailboxes { seed / 12 % 7 } else { seed % 12 } {
            0 => (ROLLBACK_FAULTS.to_vec(), true),
            4 => (CLEAN_FAULTS.to_vec(), true),
            6 => (FORK_FAULTS.to_vec(), true),
            10 => (STOCK_FAULTS.to_vec(), true),
            _ => (chosen, false),
        };
        chosen.extend(mailboxes::MAILBOX_FAULTS.into_iter().filter(|_| fleet.has_mailboxes));
        let faults = chosen.into_iter().flat_map(|(fault, weight)| std::iter::repeat_n(fault, weight)).collect();
        let (patient, (undos, revoked, updates, copies)) = (random.u8(..4) == 0, Default::default());
        let traffic = Traffic::draw(&fleet, &mut random);
        Self { fleet, random, faults, undos, traffic, patient, steady, revoked, updates, copies }
    }

    pub fn play(&mut self, sim: &mut Sim) -> Result<()> {
        if sim.options.deployment.sharing == SharingKind::Short && self.random.bool() {
            self.faults.extend(std::iter::repeat_n::<Fault>(Self::change_sharing, 1 + self.faults.len() / 8));
        }
        let undo_chance = [0.1, 0.3][self.random.usize(..2)];
        for _ in 0..self.random.usize(20..160) {
            match (self.random.f64(), self.random.choice(self.faults.clone())) {
                (draw, _) if draw < undo_chance => self.undo_one(sim)?,
                (draw, Some(fault)) if draw < 0.65 => fault(self, sim)?,
                _ => self.traffic.send(sim, &mut self.random),
            }
            let longest = match self.random.u8(..40) {
                0 if self.patient => 1_500.0,
                0..4 => 60.0,
                _ => 2.0,
            };
            sim.run_for(time_up_to(&mut self.random, longest));
            if self.steady && self.random.u8(..3) == 0 {
                sim.run_for(Duration::from_millis(self.random.u64(..3_000)));
            }
        }
        Ok(())
    }

    /// Ends every fault, but may leave as many jammers as the policy allows. Returns the offices that are members.
    pub fn end_faults(&mut self, sim: &mut Sim) -> Result<Vec<usize>> {
        sim.workload().nodes().for_each(|node| sim.set_crash_point(node, None));
        while !self.undos.is_empty() {
            self.undo_one(sim)?;
        }
        sim.workload().nodes().try_for_each(|node| sim.act(Action::Start(Target::Node(node))))?;
        let relay = self.relay(sim);
        self.updates.iter().for_each(|update| _ = sim.hand_over(Node::Relay(relay), update));
        sim.attest_if_quorum_is_lost(Node::Relay(relay))?;
        for _ in 0..self.random.u16(0..=self.fleet.policy.jammers) {
            let (relay, jam) = (self.relay(sim), self.any_jam());
            sim.act(Action::Jam { relay, jam })?;
        }
        sim.declare_faults_over();
        Ok((0..self.fleet.offices).filter(|office| !self.revoked.contains(office)).collect())
    }

    /// Gives each revoked office a successor.
    pub fn appoint_successors(&mut self, sim: &mut Sim) -> Result<()> {
        std::mem::take(&mut self.revoked).into_iter().try_for_each(|office| sim.succeed(office, self.random.bool()))
    }

    fn undo_one(&mut self, sim: &mut Sim) -> Result<()> {
        if self.undos.is_empty() {
            return Ok(());
        }
        match self.undos.swap_remove(self.random.usize(..self.undos.len())) {
            Undo::Act(action) => sim.act(action)?,
            Undo::Replace(relay) => _ = sim.replace(relay)?,
            Undo::Machine(office, undo) => sim.set_faults(office, undo),
            Undo::Quota(mailbox) => mailboxes::set_quota(sim, mailbox, None)?,
            Undo::Impairment => sim.set_impairment(Impairment::default()),
            Undo::HandOver(update) => _ = sim.hand_over(self.node(sim), &update),
        }
        Ok(())
    }

    fn office(&mut self) -> usize {
        [FOCUS.0, FOCUS.1, self.random.usize(..self.fleet.offices)][self.random.usize(..3)]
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
        if self.random.u8(..4) == 0 { vec![FOCUS.0, FOCUS.1] } else { vec![self.office()] }
    }

    fn earn_stock(&mut self, sim: &mut Sim) -> Result<()> {
        self.traffic.earn_stock(sim);
        Ok(())
    }

    fn send_with_deadline(&mut self, sim: &mut Sim) -> Result<()> {
        self.traffic.send_with_deadline(sim, &mut self.random);
        Ok(())
    }

    fn cancel(&mut self, sim: &mut Sim) -> Result<()> {
        self.traffic.cancel(sim, &mut self.random);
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
        sim.set_impairment(Impairment { repeat, put_off, put_off_for, ..Impairment::default() });
        self.undos.push(Undo::Impairment);
        Ok(())
    }

    fn restart(&mut self, sim: &mut Sim) -> Result<()> {
        let office = Node::Office(self.office());
        sim.cut_power(office);
        sim.act(Action::Start(Target::Node(office)))
    }

    fn stop_cleanly(&mut self, sim: &mut Sim) -> Result<()> {
        let office = Target::Node(Node::Office(self.office()));
        self.lasting(sim, Action::Stop(office), Action::Start(office))?;
        if self.random.bool() { sim.act(Action::Start(office)) } else { Ok(()) }
    }

    fn skew_clock(&mut self, sim: &mut Sim) -> Result<()> {
        let ms = [-1_800_000_000_000, -46_800_000, 60_000, 46_800_000, 1_000_000_000_000][self.random.usize(..5)];
        sim.act(Action::Skew { office: self.office(), ms })
    }

    fn fail_reads(&mut self, sim: &mut Sim) -> Result<()> {
        let chance = [0.3, 1.0][self.random.usize(..2)];
        self.set_faults(sim, |office| office.failing_reads = chance, |office| office.failing_reads = 0.0)
    }

    fn shrink_disk(&mut self, sim: &mut Sim) -> Result<()> {
        let limit = [0, 30_000, 1 << 20][self.random.usize(..3)];
        self.set_faults(sim, |office| office.inbox_limit = Some(limit), |office| office.inbox_limit = None)
    }

    /// Only mail that lies unread can be found damaged, so an empty inbox has its reader sent away.
    fn damage_inbox(&mut self, sim: &mut Sim) -> Result<()> {
        let inbox = sim.office_node(self.office()).disk.tables.inbox.values();
        match self.random.choice(inbox.map(|received| received.message.id).collect::<Vec<_>>()) {
            Some(id) => sim.damage_in_inbox(id),
            None => {
                self.set_faults(sim, |office| office.reader = Reader::Away, |office| office.reader = Reader::Collects)?
            }
        }
        Ok(())
    }

    fn damage(&mut self, sim: &mut Sim) -> Result<()> {
        if let Some(id) = recent_row(sim, &mut self.random).and_then(|row| sim.id(row)) {
            sim.damage(id);
        }
        Ok(())
    }

    fn change_impairment(&mut self, sim: &mut Sim) -> Result<()> {
        let [lose, repeat, put_off] = [(); 3].map(|()| [0.0, 0.02, 0.15, 0.6][self.random.usize(..4)]);
        sim.set_impairment(Impairment {
            lose,
            repeat,
            put_off,
            put_off_for: time_up_to(&mut self.random, 120.0),
            jitter: time_up_to(&mut self.random, 1.0),
        });
        self.undos.push(Undo::Impairment);
        Ok(())
    }

    fn any_jam(&mut self) -> Jam {
        let fraction = [0.3, 1.0][self.random.usize(..2)];
        let ms = [50, 3_000, 20_000, 600_000][self.random.usize(..4)];
        let on_frames = [Jam::Drop { fraction }, Jam::Alter { fraction }, Jam::Hold { ms }, Jam::Replay, Jam::Forge];
        let adaptive = [Jam::Misroute, Jam::EarlyPong, Jam::Stall, Jam::DropControl { fraction }];
        [&on_frames[..], &adaptive].concat()[self.random.usize(..9)]
    }

    fn lasting(&mut self, sim: &mut Sim, action: Action, undo: Action) -> Result<()> {
        self.undos.push(Undo::Act(undo));
        sim.act(action)
    }

    /// Safety must hold with any number of jammers.
    fn jam(&mut self, sim: &mut Sim) -> Result<()> {
        let (relay, jam) = (self.relay(sim), self.any_jam());
        self.lasting(sim, Action::Jam { relay, jam }, Action::Honest { relay })
    }

    fn crash_between_steps(&mut self, sim: &mut Sim) -> Result<()> {
        let most = [4, 20, 200][self.random.usize(..3)];
        let crash = CrashPoint {
            steps: self.random.u32(..most),
            power_cut: self.random.bool(),
            down_for: time_up_to(&mut self.random, 5.0),
        };
        sim.set_crash_point(self.node(sim), Some(crash));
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
        self.undos.push(Undo::Act(Action::Start(target)));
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
        self.undos.push(Undo::Act(Action::Heal(Target::Node(node))));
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
            self.undos.push(Undo::Replace(relay));
        }
        Ok(())
    }

    fn snapshot(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| sim.act(Action::Snapshot { office }))
    }

    fn restore(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| {
            if sim.office_node(office).snapshot.is_some() {
                self.go_back(sim, office)
            } else {
                sim.act(Action::Snapshot { office })
            }
        })
    }

    fn keep_copy(&mut self, sim: &mut Sim) -> Result<()> {
        let offices = self.offices();
        self.copies.extend(offices.into_iter().map(|office| (office, sim.office_node(office).copy_of_disk())));
        Ok(())
    }

    fn restore_any(&mut self, sim: &mut Sim) -> Result<()> {
        let Some((office, copy)) = self.random.choice(&self.copies).cloned() else { return Ok(()) };
        sim.at_office(office, |node, _| node.snapshot = Some(copy));
        self.go_back(sim, office)
    }

    /// By copying the folder back, or by the `restore` command.
    fn go_back(&mut self, sim: &mut Sim, office: usize) -> Result<()> {
        if self.random.bool() {
            return sim.act(Action::Restore { office });
        }
        sim.restore_backup(office);
        Ok(())
    }

    fn send_away(&mut self, sim: &mut Sim) -> Result<()> {
        let recipient = Target::Node(Node::Office(FOCUS.1));
        self.lasting(sim, Action::Kill(recipient), Action::Start(recipient))
    }

    fn wipe(&mut self, sim: &mut Sim) -> Result<()> {
        self.offices().into_iter().try_for_each(|office| sim.act(Action::Wipe { office }))
    }

    fn set_faults(
        &mut self,
        sim: &mut Sim,
        fault: impl FnOnce(&mut MachineFaults),
        undo: fn(&mut MachineFaults),
    ) -> Result<()> {
        let office = self.office();
        sim.set_faults(office, fault);
        self.undos.push(Undo::Machine(office, undo));
        Ok(())
    }

    fn spend_budget(&mut self, sim: &mut Sim) -> Result<()> {
        self.set_faults(sim, |office| office.budget_spent = true, |office| office.budget_spent = false)
    }

    fn fill_disk(&mut self, sim: &mut Sim) -> Result<()> {
        self.set_faults(sim, |office| office.disk_full = true, |office| office.disk_full = false)
    }

    fn break_randomness(&mut self, sim: &mut Sim) -> Result<()> {
        self.set_faults(sim, |office| office.no_randomness = true, |office| office.no_randomness = false)
    }

    fn slow_down(&mut self, sim: &mut Sim) -> Result<()> {
        let slowness = time_up_to(&mut self.random, 3.0);
        self.set_faults(sim, |office| office.slowness = slowness, |office| office.slowness = Duration::ZERO)
    }

    fn change_reader(&mut self, sim: &mut Sim) -> Result<()> {
        let reader = [Reader::Peeks, Reader::Picks, Reader::Away, Reader::Away][self.random.usize(..4)];
        self.set_faults(sim, |office| office.reader = reader, |office| office.reader = Reader::Collects)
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
        self.undos.extend(update.map(Box::new).map(Undo::HandOver));
        Ok(())
    }

    /// Half the time the sender hears of it at once, with its mail in flight.
    fn change_sharing(&mut self, sim: &mut Sim) -> Result<()> {
        let is_short = sim.founded().roster.rules().sharing == SharingKind::Short;
        let update = sim.set_sharing(if is_short { SharingKind::Full } else { SharingKind::Short })?;
        if self.random.bool() {
            sim.hand_over(Node::Office(FOCUS.0), &update);
        }
        self.updates.push(update.clone());
        self.undos.push(Undo::HandOver(update.into()));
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
    (0..sim.workload().relays.len()).filter(|&relay| sim.relay_node(relay).present).collect()
}
