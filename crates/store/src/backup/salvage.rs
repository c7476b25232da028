//! What a copy may leave out where it meets damage, and the count of what it has.

use crate::database::{Database, blob};
use crate::history::Table;
use crate::{Error, Result};
use rusqlite::Row;

/// The most that a copy may lack. Each allows those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Loss {
    /// Only what follows from the rows.
    Nothing,
    /// Blocks of settled messages, on which no command's outcome depends.
    Blocks,
    /// Idempotency keys too.
    History,
    /// Also where a read fails, though that may pass.
    UnreadableHistory,
    /// Also rows of mail, its ledgers and documents, which a repair then writes off.
    Mail,
}

pub struct Salvage {
    pub allowed: Loss,
    /// Whether the checksums of pages vouch for what is read. Otherwise only a row's own seal does.
    pub trusts_pages: bool,
    /// Stretches and rows.
    pub lost: u64,
}

impl Salvage {
    pub fn new(allowed: Loss, trusts_pages: bool) -> Self {
        Self { allowed, trusts_pages, lost: 0 }
    }

    /// Gives `None` for a read that is to be left out.
    pub fn unless_bad<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error) if error.is_lasting() => Ok(None),
            Err(error) if error.may_be_of_bad_page() && self.allowed > Loss::History => Ok(None),
            read => read.map(Some),
        }
    }

    /// Notes that the copy lacks a part of a table, if it may.
    pub fn pass_over(&mut self, table: &str) -> Result<()> {
        let loss = match Table::named(table) {
            Some(Table::Keys) => Loss::History,
            Some(Table::Blocks) => Loss::Blocks,
            _ => Loss::Nothing,
        };
        if loss > self.allowed {
            return Err(Error::damaged(format!("a part of the table `{table}` is lost")));
        }
        tracing::warn!(table, "the copy that is being made lacks a part of the history");
        self.lost += 1;
        Ok(())
    }

    /// Counts a row that fails its seal. It is copied all the same, and reads as lost in the copy too.
    pub fn check_row(&mut self, db: &Database, table: &str, columns: &Row) -> Result<()> {
        let Ok(at) = columns.as_ref().column_index("row") else { return Ok(()) };
        let row = blob(columns, at)?;
        if db.cipher.unseal::<()>(row, table).is_ok() {
            return Ok(());
        }
        tracing::warn!(table, row = columns.get::<_, i64>(0).ok(), "the copy that is being made has a damaged row");
        self.lost += 1;
        Ok(())
    }
}
