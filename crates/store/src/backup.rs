//! A backup is one stream: the history, the other rows of a single snapshot, the content that they name, and a
//! digest, which is also sealed under the store's key.
//! Rows and content stay encrypted as they are. Taking one needs no free disk and holds up no commit.
//!
//! `stream` is the format. `history` and `outlet` help to write it, and `unpacking` and `restore` read it. `probing`,
//! `salvage` and `tombstones` get past damage.

mod history;
mod outlet;
mod probing;
pub mod restore;
mod salvage;
mod stream;
mod tombstones;
mod unpacking;

pub use salvage::Loss;
pub use stream::Lacks;
pub use unpacking::{unpack, unpack_salvaged};

use crate::cipher::{Cipher, DiskKey};
use crate::content::bodies;
use crate::database::{self, Database};
use crate::error::unless_damaged;
use crate::history::{Table, Watchers};
use crate::placed::{Copies, Gathering, Peers, Sealer};
use crate::recover::read_live_rows;
use crate::tables::rows::{Record, RecordKey};
use crate::{Pins, Result, upgrade};
use history::HistoryCopy;
use outlet::Outlet;
use salvage::Salvage;
use splitmesh_placement::MemberId;
use splitmesh_protocol::Ranges;
use std::collections::BTreeSet;
use std::fs;
use std::io::{BufReader, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use stream::{Column, Entry, EntryWriter, HAS_COLOPHON, read_entries, read_format};

const FIRST_WITH_COLOPHON: u32 = 7;

/// Takes backups of a running store, from any thread.
#[derive(Clone)]
pub struct Backups {
    pub(crate) dir: PathBuf,
    key: DiskKey,
    cipher: Arc<Cipher>,
    pins: Pins,
    watchers: Watchers,
    /// For a member.
    peers: Option<(MemberId, Arc<dyn Peers>)>,
}

impl Backups {
    pub(crate) fn new(dir: PathBuf, key: DiskKey, cipher: Arc<Cipher>, pins: Pins, watchers: Watchers) -> Self {
        Self { dir, key, cipher, pins, watchers, peers: None }
    }

    /// From here on its readers and backups have all that the members hold.
    pub fn for_member(self, member: MemberId, peers: Arc<dyn Peers>) -> Self {
        Self { peers: Some((member, peers)), ..self }
    }

    /// Goes over to the store that `fresh` backs up.
    pub fn replace_with(&mut self, fresh: Self) {
        *self = Self { peers: self.peers.take(), ..fresh };
    }

    /// Opens its snapshots, and those of the other members.
    pub fn key(&self) -> &DiskKey {
        &self.key
    }

    pub fn sealer(&self) -> Sealer {
        Sealer(self.cipher.clone())
    }

    /// Whether only a holder of the office's key can have made it. Formats 1 and 2 were not encrypted.
    pub fn is_authentic(mut backup: impl Read) -> Result<bool> {
        Ok(read_format(&mut backup)? >= 3)
    }

    /// Whether a restore would refuse it with rows left out, or taken from another backup.
    pub fn shows_alterations(mut backup: impl Read) -> Result<bool> {
        Ok(read_format(&mut backup)? >= FIRST_WITH_COLOPHON)
    }

    pub fn reader(&self, history_limit: u64) -> Result<super::Reader> {
        let reader = super::Reader::open(&self.dir, self.cipher.clone(), history_limit)?;
        let Some((member, peers)) = self.peers.clone() else { return Ok(reader) };
        reader.for_member(member, peers)
    }

    /// A member gathers the content from all, and its backup is that of a member which holds everything.
    pub fn write(&self, out: impl Write) -> Result<()> {
        let reader = self.reader(0)?;
        reader.db.fail_if_lacking(0..=u64::MAX)?;
        self.write_with(out, reader.copies(), Loss::UnreadableHistory, Ranges::default(), true)
    }

    /// For another member. It leaves the catalog as it is, and what that lists with its holders. It fails at a bad
    /// page, except in the history, of which the taker [may have its own](crate::Snapshot::mend_history_from).
    /// It leaves out the old history, which the taker [fetches later](crate::Store::take_history).
    pub fn write_snapshot(&self, out: impl Write) -> Result<()> {
        let db = Database::open(&self.dir, self.cipher.clone())?;
        let left_out = unless_damaged(db.old_spans())?.map_or_else(|| db.lacking(), Ok)?;
        self.write_with(out, None, Loss::Blocks, left_out, false)
    }

    /// Only a backup has a colophon.
    fn write_with(
        &self,
        out: impl Write,
        gather_from: Option<&Copies>,
        loss: Loss,
        left_out: Ranges,
        has_colophon: bool,
    ) -> Result<()> {
        let db = Database::open(&self.dir, self.cipher.clone())?;
        let (mut stream, salvage) =
            (EntryWriter::new(Outlet::new(out), database::FORMAT), &mut Salvage::new(loss, true));
        if !left_out.is_empty() {
            stream.add(&Entry::LeftOut(left_out.clone()));
        }
        let mut history =
            HistoryCopy { db: &db, left_out, watcher: self.watchers.watch(), stream: &mut stream, salvage };
        history.send_ahead()?;
        // Pinned before the snapshot begins, so all that the snapshot names stays where it is.
        let peers_pin = gather_from.and(self.peers.as_ref()).map(|(_, peers)| peers.pin()).transpose()?;
        let pin = self.pins.take();
        history.begin_and_catch_up()?;
        drop(history);
        pin.snapshot_has_begun();
        peers_pin.iter().for_each(|snapshot_has_begun| snapshot_has_begun());
        let file = fs::File::open(self.dir.join(bodies::FILE))?;
        stream.out.run_ahead(&self.dir, &file);
        read_live_rows(&db, &db.totals()?, drop)?;
        let (mut ciphertexts, mut lacks) = (Vec::new(), Lacks::default());
        db.visit_ciphertexts(|_, ciphertext| ciphertexts.push(ciphertext))?;
        let mut gathering =
            Gathering::after(ciphertexts.iter().map(|ciphertext| ciphertext.bytes().end).max().unwrap_or(0), &db)?;
        for (table, name) in database::SCHEMA.tables.iter().enumerate().filter(|(_, name)| Table::named(name).is_none())
        {
            match gather_from.filter(|_| *name == "copies") {
                Some(copies) => db.visit_blobs(|blob| {
                    let blob = gathering.add(blob, copies)?;
                    lacks.content += u64::from(blob.copies.is_empty());
                    let (address, row) = (blob.address as i64, db.cipher.seal(&blob));
                    Ok(stream.send_entry(&Entry::Row {
                        table,
                        columns: vec![Column::Integer(address), Column::Blob(&row)],
                    })?)
                })?,
                None if *name == "totals" && has_colophon => {
                    let row = db.cipher.seal(&(db.totals()?, HAS_COLOPHON));
                    stream.send_entry(&Entry::Row { table, columns: vec![Column::Blob(&row)] })?
                }
                None if *name == "records" && has_colophon => send_records_without_keys(&db, table, &mut stream)?,
                None => send_table(&db, (table, name), &mut stream, salvage)?,
            }
        }
        drop(db);
        stream.out.catch_up()?;

        // What is damaged goes as it is, and fails its checksum after a restore as it does now.
        let mut damaged = BTreeSet::new();
        for ciphertext in ciphertexts {
            let (start, (sealed, opened)) = (ciphertext.bytes().start, ciphertext.read(&file, &self.cipher));
            damaged.extend(opened.is_none().then_some(start));
            stream.send_content(start, &sealed)?;
        }
        if let Some(copies) = gather_from {
            gathering.read(copies, |start, sealed| Ok(stream.send_content(start, sealed)?))?;
        }
        lacks.history = salvage.lost;
        lacks.content += damaged.len() as u64;
        if !damaged.is_empty() {
            self.name_in_log(&damaged)?;
        }
        Ok(stream.finish(lacks, has_colophon.then_some(&*self.cipher))?)
    }

    /// The stream must not name them, since that part of it is not encrypted.
    fn name_in_log(&self, offsets: &BTreeSet<u64>) -> Result<()> {
        Database::open(&self.dir, self.cipher.clone())?.visit_ciphertexts(|subject, ciphertext| {
            if offsets.contains(&ciphertext.bytes().start) {
                tracing::warn!("{subject} is damaged or cannot be read, so the copy that is being made lacks it");
            }
        })
    }
}

/// For a repair: only the rows, in the format that they have, and read past the checksums of pages.
pub(crate) fn write_rows(unchecked: &Database, out: impl Write, loss: Loss) -> Result<()> {
    let format = database::format(unchecked)?;
    let (mut stream, salvage) = (EntryWriter::new(out, format), &mut Salvage::new(loss, false));
    let (left_out, watcher) = (Ranges::default(), Watchers::default().watch());
    HistoryCopy { db: unchecked, left_out, watcher, stream: &mut stream, salvage }.send_ahead()?;
    for (table, name) in upgrade::released_schema(format).unwrap_or(database::SCHEMA).tables.iter().enumerate() {
        // Format 3 lacks one.
        if Table::named(name).is_none() && unchecked.table_exists(None, *name)? {
            send_table(unchecked, (table, name), &mut stream, salvage)?;
        }
    }
    Ok(stream.finish(Lacks::default(), None)?)
}

/// A backup outlives the erasing of sealing keys, and a restored store opens no mail that was sealed to them.
fn send_records_without_keys(db: &Database, table: usize, stream: &mut EntryWriter<impl Write>) -> Result<()> {
    let of_keys = db.cipher.record_column(&RecordKey::SealingKeys);
    let none = db.cipher.seal(&Record::SealingKeys(Default::default()));
    database::for_each(db, "SELECT * FROM records", [], |row| {
        if row.get::<_, i64>(0)? == of_keys {
            stream.add(&Entry::Row { table, columns: vec![Column::Integer(of_keys), Column::Blob(&none)] });
        } else {
            stream.add_row(table, row)?;
        }
        Ok(stream.send()?)
    })
}

fn send_table(
    db: &Database,
    (table, name): (usize, &str),
    stream: &mut EntryWriter<impl Write>,
    salvage: &mut Salvage,
) -> Result<()> {
    match name {
        "runs" | "forgotten_early" => {
            let sent = stream.send_table(db, table, name, |_| Ok(()));
            salvage.unless_bad(sent)?.map_or_else(|| salvage.pass_over(name), Ok)
        }
        "sent" | "ledgers" | "inbox" | "documents" | "records" if salvage.allowed == Loss::Mail => {
            let (sql, mut from) = (format!("SELECT * FROM {name} WHERE rowid >= ? ORDER BY rowid"), Some(i64::MIN));
            while let Some(mut next) = from {
                let sent = database::for_each(db, &sql, [next], |row| {
                    next = next.max(row.get::<_, i64>(0)?.saturating_add(1));
                    stream.add_row(table, row).and_then(|()| Ok(stream.send()?))
                });
                // Only these have row ids below zero.
                let left = if matches!(name, "documents" | "records") { next } else { next.max(0) }..i64::MAX;
                from = salvage
                    .unless_bad(sent)?
                    .map_or_else(|| probing::next_readable(db, name, left, salvage), |()| Ok(None))?;
            }
            Ok(())
        }
        // A plain office's is empty, and a repair fails if its copy lacks a blob that a row names.
        "copies" if !salvage.trusts_pages => {
            salvage.unless_bad(stream.send_table(db, table, name, |_| Ok(()))).map(drop)
        }
        // A start checks the rows of the others.
        "sent" | "ledgers" => stream.send_table(db, table, name, |row| salvage.check_row(db, name, row)),
        _ => stream.send_table(db, table, name, |_| Ok(())),
    }
}

/// Checks that a backup is whole and undamaged, and gives what its maker could not read.
pub fn verify_backup(backup: impl Read) -> Result<Lacks> {
    let (mut backup, mut lacks) = (BufReader::new(backup), Lacks::default());
    let format = read_format(&mut backup)?;
    read_entries(backup, format, |entry, _| {
        if let Entry::Lacks(found) = entry {
            lacks = found;
        }
        Ok(())
    })?;
    Ok(lacks)
}
