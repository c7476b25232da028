//! The parcels that are under way to a mailbox, by their senders' last word. A new sealing key would make them begin again.

use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Deposits {
    by_sender: BTreeMap<OfficeId, Vec<OfficeId>>,
    /// Each with its sender.
    addressees: BTreeSet<(OfficeId, OfficeId)>,
}

impl Deposits {
    pub const MOST_OF_ONE_SENDER: usize = 4;

    pub fn set(&mut self, sender: OfficeId, addressees: Vec<OfficeId>) {
        for addressee in self.by_sender.remove(&sender).into_iter().flatten() {
            self.addressees.remove(&(addressee, sender));
        }
        if !addressees.is_empty() {
            self.addressees.extend(addressees.iter().map(|addressee| (*addressee, sender)));
            self.by_sender.insert(sender, addressees);
        }
    }

    /// Its sender may be switched off before it says more.
    pub fn on_arrived(&mut self, sender: OfficeId, addressee: OfficeId) {
        self.addressees.remove(&(addressee, sender));
    }

    pub fn has_one_from(&self, sender: OfficeId) -> bool {
        self.by_sender.contains_key(&sender)
    }

    pub fn has_one_for(&self, addressee: OfficeId) -> bool {
        self.addressees.range((addressee, OfficeId(0))..).next().is_some_and(|(next, _)| *next == addressee)
    }
}
