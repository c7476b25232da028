//! Forgetting settled messages, so that the disk levels off.

use super::rows::{self, SentRow};
use super::{Commit, Error, Result, Store};
use splitmesh_protocol::Time;
use std::time::Duration;

const RETRY_WINDOW: Duration = Duration::from_secs(24 * 3600);
/// Rows a commit, so that no client waits long behind it.
const STEP: usize = 500;

impl Store {
    /// Stores the running time, forgets some of what is past keeping at `now`, and says if there may be more.
    pub fn prune(&mut self, now: Time) -> Result<bool> {
        let mut commit = self.begin()?;
        let has_more = commit.prune(now)?;
        commit.keep_time();
        commit.finish()?;
        Ok(has_more)
    }
}

impl Commit<'_> {
    fn prune(&mut self, now: Time) -> Result<bool> {
        let keys = self.expired("SELECT ord FROM retries JOIN settled USING (ord) ORDER BY ord", now, RETRY_WINDOW)?;
        for order in &keys {
            self.execute("DELETE FROM retries WHERE ord = ?", [order])?;
        }
        let retention = self.store.limits.retention.max(RETRY_WINDOW);
        let messages = self.expired("SELECT ord FROM settled ORDER BY ord", now, retention)?;
        for order in &messages {
            for table in ["retries", "ledgers", "settled"] {
                self.execute(&format!("DELETE FROM {table} WHERE ord = ?"), [order])?;
            }
        }
        Ok(!(keys.is_empty() && messages.is_empty()))
    }

    /// Those among the oldest that settled more than `kept_for` ago.
    fn expired(&self, oldest_first: &str, now: Time, kept_for: Duration) -> Result<Vec<u64>> {
        let Some(cutoff) = now.checked_sub(kept_for) else { return Ok(Vec::new()) };
        let db = &self.store.db;
        let mut expired = Vec::new();
        for order in db.prepare_cached(oldest_first)?.query_map([], |row| row.get::<_, u64>(0))?.take(STEP) {
            let order = order?;
            match rows::all::<SentRow>(db, ("SELECT row FROM settled WHERE ord = ?", [order]), "a sent message") {
                Ok(rows) if rows.iter().all(|row| row.changed < cutoff) => expired.push(order),
                // A damaged row stays for someone to see, and holds up no others.
                Ok(_) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(expired)
    }
}
