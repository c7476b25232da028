//! What a recipient keeps in memory of one sender's sealed mail. Any of it may be lost, since the sender inquires.

use crate::wire::Docket;
use crate::{Incarnation, OfficeTuning, Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct SealedMail {
    /// Those that wait for their predecessors.
    pub tombstones: Vec<Docket>,
    pub untold: Option<Untold>,
    /// When the receipts so far will have been paid for, at one in each `sealed_receipt_gap`.
    pub paid_at: Time,
}

/// What the next receipt must tell.
pub(super) struct Untold {
    /// The mailbox that the mail came by, or else this office's own.
    pub came_by: OfficeId,
    /// When the first news came, and the last.
    pub since: Time,
    pub latest: Time,
    /// For each queue, the first position.
    pub asked: BTreeMap<(Stream, Incarnation), u64>,
    pub refused: BTreeMap<Stream, u32>,
    /// The sender has inquired, so it has not heard directly.
    pub is_awaited: bool,
    pub knew: Option<Incarnation>,
}

impl Untold {
    pub fn ask(&mut self, key: (Stream, Incarnation), from: u64, tuning: &OfficeTuning) {
        if self.asked.len() < tuning.most_cursors || self.asked.contains_key(&key) {
            self.asked.entry(key).and_modify(|first| *first = from.min(*first)).or_insert(from);
        }
    }
}
