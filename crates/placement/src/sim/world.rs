//! Simulated time, and what happens in it between faults.

use super::disk::Disk;
use super::process::{LONGEST_BLOB, Process, bytes_of};
use super::replica::{Database, Entry, Group, Operation};
use crate::{Action, BLOCK, Failure, Kind, MemberId, Outcome, Put, Refusal, Report, Session, Write};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub type Verdict<T = ()> = Result<T, String>;

/// Seeds from here on put the members in zones, move them, and lose whole zones.
pub const WITH_ZONES: u64 = 1_000_000_000;
/// From here on entries also fill the writers' windows, and members say at times that they have much left to apply.
pub const WITH_BACKLOGS: u64 = 2_000_000_000;
const TICK: Duration = Duration::from_millis(250);
const FAULTS_END: Duration = Duration::from_secs(70);
const LONGEST_HEALING: Duration = Duration::from_secs(150);

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    /// As the disk has it.
    pub db: Database,
    pub process: Option<Process>,
    /// Until then it is down, or paused.
    pub back_at: Duration,
    pub is_full: bool,
    pub old_image: Option<(Disk, Database)>,
    /// Its file of bodies and its database have been through a fault that no code can keep them in step across.
    pub was_harmed: bool,
}

/// What happens at one member.
enum Event {
    Tick,
    Wake,
    Apply,
    Put { from: (MemberId, u64), id: u64, put: Put },
    Sync { from: (MemberId, u64), id: u64, offsets: Vec<u64> },
    Stored { id: u64, stored: Result<Vec<u64>, Refusal> },
    Log(Session, Entry),
}

pub struct World {
    pub rng: Rng,
    pub now: Duration,
    pub machines: BTreeMap<MemberId, Machine>,
    pub group: Group,
    pub log: Vec<Entry>,
    /// Has applied the whole log.
    pub truth: Database,
    /// Sessions whose disks lost content while they were in the view.
    pub harmed: BTreeSet<Session>,
    pub last_commands: BTreeMap<Session, u64>,
    pub reached: BTreeSet<&'static str>,
    /// Each for a member, and for one process of it unless it is a tick.
    events: BTreeMap<(Duration, u64), (MemberId, u64, Event)>,
    serial: u64,
    blobs_made: u64,
    /// Of a hundred messages between members, so many take long or are lost.
    pub bad_percent: u8,
    pub has_zones: bool,
    has_backlogs: bool,
}

