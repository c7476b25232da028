//! Gets past a bad page of a table, which no scan does.

use super::salvage::Salvage;
use crate::Result;
use crate::database::Database;
use std::iter::successors;
use std::ops::Range;

/// The first row id that can be read again, among those that are `left`, of which the first cannot. It probes at growing
/// distances from both ends, and then halves its way back from the first probe that succeeds.
pub fn next_readable(db: &Database, table: &str, left: Range<i64>, salvage: &Salvage) -> Result<Option<i64>> {
    let sql = format!("SELECT row FROM {table} WHERE rowid >= ? ORDER BY rowid LIMIT 1");
    let can_read = |number| {
        let read = db.prepare_cached(&sql).and_then(|mut probe| probe.exists([number]));
        salvage.unless_bad(read.map_err(Into::into)).map(|read| read.is_some())
    };
    let distances = successors(Some(1i64), |far| far.checked_add(1 + far / 8));
    let probes = distances.flat_map(|far| [left.start.checked_add(far), left.end.checked_sub(far)]);
    let mut probes = Vec::from_iter(probes.flatten().filter(|probe| left.start < *probe && *probe < left.end));
    probes.sort_unstable();
    let mut bad = left.start;
    for mut good in probes {
        if !can_read(good)? {
            bad = good;
            continue;
        }
        while bad + 1 < good {
            let middle = bad.midpoint(good);
            *(if can_read(middle)? { &mut good } else { &mut bad }) = middle;
        }
        return Ok(Some(good));
    }
    Ok(None)
}
