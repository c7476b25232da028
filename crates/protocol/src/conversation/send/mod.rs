//! The sender's side of a conversation: turns queued messages into transfers, and sends them within its credit.

mod boarding;
mod cargo;
mod credit;
mod departures;
mod keyings;
mod launch;
mod mailbox;
mod outbox;
mod planning;
mod polling;
mod queue;
mod recipient;
mod repair;
mod rescue;
mod sender;
mod stock;
mod transfer;
mod wave;
mod window;

pub(crate) use outbox::Outbox;
pub(crate) use queue::Queue;
pub(crate) use sender::{MemoryUse, Path};
pub(crate) use transfer::ShareOut;

use crate::Time;
use crate::mailbox::Depositor;
use crate::pacer::Pacer;
use crate::store::Reason;
use crate::throughput::Throughput;
use splitmesh_flow::Slot;
use splitmesh_sharing::Priority;

pub(crate) struct Sender {
    outbox: Outbox,
    /// In the order that they were launched.
    transfers: Vec<transfer::Transfer>,
    recipient: recipient::Recipient,
    planning: planning::Planning,
    keyings: keyings::Keyings,
    departures: departures::Departures,
    polling: polling::Polling,
    window: window::FirstWindow,
    /// None until a message has been keyed. The term numbers its columns.
    stock: Option<Box<stock::OwnStock>>,
    term: u32,
    depositor: Option<Box<Depositor>>,
    downlink: Pacer,
    delivered: Throughput,
    /// After a failure of the disk or the random source.
    paused: Option<(Time, Reason)>,
    /// The memory that it waits for.
    wanted: Option<(Priority, usize)>,
    please_link: Vec<Slot>,
    waiting_since: Time,
    /// When the oldest mail that it took over from the store was accepted, until any has moved. It counts from 1970.
    restored_wait_s: Option<std::num::NonZeroU32>,
    rng: fastrand::Rng,
}
