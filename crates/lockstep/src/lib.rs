//! Runs unchanged programs so that a seed decides all that happens to them: docs/internals/lockstep.md.
//!
//! Each is a traced child. Only one thread of them all runs at a time, up to its next system call. Calls that wait, tell
//! the time, draw random bytes or use the network are answered here. Files are real, and stand for the kernel's cache:
//! what a power cut would undo in them is kept here.
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

mod calls;
mod disk;
mod kernel;
mod net;
mod objects;
mod tracee;
mod world;

pub use disk::DiskFaults;
pub use kernel::{Ending, ProcessId, Tempo};
pub use net::{Machine, address_of};
pub use world::{Socket, World};
