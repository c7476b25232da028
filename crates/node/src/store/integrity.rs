//! SQLite's own check of a database, which covers what no row's checksum does: the indexes and the pages' structure.

use super::Reader;

impl Reader {
    /// It reads the whole database.
    pub fn is_intact(&self) -> bool {
        self.db.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)).is_ok_and(|it| it == "ok")
    }
}
