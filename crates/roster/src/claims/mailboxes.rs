//! Which office holds mail for which. The office names its mailbox, and the delegate allows it.

use crate::error::require;
use crate::list::roles::MAILBOX_SHIFT;
use crate::{Error, Identity, NamedMailbox, OfficeId, Roster, Update};

/// In a mailbox's roles.
pub(crate) const SERVES_ALL: u64 = 2;

impl Roster {
    /// The office's own word, which the delegate may not have allowed.
    pub fn named_mailbox(&self, office: OfficeId) -> Option<&NamedMailbox> {
        self.profiles.get(office)?.view.mailbox.as_ref()
    }

    /// The mailbox that holds mail for `office` now.
    pub fn mailbox(&self, office: OfficeId) -> Option<&NamedMailbox> {
        self.named_mailbox(office).filter(|named| self.may_serve(named.office(), office))
    }

    pub fn may_serve(&self, mailbox: OfficeId, office: OfficeId) -> bool {
        let is_allowed = self.serves_all(mailbox) || self.allowed_mailbox(office) == Some(mailbox);
        is_allowed && mailbox != office && self.office(mailbox).is_some_and(|entry| !entry.revoked)
    }

    pub fn serves_all(&self, mailbox: OfficeId) -> bool {
        self.role_bits(mailbox) & SERVES_ALL != 0
    }

    /// Besides those that serve all.
    pub fn allowed_mailbox(&self, office: OfficeId) -> Option<OfficeId> {
        ((self.role_bits(office) >> MAILBOX_SHIFT) as u32).checked_sub(1).map(OfficeId)
    }

    /// Allows `mailbox` to serve these offices, in place of the one that was allowed before.
    pub fn sign_allowed_mailbox(
        &self,
        delegate: &Identity,
        offices: &[OfficeId],
        mailbox: Option<OfficeId>,
    ) -> Result<Vec<Update>, Error> {
        if let Some(mailbox) = mailbox {
            require!(self.office(mailbox).is_some(), "there is no office {}", mailbox.0);
            require!(!offices.contains(&mailbox), "an office cannot be its own mailbox");
        }
        let allowed = mailbox.map_or(0, |mailbox| u64::from(mailbox.0) + 1) << MAILBOX_SHIFT;
        self.change_roles(delegate, offices, |_, bits| bits & ((1 << MAILBOX_SHIFT) - 1) | allowed)
    }

    /// Allows these mailboxes to serve every office that names them, or ends that.
    pub fn sign_serves_all(
        &self,
        delegate: &Identity,
        mailboxes: &[OfficeId],
        may: bool,
    ) -> Result<Vec<Update>, Error> {
        self.change_roles(delegate, mailboxes, |_, bits| if may { bits | SERVES_ALL } else { bits & !SERVES_ALL })
    }
}
