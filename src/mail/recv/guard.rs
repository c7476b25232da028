//! The process between `recv` and its command. If `recv` ends first, in any way, this kills all that the command has
//! started, so that half of a message never passes for all.
//!
//! Its own input has the message, and ends when `recv` does.

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{self, Pid, Signal, WaitOptions};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use splitmesh_api::Spool;
use splitmesh_sharing::MAX_BODY;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    bytes: u64,
    /// Without one, this process is another guard's feeder.
    command: Option<String>,
}

/// How the shell ended, or `None` if the command must not go on.
type Outcome = Option<ExitStatus>;

pub fn run(Args { bytes, command }: Args) -> Result<ExitCode> {
    // A service manager sends this to every process at once.
    signal_hook::flag::register(SIGTERM, Arc::default())?;
    match command {
        Some(command) => guard(bytes, &command),
        None => feed(bytes).map(|()| ExitCode::SUCCESS),
    }
}

/// A service manager can send these to every process too. Call it after the last spawn, so that children inherit `nohup`.
fn outlast_other_signals() {
    for signal in [SIGHUP, SIGINT, SIGQUIT] {
        signal_hook::flag::register(signal, Arc::default()).expect("these can be caught");
    }
}

fn guard(bytes: u64, command: &str) -> Result<ExitCode> {
    // A signal for the terminal or the group of `recv` would end a pipeline's writer before its reader.
    process::setsid()?;
    process::set_child_subreaper(Some(process::getpid()))?;

    let (news, outcomes) = mpsc::channel::<Outcome>();
    let (input, feeder) =
        if bytes <= MAX_BODY as u64 { (in_memory(bytes)?, None) } else { from_feeder(bytes, news.clone())? };
    let shell = Command::new("sh").args(["-c", command]).stdin(input).process_group(0).spawn();
    let (mut shell, ended) = (shell.context("cannot run sh")?, news.clone());
    outlast_other_signals();
    thread::spawn(move || ended.send(shell.wait().ok()));
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        news.send(None)
    });

    let outcome = outcomes.recv()?;
    if let Some(code) = outcome.and_then(|status| status.code()) {
        // What it has left running on purpose lives on, and can still read all of the message.
        return Ok((code as u8).into());
    }
    kill_descendants(feeder)?;
    Ok(outcome.and_then(|status| status.signal()).map_or(ExitCode::FAILURE, |signal| (128 + signal as u8).into()))
}

fn take_in(bytes: u64, file: &mut impl Write) -> Result<()> {
    ensure!(io::copy(&mut io::stdin().take(bytes), file)? == bytes, "only part of the message has come");
    Ok(())
}

fn in_memory(bytes: u64) -> Result<Stdio> {
    let mut file = File::from(memfd_create("message", MemfdFlags::CLOEXEC)?);
    take_in(bytes, &mut file)?;
    file.rewind()?;
    Ok(file.into())
}

/// Returns once all of the message is with the feeder, which lives for as long as anything may read it.
fn from_feeder(bytes: u64, news: Sender<Outcome>) -> Result<(Stdio, Option<Pid>)> {
    let feeder = Command::new("/proc/self/exe").args(["guard", &bytes.to_string()]).stdout(Stdio::piped()).spawn();
    let mut feeder = feeder.context("cannot start a process")?;
    let (mut pipe, pid) = (feeder.stdout.take().expect("it is piped"), Pid::from_child(&feeder));
    thread::spawn(move || {
        if !feeder.wait().is_ok_and(|status| status.success()) {
            let _ = news.send(None);
        }
    });
    ensure!(pipe.read_exact(&mut [0]).is_ok(), "the command was not started");
    Ok((pipe.into(), Some(pid)))
}

/// Writes one byte to say that it has all of the message, and then the message. None of it lies on a disk in the clear.
fn feed(bytes: u64) -> Result<()> {
    let cannot_copy = || format!("cannot copy it into {}", std::env::temp_dir().display());
    let mut spool = Spool::create(&std::env::temp_dir()).with_context(cannot_copy)?;
    take_in(bytes, &mut spool).with_context(cannot_copy)?;
    let mut body = spool.replay().with_context(cannot_copy)?;
    let mut pipe = crate::output::checked_stdout()?;
    // It only keeps the pipe open, should this process be killed or fail to read.
    let holder = Command::new("tail").args(["-f", "/dev/null"]).stdin(Stdio::null()).stderr(Stdio::null()).spawn();
    let mut holder = holder.context("cannot run tail")?;
    outlast_other_signals();
    match pipe.write_all(&[0]).and_then(|()| io::copy(&mut body, &mut pipe)) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(holder.kill().and_then(|()| holder.wait()).map(drop)?),
    }
}

/// Each one's children become this process's when it dies, whatever group or session they are in.
///
/// The feeder ends by itself with its last reader. One that runs as another user cannot be killed, and must get all.
fn kill_descendants(feeder: Option<Pid>) -> Result<()> {
    loop {
        // All stop first, since the death of a pipe's writer looks like the end of the message.
        let mut stopped = Vec::new();
        stop_children_of(process::getpid(), feeder, &mut stopped);
        stopped.into_iter().rev().for_each(|it| _ = process::kill_process(it, Signal::KILL));
        match process::wait(WaitOptions::NOHANG) {
            Err(rustix::io::Errno::CHILD) => return Ok(()),
            Ok(Some(_)) => {}
            _ => thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn stop_children_of(parent: Pid, spared: Option<Pid>, stopped: &mut Vec<Pid>) {
    // It may have ended meanwhile.
    for thread in fs::read_dir(format!("/proc/{}/task", parent.as_raw_nonzero())).into_iter().flatten().flatten() {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children
            .split_whitespace()
            .filter_map(|it| Pid::from_raw(it.parse().ok()?))
            .filter(|it| Some(*it) != spared)
        {
            let _ = process::kill_process(child, Signal::STOP);
            stopped.push(child);
            stop_children_of(child, spared, stopped);
        }
    }
}
