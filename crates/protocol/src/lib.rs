//! Offices and relays as state machines with no I/O, clock or randomness of their own.
//!
//! Time and frames go in, and actions are polled out. Real nodes and the simulator drive the same code.

mod fair_queue;
mod ids;
mod links;
mod machine;
mod office;
mod relay;
pub mod wire;

pub use ids::{BadMessageId, MessageId, RunId};
pub use machine::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, StartError, Time, Warning};
pub use office::bundle::Bundle;
pub use office::driver::{
    Activity, Content, Corrupt, Keying, OfficeConfig, Outgoing, Progress, Reason, RecordKey, Stored, Task, Write,
};
pub use office::job::{Done, Job};
pub use office::status::{BytesByPurpose, OfficeCounters, OfficeStatus, OperatorStatus};
pub use office::{Office, links_per_operator};
pub use relay::{Relay, RelayStats};
