//! An office's part as the anchor: when it claims the duty, vouches to relays, and lays the duty down.
//!
//! No change is published before the anchor holds it, so its rules are never older than the published ones. Its disk may
//! be, so each start is silent until a quorum has shown its roster.

use super::LinkManager;
use crate::Time;
use crate::links::OwnWord;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{AnchorTerm, Edition, TermTag, Update};

/// What a member has read from a majority of its office's voters, itself included.
#[derive(Clone, Copy, Debug)]
pub struct Fellows {
    /// When the reading began. The member has since taken all their charters and revocations.
    pub asked_at: Time,
    /// What every member that serves has shown, if all showed the same.
    pub all_hold: Option<Edition>,
    /// Another of them is [on duty](crate::Office::is_on_duty).
    pub is_any_on_duty: bool,
}

#[derive(Default)]
pub(super) struct Duty {
    is_on: bool,
    pub has_members: bool,
    fellows: Option<Fellows>,
}

impl LinkManager {
    pub fn is_on_duty(&self) -> bool {
        self.duty.is_on
    }

    pub fn unlisted_anchors(&self) -> Vec<TermTag> {
        self.links.witnesses().anchors.unlisted().iter().map(AnchorTerm::tag).collect()
    }

    pub fn on_fellows(&mut self, fellows: Fellows) {
        self.duty.fellows = Some(fellows);
        self.duty.is_on |= fellows.is_any_on_duty && self.is_named_anchor();
        self.review_duty();
    }

    pub(super) fn is_named_anchor(&self) -> bool {
        self.roster().named_anchors().any(|id| id == self.office)
    }

    fn acts_as_anchor(&self) -> bool {
        self.roster().acting_anchors().any(|id| id == self.office)
    }

    pub(super) fn review_duty(&mut self) {
        if self.links.witnesses().has_quorum_shown_lists() || is_planted(Bug::AnchorTrustsItsDisk) {
            self.duty.is_on = self.is_named_anchor();
        }
        self.duty.is_on &= self.acts_as_anchor();
        let Duty { is_on, has_members, fellows } = self.duty;
        let (until, holds) = match fellows {
            _ if !self.serves() => (Time::ZERO, None),
            _ if !has_members => (Time::MAX, self.acts_as_anchor().then(|| self.roster().edition())),
            Some(fellows) => (fellows.asked_at + self.tuning.relay.upkeep_pause, fellows.all_hold),
            None => (Time::ZERO, None),
        };
        self.links.own_word = OwnWord { vouches_until: if is_on { until } else { Time::ZERO }, holds };
    }

    /// The claim to publish, if the roster's is no longer true.
    pub fn corrected_duty(&self) -> Option<Update> {
        let (is_named, Duty { is_on, has_members, fellows }) = (self.is_named_anchor(), &self.duty);
        let are_fellows_off = !has_members || fellows.is_some_and(|it| it.all_hold.is_some() && !it.is_any_on_duty);
        let is_due = is_named != self.roster().claimed_term(self.office).is_some()
            && self.links.witnesses().has_quorum_shown_lists()
            && if is_named { !self.links.witnesses().is_young(self.roster()) } else { !is_on && are_fellows_off };
        is_due.then(|| self.roster().sign_acting(self.identity(), is_named).ok())?
    }
}
