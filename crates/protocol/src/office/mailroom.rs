//! What an office keeps in memory for mailboxes: its settings and key, and whose turn it is to seal.

use crate::conversation::SealingTurn;
use crate::{OfficeConfig, Time};
use splitmesh_roster::{Identity, OfficeId};
use splitmesh_sharing::KemKey;
use std::collections::VecDeque;

pub(super) struct Mailroom {
    /// As the settings give it.
    pub name: Option<String>,
    pub quota_bytes: u64,
    pub key: KemKey,
    /// The roster in which its profile was last found true.
    pub checked_digest: Option<u64>,
    pub fetching_until: Time,
    /// The conversation whose turn it is to seal, and those that wait.
    sealing: Option<OfficeId>,
    line: VecDeque<OfficeId>,
}

impl Mailroom {
    pub fn new(identity: &Identity, config: &OfficeConfig) -> Self {
        let (checked_digest, fetching_until, sealing, line) = Default::default();
        let (name, quota_bytes) = (config.mailbox.clone(), config.mailbox_quota_bytes);
        Self { name, quota_bytes, key: KemKey::derive(&identity.seed()), checked_digest, fetching_until, sealing, line }
    }

    pub fn may_seal(&self, peer: OfficeId) -> bool {
        self.sealing.is_none_or(|sealing| sealing == peer)
    }

    pub fn is_fetching(&self, now: Time) -> bool {
        now < self.fetching_until
    }

    pub fn leave(&mut self, peer: OfficeId) -> Option<OfficeId> {
        self.line.retain(|waiting| *waiting != peer);
        self.note_turn(peer, SealingTurn::Unwanted)
    }

    /// Returns a conversation that should be woken for its turn.
    pub fn note_turn(&mut self, peer: OfficeId, turn: SealingTurn) -> Option<OfficeId> {
        match turn {
            SealingTurn::InUse => self.sealing = Some(peer),
            SealingTurn::Wanted if !self.line.contains(&peer) => self.line.push_back(peer),
            _ => _ = self.sealing.take_if(|sealing| *sealing == peer),
        }
        self.line.pop_front_if(|_| self.sealing.is_none())
    }
}
