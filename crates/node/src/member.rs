//! One member of an office. Its store is a replica, and this takes the place of the committer.
//!
//! ```text
//! driver, handle ──requests──▶ proposer ──sealed──▶ writing ──entries──▶ the log ──▶  store  ──▶ gate ──▶ driver
//!                                        custodian ──▶ │ puts                                     │ placements
//!                                                      └──▶ holding, here and at other members ◀──┘
//! ```

mod backpressure;
mod checking;
mod collectors;
mod custodian;
mod damaged_start;
mod drift;
mod earlier_log;
mod early_settling;
mod entries;
mod gate;
mod holding;
mod later_version;
mod limits;
mod old_history;
mod outdated;
mod parcels;
mod parting;
mod proposal;
mod proposer;
mod readiness;
mod replica;
mod resting;
mod running;
mod salvaged;
mod shared;
mod store_thread;
mod syncing;
mod transfers;
mod waiters;
mod without_room;
mod writing;

pub use damaged_start::{copy_afresh, is_unreadable};
pub use earlier_log::translator;
pub use outdated::{mark_outdated, refuse_if_outdated, report_mail_if_outdated};
pub use running::{Member, await_upgrade, found};
pub use salvaged::{is_salvaged, mark_if_damaged};
