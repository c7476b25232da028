//! Writes to the file of bodies while the store's thread goes on with its commit.

use super::disk::start_writing;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, mem, thread};

/// A commit with less than this wakes no other thread.
const BATCH_BYTES: usize = 256 << 10;
const MOST_BATCHES: usize = 8;

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// The offset and length of each stretch of `bytes`.
    stretches: Vec<(u64, usize)>,
}

impl Batch {
    fn write(&self, file: &File) -> io::Result<()> {
        let mut rest = &self.bytes[..];
        self.stretches.iter().try_for_each(|&(offset, len)| {
            file.write_all_at(rest.split_off(..len).expect("the stretches add up to the bytes"), offset)
        })
    }
}

pub struct WriteBehind {
    filling: Batch,
    to_thread: Sender<Batch>,
    written: Receiver<(Batch, io::Result<()>)>,
    under_way: usize,
}

impl WriteBehind {
    /// The thread ends when this is dropped.
    pub fn start(file: File) -> io::Result<Self> {
        let ((to_thread, batches), (report, written)) = (mpsc::channel::<Batch>(), mpsc::channel());
        thread::Builder::new().name("bodies".into()).spawn(move || {
            batches.into_iter().try_for_each(|batch| {
                // The disk is set going as bytes pile up, so that the sync has only the last of them to wait for.
                let outcome = batch.write(&file).map(|()| start_writing(&file));
                report.send((batch, outcome)).ok()
            })
        })?;
        Ok(Self { filling: Batch::default(), to_thread, written, under_way: 0 })
    }

    /// `append` adds the bytes for `offset`, and this says how many they were. An error may be an earlier write's.
    pub fn write(&mut self, offset: u64, append: impl FnOnce(&mut Vec<u8>)) -> io::Result<usize> {
        let Batch { bytes, stretches } = &mut self.filling;
        let before = bytes.len();
        append(bytes);
        let added = bytes.len() - before;
        match stretches.last_mut() {
            Some((start, len)) if *start + *len as u64 == offset => *len += added,
            _ => stretches.push((offset, added)),
        }
        if bytes.len() >= BATCH_BYTES {
            let next =
                if self.under_way < MOST_BATCHES { Vec::with_capacity(2 * BATCH_BYTES) } else { self.take_back()? };
            let full = mem::replace(&mut self.filling, Batch { bytes: next, stretches: Vec::new() });
            self.to_thread.send(full).expect("the thread outlives its channel");
            self.under_way += 1;
        }
        Ok(added)
    }

    /// Waits for the oldest batch, and gives its emptied buffer.
    fn take_back(&mut self) -> io::Result<Vec<u8>> {
        let (mut batch, outcome) = self.written.recv().expect("the thread outlives its channel");
        self.under_way -= 1;
        batch.bytes.clear();
        outcome.map(|()| batch.bytes)
    }

    /// If it succeeds, the kernel has every write since the last call of this or of [`Self::abandon`].
    pub fn finish(&mut self, file: &File) -> io::Result<()> {
        while self.under_way > 0 {
            self.take_back()?;
        }
        mem::take(&mut self.filling).write(file)
    }

    /// No write is made after this returns.
    pub fn abandon(&mut self) {
        self.filling = Batch::default();
        while self.under_way > 0 {
            let _ = self.take_back();
        }
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        self.abandon();
    }
}
