//! This host's node processes: starts, stops and measures them, and leaves none behind.

use super::usage::{self, Usage};
use crate::node::{Counters, Rig};
use crate::record::{NodeUse, Record, Sharing};
use crate::tap::{Entry, Observation};
use crate::workload::{Node, Workload};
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

pub struct Member {
    pub name: String,
    pub folder: Folder,
    pub rig: Rig,
    rig_dir: PathBuf,
    /// What [`Fleet::enact`] makes true.
    pub life: Life,
    process: Option<Child>,
    /// By its earlier processes, less what it had used at time 0.
    used: Usage,
}

impl Member {
    pub fn new(name: &str, folder: Folder, rig_dir: PathBuf, life: Life) -> Result<Self> {
        let rig = Rig::open(&rig_dir)?;
        Ok(Self { name: name.to_owned(), folder, rig, rig_dir, life, process: None, used: Usage::default() })
    }

    fn spawn(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.rig_dir.join("log"))?;
        // This file, even if the binary has been rebuilt since the run began.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "splitmesh-lab");
        command.arg("node").arg("--dir").arg(self.folder.path()).arg("--rig").arg(&self.rig_dir);
        command.arg("--parent").arg(std::process::id().to_string());
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        self.process = Some(child.with_context(|| format!("cannot start {}", self.name))?);
        Ok(())
    }

    /// A child's id stays its own until it is waited for, so this can reach no other process.
    fn signal(&self, signal: Signal) -> Result<()> {
        self.process.as_ref().map_or(Ok(()), |child| Ok(kill_process(Pid::from_child(child), signal)?))
    }

    /// Returns only once every thread has stopped, and so has left the disk alone.
    fn pause(&self) -> Result<()> {
        use rustix::process::{WaitId, WaitIdOptions as On, waitid};
        self.signal(Signal::STOP)?;
        if let Some(child) = &self.process {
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
    pub members: BTreeMap<Node, Member>,
    crashes: Vec<String>,
}

impl Fleet {
    pub fn new(members: BTreeMap<Node, Member>) -> Self {
        Self { members, crashes: Vec::new() }
    }

    pub fn token(&self, office: usize) -> Result<String> {
        self.members[&Node::Office(office)].folder.token()
    }

    /// Brings these nodes' processes to their `life`.
    pub fn enact(&mut self, nodes: &[Node]) -> Result<()> {
        let mut dying = Vec::new();
        for node in nodes {
            self.notice_crash(*node)?;
            let Some(member) = self.members.get_mut(node) else { continue };
            match (member.life, &member.process) {
                (Life::Running, Some(_)) => member.signal(Signal::CONT)?,
                (Life::Running, None) => member.spawn()?,
                (Life::Paused, Some(_)) => member.pause()?,
                (Life::Paused, None) => member.spawn().and_then(|()| member.pause())?,
                (Life::Absent | Life::Stopped | Life::ShutDown, Some(child)) => {
                    let last = usage::of(child.id())?;
                    member.used.cpu_s += last.cpu_s;
                    member.used.peak_rss_mb = member.used.peak_rss_mb.max(last.peak_rss_mb);
                    member.signal(if member.life == Life::ShutDown { Signal::TERM } else { Signal::KILL })?;
                    member.signal(Signal::CONT)?;
                    dying.extend(member.process.take());
                }
                (Life::Absent | Life::Stopped | Life::ShutDown, None) => {}
            }
        }
        dying.iter_mut().try_for_each(|child| child.wait().map(drop)).context("cannot wait for a node")
    }

    fn notice_crash(&mut self, node: Node) -> Result<()> {
        let Some(member) = self.members.get_mut(&node) else { return Ok(()) };
        if let Some(status) = member.process.as_mut().map(Child::try_wait).transpose()?.flatten() {
            member.process = None;
            eprintln!(
                "warning: {} ended by itself ({status}): {}",
                member.name,
                member.log_tail(LOG_BYTES_IN_AN_ERROR)
            );
            self.crashes.push(member.name.clone());
        }
        Ok(())
    }

    pub fn require_no_crash(&mut self) -> Result<()> {
        for node in self.members.keys().copied().collect::<Vec<_>>() {
            self.notice_crash(node)?;
            if let Some(name) = self.crashes.first() {
                bail!("{name} did not start");
            }
        }
        Ok(())
    }

    pub fn count_from_now(&mut self) {
        for member in self.members.values_mut() {
            let so_far = member.process.as_ref().and_then(|child| usage::of(child.id()).ok());
            member.used.cpu_s = -so_far.unwrap_or_default().cpu_s;
        }
    }

    /// Each member's bytes up, bytes down and frames jammed.
    pub fn counters(&self) -> Vec<[u64; 3]> {
        let listed = |Counters { up_bytes, down_bytes, jammed }| [up_bytes, down_bytes, jammed];
        self.members.values().map(|member| listed(member.rig.counters())).collect()
    }

    /// Freezes all before it kills any, or the last would spend their time on redialling the first.
    pub fn stop_all(&mut self) -> Result<()> {
        for member in self.members.values_mut() {
            member.signal(Signal::STOP)?;
            member.life = Life::Stopped;
        }
        self.enact(&self.members.keys().copied().collect::<Vec<_>>())
    }

    /// Adds what the stopped nodes used and saw.
    pub fn gather(&self, counters_at_zero: &[[u64; 3]], record: &mut Record) -> Result<()> {
        for ((member, now), zero) in self.members.values().zip(self.counters()).zip(counters_at_zero) {
            let [up_bytes, down_bytes, jammed] = std::array::from_fn(|i| now[i].saturating_sub(zero[i]));
            let [cpu_s, peak_rss_mb] =
                [member.used.cpu_s, member.used.peak_rss_mb].map(|x| (x.max(0.0) * 100.0).round() / 100.0);
            record.nodes.push(NodeUse { name: member.name.clone(), cpu_s, peak_rss_mb, up_bytes, down_bytes, jammed });
        }
        record.run.crashes.clone_from(&self.crashes);

        let (observed, mut known) = (&mut record.observed, FxHashMap::default());
        for (_, member) in self.members.iter().filter(|(node, _)| matches!(node, Node::Relay(_))) {
            let relay = observed.relay(&member.name)?;
            for entry in member.rig.tapped().with_context(|| format!("cannot read the tap of {}", member.name))? {
                match entry {
                    Entry::Share(seen @ Observation { id, sharing, n, z, k, .. }) => {
                        let name = || observed.sharing(&Sharing::new(id, sharing, [n, z, k]));
                        let sharing = *known.entry((id, sharing, n, z, k)).or_insert_with(name);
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
        for member in self.members.values() {
            member.log_tail(bytes_each).lines().try_for_each(|line| writeln!(file, "{:?} {line}", member.name))?;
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
