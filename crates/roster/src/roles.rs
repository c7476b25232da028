//! What the delegate allows an office, beyond sending and receiving mail.

use crate::PublicKey;
use crate::delta::Item;
use serde::{Deserialize, Serialize};

/// One bit a role. A node keeps and passes on the bits that it does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roles(pub u64);

impl Item for Roles {
    const PURPOSE: &'static str = "splitmesh roster 1 roles";
    const MOST_IN_A_DELTA: usize = 48;

    fn key(&self) -> Option<PublicKey> {
        None
    }

    fn grants_beyond(&self, other: &Self) -> bool {
        self.0 != 0 && self != other
    }
}
