//! What a member keeps on its disk: the log, and the spool of parcels.

pub mod log;
pub mod segment;
pub mod spool;
pub mod wal;
