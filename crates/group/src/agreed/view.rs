//! What the log says of the members, as a replica is told it.

use super::edition::Edition;
use super::entry::MemberId;
use serde::{Deserialize, Serialize};

/// The members whose proposals are delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Rises, except in a view that only tells this process that it has stopped serving.
    pub number: u32,
    /// Random. It changes when confirmed entries may have been lost, and after a planned stop of most voters.
    pub incarnation: u64,
    /// The replica holds all that will ever have been delivered in this incarnation.
    #[serde(default)]
    pub has_stopped: bool,
    /// Each member, with the number of the view in which it entered.
    pub serving: Vec<(MemberId, u32)>,
    /// Whether this very process is among `serving`, and not an earlier one of this member.
    pub is_own: bool,
    /// All that have not been removed. One that drops out of this list is gone for good.
    pub members: Vec<MemberId>,
    /// They are removed once what they hold has been copied away.
    pub leaving: Vec<MemberId>,
    /// How many members are to hold each body.
    pub copies: u8,
    /// Of those that have been given one.
    pub zones: Vec<(MemberId, String)>,
    /// In how many zones each new body must lie.
    pub least_zones: u8,
    /// Those whose disks sync much more slowly than the others'.
    pub slow: Vec<MemberId>,
    /// From here on, entries of this edition may be proposed, and its rules hold.
    #[serde(default)]
    pub edition: Edition,
}
