//! Turns the redo log's changes back into frames, and lays those over the WAL.

use super::blocks::{Generation, Groups};
use super::changes::Bases;
use crate::database::pages::PAGE_BYTES;
use crate::database::wal::{self, FrameBytes, Header};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub struct Replay<'a> {
    /// It may have a base that lay in a group which is lost.
    wal: &'a File,
    bases: Bases,
}

/// A frame, and what its group says of it.
pub struct Replayed<'a> {
    pub header: &'a Header,
    pub at: u64,
    pub bytes: &'a FrameBytes,
    /// `None` if its group lacks a block, and so cannot lose another.
    pub protected_in: Option<Generation>,
}

impl<'a> Replay<'a> {
    pub fn new(wal: &'a File) -> Self {
        Self { wal, bases: Bases::default() }
    }

    /// Visits the frames before `end` as they were flushed. Where one comes twice, the later counts.
    pub fn groups(
        &mut self,
        groups: &Groups,
        end: u64,
        mut visit: impl FnMut(Replayed) -> io::Result<()>,
    ) -> io::Result<()> {
        groups.for_each(end, |places, bytes, protected_in| {
            let Some((header, mut changes)) = bytes.split_first_chunk() else { return Ok(()) };
            for at in places {
                if changes.is_empty() {
                    break;
                } else if let Some(bytes) = &self.frame(at, &mut changes) {
                    visit(Replayed { header, at, bytes, protected_in })?;
                }
            }
            Ok(())
        })
    }

    pub fn frame(&mut self, at: u64, changes: &mut &[u8]) -> Option<FrameBytes> {
        self.bases.decode(at, changes, |base| {
            let mut bytes = [0; _];
            self.wal.read_exact_at(&mut bytes, wal::offset_of(base)).ok().map(|()| bytes)
        })
    }
}

/// Gathers frames into whole blocks, which replace an unreadable one and need nothing of it.
pub struct Overlay<'a> {
    wal: &'a File,
    offset: u64,
    bytes: Vec<u8>,
    changed_blocks: usize,
}

impl<'a> Overlay<'a> {
    pub fn new(wal: &'a File) -> Self {
        Self { wal, offset: 0, bytes: Vec::new(), changed_blocks: 0 }
    }

    pub fn add(&mut self, header: &Header, at: u64, frame: &FrameBytes) -> io::Result<()> {
        let header = if at == 0 { &header[..] } else { &[] };
        let start = wal::offset_of(at) - header.len() as u64;
        if start != self.end() {
            self.write(self.bytes.len())?;
            self.offset = start;
        }
        self.bytes.extend_from_slice(header);
        self.bytes.extend_from_slice(frame);
        self.write(self.bytes.len() - (self.end() % PAGE_BYTES as u64) as usize)
    }

    /// Says how many blocks it has changed. From `unused` on, the WAL has nothing to keep.
    pub fn finish(mut self, unused: u64) -> io::Result<usize> {
        if self.end() == unused {
            self.bytes.resize((unused.next_multiple_of(PAGE_BYTES as u64) - self.offset) as usize, 0);
        }
        self.write(self.bytes.len()).map(|()| self.changed_blocks)
    }

    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    fn write(&mut self, len: usize) -> io::Result<()> {
        self.changed_blocks += wal::overlay(self.wal, self.offset, &self.bytes[..len])?;
        self.offset += self.bytes.drain(..len).len() as u64;
        Ok(())
    }
}
