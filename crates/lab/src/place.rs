//! Where a node is, as its shaper needs to know.

use serde::{Deserialize, Serialize};

/// Both ends of a connection say this first, so no shaper needs a table of addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Nodes with the same number share a monotonic clock.
    pub machine: u32,
    pub region: u16,
    pub access_delay_us: u32,
    /// A relay's operator.
    pub operator: Option<u16>,
    pub blocked_operators: Vec<u16>,
}
