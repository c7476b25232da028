//! Versions 0.3 to 0.5 sent a large file as separate messages, which their content type tied together.

use super::rows::{Record, RecordKey};
use crate::{InboxRow, Reader, Result};
use percent_encoding::percent_decode_str;
use splitmesh_sharing::{Envelope, Piece};

pub const OLD_PIECE_TYPE: &str = "application/vnd.splitmesh.piece";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldPiece {
    pub file: OldFile,
    pub piece: Piece,
    /// Of the whole file.
    content_type: Option<String>,
}

/// With the sender and the channel, what the pieces of one file have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OldFile {
    name: String,
    pub len: u32,
    /// In hex. Version 0.3 gave none.
    pub sha256: Option<String>,
}

impl OldPiece {
    /// `None` for a message that is no sound piece.
    pub fn of(envelope: &Envelope, body_len: u32) -> Option<Self> {
        let parameters = envelope.content_type.as_ref()?.strip_prefix(OLD_PIECE_TYPE)?.strip_prefix(';')?.split(';');
        let value = |name| parameters.clone().find_map(|each| each.trim().strip_prefix(name));
        let piece = Piece { index: value("index=")?.parse().ok()?, file_len: value("size=")?.parse().ok()? };
        let name = value("file=")?.trim_start_matches('0').to_ascii_lowercase();
        let file = OldFile { name, len: piece.file_len, sha256: value("sha256=").map(str::to_ascii_lowercase) };
        let content_type = value("type=").map(|text| percent_decode_str(text).decode_utf8_lossy().into_owned());
        (envelope.expanded_len.is_none() && piece.describes(body_len as usize)).then_some(Self {
            file,
            piece,
            content_type,
        })
    }
}

impl InboxRow {
    /// The row's envelope as clients are to see it: a file that has been joined has its own type, and not its pieces'.
    pub fn label(&self, envelope: Envelope) -> Envelope {
        match OldPiece::of(&envelope, self.message.body_len).filter(|_| self.is_file()) {
            Some(OldPiece { content_type, .. }) => Envelope { content_type, ..envelope },
            None => envelope,
        }
    }
}

impl Reader {
    /// Whether at least so many messages straight after this one have failed, and its channel has since had mail that
    /// version 0.6 or later accepted. Until then its sender may have queued them again.
    pub fn has_gap_after(&self, InboxRow { message, .. }: &InboxRow, count: u64) -> Result<bool> {
        let Some(Record::Cursor(_, own)) = self.db.record(RecordKey::Cursor(message.queue()))? else {
            return Ok(false);
        };
        let gap = message.position.saturating_add(1)..message.position.saturating_add(1 + count);
        if !gap.clone().all(|position| own.skipped.contains(position)) {
            return Ok(false);
        }
        let mut has_gone_on = false;
        self.db.visit(|record| {
            if let Record::Cursor(queue, other) = record
                && other.origin.is_some()
            {
                has_gone_on |= queue.peer == message.id.from && other.channel == own.channel && other.rank > own.rank;
            }
        })?;
        Ok(has_gone_on)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_piece_that_fits_its_file_is_one() {
        let of = |parameters: &str, len| {
            let content_type = Some(format!("{OLD_PIECE_TYPE}; file=07; {parameters}"));
            OldPiece::of(&Envelope { content_type, ..Envelope::default() }, len)
        };
        let last = of("index=2; size=8388613; type=text%2Fcsv", 5).unwrap();
        assert_eq!((last.piece.is_last(), last.content_type.as_deref()), (true, Some("text/csv")));
        let wrong = [
            "index=2; size=8388614",
            "index=3; size=8388613",
            "index=0; size=5",
            "index=2; size=99999999999",
            "index=2",
        ];
        assert!(wrong.iter().all(|parameters| of(parameters, 5).is_none()));
    }
}
