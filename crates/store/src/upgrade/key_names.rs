//! Versions before 0.5 did not record the name that a keyed send gave its recipient, so a repeat failed after a rename.

use crate::database::{self, blob, for_each};
use crate::error::unless_damaged;
use crate::history::{self, SPAN};
use crate::tables::keys::with_name;
use crate::{Result, SentRow, Store, recover};
use splitmesh_protocol::store::RetryKey;
use splitmesh_roster::Roster;
use std::path::Path;

impl Store {
    /// Ask before the store in `dir` is opened. If that cannot be told, opening it will say why.
    pub fn has_keys_without_names(dir: &Path) -> bool {
        let format = || database::format(&database::connect(dir)?);
        recover::has_database(dir).unwrap_or(false) && format().is_ok_and(|format| format < 5)
    }

    /// Gives each key its recipient's present name. No outcome depends on that part, so members need not agree on it.
    pub fn name_keys(&self, roster: &Roster) -> Result<()> {
        let (db, transaction) = (&self.db, self.db.unchecked_transaction()?);
        let mut packed: (Option<u64>, Vec<SentRow>) = Default::default();
        for_each(db, "SELECT row FROM keys ORDER BY ord", [], |columns| {
            let Ok((order, key, fingerprint)) = db.cipher.unseal::<(u64, _, _)>(blob(columns, 0)?, "") else {
                return Ok(());
            };
            if packed.0.replace(order / SPAN) != Some(order / SPAN) {
                packed.1 = unless_damaged(history::rows(db, order / SPAN))?.unwrap_or_default();
            }
            let unpacked = unless_damaged(db.sent_by_order(order))?.flatten().map(|row| row.message.id);
            let id = unpacked.or(packed.1.iter().find(|row| row.order == order).map(|row| row.id));
            let Some(office) = id.and_then(|id| roster.office(id.to)) else { return Ok(()) };
            let RetryKey { key, fingerprint } = with_name(RetryKey { key, fingerprint }, &office.name);
            db.change("UPDATE keys SET row = ? WHERE ord = ?", (db.cipher.seal(&(order, key, fingerprint)), order))
                .map(drop)
        })?;
        Ok(transaction.commit()?)
    }
}
