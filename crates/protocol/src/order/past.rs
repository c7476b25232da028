//! What a store held as it started, against which the relays' word on an earlier start is checked.

use super::Lineage;
use crate::store::{Start, Stored};
use crate::wire::StartRank;
use crate::{Incarnation, Ranges};
use std::cmp::Reverse;

#[derive(Default)]
pub(crate) struct Past {
    epoch: u32,
    ends: Vec<End>,
    /// The orders of the messages that had no ledger.
    unkeyed: Ranges,
}

/// One of its last few starts.
struct End {
    number: u64,
    incarnation: Incarnation,
    /// The store had accepted no more when it ended. Mail since then must not make up for any that is lost.
    accepted: u64,
}

impl Past {
    pub fn new(lineage: &Lineage, stored: &Stored) -> Self {
        let before = |start: &Start| stored.first_orders.get(&start.incarnation).map_or(u64::MAX, |first| first - 1);
        let mut starts: Vec<_> = lineage.last_starts().collect();
        starts.sort_unstable_by_key(|start| Reverse(start.number));
        let mut accepted = stored.header.accepted.min(before(&lineage.living));
        let ends = starts.into_iter().map(|start| {
            let end = End { number: start.number, incarnation: start.incarnation, accepted };
            accepted = accepted.min(before(start));
            end
        });
        Self { epoch: lineage.living.era.epoch, ends: ends.collect(), unkeyed: stored.unkeyed_orders.clone() }
    }

    /// Whether the store lacks that start, or some of what it did. A later epoch has already made up for that.
    pub fn lacks(&self, served: StartRank) -> bool {
        let Some(end) = self.ends.iter().find(|end| end.number == served.number) else { return false };
        let is_another = served.epoch == self.epoch && served.incarnation.is_some_and(|it| it != end.incarnation);
        let lacks_ledger = served.last_keyed.is_some_and(|order| self.unkeyed.contains(order));
        let lacks_work = |(epoch, accepted)| epoch == self.epoch && (accepted > end.accepted || lacks_ledger);
        is_another || served.accepted.is_some_and(lacks_work)
    }
}
