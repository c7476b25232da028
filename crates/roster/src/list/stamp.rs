//! A revocation means the office, whatever key it has by now.
//!
//! Its signer may not know that key, and no version tells whether a successor came before it or after. So it carries a
//! random **stamp**, and the office has no key in force until an entry **answers** that stamp by repeating it.

use super::Reading;
use super::item::{Trust, Voice};
use super::layer::MOST_FOR_A_PLACE;
use crate::{OfficeEntry, OfficeId, PublicKey, Roster};

/// Earlier answers stay in earlier statements.
pub(crate) const ANSWERS_KEPT: usize = 4;
/// Nobody can make a key that starts so.
const PREFIX: &[u8; 24] = b"splitmesh roster 2 stamp";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub [u8; 8]);

impl Stamp {
    pub(crate) fn as_key(self) -> PublicKey {
        PublicKey([&PREFIX[..], &self.0].concat().try_into().expect("24 and 8"))
    }

    pub(crate) fn from_key(key: &PublicKey) -> Option<Self> {
        key.0.strip_prefix(PREFIX)?.try_into().ok().map(Self)
    }
}

impl OfficeEntry {
    pub(crate) fn own_stamp(&self) -> Option<Stamp> {
        self.stamps.last().copied().filter(|_| self.revoked)
    }

    pub(crate) fn answers(&self) -> &[Stamp] {
        &self.stamps[..self.stamps.len().saturating_sub(self.revoked.into())]
    }

    pub(crate) fn add_stamps(&mut self, stamps: impl IntoIterator<Item = Stamp>) {
        for stamp in stamps {
            if !self.stamps.contains(&stamp) {
                self.stamps.push(stamp);
            }
        }
        self.stamps.drain(..self.answers().len().saturating_sub(ANSWERS_KEPT));
    }
}

/// An answer gives, so a retired key cannot answer a later one.
pub(crate) fn unanswered(voices: &[Voice<OfficeEntry>]) -> impl Iterator<Item = Stamp> {
    voices.iter().filter_map(|revocation| {
        let stamp = revocation.item.own_stamp()?;
        let mut entitled =
            voices.iter().filter(|it| it.trust == Trust::Full || it.signed.epoch >= revocation.signed.epoch);
        (!entitled.any(|it| it.item.answers().contains(&stamp))).then_some(stamp)
    })
}

impl Roster {
    /// The entry that revokes an office, and any successor that this copy does not know. `stamp` must be random.
    pub fn revocation_of(&self, id: OfficeId, stamp: Stamp) -> Option<OfficeEntry> {
        let mut entry = self.entry_for(id, None)?;
        // Repeats must leave statements for its successors.
        let has_room = self.offices.voices(id.0, Reading::Closed).len() < MOST_FOR_A_PLACE / 2;
        entry.add_stamps((has_room || !self.is_void(entry.key)).then_some(stamp));
        Some(entry)
    }
}
