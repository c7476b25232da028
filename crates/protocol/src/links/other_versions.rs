//! Which nodes run a version that cannot link to this one, so that mail can say why it waits.

use splitmesh_flow::Slot;
use splitmesh_roster::{Member, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct OtherVersions {
    /// Each has proved its key under another version, and has not linked since.
    met: BTreeSet<PublicKey>,
    /// The relays that have said so of an office, since its last frame.
    told: BTreeMap<OfficeId, BTreeSet<Slot>>,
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

    pub fn has_met(&self, office: OfficeId, roster: &Roster) -> bool {
        roster.office(office).is_some_and(|entry| self.met.contains(&entry.key))
    }

    /// How many relays of each operator.
    pub fn relays(&self, roster: &Roster) -> Vec<usize> {
        let slot = |key| if let Some(Member::Relay(slot)) = roster.member(key) { Some(slot) } else { None };
        let slots = Vec::from_iter(self.met.iter().filter_map(slot).collect::<BTreeSet<_>>());
        slots.chunk_by(|a, b| a.operator == b.operator).map(<[_]>::len).collect()
    }

    pub fn on_word(&mut self, office: OfficeId, from: Slot) {
        self.told.entry(office).or_default().insert(from);
    }

    pub fn on_frame_from(&mut self, office: OfficeId) {
        self.told.remove(&office);
    }

    pub fn witnesses_against(&self, office: OfficeId) -> usize {
        self.told.get(&office).map_or(0, BTreeSet::len)
    }
}
