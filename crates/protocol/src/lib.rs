//! Offices and relays as state machines with no I/O, clock or randomness of their own.
//!
//! Time and frames go in, and actions are polled out. Real nodes and the simulator drive the same code.

mod conversation;
mod dispatches;
mod driver;
mod fair_queue;
mod guards;
mod health;
mod ids;
mod jamming;
mod job;
mod link_manager;
mod links;
mod machine;
mod mailbox;
mod office;
mod order;
mod pacer;
mod ranges;
mod relay;
mod shard_map;
pub mod store;
mod throughput;
mod tuning;
mod warning;
pub mod wire;

pub use dispatches::{Dispatch, Unsent};
pub use driver::{Activity, OfficeConfig, Task};
pub use ids::{BadMessageId, Incarnation, MessageId, QueueId, StoreId, Stream, StreamKey};
pub use jamming::{RelayVerdict, verdicts};
pub use job::{Done, HeapScratch, Job, LogName, Scratch, ShareLog, Spilled};
pub use link_manager::{Fellows, Margin, OperatorStatus, links_per_operator};
pub use machine::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, StartError, UnsealedAction};
pub use office::{BytesByPurpose, MailboxStatus, Office, OfficeCounters, OfficeStatus, Pace, RoomReporter};
pub use ranges::Ranges;
pub use relay::{Relay, RelayStanding, RelayStats, Served};
pub use shard_map::{Holder, MAX_MEMBERS, OwnedShards, Readiness, ShardMap};
pub use tuning::{LinkTuning, OfficeTuning, RelayTuning, Tuning};
pub use warning::{OfficeName, Unopened, Warning};

/// Monotonic. For an office it is running time, which goes on from where the last run stopped.
pub type Time = std::time::Duration;
