//! Turns a backup or a snapshot into a database and a file of bodies.

use super::stream::{Column, Entry, damaged_backup, read_entries, read_format};
use crate::content::{bodies, parity};
use crate::database::{self, Database, NewDatabase, Schema};
use crate::history::Table;
use crate::{Error, Result, upgrade};
use rusqlite::{Connection, ToSql, params_from_iter};
use splitmesh_placement::{BLOCK, Location, Table as _};
use splitmesh_protocol::Ranges;
use std::collections::BTreeMap;
use std::io::{BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Where content lies that has been written without the gaps of the file that it came from.
#[derive(Default)]
pub struct Packing {
    /// By the offset at which each run began in that file.
    runs: BTreeMap<u64, Range<u64>>,
    end: u64,
    /// Its maker passed over a bad page.
    pub lacks_history: bool,
    pub left_out: Ranges,
    /// Sealed, with the digest that it must have.
    pub colophon: Option<(Vec<u8>, blake3::Hash)>,
}

impl Packing {
    fn add(&mut self, offset: u64, len: u64) -> u64 {
        let before = self.runs.range_mut(..offset).next_back();
        if let Some((_, run)) =
            before.filter(|(start, run)| run.end == self.end && *start + run.end - run.start == offset)
        {
            (run.end, self.end) = (run.end + len, run.end + len);
        } else {
            let start = self.reserve(len);
            self.runs.insert(offset, start..self.end);
        }
        self.end - len
    }

    fn reserve(&mut self, len: u64) -> u64 {
        self.end = self.end.next_multiple_of(BLOCK) + len;
        self.end - len
    }

    /// Where those bytes now begin. If they did not all come, that is a place of their own with nothing in it.
    fn place(&mut self, bytes: Range<u64>) -> u64 {
        let (len, run) = (bytes.end - bytes.start, self.runs.range(..=bytes.start).next_back());
        let moved = run.map(|(start, run)| (run.start + (bytes.start - start), run.end));
        moved.filter(|(start, end)| start + len <= *end).map_or_else(|| self.reserve(len), |(start, _)| start)
    }

    /// Has the rows name their content where it now lies.
    pub fn correct_rows(&mut self, db: &Database) -> Result<()> {
        db.move_ciphertexts(|_, ciphertext| Ok(ciphertext.body.moved_to(self.place(ciphertext.bytes()))))
    }

    /// The same for a member's backup, whose catalog lists one copy of each blob.
    pub fn correct_catalog(&mut self, mut db: &Database) -> Result<()> {
        let mut from = 0;
        while let Some(mut blob) = db.blobs(from, 1)?.pop() {
            for Location { offset, .. } in &mut blob.copies {
                *offset = self.place(*offset..*offset + blob.len);
            }
            db.put(&blob)?;
            from = blob.address + 1;
        }
        Ok(())
    }
}

pub fn unpack(backup: impl Read, dir: &Path) -> Result<(NewDatabase, Connection, Packing)> {
    unpack_with("INSERT", backup, dir)
}

/// For rows that were read past the checksums, of which two can claim one place. A repair accounts for each that it lacks.
pub fn unpack_salvaged(rows: impl Read, dir: &Path) -> Result<(NewDatabase, Connection, Packing)> {
    unpack_with("INSERT OR IGNORE", rows, dir)
}

fn unpack_with(insert: &str, backup: impl Read, dir: &Path) -> Result<(NewDatabase, Connection, Packing)> {
    let mut backup = BufReader::new(backup);
    let format = read_format(&mut backup)?;
    let schema: Schema = upgrade::released_schema(format).unwrap_or(database::SCHEMA);
    let (new, db) = NewDatabase::begin(dir, &schema)?;
    let (bodies, mut packing) = (database::open_private(&dir.join(bodies::FILE))?, Packing::default());
    let insertions = schema.tables.iter().map(|table| insertion(&db, table, insert)).collect::<Result<Vec<_>>>()?;
    let deletion = |table: usize| Some(format!("DELETE {}", Table::named(schema.tables.get(table)?)?.where_key("=")));
    read_entries(backup, format, |entry, digest| match entry {
        Entry::End(_) => Ok(bodies.sync_all()?),
        _ if packing.colophon.is_some() => Err(damaged_backup()),
        Entry::Row { table, columns } => change(&db, insertions.get(table), columns.iter().map(Column::value)),
        Entry::Deleted { table, key } => change(&db, deletion(table).as_ref(), key),
        // Its upgrade packs it.
        Entry::Content { offset, bytes } if format < upgrade::FIRST_ENCRYPTED => {
            Ok(bodies.write_all_at(bytes, offset)?)
        }
        Entry::Content { offset, .. } | Entry::StrippedContent { offset, .. }
            if bodies::is_placed(&(offset..offset)) =>
        {
            Err(damaged_backup())
        }
        Entry::Content { offset, bytes } => Ok(bodies.write_all_at(bytes, packing.add(offset, bytes.len() as u64))?),
        Entry::StrippedContent { offset, bytes } => {
            let bytes = parity::unstrip(bytes);
            Ok(bodies.write_all_at(&bytes, packing.add(offset, bytes.len() as u64))?)
        }
        Entry::Lacks(lacks) => {
            packing.lacks_history = lacks.history > 0;
            Ok(())
        }
        Entry::LeftOut(spans) => {
            packing.left_out = spans;
            Ok(())
        }
        Entry::Colophon(sealed) => {
            packing.colophon = Some((sealed.to_vec(), digest.finalize()));
            Ok(())
        }
    })?;
    Ok((new, db, packing))
}

/// Only what is in the backup can make such a change break a rule of the schema.
fn change(db: &Connection, sql: Option<&String>, values: impl IntoIterator<Item = impl ToSql>) -> Result<()> {
    let changed =
        db.prepare_cached(sql.ok_or_else(damaged_backup)?).and_then(|mut it| it.execute(params_from_iter(values)));
    match changed.map_err(Error::from) {
        Err(Error::Inconsistent(_)) => Err(damaged_backup()),
        changed => changed.map(drop),
    }
}

fn insertion(db: &Connection, table: &str, insert: &str) -> Result<String> {
    let width = db.prepare(&format!("SELECT * FROM {table}"))?.column_count();
    let verb = if Table::named(table).is_some() { "REPLACE" } else { insert };
    Ok(format!("{verb} INTO {table} VALUES ({})", vec!["?"; width].join(", ")))
}
