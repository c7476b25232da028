//! A listener that the service manager keeps open, so that nobody else can take its port while the office is down.

use listenfd::ListenFd;
use rustix::io::{FdFlags, fcntl_setfd};
use std::io;
use std::net::TcpListener;
use std::process::Command;
use std::sync::OnceLock;

/// It is never closed, and so keeps its number for a restart.
static PASSED: OnceLock<TcpListener> = OnceLock::new();

/// Call before any thread starts, since it changes the environment.
pub fn take_over() -> io::Result<()> {
    if let Some(listener) = ListenFd::from_env().take_tcp_listener(0)? {
        PASSED.get_or_init(|| listener);
    }
    Ok(())
}

pub fn listener() -> Option<&'static TcpListener> {
    PASSED.get()
}

/// For the program that is to replace this one in its process.
pub fn pass_on(command: &mut Command) -> io::Result<()> {
    let Some(listener) = listener() else { return Ok(()) };
    command.env("LISTEN_FDS", "1").env("LISTEN_PID", std::process::id().to_string());
    Ok(fcntl_setfd(listener, FdFlags::empty())?)
}
