//! Encrypts, writes and syncs content on other threads, while the store's thread goes on with its commit.

use super::parity::Sum;
use crate::cipher::Cipher;
use crate::disk::start_writing;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use splitmesh_placement::BLOCK;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::{io, mem, thread};

/// A commit with less than this wakes no other thread.
const BATCH_BYTES: u64 = 256 << 10;
const MOST_BATCHES: usize = 32;

/// Chunks that are sealed under one salt, and begin a block.
pub struct Write {
    pub offset: u64,
    pub salt: [u8; 16],
    /// Each with its number under the salt.
    pub chunks: [Option<(u64, Bytes)>; 2],
    pub parity: Arc<PendingParity>,
}

/// Shared by all writes under one salt.
pub struct PendingParity {
    offset: u64,
    sum: Mutex<Sum>,
}

impl PendingParity {
    pub fn new(offset: u64) -> Arc<Self> {
        Arc::new(Self { offset, sum: Sum::of(&[]).into() })
    }
}

/// A sync that runs on another thread. It keeps the system's number of an error.
#[derive(Clone, Default)]
pub struct PendingSync(Arc<OnceLock<Result<(), i32>>>);

impl PendingSync {
    pub fn wait(&self) -> io::Result<()> {
        self.0.wait().map_err(io::Error::from_raw_os_error)
    }
}

enum Job {
    Write(Vec<Write>),
    Sync(PendingSync),
}

struct Target {
    file: Arc<File>,
    cipher: Arc<Cipher>,
}

impl Target {
    /// What lies end to end goes in one call.
    fn write(&self, batch: Vec<Write>, run: &mut Vec<u8>) -> io::Result<()> {
        let mut start = 0;
        let mut go_to = |offset: u64, run: &mut Vec<u8>| {
            if start + run.len() as u64 != offset {
                self.file.write_all_at(run, mem::replace(&mut start, offset))?;
                run.clear();
            }
            io::Result::Ok(run.len())
        };
        run.clear();
        for Write { offset, salt, chunks, parity } in batch {
            let (key, from) = (self.cipher.content_key(salt), go_to(offset, run)?);
            chunks.iter().flatten().for_each(|(number, chunk)| key.append_sealed(*number, chunk, run));
            parity.sum.lock().add(&run[from..]);
            if let Some(PendingParity { offset, sum }) = Arc::into_inner(parity) {
                go_to(offset, run)?;
                run.extend(sum.into_inner().into_parity(offset as usize));
                // That spares the kernel a read, and leaves nothing of the block's last owner.
                let end = offset + BLOCK;
                run.resize(run.len() + (end.next_multiple_of(BLOCK) - end) as usize, 0);
            }
        }
        self.file.write_all_at(run, start)
    }
}

pub struct WriteBehind {
    target: Arc<Target>,
    filling: Vec<Write>,
    filled_bytes: u64,
    sealed: Vec<u8>,
    jobs: (Sender<Job>, Receiver<Job>),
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
            jobs: crossbeam_channel::unbounded(),
            outcomes: crossbeam_channel::unbounded(),
            under_way: 0,
        };
        this.add_thread()?;
        Ok(this)
    }

    pub fn add_thread(&self) -> io::Result<()> {
        let (target, jobs, report) = (self.target.clone(), self.jobs.1.clone(), self.outcomes.0.clone());
        let mut sealed = Vec::new();
        let run = move |job| match job {
            // The disk is set going as bytes pile up, so that the sync has only the last of them to wait for.
            Job::Write(batch) => {
                report.send(target.write(batch, &mut sealed).map(|()| start_writing(&target.file))).ok()
            }
            Job::Sync(PendingSync(outcome)) => {
                outcome.set(target.file.sync_data().map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))).ok()
            }
        };
        thread::Builder::new().name("bodies".into()).spawn(move || jobs.into_iter().try_for_each(run)).map(drop)
    }

    /// An error may be an earlier write's.
    pub fn write(&mut self, write: Write) -> io::Result<()> {
        self.filled_bytes += BLOCK + write.chunks.iter().flatten().map(|(_, chunk)| chunk.len() as u64).sum::<u64>();
        self.filling.push(write);
        if self.filled_bytes >= BATCH_BYTES {
            if self.under_way == MOST_BATCHES {
                self.wait_for_one()?;
            }
            let batch = self.take_filling();
            self.jobs.0.send(Job::Write(batch)).expect("it holds both ends");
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
        self.target.write(last, &mut self.sealed)?;
        while self.under_way > 0 {
            self.wait_for_one()?;
        }
        Ok(())
    }

    /// Call after [`Self::finish`].
    pub fn start_sync(&self) -> PendingSync {
        let sync = PendingSync::default();
        self.jobs.0.send(Job::Sync(sync.clone())).expect("it holds both ends");
        sync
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
