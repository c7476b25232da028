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
pub use office::driver::{
    Activity, Content, Corrupt, Keying, OfficeConfig, Outgoing, Progress, Reason, RecordKey, Stored, Task, Write,
};
pub use office::job::{Done, Job};
pub use office::status::{BytesByPurpose, OfficeCounters, OfficeStatus, OperatorStatus};
pub use office::{Office, links_per_operator};
pub use relay::{Relay, RelayStats};

/// Picks between designs under comparison, from the environment variable `TRY_<name>`.
macro_rules! variant {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var(concat!("TRY_", $name)).map_or($default, |value| value.parse().unwrap()))
    }};
}
pub(crate) use variant;
