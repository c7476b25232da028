//! Plays the workload's actions on this host's nodes.

use super::fleet::{Fleet, Life, NodeProcess};
use super::journal::Event;
use super::{Clock, LEAD, Run, scratch};
use crate::deployment::Deployment;
use crate::jammer::Jamming;
use crate::node::Rig;
use crate::workload::{Action, Fault, Jam, Node, Process, ProcessFault};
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
        let deployment =
            Deployment::found(workload, run.seed, &run.args.deployment, |relay| layout.relay_address(relay))?;
        let processes: Vec<_> = layout.processes().collect();
        // Before time 0 no node holds anything, so a host that was stopped that early begins again.
        if run.journal.lock().counters_at_zero.is_none() {
            scratch::in_parallel(&processes, |&process| {
                remove(run.folder(process).path())?;
                run.create_node(&deployment, process)
            })?;
            run.scratch.make_durable()?;
        }
        let node = |process: Process| {
            let joins_later = matches!(process.node, Node::Relay(relay) if workload.relays[relay].joins_later);
            let life = if joins_later { Life::Absent } else { Life::Running };
            let name = workload.name_of_process(process);
            Ok((process, NodeProcess::new(name, run.folder(process), run.rig_dir(process), life)?))
        };
        let fleet = Fleet::new(processes.into_iter().map(node).collect::<Result<_>>()?);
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
        let only = |relay| [Process::from(Node::Relay(relay))];
        match action {
            Action::Jam { relay, jam } => self.switch(&only(relay), |rig| rig.set_jamming(rig.jamming().with(jam))),
            Action::Honest { relay } => self.switch(&only(relay), |rig| rig.set_jamming(Jamming::default())),
            Action::Leave { relay } => {
                self.shift(&only(relay), &[Life::Running, Life::Paused, Life::Stopped, Life::ShutDown], Life::Absent)?
            }
            Action::Join { relay } => self.join(relay)?,
            Action::Block { office, operators } => {
                let processes: Vec<_> = self.run.workload.processes_of(Node::Office(office)).collect();
                self.switch(&processes, |rig| rig.set_blocked(operators));
            }
            _ => {
                let (processes, fault) = self.run.workload.processes_struck_by(action).context("it has no target")?;
                // A whole office's cut is of its access link, and leaves its members together.
                match (action, fault) {
                    (Action::OnMember { .. }, ProcessFault::Cut) => {
                        self.switch(&processes, |rig| rig.set_isolated(true))
                    }
                    (_, ProcessFault::Heal) => self.switch(&processes, |rig| rig.set_isolated(false)),
                    _ => {}
                }
                self.strike(&processes, fault)?;
            }
        }
        Ok(())
    }

    fn strike(&mut self, processes: &[Process], fault: ProcessFault) -> Result<()> {
        match fault {
            ProcessFault::Cut => self.switch(processes, |rig| rig.set_cut(true)),
            ProcessFault::Heal => self.switch(processes, |rig| rig.set_cut(false)),
            ProcessFault::Skew { ms } => self.switch(processes, |rig| rig.set_skew_ms(ms)),
            ProcessFault::Kill => self.shift(processes, &[Life::Running, Life::Paused], Life::Stopped)?,
            ProcessFault::Stop => self.shift(processes, &[Life::Running, Life::Paused], Life::ShutDown)?,
            // Starting a running node brings back one that has crashed.
            ProcessFault::Start => {
                self.shift(processes, &[Life::Stopped, Life::ShutDown, Life::Running], Life::Running)?
            }
            ProcessFault::Pause => self.shift(processes, &[Life::Running], Life::Paused)?,
            ProcessFault::Resume => self.shift(processes, &[Life::Paused], Life::Running)?,
            ProcessFault::Snapshot => processes.iter().try_for_each(|&process| self.snapshot(process))?,
            ProcessFault::Restore => self.replace_data(processes, true)?,
            ProcessFault::Wipe => self.replace_data(processes, false)?,
        }
        Ok(())
    }

    fn switch(&self, processes: &[Process], flip: impl Fn(&Rig)) {
        processes.iter().filter_map(|process| self.fleet.nodes.get(process)).for_each(|node| flip(&node.rig));
    }

    /// Takes those of the processes that are in one of the states `from` to the state `to`.
    fn shift(&mut self, processes: &[Process], from: &[Life], to: Life) -> Result<()> {
        let mut shifted = processes.to_vec();
        shifted.retain(|process| {
            let node = self.fleet.nodes.get_mut(process).filter(|node| from.contains(&node.life));
            node.map(|node| node.life = to).is_some()
        });
        if self.recalling { Ok(()) } else { self.fleet.enact(&shifted) }
    }

    /// Every host enrols every relay, so that all make the same keys and versions.
    fn join(&mut self, relay: usize) -> Result<()> {
        let (run, process) = (self.run, Node::Relay(relay).into());
        let identity = self.deployment.enrol(&run.workload, relay, run.layout.address(process))?;
        if self.owns_disk_of(process) {
            remove(run.folder(process).path())?;
            run.create_relay(process, &identity, &self.deployment.network.roster)?;
        }
        self.shift(&[process], &[Life::Absent], Life::Running)
    }

    fn owns_disk_of(&self, process: Process) -> bool {
        !self.recalling && self.fleet.nodes.contains_key(&process)
    }

    fn snapshot_path(&self, process: Process) -> PathBuf {
        self.run.folder(process).path().with_extension("snapshot")
    }

    fn snapshot(&mut self, process: Process) -> Result<()> {
        if !self.owns_disk_of(process) {
            return Ok(());
        }
        let before = self.fleet.nodes[&process].life;
        self.shift(&[process], &[Life::Running], Life::Paused)?;
        remove(&self.snapshot_path(process))?;
        copy(&self.run.folder(process).data_path(), &self.snapshot_path(process))?;
        self.shift(&[process], &[Life::Paused], before)
    }

    fn replace_data(&mut self, processes: &[Process], from_snapshot: bool) -> Result<()> {
        self.shift(processes, &[Life::Running, Life::Paused, Life::ShutDown], Life::Stopped)?;
        for &process in processes.iter().filter(|&&process| self.owns_disk_of(process)) {
            let data = self.run.folder(process).data_path();
            remove(&data)?;
            if from_snapshot {
                copy(&self.snapshot_path(process), &data)?;
            }
        }
        self.shift(processes, &[Life::Stopped], Life::Running)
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
