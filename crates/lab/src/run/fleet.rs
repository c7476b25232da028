//! This host's node processes: starts, stops and measures them, and leaves none behind.

use super::usage::{self, Usage};
use crate::node::{Counters, Rig};
use crate::record::{NodeUse, Record};
use crate::tap::{Entry, Observation};
use crate::workload::{Node, Process, Workload};
use anyhow::{Context, Result, bail};
use rustc_hash::FxHashMap;
use rustix::process::{Pid, Signal, kill_process};
use splitmesh_node::folder::Folder;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// For all nodes on all hosts together.
const LOG_BYTES_KEPT: usize = 8 << 20;
const LOG_BYTES_IN_AN_ERROR: usize = 2_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    /// It has left, or is yet to join, and nothing that is done to its operator starts it.
    Absent,
    /// By SIGKILL.
    Stopped,
    /// By SIGTERM.
    ShutDown,
    Running,
    Paused,
}

pub struct NodeProcess {
    pub name: String,
    pub folder: Folder,
    pub rig: Rig,
    rig_dir: PathBuf,
    /// What [`Fleet::enact`] makes true.
    pub life: Life,
    child: Option<Child>,
    /// By its earlier processes, less what it had used at time 0.
    used: Usage,
}

impl NodeProcess {
    pub fn new(name: String, folder: Folder, rig_dir: PathBuf, life: Life) -> Result<Self> {
        let rig = Rig::open(&rig_dir)?;
        rig.free_link();
        Ok(Self { name, folder, rig, rig_dir, life, child: None, used: Usage::default() })
    }

    fn spawn(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.rig_dir.join("log"))?;
        // This file, even if the binary has been rebuilt since the run began.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "splitmesh-lab");
        command.arg("node").arg("--dir").arg(self.folder.path()).arg("--rig").arg(&self.rig_dir);
        command.arg("--parent").arg(std::process::id().to_string());
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        self.child = Some(child.with_context(|| format!("cannot start {}", self.name))?);
        Ok(())
    }

    /// A child's id stays its own until it is waited for, so this can reach no other process.
    fn signal(&self, signal: Signal) -> Result<()> {
        self.child.as_ref().map_or(Ok(()), |child| Ok(kill_process(Pid::from_child(child), signal)?))
    }

    /// Returns only once every thread has stopped, and so has left the disk alone.
    fn pause(&self) -> Result<()> {
        use rustix::process::{WaitId, WaitIdOptions as On, waitid};
        self.signal(Signal::STOP)?;
        if let Some(child) = &self.child {
            waitid(WaitId::Pid(Pid::from_child(child)), On::STOPPED | On::EXITED | On::NOWAIT)?;
        }
        Ok(())
    }

    fn log_tail(&self, bytes: usize) -> String {
        let log = fs::read(self.rig_dir.join("log")).unwrap_or_default();
        String::from_utf8_lossy(&log[log.len().saturating_sub(bytes)..]).into_owned()
    }
}

pub struct Fleet {
    pub nodes: BTreeMap<Process, NodeProcess>,
    crashes: Vec<String>,
}

impl Fleet {
    pub fn new(nodes: BTreeMap<Process, NodeProcess>) -> Self {
        Self { nodes, crashes: Vec::new() }
    }

    /// Brings these nodes' processes to their `life`.
    pub fn enact(&mut self, processes: &[Process]) -> Result<()> {
        let mut dying = Vec::new();
        for process in processes {
            self.notice_crash(*process)?;
            let Some(node) = self.nodes.get_mut(process) else { continue };
            match (node.life, &node.child) {
                (Life::Running, Some(_)) => node.signal(Signal::CONT)?,
                (Life::Running, None) => node.spawn()?,
                (Life::Paused, Some(_)) => node.pause()?,
                (Life::Paused, None) => node.spawn().and_then(|()| node.pause())?,
                (Life::Absent | Life::Stopped | Life::ShutDown, Some(child)) => {
                    let last = usage::of(child.id())?;
                    node.used.cpu_s += last.cpu_s;
                    node.used.peak_rss_mb = node.used.peak_rss_mb.max(last.peak_rss_mb);
                    node.signal(if node.life == Life::ShutDown { Signal::TERM } else { Signal::KILL })?;
                    node.signal(Signal::CONT)?;
                    dying.extend(node.child.take());
                }
                (Life::Absent | Life::Stopped | Life::ShutDown, None) => {}
            }
        }
        dying.iter_mut().try_for_each(|child| child.wait().map(drop)).context("cannot wait for a node")
    }

