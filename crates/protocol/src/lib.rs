//! Offices and relays as state machines with no I/O, clock or randomness of their own.
//!
//! Time and frames go in, and actions are polled out. Real nodes and the simulator drive the same code.

mod conversation;
mod driver;
mod fair_queue;
mod health;
mod ids;
mod job;
mod lineage;
mod link_manager;
mod links;
mod machine;
mod office;
mod pacer;
mod ranges;
mod relay;
pub mod store;
mod tuning;
mod warning;
pub mod wire;

pub use driver::{Activity, OfficeConfig, Task};
pub use ids::{BadMessageId, Incarnation, MessageId, QueueId, Stream};
pub use job::{Done, Job};
pub use link_manager::{OperatorStatus, links_per_operator};
pub use machine::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, StartError};
pub use office::{BytesByPurpose, Office, OfficeCounters, OfficeStatus};
pub use ranges::Ranges;
pub use relay::{Relay, RelayStats};
pub use tuning::{LinkTuning, OfficeTuning, RelayTuning, Tuning};
pub use warning::{OfficeName, Warning};

/// Monotonic. For an office it is running time, which goes on from where the last run stopped.
pub type Time = std::time::Duration;

#[macro_export] // KNOB
macro_rules! knob { ($n:ident, $d:expr) => {{ static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var(stringify!($n)).map_or($d, |v| v.parse().unwrap())) }}; }
