//! Bounds the memory of all requests together. One that does not fit waits its turn.

use super::error::{Code, Error, Result};
use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

const UNIT: usize = 1024;
const SMALL: usize = 256 << 10;
const LONGEST_QUEUE: Duration = Duration::from_secs(60);
/// A client that stops or trickles must not keep its reservation.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_A_SECOND: u64 = 8 << 10;

/// Small bodies have a pool of their own, so that they never wait behind a large one.
pub struct Budget {
    small: Pool,
    large: Pool,
}

struct Pool {
    units: usize,
    free: Arc<Semaphore>,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let pool = |bytes| Pool { units: bytes / UNIT, free: Arc::new(Semaphore::new(bytes / UNIT)) };
        Self { small: pool(bytes / 4), large: pool(bytes / 4 * 3) }
    }

    /// What is larger than its whole pool takes all of it, and so goes alone.
    pub async fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let pool = if bytes <= SMALL { &self.small } else { &self.large };
        let units = bytes.div_ceil(UNIT).clamp(1, pool.units) as u32;
        let permit = timeout(LONGEST_QUEUE, pool.free.clone().acquire_many_owned(units)).await;
        let busy = || Error::new(Code::Busy, "other requests hold all of this office's memory: try again");
        permit.ok().and_then(|permit| permit.ok()).ok_or_else(busy)
    }

    /// Reserves memory for a body of up to `limit` bytes. One of unknown length is taken to be small until it is not.
    pub async fn admit(&self, body: Body, limit: usize) -> Result<Upload<'_>> {
        let reserved = body.size_hint().exact().map_or(SMALL, |len| len as usize);
        if reserved > limit {
            return Err(too_large(limit));
        }
        let memory = self.reserve(reserved).await?;
        Ok(Upload {
            budget: self,
            body: body.into_data_stream(),
            limit,
            reserved,
            seen: 0,
            began: Instant::now(),
            memory,
        })
    }

    pub async fn read(&self, body: Body, limit: usize) -> Result<(Vec<u8>, OwnedSemaphorePermit)> {
        let expected = body.size_hint().lower() as usize;
        let mut upload = self.admit(body, limit).await?;
        let mut bytes = Vec::with_capacity(expected);
        while let Some(chunk) = upload.chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        bytes.shrink_to_fit();
        Ok((bytes, upload.memory))
    }
}

pub struct Upload<'a> {
    budget: &'a Budget,
    body: BodyDataStream,
    limit: usize,
    reserved: usize,
    seen: usize,
    began: Instant,
    pub memory: OwnedSemaphorePermit,
}

impl Upload<'_> {
    pub fn chunks(&mut self) -> impl Stream<Item = Result<Bytes>> + Send {
        stream::try_unfold(self, |upload| async move { Ok(upload.chunk().await?.map(|chunk| (chunk, upload))) })
    }

    async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let earned = self.began + Duration::from_secs(self.seen as u64 / SLOWEST_BYTES_A_SECOND);
        let chunk = timeout_at(earned.min(Instant::now()) + LONGEST_SILENCE, self.body.next()).await;
        let chunk = chunk.map_err(|_| Error::new(Code::Timeout, "the request's body is coming too slowly"))?;
        let chunk = chunk.transpose().map_err(|error| Error::bad_request(format!("the body is broken: {error}")))?;
        self.seen += chunk.as_ref().map_or(0, Bytes::len);
        if self.seen > self.limit {
            return Err(too_large(self.limit));
        }
        if self.seen > self.reserved {
            drop(self.memory.split(self.memory.num_permits()));
            self.memory = self.budget.reserve(self.limit).await?;
            (self.reserved, self.began) = (self.limit, Instant::now());
        }
        Ok(chunk)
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

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    const MIB: usize = 1 << 20;

    fn arriving(chunk: usize, every: Duration) -> Body {
        Body::from_stream(stream::repeat(()).then(move |()| async move {
            tokio::time::sleep(every).await;
            Ok::<_, Error>(vec![0; chunk])
        }))
    }

    #[tokio::test(start_paused = true)]
    async fn large_bodies_take_turns_and_small_ones_pass_them() {
        let budget = Budget::new(12 * MIB);
        let first = budget.reserve(8 * MIB).await.unwrap();
        let mut second = Box::pin(budget.reserve(8 * MIB));
        assert!((&mut second).now_or_never().is_none());
        assert!(budget.reserve(SMALL).now_or_never().is_some());
        drop(first);
        let _second = second.await.unwrap();
        assert!(
            budget.read(arriving(SMALL, Duration::ZERO), 8 * MIB).await.unwrap_err().to_string().contains("memory")
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_trickles_or_never_ends_gives_its_memory_back() {
        let budget = Budget::new(12 * MIB);
        for (chunk, refusal) in [(1, "too slowly"), (MIB, "over the limit")] {
            let error = budget.read(arriving(chunk, Duration::from_secs(1)), 8 * MIB).await.unwrap_err();
            assert!(error.to_string().contains(refusal), "{error}");
        }
        assert!([&budget.small, &budget.large].iter().all(|pool| pool.free.available_permits() == pool.units));
    }
}
