//! Reads leases, and the keys of claims.

use super::rows::{Record, RecordKey};
use crate::database::Database;
use crate::error::unless_damaged;
use crate::{Reader, Result, Store};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{DecidedClaims, Decision, Lease, LeaseKey};

impl Database {
    pub(crate) fn lease(&self, key: &LeaseKey) -> Result<Option<Lease>> {
        let Some(Record::Lease(_, lease)) = self.record(RecordKey::Lease(key.clone()))? else { return Ok(None) };
        Ok(Some(lease))
    }

    fn leases(&self) -> Result<Vec<(LeaseKey, Lease)>> {
        let mut leases = Vec::new();
        self.visit(|record| {
            if let Record::Lease(key, lease) = record {
                leases.push((key, lease));
            }
        })?;
        Ok(leases)
    }

    /// Those in a backup, whose workers have long gone on. Damage is left for the office or a repair to find.
    pub(crate) fn release_leases(&self) -> Result<()> {
        for (key, lease) in unless_damaged(self.leases())?.unwrap_or_default() {
            let column = self.cipher.record_column(&RecordKey::Lease(key.clone()));
            let released = Record::Lease(key, Lease { until: None, holder: None, ..lease });
            self.change("UPDATE records SET row = ? WHERE key = ?", (self.cipher.seal(&released), column))?;
        }
        Ok(())
    }

    pub(crate) fn decided_claims(&self, row: u16) -> Result<DecidedClaims> {
        Ok(match self.record(RecordKey::DecidedClaims(row))? {
            Some(Record::DecidedClaims(_, claims)) => claims,
            _ => DecidedClaims::default(),
        })
    }
}

impl Store {
    pub(crate) fn note_lease(&mut self, key: &LeaseKey, lease: Option<&Lease>) {
        match lease.filter(|it| it.incarnation == Lease::LASTING && !self.is_replica()).and_then(|it| it.until) {
            Some(until) => self.lease_ends.insert(key.clone(), until),
            None => self.lease_ends.remove(key),
        };
    }

    /// Those from before this start. Damage is left for whoever needs the lease.
    pub fn note_stored_leases(&mut self) {
        self.db.leases().iter().flatten().for_each(|(key, lease)| self.note_lease(key, Some(lease)));
    }

    /// In a copy that has just been put back, as in a backup.
    pub fn release_old_leases(&mut self) -> Result<()> {
        if !self.is_newly_old {
            return Ok(());
        }
        let commit = self.begin()?;
        commit.store.db.release_leases()?;
        commit.finish().map(drop)
    }

    /// The first that lies beyond the stored running time.
    pub(crate) fn next_lease_end(&self) -> Option<Time> {
        self.lease_ends.values().copied().filter(|end| *end > self.totals.running_time).min()
    }
}

impl Reader {
    /// It may no longer stand, unless that claim has just been applied.
    pub fn decision(&self, claim: u64) -> Result<Option<Decision>> {
        Ok(self.db.decided_claims(DecidedClaims::row_of(claim))?.of(claim).cloned())
    }

    pub fn lease(&self, key: &LeaseKey) -> Result<Option<Lease>> {
        self.db.lease(key)
    }

    /// Reads every record to find them.
    pub fn leases(&self) -> Result<Vec<(LeaseKey, Lease)>> {
        self.db.leases()
    }
}
