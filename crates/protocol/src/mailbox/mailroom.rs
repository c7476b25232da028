//! An office's part in mailboxes: it names its own, says what becomes of each parcel, and gives conversations their turns to seal.

use super::{Address, Addressee, Deposits, Keyring, SealingTurn};
use crate::link_manager::LinkManager;
use crate::store::{Labels, SealingKeys};
use crate::{MailboxStatus, OfficeConfig, OfficeName, OfficeTuning, Time};
use splitmesh_roster::{Identity, NamedMailbox, OfficeId, Roster, Update};
use std::collections::{BTreeMap, VecDeque};

pub(crate) enum Disposal {
    Open {
        from: OfficeId,
    },
    Hold {
        to: OfficeId,
        quota_bytes: u64,
        labels: Labels,
    },
    /// A mailbox has passed it on from an office that this roster lacks, perhaps only so far.
    FromStranger,
    Refuse,
}

pub(crate) struct Mailroom {
    /// As the settings give it.
    name: Option<String>,
    quota_bytes: u64,
    keyring: Keyring,
    pub deposits: Deposits,
    /// The roster in which its profile was last found true.
    checked_digest: Option<u64>,
    fetching_until: Time,
    tell_of_fetching_at: Time,
    /// When a parcel was last opened, or mail collected, at any member.
    news_at: Option<Time>,
    /// The conversation whose turn it is to seal, and those that wait.
    sealing: Option<OfficeId>,
    line: VecDeque<OfficeId>,
    /// When its mailbox last said that it has no notes, and the former ones whose mail waits for that, with since when.
    notes_passed_at: Time,
    held_back: BTreeMap<OfficeId, Time>,
    ask_for_notes_at: Time,
}

