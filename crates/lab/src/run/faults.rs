//! Plays the workload's actions on this host's nodes.

use super::fleet::{Fleet, Life, Member};
use super::journal::Event;
use super::{Clock, LEAD, Run, scratch};
use crate::deployment::Deployment;
use crate::jammer::Jamming;
use crate::node::Rig;
use crate::workload::{Action, Fault, Jam, Node, Target};
use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};

pub struct Network<'a> {
    run: &'a Run<'a>,
    deployment: Deployment,
    pub fleet: Fleet,
    /// Set while a resumed run goes over the faults that it has played, which starts nothing and leaves disks alone.
    recalling: bool,
}

impl<'a> Network<'a> {
    /// Makes the nodes' folders, or finds them, and starts no node.
    pub fn set_up(run: &'a Run<'a>) -> Result<Self> {
        let (workload, layout) = (&*run.workload, run.layout);
        let deployment = Deployment::found(workload, run.seed, &run.args.deployment, |relay| layout.address(relay))?;
        let nodes: Vec<_> = workload.nodes().filter(|&node| layout.is_here(workload, node)).collect();
        // Before time 0 no node holds anything, so a host that was stopped that early begins again.
        if run.journal.lock().counters_at_zero.is_none() {
            scratch::in_parallel(&nodes, |&node| {
                remove(run.folder(node).path())?;
                run.create_node(&deployment, node)
            })?;
            run.scratch.make_durable()?;
        }
        let member = |node| {
            let joins_later = matches!(node, Node::Relay(relay) if workload.relays[relay].joins_later);
            let life = if joins_later { Life::Absent } else { Life::Running };
            Ok((node, Member::new(workload.name_of(node), run.folder(node), run.rig_dir(node), life)?))
        };
        let fleet = Fleet::new(nodes.into_iter().map(member).collect::<Result<_>>()?);
        let mut network = Self { run, deployment, fleet, recalling: true };
        let played = run.journal.lock().faults_played;
        workload.faults.iter().take(played).try_for_each(|fault| network.apply(fault.action))?;
        network.recalling = false;
        // Offices time their links as they make them, which is before time 0.
        let lies_at_once =
            |fault: &&Fault| fault.at_ms == 0.0 && matches!(fault.action, Action::Jam { jam: Jam::EarlyPong, .. });
        workload.faults.iter().skip(played).filter(lies_at_once).try_for_each(|fault| network.apply(fault.action))?;
        Ok(network)
    }

    /// Faults at time 0 come just before it, so that no message gets ahead of them.
    pub async fn play_faults(&mut self, clock: Clock) -> Result<()> {
        let (workload, journal) = (&self.run.workload, &self.run.journal);
        let played = journal.lock().faults_played;
        for (place, fault) in workload.faults.iter().enumerate().skip(played) {
            tokio::time::sleep_until(if fault.at_ms > 0.0 { clock.at(fault.at_ms) } else { clock.zero - LEAD }).await;
            self.apply(fault.action).with_context(|| format!("cannot play faults.csv, line {}", place + 2))?;
            journal.note(Event::FaultsPlayed(place + 1))?;
        }
        Ok(())
    }

