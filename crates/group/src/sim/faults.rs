//! Draws faults, and undoes them.

use super::disk::Image;
use super::net::Site;
use super::world::World;
use super::{chance, pause};
use crate::host::Traffic;
use crate::status::Phase;
use crate::task::simulated;
use crate::task::spawn;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Stop,
    Pause,
    PowerCut,
    Blackout,
    Isolate,
    Deafen,
    Mute,
    Split,
    CutPaths,
    Firewall,
    Reset,
    /// Some connections go silent for good, and new ones work.
    Hush,
    SlowSnapshots,
    FillDisk,
    SlowDisk,
    Backup,
    Wipe,
    RollBack,
    /// Rolls back the one follower that has the latest entries, and then takes the leader away.
    Ambush,
    /// Rolls back or wipes a majority at once.
    Disaster,
    /// Damage that makes a replica's outcomes differ, with no error.
    FlipBit,
    /// Damage that is detected. It may strike all members but one.
    BadPage,
    Clone,
    /// A clone that is given the address, while the original runs on.
    Usurper,
    Add,
    Remove,
    Replace,
    Tolerate,
}

use Fault::*;

const FAULTS: [Fault; 31] = [
    Kill,
    Stop,
    Pause,
    PowerCut,
    Blackout,
    Isolate,
    Deafen,
    Mute,
    Split,
    CutPaths,
    Firewall,
    Reset,
    Hush,
    SlowSnapshots,
    FillDisk,
    SlowDisk,
    Backup,
    Backup,
    Wipe,
    RollBack,
    RollBack,
    Ambush,
    Disaster,
    FlipBit,
    FlipBit,
    Clone,
    Usurper,
    Add,
    Remove,
    Replace,
    Tolerate,
];

pub struct Nemesis {
    world: Arc<World>,
    is_lossy: bool,
    backups: Mutex<BTreeMap<Site, Vec<Image>>>,
    /// One change of members at a time.
    changing: tokio::sync::Mutex<()>,
}

impl Nemesis {
    /// Returns once every fault has been undone.
    pub async fn rage(world: Arc<World>, count: usize, has_bad_pages: bool) {
        let is_lossy = world.oracle.lock().is_lossy;
        let nemesis = Arc::new(Self { world, is_lossy, backups: Mutex::default(), changing: Default::default() });
        nemesis.world.members().into_iter().for_each(|site| nemesis.back_up(site));
        // Each run has a few kinds, so that they meet each other often.
        let kinds = fastrand::choose_multiple(FAULTS, fastrand::usize(3..=12));
        let kinds = [&kinds[..], if is_lossy { &[Disaster, Backup, RollBack] } else { &[] }].concat();
        let kinds = [&kinds[..], if has_bad_pages { &[BadPage, BadPage] } else { &[] }].concat();
        let (longest_gap, mut endings) = (*fastrand::choice(&[500, 1500, 3000]).unwrap(), Vec::new());
        for _ in 0..count {
            pause(0..=longest_gap).await;
            let any = fastrand::choice(nemesis.world.members()).unwrap();
            let site = nemesis.world.leader().filter(|_| chance(50)).unwrap_or(any);
            let (fault, nemesis, (ended, ending)) =
                (*fastrand::choice(&kinds).unwrap(), nemesis.clone(), oneshot::channel());
            endings.push(ending);
            spawn(async move {
                nemesis.world.note((fault, site));
                nemesis.strike(fault, site).await;
                nemesis.world.note(("over", fault, site));
                _ = ended.send(());
            });
        }
        nemesis.world.until("the faults have ended", 120, || endings.iter().all(|ending| !ending.is_empty())).await;
    }

