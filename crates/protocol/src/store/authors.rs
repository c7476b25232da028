//! Tells an office's own mail from what a thief of its key sends under the same ids.
//!
//! Each message carries a password inside its shares. The recipient's receipts name a hash of the passwords that it has
//! had, so the sender sees whether all were its own. Nothing here depends on a message's content.

use super::Start;
use crate::ids::short_hash;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;

/// Who wrote some messages, as far as their passwords show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Authors(pub u64);

impl Authors {
    const SEVERAL_OR_UNKNOWN: Self = Self(0);

    pub fn of(password: Option<u64>) -> Self {
        password.map_or(Self::SEVERAL_OR_UNKNOWN, |password| Self(short_hash(&password.to_le_bytes())))
    }

    pub(crate) fn and(self, earlier: Option<Self>) -> Self {
        if earlier.is_none_or(|earlier| earlier == self) { self } else { Self::SEVERAL_OR_UNKNOWN }
    }
}

impl Start {
    /// Each recipient has another, so that none can give the next one's away.
    pub(crate) fn password_for(&self, to: OfficeId) -> Option<u64> {
        self.secret.map(|secret| short_hash(&[&secret.to_le_bytes()[..], &to.0.to_le_bytes()].concat()))
    }
}
