//! What staff have done with an item. Each mark covers what the item was then, so that what comes later is seen.

use super::letter::Document;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_roster::OfficeId;
use splitmesh_store::REMOVED_PREFIX;
use std::collections::BTreeSet;

pub const UNDO_MS: u64 = 3600 * 1000;

/// The inbox order of the item's newest message when it was read.
#[derive(Serialize, Deserialize)]
pub struct Read(pub u64);

impl Document for Read {
    const PREFIX: &str = "read/";
}

/// How many failures a sent item had when its warning was dismissed, and when that was.
#[derive(Serialize, Deserialize)]
pub struct Dismissed(pub u64, pub u64);

impl Document for Dismissed {
    const PREFIX: &str = "dismissed/";
}

/// The offices to which a letter has since gone anew, as another letter.
#[derive(Default, Serialize, Deserialize)]
pub struct SentAgain(pub BTreeSet<OfficeId>);

impl Document for SentAgain {
    const PREFIX: &str = "sent-again/";
}

/// Only from before version 0.7: when a letter was found to be damaged or to have no token, by the wall clock.
#[derive(Serialize, Deserialize)]
pub struct Ownerless(pub u64);

impl Document for Ownerless {
    const PREFIX: &str = "ownerless/";
}

#[derive(Serialize, Deserialize)]
pub struct Removed {
    pub at_ms: u64,
    /// `None` for a letter of this office's.
    pub newest_order: Option<u64>,
    /// Those in the inbox, to be collected.
    pub messages: Vec<MessageId>,
}

impl Document for Removed {
    const PREFIX: &str = REMOVED_PREFIX;
}

impl Removed {
    pub fn due_ms(&self) -> u64 {
        self.at_ms + UNDO_MS
    }
}
