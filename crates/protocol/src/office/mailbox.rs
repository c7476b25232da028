//! An office's part in mailboxes: it names its own, opens the parcels that are for it, and holds those of others.

use super::state::Office;
use super::status::MailboxStatus;
use crate::OfficeName;
use crate::store::{Content, Draft, Handling};
use crate::wire::Address;
use splitmesh_roster::{NamedMailbox, OfficeId};
use splitmesh_sharing::Envelope;

impl Office {
    fn own_mailbox(&self) -> Option<OfficeId> {
        self.mailroom.name.as_ref().and_then(|_| self.roster().named_mailbox(self.id())).map(NamedMailbox::office)
    }

    pub(super) fn greet_mailbox(&mut self) {
        if let Some(mailbox) = self.own_mailbox().filter(|mailbox| self.hand.holds(*mailbox)) {
            self.note_share_from(mailbox);
            self.wake(mailbox, |it, _| it.greet());
        }
    }

    pub(super) fn note_share_from(&mut self, peer: OfficeId) {
        if self.own_mailbox() == Some(peer) {
            self.mailroom.fetching_until = self.now + self.tuning.office.fetching;
        }
    }

    /// Makes the office's profile name the mailbox that its settings do. One that has been renamed stays named.
    pub(super) fn keep_profile_true(&mut self) {
        let (roster, mailroom) = (self.links.roster(), &mut self.mailroom);
        let may_sign = self.lineage.is_current && self.hand.keeper_since().is_some() && !self.links.is_standing_down();
        if !may_sign || mailroom.checked_digest.replace(roster.digest()) == Some(roster.digest()) {
            return;
        }
        let named = roster.named_mailbox(self.lineage.office);
        let wanted = match mailroom.name.as_ref().map(|name| roster.office_named(name)) {
            Some(None) => return,
            found => found.flatten().filter(|mailbox| *mailbox != self.lineage.office),
        };
        if wanted != named.map(NamedMailbox::office)
            && let Ok(update) =
                roster.sign_mailbox(&self.identity, wanted.map(|id| NamedMailbox::new(id, mailroom.key.public())))
        {
            // If it is refused, the status says that the mailbox is not published.
            let _ = self.links.submit_update(self.now, &update);
        }
    }

    pub(super) fn mailbox_status(&self) -> Option<MailboxStatus> {
        let (name, roster, own) = (self.mailroom.name.clone()?, self.roster(), self.id());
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
            Ok(mailbox) if self.own_mailbox() != Some(mailbox) || !self.links.roster_is_confirmed() => {
                Some("the relays have yet to be told of it".into())
            }
            Ok(_) => None,
        };
        Some(MailboxStatus { name, problem })
    }

    /// Takes all that have come from `carrier` and are next in their streams.
    pub(super) fn take_parcels(&mut self, carrier: OfficeId) {
        while let Some(arrival) = self.call(carrier, |it, cx| it.next_parcel(cx)) {
            let handling = self.handle_parcel(carrier, &arrival.content);
            self.wake(carrier, |it, cx| it.finish_parcel(cx, arrival, handling));
        }
    }

    pub(super) fn open_parcel(&mut self, from: OfficeId, carrier: OfficeId, parcel: &[u8]) {
        if self.hand.holds(from) && self.lineage.is_current {
            let key = self.mailroom.key.clone();
            self.wake(from, |it, cx| it.open_parcel(cx, &key, parcel, carrier));
        }
    }

    fn handle_parcel(&mut self, carrier: OfficeId, Content { envelope, body }: &Content) -> Handling {
        let (own, roster) = (self.id(), self.roster());
        let is_known = |office| roster.office(office).is_some_and(|entry| !entry.revoked);
        let address = Address::of(body).filter(|Address { from, to }| from != to && is_known(*from) && is_known(*to));
        let Some(Address { from, to }) = address else { return Handling::Refuse };
        let content = Content { envelope: Envelope::of_parcel(envelope.priority), body: body.clone() };
        if to == own {
            if !self.hand.holds(from) {
                return Handling::HandOver(from, content);
            }
            self.open_parcel(from, carrier, body);
            return Handling::Opened;
        }
        let serves = |office| roster.mailbox(office).is_some_and(|named| named.office() == own);
        let quota = match () {
            _ if from != carrier => return Handling::Refuse,
            _ if serves(to) => self.mailroom.quota_bytes,
            _ if serves(from) => self.mailroom.quota_bytes.min(self.tuning.office.quota_for_receipts),
            _ => return Handling::Refuse,
        };
        Handling::Forward(
            Box::new(Draft {
                to,
                content,
                deadline: self.tuning.office.parcel_life,
                retry: None,
                payer: Default::default(),
            }),
            quota,
        )
    }
}
