//! Takes the last commit out of a stopped store's WAL. The redo log has it until the start that follows voids it there,
//! so a start that is cut off meets it again.

use super::pages::FRAME_HEADER_BYTES;
use super::parity::{self, WITNESS_PAGE};
use super::wal::{self, Wal};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

pub struct LastCommit {
    wal: Arc<File>,
    first_frame: u64,
}

impl LastCommit {
    /// `None` once the parity has taken it in, since a checkpoint may have copied some of it.
    pub fn if_undoable(dir: &Path) -> io::Result<Option<Self>> {
        let wal = Wal::read(dir, |_, _, _| true)?;
        let frames = wal.committed();
        // SQLite's commits that lack the totals only void failed ones.
        let Some(totals) = frames.iter().rposition(|frame| frame.number == WITNESS_PAGE) else { return Ok(None) };
        let first_frame = frames[..totals].iter().rposition(|frame| frame.pages != 0).map_or(0, |at| at as u64 + 1);
        Ok((parity::frames_taken_in(dir, wal.salt()) <= first_frame).then_some(Self { wal: wal.file, first_frame }))
    }

    /// Nothing may have the database open.
    pub fn undo(self) -> io::Result<()> {
        wal::overlay(&self.wal, wal::offset_of(self.first_frame), &[0; FRAME_HEADER_BYTES]).map(drop)
    }
}
