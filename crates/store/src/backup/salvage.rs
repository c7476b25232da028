//! Whether a copy may leave out history that cannot be read. A backup must, or one bad page would keep all mail on a
//! failing disk. A snapshot must not, since its taker would then differ from the other members.

use crate::database::{Database, blob};
use crate::{Error, Result};
use rusqlite::Row;

pub struct Salvage {
    /// How many stretches have been left out. `None` if none may be.
    lost: Option<u64>,
    /// Whether idempotency keys may go without a trace, so that their repeats are sent again.
    may_forget_keys: bool,
}

impl Salvage {
    pub fn allowed() -> Self {
        Self { lost: Some(0), may_forget_keys: true }
    }

    /// For a copy that no operator has asked for.
    pub fn cautious() -> Self {
        Self { lost: Some(0), may_forget_keys: false }
    }

    pub fn forbidden() -> Self {
        Self { lost: None, may_forget_keys: false }
    }

    pub fn pass_over(&mut self, table: &str, error: Error) -> Result<()> {
        let Some(lost) = self.lost.as_mut().filter(|_| is_bad_page(&error)) else { return Err(error) };
        tracing::warn!(table, %error, "the copy that is being made lacks a part of the history");
        *lost += 1;
        Ok(())
    }

    /// Counts a row that fails its checksum. It is copied all the same, and reads as damaged after a restore as it does now.
    pub fn check_row(&mut self, db: &Database, table: &str, columns: &Row) -> Result<()> {
        let (Some(lost), Ok(at)) = (self.lost.as_mut(), columns.as_ref().column_index("row")) else { return Ok(()) };
        if db.cipher.unseal::<()>(blob(columns, at)?, table).is_err() {
            tracing::warn!(table, row = columns.get::<_, i64>(0).ok(), "the copy that is being made has a damaged row");
            *lost += 1;
        }
        Ok(())
    }

    pub fn stretches_lost(&self) -> u64 {
        self.lost.unwrap_or(0)
    }

    pub fn forget_keys(&self) -> Result<()> {
        let what = "idempotency keys are lost with both their indexes, so a repeat under one would be sent again";
        self.may_forget_keys.then(|| tracing::warn!("{what}")).ok_or_else(|| Error::damaged(what))
    }
}

fn is_bad_page(error: &Error) -> bool {
    error.is_lasting() || matches!(error, Error::Io(error) if error.raw_os_error() == Some(libc::EIO))
}

/// For a further look at a stretch that has been passed over. Says whether that met no bad page.
pub fn is_whole(look: Result<()>) -> Result<bool> {
    look.map(|()| true).or_else(|error| if is_bad_page(&error) { Ok(false) } else { Err(error) })
}
