//! The sender's side of a conversation: turns queued messages into transfers, and sends them within its credit.

mod credit;
mod launch;
mod mailbox;
mod outbox;
mod planning;
mod queue;
mod repair;
mod sender;
mod stock;
mod transfer;
mod wave;
mod window;

pub(crate) use outbox::Outbox;
pub(crate) use queue::Queue;
pub(crate) use sender::{MemoryUse, Path, Sender};
pub(crate) use transfer::ShareOut;
