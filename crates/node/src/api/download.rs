//! Sends bodies to a client at its own pace.

use super::budget::{Budget, end_of_turn};
use super::error::{Error, Result};
use super::types::Code;
use axum::body::Body;
use futures_util::stream;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::timeout_at;

/// An answer may hold a few of these outside the budget.
pub const CHUNK: usize = 64 << 10;

/// An answer's body that `write` fills. An error cuts it short, which the client can tell.
pub fn respond<F>(write: impl FnOnce(Download) -> F) -> Body
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (chunks, mut received) = mpsc::channel(2);
    let writing = write(Download { pending: Vec::new(), chunks: chunks.clone() });
    tokio::spawn(async move {
        if let Err(error) = writing.await {
            let _ = chunks.send(Err(error)).await;
        }
    });
    Body::from_stream(stream::poll_fn(move |context| received.poll_recv(context)))
}

pub struct Download {
    pending: Vec<u8>,
    chunks: mpsc::Sender<Result<Vec<u8>>>,
}

impl Download {
    /// For a few bytes, which go out with what follows them.
    pub fn prefix(&mut self, bytes: &[u8]) {
        self.pending.extend_from_slice(bytes);
    }

    /// Gives `memory` back at the end of its turn, however slowly the client reads.
    pub async fn send(&mut self, body: Vec<u8>, memory: OwnedSemaphorePermit, budget: &Budget) -> Result<()> {
        let mut sent = 0;
        if let Ok(outcome) = timeout_at(end_of_turn(body.len()), self.send_from(&body, &mut sent)).await {
            return outcome;
        }
        let left = body.len() - sent;
        let spooled = budget.spool().and_then(|mut spool| spool.append(&body[sent..]).and_then(|()| spool.replay()));
        let Ok(mut next_bytes) = spooled else {
            // Reading mail is how a full disk is freed, so it must work without one.
            return self.send_from(&body, &mut sent).await;
        };
        drop((body, memory));
        for start in (0..left).step_by(CHUNK) {
            self.send_from(&next_bytes(CHUNK.min(left - start))?, &mut 0).await?;
        }
        Ok(())
    }

    /// May be cancelled: `sent` says how far it got.
    async fn send_from(&mut self, bytes: &[u8], sent: &mut usize) -> Result<()> {
        loop {
            if self.pending.len() >= CHUNK {
                self.flush().await?;
            }
            if *sent == bytes.len() {
                return Ok(());
            }
            self.pending.reserve(CHUNK - self.pending.len());
            let end = bytes.len().min(*sent + CHUNK - self.pending.len());
            self.pending.extend_from_slice(&bytes[*sent..end]);
            *sent = end;
        }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let place = self.chunks.reserve().await.map_err(|_| Error::new(Code::Timeout, "the client has gone"))?;
        place.send(Ok(std::mem::take(&mut self.pending)));
        Ok(())
    }
}
