//! All that passes between this office and one other.
//!
//! | layer | decides | where |
//! | --- | --- | --- |
//! | session | which incarnation of the peer lives | `session`, `asking`, `control`, `early_offer` |
//! | channel | what is delivered, in what order, and what became of it | `send::outbox`, `crate::order` |
//! | transfer | which shares move, on what credit | `send::transfer`, `receive::transfers`, `receive::grants` |

mod asking;
mod context;
mod control;
mod early_offer;
mod keys;
mod mailbox;
mod peer_links;
mod receive;
mod rejections;
mod routes;
mod send;
mod session;
mod state;

pub(crate) use context::{Claim, Context, Event, Events, Headroom, LinkHint, Portion, ReceiveRoom};
pub(crate) use keys::Keys;
pub(crate) use receive::{ArrivingUse, DownlinkUse, FlowUse, Intake};
pub(crate) use send::{MemoryUse, Outbox, Queue};
pub(crate) use state::{Conversation, Needs};
