//! What the office does about a lack of room: it asks after its delivered mail, erases keys, and makes no more.

use super::Office;
use crate::store::{Excess, Refusal};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

impl Office {
    pub(super) fn on_refusal(&mut self, refusal: &Refusal) {
        let peers = match *refusal {
            Refusal::KeyConflict(_) | Refusal::NoSuchUpload | Refusal::WrongOffset => return,
            Refusal::TooLarge | Refusal::NeverFits | Refusal::TooManyUploads | Refusal::UploadAccepted(_) => return,
            Refusal::RecipientFull(to, _) | Refusal::TooManyChannels(to, _) => {
                Vec::from_iter(self.conversations.get(to).map(|_| to))
            }
            _ if self.now < self.agenda.may_ask_all_at => return,
            Refusal::OutboxFull | Refusal::AccountFull { .. } | Refusal::NoRoom(_) => {
                // Each ask costs some other office's budget, and a full outbox can last.
                self.agenda.may_ask_all_at = self.now + self.tuning.office.longest_quiet / 10;
                self.conversations.peers()
            }
        };
        for peer in peers {
            self.wake(peer, |it, cx| it.on_mail_refused(cx));
        }
    }

    /// Each call has a further batch of keys erased.
    pub fn set_excess(&mut self, excess: Excess) {
        self.excess = excess;
        self.agenda.wake_all(self.conversations.peers());
    }

    pub(super) fn mailbox_is_behind(&self, peer: OfficeId) -> [bool; 3] {
        let behind = &self.excess.mailboxes;
        let mailbox = if behind.is_empty() { None } else { self.links.roster().mailbox(peer).map(|it| it.office()) };
        Priority::ALL.map(|priority| mailbox.is_some_and(|mailbox| behind.contains(&(mailbox, priority))))
    }

    /// A key can outgrow the room that was set aside for it. A spare needs its own only to be sent again, and can then get another.
    pub(super) fn make_room_for_a_key(&mut self) {
        if self.now >= self.agenda.may_erase_keys_at {
            self.agenda.may_erase_keys_at = self.now + self.tuning.office.retry_pause;
            self.conversations.peers().into_iter().for_each(|peer| self.call(peer, |it, cx| it.erase_spare_keys(cx)));
        }
    }
}
