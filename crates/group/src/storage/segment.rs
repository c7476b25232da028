//! Files of encrypted records that only grow, each under a random key of its own.
//!
//! A file begins with its key, sealed under the disk key, so overwriting that erases the whole file. A record is its
//! length and its ciphertext, with its offset for a nonce. A file is never written again after a restart or an error,
//! so no nonce repeats, and nothing follows a torn record. Each flush ends in a record of zeros that fills its last block,
//! so that the next one tears nothing that was synced.

use crate::host::{BLOCK, Disk, Machine, is_bad_sector};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const MAGIC: &[u8; 4] = b"smg1";
const TAG_LEN: usize = 16;
const HEADER_LEN: usize = MAGIC.len() + NONCE_LEN + 32 + TAG_LEN;
const LENGTH_LEN: usize = 4;

/// The numbered segments whose names end alike.
pub struct Segments {
    disk: Arc<dyn Disk>,
    machine: Arc<dyn Machine>,
    disk_key: LessSafeKey,
    suffix: &'static str,
    next: AtomicU64,
    has_copies: bool,
}

#[derive(Clone)]
pub struct Segment {
    pub number: u64,
    key: Arc<LessSafeKey>,
}

pub struct Record {
    pub place: Range<u64>,
    pub bytes: Bytes,
}

