//! Takes the undelivered mail out of a stopped store that will never send it.

use super::Reader;
use super::filter::Filter;
use crate::{DiskKey, Error, Result, SentRow, Stage};
use splitmesh_sharing::Envelope;
use std::io::Write;
use std::path::Path;

const PAGE: usize = 1000;

pub struct Unsent(Reader);

impl Unsent {
    pub fn open(dir: &Path, key: &DiskKey) -> Result<Self> {
        crate::database::redo::restore(dir)?;
        let reader = Reader::of_damaged(dir, key)?;
        let member = reader.db.members()?.unwrap_or_default().0;
        Ok(Self(Reader { bodies: reader.bodies.for_member(dir, member, None)?, ..reader }))
    }

    /// In the order of their acceptance.
    pub fn list(&self) -> Result<Vec<SentRow>> {
        let mut rows = Vec::new();
        for stage in [Stage::Pending, Stage::Overdue] {
            let mut filter = Filter { stage: Some(stage), ..Filter::default() };
            while let page @ [.., last] = &self.0.list_sent(filter, PAGE)?[..] {
                rows.extend_from_slice(page);
                filter.after = Some(last.order);
            }
        }
        rows.sort_by_key(|row| row.order);
        Ok(rows)
    }

    /// As its client gave it. It fails as damaged if a part has been erased.
    pub fn write_body(&self, row: &SentRow, out: &mut impl Write) -> Result<Envelope> {
        let (Reader { db, bodies, .. }, gone) = (&self.0, || Error::damaged("a part of it has been erased"));
        let (last, mut envelope) = (db.sent(row.id)?.ok_or_else(gone)?.message, Envelope::default());
        let first = last.position - last.piece.map_or(0, |piece| piece.index.into());
        for position in first..=last.position {
            let piece = db.queued(last.queue(), position..position + 1, 1)?.pop();
            let piece = piece.filter(|piece| piece.message.has_content()).ok_or_else(gone)?;
            let content = piece.read_content(bodies)?.expanded().ok_or_else(gone)?;
            out.write_all(&content.body)?;
            envelope = content.envelope;
        }
        Ok(envelope)
    }
}
