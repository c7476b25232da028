//! As a plain office's store opens, writes again the content that has no parity, and that which a member's catalog lists.
//!
//! Each commit frees what the next writes over, so it needs little room, and a crash leaves a store that goes on with it.
//! Nothing reads yet, so no reader can take moved content for damaged.

use super::bad_sectors::insist;
use super::bodies::{BodyFile, Extent, StoredContent, blocks, is_placed, space};
use crate::database::Database;
use crate::error::unless_damaged;
use crate::tables::documents::{Document, Place};
use crate::tables::rows::{Filed, InboxRow, OutboxRow};
use crate::{Commit, Result, Store};
use splitmesh_placement::{Claims, MemberId, Named, Table};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Content, PARITY_BYTES, Tables};
use std::collections::BTreeMap;

const ROWS_IN_COMMIT: usize = 512;
/// A commit ends early once it has written this much, or sooner if the disk is nearly full.
const BYTES_IN_COMMIT: u64 = 4 << 20;

/// Says whether it has changed the row.
type RenewRow<T> = fn(&mut Renewal, &mut Commit, &mut T) -> Result<bool>;

struct Renewal {
    source: BodyFile,
    member: MemberId,
    named: Named,
    /// By their old offsets.
    shared_bodies: BTreeMap<u64, Extent>,
}

impl Database {
    /// The blocks of this store's own file that its catalog lists.
    pub(crate) fn own_copies(&self) -> Result<Claims> {
        let (member, mut claims) = (self.members()?.unwrap_or_default().0, Claims::default());
        self.visit_blobs(|blob| {
            blob.offset_at(member).into_iter().for_each(|at| claims.add(blocks(at..at + blob.len)));
            Ok(())
        })?;
        Ok(claims)
    }
}

impl Commit<'_> {
    /// Parity doubles a short message. So that it stops no mail, it leaves as much room as all of it would take.
    fn can_spare_room(&mut self, bytes: u64) -> Result<bool> {
        let (header, to_key) = (self.totals.header, self.usage().to_key());
        let all_parity = PARITY_BYTES * (2 * header.outbox_messages + header.inbox_messages + self.totals.documents);
        let room = self.store.file.disk(self.totals.space + space(&self.written))?.inbox_room();
        Ok(room >= bytes + self.room_for_keys(to_key) + all_parity && self.lacks_room(bytes)?.is_none())
    }
}

impl Store {
    /// It fails only if some of the catalog is left. Content that only lacks parity can wait for the next start.
    pub(crate) fn renew_content(&mut self, named: Named) -> Result<()> {
        // The start after a crash must still find that the store has been moved.
        let file = std::mem::replace(&mut self.totals.file, self.db.totals()?.file);
        let renewed = self.renew_tables(named);
        self.totals.file = file;
        match renewed {
            Err(error) if !self.db.has_blobs()? => tracing::warn!(%error, "cannot give older mail its parity yet"),
            renewed => renewed?,
        }
        Ok(())
    }

    fn renew_tables(&mut self, named: Named) -> Result<()> {
        let member = self.db.members()?.unwrap_or_default().0;
        let source = BodyFile::open(&self.dir, self.db.cipher.clone())?.for_member(&self.dir, member, None)?;
        let mut renewal = Renewal { source, member, named, shared_bodies: BTreeMap::new() };
        renewal.renew_table(self, "AND queue IS NOT NULL", Renewal::renew_outgoing)?;
        renewal.renew_table(self, "", |renewal, commit, row: &mut InboxRow| {
            renewal.renew_content(commit, row.message.id, &mut row.content)
        })?;
        renewal.renew_table(self, "", |renewal, commit, document: &mut Document| match &mut document.place {
            Place::InBodies(extent) => renewal.renew_bytes(commit, extent),
            Place::InRow(_) => Ok(false),
        })
    }
}

