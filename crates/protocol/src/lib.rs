//! Offices and relays as state machines with no I/O, clock or randomness of their own.
//!
//! Time and frames go in, and actions are polled out. Real nodes and the simulator drive the same code.

mod fair_queue;
mod ids;
mod link_manager;
mod links;
mod machine;
mod office;
mod pacer;
mod relay;
mod tuning;
mod warning;
pub mod wire;

pub use ids::{BadMessageId, MessageId, RunId};
pub use link_manager::{OperatorStatus, links_per_operator};
pub use machine::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, StartError, Time};
pub use office::Office;
pub use office::driver::{
    Activity, Content, Corrupt, Keying, OfficeConfig, Outgoing, Progress, Reason, RecordKey, Stored, Task, Write,
};
pub use office::job::{Done, Job};
pub use office::status::{BytesByPurpose, OfficeCounters, OfficeStatus};
pub use relay::{Relay, RelayStats};
pub use tuning::{LinkTuning, OfficeTuning, RelayTuning, Tuning};
pub use warning::{OfficeName, Warning};
