//! An office: routes each input to its conversation, and shares time, memory and the uplink between them.

mod arrivals;
mod deadlines;
mod epoch;
mod fleet;
mod grant_queue;
mod inbox_room;
mod input;
mod line;
mod mailbox;
mod member;
mod pool;
mod probes;
mod receive_memory;
mod schedule;
mod send_memory;
mod state;
mod status;
mod stock_memory;
mod uplink;

pub use inbox_room::RoomReporter;
pub use state::Office;
pub use status::{BytesByPurpose, MailboxStatus, OfficeCounters, OfficeStatus};
