//! Gives up an office's closing of a handover that so many relays refuse that all mail would wait.
//!
//! A closing that a quorum holds leaves too few relays to refuse it. So the old key gains nothing where it was shut out in time.

use super::Links;
use super::witnesses::Refusers;
use crate::{Notice, Time};
use splitmesh_roster::{Roster, Update};

pub(super) struct ClosingDispute {
    /// [`Roster::refuses_closing`], which is too slow for each pong.
    pub is_refused_here: bool,
    /// Since when refusers have kept this node unconfirmed.
    blocked_since: Option<Time>,
}

impl ClosingDispute {
    pub fn of(roster: &Roster) -> Self {
        Self { is_refused_here: roster.refuses_closing(), blocked_since: None }
    }
}

impl Links {
    fn blocking_refusers(&self, now: Time) -> Option<Refusers> {
        if self.rules_are_confirmed(now) { None } else { self.witnesses.refusers_of_closing(now, &self.roster) }
    }

    /// For each relay's pong.
    pub(super) fn review_closing(&mut self, now: Time, is_from_refuser: bool) {
        let since = self.closing.blocked_since.or(is_from_refuser.then_some(now));
        self.closing.blocked_since = since.filter(|_| self.blocking_refusers(now).is_some());
    }

    /// Syncs keep bringing the refusers' revocation. The pause lets a node find witnesses other than jammers.
    pub(super) fn reopen_if_blocked(&mut self, now: Time, update: &Update) {
        let Some(since) = self.closing.blocked_since else { return };
        let must_give_way = self.blocking_refusers(now).is_some_and(|refusers| match refusers {
            Refusers::LeaveNoQuorum => now >= since + self.tuning().cut_off(),
            // An earlier word may rest on the anchor's last answer, or be the last of a relay that has since gone.
            Refusers::WereConfirmed(asked_at) => asked_at >= since + self.tuning().anchor_life(),
        });
        if must_give_way {
            self.notices.extend(self.roster.reopen_for(update).map(Notice::RosterUpdated));
        }
    }
}