    fn notice_crash(&mut self, process: Process) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&process) else { return Ok(()) };
        if let Some(status) = node.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            node.child = None;
            eprintln!("warning: {} ended by itself ({status}): {}", node.name, node.log_tail(LOG_BYTES_IN_AN_ERROR));
            self.crashes.push(node.name.clone());
        }
        Ok(())
    }

    pub fn require_no_crash(&mut self) -> Result<()> {
        for process in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.notice_crash(process)?;
            if let Some(name) = self.crashes.first() {
                bail!("{name} did not start");
            }
        }
        Ok(())
    }

    pub fn count_from_now(&mut self) {
        for node in self.nodes.values_mut() {
            let so_far = node.child.as_ref().and_then(|child| usage::of(child.id()).ok());
            node.used.cpu_s = -so_far.unwrap_or_default().cpu_s;
        }
    }

    /// Each process's bytes up, bytes down, frames jammed and syncs.
    pub fn counters(&self) -> Vec<[u64; 4]> {
        let listed = |Counters { up_bytes, down_bytes, jammed, syncs }| [up_bytes, down_bytes, jammed, syncs];
        self.nodes.values().map(|node| listed(node.rig.counters())).collect()
    }

    /// Freezes all before it kills any, or the last would spend their time on redialling the first.
    pub fn stop_all(&mut self) -> Result<()> {
        for node in self.nodes.values_mut() {
            node.signal(Signal::STOP)?;
            node.life = Life::Stopped;
        }
        self.enact(&self.nodes.keys().copied().collect::<Vec<_>>())
    }

    /// Adds what the stopped nodes used and saw.
    pub fn gather(&self, counters_at_zero: &[[u64; 4]], record: &mut Record) -> Result<()> {
        for ((node, now), zero) in self.nodes.values().zip(self.counters()).zip(counters_at_zero) {
            let [up_bytes, down_bytes, jammed, syncs] = std::array::from_fn(|i| now[i].saturating_sub(zero[i]));
            let [cpu_s, peak_rss_mb] =
                [node.used.cpu_s, node.used.peak_rss_mb].map(|x| (x.max(0.0) * 100.0).round() / 100.0);
            record.nodes.push(NodeUse {
                name: node.name.clone(),
                cpu_s,
                peak_rss_mb,
                up_bytes,
                down_bytes,
                jammed,
                syncs,
            });
        }
        record.run.crashes.clone_from(&self.crashes);

        let (observed, mut known) = (&mut record.observed, FxHashMap::default());
        for (_, node) in self.nodes.iter().filter(|(process, _)| matches!(process.node, Node::Relay(_))) {
            let relay = observed.relay(&node.name)?;
            for entry in node.rig.tapped().with_context(|| format!("cannot read the tap of {}", node.name))? {
                match entry {
                    Entry::Share(seen @ Observation { id, sharing, rescue, kind, n, z, k, .. }) => {
                        let name = || observed.sharing_of(id, sharing, rescue, (kind, [n, z, k]));
                        let sharing = *known.entry((id, sharing, rescue, kind, n, z, k)).or_insert_with(name);
                        observed.observe(sharing, relay, &seen);
                    }
                    Entry::Stock(event) => observed.note_stock(relay, event),
                    Entry::Sample(sample) => observed.add_sample(sample),
                }
            }
        }
        Ok(())
    }

    /// Keeps the end of each node's log.
    pub fn keep_logs(&self, path: &Path, workload: &Workload) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        let bytes_each = LOG_BYTES_KEPT / workload.nodes().count().max(1);
        for node in self.nodes.values() {
            node.log_tail(bytes_each).lines().try_for_each(|line| writeln!(file, "{:?} {line}", node.name))?;
        }
        Ok(file.flush()?)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if let Err(error) = self.stop_all() {
            eprintln!("warning: some nodes will end only as the lab does: {error:#}");
        }
    }
}
