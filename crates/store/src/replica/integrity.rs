//! Checks of a member's database that no command has asked for.

use crate::content::bodies;
use crate::database::commit_count::CommitCount;
use crate::database::{self, Database};
use crate::error::unless_damaged;
use crate::recover::read_live_rows;
use crate::{DiskKey, Error, Reader, Result, Store, Survey, history, upgrade};
use std::path::Path;

/// Idempotency keys that one transaction checks.
const PAGE: usize = 4096;
/// Blocks of the history that one step checks.
const BLOCKS: usize = 64;

impl Store {
    /// Reads all of a stopped member's database, of any format, and only rebuilds its WAL. If this passes, a repair or an
    /// upgrade loses nothing.
    pub fn check_stopped(dir: &Path, key: &DiskKey) -> Result<()> {
        if !crate::recover::has_database(dir)? {
            return Ok(());
        }
        database::redo::restore(dir)?;
        let mut db = Database::unlock(database::connect(dir)?, key)?;
        if database::has_checksums(&db)? {
            db = Database::open(dir, db.cipher.clone())?;
        }
        CommitCount::open(dir, upgrade::owner_and_commits(&db)?.1)?;
        database::check(&db, "integrity_check(1)")?;
        for table in ["sent", "ledgers", "inbox", "records", "documents", "keys", "history", "copies"] {
            if db.table_exists(None, table)? {
                database::for_each(
                    &db,
                    &format!("SELECT row, rowid FROM {table} WHERE row IS NOT x''"),
                    [],
                    |columns| {
                        let row = database::blob(columns, 0)?;
                        // No index would show that the number of these is wrong. Their rows begin with it.
                        if matches!(table, "history" | "copies") {
                            let is_in_place =
                                db.cipher.unseal::<u64>(row, table)? as i64 == columns.get::<_, i64>(1)?;
                            return is_in_place.then_some(()).ok_or_else(|| database::misfiled(table));
                        }
                        db.cipher.unseal(row, table)
                    },
                )?;
            }
        }
        Ok(())
    }
}

impl Reader {
    /// SQLite's own check, which covers what no row's checksum does. It reads the whole database.
    pub fn is_intact(&self) -> bool {
        self.db.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)).is_ok_and(|it| it == "ok")
    }

    /// All that a start checks.
    pub fn check_live_rows(&self) -> Result<()> {
        self.db.release_memory()?;
        let (_snapshot, mut placed) = (self.db.unchecked_transaction()?, 0);
        read_live_rows(&self.db, &self.db.totals()?, |bytes| placed += u64::from(bodies::is_placed(&bytes)))?;
        Survey::take(&self.db, 0, Default::default(), placed).map(drop)
    }

    /// Checks the next blocks of the history, if there are any. Gives the span to go on from, and those that are damaged.
    pub fn check_history_from(&self, span: u64) -> Result<Option<(u64, Vec<u64>)>> {
        let mut statement = self.db.prepare_cached("SELECT span FROM history WHERE span >= ? ORDER BY span LIMIT ?")?;
        let spans = statement.query_map((span, BLOCKS), |row| row.get(0))?.collect::<rusqlite::Result<Vec<u64>>>()?;
        let mut damaged = Vec::new();
        for &span in &spans {
            damaged.extend((!self.is_history_sound(span)? && !self.db.lacking()?.contains(span)).then_some(span));
        }
        Ok(spans.last().map(|last| (last.max(&span) + 1, damaged)))
    }

    /// A span that has yet to be packed, or has expired, is sound.
    pub fn is_history_sound(&self, span: u64) -> Result<bool> {
        Ok(!self.db.lacking()?.contains(span) && unless_damaged(history::rows(&self.db, span))?.is_some())
    }

    /// That the index finds the next keys after an order, since one that it misses seems free. Gives the last, if any.
    pub fn check_keys_after(&self, order: u64) -> Result<Option<u64>> {
        let sql = "SELECT max(ord), count(*) - count(found) FROM (
                       SELECT ord, (SELECT 1 FROM keys AS filed INDEXED BY keys_by_prefix
                                    WHERE filed.prefix = keys.prefix AND filed.ord = keys.ord) AS found
                       FROM keys NOT INDEXED WHERE ord > ? ORDER BY ord LIMIT ?)";
        match self.db.prepare_cached(sql)?.query_row((order, PAGE), |row| row.try_into())? {
            (last, 0) => Ok(last),
            _ => Err(Error::damaged("the index of idempotency keys lacks one")),
        }
    }
}
