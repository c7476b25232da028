//! A key that is lost with its entry in the index could be any key. What is left of the index shows which it cannot be.

use super::sound_pages::SoundPages;
use super::write_off::rewrite;
use crate::Result;
use crate::database::Database;
use crate::tables::keys;
use crate::tables::rows::{Record, RecordKey, Totals};
use std::collections::BTreeSet;

pub fn narrow(sound: &SoundPages, copy: &Database, totals: &mut Totals, has_all_records: bool) -> Result<()> {
    let has_lost_before = copy.record(RecordKey::HasLostKeys)?.is_some();
    if !has_lost_before && copy.prepare("SELECT 1 FROM keys WHERE length(row) = 0")?.exists([])? {
        rewrite(copy, &Record::HasLostKeys)?;
        totals.records += 1;
    }
    let mut unfiled: BTreeSet<u64> =
        copy.numbers("SELECT ord FROM keys WHERE prefix IS NULL AND length(row) = 0", [])?;
    if unfiled.is_empty() {
        return Ok(());
    }
    let mut filed = Vec::new();
    let [lowest, highest] = ["ASC", "DESC"].map(|direction| {
        let mut reached = None;
        sound.visit_key_index(direction, |order, prefix| {
            reached = prefix.or(reached);
            filed.extend(unfiled.take(&order).zip(prefix));
        });
        reached
    });
    filed
        .into_iter()
        .try_for_each(|entry| copy.change("UPDATE keys SET prefix = ?2 WHERE ord = ?1", entry).map(drop))?;
    // The index begins with the keys that were lost before, which may have stood for any.
    if lowest.is_none() && (highest.is_none() || has_lost_before || !has_all_records) {
        return Ok(());
    }
    let prefixes = lowest.unwrap_or(i32::MIN)..=highest.unwrap_or(i32::MAX);
    unfiled.into_iter().try_for_each(|order| keys::bury_among(copy, order, &prefixes))
}