    async fn strike(&self, fault: Fault, site: Site) {
        let (world, members) = (&self.world, self.world.members());
        let others = || members.iter().copied().filter(move |&other| other != site);
        match fault {
            Kill | Stop | PowerCut | Blackout => self.take_down(fault, site).await,
            Pause => {
                let owner = world.computer(site).owner;
                owner.into_iter().for_each(simulated::pause);
                a_while().await;
                owner.into_iter().for_each(simulated::resume);
            }
            Isolate => self.cut(both_ways(others().map(|other| (site, other))), a_while()).await,
            Deafen => self.cut(others().map(|other| (other, site)).collect(), a_while()).await,
            Mute => self.cut(others().map(|other| (site, other)).collect(), a_while()).await,
            Split => {
                let (near, far): (Vec<Site>, Vec<Site>) = members.iter().partition(|_| fastrand::bool());
                self.cut(both_ways(pairs(&near, &far)), a_while()).await;
            }
            CutPaths => self.cut(pairs(&members, &members).filter(|_| chance(25)).collect(), a_while()).await,
            Firewall => {
                world.net.cuts.send_modify(|cuts| cuts.dials.extend(pairs(&members, &members).filter(|_| chance(30))));
                self.reset(site);
                a_while().await;
                world.net.cuts.send_modify(|cuts| cuts.dials.clear());
            }
            Reset => self.reset(site),
            Hush => {
                world.hush(site, if fastrand::bool() { Traffic::Log } else { Traffic::Content });
                // Nothing undoes it, so it is over once the pulses have found it.
                pause(4000..=4000).await;
            }
            SlowSnapshots => {
                world.net.delays.lock().1 = 900;
                a_while().await;
                world.net.delays.lock().1 = 2;
            }
            FillDisk | SlowDisk => {
                let disk = world.computer(site).disk.clone();
                match fault {
                    FillDisk => disk.0.lock().is_full = true,
                    _ => disk.0.lock().sync_millis = 100..=*fastrand::choice(&[300, 1500, 12_000]).unwrap(),
                }
                a_while().await;
                let mut drive = disk.0.lock();
                (drive.is_full, drive.sync_millis) = (false, world.sync_millis.clone());
            }
            Backup => members.iter().for_each(|&site| self.back_up(site)),
            Wipe | RollBack if self.can_lose(site) => {
                self.damage(fault, site);
                self.revive(&[site]).await;
            }
            FlipBit if !self.is_lossy && self.can_lose(site) => world.flip_bit(site),
            BadPage if !self.is_lossy && (self.can_lose(site) || self.leaves_one_to_copy(site)) => {
                world.spoil_page(site)
            }
            Ambush => self.ambush().await,
            Disaster if self.is_lossy => {
                let victims =
                    fastrand::choose_multiple(members.clone(), fastrand::usize(members.len() / 2 + 1..=members.len()));
                victims.iter().for_each(|&site| self.damage(if chance(25) { Wipe } else { RollBack }, site));
                self.revive(&victims).await;
            }
            Clone | Usurper if members.len() > 2 && self.can_lose(site) => self.clone_member(fault, site).await,
            Add | Remove | Replace | Tolerate if !self.is_lossy => self.change_members(fault, site).await,
            _ => {}
        }
    }

    async fn take_down(&self, fault: Fault, site: Site) {
        let world = &self.world;
        let victims =
            if matches!(fault, Blackout) { world.sites(|computer| computer.owner.is_some()) } else { vec![site] };
        if let Stop = fault {
            world.stop(site).await;
        }
        victims
            .iter()
            .for_each(|&site| if matches!(fault, Kill | Stop) { world.kill(site) } else { world.cut_power(site) });
        self.revive(&victims).await;
    }

    async fn revive(&self, sites: &[Site]) {
        a_while().await;
        for &site in sites {
            pause(0..=*fastrand::choice(&[0, 10, 500]).unwrap()).await;
            if self.world.computer(site).is_member {
                self.world.start(site);
            }
        }
    }

    async fn cut(&self, paths: Vec<(Site, Site)>, until: impl Future<Output = ()>) {
        self.world.net.cuts.send_modify(|cuts| cuts.paths.extend(paths.iter().filter(|(from, to)| from != to)));
        until.await;
        self.world.net.cuts.send_modify(|cuts| cuts.paths.retain(|path| !paths.contains(path)));
    }

    fn reset(&self, site: Site) {
        self.world.net.cuts.send_modify(|cuts| *cuts.resets.entry(site).or_default() += 1);
    }

    fn back_up(&self, site: Site) {
        // A disk from when its member was alone cannot be told from a group of one.
        if self.is_lossy || self.world.sites(|computer| computer.is_member && !computer.is_weak).len() > 2 {
            let image = self.world.computer(site).disk.0.lock().image.clone();
            self.backups.lock().entry(site).or_default().push(image);
        }
    }

    /// Whether the disks that may have lost something would still be a minority.
    fn can_lose(&self, site: Site) -> bool {
        self.is_lossy || self.is_bearable(site)
    }

    /// A bad page loses no log, so it is borne by a majority too, if that is all that ails them.
    fn leaves_one_to_copy(&self, site: Site) -> bool {
        let ailing = self.world.sites(|computer| computer.is_member && (computer.is_weak || computer.is_leaving));
        ailing.iter().all(|&it| self.world.computer(it).has_only_a_bad_page())
            && self.world.members().into_iter().any(|other| other != site && !ailing.contains(&other))
    }

    fn is_bearable(&self, site: Site) -> bool {
        let weak = self.world.sites(|computer| computer.is_member && (computer.is_weak || computer.is_leaving));
        weak.len() + usize::from(!weak.contains(&site)) <= self.world.bearable_losses()
    }

    fn damage(&self, fault: Fault, site: Site) {
        // One disk always keeps something, or there would be no group to return to.
        let is_last = self.is_lossy && self.world.computer(site).seat.member == 0;
        let backup = self.backups.lock().get(&site).and_then(|images| fastrand::choice(images).cloned());
        if is_last && backup.is_none() {
            return self.world.cut_power(site);
        }
        let is_bearable = self.is_bearable(site);
        self.world.oracle.lock().has_lost_majority |= !is_bearable;
        let old = backup.filter(|_| is_last || matches!(fault, RollBack)).unwrap_or_default();
        self.world.swap_disk(site, |image| match fastrand::u8(..6) {
            0 => image.files = old.files,
            1 => image.store = old.store,
            _ => *image = old,
        });
    }