    fn apply(&mut self, action: Action) -> Result<()> {
        let relay_of = |relay| Target::Node(Node::Relay(relay));
        match action {
            Action::Jam { relay, jam } => self.switch(relay_of(relay), |rig| rig.set_jamming(rig.jamming().with(jam))),
            Action::Honest { relay } => self.switch(relay_of(relay), |rig| rig.set_jamming(Jamming::default())),
            Action::Cut(target) => self.switch(target, |rig| rig.set_cut(true)),
            Action::Heal(target) => self.switch(target, |rig| rig.set_cut(false)),
            Action::Skew { office, ms } => self.switch(Target::Node(Node::Office(office)), |rig| rig.set_skew_ms(ms)),
            Action::Leave { relay } => self.shift(
                relay_of(relay),
                &[Life::Running, Life::Paused, Life::Stopped, Life::ShutDown],
                Life::Absent,
            )?,
            Action::Join { relay } => self.join(relay)?,
            Action::Kill(target) => self.shift(target, &[Life::Running, Life::Paused], Life::Stopped)?,
            Action::Stop(target) => self.shift(target, &[Life::Running, Life::Paused], Life::ShutDown)?,
            // Starting a running node brings back one that has crashed.
            Action::Start(target) => {
                self.shift(target, &[Life::Stopped, Life::ShutDown, Life::Running], Life::Running)?
            }
            Action::Pause(target) => self.shift(target, &[Life::Running], Life::Paused)?,
            Action::Resume(target) => self.shift(target, &[Life::Paused], Life::Running)?,
            Action::Snapshot { office } => self.snapshot(Node::Office(office))?,
            Action::Restore { office } => self.replace_data(Node::Office(office), true)?,
            Action::Wipe { office } => self.replace_data(Node::Office(office), false)?,
        }
        Ok(())
    }

    fn switch(&self, target: Target, flip: impl Fn(&Rig)) {
        let nodes = self.run.workload.nodes_of(target);
        nodes.iter().filter_map(|node| self.fleet.members.get(node)).for_each(|member| flip(&member.rig));
    }

    /// Takes those of the target's nodes that are in one of the states `from` to the state `to`.
    fn shift(&mut self, target: Target, from: &[Life], to: Life) -> Result<()> {
        let mut nodes = self.run.workload.nodes_of(target);
        nodes.retain(|node| {
            let member = self.fleet.members.get_mut(node).filter(|member| from.contains(&member.life));
            member.map(|member| member.life = to).is_some()
        });
        if self.recalling { Ok(()) } else { self.fleet.enact(&nodes) }
    }

    /// Every host enrols every relay, so that all make the same keys and versions.
    fn join(&mut self, relay: usize) -> Result<()> {
        let (run, node) = (self.run, Node::Relay(relay));
        let identity = self.deployment.enrol(&run.workload, relay, run.layout.address(relay))?;
        if self.owns_disk_of(node) {
            remove(run.folder(node).path())?;
            run.create_relay(relay, &identity, &self.deployment.network.roster)?;
        }
        self.shift(Target::Node(node), &[Life::Absent], Life::Running)
    }

    fn owns_disk_of(&self, node: Node) -> bool {
        !self.recalling && self.fleet.members.contains_key(&node)
    }

    fn snapshot_path(&self, office: Node) -> PathBuf {
        self.run.folder(office).path().with_extension("snapshot")
    }

    fn snapshot(&mut self, office: Node) -> Result<()> {
        if !self.owns_disk_of(office) {
            return Ok(());
        }
        let before = self.fleet.members[&office].life;
        self.shift(Target::Node(office), &[Life::Running], Life::Paused)?;
        remove(&self.snapshot_path(office))?;
        copy(&self.run.folder(office).data_path(), &self.snapshot_path(office))?;
        self.shift(Target::Node(office), &[Life::Paused], before)
    }

    fn replace_data(&mut self, office: Node, from_snapshot: bool) -> Result<()> {
        self.shift(Target::Node(office), &[Life::Running, Life::Paused, Life::ShutDown], Life::Stopped)?;
        if self.owns_disk_of(office) {
            let data = self.run.folder(office).data_path();
            remove(&data)?;
            if from_snapshot {
                copy(&self.snapshot_path(office), &data)?;
            }
        }
        self.shift(Target::Node(office), &[Life::Stopped], Life::Running)
    }
}

fn remove(dir: &Path) -> std::io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}

/// An office that was stopped just after a wipe has no data yet, and its copy has none either.
fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    if from.is_dir() {
        fs::create_dir(to)?;
        fs::set_permissions(to, from.metadata()?.permissions())?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy(&from.join(&name), &to.join(&name))?;
        }
    } else if from.exists() {
        fs::copy(from, to)?;
    }
    Ok(())
}
