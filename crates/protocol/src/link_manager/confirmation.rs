//! Asks relays whether this office's rules are the newest, and whether they hold its roster. Every pong tells both.

use super::LinkManager;
use crate::Time;
use crate::links::witnesses_asked;
use crate::tuning::Backoff;
use crate::wire::Frame;
use splitmesh_flow::Slot;
use splitmesh_roster::Update;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Confirmation {
    /// Until enough relays show this office's own roster.
    of_roster: Option<Rounds>,
    /// Until a quorum shows its lists, and it has the receipts that it can get.
    of_publication: Option<Rounds>,
    /// While too few relays have lately vouched for its rules.
    of_rules: Option<Rounds>,
    /// Until enough relays have shown its lists anew.
    of_lists: Option<Rounds>,
    /// While relays of another version hold publication up, with how many those were.
    of_upgrades: Option<(Rounds, usize)>,
    rules_were_confirmed: bool,
}

/// Rounds of pings, ever further apart.
#[derive(Clone, Copy)]
struct Rounds {
    since: Time,
    next: Time,
}

impl Rounds {
    fn from(now: Time) -> Self {
        Self { since: now, next: now }
    }

    fn take_if_due(&mut self, now: Time, pauses: Backoff) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + pauses.pause_after(now - self.since);
        }
        is_due
    }
}

impl LinkManager {
    /// Whether more relays than there are jammers hold no newer charter or revocation. Until then no share may leave.
    pub fn rules_are_confirmed(&self, now: Time) -> bool {
        self.links.witnesses().confirm_rules(now)
    }

    /// Whether a quorum of relays has shown all that this office was handed or started with.
    /// Relays of another version hear of nothing, and those before 0.5 go on without a quorum.
    pub fn roster_is_published(&self) -> bool {
        self.links.is_published() && self.relays_of_other_versions().is_none()
    }

    /// Whether more live relays than there are jammers last showed this office's own roster, with every claim.
    pub fn roster_is_confirmed(&self) -> bool {
        self.ends().iter().filter(|end| self.has_shown_own_roster(end.slot)).nth(self.jammers()).is_some()
    }

    /// Pings relays until the roster is confirmed. A start and [`Self::submit_update`] do so unasked.
    pub fn confirm_roster(&mut self, now: Time) {
        self.confirmation.of_roster.get_or_insert(Rounds::from(now));
    }

    /// Whether an honest relay has shown this office's lists, when asked at `since` or later. If none has, relays are asked,
    /// and their answer is told as a confirmation of the rules.
    pub fn confirm_lists_since(&mut self, since: Time) -> bool {
        let is_confirmed = self.links.witnesses().showing_lists_since(self.roster(), since).len() > self.jammers();
        if !is_confirmed && self.confirmation.of_lists.is_none_or(|rounds| rounds.since < since) {
            self.confirmation.of_lists = Some(Rounds::from(since));
        }
        is_confirmed
    }

    /// The same, if it is enough that the relay knew of no later revocation.
    pub fn confirm_rules_since(&mut self, since: Time) -> bool {
        self.links.witnesses().vouching_since(self.roster(), since) > self.jammers() || self.confirm_lists_since(since)
    }

    fn has_shown_own_roster(&self, slot: Slot) -> bool {
        self.links.witnesses().digest_of(slot) == Some(self.roster().digest())
    }

    fn pick_live(&mut self, count: usize, is_wanted: impl Fn(&Self, Slot) -> bool) -> Vec<Slot> {
        let slots: Vec<Slot> = self.ends().iter().map(|end| end.slot).filter(|slot| is_wanted(self, *slot)).collect();
        self.rng.choose_multiple(slots, count)
    }

    /// Enough random relays with another roster that two are honest.
    fn doubters(&mut self) -> Vec<Slot> {
        self.pick_live(self.jammers() + 2, |manager, slot| !manager.has_shown_own_roster(slot))
    }

    pub(super) fn publish(&mut self, now: Time, update: Box<Update>) {
        let frame = Frame::Update(update);
        for slot in self.doubters() {
            if let Some(link) = self.table.live_link(slot) {
                self.links.send_upkeep(link, &frame);
                self.ping(now, slot);
            }
        }
        let rounds = Some(Rounds { since: now, next: now + self.tuning.links.retry.shortest });
        (self.confirmation.of_roster, self.confirmation.of_publication) = (rounds, rounds);
    }

    /// Returns when to be called again.
    pub(super) fn seek_confirmation(&mut self, now: Time) -> Time {
        self.review_duty();
        self.links.review_receipts(now);
        let may_get_more = self.links.collects_receipts()
            && (!self.is_settled() || self.ends().iter().any(|end| self.links.awaits_receipt_of(end.slot)));
        let receipts_due = self.links.conclude_receipts(now, may_get_more);
        let is_confirmed = self.rules_are_confirmed(now);
        if std::mem::replace(&mut self.confirmation.rules_were_confirmed, is_confirmed) != is_confirmed {
            self.changes.rules_confirmed |= is_confirmed;
            if !is_confirmed {
                self.links.drop_queued();
            }
        }
        // Until it is usable, the first ping on each new link does the asking.
        if !self.is_usable() {
            self.confirmation.of_rules = None;
            return receipts_due;
        }
        self.seek_for_rules(now)
            .min(self.seek_for_roster(now))
            .min(self.seek_for_publication(now))
            .min(self.seek_for_lists(now))
            .min(self.seek_for_upgrades(now))
            .min(receipts_due)
    }

