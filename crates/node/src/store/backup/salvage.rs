//! Whether a copy may leave out history that cannot be read. A backup must, or one bad page would keep all mail on a
//! failing disk. A snapshot must not, since its taker would then differ from the other members.

use crate::store::{Error, Result};

/// How many stretches have been left out. `None` if none may be.
pub struct Salvage(Option<u64>);

impl Salvage {
    pub fn allowed() -> Self {
        Self(Some(0))
    }

    pub fn forbidden() -> Self {
        Self(None)
    }

    pub fn pass_over(&mut self, table: &str, error: Error) -> Result<()> {
        let Some(lost) = self.0.as_mut().filter(|_| is_bad_page(&error)) else { return Err(error) };
        tracing::warn!(table, %error, "the copy that is being made lacks a part of the history");
        *lost += 1;
        Ok(())
    }

    pub fn stretches_lost(&self) -> u64 {
        self.0.unwrap_or(0)
    }
}

fn is_bad_page(error: &Error) -> bool {
    matches!(error, Error::Unreadable(_) | Error::Damaged(_))
}

/// For a further look at a stretch that has been passed over.
pub fn ignore_bad_page(error: Error) -> Result<()> {
    if is_bad_page(&error) { Ok(()) } else { Err(error) }
}
