//! What a member keeps on its disk: the log.

mod archive;
pub mod log;
pub mod segment;
pub mod wal;
