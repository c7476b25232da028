//! Has the office ask after its delivered mail when new mail is refused for the room that this takes.

use super::Office;
use crate::store::Refusal;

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

    /// A key can outgrow the room that was set aside for it. A spare needs its own only to be sent again, and can then get another.
    pub(super) fn make_room_for_a_key(&mut self) {
        if self.now >= self.agenda.may_erase_keys_at {
            self.agenda.may_erase_keys_at = self.now + self.tuning.office.retry_pause;
            self.conversations.peers().into_iter().for_each(|peer| self.call(peer, |it, cx| it.erase_spare_keys(cx)));
        }
    }
}
