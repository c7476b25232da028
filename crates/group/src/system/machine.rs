use crate::host::{Chunks, Consumer, Machine, Producer};
use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use std::io::{self, BufWriter, Read, Write};
use std::time::SystemTime;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

const CHUNK: usize = 4 << 20;

pub struct ThisMachine;

impl Machine for ThisMachine {
    fn random(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the system gives random bytes");
    }

    fn unix_seconds(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
    }

    fn produce(&self, producer: Producer) -> Chunks {
        let (sender, chunks) = mpsc::channel(2);
        spawn_blocking(move || {
            let mut writer = BufWriter::with_capacity(CHUNK, ChunkWriter(&sender));
            match producer(&mut writer).and_then(|()| writer.flush()) {
                Ok(()) => drop(sender.blocking_send(Bytes::new())),
                Err(error) => tracing::warn!(%error, "a snapshot was not sent"),
            }
        });
        chunks
    }

    fn consume(&self, chunks: Chunks, consumer: Consumer) -> BoxFuture<'static, io::Result<()>> {
        let mut reader = ChunkReader { chunks, chunk: Bytes::new(), has_ended: false };
        Box::pin(async move { spawn_blocking(move || consumer(&mut reader)).await? })
    }
}

struct ChunkWriter<'a>(&'a mpsc::Sender<Bytes>);

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK)];
        if !chunk.is_empty() {
            self.0.blocking_send(Bytes::copy_from_slice(chunk)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct ChunkReader {
    chunks: Chunks,
    chunk: Bytes,
    has_ended: bool,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() && !self.has_ended {
            self.chunk = self.chunks.blocking_recv().ok_or(io::ErrorKind::ConnectionAborted)?;
            self.has_ended = self.chunk.is_empty();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
