//! Takes roster updates from links, at rates that no member can abuse.

use super::ration::Ration;
use super::{Link, LinkEvent, Links};
use crate::tuning::Rate;
use crate::wire::{Frame, Refusal};
use crate::{LinkId, Notice, OfficeName, Time, Warning};
use splitmesh_roster::{Applied, Error, Member, PublicKey, Signer, Update};
use std::collections::BTreeSet;

impl Links {
    pub(super) fn rate(&self, ration: Ration) -> Rate {
        let tuning = &self.tuning.relay.gossip;
        match ration {
            Ration::Ask => Rate { burst: 1, interval: tuning.sync_pause },
            // Jammers who claim another roster leave most turns to honest relays.
            Ration::AskOf(_) => Rate { burst: 1, interval: self.tuning.relay.timeout },
            Ration::AnswerTo(_) => {
                let burst = 2 * tuning.page_bytes[0] / tuning.sync_bytes_a_second;
                Rate { burst: burst as u32, interval: tuning.sync_pause }
            }
            Ration::InvalidFrom(_) => tuning.invalid_updates,
            Ration::CardBorneBy(_) => Rate { burst: 1, interval: tuning.period },
            Ration::CardSignedBy(_) => Rate { burst: 1, ..tuning.epoch_claims },
            Ration::EpochClaimedBy(_) => tuning.epoch_claims,
            Ration::RelaySignedBy(operator) => {
                let slots = self.roster.charter().operator(operator).map_or(0, |operator| operator.slots);
                let burst = tuning.updates_a_slot * u32::from(slots.max(tuning.fewest_slots));
                Rate { burst, interval: tuning.period / burst }
            }
        }
    }

    pub(super) fn allows(&self, now: Time, ration: Ration) -> bool {
        self.rations.get(&ration).is_none_or(|limit| limit.allows(now, self.rate(ration)))
    }

    pub(super) fn charge(&mut self, now: Time, ration: Ration, count: u32) {
        let rate = self.rate(ration);
        self.rations.entry(ration).or_default().charge(now, Rate { interval: rate.interval * count, ..rate });
    }

    /// An update past its ration is dropped unchecked. A later sync fetches whatever of it has not been overwritten.
    /// Returns whether it was new.
    pub(super) fn on_update(&mut self, now: Time, link: LinkId, update: &Update) -> bool {
        let member = self.table.get(&link).and_then(|state| state.member);
        let ration = match (update.signer(), member) {
            // Neither a card nor a claim enrols anybody.
            (Signer::Office(_), None) => return false,
            (Signer::Office(signer), _) if update.claims_epoch() => Some(Ration::EpochClaimedBy(signer)),
            (Signer::Office(_), Some(Member::Office(bearer))) => Some(Ration::CardBorneBy(bearer)),
            (Signer::Office(signer), _) => Some(Ration::CardSignedBy(signer)),
            (Signer::Operator(operator), _) => Some(Ration::RelaySignedBy(operator)),
            // A revocation must never wait, and these two could revoke everyone anyway.
            (Signer::Root | Signer::Delegate, _) => None,
        };
        if !ration.into_iter().chain(member.map(Ration::InvalidFrom)).all(|ration| self.allows(now, ration)) {
            return false;
        }
        let applied = self.apply(now, update, Some(link));
        // Only an update that is taken is charged to its signer, so nobody can spend another's ration.
        match (&applied, member) {
            // Until its pages are here, a rotation leaves the old key in force.
            (Ok(Applied::New), Some(member)) if update.as_proposal().is_some() && self.lacks_pages() => {
                self.sync(now, link, member, Some(self.roster.digest()), true);
            }
            (Ok(Applied::New), _) => ration.into_iter().for_each(|ration| self.charge(now, ration, 1)),
            (Ok(Applied::Known), _) => {}
            (Err(error), Some(member)) if error.is_gap() => self.sync(now, link, member, None, false),
            // An honest peer that lags can send one, and the update that enrols a stranger may follow it.
            (Err(error), _) if error.is_outdated() => {}
            (Err(error), _) => {
                self.warn_sparingly(now, Warning::RosterRefused(self.explain(update.signer(), error)));
                match member {
                    // An honest peer may hold other parts of a thief's flood, and must be heard when it brings the cure.
                    Some(_) if matches!(error, Error::Excessive(_)) => {}
                    Some(member) => self.charge(now, Ration::InvalidFrom(member), 1),
                    None => self.refuse(link, Refusal::Unknown),
                }
            }
        }
        matches!(applied, Ok(Applied::New))
    }