impl Renewal {
    fn renew_table<T: Filed>(&mut self, store: &mut Store, condition: &str, renew: RenewRow<T>) -> Result<()> {
        let read = format!("SELECT rowid, row FROM {} WHERE rowid >= ? {condition} ORDER BY rowid LIMIT ?", T::TABLE);
        let (write, mut from) = (format!("UPDATE {} SET row = ? WHERE rowid = ?", T::TABLE), Some(i64::MIN));
        while let Some(first) = from.take() {
            let page: rusqlite::Result<Vec<(i64, Vec<u8>)>> =
                store.db.prepare_cached(&read)?.query_map((first, ROWS_IN_COMMIT), |row| row.try_into())?.collect();
            let most_bytes = BYTES_IN_COMMIT.min(store.disk()?.free / 8).max(1);
            let mut commit = store.begin()?;
            for (key, sealed) in page? {
                from = key.max(first).checked_add(1);
                let mut row = commit.store.db.cipher.unseal(&sealed, T::WHAT)?;
                if renew(self, &mut commit, &mut row)? {
                    commit.execute(&write, (commit.store.db.cipher.seal(&row), key))?;
                }
                if space(&commit.written) >= most_bytes {
                    break;
                }
            }
            self.free_copies(&mut commit)?;
            commit.finish()?;
            if store.is_checkpoint_due() {
                store.checkpoint()?;
            }
            if store.disk()?.is_short_outside_bodies() {
                store.bodies().map_or(Ok(()), |bodies| bodies.give_all_back())?;
            }
        }
        Ok(())
    }

    fn renew_outgoing(&mut self, commit: &mut Commit, row: &mut OutboxRow) -> Result<bool> {
        if !row.lacks_parity() {
            return Ok(false);
        }
        let mut has_changed = self.renew_content(commit, row.message.id, &mut row.content)?;
        if let Some(key) = row.keying.as_mut().and_then(|keying| keying.key.as_mut()) {
            has_changed |= self.renew_bytes(commit, key)?;
        }
        let Some(old) = row.shared_body else { return Ok(has_changed) };
        let known = self.shared_bodies.get(&old.bytes().start).copied();
        let Some(new) = known.map_or_else(|| self.copy_bytes(commit, old), |new| Ok(Some(new)))? else {
            return Ok(has_changed);
        };
        self.shared_bodies.insert(old.bytes().start, new);
        commit.unshare_body(old);
        *commit.sharers_of(new) += 1;
        row.shared_body = Some(new);
        Ok(true)
    }

    fn renew_content(&self, commit: &mut Commit, id: MessageId, stored: &mut StoredContent) -> Result<bool> {
        let Some(read) = self.read(commit, stored.body(), || self.source.read_content(id, *stored))? else {
            return Ok(false);
        };
        let nothing = Content { envelope: Default::default(), body: Default::default() };
        let new = commit.write_content(0, read.as_ref().unwrap_or(&nothing))?;
        commit.freed.push(stored.bytes());
        *stored = if read.is_some() { new } else { new.spoilt() };
        Ok(true)
    }

    fn renew_bytes(&self, commit: &mut Commit, extent: &mut Extent) -> Result<bool> {
        let new = self.copy_bytes(commit, *extent)?;
        commit.freed.extend(new.map(|new| std::mem::replace(extent, new).bytes()));
        Ok(new.is_some())
    }

    fn copy_bytes(&self, commit: &mut Commit, old: Extent) -> Result<Option<Extent>> {
        let Some(read) = self.read(commit, old, || self.source.read(old, format_args!("a key or a body")))? else {
            return Ok(None);
        };
        let is_sound = read.is_some();
        let new = commit.write_bytes(0, read.unwrap_or_default().into())?;
        Ok(Some(if is_sound { new } else { new.spoilt() }))
    }

    /// `None` if it stays where it is. What the catalog lists cannot stay, and is `Some(None)` if it is damaged.
    fn read<T>(&self, commit: &mut Commit, old: Extent, read: impl Fn() -> Result<T>) -> Result<Option<Option<T>>> {
        if old.is_placed() {
            // The office cannot start without this, so it may take the room that is kept for the database.
            let room = 2 * u64::from(old.len) + BYTES_IN_COMMIT;
            commit.store.bodies().into_iter().for_each(|bodies| bodies.let_grow_by(room));
            return unless_damaged(insist(&self.source.file, read)).map(Some);
        }
        let stays = old.has_parity || !commit.can_spare_room(old.len.into())?;
        Ok(if stays { None } else { read().ok().map(Some) })
    }

    /// Takes what the commit frees out of the catalog, and frees this store's copies in its place.
    fn free_copies(&mut self, commit: &mut Commit) -> Result<()> {
        for placed in Vec::from_iter(commit.freed.extract_if(.., |bytes| is_placed(bytes))) {
            let Some(blob) = Table::take(&mut &commit.store.db, placed.start)? else { continue };
            let Some(copy) = blob.offset_at(self.member).map(|at| blocks(at..at + blob.len)) else { continue };
            self.named.listed.remove(copy.clone());
            for unlisted in self.named.listed.unclaimed(&copy) {
                commit.freed.extend(self.named.unadopted.gaps(&unlisted));
            }
        }
        Ok(())
    }
}
