//! Finding what another copy of the roster lacks.

use crate::list::Mark;
use crate::update::Kind;
use crate::{Charter, Roster, Update};
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;
use std::collections::BTreeMap;

/// How far a roster has come with each signer: about 2 bytes an operator, and at most 7 KiB for all cards.
/// The default is that of a roster with nothing in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    charter: u32,
    offices: Mark,
    relays: Vec<Mark>,
    cards: BTreeMap<u16, u32>,
}

impl Roster {
    pub fn versions(&self) -> Versions {
        Versions {
            charter: self.charter().version,
            offices: self.offices.mark(),
            relays: self.relays.iter().map(|list| list.mark()).collect(),
            cards: self.cards.buckets(),
        }
    }

    /// What a roster at those versions may lack, in an order that applies.
    pub fn updates_since(&self, theirs: &Versions) -> Vec<Update> {
        let marks = theirs.relays.iter().copied().chain(std::iter::repeat(Mark::default()));
        let charters = self.charters.iter().skip(theirs.charter as usize).cloned().map(Kind::Charter);
        let offices = self.offices.since(theirs.offices).into_iter().map(Kind::Offices);
        let relays = self.relays.iter().zip(marks).flat_map(|(list, mark)| list.since(mark)).map(Kind::Relays);
        let cards = self.cards.unlike(&theirs.cards).into_iter().map(Kind::Card);
        let mut kinds: Vec<_> = charters.chain(offices).chain(relays).chain(cards).collect();
        kinds.retain(|kind| self.last_charter_for(kind) >= theirs.charter.min(self.charter().version));
        kinds.sort_by_key(|kind| self.last_charter_for(kind));
        kinds.into_iter().map(Update::new).collect()
    }

    /// The last charter under which an update is taken. What a retired key signed must go before its retirement.
    pub(crate) fn last_charter_for(&self, kind: &Kind) -> u32 {
        let holds = |charter: &Charter| match kind {
            Kind::Charter(proposal) => charter.version == proposal.charter.version,
            Kind::Offices(delta) => charter.delegate.epoch == delta.body.epoch,
            Kind::Relays(delta) => {
                let operator = charter.operator(OperatorId(delta.body.list));
                operator.is_some_and(|operator| operator.signer.epoch == delta.body.epoch)
            }
            Kind::Card(_) => true,
        };
        self.charters.iter().rfind(|held| holds(&held.charter)).map_or(0, |held| held.charter.version)
    }
}
