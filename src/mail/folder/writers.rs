//! Asks the kernel whether any process has a file open for writing.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// A writer that opens the file during a look raises SIGIO, which would end this process.
pub fn prepare() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGIO, Arc::new(AtomicBool::new(false))).map(drop)
}

/// The kernel grants a read lease only on a file with no writer. It fails for another user's without `CAP_LEASE`.
#[allow(unsafe_code)]
pub fn has_any(file: &File) -> io::Result<bool> {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    let set_lease = |kind: libc::c_int| match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, kind) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    };
    match set_lease(libc::F_RDLCK) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        granted => granted.and_then(|()| set_lease(libc::F_UNLCK)).map(|()| false),
    }
}
