//! Takes the last commit out of a stopped store's WAL. The redo log has it until the start that follows voids it there,
//! so a start that is cut off meets it again.

use super::pages::FRAME_HEADER_BYTES;
use super::parity::{self, WITNESS_PAGE};
use super::wal::{self, Wal};
use std::io;
use std::path::Path;

/// It leaves a commit that the parity has taken in, since a checkpoint may have copied some of that.
pub fn undo_last_commit(dir: &Path) -> io::Result<()> {
    let wal = Wal::read(dir, |_, _, _| true)?;
    let frames = wal.committed();
    // SQLite's commits that lack the totals only void failed ones.
    let Some(totals) = frames.iter().rposition(|frame| frame.number == WITNESS_PAGE) else { return Ok(()) };
    let first = frames[..totals].iter().rposition(|frame| frame.pages != 0).map_or(0, |before| before as u64 + 1);
    if parity::frames_taken_in(dir, wal.salt()) <= first {
        tracing::warn!(
            "the last commit was cut off before its content was on the disk or anyone heard of it, and is undone"
        );
        wal::overlay(&wal.file, wal::offset_of(first), &[0; FRAME_HEADER_BYTES])?;
    }
    Ok(())
}
