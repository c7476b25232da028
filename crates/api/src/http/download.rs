//! Sends bodies to a client at its own pace.

use super::budget::{Spooled, end_of_turn};
use crate::error::{Error, Result};
use crate::types::Code;
use crate::{Api, inbox};
use axum::body::Body;
use bytes::Bytes;
use futures_util::stream;
use splitmesh_protocol::MessageId;
use std::collections::VecDeque;
use std::ops::Range;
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
    pub parts: VecDeque<Part>,
    pub memory: OwnedSemaphorePermit,
}

impl Loaded {
    pub fn len(&self) -> u32 {
        len(&self.parts) as u32
    }
}

pub struct Part {
    pub bytes: Bytes,
    /// The message from which they can be read again, and where in it they end. Other parts are short.
    pub body_of: Option<(MessageId, u32)>,
}

impl From<Vec<u8>> for Part {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), body_of: None }
    }
}

fn len(parts: &VecDeque<Part>) -> usize {
    parts.iter().map(|part| part.bytes.len()).sum()
}

impl Download {
    /// Some of a message's bytes, of which only one piece is in memory at a time.
    pub async fn send_range(&mut self, id: MessageId, mut range: Range<u32>, api: &Api) -> Result<()> {
        while !range.is_empty() {
            let loaded = inbox::load_present(api, id, range.clone()).await?;
            range.start += loaded.len();
            self.send(loaded, api).await?;
        }
        Ok(())
    }

    /// Gives the memory back at the end of its turn, however slowly the client reads.
    pub async fn send(&mut self, Loaded { mut parts, memory }: Loaded, api: &Api) -> Result<()> {
        self.drain_for_a_turn(&mut parts).await?;
        if parts.is_empty() {
            return Ok(());
        }
        let fill = |mut spool: Spooled| {
            parts.iter().try_for_each(|part| spool.append(&part.bytes)).and_then(|()| spool.replay())
        };
        let (left, Ok(mut next_bytes)) = (len(&parts), api.downloads.spool().and_then(fill)) else {
            // Reading mail is how a full disk is freed, so it must work without one.
            return self.send_from_store(Loaded { parts, memory }, api).await;
        };
        drop((parts, memory));
        for start in (0..left).step_by(CHUNK) {
            self.drain(&mut [next_bytes(CHUNK.min(left - start))?.into()].into()).await?;
        }
        Ok(())
    }

    /// Lets the bodies go, and reads each again whenever the client can take more of it.
    async fn send_from_store(&mut self, Loaded { parts, memory }: Loaded, api: &Api) -> Result<()> {
        let let_go = |part: Part| part.body_of.map(|(id, end)| (id, end - part.bytes.len() as u32..end)).ok_or(part);
        let rest: Vec<_> = parts.into_iter().map(let_go).collect();
        drop(memory);
        for part in rest {
            match part {
                Ok((id, range)) => self.send_without_disk(id, range, api).await?,
                Err(short) => self.drain(&mut [short].into()).await?,
            }
        }
        Ok(())
    }

    async fn send_without_disk(&mut self, id: MessageId, mut range: Range<u32>, api: &Api) -> Result<()> {
        while !range.is_empty() {
            drop(self.chunks.reserve().await.map_err(|_| gone())?);
            let mut loaded = inbox::load_present(api, id, range.clone()).await?;
            let before = loaded.len();
            self.drain_for_a_turn(&mut loaded.parts).await?;
            range.start += before - loaded.len();
        }
        Ok(())
    }

    /// `parts` then has what is left.
    async fn drain_for_a_turn(&mut self, parts: &mut VecDeque<Part>) -> Result<()> {
        timeout_at(end_of_turn(len(parts)), self.drain(parts)).await.unwrap_or(Ok(()))
    }

    async fn drain(&mut self, parts: &mut VecDeque<Part>) -> Result<()> {
        loop {
            if self.pending.len() == CHUNK {
                self.flush().await?;
            }
            let Some(Part { bytes, .. }) = parts.front_mut() else { return Ok(()) };
            let room = CHUNK - self.pending.len();
            self.pending.reserve(room);
            self.pending.extend_from_slice(&bytes.split_to(room.min(bytes.len())));
            parts.pop_front_if(|part| part.bytes.is_empty());
        }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let place = self.chunks.reserve().await.map_err(|_| gone())?;
        place.send(Ok(std::mem::take(&mut self.pending)));
        Ok(())
    }
}

fn gone() -> Error {
    Error::new(Code::Timeout, "the client has gone")
}
