//! Trades roster updates over links, at rates that no member can abuse.

use super::ration::Ration;
use super::{Link, LinkEvent, Links};
use crate::tuning::Rate;
use crate::wire::{Frame, Refusal};
use crate::{LinkId, MAX_FRAME, Notice, OfficeName, Time, Warning};
use splitmesh_roster::{Applied, Member, PublicKey, Signer, Update, Versions};
use std::collections::BTreeSet;

impl Links {
    fn rate(&self, ration: Ration) -> Rate {
        let tuning = &self.tuning.relay.gossip;
        match ration {
            Ration::AskOf(_) => Rate { burst: 1, interval: tuning.sync_pause_with_one },
            Ration::AnswerTo(_) => Rate { burst: 1, interval: tuning.sync_pause },
            Ration::InvalidFrom(_) => tuning.invalid_updates,
            Ration::CardBorneBy(_) => tuning.cards_borne,
            Ration::CardSignedBy(_) => tuning.cards_signed,
            Ration::EpochClaimedBy(_) => tuning.epoch_claims,
            Ration::RelaySignedBy(operator) => {
                let slots = self.roster.charter().operator(operator).map_or(0, |operator| operator.slots);
                let burst = tuning.updates_a_slot * u32::from(slots.max(tuning.fewest_slots));
                Rate { burst, interval: tuning.operator_period / burst }
            }
        }
    }

    fn allows(&self, now: Time, ration: Ration) -> bool {
        self.rations.get(&ration).is_none_or(|limit| limit.allows(now, self.rate(ration)))
    }

    fn charge(&mut self, now: Time, ration: Ration, count: u32) {
        let rate = self.rate(ration);
        self.rations.entry(ration).or_default().charge(now, Rate { interval: rate.interval * count, ..rate });
    }

    /// `their_digest` lets the request leave out what is the same on both sides.
    pub(super) fn sync(&mut self, now: Time, link: LinkId, member: Member, their_digest: Option<u64>) {
        if now >= self.next_sync && self.allows(now, Ration::AskOf(member)) {
            self.charge(now, Ration::AskOf(member), 1);
            self.next_sync = now + self.tuning.relay.gossip.sync_pause;
            let versions =
                their_digest.map_or_else(|| self.roster.versions(), |theirs| self.roster.versions_for(theirs));
            self.send_upkeep(link, &Frame::Sync { versions, mutual: true });
        }
    }

    pub(super) fn answer_sync(&mut self, now: Time, link: LinkId, member: Member, versions: &Versions, mutual: bool) {
        if !self.allows(now, Ration::AnswerTo(member)) {
            return;
        }
        // Relays have each other to learn the rest from.
        let is_relay = matches!(self.roster.member(&self.own_key), Some(Member::Relay(_)));
        let (most, before) = (if is_relay { u64::MAX } else { MAX_FRAME as u64 }, self.counters.upkeep_bytes);
        for update in self.roster.updates_since(versions) {
            if self.counters.upkeep_bytes - before < most {
                self.send_upkeep(link, &Frame::Update(Box::new(update)));
            }
        }
        if mutual {
            self.send_upkeep(link, &Frame::Sync { versions: self.roster.versions_answering(versions), mutual: false });
        }
        let tuning = &self.tuning.relay.gossip;
        let pause = Time::from_secs((self.counters.upkeep_bytes - before) / tuning.sync_bytes_a_second);
        self.charge(now, Ration::AnswerTo(member), pause.div_duration_f32(tuning.sync_pause).max(1.0) as u32);
    }

    /// An update past its ration is dropped unchecked. A later sync fetches whatever of it has not been overwritten.
    pub(super) fn on_update(&mut self, now: Time, link: LinkId, update: &Update) {
        let member = self.table.get(&link).and_then(|state| state.member);
        let ration = match (update.signer(), member) {
            // Neither a card nor a claim enrols anybody.
            (Signer::Office(_), None) => return,
            (Signer::Office(signer), _) if update.claims_epoch() => Some(Ration::EpochClaimedBy(signer)),
            (Signer::Office(_), Some(Member::Office(bearer))) => Some(Ration::CardBorneBy(bearer)),
            (Signer::Office(signer), _) => Some(Ration::CardSignedBy(signer)),
            (Signer::Operator(operator), _) => Some(Ration::RelaySignedBy(operator)),
            // A revocation must never wait, and these two could revoke everyone anyway.
            (Signer::Root | Signer::Delegate, _) => None,
        };
        if !ration.into_iter().chain(member.map(Ration::InvalidFrom)).all(|ration| self.allows(now, ration)) {
            return;
        }
        // Only an update that is taken is charged to its signer, so nobody can spend another's ration.
        match (self.apply(now, update, Some(link)), member) {
            (Ok(Applied::New), _) => ration.into_iter().for_each(|ration| self.charge(now, ration, 1)),
            (Ok(Applied::Known), _) => {}
            (Err(error), Some(member)) if error.is_gap() => self.sync(now, link, member, None),
            // An honest peer that lags can send one, and the update that enrols a stranger may follow it.
            (Err(error), _) if error.is_outdated() => {}
            (Err(error), _) => {
                self.warn_sparingly(now, Warning::RosterRefused(self.explain(update.signer(), &error)));
                match member {
                    Some(member) => self.charge(now, Ration::InvalidFrom(member), 1),
                    None => self.refuse(link, Refusal::Unknown),
                }
            }
        }
    }

    /// The roster's errors know an office only by its number.
    fn explain(&self, signer: Signer, error: &splitmesh_roster::Error) -> String {
        let Signer::Office(office) = signer else { return error.to_string() };
        error.to_string().replace(&signer.to_string(), &OfficeName::of(&self.roster, office).to_string())
    }

    pub fn apply(
        &mut self,
        now: Time,
        update: &Update,
        from: Option<LinkId>,
    ) -> Result<Applied, splitmesh_roster::Error> {
        let contested: BTreeSet<PublicKey> = self.roster.contested_keys().collect();
        let applied = self.roster.apply(update)?;
        if matches!(applied, Applied::New) {
            self.notices.push_back(Notice::RosterUpdated(update.clone()));
            for key in self.roster.contested_keys().filter(|key| !contested.contains(key)) {
                let slots: Vec<String> = self.roster.slots_of(key).map(|slot| slot.to_string()).collect();
                let cause = format!("one key is listed in slots {}, so it holds none", slots.join(" and "));
                self.notices.push_back(Notice::Warning(Warning::RosterRefused(cause)));
            }
            let is_affected = |state: &Link| state.key.is_some_and(|key| update.may_change(key, state.member));
            let affected = self.table.iter().filter(|(_, state)| is_affected(state)).map(|(link, _)| *link);
            affected.collect::<BTreeSet<LinkId>>().into_iter().for_each(|link| self.judge(now, link));
            self.events.push_back(LinkEvent::RosterChanged(Box::new(update.clone()), from));
        }
        Ok(applied)
    }
}
