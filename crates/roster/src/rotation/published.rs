//! An office's own note of the revocations that it has seen published.
//!
//! A new key's seal drops whatever it has not adopted. That is right for a retired key's late revocation, which is never
//! published. But the key and its quorum may have missed a published one, and only an office that saw it can tell.
//! The note guards an office that has no receipts of its own, until a [`proof`](super::proof) comes.

use crate::list::Reading;
use crate::list::delta::Mark;
use crate::list::item::Item;
use crate::list::stamp::unanswered;
use crate::update::Kind;
use crate::{OfficeEntry, Roster, Update};
use serde::{Deserialize, Serialize};

/// It is unsigned, so it stays in the office's own file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeenPublished {
    up_to: Mark,
    /// The edition's, so that there is a new note only after a revocation.
    voids: u64,
}

impl Roster {
    /// Call while this roster is published. Returns the note to save, if it is new.
    pub fn note_published(&mut self) -> Option<Update> {
        let voids = self.edition().voids;
        // The note on the old key must last until its handover is closed.
        if voids == self.seen_published.voids || self.offices.is_open() {
            return None;
        }
        self.seen_published = SeenPublished { up_to: self.offices.head(), voids };
        Some(Update::new(Kind::SeenPublished(self.seen_published)))
    }

    pub(crate) fn own_notes(&self) -> impl Iterator<Item = Update> {
        let seen = Some(self.seen_published).filter(|it| *it != SeenPublished::default());
        self.receipted.notes().chain(seen.map(Kind::SeenPublished)).map(Update::new)
    }

    /// Whether the present key's seal would undo a published revocation, though it has not brought that office back.
    pub(crate) fn seal_drops_published(&self) -> bool {
        let (list, up_to) = (&self.offices, self.seen_published.up_to);
        if up_to.epoch < list.sealed_before() {
            return false;
        }
        if list.basis().awaited.is_some() {
            // Only the pages will tell.
            return self.void_keys().next().is_some();
        }
        list.view.iter().filter(|(_, office)| office.revoked).any(|(id, _)| {
            let Some(back) = list.standing(id, Reading::Closed).item.filter(|it| !it.revoked) else { return false };
            let voices = list.voices(id, Reading::AsItIs);
            let revokes = |it: &OfficeEntry| {
                it.void_keys(id).contains(&back.key) || unanswered(&voices).any(|stamp| Some(stamp) == it.own_stamp())
            };
            let is_missed = |it| list.pinned(id).is_none_or(|pinned| !pinned.accounts_for(id, it));
            // Earlier keys were shut out when the note was made, so what they say has come with a reopening.
            let was_seen = |signed: Mark| signed.epoch == up_to.epoch && signed <= up_to;
            voices.iter().any(|it| was_seen(it.signed) && revokes(it.item) && is_missed(it.item))
                && !list.proven_at(id).any(|it| revokes(it.item))
                && list.brought_back_in(back.key) <= up_to.epoch
        })
    }
}
