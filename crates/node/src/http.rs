//! Serves HTTP, for an office's API and a relay's metrics.

mod connections;
pub mod listener;
pub mod passed;
mod patience;

pub use connections::{Connection, Connections, Holder};
pub use patience::WorkedThrough;
