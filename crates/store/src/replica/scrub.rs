//! Looks for bad pages in a member's database that no command has met.

use crate::database::mender::Mender;
use crate::database::pages::SUSPECT_MARK;
use crate::database::{self, Database, for_each};
use crate::{Backups, Reader, Result, Store};
use std::path::Path;

/// The trees that grow with the history: the table, its first column, another, and the rows that one step reads.
const LARGE_TREES: [(&str, &str, &str, usize); 5] = [
    ("(SELECT span FROM history INDEXED BY history_uncollected WHERE uncollected)", "span", "span", 4096),
    ("keys NOT INDEXED", "ord", "row", 4096),
    ("keys INDEXED BY keys_by_prefix", "prefix", "ord", 4096),
    ("history_index", "recipient", "ord", 4096),
    ("history NOT INDEXED", "span", "row", 64),
];

/// Where a pass over the database stands.
#[derive(Clone, Copy, Default)]
pub struct Scrub(Option<(usize, i64)>);

impl Database {
    pub(crate) fn check_tables_except(&self, left_out: &[&str]) -> Result<()> {
        let mut tables = database::SCHEMA.tables.iter().chain(&["summaries"]).filter(|table| !left_out.contains(table));
        tables.try_for_each(|table| database::check(self, &format!("quick_check({table})")))
    }
}

impl Reader {
    /// Reads the next pages from the disk, and says where to go on if there are more.
    pub fn check_pages(&self, Scrub(from): Scrub) -> Result<Option<Scrub>> {
        self.db.release_memory()?;
        let start_of = |tree| (tree < LARGE_TREES.len()).then_some(Scrub(Some((tree, i64::MIN))));
        let Some((tree, from)) = from else {
            return self.db.check_tables_except(&["keys", "history", "history_index"]).map(|()| start_of(0));
        };
        let (table, first, other, rows) = LARGE_TREES[tree];
        let sql = format!("SELECT {first} FROM {table} WHERE {first} >= ? ORDER BY {first} LIMIT 1 OFFSET {rows}");
        let last = self.db.numbers::<i64, Vec<_>>(&sql, [from])?.pop().unwrap_or(i64::MAX);
        let sql = format!("SELECT {other} FROM {table} WHERE {first} BETWEEN ? AND ?");
        for_each(&self.db, &sql, [from, last], |_| Ok(()))?;
        Ok(last.checked_add(1).map(|next| Scrub(Some((tree, next)))).or(start_of(tree + 1)))
    }
}

impl Store {
    /// For a member's closed store, which no other can replace. Says whether it has mended any page.
    pub fn mend_from_parity(dir: &Path) -> bool {
        database::parity::mend(dir).is_ok_and(|pages| pages > 0)
    }
}

impl Backups {
    /// The same for the bad pages that reads meet from here on.
    pub fn mend_from_parity(&self) {
        self.dir.canonicalize().ok().and_then(|dir| Mender::of(&dir)).inspect(|mender| mender.mend_from_now_on());
    }

    /// Whether any connection has read a bad page of this database.
    pub fn has_met_damage(&self) -> bool {
        self.dir.join(SUSPECT_MARK).exists()
    }
}
