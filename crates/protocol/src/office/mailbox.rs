//! Connects an office to its [`Mailroom`](crate::mailbox::Mailroom). Only here does one conversation hand something to another.

use super::Office;
use crate::mailbox::Disposal;
use crate::store::{Content, Draft, Handling};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;

impl Office {
    fn own_mailbox(&self) -> Option<OfficeId> {
        self.mailroom.mailbox(self.id(), self.roster())
    }

    pub(super) fn greet_mailbox(&mut self) {
        if let Some(mailbox) = self.own_mailbox().filter(|mailbox| self.owned.holds(*mailbox)) {
            self.note_share_from(mailbox);
            self.wake(mailbox, |it, _| it.greet());
        }
    }

    pub(super) fn note_share_from(&mut self, peer: OfficeId) {
        if self.own_mailbox() == Some(peer) {
            self.mailroom.note_fetching(self.now + self.tuning.office.fetching());
        }
    }

    pub(super) fn keep_profile_true(&mut self) {
        let may_sign = self.lineage.is_current && self.owned.keeper_since().is_some() && !self.links.is_standing_down();
        if may_sign
            && let Some(update) =
                self.mailroom.corrected_profile(self.lineage.office, &self.identity, self.links.roster())
        {
            // If it is refused, the status says that the mailbox is not published.
            let _ = self.links.submit_update(self.now, &update);
        }
    }

    /// Takes all that have come from `carrier` and are next in their streams.
    pub(super) fn take_parcels(&mut self, carrier: OfficeId) {
        while let Some(arrival) = self.call(carrier, |it, cx| it.next_parcel(cx)) {
            let handling = self.handle_parcel(carrier, &arrival.content);
            self.wake(carrier, |it, cx| it.finish_parcel(cx, arrival, handling));
        }
    }

    pub(super) fn open_parcel(&mut self, from: OfficeId, carrier: OfficeId, parcel: &[u8]) {
        if self.owned.holds(from) && self.lineage.is_current {
            let key = self.mailroom.key().clone();
            self.wake(from, |it, cx| it.open_parcel(cx, &key, parcel, carrier));
        }
    }

    fn handle_parcel(&mut self, carrier: OfficeId, Content { envelope, body }: &Content) -> Handling {
        let content = Content { envelope: Envelope::of_parcel(envelope.priority), body: body.clone() };
        match self.mailroom.dispose(self.id(), self.roster(), carrier, body, &self.tuning.office) {
            Disposal::Open { from } if self.owned.holds(from) => {
                self.open_parcel(from, carrier, body);
                Handling::Opened
            }
            Disposal::Open { from } => Handling::HandOver(from, content),
            Disposal::Hold { to, quota_bytes } => Handling::Forward(
                Box::new(Draft {
                    to,
                    content,
                    deadline: self.tuning.office.parcel_life,
                    retry: None,
                    payer: Default::default(),
                }),
                quota_bytes,
            ),
            Disposal::Refuse => Handling::Refuse,
        }
    }
}
