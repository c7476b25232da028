//! An office that starts again in its own process. Nobody is there at that moment, so it needs neither its key's secret
//! nor its program's file.

use anyhow::{Context, Result};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use splitmesh_roster::Identity;
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::{env, fs};

/// Holds the name of the process, and says that the key follows on standard input.
const RESTARTED: &str = "SPLITMESH_RESTARTED";
/// Holds the count of [`disk_failures`].
const DISK_FAILURES: &str = "SPLITMESH_DISK_FAILURES";
const NAME: &str = "/proc/self/comm";

static KEY: OnceLock<Identity> = OnceLock::new();
static WAS_SIGNALLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static FAILURES: LazyLock<AtomicU32> =
    LazyLock::new(|| env::var(DISK_FAILURES).ok().and_then(|count| count.parse().ok()).unwrap_or(0).into());

/// How often this process has started again because its disk failed.
pub fn disk_failures() -> u32 {
    FAILURES.load(SeqCst)
}

pub fn count_disk_failure() {
    FAILURES.fetch_add(1, SeqCst);
}

/// From here on, SIGTERM and SIGINT call off a restart.
pub fn note_signals() -> io::Result<()> {
    [SIGTERM, SIGINT].into_iter().try_for_each(|signal| flag::register(signal, WAS_SIGNALLED.clone()).map(drop))
}

pub fn is_restarted() -> bool {
    env::var_os(RESTARTED).is_some()
}

/// Call first in an office, in case its process has restarted.
pub fn take_over() -> Result<()> {
    let Some(name) = env::var_os(RESTARTED) else { return Ok(()) };
    // Only `ps` needs it.
    let _ = rustix::thread::set_name(&std::ffi::CString::new(name.into_encoded_bytes())?);
    let mut seed = [0; 32];
    io::stdin().read_exact(&mut seed).with_context(|| format!("{RESTARTED} is for the office's own use: unset it"))?;
    KEY.get_or_init(|| Identity::from_seed(seed));
    Ok(())
}

pub fn key_from_before() -> Option<Identity> {
    KEY.get().cloned()
}

/// Call once the office has stopped. It returns only if a signal has come, or with an error.
pub fn start_again(identity: &Identity) -> Result<()> {
    // A handler would swallow a signal that came between the next check and the new start.
    for signal in [SIGTERM, SIGINT] {
        flag::register_conditional_shutdown(signal, 0, Arc::new(true.into()))?;
    }
    if !WAS_SIGNALLED.load(SeqCst) {
        exec(identity).context("cannot start again: start this office by hand")?;
    }
    Ok(())
}

fn exec(identity: &Identity) -> io::Result<Infallible> {
    let ((key, mut to_key), mut arguments) = (io::pipe()?, env::args_os());
    to_key.write_all(&identity.seed())?;
    let mut command = Command::new("/proc/self/exe");
    crate::http::passed::pass_on(&mut command)?;
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(DISK_FAILURES, disk_failures().to_string());
    Err(command.env(RESTARTED, fs::read_to_string(NAME)?.trim_end()).stdin(key).exec())
}
