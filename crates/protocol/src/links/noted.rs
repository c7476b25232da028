//! The anchors' terms that "published" waits for.
//!
//! A rotation or a restored delegate can take an anchor out of the roster while it is cut off, and it then vouches on. But
//! it took up the duty only once a quorum had shown its claim. Those relays keep a note of it, and tell their successors.

use splitmesh_flow::Slot;
use splitmesh_roster::{AnchorTerm, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// In one pong. Any others follow as these end.
const MOST_TOLD: usize = 8;

#[derive(Default)]
pub(crate) struct NotedAnchors {
    terms: BTreeSet<AnchorTerm>,
    /// Those that the roster does not show acting.
    unlisted: Vec<AnchorTerm>,
    /// By each relay's last pong.
    told: BTreeMap<Slot, Vec<AnchorTerm>>,
    is_unsaved: bool,
}

impl NotedAnchors {
    pub fn of(roster: &Roster) -> Self {
        let mut noted = Self::default();
        noted.follow(roster, []);
        noted
    }

    /// Notes `more` and those that act, and forgets those that have ended.
    pub fn follow(&mut self, roster: &Roster, more: impl IntoIterator<Item = AnchorTerm>) {
        let acting = BTreeSet::from_iter(roster.acting_terms());
        let terms = self.terms.union(&acting).copied().chain(more).filter(|term| !roster.has_ended(*term)).collect();
        self.is_unsaved |= self.terms != terms;
        self.terms = terms;
        self.unlisted = self.terms.difference(&acting).copied().collect();
    }

    pub fn terms(&self) -> &BTreeSet<AnchorTerm> {
        &self.terms
    }

    pub fn unlisted(&self) -> &[AnchorTerm] {
        &self.unlisted
    }

    pub fn to_tell(&self) -> impl Iterator<Item = AnchorTerm> {
        self.unlisted.iter().copied().take(MOST_TOLD)
    }

    /// The word is unsigned, so it takes more relays than there are jammers.
    pub fn hear(&mut self, roster: &Roster, from: Slot, terms: impl Iterator<Item = AnchorTerm>) {
        let mut news = Vec::from_iter(terms.take(MOST_TOLD).filter(|term| !self.terms.contains(term)));
        if news.is_empty() {
            self.told.remove(&from);
            return;
        }
        self.told.insert(from, news.clone());
        let jammers = usize::from(roster.rules().policy.jammers);
        news.retain(|term| self.told.values().filter(|told| told.contains(term)).count() > jammers);
        self.follow(roster, news);
    }

    pub fn poll_unsaved(&mut self) -> Option<Vec<AnchorTerm>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.terms.iter().copied().collect())
    }
}
