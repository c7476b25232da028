//! The threads that run an office, and the [`Handle`] through which its API reaches them.
//!
//! ```text
//! handle ──accept, collect, cancel──▶ committer ◀──commands, loads── driver ◀──▶ links
//!  │                                     └──────changes, messages──────▶ │ ◀──▶ workers
//!  └──reads the store through a connection of its own
//! ```

mod committer;
mod driver;
mod handle;
mod heap;
mod mailbox;
mod news;
mod upkeep;
mod workers;

pub use committer::{Committer, Failure, Request};
pub use driver::Driver;
pub use handle::{Handle, Stopping};
pub use mailbox::Mailbox;
pub use news::News;
pub use workers::Workers;
