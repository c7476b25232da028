//! Reads the leases that members have logged.

use crate::database::Database;
use crate::rows::{Record, RecordKey};
use crate::{Reader, Result};
use splitmesh_protocol::store::{Lease, LeaseKey};

impl Database {
    pub(crate) fn lease(&self, key: &LeaseKey) -> Result<Option<Lease>> {
        let Some(Record::Lease(_, lease)) = self.record(RecordKey::Lease(key.clone()))? else { return Ok(None) };
        Ok(Some(lease))
    }
}

impl Reader {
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
