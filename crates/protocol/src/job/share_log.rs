//! The frames of slow transfers, kept on disk so that those go on after a restart.

use crate::wire::TransferId;
use splitmesh_roster::OfficeId;
use std::io;
use std::sync::Arc;

/// What one job reads back.
const READ_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogName {
    pub from: OfficeId,
    pub transfer: TransferId,
}

/// A list of frames for each name. Only jobs call it, one at a time.
///
/// Enough frames reveal a message, so it must guard them as the inbox is guarded. It may lose or repeat any, since
/// each has its tag checked again.
pub trait ShareLog: Send + Sync {
    fn append(&self, name: LogName, frame: &[u8]) -> io::Result<()>;
    /// The frame at `cursor`, which is zero for the first, and the next cursor. `None` if no more can be read.
    fn read(&self, name: LogName, cursor: u64) -> Option<(Vec<u8>, u64)>;
    fn erase(&self, name: LogName) -> io::Result<()>;

    /// What it now takes of the office's disk.
    fn disk(&self) -> u64 {
        0
    }
}

pub(crate) enum LogEdit {
    Append(LogName, Vec<u8>),
    Erase(LogName),
}

impl LogEdit {
    pub fn bytes(&self) -> usize {
        if let Self::Append(_, frame) = self { frame.len() } else { 0 }
    }
}

pub(crate) struct LogWork {
    pub log: Arc<dyn ShareLog>,
    pub edits: Vec<LogEdit>,
    pub read_from: Option<(LogName, u64)>,
}

pub(crate) struct Logged {
    pub written: usize,
    pub error: Option<io::Error>,
    pub read: Option<Frames>,
}

pub(crate) struct Frames {
    pub frames: Vec<Vec<u8>>,
    /// `None` at the log's end.
    pub next: Option<u64>,
}

impl LogWork {
    pub fn bytes(&self) -> usize {
        self.edits.iter().map(LogEdit::bytes).sum()
    }

    pub fn run(self) -> Logged {
        let results = self.edits.iter().map(|edit| match edit {
            LogEdit::Append(name, frame) => self.log.append(*name, frame),
            LogEdit::Erase(name) => self.log.erase(*name),
        });
        let error = results.fold(Ok(()), Result::and).err();
        Logged { written: self.bytes(), error, read: self.read_from.map(|(name, cursor)| self.read(name, cursor)) }
    }

    fn read(&self, name: LogName, mut cursor: u64) -> Frames {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < READ_BYTES {
            let Some((frame, next)) = self.log.read(name, cursor) else { return Frames { frames, next: None } };
            (bytes, cursor) = (bytes + frame.len(), next);
            frames.push(frame);
        }
        Frames { frames, next: Some(cursor) }
    }
}
