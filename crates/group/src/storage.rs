//! What a member keeps on its disk: the log, and the spool of parcels.

mod archive;
pub mod log;
pub mod segment;
pub mod spool;
pub mod wal;
