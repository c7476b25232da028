//! Trades roster updates over links, at rates that no member can abuse.

use super::{Link, LinkEvent, Links};
use crate::wire::{Frame, Refusal};
use crate::{LinkId, MAX_FRAME, Notice, Time, Warning};
use splitmesh_roster::{Applied, Member, OfficeId, PublicKey, Signer, Update, Versions};
use std::collections::BTreeSet;

const SYNC_INTERVAL: Time = Time::from_secs(1);
/// Long enough that jammers who all claim a different roster leave most turns to honest relays.
const SYNC_INTERVAL_WITH_ONE: Time = Time::from_secs(20);
/// A member that asks for updates waits as if they had gone at this rate, so that asking cannot fill an uplink.
const SYNC_BYTES_PER_SECOND: u64 = 512;
/// Limits the roster traffic that a stolen office can cause: by itself, and through other relays.
const CARD_INTERVAL: Time = Time::from_secs(600);
const RELAYED_CARD_INTERVAL: Time = Time::from_secs(10);

/// What may happen only so often. It is kept by member, since a new link costs nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ration {
    AskOf(Member),
    AnswerTo(Member),
    CardBorneBy(OfficeId),
    CardSignedBy(OfficeId),
}

impl Links {
    fn is_due(&self, now: Time, ration: Ration) -> bool {
        self.rations.get(&ration).is_none_or(|next| now >= *next)
    }

    /// One at a time, so that an office with 240 links fetches each update once.
    pub(super) fn sync(&mut self, now: Time, link: LinkId, member: Member) {
        if now >= self.next_sync && self.is_due(now, Ration::AskOf(member)) {
            self.rations.insert(Ration::AskOf(member), now + SYNC_INTERVAL_WITH_ONE);
            self.next_sync = now + SYNC_INTERVAL;
            self.send_upkeep(link, &Frame::Sync { versions: self.roster.versions(), mutual: true });
        }
    }

    pub(super) fn answer_sync(&mut self, now: Time, link: LinkId, member: Member, versions: &Versions, mutual: bool) {
        if !self.is_due(now, Ration::AnswerTo(member)) {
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
            self.send_upkeep(link, &Frame::Sync { versions: self.roster.versions(), mutual: false });
        }
        let pause = Time::from_secs((self.counters.upkeep_bytes - before) / SYNC_BYTES_PER_SECOND);
        self.rations.insert(Ration::AnswerTo(member), now + pause.max(SYNC_INTERVAL));
    }

    pub(super) fn on_update(&mut self, now: Time, link: LinkId, update: &Update) {
        let member = self.table.get(&link).and_then(|state| state.member);
        let ration = match (update.signer(), member) {
            // A card enrols nobody.
            (Signer::Office(_), None) => return,
            (Signer::Office(_), Some(Member::Office(bearer))) => Some((Ration::CardBorneBy(bearer), CARD_INTERVAL)),
            (Signer::Office(signer), Some(_)) => Some((Ration::CardSignedBy(signer), RELAYED_CARD_INTERVAL)),
            _ => None,
        };
        if ration.is_some_and(|(ration, _)| !self.is_due(now, ration)) {
            return;
        }
        match (self.apply(update, Some(link)), member) {
            (Ok(Applied::New), _) => self.rations.extend(ration.map(|(ration, pause)| (ration, now + pause))),
            (Ok(Applied::Known), _) => {}
            (Err(error), Some(member)) if error.is_gap() => self.sync(now, link, member),
            (Err(error), _) => {
                self.warn_sparingly(now, Warning::RosterRefused(error.to_string()));
                // The update that enrols a stranger may follow one that this roster has moved past.
                if member.is_none() && !error.is_outdated() {
                    self.refuse(link, Refusal::Unknown);
                }
            }
        }
    }

    pub fn apply(&mut self, update: &Update, from: Option<LinkId>) -> Result<Applied, splitmesh_roster::Error> {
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
            affected.collect::<BTreeSet<LinkId>>().into_iter().for_each(|link| self.judge(link));
            self.events.push_back(LinkEvent::RosterChanged(Box::new(update.clone()), from));
        }
        Ok(applied)
    }
}
