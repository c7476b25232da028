//! Holds back an office's closing of a handover, where that would drop something that this node has.
//!
//! The closer may be a thief, and what it drops may have been published. But then a quorum holds that, and so no quorum
//! ever shows the closing. If one does, what is dropped was never published.

use super::Links;
use crate::{LinkId, Time};
use splitmesh_roster::{Applied, Roster, Update};

pub(super) struct HeldClosings {
    updates: Vec<Update>,
    /// Of the roster that they were judged by.
    digest: u64,
    /// That roster with them.
    closed: Roster,
}

impl Links {
    pub(super) fn holds_back(&mut self, update: &Update) -> bool {
        self.forget_outdated_closings();
        if self.closings.as_ref().is_some_and(|held| held.updates.contains(update)) {
            return true;
        }
        if !self.roster.would_lose_by(update) {
            return false;
        }
        let held = self.closings.get_or_insert_with(|| HeldClosings {
            updates: Vec::new(),
            digest: self.roster.digest(),
            closed: self.roster.clone(),
        });
        if matches!(held.closed.apply(update), Ok(Applied::New)) {
            held.updates.push(update.clone());
        }
        true
    }

    pub(super) fn take_closings_if_shown(&mut self, now: Time, link: LinkId) {
        self.forget_outdated_closings();
        let shown = self.closings.take_if(|held| self.witnesses.bear_out(&held.closed));
        for update in shown.into_iter().flat_map(|held| held.updates) {
            _ = self.take(now, &update, Some(link));
        }
    }

    /// The next sync with a peer that has them brings them again.
    fn forget_outdated_closings(&mut self) {
        self.closings.take_if(|held| !self.roster.has_same_lists(held.digest));
    }
}