    async fn ambush(&self) {
        let world = &self.world;
        let Some(leader) = world.leader() else { return };
        let mut followers: Vec<Site> = world.members().into_iter().filter(|&site| site != leader).collect();
        fastrand::shuffle(&mut followers);
        let (behind, ahead) = followers.split_at(followers.len() / 2);
        let plot = async {
            pause(100..=700).await;
            let Some(&victim) = ahead.first().filter(|&&victim| self.can_lose(victim)) else { return };
            self.damage(RollBack, victim);
            world.start(victim);
            let has_polled = async {
                while world.node(victim).is_none_or(|node| node.process.raft().is_none()) {
                    pause(1..=1).await;
                }
            };
            _ = timeout(Duration::from_secs(3), has_polled).await;
            self.cut(both_ways(pairs(&[leader], ahead)), pause(2000..=4000)).await;
        };
        self.cut(both_ways(pairs(&[leader], behind)), plot).await;
    }

    async fn clone_member(&self, fault: Fault, site: Site) {
        let Ok(_turn) = self.changing.try_lock() else { return };
        let (world, is_usurper) = (&self.world, matches!(fault, Usurper));
        let seat = world.computer(site).seat.clone();
        let image = world.computer(site).disk.0.lock().image.clone();
        let clone = world.buy(seat, image, is_usurper);
        world.computer(site).is_member = !is_usurper;
        // Until the original is gone, the clone may be the one that has missed something.
        world.computer(clone).is_leaving = is_usurper;
        pause(0..=500).await;
        world.start(clone);
        a_while().await;
        let has_served = world.node(clone).is_some_and(|node| node.toy.told.lock().last_stay.is_some());
        assert!(is_usurper || !has_served, "a clone has served");
        world.kill(if is_usurper { site } else { clone });
        world.computer(clone).is_leaving = false;
    }

    async fn change_members(&self, fault: Fault, site: Site) {
        let (world, Ok(_turn)) = (&self.world, self.changing.try_lock()) else { return };
        let is_sound = world.sites(|computer| computer.is_member && computer.is_weak).is_empty();
        let count = world.members().len();
        match fault {
            Tolerate if is_sound => {
                let losses = fastrand::u8(1..=2);
                world.tolerates_one.fetch_or(losses == 1, Ordering::Relaxed);
                return drop(world.operator().tolerate(losses).await);
            }
            Add if count < 8 => {}
            Remove if count > 1 && (is_sound || self.can_lose(site)) => {}
            Replace if self.can_lose(site) => {
                world.swap_disk(site, |_| {});
                world.computer(site).is_scrapped = true;
            }
            _ => return,
        }
        if !matches!(fault, Add) {
            world.computer(site).is_leaving = true;
            let member = world.computer(site).seat.member;
            while self.remove_as_advised(member).await.is_err() {
                pause(100..=500).await;
            }
            world.computer(site).is_member = false;
            // Together with the removed, old disks could make up the old group.
            self.backups.lock().values_mut().for_each(|images| drop(images.drain(..images.len().saturating_sub(1))));
        }
        if !matches!(fault, Remove) {
            let address = world.new_address();
            let seat = loop {
                match world.operator().add(&address).await {
                    Ok(seat) => break seat,
                    Err(_) => self.remove_the_half_added(&address).await,
                }
            };
            self.revive(&[world.buy(seat, Image::default(), true)]).await;
        }
    }

    /// Voters that wait after a restart cannot vouch for their disks. The checker still allows no loss.
    async fn remove_as_advised(&self, member: u16) -> crate::Result<()> {
        match self.world.operator().remove(member, false).await {
            Err(refusal) if refusal.to_string().contains("an old disk") => {
                self.world.operator().remove(member, true).await
            }
            outcome => outcome,
        }
    }

    /// An `add` that failed may have been logged. After most voters restart they wait for that member, and say so.
    async fn remove_the_half_added(&self, address: &str) {
        pause(100..=500).await;
        let statuses = self.world.operator().list().await.unwrap_or_default();
        let mut members = statuses.iter().flat_map(|status| &status.members);
        let Some(id) = members.find(|member| member.address == address).map(|member| member.id) else { return };
        if statuses.iter().any(|status| status.phase == Phase::Polling { waiting_for: vec![id] }) {
            _ = self.remove_as_advised(id).await;
        }
    }
}

async fn a_while() {
    pause(0..=*fastrand::choice(&[50, 1000, 3000, 8000]).unwrap()).await;
}

fn pairs<'a>(from: &'a [Site], to: &'a [Site]) -> impl Iterator<Item = (Site, Site)> + 'a {
    from.iter().flat_map(move |&from| to.iter().map(move |&to| (from, to)))
}

fn both_ways(paths: impl Iterator<Item = (Site, Site)>) -> Vec<(Site, Site)> {
    paths.flat_map(|(from, to)| [(from, to), (to, from)]).collect()
}
