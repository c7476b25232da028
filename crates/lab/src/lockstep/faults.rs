//! Draws faults, and undoes them. They overlap, and never cost more disks than the office tolerates.

use super::checker::HAS_POLLED;
use super::images::{Image, read_image, write_image};
use super::network::{FIELD, Network, Office, RELAYS};
use clap::ValueEnum;
use futures_util::future::join_all;
use splitmesh_group::MemberId;
use splitmesh_lockstep::{DiskFaults, Machine};
use splitmesh_planted::{FAULTY_MEMORY, LATER_VERSION};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::time::Duration;

const PAGE: usize = 4096;
const USUAL_SHARES: [usize; 3] = [2, 30, 1_000];
const FAILING_FILES: [&str; 4] = ["/data", "/store.db", "/redo", "/bodies"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Kill,
    /// SIGTERM
    Stop,
    PowerCut,
    /// Kill just over half of the members
    KillMost,
    /// Cut the power of all members
    Blackout,
    Pause,
    /// Cut a member off from the others, but not from clients or relays
    Isolate,
    /// Cut some paths between members, each in one direction
    CutPaths,
    /// Cut either office off from the relays, for long enough that its mail goes to its mailbox
    Offline,
    SlowDisk,
    /// Fail some of a member's reads or writes
    DiskErrors,
    FullDisk,
    /// Fail a member's syncs, and perhaps cut its power after that
    FailSyncs,
    /// The same at all members
    FailAllSyncs,
    EmptyDisk,
    OldDisk,
    /// Scrap a member, and have a new one replace it
    Replace,
    /// Remove a member that runs, and then add a new one
    Rejoin,
    /// Put back an old disk at the one follower that has the latest entries, and then cut the leader off
    Ambush,
    /// Flip bits in a member's database
    BadPages,
    /// Restart a member, and flip bits just before it catches up, so that commands are the first to meet them
    BadColdPages,
    BadBodies,
    /// Cut the field office's power, perhaps after failed syncs
    FieldCrash,
    /// Restart each member in turn as the next version, with a further kind of entry, in a build with planted bugs
    Upgrade,
    /// Have a member carry commands out wrongly for a while, in a build with planted bugs
    FaultyMemory,
    /// The same at the leader, while a follower needs its database. That is one fault too many, so it is drawn only if named
    WrongSource,
}

/// A `data` folder, with the member whose it was.
type Disk = (Option<MemberId>, Image);

pub struct Nemesis {
    network: Rc<Network>,
    old_disks: RefCell<BTreeMap<Machine, Disk>>,
    /// A member is here once for each fault that has cost it data which it may not have back yet.
    weak: RefCell<Vec<Machine>>,
    is_replacing: Cell<bool>,
    is_ambushing: Cell<bool>,
    has_upgraded: Cell<bool>,
}

impl Nemesis {
    /// Returns once every fault is over. With no `kinds` it draws a few, so that they meet each other often.
    pub async fn rage(network: &Rc<Network>, mut kinds: Vec<Fault>) {
        let (nemesis, mut rng) = (
            &Self {
                network: network.clone(),
                old_disks: Default::default(),
                weak: Default::default(),
                is_replacing: false.into(),
                is_ambushing: false.into(),
                has_upgraded: false.into(),
            },
            network.world.rng(),
        );
        if kinds.is_empty() {
            let count = rng.usize(2..=6);
            kinds = rng
                .choose_multiple(Fault::value_variants().iter().copied().filter(|it| *it != Fault::WrongSource), count);
        }
        let (count, longest_gap, mut at) = (rng.usize(3..=8), [1_500, 4_000, 8_000][rng.usize(..3)], 1_000);
        let strikes = (0..count).map(|_| {
            at += rng.u64(..longest_gap);
            let fault = kinds[rng.usize(..kinds.len())];
            async move {
                network.world.sleep(Duration::from_millis(at)).await;
                nemesis.strike(fault).await.expect("the real disk works");
            }
        });
        join_all(strikes).await;
    }