impl Mailroom {
    pub fn new(identity: &Identity, config: &OfficeConfig, keys: SealingKeys) -> Self {
        let (checked_digest, fetching_until, news_at, sealing, line) = Default::default();
        let (name, quota_bytes) = (config.mailbox.clone(), config.mailbox_quota_bytes);
        Self {
            name,
            quota_bytes,
            keyring: Keyring::new(identity, keys),
            deposits: Deposits::default(),
            checked_digest,
            fetching_until,
            tell_of_fetching_at: Time::ZERO,
            news_at,
            sealing,
            line,
            notes_passed_at: Time::ZERO,
            held_back: BTreeMap::new(),
            ask_for_notes_at: Time::ZERO,
        }
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub fn adopt_keys(&mut self, identity: &Identity, keys: SealingKeys) {
        self.keyring.adopt(identity, keys);
        self.checked_digest = None;
    }

    pub fn wants_mailbox(&self) -> bool {
        self.name.is_some()
    }

    /// This office's own.
    pub fn mailbox(&self, own: OfficeId, roster: &Roster) -> Option<OfficeId> {
        self.name.as_ref().and_then(|_| roster.named_mailbox(own)).map(NamedMailbox::office)
    }

    /// Makes the office's profile name the mailbox that its settings do, and its newest key. One that has been renamed stays named.
    pub fn corrected_profile(&mut self, own: OfficeId, identity: &Identity, roster: &Roster) -> Option<Update> {
        if self.checked_digest.replace(roster.digest()) == Some(roster.digest()) {
            return None;
        }
        let published = roster.named_mailbox(own);
        let mailbox =
            self.name.as_ref().and_then(|name| roster.office_named(name).or(published.map(NamedMailbox::office)));
        let wanted = match mailbox.filter(|mailbox| *mailbox != own) {
            Some(mailbox) => Some(self.keyring.naming(mailbox, published)?),
            None => None,
        };
        (wanted.as_ref() != published).then(|| roster.sign_mailbox(identity, wanted).ok())?
    }

    pub fn status(&self, own: OfficeId, links: &LinkManager) -> Option<MailboxStatus> {
        let (name, roster) = (self.name.clone()?, links.roster());
        let problem = match roster.find_office(&name) {
            Err(error) => {
                let earlier = roster.mailbox(own).map(|named| OfficeName::of(roster, named.office()));
                Some(earlier.map_or_else(|| error.to_string(), |earlier| format!("{error} ({earlier} still serves)")))
            }
            Ok(mailbox) if mailbox == own => Some("an office cannot be its own mailbox".into()),
            Ok(mailbox) if roster.office(mailbox).is_some_and(|entry| entry.revoked) => Some("it is revoked".into()),
            Ok(mailbox) if !roster.may_serve(mailbox, own) => {
                Some("the delegate has not allowed it to serve this office".into())
            }
            Ok(mailbox) if self.mailbox(own, roster) != Some(mailbox) || !links.roster_is_confirmed() => {
                Some("the relays have yet to be told of it".into())
            }
            Ok(_) => None,
        };
        Some(MailboxStatus { name, problem })
    }

    /// For a parcel that `carrier` has passed on.
    pub fn dispose(
        &self,
        own: OfficeId,
        roster: &Roster,
        carrier: OfficeId,
        parcel: &[u8],
        tuning: &OfficeTuning,
    ) -> Disposal {
        let is_in_force = |office| roster.office(office).is_some_and(|entry| !entry.revoked);
        let address = Address::of(parcel).filter(|Address { from, to }| from != to || [*to, carrier] == [own; 2]);
        let Some(Address { from, to }) = address else { return Disposal::Refuse };
        let serves = |office| roster.mailbox(office).is_some_and(|named| named.office() == own);
        let labels = Labels::of(parcel, serves(to));
        match () {
            _ if !is_in_force(to) => Disposal::Refuse,
            _ if to == own && roster.office(from).is_some() => Disposal::Open { from },
            _ if to == own && roster.may_serve(carrier, own) => Disposal::FromStranger,
            _ if from != carrier || !is_in_force(from) => Disposal::Refuse,
            // Its sender must not take it for held, since that key is about to be erased.
            _ if Addressee::of(parcel).is_some_and(|it| it.has_retired_its_key(roster)) => Disposal::Refuse,
            _ if serves(to) || matches!(labels, Labels::Tombstone { .. }) => {
                Disposal::Hold { to, quota_bytes: self.quota_bytes, labels }
            }
            _ if serves(from) => {
                Disposal::Hold { to, quota_bytes: self.quota_bytes.min(tuning.quota_for_receipts), labels }
            }
            _ => Disposal::Refuse,
        }
    }

    /// For mail that another than the office's mailbox has brought at `came_at`. A cancel of it goes only to that mailbox.
    pub fn has_had_notes_since(&mut self, came_at: Time, carrier: OfficeId) -> bool {
        let has_had = self.notes_passed_at >= came_at;
        if !has_had {
            self.held_back.entry(carrier).or_insert(came_at);
        }
        has_had
    }

    /// Whether to ask the mailbox for its notes, which it does ever more rarely.
    pub fn take_turn_to_ask(&mut self, now: Time, tuning: &OfficeTuning) -> bool {
        let since = self.held_back.values().max().filter(|_| now >= self.ask_for_notes_at);
        since
            .map(|since| {
                self.ask_for_notes_at =
                    now + (now.saturating_sub(*since) / 4).max(tuning.retry_pause).min(tuning.longest_quiet)
            })
            .is_some()
    }

    /// Returns the carriers whose mail has waited for that.
    pub fn on_notes_passed(&mut self, now: Time) -> Vec<OfficeId> {
        (self.notes_passed_at, self.ask_for_notes_at) = (now, now);
        std::mem::take(&mut self.held_back).into_keys().collect()
    }

    pub fn note_fetching(&mut self, until: Time) {
        self.fetching_until = until;
    }

    /// Whether the other members are due to hear again that the office is fetching.
    pub fn take_turn_to_tell(&mut self, now: Time, tuning: &OfficeTuning) -> bool {
        let is_due = now >= self.tell_of_fetching_at;
        if is_due {
            self.tell_of_fetching_at = now + tuning.fetching() / 3;
        }
        is_due
    }

    pub fn note_news(&mut self, now: Time) {
        self.news_at = Some(now);
    }

    pub fn may_owe_receipt(&self, now: Time, tuning: &OfficeTuning) -> bool {
        self.news_at.is_some_and(|at| now < at + tuning.sealed_receipt_delays[1])
    }

    pub fn may_seal(&self, peer: OfficeId) -> bool {
        self.sealing.is_none_or(|sealing| sealing == peer)
    }

    pub fn is_fetching(&self, now: Time) -> bool {
        now < self.fetching_until
    }

    pub fn leave(&mut self, peer: OfficeId) -> Option<OfficeId> {
        self.line.retain(|waiting| *waiting != peer);
        self.note_turn(peer, SealingTurn::Unwanted)
    }

    /// Returns a conversation that should be woken for its turn.
    pub fn note_turn(&mut self, peer: OfficeId, turn: SealingTurn) -> Option<OfficeId> {
        match turn {
            SealingTurn::InUse => self.sealing = Some(peer),
            SealingTurn::Wanted if !self.line.contains(&peer) => self.line.push_back(peer),
            _ => _ = self.sealing.take_if(|sealing| *sealing == peer),
        }
        self.line.pop_front_if(|_| self.sealing.is_none())
    }
}
