use crate::host::{Consumer, Machine, Pieces, Producer};
use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use std::io::{self, BufWriter, Read, Write};
use std::time::SystemTime;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

const PIECE: usize = 4 << 20;

pub struct ThisMachine;

impl Machine for ThisMachine {
    fn random(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the system gives random bytes");
    }

    fn unix_seconds(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
    }

    fn produce(&self, producer: Producer) -> Pieces {
        let (sender, pieces) = mpsc::channel(2);
        spawn_blocking(move || {
            let mut writer = BufWriter::with_capacity(PIECE, PieceWriter(&sender));
            match producer(&mut writer).and_then(|()| writer.flush()) {
                Ok(()) => drop(sender.blocking_send(Bytes::new())),
                Err(error) => tracing::warn!(%error, "a snapshot was not sent"),
            }
        });
        pieces
    }

    fn consume(&self, pieces: Pieces, consumer: Consumer) -> BoxFuture<'static, io::Result<()>> {
        let mut reader = PieceReader { pieces, piece: Bytes::new(), has_ended: false };
        Box::pin(async move { spawn_blocking(move || consumer(&mut reader)).await? })
    }
}

struct PieceWriter<'a>(&'a mpsc::Sender<Bytes>);

impl Write for PieceWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE)];
        if !piece.is_empty() {
            self.0.blocking_send(Bytes::copy_from_slice(piece)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct PieceReader {
    pieces: Pieces,
    piece: Bytes,
    has_ended: bool,
}

impl Read for PieceReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() && !self.has_ended {
            self.piece = self.pieces.blocking_recv().ok_or(io::ErrorKind::ConnectionAborted)?;
            self.has_ended = self.piece.is_empty();
        }
        (&mut self.piece).reader().read(buffer)
    }
}