    async fn strike(&self, fault: Fault) -> io::Result<()> {
        let (network, world, members) = (&self.network, &self.network.world, &self.network.members[..]);
        let (mut rng, leader) = (world.rng(), network.leader().await);
        let member = leader.filter(|_| rng.bool()).unwrap_or(network.any_of(Office::Hq));
        world.note(format!("FAULT {fault:?} at {member}"));
        network.checker().count(format!("fault: {fault:?}"));
        match fault {
            Fault::Kill => self.kill(&[member]).await,
            Fault::KillMost => self.kill(&rng.choose_multiple(members.iter().copied(), members.len() / 2 + 1)).await,
            Fault::Stop => {
                if let Some(process) = network.process(member) {
                    world.terminate(process);
                    network.in_time("a member to stop", async { _ = world.ended(process).await }).await;
                    self.revive(&[member]).await;
                }
            }
            Fault::Upgrade => self.upgrade().await?,
            Fault::PowerCut => self.cut_power(&[member]).await,
            Fault::Blackout => self.cut_power(members).await,
            Fault::Pause => {
                if let Some(process) = network.process(member) {
                    world.set_paused(process, true);
                    self.a_while().await;
                    world.set_paused(process, false);
                }
            }
            Fault::Isolate => world.cut(&both_ways(&[member], members), self.a_while()).await,
            Fault::CutPaths => {
                let paths = both_ways(members, members).into_iter().filter(|_| rng.u8(..6) == 0);
                world.cut(&paths.collect::<Vec<_>>(), self.a_while()).await;
            }
            Fault::SlowDisk => {
                let slow = Duration::from_millis([200, 1_500, 8_000][rng.usize(..3)]);
                let set =
                    |disk: &mut DiskFaults, is_on| disk.longest_sync = if is_on { slow } else { network.usual_sync };
                self.spoil_disks(&[member], set, self.a_while()).await;
            }
            Fault::Offline => {
                let paths = both_ways(network.machines_of(Office::BOTH[rng.usize(..2)]), &Vec::from_iter(RELAYS));
                world.cut(&paths, network.pause(25_000)).await;
            }
            Fault::DiskErrors => self.fail_reads_or_writes(member).await,
            Fault::Replace | Fault::Rejoin => self.replace(member, fault == Fault::Replace).await,
            Fault::FullDisk => self.spoil_disks(&[member], |disk, is_on| disk.is_full = is_on, self.a_while()).await,
            Fault::FailSyncs => self.fail_syncs(&[member]).await,
            Fault::FailAllSyncs => self.fail_syncs(members).await,
            Fault::FieldCrash if rng.bool() => self.fail_syncs(&[FIELD]).await,
            Fault::FieldCrash => self.cut_power(&[FIELD]).await,
            Fault::EmptyDisk | Fault::OldDisk => {
                let image = if fault == Fault::OldDisk {
                    self.old_disk(member).await?
                } else {
                    (self.network.seat(member).map(|it| it.member), Image::new())
                };
                if self.swap_disk(member, &image)? {
                    self.revive(&[member]).await;
                    self.until_mended(member).await;
                }
            }
            // The cuts of a second would keep the first one's victim from polling.
            Fault::Ambush if self.is_ambushing.replace(true) => {}
            Fault::Ambush => {
                self.ambush(leader.unwrap_or(member)).await?;
                self.is_ambushing.set(false);
            }
            // Nothing shows when such damage has all been found, so the member stays weak.
            Fault::BadPages => {
                let member = if self.weaken(member) { Some(member) } else { self.weaken_further() };
                member
                    .map(|member| self.flip_bits(member, &USUAL_SHARES, |name| name.contains(".db") || name == "redo"))
                    .transpose()?;
                // A running member has most pages in its cache.
                self.kill(member.filter(|_| rng.bool()).as_slice()).await;
            }
            Fault::BadColdPages if self.weaken(member) => self.spoil_cold_pages(member).await?,
            Fault::BadBodies if self.weaken(member) => {
                self.flip_bits(member, &USUAL_SHARES, |name| name == "bodies")?
            }
            Fault::FaultyMemory if self.weaken(member) => self.spoil_memory(member, self.a_while()).await?,
            Fault::BadColdPages | Fault::BadBodies | Fault::FaultyMemory => {}
            Fault::WrongSource => self.offer_wrong_source(leader.unwrap_or(member)).await?,
        }
        world.note(format!("FAULT {fault:?} at {member} is over"));
        Ok(())
    }

    async fn a_while(&self) {
        self.network.pause([50, 1_000, 3_000, 8_000][self.network.world.rng().usize(..4)]).await;
    }

    async fn kill(&self, machines: &[Machine]) {
        machines.iter().filter_map(|it| self.network.process(*it)).for_each(|process| self.network.world.kill(process));
        self.revive(machines).await;
    }

    async fn cut_power(&self, machines: &[Machine]) {
        self.network.world.note(format!("FAULT: {machines:?} lose power"));
        machines.iter().for_each(|machine| self.network.world.cut_power(*machine));
        self.revive(machines).await;
    }

    async fn revive(&self, machines: &[Machine]) {
        self.a_while().await;
        for &machine in machines {
            self.network.pause(300).await;
            self.network.start(machine);
        }
    }

