//! The process between `recv` and its command. If `recv` ends first, in any way, this kills all that the command has
//! started. Until then it keeps the command's input open, so that half of a message never passes for all.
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
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    bytes: u64,
    command: String,
}

enum Event {
    Fed(io::Result<()>),
    Ended(io::Result<ExitStatus>),
    Abandoned,
}

pub fn run(Args { bytes, command }: Args) -> Result<ExitCode> {
    for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::new(AtomicBool::new(false)))?;
    }
    process::set_child_subreaper(Some(process::getpid()))?;

    let (news, events) = mpsc::channel();
    let input = take_in(bytes, news.clone())?;
    let shell = Command::new("sh").args(["-c", &command]).stdin(input).spawn();
    let (mut shell, ended) = (shell.context("cannot run sh")?, news.clone());
    thread::spawn(move || ended.send(Event::Ended(shell.wait())));
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        news.send(Event::Abandoned)
    });

    let (mut is_fed, mut status) = (false, None::<ExitStatus>);
    let outcome = loop {
        match events.recv() {
            Ok(Event::Fed(Ok(()))) => is_fed = true,
            Ok(Event::Ended(Ok(end))) => status = Some(end),
            Ok(Event::Fed(Err(error)) | Event::Ended(Err(error))) => break Err(error.into()),
            Ok(Event::Abandoned) | Err(_) => break Ok(ExitCode::FAILURE),
        }
        match status {
            Some(end) if end.signal().is_some() => break Ok(exit_code(end)),
            // What it has left running on purpose lives on.
            Some(end) if is_fed => return Ok(exit_code(end)),
            Some(end) if !end.success() => break Ok(exit_code(end)),
            // A process that it has left behind may still be reading.
            _ => {}
        }
    };
    kill_descendants().and(outcome)
}

/// As a shell gives it.
fn exit_code(status: ExitStatus) -> ExitCode {
    (status.signal().map(|signal| 128 + signal).or(status.code()).unwrap_or(1) as u8).into()
}

/// Gives the command's input once all of it is here. None of it lies on a disk in the clear.
fn take_in(bytes: u64, news: Sender<Event>) -> Result<Stdio> {
    let copy_to = |file: &mut dyn Write| {
        ensure!(io::copy(&mut io::stdin().take(bytes), file)? == bytes, "only part of the message has come");
        Ok(())
    };
    if bytes <= MAX_BODY as u64 {
        let mut file = File::from(memfd_create("message", MemfdFlags::CLOEXEC)?);
        copy_to(&mut file)?;
        file.rewind()?;
        news.send(Event::Fed(Ok(())))?;
        return Ok(file.into());
    }
    let cannot_copy = || format!("cannot copy it into {}", std::env::temp_dir().display());
    let mut spool = Spool::create(&std::env::temp_dir()).with_context(cannot_copy)?;
    copy_to(&mut spool).with_context(cannot_copy)?;
    let (mut body, (reader, mut writer)) = (spool.replay().with_context(cannot_copy)?, io::pipe()?);
    // It only keeps the pipe open, should this process be killed or fail to read.
    let mut holder = Command::new("tail");
    holder.args(["-f", "/dev/null"]).stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(Stdio::null());
    let mut holder = holder.process_group(0).spawn().context("cannot run tail")?;
    thread::spawn(move || match io::copy(&mut body, &mut writer) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => news.send(Event::Fed(Err(error))),
        _ => news.send(Event::Fed(holder.kill().and_then(|()| holder.wait()).map(drop))),
    });
    Ok(reader.into())
}

/// Each one's children become this process's when it dies, whatever group or session they are in.
fn kill_descendants() -> Result<()> {
    loop {
        // All stop first, since the death of a pipe's writer looks like the end of the message.
        let mut stopped = Vec::new();
        stop_children_of(process::getpid(), &mut stopped);
        stopped.into_iter().rev().for_each(|it| _ = process::kill_process(it, Signal::KILL));
        match process::wait(WaitOptions::NOHANG) {
            Err(rustix::io::Errno::CHILD) => return Ok(()),
            Ok(Some(_)) => {}
            _ => thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn stop_children_of(parent: Pid, stopped: &mut Vec<Pid>) {
    // It may have ended meanwhile.
    for thread in fs::read_dir(format!("/proc/{}/task", parent.as_raw_nonzero())).into_iter().flatten().flatten() {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)) {
            let _ = process::kill_process(child, Signal::STOP);
            stopped.push(child);
            stop_children_of(child, stopped);
        }
    }
}
