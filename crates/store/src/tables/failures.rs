//! The failures that no scrape of the metrics may have seen when the office stops. Its next start counts them again.

use super::rows::{Record, RecordKey};
use super::times::Fate;
use crate::database::Database;
use crate::{Commit, Reader, Result};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::Reason;

/// Of running time. Prometheus takes a series that is scraped less often for gone.
const LONGEST_SCRAPE_INTERVAL: Time = Time::from_secs(300);

/// Failures for one reason, with no such pause between them.
#[derive(Serialize, Deserialize)]
pub struct Failures {
    /// `None` for mail that its recipient lost.
    pub reason: Option<Reason>,
    pub count: u64,
    last_at: Time,
}

impl Database {
    fn recent_failures(&self, now: Time) -> Result<Vec<Failures>> {
        let Some(Record::Failures(mut all)) = self.record(RecordKey::Failures)? else { return Ok(Vec::new()) };
        all.retain(|failures| now < failures.last_at + LONGEST_SCRAPE_INTERVAL);
        Ok(all)
    }
}

impl Reader {
    pub fn recent_failures(&self) -> Result<Vec<Failures>> {
        self.db.recent_failures(self.totals()?.running_time)
    }
}

impl Commit<'_> {
    pub(super) fn count_if_failure(&mut self, fate: Fate) -> Result<()> {
        let reason = match fate {
            Fate::Delivered { .. } | Fate::Failed { reason: Reason::Cancelled, .. } => return Ok(()),
            Fate::Failed { reason, .. } => Some(reason),
            Fate::Lost => None,
        };
        let mut all = self.store.db.recent_failures(self.now)?;
        let before: u64 = all.extract_if(.., |it| it.reason == reason).map(|it| it.count).sum();
        all.push(Failures { reason, count: before + 1, last_at: self.now });
        self.put_record(RecordKey::Failures, Some(Record::Failures(all)))
    }
}
