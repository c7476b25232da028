//! Finds the rows that SQLite cannot reach, since a page above them is bad. Every sound leaf that is not free is in use,
//! and each row's seal and columns say which table it is of, so no tree need be followed.

use crate::Result;
use crate::database::pages::{PAGE_BYTES, Page, TRAILER_BYTES, is_sound};
use crate::database::parity::Image;
use crate::database::{self, Database};
use crate::error::is_bad_sector;
use crate::history::Block;
use crate::tables::documents::Document;
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record};
use rusqlite::params_from_iter;
use rusqlite::types::Value;
use splitmesh_flow::Ledger;
use std::collections::BTreeSet;
use std::io::ErrorKind;

/// These are from SQLite's file format.
const USABLE: usize = PAGE_BYTES - TRAILER_BYTES;
const MOST_ON_LEAF: usize = USABLE - 35;
const LEAST_ON_LEAF: usize = (USABLE - 12) * 32 / 255 - 23;
pub const TABLE_LEAF: u8 = 13;
const FREE_LIST_AT: usize = 32;

/// Whether a sealed row with these other columns is the table's.
type Fits = fn(&Database, &[Value], &[u8]) -> bool;

/// A ledger comes last, as its form says least.
const TABLES: [(&str, Fits); 7] = [
    ("keys", |db, columns, row| {
        crate::tables::keys::columns_of(db, row).is_some_and(|own| own.map(Value::from) == columns)
    }),
    ("history", |db, columns, row| {
        let is_its = |block: Block| is_numbered(columns, block.span) && block.rows().is_some();
        db.cipher.unseal(row, "").is_ok_and(is_its)
    }),
    (OutboxRow::TABLE, is_filed::<OutboxRow>),
    (InboxRow::TABLE, is_filed::<InboxRow>),
    (Record::TABLE, is_filed::<Record>),
    (Document::TABLE, is_filed::<Document>),
    ("ledgers", |db, columns, row| {
        db.cipher.unseal(row, "").is_ok_and(|(number, _): (u64, Ledger)| is_numbered(columns, number))
    }),
];

fn is_numbered(columns: &[Value], number: u64) -> bool {
    matches!(columns, &[Value::Integer(first), _] if first as u64 == number)
}

fn is_filed<T: Filed>(db: &Database, columns: &[Value], row: &[u8]) -> bool {
    db.cipher.unseal(row, "").is_ok_and(|row: T| row.columns(&db.cipher) == columns)
}

/// Adds them to the copy, in place of any tombstones. Without the whole list of free pages it adds none, since a free
/// leaf has rows that are gone.
pub fn add_unreached_rows(old: &Database, mut image: Image, copy: &Database) -> Result<()> {
    image.go_to_start()?;
    image.advance(old.log_frames()?)?;
    let key = database::checksum_key(old)?;
    let sound = |number| {
        let mut page = [0; _];
        match image.read(number, image.logged(number), &mut page) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof || is_bad_sector(&error) => Ok(None),
            read => Ok(read.map(|()| is_sound(key, number, &page).then_some(page))?),
        }
    };
    for_each_leaf_row(image.numbers(), sound, |values| add_if_lacking(copy, values))
}

/// Visits the rows on those of these pages that are leaves in use. `sound` gives a page, unless it is bad.
pub fn for_each_leaf_row(
    numbers: impl Iterator<Item = u32>,
    sound: impl Fn(u32) -> Result<Option<Page>>,
    mut visit: impl FnMut(&[Value]) -> Result<()>,
) -> Result<()> {
    let pages = Pages(&sound);
    let Some(free) = pages.free()? else { return Ok(()) };
    for number in numbers.filter(|number| !free.contains(number)) {
        let Some(leaf) = pages.sound(number)?.filter(|page| page[0] == TABLE_LEAF) else { continue };
        for pointer in leaf[8..].chunks(2).take(big_endian(&leaf[3..5]) as usize) {
            let Some((id, record)) = pages.cell(leaf.get(big_endian(pointer) as usize..).unwrap_or_default())? else {
                continue;
            };
            values(id, &record).map_or(Ok(()), |values| visit(&values))?;
        }
    }
    Ok(())
}

