//! What a plan is asked for.

use crate::{Rules, Slot};

/// A relay that an office is linked to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub slot: Slot,
    pub mbit_s: u32,
    /// Equal for relays in the same place.
    pub site: u16,
    /// One way, from the office to the relay.
    pub delay_ms: u16,
}

#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub rules: &'a Rules,
    /// Both lists are best sorted by slot. Ends that the rules have no slot for are passed over.
    pub sender: &'a [End],
    pub recipient: &'a [End],
    pub payload_len: usize,
    /// The slower of the sender's uplink and the recipient's downlink, if known.
    pub kbit_s: Option<u32>,
    /// Spreads load: messages with different seeds take different lanes of a class.
    pub seed: u64,
}
