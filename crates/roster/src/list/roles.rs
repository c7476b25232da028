//! What the delegate allows an office, beyond sending and receiving mail.

use super::item::Item;
use serde::{Deserialize, Serialize};

/// One bit a role. A node keeps and passes on the bits that it does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roles(pub u64);

/// From this bit on, an office's roles hold one more than the id of the mailbox that is allowed to serve it.
pub(crate) const MAILBOX_SHIFT: u32 = 32;

impl Item for Roles {
    const PURPOSE: &'static str = "splitmesh roster 1 roles";
    const MOST_IN_A_DELTA: usize = 48;
    const BUDGET: usize = 8 << 20;

    fn blank(_: u32) -> Self {
        Self(0)
    }

    fn shared_with(&self, other: &Self, _: u32) -> Self {
        let have_one_mailbox = self.0 >> MAILBOX_SHIFT == other.0 >> MAILBOX_SHIFT;
        Self(self.0 & other.0 & if have_one_mailbox { u64::MAX } else { (1 << MAILBOX_SHIFT) - 1 })
    }
}
