//! Which nodes run a version that cannot link to this one, so that mail can say why it waits.

use crate::Time;
use splitmesh_flow::Slot;
use splitmesh_roster::{Member, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// For how long a word on an office's version counts. One that cannot link keeps trying, and so renews it.
const LIFE: Time = Time::from_secs(900);

#[derive(Default)]
pub(crate) struct OtherVersions {
    /// Each that has proved its key under another version and not linked since, with who has since asked for it.
    met: BTreeMap<PublicKey, BTreeSet<OfficeId>>,
    /// When each relay last said so of an office, since its last frame.
    told: BTreeMap<OfficeId, BTreeMap<Slot, Time>>,
}

impl OtherVersions {
    pub(super) fn meet(&mut self, key: PublicKey, roster: &Roster) {
        if self.met.insert(key, BTreeSet::new()).is_none() {
            self.met.retain(|key, _| roster.member(key).is_some());
        }
    }

    pub(super) fn on_linked(&mut self, key: PublicKey) {
        self.met.remove(&key);
    }

    /// It is answered only at the next meeting, since an upgraded office never comes back to most relays that it tried.
    pub fn note_ask(&mut self, from: OfficeId, office: OfficeId, roster: &Roster) {
        if let Some(askers) = roster.office(office).and_then(|entry| self.met.get_mut(&entry.key)) {
            askers.insert(from);
        }
    }

    pub fn take_askers(&mut self, key: PublicKey) -> BTreeSet<OfficeId> {
        self.met.get_mut(&key).map(std::mem::take).unwrap_or_default()
    }

    pub fn count(&self) -> usize {
        self.met.len()
    }

    pub fn slots(&self, roster: &Roster) -> BTreeSet<Slot> {
        let slot = |key| if let Some(Member::Relay(slot)) = roster.member(key) { Some(slot) } else { None };
        self.met.keys().filter_map(slot).collect()
    }

    /// It counts only if the relay must have met the office after it was last heard here.
    pub fn on_word(&mut self, now: Time, office: OfficeId, from: Slot, heard_at: Option<Time>) {
        if heard_at.is_none_or(|at| now >= at + LIFE) {
            self.told.entry(office).or_default().insert(from, now);
        }
    }

    pub fn on_frame_from(&mut self, office: OfficeId) {
        self.told.remove(&office);
    }

    pub fn witnesses_against(&self, now: Time, office: OfficeId) -> usize {
        self.told.get(&office).map_or(0, |words| words.values().filter(|at| now < **at + LIFE).count())
    }
}
