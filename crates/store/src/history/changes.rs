//! Which rows of the history commits have changed, for backups that copy it while it changes.

use crate::{Commit, Error, Result};
use parking_lot::{Mutex, MutexGuard};
use rusqlite::params_from_iter;
use std::sync::{Arc, Weak};

/// 32 MiB of them, which a busy hub changes in two minutes or more. A backup that is further behind fails.
const MOST_CHANGES: usize = 1 << 20;

/// Those that grow with the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    Index,
    Blocks,
    Expiries,
    Keys,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Index, Self::Blocks, Self::Expiries, Self::Keys];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|table| table.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Index => "history_index",
            Self::Blocks => "history",
            Self::Expiries => "expiries",
            Self::Keys => "keys",
        }
    }

    /// Whether its rows follow from the blocks.
    pub fn is_derived(self) -> bool {
        matches!(self, Self::Index | Self::Expiries)
    }

    /// Its first columns.
    pub fn primary_key(self) -> &'static [&'static str] {
        match self {
            Self::Index => &["recipient", "ord"],
            Self::Blocks => &["span"],
            Self::Expiries => &["what", "hour", "span"],
            Self::Keys => &["ord"],
        }
    }

    /// SQL that compares the primary key with as many parameters.
    pub fn where_key(self, operator: &str) -> String {
        let (name, key) = (self.name(), self.primary_key());
        format!("FROM {name} WHERE ({}) {operator} ({})", key.join(", "), vec!["?"; key.len()].join(", "))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey {
    pub table: Table,
    columns: [i64; 3],
}

impl RowKey {
    pub fn new(table: Table, key: &[i64]) -> Self {
        Self { table, columns: std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)) }
    }

    pub fn columns(&self) -> &[i64] {
        &self.columns[..self.table.primary_key().len()]
    }
}

impl Commit<'_> {
    /// Every change to one of these tables must call this, or the next.
    pub(crate) fn note_history_row(&mut self, table: Table, key: &[i64]) {
        self.history_changes.push(RowKey::new(table, key));
    }

    pub(crate) fn delete_history_row(&mut self, table: Table, key: &[i64]) -> Result<()> {
        static SQL: std::sync::LazyLock<[String; 4]> =
            std::sync::LazyLock::new(|| Table::ALL.map(|table| format!("DELETE {}", table.where_key("="))));
        if self.execute(&SQL[table as usize], params_from_iter(key))? > 0 {
            self.note_history_row(table, key);
        }
        Ok(())
    }
}

/// `None` once there have been too many.
type Changes = Mutex<Option<Vec<RowKey>>>;

/// The backups that are copying the history.
#[derive(Clone, Default)]
pub struct Watchers(Arc<Mutex<Vec<Weak<Changes>>>>);

pub struct Watcher {
    all: Watchers,
    changes: Arc<Changes>,
}

impl Watchers {
    pub fn watch(&self) -> Watcher {
        let changes = Arc::new(Mutex::new(Some(Vec::new())));
        self.0.lock().push(Arc::downgrade(&changes));
        Watcher { all: self.clone(), changes }
    }

    /// Commit while the guard lasts.
    pub fn before_commit(&self, rows: &[RowKey]) -> MutexGuard<'_, impl Sized + use<>> {
        let mut watchers = self.0.lock();
        watchers.retain(|watcher| watcher.strong_count() > 0);
        for watcher in watchers.iter().filter_map(Weak::upgrade) {
            let mut changes = watcher.lock();
            changes.take_if(|changes| changes.len() > MOST_CHANGES);
            changes.iter_mut().for_each(|changes| changes.extend(rows));
        }
        watchers
    }
}

impl Watcher {
    /// Gives the rows that have changed between the last call and the transaction that `begin` opens.
    pub fn take(&self, begin: impl FnOnce() -> Result<()>) -> Result<Vec<RowKey>> {
        let _between_commits = self.all.0.lock();
        begin()?;
        let too_slow = || Error::Backup("the history changed faster than this copy of it was read".into());
        self.changes.lock().as_mut().map(std::mem::take).ok_or_else(too_slow)
    }
}
