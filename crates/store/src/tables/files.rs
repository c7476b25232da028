//! Large files. An upload's pieces are documents until it is accepted, and then become its messages' bodies where they lie.

use super::documents::Place;
use super::rows::{InboxRow, OutboxRow, Record, RecordKey, SentRow, Stage};
use crate::content::bodies::Extent;
use crate::database::Database;
use crate::{Commit, Error, Reader, Result};
use splitmesh_protocol::store::{Content, Inconsistent, Progress, Staged, Upload, UploadId};
use splitmesh_sharing::Piece;

pub const UPLOAD_PREFIX: &str = "upload/";

/// Of the document that holds it.
pub fn staged_name(UploadId(id): UploadId, which: Staged) -> String {
    match which {
        Staged::Label => format!("{UPLOAD_PREFIX}{id:032x}"),
        Staged::Piece(index) => format!("{UPLOAD_PREFIX}{id:032x}/{index}"),
    }
}

impl Commit<'_> {
    fn staged_extent(&self, name: &str) -> Result<Option<Extent>> {
        let place = self.store.db.document(name)?.map(|document| document.place);
        Ok(if let Some(Place::InBodies(extent)) = place { Some(extent) } else { None })
    }

    pub(crate) fn replace_staged(&mut self, name: &str, content: Option<&Content>) -> Result<()> {
        let in_use = self.staged_extent(name)?.filter(|old| *self.sharers_of(*old) > 0);
        let extent = content.map(|content| self.write_bytes(0, content.body.clone()));
        self.put_document(name, extent.transpose()?.map(Place::InBodies))?;
        if let Some(in_use) = in_use {
            self.freed.retain(|bytes| *bytes != in_use.bytes());
        }
        Ok(())
    }

    pub(crate) fn share_staged(&mut self, name: &str) -> Result<Extent> {
        let extent = self.staged_extent(name)?.ok_or_else(|| Inconsistent("a piece of an upload is missing".into()))?;
        *self.sharers_of(extent) += 1;
        Ok(extent)
    }
}

impl Database {
    pub(crate) fn upload(&self, id: UploadId) -> Result<Option<Upload>> {
        let Some(Record::Upload(_, upload)) = self.record(RecordKey::Upload(id))? else { return Ok(None) };
        Ok(Some(upload))
    }

    /// For a file on its way, with what its other pieces show.
    pub(crate) fn view_of(&self, row: OutboxRow) -> Result<SentRow> {
        let message = row.message;
        let is_on_its_way = matches!(row.stage(), Stage::Pending | Stage::Overdue);
        let Some(last) = message.piece.filter(|piece| piece.is_last() && is_on_its_way) else { return Ok(row.into()) };
        let first = message.file_positions().start;
        let piece = |index: u16| {
            let position = first + u64::from(index);
            self.queued(message.queue(), position..position + 1, 1).map(|mut rows| rows.pop())
        };
        // They arrive in order.
        let (mut arrived, mut limit) = (0, last.index);
        while arrived < limit {
            let middle = arrived.midpoint(limit);
            match piece(middle)?.is_some_and(|row| row.message.progress == Progress::Delivered) {
                true => arrived = middle + 1,
                false => limit = middle,
            }
        }
        let mut view = SentRow { bytes_arrived: Some(u32::from(arrived) * Piece::LEN), ..row.into() };
        if view.exposure.is_none() {
            view.exposure = piece(0)?.and_then(|first| Some(first.keying?.exposure));
        }
        Ok(view)
    }
}

impl Reader {
    pub fn upload(&self, id: UploadId) -> Result<Option<Upload>> {
        self.db.upload(id)
    }

    /// It reads all records.
    pub fn upload_ids(&self) -> Result<Vec<UploadId>> {
        let mut ids = Vec::new();
        self.db.visit(|record| ids.extend(if let Record::Upload(id, _) = record { Some(id) } else { None }))?;
        Ok(ids)
    }

    /// The rows that hold a message's bytes, in order. `None` if it has been collected since `row` was read.
    pub fn pieces(&self, row: &InboxRow) -> Result<Option<Vec<InboxRow>>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let Some(last) = self.db.in_inbox(row.message.id)? else { return Ok(None) };
        let mut pieces = vec![last];
        while let Some(id) = pieces.last().and_then(|row| row.message.piece?.after) {
            let missing = || Error::from(Inconsistent(format!("a piece of message {} is missing", row.message.id)));
            pieces.push(self.db.in_inbox(id)?.ok_or_else(missing)?);
        }
        pieces.reverse();
        Ok(Some(pieces))
    }
}
