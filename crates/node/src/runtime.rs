//! The threads that run an office, and the [`Handle`] through which its API reaches them.
//!
//! ```text
//! handle ──accept, collect, cancel──▶ committer ◀─────commands────── driver ◀──▶ links
//!  │                                     └───────────changes───────────▶ │ ◀──▶ workers, loader
//!  └──reads the store through a connection of its own
//! ```

mod announcement;
mod committer;
mod driver;
mod handle;
mod heap;
mod large_blocks;
mod loader;
mod mailbox;
mod outcomes;
mod peers;
mod request;
mod scratch;
mod share_files;
mod signals;
mod workers;

pub use announcement::Announcement;
pub use committer::Committer;
pub use driver::Driver;
pub use handle::{Handle, Stopping, StoreAccess};
pub use heap::{fit_heap_to, reuse_large_blocks};
pub use large_blocks::LargeBlocks;
pub use loader::Loader;
pub use mailbox::{Event, Mailbox};
pub use peers::{Peers, Question, ViewState};
pub use request::{Answer, Client, Failure, Operation, Precondition, Request};
pub use scratch::ScratchFile;
pub use share_files::ShareFiles;
pub use signals::{Signals, Stall};
pub use workers::Crew;
