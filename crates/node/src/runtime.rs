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
mod fellows;
mod handle;
mod heap;
mod loader;
mod mailbox;
mod news;
mod request;
mod scratch;
mod upkeep;
mod workers;

pub use announcement::Announcement;
pub use committer::Committer;
pub use driver::Driver;
pub use fellows::{Fellows, Question, ViewState};
pub use handle::{Handle, Stopping};
pub use heap::fit_heap_to;
pub use loader::Loader;
pub use mailbox::{Event, Mailbox};
pub use news::{News, Stall};
pub use request::{Answer, Client, Failure, Request, Wish};
pub use scratch::ScratchFile;
pub use upkeep::Upkeep;
pub use workers::Workers;
