//! The machines of one run, and the ways to start and stop what runs on them.

use super::disk::{Image, SimDisk};
use super::machine::SimMachine;
use super::net::{Net, Port, Site};
use super::oracle::Oracle;
use super::pause;
use super::replica::Toy;
use super::workload::Node;
use crate::agreed::edition::Edition;
use crate::config::Seat;
use crate::host::Traffic;
use crate::member::{self, Parts};
use crate::net::link::Dialler;
use crate::net::operator::Operator;
use crate::net::wire::Hello;
use crate::replica::Boxing;
use crate::status::{Phase, TOO_OLD};
use crate::task::simulated::{Owner, kill, spawn_as};
use crate::task::spawn;
use crate::tuning::Tuning;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

const DISK_KEY: [u8; 32] = [1; 32];
/// Never cut off.
const OPERATOR: Site = Site::MAX;

pub struct Computer {
    pub seat: Seat,
    pub disk: SimDisk,
    pub owner: Option<Owner>,
    pub node: Option<Arc<Node>>,
    /// Whether the group should count it, and its address leads to it.
    pub is_member: bool,
    /// Its disk is new, or has lost data, and it has not served since.
    pub is_weak: bool,
    /// That is only for a bad page.
    is_weak_by_damage: bool,
    /// Its removal has been asked for.
    pub is_leaving: bool,
    pub is_scrapped: bool,
    /// The latest edition that its program knows.
    pub knows: Edition,
}

impl Computer {
    pub fn has_only_a_bad_page(&self) -> bool {
        self.is_weak_by_damage && !self.is_leaving
    }
}

pub struct World {
    pub tuning: Arc<Tuning>,
    pub sync_millis: RangeInclusive<u64>,
    pub net: Arc<Net>,
    pub oracle: Arc<Mutex<Oracle>>,
    pub longest_gap: Arc<Mutex<Option<u64>>>,
    /// An operator has asked for that, at some time.
    pub tolerates_one: AtomicBool,
    /// A member that must start again for a new incarnation takes its leave, as a real one does. Otherwise it is killed.
    pub restarts_gently: AtomicBool,
    /// The operator upgrades a member that says that it is too old.
    pub upgrades: AtomicBool,
    computers: Mutex<Vec<Computer>>,
    pub machine: Arc<SimMachine>,
    owners: AtomicU64,
}

impl World {
    /// A group of `count` that all serve.
    pub async fn grow(count: usize, tuning: Tuning, sync_millis: RangeInclusive<u64>, oracle: Oracle) -> Arc<Self> {
        let world = Arc::new(Self {
            tuning: Arc::new(tuning),
            sync_millis,
            net: Arc::new(Net { delays: Mutex::new((1, 2)), ..Net::default() }),
            oracle: Arc::new(Mutex::new(oracle)),
            longest_gap: Arc::default(),
            tolerates_one: AtomicBool::default(),
            restarts_gently: AtomicBool::default(),
            upgrades: AtomicBool::default(),
            computers: Mutex::default(),
            machine: Arc::new(SimMachine::new()),
            owners: AtomicU64::new(1),
        });
        let seat = Seat::new(7, 0, world.new_address(), Vec::new());
        let founder = world.buy(seat.clone(), Image::default(), true);
        let disk = world.computer(founder).disk.clone();
        disk.0.lock().image.store.is_founded = true;
        member::found(&seat, &DISK_KEY, Arc::new(disk), world.machine.clone(), Duration::ZERO).await.unwrap();
        world.start(founder);
        spawn(world.clone().supervise());
        for _ in 1..count {
            let seat = world.operator().add(&world.new_address()).await.unwrap();
            world.start(world.buy(seat, Image::default(), true));
        }
        world.until("the group has grown", 30, || world.all_serve()).await;
        world
    }

    pub fn note(&self, what: impl std::fmt::Debug) {
        tracing::warn!(at = ?self.machine.epoch.elapsed(), "{what:?}");
    }

