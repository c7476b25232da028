//! Encrypts and writes content on other threads, while the store's thread goes on with its commit.

use crate::cipher::Cipher;
use crate::disk::start_writing;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{io, mem, thread};

/// A commit with less than this wakes no other thread.
const BATCH_BYTES: u64 = 256 << 10;
const MOST_BATCHES: usize = 32;

/// Chunks that are sealed under one salt, and fill whole blocks with zeros after them. That spares the kernel a read, and
/// leaves nothing of the blocks' last owner.
pub struct Write {
    pub blocks: std::ops::Range<u64>,
    pub salt: [u8; 16],
    /// Each with its number under the salt.
    pub chunks: [Option<(u64, Bytes)>; 2],
}

struct Target {
    file: Arc<File>,
    cipher: Arc<Cipher>,
}

impl Target {
    fn write(&self, batch: &[Write], sealed: &mut Vec<u8>) -> io::Result<()> {
        batch.chunk_by(|one, next| one.blocks.end == next.blocks.start).try_for_each(|adjacent| {
            let start = adjacent[0].blocks.start;
            sealed.clear();
            for Write { blocks, salt, chunks } in adjacent {
                let key = self.cipher.content_key(*salt);
                chunks.iter().flatten().for_each(|(number, chunk)| key.append_sealed(*number, chunk, sealed));
                sealed.resize((blocks.end - start) as usize, 0);
            }
            self.file.write_all_at(sealed, start)
        })
    }
}

pub struct WriteBehind {
    target: Arc<Target>,
    filling: Vec<Write>,
    filled_bytes: u64,
    sealed: Vec<u8>,
    batches: (Sender<Vec<Write>>, Receiver<Vec<Write>>),
    outcomes: (Sender<io::Result<()>>, Receiver<io::Result<()>>),
    under_way: usize,
}

impl WriteBehind {
    /// With one thread. Threads end when this is dropped.
    pub fn start(file: Arc<File>, cipher: Arc<Cipher>) -> io::Result<Self> {
        let this = Self {
            target: Arc::new(Target { file, cipher }),
            filling: Vec::new(),
            filled_bytes: 0,
            sealed: Vec::new(),
            batches: crossbeam_channel::unbounded(),
            outcomes: crossbeam_channel::unbounded(),
            under_way: 0,
        };
        this.add_thread()?;
        Ok(this)
    }

    pub fn add_thread(&self) -> io::Result<()> {
        let (target, batches, report) = (self.target.clone(), self.batches.1.clone(), self.outcomes.0.clone());
        let mut sealed = Vec::new();
        let write = move |batch: Vec<Write>| {
            // The disk is set going as bytes pile up, so that the sync has only the last of them to wait for.
            let outcome = target.write(&batch, &mut sealed).map(|()| start_writing(&target.file));
            report.send(outcome).ok()
        };
        thread::Builder::new().name("bodies".into()).spawn(move || batches.into_iter().try_for_each(write)).map(drop)
    }

    /// An error may be an earlier write's.
    pub fn write(&mut self, write: Write) -> io::Result<()> {
        self.filled_bytes += write.blocks.end - write.blocks.start;
        self.filling.push(write);
        if self.filled_bytes >= BATCH_BYTES {
            if self.under_way == MOST_BATCHES {
                self.wait_for_one()?;
            }
            let batch = self.take_filling();
            self.batches.0.send(batch).expect("it holds both ends");
            self.under_way += 1;
        }
        Ok(())
    }

    fn take_filling(&mut self) -> Vec<Write> {
        self.filled_bytes = 0;
        mem::take(&mut self.filling)
    }

    fn wait_for_one(&mut self) -> io::Result<()> {
        self.under_way -= 1;
        self.outcomes.1.recv().expect("it holds both ends")
    }

    /// If it succeeds, the kernel has every write since the last call of this or of [`Self::abandon`].
    pub fn finish(&mut self) -> io::Result<()> {
        let last = self.take_filling();
        self.target.write(&last, &mut self.sealed)?;
        while self.under_way > 0 {
            self.wait_for_one()?;
        }
        Ok(())
    }

    /// No write is made after this returns.
    pub fn abandon(&mut self) {
        self.take_filling();
        while self.under_way > 0 {
            let _ = self.wait_for_one();
        }
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        self.abandon();
    }
}
