//! Keeps writers out of a file for a moment, and tells whether there are any.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// A writer that opens the file during a lease raises SIGIO, which would end this process.
pub fn prepare() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGIO, Arc::new(AtomicBool::new(false))).map(drop)
}

/// While it lasts, whoever opens the file for writing waits.
pub struct Lease<'a>(&'a File);

impl<'a> Lease<'a> {
    /// `None` if the file has a writer. It fails for another user's without `CAP_LEASE`.
    pub fn on(file: &'a File) -> io::Result<Option<Self>> {
        match control(file, libc::F_SETLEASE, libc::F_RDLCK) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            granted => granted.map(|_| Some(Self(file))),
        }
    }

    pub fn keeps_a_writer_waiting(&self) -> bool {
        !matches!(control(self.0, libc::F_GETLEASE, 0), Ok(libc::F_RDLCK))
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        // Closing the file ends it too.
        let _ = control(self.0, libc::F_SETLEASE, libc::F_UNLCK);
    }
}

#[allow(unsafe_code)]
fn control(file: &File, command: libc::c_int, kind: libc::c_int) -> io::Result<libc::c_int> {
    // SAFETY: the descriptor is open, and neither command takes a pointer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, kind) } {
        -1 => Err(io::Error::last_os_error()),
        answer => Ok(answer),
    }
}
