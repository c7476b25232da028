//! What `send` and `recv` do differently on a terminal.

use crate::common::{Network, Process, eventually};
use rustix::fs::{Mode, OFlags, fcntl_setfl};
use rustix::pty::{self, OpenptFlags};
use std::fs::File;
use std::io::Read;
use std::process::Command;

struct Terminal {
    screen: File,
    /// Held open, because some systems drop unread output once this side is closed.
    device: File,
    shown: Vec<u8>,
}

impl Terminal {
    fn open() -> Self {
        let screen = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
        pty::grantpt(&screen).and_then(|()| pty::unlockpt(&screen)).unwrap();
        fcntl_setfl(&screen, OFlags::NONBLOCK).unwrap();
        let name = pty::ptsname(&screen, Vec::new()).unwrap();
        let device = rustix::fs::open(&name, OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC, Mode::empty()).unwrap();
        Self { screen: screen.into(), device: device.into(), shown: Vec::new() }
    }

    fn run(&self, command: &mut Command) -> Process {
        let device = || self.device.try_clone().unwrap();
        Process::spawn(command.env("TERM", "xterm").env_remove("NO_COLOR").stdout(device()).stderr(device()))
    }

    /// Returns all that it has shown.
    #[track_caller]
    fn wait_for(&mut self, words: &str) -> String {
        eventually(&format!("the terminal shows {words:?}"), || {
            self.screen.read_to_end(&mut self.shown).ok();
            Some(String::from_utf8_lossy(&self.shown).into_owned()).filter(|shown| shown.contains(words))
        })
    }
}

#[test]
fn a_terminal_shows_progress_and_never_a_messages_bytes() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let letter = network.path("letter.txt");
    std::fs::write(&letter, "CONTENT").unwrap();
    let mut terminal = Terminal::open();

    recipient.kill();
    let mut send = terminal.run(&mut sender.command(&["send", "--to", &recipient.name, "--wait", &letter]));
    terminal.wait_for("waiting (recipient_unreachable)");
    let _recipient = recipient.start();
    terminal.wait_for("delivered in");
    assert!(send.wait().success());

    let _list = terminal.run(&mut recipient.command(&["recv"]));
    let shown = terminal.wait_for("Only listed");
    assert!(shown.contains("letter.txt") && !shown.contains("CONTENT"), "{shown}");

    let _save = terminal.run(&mut recipient.command(&["recv", "--follow", "--out", &network.path("out")]));
    terminal.wait_for("1 message, 7 B; waiting");
    assert_eq!(sender.run(&["send", "--to", &recipient.name, "--wait"]).ok().stderr(), "", "a pipe gets no progress");
}
