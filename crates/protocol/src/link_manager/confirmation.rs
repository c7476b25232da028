//! Finds out whether the relays hold the same roster as this office. Every pong shows its relay's digest.

use super::LinkManager;
use crate::Time;
use crate::wire::Frame;
use splitmesh_flow::Slot;
use splitmesh_roster::Update;

/// The office is pinging relays until enough of them show its roster.
#[derive(Clone, Copy)]
pub(super) struct Confirming {
    since: Time,
    next: Time,
}

impl LinkManager {
    /// Whether more live relays than there are jammers last showed this office's own roster.
    pub fn roster_is_confirmed(&self) -> bool {
        self.ends.iter().filter(|end| self.has_shown_own_roster(end.slot)).nth(self.jammers()).is_some()
    }

    /// Pings relays until the roster is confirmed. A start and [`Self::submit_update`] do so unasked.
    pub fn confirm_roster(&mut self, now: Time) {
        self.confirming.get_or_insert(Confirming { since: now, next: now });
    }

    fn has_shown_own_roster(&self, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(|entry| entry.roster_digest == Some(self.roster().digest()))
    }

    /// Enough random relays with another roster that two are honest.
    fn doubters(&mut self) -> Vec<Slot> {
        let slots = self.ends.iter().map(|end| end.slot);
        let doubters: Vec<Slot> = slots.filter(|slot| !self.has_shown_own_roster(*slot)).collect();
        let count = self.jammers() + 2;
        self.rng.choose_multiple(doubters, count)
    }

    pub(super) fn publish(&mut self, now: Time, update: Box<Update>) {
        let frame = Frame::Update(update);
        for slot in self.doubters() {
            if let Some(link) = self.live_link(slot) {
                self.links.send_upkeep(link, &frame);
                self.ping(now, slot);
            }
        }
        self.confirming = Some(Confirming { since: now, next: now + self.tuning.links.confirmation.shortest });
    }

    /// Returns when to be called again.
    pub(super) fn seek_confirmation(&mut self, now: Time) -> Time {
        let Some(Confirming { since, next }) = self.confirming.filter(|_| self.is_usable()) else { return Time::MAX };
        if self.roster_is_confirmed() {
            (self.confirming, self.changes.roster_confirmed) = (None, true);
            return Time::MAX;
        }
        if now < next {
            return next;
        }
        self.doubters().into_iter().for_each(|slot| _ = self.ping(now, slot));
        let next = now + self.tuning.links.confirmation.pause_after(now - since);
        self.confirming = Some(Confirming { since, next });
        next
    }
}
