//! Bytes that wait on disk: in a file with no name, under a key that only this process's memory ever holds.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

const RECORD: usize = 64 << 10;

pub struct Spool {
    file: Arc<File>,
    key: Arc<LessSafeKey>,
    /// Numbers the nonces.
    records: u64,
    record: Vec<u8>,
    len: u64,
}

impl Spool {
    pub fn create(dir: &Path) -> io::Result<Self> {
        let mut key = [0; 32];
        aws_lc_rs::rand::fill(&mut key).map_err(io::Error::other)?;
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).map_err(io::Error::other)?);
        Ok(Self { file: tempfile::tempfile_in(dir)?.into(), key: key.into(), records: 0, record: Vec::new(), len: 0 })
    }

    /// Reads back all that was written.
    pub fn replay(mut self) -> io::Result<Replay> {
        self.write_record()?;
        Ok(Replay { file: self.file, key: self.key, left: self.len, records: 0, record: Vec::new(), offset: 0 })
    }

    /// The same with no further write, so it works after one has failed.
    pub fn replay_as_it_is(self) -> impl Read {
        let left = self.len - self.record.len() as u64;
        let on_disk = Replay { file: self.file, key: self.key, left, records: 0, record: Vec::new(), offset: 0 };
        on_disk.chain(io::Cursor::new(self.record))
    }

    fn write_record(&mut self) -> io::Result<()> {
        let (mut sealed, offset) = (self.record.clone(), self.records * (RECORD + AES_256_GCM.tag_len()) as u64);
        self.key
            .seal_in_place_append_tag(nonce(self.records + 1), Aad::empty(), &mut sealed)
            .map_err(io::Error::other)?;
        self.file.write_all_at(&sealed, offset)?;
        self.records += 1;
        self.record.clear();
        Ok(())
    }
}

fn nonce(record: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&record.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.record.len() == RECORD {
            self.write_record()?;
        }
        let taken = bytes.len().min(RECORD - self.record.len());
        self.record.extend_from_slice(&bytes[..taken]);
        self.len += taken as u64;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A clone reads on from the same place, by itself.
#[derive(Clone)]
pub struct Replay {
    file: Arc<File>,
    key: Arc<LessSafeKey>,
    left: u64,
    records: u64,
    record: Vec<u8>,
    /// In the present record.
    offset: usize,
}

impl Replay {
    fn read_record(&mut self) -> io::Result<()> {
        let (len, tag_len) = (self.left.min(RECORD as u64) as usize, AES_256_GCM.tag_len());
        self.record.resize(len + tag_len, 0);
        self.file.read_exact_at(&mut self.record, self.records * (RECORD + tag_len) as u64)?;
        self.records += 1;
        let opened = self.key.open_in_place(nonce(self.records), Aad::empty(), &mut self.record);
        opened.map_err(|_| io::Error::other("the disk gave back other bytes than it was given"))?;
        self.record.truncate(len);
        (self.left, self.offset) = (self.left - len as u64, 0);
        Ok(())
    }
}

impl Read for Replay {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset == self.record.len() && self.left > 0 {
            self.read_record()?;
        }
        let len = (&self.record[self.offset..]).read(buffer)?;
        self.offset += len;
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_back_as_they_were_or_not_at_all_and_never_lie_in_the_clear() {
        for (len, is_damaged) in [(0, false), (RECORD, false), (2 * RECORD + 1, false), (2 * RECORD, true)] {
            let mut spool = Spool::create(&std::env::temp_dir()).unwrap();
            let (file, bytes) = (spool.file.try_clone().unwrap(), vec![b'x'; len]);
            spool.write_all(&bytes).unwrap();
            let (mut replay, mut read, mut first) = (spool.replay().unwrap(), Vec::new(), [0; 16]);
            file.read_exact_at(&mut first, 0).unwrap();
            assert_ne!(first, [b'x'; 16]);
            file.write_all_at(&[first[0] ^ u8::from(is_damaged)], 0).unwrap();
            assert_eq!(replay.read_to_end(&mut read).is_err(), is_damaged);
            assert!(is_damaged || read == bytes);
        }
    }
}
