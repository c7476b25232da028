//! What a member keeps on its disk: the log.

mod archive;
pub mod earlier;
pub mod log;
pub mod segment;
pub mod sync_times;
pub mod testament;
pub mod unapplied;
pub mod wal;

/// How the names of the log's segments end.
pub const LOG: &str = ".log";
