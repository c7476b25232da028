//! Sends bodies to a client at its own pace.

use super::budget::{Budget, Spooled, end_of_turn};
use super::error::{Error, Result};
use super::types::Code;
use axum::body::Body;
use bytes::Bytes;
use futures_util::stream;
use std::collections::VecDeque;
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

/// Bytes to send, and the memory that they are charged to.
pub struct Loaded {
    pub parts: VecDeque<Bytes>,
    pub memory: OwnedSemaphorePermit,
}

impl Download {
    /// Gives the memory back at the end of its turn, however slowly the client reads.
    pub async fn send(&mut self, Loaded { mut parts, memory }: Loaded, budget: &Budget) -> Result<()> {
        let len = |parts: &VecDeque<Bytes>| parts.iter().map(Bytes::len).sum::<usize>();
        if let Ok(outcome) = timeout_at(end_of_turn(len(&parts)), self.drain(&mut parts)).await {
            return outcome;
        }
        let fill =
            |mut spool: Spooled| parts.iter().try_for_each(|part| spool.append(part)).and_then(|()| spool.replay());
        let (left, Ok(mut next_bytes)) = (len(&parts), budget.spool().and_then(fill)) else {
            // Reading mail is how a full disk is freed, so it must work without one.
            return self.drain(&mut parts).await;
        };
        drop((parts, memory));
        for start in (0..left).step_by(CHUNK) {
            self.drain(&mut [next_bytes(CHUNK.min(left - start))?.into()].into()).await?;
        }
        Ok(())
    }

    /// May be cancelled: `parts` then has what is left.
    async fn drain(&mut self, parts: &mut VecDeque<Bytes>) -> Result<()> {
        loop {
            if self.pending.len() == CHUNK {
                self.flush().await?;
            }
            let Some(part) = parts.front_mut() else { return Ok(()) };
            let room = CHUNK - self.pending.len();
            self.pending.reserve(room);
            self.pending.extend_from_slice(&part.split_to(room.min(part.len())));
            parts.pop_front_if(|part| part.is_empty());
        }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let place = self.chunks.reserve().await.map_err(|_| Error::new(Code::Timeout, "the client has gone"))?;
        place.send(Ok(std::mem::take(&mut self.pending)));
        Ok(())
    }
}
