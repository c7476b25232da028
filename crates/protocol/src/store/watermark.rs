//! What a recipient keeps in place of the cursors that it has forgotten.

use super::Era;
use crate::Incarnation;
use crate::wire::Latest;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One sender's mail below this is never delivered, unless a cursor shows that it is new.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub floor: Option<Floor>,
    /// For incarnations whose cursors a full table has forgotten since: a number above all that those had passed.
    pub above: BTreeMap<Incarnation, u64>,
}

/// Covers every earlier incarnation of the sender, and this one's messages below `seq`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub incarnation: Incarnation,
    pub seq: u64,
    pub era: Era,
    /// A cursor with a higher rank has delivered since.
    pub rank: u64,
}

impl Watermark {
    /// Among one incarnation's messages.
    pub(crate) fn seq_in(&self, incarnation: Incarnation) -> Option<u64> {
        let floor = self.floor.filter(|floor| floor.incarnation == incarnation);
        floor.map(|floor| floor.seq).max(self.above.get(&incarnation).copied())
    }
}

impl From<Floor> for Latest {
    fn from(Floor { incarnation, seq, era, .. }: Floor) -> Self {
        Self { incarnation, seq, era }
    }
}
