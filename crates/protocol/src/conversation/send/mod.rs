//! The sender's side of a conversation: turns queued messages into transfers, and sends them within its credit.

mod launch;
mod outbox;
mod planning;
mod queue;
mod repair;
mod sender;
mod stock;
mod transfer;
mod wave;

pub(crate) use sender::{MemoryUse, Path, Sender};
pub(crate) use transfer::ShareOut;
