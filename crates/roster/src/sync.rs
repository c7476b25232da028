//! Finding what another copy of the roster lacks.

use crate::list::Mark;
use crate::update::Kind;
use crate::{Roster, Update};
use serde::{Deserialize, Serialize};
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
        charters.chain(offices).chain(relays).chain(cards).map(Update::new).collect()
    }

    /// All that a node's own file needs. Unlike a peer, it trusts entries that a retired key signed.
    pub(crate) fn snapshot(&self) -> Vec<Update> {
        let charters = self.charters.iter().cloned().map(Kind::Charter);
        let offices = self.offices.all().into_iter().map(Kind::Offices);
        let relays = self.relays.iter().flat_map(|list| list.all()).map(Kind::Relays);
        let cards = self.cards.unlike(&BTreeMap::new()).into_iter().map(Kind::Card);
        charters.chain(offices).chain(relays).chain(cards).map(Update::new).collect()
    }
}
