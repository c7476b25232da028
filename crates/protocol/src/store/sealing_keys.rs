//! What an office stores of the keys that held mail is sealed to. No backup has them.

use super::{Change, Tables};
use crate::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealingKeys {
    /// Counts their changes, so that a member which is behind undoes none.
    pub(crate) version: u64,
    /// The oldest first.
    pub(crate) keys: Vec<SealingKey>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealingKey {
    pub seed: [u8; 32],
    /// See [`NamedMailbox::series`](splitmesh_roster::NamedMailbox::series).
    pub series: Option<u64>,
    /// The hash of the key that the profile had when this one was drawn.
    pub replaces: Option<u64>,
    /// In network time.
    pub drawn_at: Time,
    /// When the relays were seen to hold a profile without it.
    pub retired_at: Option<Time>,
}

impl std::fmt::Debug for SealingKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SealingKeys({} in version {})", self.keys.len(), self.version)
    }
}

pub fn set<T: Tables>(tables: &mut T, next: &SealingKeys) -> Result<Vec<Change>, T::Error> {
    let stored = tables.sealing_keys()?;
    if next.version != stored.version + 1 {
        return Ok(vec![Change::SealingKeys(stored)]);
    }
    tables.put_sealing_keys(next)?;
    Ok(vec![Change::SealingKeys(next.clone())])
}