    pub fn computer(&self, site: Site) -> MappedMutexGuard<'_, Computer> {
        MutexGuard::map(self.computers.lock(), |computers| &mut computers[site])
    }

    pub fn node(&self, site: Site) -> Option<Arc<Node>> {
        self.computer(site).node.clone()
    }

    pub fn sites(&self, test: impl Fn(&Computer) -> bool) -> Vec<Site> {
        self.computers.lock().iter().enumerate().filter(|(_, computer)| test(computer)).map(|(site, _)| site).collect()
    }

    pub fn members(&self) -> Vec<Site> {
        self.sites(|computer| computer.is_member)
    }

    pub fn leader(&self) -> Option<Site> {
        let ballot = |site| Some(self.node(site).filter(|node| node.process.leading().is_some())?.process.log.vote());
        self.members().into_iter().filter(|&site| ballot(site).is_some()).max_by_key(|&site| ballot(site))
    }

    pub fn all_serve(&self) -> bool {
        let members = self.members();
        members.iter().all(|&site| {
            self.node(site).filter(|node| !node.toy.told.lock().must_restart).is_some_and(|node| {
                let status = node.process.status.borrow();
                let voters = node.process.membership().voters;
                status.phase == Phase::Serving
                    && voters.len() == 1
                    && voters[0].len() == members.len().min(node.process.applied().roll.most_voters())
                    && [status.view.serving.len(), status.members.len()] == [members.len(); 2]
            })
        })
    }

    /// How many disks may lose data at once: fewer than half of any set of voters that is, or is about to be.
    pub fn bearable_losses(&self) -> usize {
        let nodes = self.members().into_iter().filter_map(|site| self.node(site));
        let sets = nodes.flat_map(|node| node.process.membership().voters).map(|voters| voters.len());
        let most_voters = if self.tolerates_one.load(Ordering::Relaxed) || self.members().len() < 5 { 3 } else { 5 };
        (sets.fold(most_voters.min(self.members().len()), usize::min) - 1) / 2
    }

    pub async fn until(&self, what: &str, seconds: u64, mut test: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(seconds);
        while !test() {
            if Instant::now() >= deadline {
                self.members().into_iter().for_each(|site| self.describe(site));
                panic!("stuck before {what}");
            }
            pause(20..=20).await;
        }
    }

    fn describe(&self, site: Site) {
        let Some(node) = self.node(site) else { return self.note((site, "is down")) };
        let (process, status) = (&node.process, node.process.status.borrow().clone());
        self.note((site, status.member, status.phase, status.leader, status.view, process.membership().voters));
        self.note((
            "  log",
            process.log.vote(),
            process.log.purged(),
            process.log.last(),
            process.standing.lock().floor,
        ));
        self.note(("  applied", process.applied().applied, process.replica.is_whole(), *process.committed.borrow()));
    }

    pub fn new_address(&self) -> String {
        format!("host{}:1", self.owners.fetch_add(1, Ordering::Relaxed))
    }

    pub fn buy(&self, seat: Seat, image: Image, is_member: bool) -> Site {
        let (mut computers, disk) = (self.computers.lock(), SimDisk::new(image, self.sync_millis.clone()));
        computers.push(Computer {
            seat,
            disk,
            owner: None,
            node: None,
            is_member,
            is_weak: true,
            is_weak_by_damage: false,
            is_leaving: false,
            is_scrapped: false,
            knows: 0,
        });
        computers.len() - 1
    }

    pub fn operator(&self) -> Operator {
        let mut seat = self.computer(0).seat.clone();
        seat.peers = self.members().into_iter().map(|site| self.computer(site).seat.address.clone()).collect();
        let (network, tuning) = (Arc::new(Port { net: self.net.clone(), site: OPERATOR }), self.tuning.clone());
        Operator { dialler: Dialler { network, hello: Hello { group: seat.group, speaker: None }, tuning }, seat }
    }

    /// Does nothing if a process already runs there.
    pub fn start(self: &Arc<Self>, site: Site) {
        let mut computer = self.computer(site);
        if computer.owner.is_some() || computer.is_scrapped {
            return;
        }
        let (owner, (listener, accepted)) = (self.owners.fetch_add(1, Ordering::Relaxed), mpsc::unbounded_channel());
        let (seat, disk) = (computer.seat.clone(), computer.disk.clone());
        computer.owner = Some(owner);
        self.net.cuts.send_if_modified(|cuts| cuts.unpowered.remove(&site));
        let mut listeners = self.net.listeners.lock();
        if computer.is_member || listeners.get(&seat.address).is_some_and(|&(holder, _)| holder == site) {
            listeners.insert(seat.address.clone(), (site, listener));
        }
        // A store is synced as it is opened.
        disk.0.lock().synced_store = None;
        let (told, vote) = Default::default();
        let knows = computer.knows;
        self.oracle.lock().known.entry(seat.member).and_modify(|known| *known = knows.max(*known)).or_insert(knows);
        let toy = Toy { member: seat.member, knows, disk: disk.clone(), oracle: self.oracle.clone(), told, vote };
        toy.told.lock().has_met_damage = disk.0.lock().image.has_bad_page && fastrand::bool();
        let (toy, world) = (Arc::new(toy), self.clone());
        let parts = Parts {
            seat,
            disk_key: DISK_KEY,
            tuning: self.tuning.clone(),
            replica: Arc::new(Boxing(toy.clone())),
            machine: self.machine.clone(),
            network: Arc::new(Port { net: self.net.clone(), site }),
            disk: Arc::new(disk),
            upgrade: None,
            knows,
        };
        spawn_as(owner, async move {
            let process = member::launch(parts, accepted).await.unwrap();
            _ = toy.vote.set(process.log.vote.subscribe());
            let node = Arc::new(Node { process, toy, last_proposal: Mutex::default() });
            spawn(node.clone().load(world.longest_gap.clone()));
            spawn(node.toy.clone().sync_for_ever());
            world.computer(site).node = Some(node);
        });
    }

    pub async fn stop(&self, site: Site) {
        self.leave(site, false).await;
    }

    async fn leave(&self, site: Site, is_restarting: bool) {
        let (node, owner) = (self.node(site), self.computer(site).owner);
        if let Some((node, owner)) = node.zip(owner) {
            let (left, leaving) = oneshot::channel();
            spawn_as(owner, async move {
                member::leave(&node.process, is_restarting).await;
                _ = left.send(());
            });
            _ = leaving.await;
        }
        self.kill(site);
    }

    async fn restart_gently(self: Arc<Self>, site: Site) {
        self.leave(site, true).await;
        self.start(site);
    }

    pub fn kill(&self, site: Site) {
        let (owner, node) = {
            let mut computer = self.computer(site);
            (computer.owner.take(), computer.node.take())
        };
        owner.into_iter().for_each(kill);
        drop(node);
    }

    pub fn cut_power(&self, site: Site) {
        self.kill(site);
        self.computer(site).disk.lose_power();
        self.net.cuts.send_modify(|cuts| {
            cuts.unpowered.insert(site);
            *cuts.resets.entry(site).or_default() += 1;
        });
    }

    pub fn hush(&self, site: Site, traffic: Traffic) {
        self.net.cuts.send_modify(|cuts| *cuts.hushes.entry((site, traffic)).or_default() += 1);
    }

    pub fn swap_disk(&self, site: Site, swap: impl FnOnce(&mut Image)) {
        self.cut_power(site);
        let mut computer = self.computer(site);
        swap(&mut computer.disk.0.lock().image);
        (computer.is_weak, computer.is_weak_by_damage) = (true, false);
    }

    pub fn flip_bit(&self, site: Site) {
        let mut computer = self.computer(site);
        computer.disk.0.lock().image.store.has_flipped_bit = true;
        (computer.is_weak, computer.is_weak_by_damage) = (true, false);
    }

    pub fn spoil_page(&self, site: Site) {
        let mut computer = self.computer(site);
        computer.disk.0.lock().image.has_bad_page = true;
        computer.is_weak_by_damage |= !std::mem::replace(&mut computer.is_weak, true);
    }

    pub fn is_sound(&self, site: Site) -> bool {
        let disk = self.computer(site).disk.clone();
        let image = &disk.0.lock().image;
        !image.has_bad_page && !image.store.is_corrupt()
    }

    /// The furthest damaged member, if those that are sound lack entries which a damaged leader has purged.
    fn site_to_repair(&self) -> Option<Site> {
        let nodes: Vec<_> =
            self.members().into_iter().map(|site| Some((site, self.node(site)?))).collect::<Option<_>>()?;
        let (damaged, sound): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|(_, node)| node.process.replica.is_damaged());
        let purged = damaged.iter().find(|(site, _)| Some(*site) == self.leader())?.1.process.log.purged();
        let is_behind =
            |(_, node): &(Site, Arc<Node>)| node.process.log.last().max(node.process.applied().applied) < purged;
        (!sound.is_empty() && sound.iter().all(is_behind)).then_some(())?;
        damaged.iter().max_by_key(|(_, node)| node.process.applied().applied).map(|(site, _)| *site)
    }

    /// As an init system and an operator would.
    async fn supervise(self: Arc<Self>) {
        loop {
            pause(50..=150).await;
            if let Some(site) = self.site_to_repair() {
                self.note(("repair", site));
                self.kill(site);
                self.computer(site).disk.0.lock().image.has_bad_page = false;
                self.start(site);
            }
            for (site, node) in self.members().into_iter().filter_map(|site| Some((site, self.node(site)?))) {
                let (fate, must_restart) = (node.process.fate.borrow().clone(), node.toy.told.lock().must_restart);
                if *node.process.is_own.borrow() && self.is_sound(site) {
                    self.computer(site).is_weak = false;
                }
                let seat = self.computer(site).seat.after(&node.process.status.borrow());
                if let Some(seat) = seat {
                    self.computer(site).seat = seat;
                }
                match &fate {
                    Some(Phase::Refused(why))
                        if why.contains("has since lost") && self.oracle.lock().has_lost_majority =>
                    {
                        self.swap_disk(site, |image| *image = Image::default());
                    }
                    Some(Phase::Refused(why)) if why.contains("another process") => self.kill(site),
                    Some(Phase::Refused(why)) if why == TOO_OLD && self.upgrades.load(Ordering::Relaxed) => {
                        self.kill(site);
                        self.computer(site).knows += 1;
                    }
                    Some(Phase::Refused(why)) if why == TOO_OLD => continue,
                    Some(Phase::Removed) if self.computer(site).is_leaving => continue,
                    Some(fate) => panic!("site {site} is {fate:?}"),
                    None if must_restart && self.restarts_gently.load(Ordering::Relaxed) => {
                        if !node.process.is_stopping() {
                            spawn(self.clone().restart_gently(site));
                        }
                        continue;
                    }
                    None if must_restart => self.kill(site),
                    None => continue,
                }
                self.note(("restart", site, fate));
                self.start(site);
            }
        }
    }
}
