//! A tap's record on disk. It is written through a mapping, so a record costs no system call and outlives SIGKILL.
//!
//! The file is a row of windows of fixed-size records. Each run starts a new window, and unused records are zeros.

use super::Observation;
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};
use splitmesh_protocol::{MessageId, RunId};
use splitmesh_roster::OfficeId;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

const FIELDS: usize = 40;
const RECORD: usize = FIELDS + 2;
/// Stored after the rest of a record, so that a kill cannot leave half of one.
const WHOLE: u8 = 1;
const WINDOW: usize = RECORD * 2048;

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

    pub fn append(&mut self, observation: &Observation) -> io::Result<()> {
        let window = match &mut self.window {
            Some(window) if self.used < WINDOW => window,
            window => {
                self.used = 0;
                window.insert(add_window(&self.file)?)
            }
        };
        let record = &mut window[self.used..][..RECORD];
        postcard::to_slice(&Fields::from(observation), &mut record[..FIELDS]).map_err(io::Error::other)?;
        compiler_fence(Ordering::SeqCst);
        record[FIELDS] = WHOLE;
        self.used += RECORD;
        Ok(())
    }

    /// A node that never started has no file, and has seen nothing.
    pub fn read<P: AsRef<Path>>(path: P) -> io::Result<impl Iterator<Item = io::Result<Observation>> + use<P>> {
        let mut file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            file => Some(BufReader::with_capacity(WINDOW, file?)),
        };
        Ok(std::iter::from_fn(move || next_record(file.as_mut()?).transpose()))
    }
}

#[allow(unsafe_code)]
fn add_window(file: &File) -> io::Result<MmapMut> {
    let start = file.metadata()?.len().next_multiple_of(WINDOW as u64);
    // With its space reserved, a full disk is an error here and not a SIGBUS later.
    fallocate(file, FallocateFlags::empty(), start, WINDOW as u64)?;
    // SAFETY: only the node that holds its folder's lock writes this file, and nothing shortens it.
    unsafe { MmapOptions::new().offset(start).len(WINDOW).map_mut(file) }
}

fn next_record(file: &mut impl Read) -> io::Result<Option<Observation>> {
    let mut record = [0; RECORD];
    while record[FIELDS] != WHOLE {
        match file.read_exact(&mut record) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
    }
    postcard::from_bytes::<Fields>(&record).map(|fields| Some(fields.into())).map_err(io::Error::other)
}

/// Byte arrays have a fixed length in postcard, and integers do not.
#[derive(serde::Serialize, serde::Deserialize)]
struct Fields {
    offices: [[u8; 4]; 2],
    numbers: [[u8; 8]; 3],
    share: [[u8; 2]; 4],
}

impl From<&Observation> for Fields {
    fn from(&Observation { id, sharing, index, n, z, k, .. }: &Observation) -> Self {
        Self {
            offices: [id.from.0, id.to.0].map(u32::to_le_bytes),
            numbers: [id.run.0, id.seq, sharing.0].map(u64::to_le_bytes),
            share: [index, n, z, k].map(u16::to_le_bytes),
        }
    }
}

impl From<Fields> for Observation {
    fn from(fields: Fields) -> Self {
        let [from, to] = fields.offices.map(u32::from_le_bytes).map(OfficeId);
        let [run, seq, sharing] = fields.numbers.map(u64::from_le_bytes);
        let [index, n, z, k] = fields.share.map(u16::from_le_bytes);
        Self { members: 1, id: MessageId { from, to, run: RunId(run), seq }, sharing: RunId(sharing), index, n, z, k }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_outlive_a_writer_that_never_closes_and_span_its_runs() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tap");
        assert_eq!(TapFile::read(&path).unwrap().count(), 0);

        let id = |seq| MessageId { from: OfficeId(1), to: OfficeId(u32::MAX), run: RunId(u64::MAX), seq };
        let all: Vec<_> = (0..5000)
            .map(|seq| Observation { id: id(seq), members: 1, sharing: RunId(7), index: 300, n: 400, z: 4, k: 5 })
            .collect();
        for run in all.chunks(3000) {
            let mut file = TapFile::open(&path).unwrap();
            run.iter().for_each(|observation| file.append(observation).unwrap());
            std::mem::forget(file);
        }
        assert_eq!(TapFile::read(&path).unwrap().collect::<io::Result<Vec<_>>>().unwrap(), all);
    }
}
