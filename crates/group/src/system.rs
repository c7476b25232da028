//! The real host: sockets, files and threads.

mod folder;
mod machine;
mod memory;
mod sockets;

pub use folder::Folder;
pub use machine::ThisMachine;
pub use sockets::{Server, Sockets};
