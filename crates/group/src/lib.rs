//! The replicated log under an office of several members: docs/internals/replication.md.
//!
//! Each part imports only those below it.
//!
//! | part | job |
//! | --- | --- |
//! | `sim` | Whole groups under faults, for tests |
//! | `upgrade`, `group`, `admin` | What a node and an operator call. Start at [`Group`] |
//! | `member` | The tasks of one member |
//! | `raft` | openraft, over the next two |
//! | `net`, `storage` | Calls to the other members, and the log on disk |
//! | `system`, `host`, `task` | The real machine, and the traits and the scheduler by which the simulator replaces it |
//! | `config`, `status`, `replica`, `error` | What a member is given, and what it gives |
//! | `agreed` | The log's entries, and the group's own state that follows from them |
//! | `codec`, `tuning` | The encoding, and the timeouts and limits |

pub mod admin;
mod agreed;
mod codec;
mod config;
mod error;
mod group;
mod host;
mod member;
mod net;
mod raft;
mod replica;
#[cfg(test)]
mod sim;
mod status;
mod storage;
mod system;
mod task;
mod tuning;
mod upgrade;

pub use agreed::checkpoint::{Digest, Removed};
pub use agreed::edition::{Edition, LATEST_EDITION};
pub use agreed::entry::MemberId;
pub use agreed::view::View;
pub use agreed::zones::{Spread, zone_name};
pub use config::{Config, Connector, Dial, PeerCheck, Seat, Socket, Wrap};
pub use error::{Error, NotServing, ProposeError, Result};
pub use group::{Group, found, is_of_one, standing};
pub use replica::unopened::Unopened;
pub use replica::{Delivery, Flaw, Holdings, Progress, Replica, Transfer};
pub use status::{Member, OUTDATED, Phase, Role, Status};
pub use storage::unapplied::Standing;
pub use upgrade::{Agreement, agree_to_upgrade};
