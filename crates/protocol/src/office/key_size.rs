//! How large the keys of new mail would be, on the links that are up.

use super::Office;
use splitmesh_flow::{Planner, Request};
use splitmesh_sharing::MAX_BODY;

impl Office {
    /// `None` while it is still linking.
    pub fn links_up(&self) -> Option<usize> {
        self.links.is_settled().then(|| self.links.ends().len())
    }

    /// A large message's key against the message, toward an office with the same links. It takes a plan's time.
    pub fn key_percent(&self) -> Option<u64> {
        let (ends, rules) = (self.links.ends(), self.roster().rules());
        let request = Request { rules, sender: ends, recipient: ends, payload_len: MAX_BODY, kbit_s: None, seed: 0 };
        let ledger = Planner::default().plan(&request).ok()?;
        Some((100 * u64::from(ledger.z())).div_ceil(ledger.k().into()))
    }
}
