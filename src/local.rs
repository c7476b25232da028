//! A whole network on this machine, one process a node: what `up` and `demo` run.
//!
//! Its folder has a fixed `layout`, and its nodes keep their `ports`.

pub mod demo;
mod layout;
mod ports;
pub mod up;

pub use layout::{Layout, Size};

use crate::client::{Client, has_tried_its_links};
use crate::manage::member::{self, Newcomer};
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use splitmesh_api::Status;
use splitmesh_node::folder::Folder;
use std::fs::File;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const START_LIMIT: Duration = Duration::from_secs(120);
const STOP_LIMIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

/// Notes a request to stop, so that the nodes are stopped first.
#[derive(Clone)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn watch() -> Result<Self> {
        let flag = Arc::default();
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, Arc::clone(&flag))?;
        }
        Ok(Self(flag))
    }

    pub fn check(&self) -> Result<(), Interrupted> {
        if self.0.load(Ordering::Relaxed) { Err(Interrupted) } else { Ok(()) }
    }
}

struct Process {
    name: String,
    log: PathBuf,
    child: Child,
}

/// Stops its nodes when dropped.
pub struct Network {
    pub layout: Layout,
    running: Vec<Process>,
    interrupt: Interrupt,
}

impl Network {
    /// Returns once every office has made all its links, whether or not they are enough for a safe plan.
    pub fn start(layout: Layout, interrupt: Interrupt) -> Result<Self> {
        let (relays, offices) = (layout.relays.clone(), layout.offices.clone());
        let mut network = Self { layout, running: Vec::new(), interrupt };
        let progress = output::spinner(format!("starting {}", output::count(relays.len(), "relay")));
        for relay in &relays {
            network.spawn("relay", &relay.name)?;
        }
        for relay in &relays {
            network.wait_for(&relay.name, || TcpStream::connect(relay.address).is_ok())?;
        }
        progress.set_message(format!("linking {}", output::count(offices.len(), "office")));
        for office in &offices {
            network.spawn("office", office)?;
        }
        let further_members = network.start_members()?;
        let patience = Instant::now() + START_LIMIT / 4;
        for office in offices.iter().chain(&further_members) {
            let client = Client::open(&network.layout.folder(office))?;
            // An office that cannot settle must not keep the rest from use.
            let awaits_duty =
                |it: &Status| it.office.margin.anchor.as_ref() == Some(&it.name) && it.office.margin.awaits_anchor();
            let is_ready =
                |status: Status| has_tried_its_links(&status) && !awaits_duty(&status) || Instant::now() > patience;
            network.wait_for(office, || client.get("status", &[]).is_ok_and(is_ready))?;
        }
        Ok(network)
    }

    /// Starts the first office's members but the first, adding those that are new, and names those to wait for.
    fn start_members(&mut self) -> Result<Vec<String>> {
        let members = self.layout.members.clone();
        let Some((first, others)) = members.split_first() else { return Ok(Vec::new()) };
        // A member that restarts waits for all the others, so those go first.
        let (seated, new): (Vec<_>, Vec<_>) = others.iter().partition(|it| self.layout.folder(&it.name).exists());
        seated.iter().try_for_each(|member| self.spawn("office", &member.name))?;
        let (folder, own_address) = (Folder::at(self.layout.folder(&first.name)), first.address.to_string());
        for member in new {
            let client = Client::open(folder.path())?;
            self.wait_for(&first.name, || client.get::<Status>("status", &[]).is_ok())?;
            let (out, address) = (self.layout.folder(&member.name), member.address.to_string());
            member::add(
                &folder,
                Some((&own_address, None)),
                &Newcomer { out, address, listen: None, api: Some(member.api), zone: None },
            )?;
            self.spawn("office", &member.name)?;
        }
        Ok(others.iter().map(|member| member.name.clone()).collect())
    }

    pub fn pid(&self, name: &str) -> Option<u32> {
        self.running.iter().find(|process| process.name == name).map(|process| process.child.id())
    }

    pub fn kill(&mut self, name: &str) -> Result<()> {
        let place = self.running.iter().position(|process| process.name == name);
        let mut process = self.running.swap_remove(place.with_context(|| format!("{name} is not running"))?);
        process.child.kill()?;
        process.child.wait()?;
        Ok(())
    }

    /// The nodes that have ended since the last call, each with its log.
    pub fn reap(&mut self) -> Vec<(String, ExitStatus, PathBuf)> {
        let mut ended = Vec::new();
        self.running.retain_mut(|process| {
            let status = process.child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (process.name.clone(), status, process.log.clone())));
            status.is_none()
        });
        ended
    }

    fn spawn(&mut self, role: &str, name: &str) -> Result<()> {
        self.interrupt.check()?;
        let log = self.layout.log(name);
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot open {}", log.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args([role, "--dir"]).arg(self.layout.folder(name));
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(output).spawn();
        let child = child.with_context(|| format!("cannot start {name}"))?;
        self.running.push(Process { name: name.to_owned(), log, child });
        Ok(())
    }

    fn wait_for(&mut self, name: &str, is_ready: impl Fn() -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_ready() {
            let ended = self.reap();
            self.interrupt.check()?;
            if let Some((name, status, log)) = ended.first() {
                bail!("{name} did not start ({status}). Its log ends: {}", last_line(log));
            }
            ensure!(started.elapsed() < START_LIMIT, "{name} does not answer; see {}", self.layout.log(name).display());
            std::thread::sleep(POLL);
        }
        Ok(())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for process in &self.running {
            // A paused node acts on SIGTERM only once it is continued.
            for signal in [Signal::TERM, Signal::CONT] {
                kill_process(Pid::from_child(&process.child), signal).ok();
            }
        }
        let started = Instant::now();
        while !self.running.is_empty() && started.elapsed() < STOP_LIMIT {
            std::thread::sleep(POLL);
            self.reap();
        }
        for process in &mut self.running {
            process.child.kill().and_then(|()| process.child.wait()).ok();
        }
    }
}

fn last_line(log: &Path) -> String {
    std::fs::read_to_string(log).unwrap_or_default().lines().last().unwrap_or_default().to_owned()
}
