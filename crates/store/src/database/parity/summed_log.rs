//! The log of a running store, summed as it is written.

use super::log::{Chain, Frame, Frames, Header, LogSums, Version, offset_of};
use crate::database;
use crate::database::pages::{FRAME_BYTES, Outcome};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub struct SummedLog {
    file: File,
    committed: LogSums,
    /// With the frames of a commit that may yet fail.
    written: Option<LogSums>,
    versions: Vec<Version>,
}

impl SummedLog {
    pub fn open(dir: &Path, frames: u64) -> io::Result<Self> {
        let (file, mut header) = (database::open_private(&dir.join(database::LOG_FILE))?, Header::default());
        if frames > 0 {
            file.read_exact_at(&mut header, 0)?;
            if !Chain::after(&header).is_stored_in(&header) {
                return Err(io::Error::other("the header of the database's log is bad"));
            }
        }
        let mut log = Self { file, committed: LogSums::after(header), written: None, versions: Vec::new() };
        log.commit(frames).map(|()| log)
    }

    pub fn sums(&self) -> &LogSums {
        &self.committed
    }

    pub fn versions(&self) -> &[Version] {
        &self.versions[..self.committed.frames() as usize]
    }

    /// At its start, anything but a header empties it.
    pub fn write(&mut self, bytes: &[u8], offset: u64, write: impl FnOnce() -> Outcome) -> Outcome {
        let written = self.written.take();
        if offset == 0 {
            self.committed = LogSums::after(bytes.try_into().unwrap_or_default());
            return write();
        }
        write()?;
        let ends_here = |sums: &LogSums| offset_of(sums.frames()) == offset;
        self.written = written.filter(ends_here).or_else(|| Some(self.committed.clone()).filter(ends_here));
        if let Some(sums) = &mut self.written {
            self.versions.truncate(sums.frames() as usize);
            self.versions.extend(bytes.as_chunks().0.iter().map(|frame| sums.add(frame)));
        }
        Ok(())
    }

    /// The last commit ends with so many frames. Those that it has not seen written are read, and must prove sound.
    pub fn commit(&mut self, frames: u64) -> io::Result<()> {
        if let Some(written) = self.written.take().filter(|written| written.frames() == frames) {
            self.committed = written;
        }
        self.versions.truncate(self.committed.frames() as usize);
        while self.committed.frames() < frames {
            let mut frame: Frame = [0; FRAME_BYTES];
            self.file.read_exact_at(&mut frame, offset_of(self.committed.frames()))?;
            if !self.committed.is_followed_by(&frame) {
                return Err(io::Error::other("a frame of the database's log is bad"));
            }
            self.versions.push(self.committed.add(&frame));
        }
        Ok(())
    }

    /// Writes a bad block anew, if it can.
    pub fn mend(&self) -> io::Result<()> {
        let len = self.file.metadata()?.len();
        match self.written.iter().chain([&self.committed]).find(|sums| offset_of(sums.frames()) <= len) {
            Some(sums) if sums.frames() > 0 => {
                Frames::of(self.file.try_clone()?, sums.clone())?.mend(&self.versions).map(drop)
            }
            _ => Ok(()),
        }
    }
}
