//! What travels on links: frames, and inside some of them the bodies that only offices read.

mod body;
mod cbor;
mod frame;
mod report;
mod sets;
mod talk;
mod uptime;

pub use body::{Body, PART_LEN, ShareHeader, tag_key};
pub(crate) use frame::cost_on_link;
pub use frame::{Frame, FrameError, Malformed, MuteTarget, Refusal, forward_header};
pub use report::LinkReport;
pub use sets::{Bits, Seqs};
pub use talk::{Account, Offer, PartialAccount, RunAccount, RunOffer, Stamp, Tail, Talk};
pub use uptime::{LatestRun, Uptime};

pub(crate) fn append(value: &impl serde::Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("our own types have known lengths")
}
