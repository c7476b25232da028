//! The sender's side of a conversation: turns queued messages into transfers, and sends them within its credit.

mod credit;
mod deposit;
mod deposit_pace;
mod deposit_state;
mod launch;
mod outbox;
mod planning;
mod queue;
mod repair;
mod sender;
mod stock;
mod transfer;
mod wave;
mod window;

pub(crate) use deposit::SealingTurn;
pub(super) use deposit::parcel_for;
pub(crate) use sender::{MemoryUse, Path, Sender};
pub(crate) use transfer::ShareOut;
