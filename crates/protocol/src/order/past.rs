//! What a store held as it started, against which the relays' word on an earlier start is checked.

use super::Lineage;
use crate::Incarnation;
use crate::store::{Start, Stored};
use crate::wire::StartRank;
use std::cmp::Reverse;

#[derive(Default)]
pub(crate) struct Past {
    epoch: u32,
    living: Option<Incarnation>,
    ends: Vec<End>,
    /// How many messages it had been delivered.
    received: u64,
}

/// One of its last few starts.
struct End {
    number: u64,
    incarnation: Incarnation,
    /// The store had accepted no more when it ended. Mail since then must not make up for any that is lost.
    accepted: u64,
    stopped_cleanly: bool,
    was_quiet: bool,
    keyings: u64,
}

impl Past {
    pub fn new(lineage: &Lineage, stored: &Stored) -> Self {
        let before = |start: &Start| start.accepted_before.unwrap_or(u64::MAX);
        let mut starts: Vec<_> = lineage.last_starts().collect();
        starts.sort_unstable_by_key(|start| Reverse(start.number));
        let mut accepted = stored.header.accepted.min(before(&lineage.living));
        let ends = starts.into_iter().map(|start| {
            let end = End {
                number: start.number,
                incarnation: start.incarnation,
                accepted,
                stopped_cleanly: start.stopped_cleanly,
                was_quiet: start.is_quiet,
                keyings: start.keyings,
            };
            accepted = accepted.min(before(start));
            end
        });
        Self {
            epoch: lineage.living.era.epoch,
            living: Some(lineage.incarnation()),
            ends: ends.collect(),
            received: stored.header.received,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Any relay that it was linked to can then vouch for it. After a crash only those can that were told of its mail.
    pub fn ended_cleanly(&self) -> bool {
        self.ends.first().is_some_and(|last| last.stopped_cleanly)
    }

    /// Whether a relay whose last word is this would have heard of a later run, or of more of that one, had there been any.
    /// If it names the living start, another member has asked already.
    pub fn is_borne_out_by(&self, served: StartRank) -> bool {
        let has_all_news =
            |end: &End| served.received.1 == self.received && served.accepted.is_some_and(|it| it.1 == end.accepted);
        let end = self.ends.iter().find(|end| Some(end.incarnation) == served.incarnation);
        served.incarnation == self.living
            || end.is_some_and(|end| end.stopped_cleanly || end.was_quiet && has_all_news(end))
    }

    /// Less than that: the relay knows of no run, and of no delivery, that the store lacks.
    pub fn is_remembered_by(&self, served: StartRank) -> bool {
        let is_named = |end: &End| served.incarnation.map_or(served.number == end.number, |it| it == end.incarnation);
        self.is_borne_out_by(served) || served.received.1 <= self.received && self.ends.iter().any(is_named)
    }

    /// Whether the store lacks that start, or some of what it did. A later epoch has already made up for that.
    pub fn lacks(&self, served: StartRank) -> bool {
        let Some(end) = self.ends.iter().find(|end| end.number == served.number) else { return false };
        let is_another = served.epoch == self.epoch && served.incarnation.is_some_and(|it| it != end.incarnation);
        let lacks_ledger = served.keyings > Some(end.keyings);
        let lacks_work = |(epoch, accepted)| epoch == self.epoch && (accepted > end.accepted || lacks_ledger);
        is_another || served.accepted.is_some_and(lacks_work)
    }
}
