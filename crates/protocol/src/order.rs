//! Order and repeats, for mail that comes directly and mail that comes through a mailbox.
//!
//! A sender's messages form *queues*: one for each stream and incarnation. A recipient has a *cursor* in each.
//!
//! | question | the sender | the recipient |
//! | --- | --- | --- |
//! | Is this later than the channel's last delivery? | [`Lineage`] proves it | `cursors::release` checks the proof |
//! | May this be a repeat? | [`SeqBounds`] says what has settled | its cursor, or else the watermark (`cursors::forgetting`) |

mod cursors;
mod lineage;
mod pager;
mod past;
mod replays;
mod seq_bounds;

pub(crate) use cursors::{Cursors, Due, Need, Release};
pub(crate) use lineage::Lineage;
pub(crate) use pager::{Pager, Untold};
pub(crate) use past::Past;
pub(crate) use replays::Replays;
pub use seq_bounds::SeqBounds;

use crate::{Incarnation, Stream};

/// One of a peer's queues.
pub(crate) type QueueKey = (Stream, Incarnation);
/// A message's queue, and its position there.
pub(crate) type Place = (Stream, Incarnation, u64);
