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
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

/// For a process that the command has left behind to read the rest.
const LINGERING: Duration = Duration::from_secs(1);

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
    // The command stays in the group of `recv`, which may have a terminal. A kill of that must spare this process.
    process::setpgid(None, None)?;
    thread::spawn(move || ended.send(Event::Ended(shell.wait())));
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        news.send(Event::Abandoned)
    });

    let (mut is_fed, mut status) = (false, None::<ExitStatus>);
    let outcome = loop {
        match events.recv_timeout(status.map_or(Duration::MAX, |_| LINGERING)) {
            Ok(Event::Fed(Ok(()))) => is_fed = true,
            Ok(Event::Ended(Ok(end))) => status = Some(end),
            Ok(Event::Fed(Err(error)) | Event::Ended(Err(error))) => break Err(error.into()),
            Ok(Event::Abandoned) | Err(_) => break Ok(status.map_or(ExitCode::FAILURE, exit_code)),
        }
        match status {
            Some(end) if end.signal().is_some() => break Ok(exit_code(end)),
            // What it has left running on purpose lives on.
            Some(end) if is_fed => return Ok(exit_code(end)),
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
    thread::spawn(move || match io::copy(&mut body, &mut writer) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            // It must stay open until the command is dead.
            std::mem::forget(writer);
            news.send(Event::Fed(Err(error)))
        }
        _ => news.send(Event::Fed(Ok(()))),
    });
    Ok(reader.into())
}

/// Each one's children become this process's when it dies, whatever group or session they are in.
fn kill_descendants() -> Result<()> {
    loop {
        for thread in fs::read_dir("/proc/self/task")? {
            let children = fs::read_to_string(thread?.path().join("children")).unwrap_or_default();
            let children = children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?));
            children.for_each(|child| _ = process::kill_process(child, Signal::KILL));
        }
        match process::wait(WaitOptions::NOHANG) {
            Err(rustix::io::Errno::CHILD) => return Ok(()),
            Ok(Some(_)) => {}
            _ => thread::sleep(Duration::from_millis(10)),
        }
    }
}
