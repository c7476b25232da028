//! Every timeout, limit and threshold of the protocol, with the reason for its value.

mod links;
mod office;
mod relay;

pub use links::{Backoff, BudgetTuning, LinkTuning, RateTuning};
pub use office::OfficeTuning;
pub use relay::RelayTuning;
pub(crate) use relay::{DialTuning, FloodTuning, Rate, SpacingTuning};

/// Nodes need not agree on any of it, and no promise rests on it.
#[derive(Clone, Debug, Default)]
pub struct Tuning {
    pub links: LinkTuning,
    pub relay: RelayTuning,
    pub office: OfficeTuning,
}
