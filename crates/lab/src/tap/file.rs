//! A tap's record on disk. It is written through a mapping, so an entry costs no system call and outlives SIGKILL.
//!
//! The file is a row of windows, each of entries and then zeros. Each run starts a new window.

use super::{Observation, Sample, StockEvent};
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MAX_FRAME;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

/// Stands before an entry and is stored after it, so that a kill cannot leave half of one.
const WHOLE: u8 = 1;
const WINDOW: usize = 2 * (MAX_FRAME + 1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Share(Observation),
    Stock(StockEvent),
    Sample(Sample),
}

pub struct TapFile {
    file: File,
    window: Option<MmapMut>,
    used: usize,
}

impl TapFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { file, window: None, used: 0 })
    }

    pub fn append(&mut self, entry: &Entry) -> io::Result<()> {
        let len = self.window.as_mut().and_then(|window| put(entry, &mut window[self.used..]));
        self.used = match len {
            Some(len) => self.used + len,
            None => put(entry, self.window.insert(add_window(&self.file)?)).ok_or(ErrorKind::InvalidInput)?,
        };
        Ok(())
    }

    /// A node that never started has no file, and has seen nothing.
    pub fn read(path: &Path) -> io::Result<Vec<Entry>> {
        let bytes = if path.exists() { std::fs::read(path)? } else { Vec::new() };
        let mut entries = Vec::new();
        for mut window in bytes.chunks(WINDOW) {
            while let [WHOLE, rest @ ..] = window {
                let entry;
                (entry, window) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                entries.push(entry);
            }
        }
        Ok(entries)
    }
}

/// The bytes that it took, or `None` if there is no room.
fn put(entry: &Entry, room: &mut [u8]) -> Option<usize> {
    let (mark, rest) = room.split_first_mut()?;
    let len = postcard::to_slice(entry, rest).ok()?.len();
    compiler_fence(Ordering::SeqCst);
    *mark = WHOLE;
    Some(1 + len)
}

#[allow(unsafe_code)]
fn add_window(file: &File) -> io::Result<MmapMut> {
    let start = file.metadata()?.len().next_multiple_of(WINDOW as u64);
    // With its space reserved, a full disk is an error here and not a SIGBUS later.
    fallocate(file, FallocateFlags::empty(), start, WINDOW as u64)?;
    // SAFETY: only the node that holds its folder's lock writes this file, and nothing shortens it.
    unsafe { MmapOptions::new().offset(start).len(WINDOW).map_mut(file) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tap::SampleKind;

    #[test]
    fn entries_outlive_a_writer_that_never_closes_and_span_its_runs() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tap");
        assert_eq!(TapFile::read(&path).unwrap(), []);

        let sample = |len| Entry::Sample(Sample { kind: SampleKind::Control, bytes: vec![WHOLE; len] });
        let all: Vec<_> = (0..1500).chain([MAX_FRAME; 3]).map(sample).collect();
        for run in all.chunks(1000) {
            let mut file = TapFile::open(&path).unwrap();
            run.iter().for_each(|entry| file.append(entry).unwrap());
            std::mem::forget(file);
        }
        assert_eq!(TapFile::read(&path).unwrap(), all);
    }
}