    async fn spoil_disks(
        &self,
        machines: &[Machine],
        set: impl Fn(&mut DiskFaults, bool),
        spell: impl Future<Output = ()>,
    ) {
        let set_all =
            |is_on| machines.iter().for_each(|it| self.network.world.change_disk(*it, |disk| set(disk, is_on)));
        set_all(true);
        spell.await;
        set_all(false);
    }

    async fn fail_syncs(&self, machines: &[Machine]) {
        let mut rng = self.network.world.rng();
        let (percent, files) = ([10, 40, 100, 100][rng.usize(..4)], FAILING_FILES[rng.usize(..FAILING_FILES.len())]);
        let set = |disk: &mut DiskFaults, is_on| {
            (disk.failed_syncs_percent, disk.failing_files) = (if is_on { percent } else { 0 }, files);
        };
        // Long enough, at times, for the log to be purged meanwhile.
        self.spoil_disks(machines, set, self.network.pause(12_000)).await;
        if rng.bool() {
            self.a_while().await;
        }
        if rng.u8(..4) > 0 {
            self.cut_power(machines).await;
        }
    }

    async fn fail_reads_or_writes(&self, member: Machine) {
        let mut rng = self.network.world.rng();
        let (percent, files) = ([2, 20, 100][rng.usize(..3)], FAILING_FILES[rng.usize(..FAILING_FILES.len())]);
        let percents = [(percent, 0), (0, percent), (percent, percent)][rng.usize(..3)];
        let set = |disk: &mut DiskFaults, is_on| {
            (disk.failed_reads_percent, disk.failed_writes_percent) = if is_on { percents } else { (0, 0) };
            disk.failing_files = files;
        };
        self.spoil_disks(&[member], set, self.a_while()).await;
    }

    /// The office is smaller meanwhile, so no other disk may be lost.
    async fn replace(&self, member: Machine, is_dead: bool) {
        if self.weak.borrow().is_empty() && self.weaken(member) {
            self.is_replacing.set(true);
            self.network.in_time("a member to be replaced", self.network.replace(member, is_dead)).await;
            self.until_mended(member).await;
            self.old_disks.take();
            self.is_replacing.set(false);
        }
    }

