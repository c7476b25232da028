//! Counts a lab node's syncs, those of its libraries included, in the way that `skew` shifts its clock.

use super::PANEL;
use libc::{c_int, c_long};

#[allow(unsafe_code)]
fn counted(call: c_long, file: c_int) -> c_int {
    PANEL.get().inspect(|panel| panel.count_sync());
    // SAFETY: both calls take a descriptor and no pointer.
    unsafe { libc::syscall(call, file) as c_int }
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    counted(libc::SYS_fsync, file)
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    counted(libc::SYS_fdatasync, file)
}