    /// For a relay. It tells a random part of its offices, so that each hears from about as many relays as it would ask.
    pub fn tell_offices(&mut self, frame: &Frame, rng: &mut fastrand::Rng) {
        let (asked, relays) = (super::witnesses_asked(&self.roster), self.roster.relays().count());
        let offices = self.table.iter().filter_map(|(link, state)| match state.member? {
            Member::Office(office) => Some((*link, self.roster.office(office)?.card.links)),
            Member::Relay(_) => None,
        });
        for (link, links) in offices.collect::<BTreeSet<_>>() {
            if rng.usize(..links.map_or(relays, usize::from).min(relays).max(1)) < asked {
                self.send_upkeep(link, frame);
            }
        }
    }

    fn lacks_pages(&self) -> bool {
        self.roster.partial_lists().next().is_some()
    }

    fn is_of_removed_relay(&self, link: LinkId) -> bool {
        matches!(self.table[&link].member, Some(Member::Relay(slot)) if self.roster.relay(slot).is_none())
    }

    /// The roster's errors know an office only by its number.
    fn explain(&self, signer: Signer, error: &Error) -> String {
        let Signer::Office(office) = signer else { return error.to_string() };
        error.to_string().replace(&signer.to_string(), &OfficeName::of(&self.roster, office).to_string())
    }

    pub(super) fn note_if_published(&mut self) {
        if self.witnesses.is_published() {
            self.notices.extend(self.roster.note_published().map(Notice::RosterUpdated));
        }
    }

    /// A quorum overlaps the one that published a ban, in an honest relay. That one took no list that lifts the ban once
    /// it knew that the key was retired, so a list that a quorum holds is from before.
    fn has_bans_of_a_quorum(&self, update: &Update) -> bool {
        self.roster.with_bans_of(update).is_some_and(|after| self.witnesses.does_quorum_show(&after))
    }

    pub fn apply(&mut self, now: Time, update: &Update, from: Option<LinkId>) -> Result<Applied, Error> {
        if self.roster.would_lose_by(update) && !self.has_bans_of_a_quorum(update) {
            return Ok(Applied::Known);
        }
        self.reopen_if_blocked(now, update);
        let contested: BTreeSet<PublicKey> = self.roster.contested_keys().collect();
        let disputed: BTreeSet<Member> = self.roster.disputes().collect();
        let applied = self.roster.apply(update)?;
        if matches!(applied, Applied::New) {
            self.notices.push_back(Notice::RosterUpdated(update.clone()));
            self.own = self.roster.member(&self.identity.public());
            self.anchors.follow(&self.roster);
            if matches!(update.signer(), Signer::Root | Signer::Delegate) {
                self.closing.is_refused_here = self.roster.refuses_closing();
            }
            self.witnesses.on_roster_changed(&self.roster, update.signer(), from.is_none());
            self.note_if_published();
            for key in self.roster.contested_keys().filter(|key| !contested.contains(key)) {
                let slots: Vec<String> = self.roster.slots_of(key).map(|slot| slot.to_string()).collect();
                let cause = format!("one key is listed in slots {}, so it holds none", slots.join(" and "));
                self.notices.push_back(Notice::Warning(Warning::RosterRefused(cause)));
            }
            if self.roster.disputes().any(|place| !disputed.contains(&place)) {
                let cause = format!("{} has given one place to two keys, so neither has it", update.signer());
                self.notices.push_back(Notice::Warning(Warning::RosterRefused(cause)));
            }
            let is_affected = |state: &Link| state.key.is_some_and(|key| update.may_change(key, state.member));
            let affected = self.table.iter().filter(|(_, state)| is_affected(state)).map(|(link, _)| *link);
            for link in affected.collect::<BTreeSet<LinkId>>() {
                // A removed operator's relays would otherwise never hear of it, and go on vouching for the old rules.
                if update.as_proposal().is_some() && self.is_of_removed_relay(link) {
                    self.send_upkeep(link, &Frame::Update(Box::new(update.clone())));
                }
                self.judge(now, link);
            }
            self.events.push_back(LinkEvent::RosterChanged(Box::new(update.clone()), from));
            if !matches!(update.signer(), Signer::Office(_)) {
                self.receipts.on_lists_changed();
            }
            if update.enclosed_for() == Some(Signer::Delegate) {
                self.give_proofs(now);
            }
        }
        Ok(applied)
    }

    pub fn recount_publication(&mut self) {
        self.witnesses.recount_publication(&self.roster);
        self.receipts.on_lists_changed();
    }
}
