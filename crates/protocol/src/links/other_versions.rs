//! Which nodes have been met under a version that cannot link to this one, so that mail can say why it waits.

use splitmesh_flow::Slot;
use splitmesh_roster::{Member, PublicKey, Roster};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct OtherVersions {
    /// Each that has proved its key under another version, and not linked since.
    met: BTreeSet<PublicKey>,
}

impl OtherVersions {
    pub(super) fn meet(&mut self, key: PublicKey, roster: &Roster) {
        if self.met.insert(key) {
            self.met.retain(|key| roster.member(key).is_some());
        }
    }

    pub(super) fn on_linked(&mut self, key: PublicKey) {
        self.met.remove(&key);
    }

    pub fn count(&self) -> usize {
        self.met.len()
    }

    pub fn slots(&self, roster: &Roster) -> BTreeSet<Slot> {
        let slot = |key| if let Some(Member::Relay(slot)) = roster.member(key) { Some(slot) } else { None };
        self.met.iter().filter_map(slot).collect()
    }
}
