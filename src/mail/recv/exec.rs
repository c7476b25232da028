//! Runs the command of `recv --exec` on one message. Nothing that a sender wrote becomes part of the command.

use super::files::harmless;
use super::scan::Item;
use crate::client::Client;
use crate::mail::worker::Lease;
use anyhow::{Context, Result, anyhow, bail};
use rustix::process::{Pid, WaitOptions, waitpgid};
use splitmesh_api::InboxEntry;
use splitmesh_protocol::store::MAX_REJECTION;
use std::io::{self, Read, Write};
use std::process::{ChildStderr, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

const META: &str = "SPLITMESH_META_";
/// `EX_DATAERR` of sysexits.h.
const REJECTS: i32 = 65;
/// A process that the command leaves behind may keep its standard error open for ever.
const LAST_WORDS: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Gives the command's reason if it has rejected the message.
pub fn run(command: &str, item: &Item, lease: &Lease, client: &Client) -> Result<Option<String>> {
    // The guard starts the command as soon as it has the last byte.
    let require_lease = || (!lease.is_lost()).then_some(()).context("its lease has ended, so the command was not run");
    require_lease()?;
    let mut guard = Command::new("/proc/self/exe");
    // Those of a command that has started this process would pass for the message's.
    for (inherited, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with(META)) {
        guard.env_remove(inherited);
    }
    guard.args(["guard", "--", &item.entry.bytes.to_string(), command]).envs(environment(&item.entry));
    let mut child = guard.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().context("cannot start a process")?;
    let mut input = child.stdin.take().expect("it is piped");
    let (stderr, last_line) = (child.stderr.take().expect("it is piped"), Arc::new(Mutex::default()));
    let (line, (copying, copied)) = (last_line.clone(), mpsc::channel());
    std::thread::spawn(move || copying.send(pass_on(stderr, &line)));
    let mut handed_over = item
        .read(client, |bytes| require_lease().and_then(|()| input.write_all(bytes).context("cannot hand it over")))
        .map(|()| input);
    let (waiting, ended) = mpsc::channel();
    std::thread::spawn(move || {
        let _ = waiting.send(child.wait());
        // A container's first process inherits the guard's feeder.
        while waitpgid(Pid::from_child(&child), WaitOptions::empty()).is_ok() {}
    });
    let status = loop {
        match ended.recv_timeout(LOOK_EVERY) {
            Ok(status) => break status?,
            // That closes its input.
            Err(_) if lease.is_lost() => handed_over = Err(anyhow!("its lease has ended, so the command was stopped")),
            Err(_) => {}
        }
    };
    let _ = copied.recv_timeout(LAST_WORDS);
    // Closing it sooner would have ended the command.
    drop(handed_over?);
    match status.code() {
        Some(0) => Ok(None),
        Some(REJECTS) => Ok(Some(last_line.lock().expect("nothing panics with it").reason())),
        _ => bail!("the command ended with {status}"),
    }
}

/// With no control characters, so that a value is one line in a header or a log.
fn environment(entry: &InboxEntry) -> Vec<(String, String)> {
    let flag = |is_set| if is_set { "1" } else { "" };
    let filename = harmless(entry.filename.as_deref().unwrap_or_default());
    let (attempts, bytes) = (entry.attempts.unwrap_or(1).to_string(), entry.bytes.to_string());
    let variables = [
        ("ID", &*entry.id),
        ("FROM", &entry.from),
        ("AUTHOR", entry.author.as_deref().unwrap_or_default()),
        ("CHANNEL", &entry.channel),
        ("SUBJECT", entry.subject.as_deref().unwrap_or_default()),
        ("FILENAME", &filename),
        ("CONTENT_TYPE", entry.content_type.as_deref().unwrap_or_default()),
        ("BYTES", &bytes),
        ("ATTEMPTS", &attempts),
        ("REDELIVERED", flag(entry.redelivered)),
        ("SENDER_REVOKED", flag(entry.sender_revoked)),
    ];
    let own = variables.into_iter().map(|(name, value)| (format!("SPLITMESH_{name}"), value));
    let meta = entry.meta.iter().map(|(name, value)| (META.to_owned() + &name.to_uppercase().replace('-', "_"), value));
    own.chain(meta).map(|(name, value)| (name, value.replace(char::is_control, " "))).collect()
}

fn pass_on(mut stderr: ChildStderr, last_line: &Mutex<LastLine>) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let len @ 1.. = stderr.read(&mut buffer)? {
        last_line.lock().expect("nothing panics with it").add(&buffer[..len]);
        let _ = io::stderr().write_all(&buffer[..len]);
    }
    Ok(())
}

/// The start of the last line that is not blank.
#[derive(Default)]
struct LastLine {
    start: Vec<u8>,
    is_open: bool,
}

impl LastLine {
    fn add(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if byte == b'\n' {
                self.is_open = false;
            } else if !self.is_open && !byte.is_ascii_whitespace() {
                *self = Self { start: vec![byte], is_open: true };
            } else if self.is_open && self.start.len() <= MAX_REJECTION {
                self.start.push(byte);
            }
        }
    }

    fn reason(&self) -> String {
        let line = String::from_utf8_lossy(&self.start);
        let reason = line[..line.floor_char_boundary(MAX_REJECTION)].trim_end();
        if reason.is_empty() { "the recipient's program refused it" } else { reason }.to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reason_is_the_last_line_with_words_cut_between_characters() {
        let reason = |text: &str| {
            let mut line = LastLine::default();
            text.as_bytes().chunks(2).for_each(|bytes| line.add(bytes));
            line.reason()
        };
        assert_eq!(reason("first\n  no such form\r\n \n"), "no such form");
        assert_eq!(reason(&"😀".repeat(1000)), "😀".repeat(63));
        assert_eq!(reason("\n"), "the recipient's program refused it");
    }
}
