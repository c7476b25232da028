//! Bytes that conversations take freely until they are short, and then in the order that they asked.

use super::line::Line;
use crate::Time;
use crate::conversation::{Claim, Portion};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;

#[derive(Default)]
pub(super) struct Pool {
    used: usize,
    claims: FxHashMap<OfficeId, Claim>,
    line: Line<Time>,
}

impl Pool {
    pub fn used(&self) -> usize {
        self.used
    }

    pub fn book(&mut self, now: Time, peer: OfficeId, claim: Claim) {
        let old = if claim == Claim::default() { self.claims.remove(&peer) } else { self.claims.insert(peer, claim) };
        let old = old.unwrap_or_default();
        self.used = self.used - old.held + claim.held;
        // One that has been served goes to the back for more.
        if old.wanted.is_some() != claim.wanted.is_some() || claim.wanted.is_some() && claim.held > old.held {
            self.line.set(peer, claim.wanted.map(|_| now));
        }
    }

    /// What `peer` may take of `limit` now. An empty pool gives one thing of any size.
    pub fn portion_for(&self, peer: OfficeId, limit: usize) -> Portion {
        match self.line.first().filter(|(_, first)| *first != peer) {
            None => Portion { bytes: limit.saturating_sub(self.used), is_alone: self.used == 0 && limit > 0 },
            Some(_) => Portion::default(),
        }
    }

    pub fn trim(&mut self) {
        self.claims.shrink_to_fit();
        self.line.trim();
    }

    /// Since when the first in line has waited.
    pub fn waiting_since(&self) -> Option<Time> {
        self.line.first().map(|(since, _)| since)
    }

    /// The first in line, if what it waits for is there.
    pub fn next_served(&self, limit: usize) -> Option<OfficeId> {
        let (_, peer) = self.line.first()?;
        self.portion_for(peer, limit).take(self.claims[&peer].wanted?).then_some(peer)
    }
}
