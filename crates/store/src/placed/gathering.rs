//! Brings every blob into one backup, as if a single member held them all.

use super::reading::{Copies, Locator, wait_for};
use crate::Result;
use crate::database::Database;
use splitmesh_placement::{BLOCK, Blob, Location, MemberId};

/// Read from the holders at once.
const BATCH_BYTES: u64 = 4 << 20;

pub struct Gathering {
    /// The one that the database says it belongs to.
    member: MemberId,
    end: u64,
    /// Each with its offset in the backup's file of bodies.
    blobs: Vec<(u64, Locator)>,
}

impl Gathering {
    /// The content that rows name directly ends at `end`.
    pub(crate) fn after(end: u64, db: &Database) -> Result<Self> {
        Ok(Self { member: db.members()?.unwrap_or_default().0, end, blobs: Vec::new() })
    }

    /// Gives the blob as the backup lists it. One that is lost stays so.
    pub(crate) fn add(&mut self, blob: Blob, copies: &Copies) -> Result<Blob> {
        let (offset, locator) = (self.end.next_multiple_of(BLOCK), Locator::of(blob.clone())?);
        if copies.sources(&locator).is_empty() {
            return Ok(Blob { copies: Vec::new(), ..blob });
        }
        self.end = offset + blob.len;
        self.blobs.push((offset, locator));
        Ok(Blob { copies: vec![Location { member: self.member, offset }], ..blob })
    }

    /// Fails if a blob's holders are away, since a backup without it would restore as if it were lost.
    pub(crate) fn read(self, copies: &Copies, mut write: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
        for batch in self.blobs.chunk_by(|(one, _), (next, _)| one / BATCH_BYTES == next / BATCH_BYTES) {
            let (offsets, locators): (Vec<_>, Vec<_>) = batch.iter().cloned().unzip();
            for (offset, sealed) in offsets.into_iter().zip(wait_for(copies.read_sealed(&locators))) {
                write(offset, &sealed?)?;
            }
        }
        Ok(())
    }
}
