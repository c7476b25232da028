use crate::host::{Chunks, Consumer, Machine, Producer};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::io;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;

pub struct SimMachine {
    pub epoch: Instant,
    /// What each snapshot takes, beyond the usual.
    pub snapshot_time: Mutex<Duration>,
    pub clock_set_back: Mutex<Duration>,
}

impl SimMachine {
    pub fn new() -> Self {
        Self { epoch: Instant::now(), snapshot_time: Mutex::default(), clock_set_back: Mutex::default() }
    }
}

impl Machine for SimMachine {
    fn random(&self, bytes: &mut [u8]) {
        fastrand::fill(bytes);
    }

    /// Fast, because a disk cannot really be swapped within a second.
    fn unix_seconds(&self) -> u64 {
        (self.epoch.elapsed() - *self.clock_set_back.lock()).as_millis() as u64
    }

    fn produce(&self, producer: Producer) -> Chunks {
        let ((sender, chunks), mut bytes) = (mpsc::channel(4), Vec::new());
        if producer(&mut bytes).is_ok() {
            for chunk in bytes.chunks(bytes.len().div_ceil(3)).chain([&[][..]]) {
                sender.try_send(Bytes::copy_from_slice(chunk)).unwrap();
            }
        }
        chunks
    }

    fn consume(&self, mut chunks: Chunks, consumer: Consumer) -> BoxFuture<'static, io::Result<()>> {
        let extra = *self.snapshot_time.lock();
        Box::pin(async move {
            let mut bytes = Vec::new();
            loop {
                let chunk = chunks.recv().await.ok_or(io::ErrorKind::ConnectionAborted)?;
                super::pause(0..=*fastrand::choice(&[5, 50, 700]).unwrap()).await;
                if chunk.is_empty() {
                    tokio::time::sleep(extra).await;
                    return consumer(&mut &bytes[..]);
                }
                bytes.extend(chunk);
            }
        })
    }
}