/// The end of a segment that takes records.
pub struct Tail {
    pub segment: Segment,
    written: u64,
    unwritten: Vec<u8>,
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>, machine: Arc<dyn Machine>, disk_key: &[u8; 32], suffix: &'static str) -> Self {
        Self { disk, machine, disk_key: cipher(disk_key), suffix, next: AtomicU64::new(0), has_copies: false }
    }

    /// If what the log says is kept elsewhere too, an unreadable sector or a bad header only shortens it, as other damage does.
    pub fn with_copies(self, has_copies: bool) -> Self {
        Self { has_copies, ..self }
    }

    /// Reads them all, oldest first, each up to its first bad record.
    pub async fn load(&self, mut visit: impl FnMut(Segment, Vec<Record>) -> io::Result<()>) -> io::Result<()> {
        let numbers = self.numbers()?;
        self.next.store(numbers.last().map_or(0, |last| last + 1), Ordering::Relaxed);
        for number in numbers {
            self.disk.settle(&self.name(number)).await?;
            let mut bytes = self.read_up_to_bad_sector(&self.name(number)).await?;
            let Some(key) = self.open_header(&mut bytes) else {
                if bytes.len() >= HEADER_LEN && bytes.starts_with(MAGIC) && !self.has_copies {
                    let name = self.name(number);
                    return Err(io::Error::other(format!("{name} is damaged, or was written under another key")));
                }
                self.disk.remove(&self.name(number)).await?;
                continue;
            };
            let segment = Segment { number, key: Arc::new(key) };
            let (mut records, mut offset) = (Vec::new(), HEADER_LEN as u64);
            while let Some(record) = segment.open(offset, &mut bytes[offset as usize..]) {
                offset = record.place.end;
                records.extend(Some(record).filter(|record| record.bytes.iter().any(|&byte| byte != 0)));
            }
            visit(segment, records)?;
        }
        Ok(())
    }

    fn open_header(&self, file: &mut [u8]) -> Option<LessSafeKey> {
        let header = file.get_mut(..HEADER_LEN).filter(|header| header.starts_with(MAGIC))?;
        let (nonce, sealed) = header[MAGIC.len()..].split_at_mut(NONCE_LEN);
        let nonce = Nonce::try_assume_unique_for_key(nonce).expect("it has a nonce's length");
        self.disk_key.open_in_place(nonce, Aad::empty(), sealed).ok().map(|key| cipher(key))
    }

    async fn read_up_to_bad_sector(&self, name: &str) -> io::Result<Vec<u8>> {
        match self.disk.read(name, 0..u64::MAX).await {
            Err(error) if self.has_copies && is_bad_sector(&error) => {
                tracing::error!(%error, name, "a part of the members' log cannot be read: check the disk");
            }
            whole => return whole,
        }
        let mut bytes = Vec::new();
        loop {
            match self.disk.read(name, bytes.len() as u64..(bytes.len() + BLOCK) as u64).await {
                Ok(block) if !block.is_empty() => bytes.extend(block),
                Err(error) if !is_bad_sector(&error) => return Err(error),
                _ => return Ok(bytes),
            }
        }
    }

    /// The file appears at the first flush.
    pub fn begin(&self) -> Tail {
        let (mut key, mut nonce) = (vec![0; 32], [0; NONCE_LEN]);
        self.machine.random(&mut key);
        self.machine.random(&mut nonce);
        let segment = Segment { number: self.next.fetch_add(1, Ordering::Relaxed), key: Arc::new(cipher(&key)) };
        self.disk_key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut key)
            .expect("a key is short");
        Tail { segment, written: 0, unwritten: [&MAGIC[..], &nonce, &key].concat() }
    }

    /// Makes the records durable with one sync.
    pub async fn flush(&self, mut tail: Tail) -> io::Result<Tail> {
        let least = tail.unwritten.len() + LENGTH_LEN + TAG_LEN;
        tail.add(&[&[0; BLOCK][..least.next_multiple_of(BLOCK) - least]]);
        let written = tail.written + tail.unwritten.len() as u64;
        let mut unwritten = self.disk.write(&self.name(tail.segment.number), tail.written, tail.unwritten).await?;
        unwritten.clear();
        Ok(Tail { segment: tail.segment, written, unwritten })
    }

    pub async fn read(&self, segment: &Segment, place: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = self.disk.read(&self.name(segment.number), place.clone()).await?;
        Ok(segment.open(place.start, &mut bytes).ok_or(io::ErrorKind::InvalidData)?.bytes)
    }

    pub async fn erase(&self, number: u64) -> io::Result<()> {
        let name = self.name(number);
        // A disk that is too full even for this must still be able to make room.
        if let Err(error) = self.disk.write(&name, 0, vec![0; HEADER_LEN]).await {
            tracing::debug!(%error, name, "a file's key was not overwritten");
        }
        self.disk
            .remove(&name)
            .await
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    pub async fn erase_all(&self) -> io::Result<()> {
        for number in self.numbers()? {
            self.erase(number).await?;
        }
        Ok(())
    }

    pub fn free_bytes(&self) -> u64 {
        self.disk.free_bytes()
    }

    fn numbers(&self) -> io::Result<Vec<u64>> {
        let names = self.disk.list()?;
        let mut numbers: Vec<u64> =
            names.iter().filter_map(|name| name.strip_suffix(self.suffix)?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn name(&self, number: u64) -> String {
        format!("{number:012}{}", self.suffix)
    }
}

impl Segment {
    /// Decrypts the record with which `bytes` begins.
    fn open(&self, offset: u64, bytes: &mut [u8]) -> Option<Record> {
        let (length, rest) = bytes.split_first_chunk_mut::<LENGTH_LEN>()?;
        let sealed = rest.get_mut(..u32::from_le_bytes(*length) as usize + TAG_LEN)?;
        let place = offset..offset + (LENGTH_LEN + sealed.len()) as u64;
        let plain = self.key.open_in_place(nonce(offset), Aad::empty(), sealed).ok()?;
        Some(Record { place, bytes: Bytes::copy_from_slice(plain) })
    }
}

impl Tail {
    /// Adds one record made of `parts`, and returns its place in the file.
    pub fn add(&mut self, parts: &[&[u8]]) -> Range<u64> {
        let (start, len) = (self.unwritten.len(), parts.iter().map(|part| part.len()).sum::<usize>());
        self.unwritten.reserve(LENGTH_LEN + len + TAG_LEN);
        self.unwritten.extend(u32::try_from(len).expect("longer ones are refused").to_le_bytes());
        parts.iter().for_each(|part| self.unwritten.extend_from_slice(part));
        let (offset, plain) = (self.written + start as u64, &mut self.unwritten[start + LENGTH_LEN..]);
        let tag = self.segment.key.seal_in_place_separate_tag(nonce(offset), Aad::empty(), plain);
        self.unwritten.extend_from_slice(tag.expect("a record is under 4 GiB").as_ref());
        offset..self.written + self.unwritten.len() as u64
    }
}

fn cipher(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has a key's length"))
}

fn nonce(offset: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
