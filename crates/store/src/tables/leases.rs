//! Reads what says who may have had mail: leases, the keys of claims, and earlier starts.

use super::rows::{Record, RecordKey};
use crate::database::Database;
use crate::{Reader, Result};
use splitmesh_protocol::store::{DecidedClaims, Decision, Lease, LeaseKey, Start};

impl Database {
    pub(crate) fn lease(&self, key: &LeaseKey) -> Result<Option<Lease>> {
        let Some(Record::Lease(_, lease)) = self.record(RecordKey::Lease(key.clone()))? else { return Ok(None) };
        Ok(Some(lease))
    }

    pub(crate) fn decided_claims(&self, row: u16) -> Result<DecidedClaims> {
        Ok(match self.record(RecordKey::DecidedClaims(row))? {
            Some(Record::DecidedClaims(_, claims)) => claims,
            _ => DecidedClaims::default(),
        })
    }
}

impl Reader {
    /// Any but the latest, which the header has.
    pub fn earlier_start(&self, number: u64) -> Result<Option<Start>> {
        let Some(Record::Start(start)) = self.db.record(RecordKey::Start(number))? else { return Ok(None) };
        Ok(Some(start))
    }

    /// It may no longer stand, unless that claim has just been applied.
    pub fn decision(&self, claim: u64) -> Result<Option<Decision>> {
        Ok(self.db.decided_claims(DecidedClaims::row_of(claim))?.of(claim).cloned())
    }

    pub fn lease(&self, key: &LeaseKey) -> Result<Option<Lease>> {
        self.db.lease(key)
    }

    /// Reads every record to find them.
    pub fn leases(&self) -> Result<Vec<(LeaseKey, Lease)>> {
        let mut leases = Vec::new();
        self.db.visit(|record| {
            if let Record::Lease(key, lease) = record {
                leases.push((key, lease));
            }
        })?;
        Ok(leases)
    }
}