/// Gives the rare cases that the run reached.
pub fn run(seed: u64) -> Verdict<BTreeSet<&'static str>> {
    let mut world = World::new(seed);
    let mut next_fault = Duration::from_secs(2);
    while world.now < FAULTS_END {
        world.run_until(next_fault, true)?;
        world.draw_fault()?;
        next_fault += Duration::from_millis(world.rng.u64(..6000));
    }
    world.heal();
    let end = world.now + LONGEST_HEALING;
    while let Err(why) = world.check_is_healed() {
        if world.now > end {
            return Err(why);
        }
        world.run_until(world.now + Duration::from_secs(3), false)?;
    }
    world.check_copies()?;
    Ok(world.reached)
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (size, bad_percent) = (rng.u16(2..=7), [0, 1, 10][rng.usize(..3)]);
        let (machines, group, log, truth, harmed, last_commands, reached, events) = Default::default();
        let (now, serial, blobs_made) = Default::default();
        let mut world = Self {
            rng,
            now,
            machines,
            group,
            log,
            truth,
            harmed,
            last_commands,
            reached,
            events,
            serial,
            blobs_made,
            bad_percent,
            has_zones: seed >= WITH_ZONES,
            has_backlogs: seed >= WITH_BACKLOGS,
        };
        (0..size).for_each(|_| world.add_member());
        world.choose_copies();
        world.log_view();
        world
    }

    pub fn add_member(&mut self) {
        let id = self.machines.keys().next_back().map_or(1, |last| last + 1);
        self.machines.insert(id, Machine::default());
        self.group.members.push(id);
        self.group.zones.extend(self.has_zones.then(|| (id, self.rng.char('a'..='c').into())));
        let delay = Duration::from_millis(self.rng.u64(..250));
        self.post(delay, (id, 0), Event::Tick);
    }

    pub fn choose_copies(&mut self) {
        self.group.copies = if self.group.members.len() >= 5 { self.rng.u8(2..=3) } else { 2 };
    }

    pub fn log_view(&mut self) {
        self.group.view += 1;
        self.append(Entry::View(self.group.clone()));
    }

    /// Says whether the entry takes effect.
    fn append(&mut self, entry: Entry) -> bool {
        let is_admitted = self.truth.apply(&entry, &mut Vec::new());
        self.log.push(entry);
        let living: Vec<_> = self.machines.iter().filter_map(|(id, it)| Some((*id, it.process.as_ref()?.id))).collect();
        for process in living {
            let delay = self.delay();
            self.post(delay, process, Event::Apply);
        }
        is_admitted
    }

    fn delay(&mut self) -> Duration {
        let longest = if self.rng.u8(..100) < self.bad_percent { 1_500_000 } else { 8_000 };
        Duration::from_micros(self.rng.u64(..longest))
    }

    fn post(&mut self, delay: Duration, (member, process): (MemberId, u64), event: Event) {
        self.serial += 1;
        self.events.insert((self.now + delay, self.serial), (member, process, event));
    }

    fn run_until(&mut self, end: Duration, has_clients: bool) -> Verdict {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (member, process, event)) = next.remove_entry();
            self.now = at;
            let machine = &self.machines[&member];
            let is_alive = machine.process.as_ref().is_some_and(|living| living.id == process);
            match event {
                Event::Tick => self.tick(member, has_clients)?,
                Event::Log(session, entry) => self.take_proposal(member, session, entry)?,
                Event::Put { from, id, .. } | Event::Sync { from, id, .. } if !is_alive => {
                    self.answer(from, id, Err(Refusal::Unable))
                }
                _ if !is_alive => {}
                _ if machine.back_at > at => self.post(machine.back_at - at, (member, process), event),
                _ => self.handle(member, event),
            }
            self.drain_writer(member);
        }
        self.now = end;
        Ok(())
    }

    fn handle(&mut self, member: MemberId, event: Event) {
        let Some(Machine { process: Some(process), disk, is_full, .. }) = self.machines.get_mut(&member) else {
            return;
        };
        match event {
            Event::Apply => process.apply(self.now, &self.log[process.db.applied..], disk),
            Event::Put { from, id, put } => match process.holder.allocate(&put) {
                Ok(_) if *is_full => {
                    process.holder.undo(&put);
                    self.answer(from, id, Err(Refusal::NoRoom));
                }
                Ok(offsets) => {
                    offsets.iter().zip(&put.blobs).for_each(|(offset, (_, len))| disk.write(*offset, *len));
                    let (own, delay) = ((member, process.id), self.delay());
                    self.post(delay, own, Event::Sync { from, id, offsets });
                }
                Err(refusal) => self.answer(from, id, Err(refusal)),
            },
            Event::Sync { from, id, offsets } => {
                disk.sync();
                self.answer(from, id, Ok(offsets));
            }
            Event::Stored { id, stored } => process.writer.on_stored(self.now, id, stored),
            Event::Wake | Event::Tick | Event::Log(..) => {}
        }
    }

    fn answer(&mut self, to: (MemberId, u64), id: u64, stored: Result<Vec<u64>, Refusal>) {
        let (is_lost, delay) = (self.rng.u8(..200) < self.bad_percent, self.delay());
        self.post(delay, to, Event::Stored { id, stored: if is_lost { Err(Refusal::Unable) } else { stored } });
    }

    fn process(&mut self, member: MemberId) -> Option<&mut Process> {
        self.machines.get_mut(&member).filter(|machine| machine.back_at <= self.now)?.process.as_mut()
    }

    fn drain_writer(&mut self, member: MemberId) -> Option<()> {
        let now = self.now;
        while let Some(action) = self.process(member)?.writer.poll(now) {
            let (delay, process) = (self.delay(), self.process(member)?);
            let from = (member, process.id);
            match action {
                Action::Put { id, put, .. } => {
                    let to = put.holder.member;
                    let living = self.machines[&to].process.as_ref().map_or(0, |process| process.id);
                    self.post(delay, (to, living), Event::Put { from, id, put });
                }
                Action::Propose { ticket, manifest, entry } => {
                    process.last_proposal_at = process.last_proposal_at.max(now + delay);
                    let (delay, operation) = (process.last_proposal_at - now, postcard::from_bytes(&entry).ok());
                    let (session, entry) =
                        (manifest.writer, Entry::Proposal { process: from.1, ticket, manifest, operation });
                    self.post(delay, from, Event::Log(session, entry));
                }
                Action::Fail { ticket, why } => {
                    process.on_failure(ticket);
                    self.reached.extend((why == Failure::NoRoom).then_some("no room"));
                    self.reached.extend((why == Failure::TooFewHolders).then_some("too few holders"));
                }
            }
        }
        let process = self.process(member)?;
        let due = process.writer.due_at().filter(|due| process.wake_at.is_none_or(|at| at <= now || *due < at))?;
        process.wake_at = Some(due);
        let own = (member, process.id);
        self.post(due.saturating_sub(now), own, Event::Wake);
        None
    }

    /// The log takes it if its process serves, which may by now be in a later session.
    fn take_proposal(&mut self, member: MemberId, session: Session, entry: Entry) -> Verdict {
        let Entry::Proposal { process, ticket, ref manifest, ref operation } = entry else { return Ok(()) };
        if self.group.serving.get(&member).is_none_or(|(_, serving)| *serving != process) {
            let living = self.machines.get_mut(&member).and_then(|machine| machine.process.as_mut());
            if let Some(living) = living.filter(|living| living.id == process) {
                living.writer.on_outcome(self.now, manifest.job, Outcome::Done);
                ticket.into_iter().for_each(|ticket| living.on_failure(ticket));
            }
            return Ok(());
        }
        let (manifest, operation) = (manifest.clone(), operation.clone());
        let case = match (self.append(entry), operation) {
            (true, Some(Operation::Store { command, .. })) => return self.check_entry(session, &manifest, command),
            (false, Some(Operation::Store { command: Some(_), .. })) => "refused command",
            (false, Some(Operation::Store { .. })) => "refused request",
            (true, Some(Operation::Report(Report::Copied(_)))) => "repair",
            (true, Some(Operation::Report(Report::Damaged(_)))) => "damage",
            (true, Some(Operation::Report(Report::Verified(_)))) => return self.check_copies(),
            _ => return Ok(()),
        };
        self.reached.insert(case);
        Ok(())
    }

    fn tick(&mut self, member: MemberId, has_clients: bool) -> Verdict {
        if !self.group.members.contains(&member) {
            return Ok(());
        }
        self.post(TICK, (member, 0), Event::Tick);
        self.keep_view(member);
        let (now, is_full) = (self.now, self.machines[&member].is_full);
        let Some(machine) = self.machines.get_mut(&member).filter(|machine| machine.back_at <= now) else {
            return Ok(());
        };
        let Some(process) = &mut machine.process else { return Ok(()) };
        if let Some(synced) = process.syncing.take() {
            machine.db = synced;
            process.holder.after_sync();
        } else if process.db.applied > machine.db.applied && self.rng.bool() {
            process.holder.before_sync();
            process.syncing = Some(process.db.clone());
        }
        if self.has_backlogs {
            let backlog = Duration::from_millis([0, 20, 3000][self.rng.usize(..3)]);
            process.writer.note_backlogs(|_| backlog);
            process.padding = self.rng.usize(..40_000);
        }
        process.erase(&mut machine.disk);
        process.mend(now, &machine.disk);
        if process.is_in_view && process.db.members.is_full(member) != is_full {
            let room = if is_full { crate::Room::None } else { crate::Room::Ample };
            process.submit(now, Kind::Repair, &Operation::Report(Report::Room(room)), Vec::new());
        }
        if has_clients && self.rng.u8(..8) == 0 {
            (0..self.rng.u8(1..6)).for_each(|_| _ = self.act_as_client(member));
            self.check_own_disk(member)?;
        }
        Ok(())
    }

    /// Does what the group does: starts a process, lets it enter, drops a silent one, and ends a removal.
    fn keep_view(&mut self, member: MemberId) {
        self.serial += 1;
        let Some(machine) = self.machines.get_mut(&member) else { return };
        let (is_away, serving) = (machine.back_at > self.now, self.group.serving.get(&member).map(|it| it.1));
        if !is_away && machine.process.is_none() {
            // A snapshot replaces the database, and leaves the file of bodies.
            if self.rng.u8(..4) == 0 {
                machine.db = self.truth.clone();
            }
            // What it verifies may have been copied back a moment ago, and lie only in the kernel's memory.
            machine.disk.sync();
            machine.process = Some(Process::start(self.serial, member, machine.db.clone()));
        }
        let living = machine.process.as_ref().map(|process| process.id).filter(|_| !is_away);
        if self.group.leaving.contains(&member)
            && !self.truth.census().holdings(&self.truth.members).needed.contains(&member)
        {
            self.reached.insert("removed");
            self.remove_member(member);
        } else if living != serving && self.rng.u8(..3) == 0 {
            self.group.serving.remove(&member);
            self.group.serving.extend(living.map(|process| (member, (self.group.view + 1, process))));
            self.log_view();
        }
    }

    fn act_as_client(&mut self, member: MemberId) -> Option<()> {
        let (now, blobs) = (self.now, self.truth.blobs.len());
        if self.rng.usize(..40) < blobs {
            let address = *self.truth.blobs.keys().nth(self.rng.usize(..blobs))?;
            self.process(member)?.submit(now, Kind::Request, &Operation::Erase(address), Vec::new());
            return None;
        }
        let writes: Vec<_> = (0..self.rng.u8(..3)).filter_map(|_| self.new_write()).collect();
        let (repeats, is_command) = (usize::from(self.rng.u8(..8) == 0), self.rng.bool());
        let process = self.process(member)?;
        process.commands_issued += u64::from(is_command);
        let (kind, command) =
            if is_command { (Kind::Commands, Some(process.commands_issued)) } else { (Kind::Request, None) };
        process.submit(now, kind, &Operation::Store { repeats, command }, writes);
        None
    }

    fn new_write(&mut self) -> Option<Write> {
        self.blobs_made = Some(self.blobs_made + 1).filter(|made| *made < BLOCK)?;
        let most_blocks = if self.rng.u8(..8) == 0 { LONGEST_BLOB as u64 / BLOCK } else { 4 };
        let bytes = bytes_of(self.rng.u64(..most_blocks) * BLOCK + self.blobs_made);
        Some(Write { bytes, reader: self.rng.choice(&self.group.members).copied(), ..Write::default() })
    }
}
