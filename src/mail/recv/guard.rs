//! A process that kills a command, with all that it has started, if this one ends first in any way.

use rustix::process::{Pid, Signal, kill_process_group};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Its output is the command's input. It holds that open until a line comes, so that the command never takes
/// half of a message for all.
const SCRIPT: &str = "trap '' HUP INT QUIT TERM; read -r _ && exec >&- && read -r _; kill -KILL 0";

pub struct Guard {
    process: Child,
    lines: PipeWriter,
}

/// The pipe that a [`Guard`] holds open.
pub struct Input(PipeReader, PipeWriter);

impl Guard {
    pub fn of(command: &mut Command) -> io::Result<(Self, Input)> {
        let ((for_guard, lines), (reader, writer)) = (io::pipe()?, io::pipe()?);
        let mut shell = Command::new("sh");
        let process =
            shell.args(["-c", SCRIPT]).process_group(0).stdin(for_guard).stdout(writer.try_clone()?).spawn()?;
        command.process_group(process.id().cast_signed());
        Ok((Self { process, lines }, Input(reader, writer)))
    }

    /// The command's input, which ends only after all of `body`.
    pub fn feed(&self, Input(reader, mut writer): Input, mut body: impl Read + Send + 'static) -> io::Result<Stdio> {
        let (mut lines, group) = (self.lines.try_clone()?, Pid::from_child(&self.process));
        std::thread::spawn(move || match io::copy(&mut body, &mut writer) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                kill_process_group(group, Signal::KILL)?;
                writeln!(io::stderr(), "splitmesh: cannot read the message back: {error}")
            }
            _ => lines.write_all(b"\n"),
        });
        Ok(reader.into())
    }
}

/// What the command has left running on purpose lives on.
impl Drop for Guard {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