    /// As docs/members.md says. A second call leaves it to the first.
    async fn upgrade(&self) -> io::Result<()> {
        let (network, world) = (&self.network, &self.network.world);
        if self.has_upgraded.replace(true) {
            return Ok(());
        }
        for &member in &network.members {
            fs::write(network.data(member).with_file_name(LATER_VERSION), "")?;
            if let Some(process) = network.process(member) {
                world.terminate(process);
                network.in_time("a member to stop", async { _ = world.ended(process).await }).await;
                self.revive(&[member]).await;
            }
            network.in_time("an upgraded member to serve", network.until_serving(member)).await;
        }
        world.sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    async fn spoil_memory(&self, member: Machine, spell: impl Future<Output = ()>) -> io::Result<()> {
        let mark = self.network.data(member).with_file_name(FAULTY_MEMORY);
        self.network.checker().may_differ = true;
        fs::write(&mark, "")?;
        spell.await;
        // Another fault may have ended first.
        if mark.exists() { fs::remove_file(mark) } else { Ok(()) }
    }

    async fn offer_wrong_source(&self, leader: Machine) -> io::Result<()> {
        let network = &self.network;
        let follower = network.members.iter().copied().find(|it| *it != leader);
        let Some(follower) = follower.filter(|it| self.weak.borrow().is_empty() && self.weaken(*it)) else {
            return Ok(());
        };
        let give_fresh_database = |member| {
            network.world.cut_power(member);
            let mut image = read_image(&network.data(member))?;
            image.retain(|path, _| path.ends_with("bodies"));
            write_image(&network.data(member), &image).map(|()| network.start(member))
        };
        give_fresh_database(follower)?;
        self.spoil_memory(leader, network.world.sleep(Duration::from_secs(1))).await?;
        // With no majority, all stop. The guide then says to do this at the machine that is trusted least.
        if network.world.within(Duration::from_secs(15), network.until_whole()).await.is_none() {
            give_fresh_database(leader)?;
        }
        self.until_mended(follower).await;
        Ok(())
    }

    /// `false` if the office could not bear that.
    fn weaken(&self, member: Machine) -> bool {
        let mut weak = self.weak.borrow_mut();
        let is_bearable = weak.iter().chain([&member]).collect::<BTreeSet<_>>().len() <= self.network.tolerates()
            && !self.is_replacing.get();
        weak.extend(is_bearable.then_some(member));
        self.network.checker().count(if is_bearable { "disks harmed" } else { "disks spared" });
        is_bearable
    }

    fn weaken_further(&self) -> Option<Machine> {
        let weak = self.weak.borrow().first().copied();
        weak.filter(|member| self.weaken(*member))
    }

    async fn until_mended(&self, member: Machine) {
        let mending = async {
            self.network.until_serving(member).await;
            self.network.until_whole().await;
        };
        self.network.in_time("a member with an old or empty disk to catch up", mending).await;
        let mut weak = self.weak.borrow_mut();
        let place = weak.iter().position(|it| *it == member).expect("it was weakened");
        weak.swap_remove(place);
    }

    /// The disk as a fault before this one has seen it, or as it was a while ago.
    async fn old_disk(&self, member: Machine) -> io::Result<Disk> {
        let present = self.disk_of(member)?;
        let earlier = self.old_disks.borrow_mut().insert(member, present.clone());
        self.a_while().await;
        Ok(earlier.unwrap_or(present))
    }

    fn disk_of(&self, member: Machine) -> io::Result<Disk> {
        Ok((self.network.seat(member).map(|seat| seat.member), read_image(&self.network.data(member))?))
    }

    fn swap_disk(&self, member: Machine, (owner, image): &Disk) -> io::Result<bool> {
        if *owner != self.network.seat(member).map(|seat| seat.member) || !self.weaken(member) {
            return Ok(false);
        }
        self.network.world.note(format!("FAULT: {member} gets a disk of {} files", image.len()));
        self.network.world.cut_power(member);
        write_image(&self.network.data(member), image).map(|()| true)
    }

    async fn ambush(&self, leader: Machine) -> io::Result<()> {
        let (network, world) = (&self.network, &self.network.world);
        let mut followers: Vec<_> = network.members.iter().copied().filter(|it| *it != leader).collect();
        world.rng().shuffle(&mut followers);
        let (behind, ahead @ [victim, ..]) = followers.split_at(followers.len() / 2) else { return Ok(()) };
        let (image, mut is_swapped) = (self.disk_of(*victim)?, Ok(false));
        let plot = async {
            network.pause(4_000).await;
            is_swapped = self.swap_disk(*victim, &image);
            network.start(*victim);
            // It has to hear from the leader, but not to catch up.
            world.within(Duration::from_secs(2), self.until_one_has_polled()).await;
            if world.rng().u8(..3) == 0 {
                network.pause(200).await;
            }
            world.cut(&both_ways(&[leader], ahead), world.sleep(Duration::from_secs(6))).await;
        };
        world.cut(&both_ways(&[leader], behind), plot).await;
        if is_swapped? {
            self.until_mended(*victim).await;
        }
        Ok(())
    }

    async fn until_one_has_polled(&self) {
        let polls = || {
            self.network.read_log();
            self.network.checker().times_logged(HAS_POLLED)
        };
        let before = polls();
        while polls() == before {
            self.network.world.sleep(Duration::from_millis(1)).await;
        }
    }

    /// A start checks the pages, and catching up takes them into the cache. A cut holds the member between the two.
    async fn spoil_cold_pages(&self, member: Machine) -> io::Result<()> {
        let (network, world) = (&self.network, &self.network.world);
        if let Some(process) = network.process(member) {
            world.terminate(process);
            network.in_time("a member to stop", async { _ = world.ended(process).await }).await;
        }
        let start = async {
            network.start(member);
            world.sleep(Duration::from_secs(1)).await;
        };
        world.cut(&both_ways(&[member], &network.members), start).await;
        // With every page bad, a batch would fail before its first command.
        self.flip_bits(member, &[4, 8, 16], |name| name.contains(".db"))
    }

    /// In about one page of so many, which it draws from `shares`.
    fn flip_bits(&self, member: Machine, shares: &[usize], is_chosen: impl Fn(&str) -> bool) -> io::Result<()> {
        let mut rng = self.network.world.rng();
        let one_in = shares[rng.usize(..shares.len())];
        for (path, bytes) in read_image(&self.network.data(member))? {
            if path.file_name().is_some_and(|name| is_chosen(&name.to_string_lossy())) && rng.u8(..3) > 0 {
                let file = File::options().write(true).open(&path)?;
                for _ in 0..bytes.len().div_ceil(PAGE * one_in) {
                    let at = rng.usize(..bytes.len());
                    file.write_all_at(&[bytes[at] ^ 1 << rng.u8(..8)], at as u64)?;
                }
            }
        }
        Ok(())
    }
}

fn both_ways(near: &[Machine], far: &[Machine]) -> Vec<(Machine, Machine)> {
    let pairs = near.iter().flat_map(|near| far.iter().map(|far| (*near, *far)));
    pairs.filter(|(near, far)| near != far).flat_map(|(near, far)| [(near, far), (far, near)]).collect()
}
