//! Bounds the memory of all requests together. One that does not fit waits its turn.

use super::error::{Code, Error, Result};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const UNIT: usize = 1024;
const LONGEST_QUEUE: Duration = Duration::from_secs(60);
/// A client that stops halfway must not keep its reservation.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);

pub struct Budget {
    units: usize,
    free: Arc<Semaphore>,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self { units: bytes / UNIT, free: Arc::new(Semaphore::new(bytes / UNIT)) }
    }

    /// What is larger than the whole budget takes all of it, and so goes alone.
    pub async fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let units = bytes.div_ceil(UNIT).clamp(1, self.units) as u32;
        let permit = timeout(LONGEST_QUEUE, self.free.clone().acquire_many_owned(units)).await;
        let busy = || Error::new(Code::Busy, "other requests hold all of this office's memory: try again");
        permit.ok().and_then(|permit| permit.ok()).ok_or_else(busy)
    }

    /// Reserves memory for a body of up to `limit` bytes, and gives its chunks.
    pub async fn admit(
        &self,
        body: Body,
        limit: usize,
    ) -> Result<(impl Stream<Item = Result<Bytes>> + Send + use<>, OwnedSemaphorePermit)> {
        let declared = body.size_hint().exact().map_or(limit, |len| len as usize);
        if declared > limit {
            return Err(too_large(limit));
        }
        let memory = self.reserve(declared).await?;
        let chunks = stream::try_unfold((body.into_data_stream(), 0), move |(mut chunks, seen)| async move {
            let silent = |_| Error::new(Code::Timeout, "the request's body stopped coming");
            let Some(chunk) = timeout(LONGEST_SILENCE, chunks.next()).await.map_err(silent)? else { return Ok(None) };
            let chunk = chunk.map_err(|error| Error::bad_request(format!("the request's body is broken: {error}")))?;
            let seen = seen + chunk.len();
            if seen > limit { Err(too_large(limit)) } else { Ok(Some((chunk, (chunks, seen)))) }
        });
        Ok((chunks, memory))
    }

    pub async fn read(&self, body: Body, limit: usize) -> Result<(Vec<u8>, OwnedSemaphorePermit)> {
        let expected = body.size_hint().lower() as usize;
        let (chunks, memory) = self.admit(body, limit).await?;
        let mut chunks = std::pin::pin!(chunks);
        let mut bytes = Vec::with_capacity(expected);
        while let Some(chunk) = chunks.try_next().await? {
            bytes.extend_from_slice(&chunk);
        }
        bytes.shrink_to_fit();
        Ok((bytes, memory))
    }
}

pub fn too_large(limit: usize) -> Error {
    Error::new(Code::TooLarge, format!("over the limit of {} MiB ({limit} bytes): send it in pieces", limit >> 20))
}

/// Bytes that stay charged to a budget until the connection has sent them.
pub fn charged(bytes: Vec<u8>, memory: OwnedSemaphorePermit) -> Bytes {
    struct Charged(Vec<u8>, #[expect(dead_code, reason = "held until the bytes are dropped")] OwnedSemaphorePermit);

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Charged(bytes, memory))
}