fn add_if_lacking(copy: &Database, values: &[Value]) -> Result<()> {
    let Some((Value::Blob(row), columns @ [id, ..])) = values.split_last() else { return Ok(()) };
    for (table, _) in TABLES {
        if copy.prepare_cached(&format!("SELECT 1 FROM {table} WHERE rowid = ? AND row = ?"))?.exists((id, row))? {
            return Ok(());
        }
    }
    let Some((table, _)) = TABLES.iter().find(|(_, fits)| fits(copy, columns, row)) else { return Ok(()) };
    let sql = format!("REPLACE INTO {table} VALUES ({})", vec!["?"; values.len()].join(", "));
    copy.change(&sql, params_from_iter(values)).map(drop)
}

struct Pages<'a>(&'a dyn Fn(u32) -> Result<Option<Page>>);

impl Pages<'_> {
    fn sound(&self, number: u32) -> Result<Option<Page>> {
        self.0(number)
    }

    fn free(&self) -> Result<Option<BTreeSet<u32>>> {
        let Some(first) = self.sound(1)? else { return Ok(None) };
        let (mut next, mut free) = (big_endian(&first[FREE_LIST_AT..][..4]) as u32, BTreeSet::new());
        while next != 0 {
            let Some(trunk) = self.sound(next)?.filter(|_| free.insert(next)) else { return Ok(None) };
            free.extend(trunk[8..].chunks(4).take(big_endian(&trunk[4..8]) as usize).map(|it| big_endian(it) as u32));
            next = big_endian(&trunk[..4]) as u32;
        }
        Ok(Some(free))
    }

    /// Its row id and its record, of which a long one goes on in a chain of pages.
    fn cell(&self, mut cell: &[u8]) -> Result<Option<(i64, Vec<u8>)>> {
        let (Some(len), Some(id)) = (varint(&mut cell), varint(&mut cell)) else { return Ok(None) };
        let (len, mut seen) = (len as usize, BTreeSet::new());
        if len <= MOST_ON_LEAF {
            return Ok(cell.get(..len).map(|record| (id as i64, record.to_vec())));
        }
        let here = Some(LEAST_ON_LEAF + (len - LEAST_ON_LEAF) % (USABLE - 4)).filter(|&it| it <= MOST_ON_LEAF);
        let here = here.unwrap_or(LEAST_ON_LEAF);
        let Some(mut next) = cell.get(here..here + 4).map(big_endian) else { return Ok(None) };
        let mut record = cell[..here].to_vec();
        while record.len() < len {
            let Some(page) = self.sound(next as u32)?.filter(|_| seen.insert(next)) else { return Ok(None) };
            record.extend(page[4..USABLE].iter().take(len - record.len()));
            next = big_endian(&page[..4]);
        }
        Ok(Some((id as i64, record)))
    }
}

/// `None` for one with a kind of value that no row has. The first column is the row id.
fn values(id: i64, record: &[u8]) -> Option<Vec<Value>> {
    let (mut kinds, mut rest) = record.split_at_checked(varint(&mut &*record)? as usize)?;
    let mut values = Vec::new();
    varint(&mut kinds)?;
    while !kinds.is_empty() {
        values.push(match varint(&mut kinds)? as usize {
            0 if values.is_empty() => Value::Integer(id),
            0 => Value::Null,
            kind @ 1..=6 => {
                let bytes = rest.split_off(..[1, 2, 3, 4, 6, 8][kind - 1])?;
                let unused_bits = 64 - 8 * bytes.len();
                Value::Integer((big_endian(bytes) << unused_bits) as i64 >> unused_bits)
            }
            kind @ 8..=9 => Value::Integer(kind as i64 - 8),
            kind @ 12.. if kind.is_multiple_of(2) => Value::Blob(rest.split_off(..(kind - 12) / 2)?.to_vec()),
            _ => return None,
        });
    }
    Some(values)
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}