    /// An office that could link nowhere has met many relays that it will never want. Only a handshake shows their upgrade.
    fn seek_for_upgrades(&mut self, now: Time) -> Time {
        let earlier = self.confirmation.of_upgrades.take();
        if let Some((rounds, _)) =
            earlier.filter(|(it, met)| now < it.next && *met <= self.links.other_versions.count())
        {
            self.confirmation.of_upgrades = Some((rounds, self.links.other_versions.count()));
            return rounds.next;
        }
        let met = self.links.other_versions.count();
        if met == 0 {
            return Time::MAX;
        }
        // One that is upgraded has the next tried at once.
        let mut rounds = earlier.filter(|(_, before)| *before <= met).map_or(Rounds::from(now), |(rounds, _)| rounds);
        if rounds.take_if_due(now, self.tuning.links.retry) && self.relays_of_other_versions().is_some() {
            let slots = self.links.other_versions.slots(self.roster());
            if let Some(relay) = self.rng.choice(slots).and_then(|slot| self.links.roster().relay(slot)) {
                self.links.dial(now, relay.addresses().map(str::to_owned).collect());
            }
        }
        self.confirmation.of_upgrades.insert((rounds, met)).0.next
    }

    fn seek_for_lists(&mut self, now: Time) -> Time {
        let Some(mut rounds) = self.confirmation.of_lists.take() else { return Time::MAX };
        let showing = self.links.witnesses().showing_lists_since(self.roster(), rounds.since);
        if showing.len() > self.jammers() {
            self.changes.rules_confirmed = true;
            return now;
        }
        if rounds.take_if_due(now, self.tuning.links.retry.doubling()) {
            let slots = self.pick_live(witnesses_asked(self.roster()), |_, slot| !showing.contains(&slot));
            slots.into_iter().for_each(|slot| self.ping(now, slot));
        }
        self.confirmation.of_lists.insert(rounds).next
    }

    fn seek_for_rules(&mut self, now: Time) -> Time {
        let of_rules = self.confirmation.of_rules.take();
        let (witnesses, notice) = (self.links.witnesses(), self.tuning.notice_at_rest());
        if !witnesses.want_renewal(now) || self.has_just_rested(now) && !witnesses.lapse_within(now, notice) {
            return Time::MAX;
        }
        let mut rounds = of_rules.unwrap_or(Rounds::from(now));
        if rounds.take_if_due(now, self.tuning.links.retry.doubling().at_most(self.tuning.relay.upkeep_pause)) {
            let asked = witnesses_asked(self.roster());
            let mut slots = Vec::new();
            for was_unconfirmed in [false, true] {
                slots.extend(self.pick_live(asked - slots.len(), |manager, slot| {
                    let witnesses = manager.links.witnesses();
                    !witnesses.has_just_vouched(now, slot) && witnesses.was_unconfirmed(slot) == was_unconfirmed
                }));
            }
            slots.into_iter().for_each(|slot| self.ping(now, slot));
        }
        self.confirmation.of_rules.insert(rounds).next
    }

    fn seek_for_publication(&mut self, now: Time) -> Time {
        let of_publication = self.confirmation.of_publication.take();
        if self.links.is_published() && !self.links.collects_receipts() {
            return Time::MAX;
        }
        // At a start, the first ping on each link does the asking, but a relay that had just started too lacked votes.
        let pause = self.tuning.links.retry.shortest;
        let mut rounds = of_publication.unwrap_or(Rounds { since: now, next: now + pause });
        if rounds.take_if_due(now, self.tuning.links.retry.doubling()) {
            let witnesses = self.links.witnesses();
            let showing: BTreeSet<Slot> = witnesses.showing_with_all_votes(self.roster()).collect();
            let mut uncast = witnesses.quorum().uncast(showing.iter().copied());
            uncast.retain(|_, _| !witnesses.is_published());
            for operator in Vec::from_iter(self.table.ends_by_operator().map(|ends| ends[0].slot.operator)) {
                let votes = uncast.remove(&operator).unwrap_or(0);
                let slots = self.pick_live(votes.max(self.links.receipts_lacking(operator)), |manager, slot| {
                    slot.operator == operator
                        && (votes > 0 && !showing.contains(&slot) || manager.links.awaits_receipt_of(slot))
                });
                slots.into_iter().for_each(|slot| self.ping(now, slot));
            }
        }
        self.confirmation.of_publication.insert(rounds).next
    }

    fn seek_for_roster(&mut self, now: Time) -> Time {
        let Some(mut rounds) = self.confirmation.of_roster.take() else { return Time::MAX };
        if self.roster_is_confirmed() {
            self.changes.roster_confirmed = true;
            return Time::MAX;
        }
        if rounds.take_if_due(now, self.tuning.links.retry.doubling()) {
            self.doubters().into_iter().for_each(|slot| self.ping(now, slot));
        }
        self.confirmation.of_roster.insert(rounds).next
    }
}
