//! Takes in a request's body.

use super::budget::{Arriving, Budget, SMALL, Spooled, end_of_turn, overloaded};
use crate::error::{Error, Result};
use crate::types::{Code, LARGEST_MESSAGE};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use std::pin::pin;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout, timeout_at};

/// Past this wait for memory, a body comes in by way of the disk, since those ahead of it may all be slow.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// An unread body holds its client back. A refused one comes all the same and then again, on the link that members share.
const LONGEST_WAIT_FOR_STORE: Duration = Duration::from_secs(15);
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_A_SECOND: u64 = 8 << 10;

impl Budget {
    /// The whole body, and the memory that it is charged to.
    pub async fn read(&self, body: Body, limit: usize) -> Result<(Vec<u8>, OwnedSemaphorePermit)> {
        let declared = body.size_hint().lower() as usize;
        let (mut upload, chunks) = Upload::begin(self, body, limit).await?;
        upload.add_part(chunks, declared, limit).await?;
        let (mut parts, memory) = upload.finish().await?;
        Ok((parts.remove(0), memory))
    }
}

/// A body that is taken in one stretch after another, so that it is never all in memory.
pub struct Stretches {
    chunks: BoxStream<'static, Result<Bytes>>,
    unread: Bytes,
    end: Option<Result<()>>,
}

impl Stretches {
    pub fn of(body: Body, limit: usize) -> Result<Self> {
        if body.size_hint().lower() > limit as u64 {
            return Err(too_large(limit));
        }
        Ok(Self { chunks: chunks(body, limit).boxed(), unread: Bytes::new(), end: None })
    }

    /// Fails if the body has broken off.
    pub fn has_ended(&mut self) -> Result<bool> {
        let has_ended = self.end.is_some();
        self.end.take_if(|end| end.is_err()).unwrap_or(Ok(())).map(|()| has_ended)
    }

    /// Has `len` bytes, unless the body has ended or broken off. The memory has room for `more` besides.
    pub async fn next(&mut self, budget: &Budget, len: usize, more: usize) -> Result<(Vec<u8>, OwnedSemaphorePermit)> {
        let mut upload = Upload::with_room(budget, len + more).await?;
        let stretch = stream::unfold((self, len), async |(body, left)| {
            // It also looks past a full stretch, to know whether that is the last.
            while body.unread.is_empty() && body.end.is_none() {
                match body.chunks.try_next().await {
                    Ok(Some(chunk)) => body.unread = chunk,
                    end => body.end = Some(end.map(drop)),
                }
            }
            let chunk = body.unread.split_to(left.min(body.unread.len()));
            let left = left - chunk.len();
            (!chunk.is_empty()).then_some((Ok(chunk), (body, left)))
        });
        upload.add_part(stretch, len, len).await?;
        let (mut parts, memory) = upload.finish().await?;
        Ok((parts.remove(0), memory))
    }

    /// Shows `visit` the rest, and keeps none of it.
    pub async fn pass(mut self, mut visit: impl FnMut(&[u8])) -> Result<()> {
        visit(&self.unread);
        while !self.has_ended()?
            && let Some(chunk) = self.chunks.try_next().await?
        {
            visit(&chunk);
        }
        Ok(())
    }
}

/// The parts of a body that have come so far.
pub struct Upload<'a> {
    budget: &'a Budget,
    lens: Vec<usize>,
    place: Place,
}

enum Place {
    Memory { parts: Vec<Vec<u8>>, room: usize, memory: OwnedSemaphorePermit, until: Instant, _arriving: Arriving },
    Disk(Spooled),
}

impl<'a> Upload<'a> {
    /// A body of unknown length is taken to be small until it is not.
    pub async fn begin(
        budget: &'a Budget,
        body: Body,
        limit: usize,
    ) -> Result<(Self, impl Stream<Item = Result<Bytes>> + Send + use<>)> {
        let room = body.size_hint().exact().map_or(SMALL, |len| len as usize);
        if room > limit {
            return Err(too_large(limit));
        }
        Ok((Self::with_room(budget, room).await?, chunks(body, limit)))
    }

    async fn with_room(budget: &'a Budget, room: usize) -> Result<Self> {
        let (mut reserving, refused_at) = (pin!(budget.reserve(room)), Instant::now() + LONGEST_WAIT_FOR_STORE);
        let place = loop {
            match timeout(LONGEST_QUEUE, &mut reserving).await {
                Ok(memory) => {
                    let memory = memory?;
                    let (until, _arriving) = (end_of_turn(room), budget.arriving(room, &memory));
                    break Place::Memory { parts: Vec::new(), room, memory, until, _arriving };
                }
                Err(_) if !budget.waits_for_store(room) => break Place::Disk(budget.spool()?),
                Err(_) if Instant::now() >= refused_at => return Err(overloaded()),
                Err(_) => {}
            }
        };
        Ok(Self { budget, lens: Vec::new(), place })
    }

    /// Waits for the client, and gives up the memory if that takes too long.
    pub async fn wait_for<T>(&mut self, client: impl Future<Output = T>) -> Result<T> {
        let mut client = pin!(client);
        if let Place::Memory { until, .. } = self.place {
            match timeout_at(until, &mut client).await {
                Ok(output) => return Ok(output),
                Err(_) => self.move_to_disk()?,
            }
        }
        Ok(client.await)
    }

    pub async fn add_part(
        &mut self,
        chunks: impl Stream<Item = Result<Bytes>>,
        expected: usize,
        limit: usize,
    ) -> Result<()> {
        if let Place::Memory { parts, .. } = &mut self.place {
            parts.push(Vec::with_capacity(expected));
        }
        let (mut chunks, mut len) = (pin!(chunks), 0);
        while let Some(chunk) = self.wait_for(chunks.try_next()).await?? {
            len += chunk.len();
            if len > limit {
                return Err(too_large(limit));
            }
            self.append(&chunk)?;
        }
        if let Place::Memory { parts, .. } = &mut self.place {
            parts[self.lens.len()].shrink_to_fit();
        }
        self.lens.push(len);
        Ok(())
    }

    fn append(&mut self, chunk: &[u8]) -> Result<()> {
        match &mut self.place {
            Place::Memory { parts, room, .. } if chunk.len() <= *room => {
                *room -= chunk.len();
                parts[self.lens.len()].extend_from_slice(chunk);
                Ok(())
            }
            Place::Memory { .. } => self.move_to_disk().and_then(|()| self.append(chunk)),
            Place::Disk(spool) => spool.append(chunk),
        }
    }

    fn move_to_disk(&mut self) -> Result<()> {
        if let Place::Memory { parts, .. } = &self.place {
            let mut spool = self.budget.spool()?;
            parts.iter().try_for_each(|part| spool.append(part))?;
            self.place = Place::Disk(spool);
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<(Vec<Vec<u8>>, OwnedSemaphorePermit)> {
        match self.place {
            Place::Memory { parts, memory, .. } => Ok((parts, memory)),
            Place::Disk(spool) => {
                let memory = self.budget.reserve(self.lens.iter().sum()).await?;
                Ok((self.lens.into_iter().map(spool.replay()?).collect::<Result<_>>()?, memory))
            }
        }
    }
}

/// Fails once the body passes `limit`, stops or trickles.
fn chunks(body: Body, limit: usize) -> impl Stream<Item = Result<Bytes>> + Send {
    // The time counts from the first wait for the client.
    stream::try_unfold((body.into_data_stream(), 0, None), move |(mut body, seen, began)| async move {
        let began: Instant = began.unwrap_or_else(Instant::now);
        let earned = began + Duration::from_secs(seen as u64 / SLOWEST_BYTES_A_SECOND);
        let chunk = timeout_at(earned.min(Instant::now()) + LONGEST_SILENCE, body.next()).await;
        let chunk = chunk.map_err(|_| Error::new(Code::Timeout, "the request's body is coming too slowly"))?;
        let chunk = chunk.transpose().map_err(|error| Error::bad_request(format!("the body is broken: {error}")))?;
        let seen = seen + chunk.as_ref().map_or(0, Bytes::len);
        if seen > limit { Err(too_large(limit)) } else { Ok(chunk.map(|chunk| (chunk, (body, seen, Some(began))))) }
    })
}

pub fn checked_len(len: u64) -> Result<u32> {
    if len > LARGEST_MESSAGE { Err(too_large(LARGEST_MESSAGE as usize)) } else { Ok(len as u32) }
}

fn too_large(limit: usize) -> Error {
    Error::new(Code::TooLarge, format!("over the limit of {} MiB ({limit} bytes)", limit >> 20))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    const MIB: usize = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn a_body_that_trickles_or_never_ends_gives_its_memory_back() {
        let budget = Budget::new(12 * MIB, std::env::temp_dir());
        for (chunk, refusal) in [(1, "too slowly"), (MIB, "over the limit")] {
            let body = Body::from_stream(stream::repeat(()).then(move |()| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok::<_, Error>(vec![0; chunk])
            }));
            let error = budget.read(body, 8 * MIB).await.unwrap_err();
            assert!(error.to_string().contains(refusal), "{error}");
        }
        let all = [&[SMALL; 12][..], &[9 * MIB]].concat();
        let reserved: Option<Vec<_>> = all.into_iter().map(|bytes| budget.reserve(bytes).now_or_never()).collect();
        assert!(reserved.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_sheds_a_body_that_waits_behind_its_store_but_not_one_behind_a_slow_client() {
        let budget = Budget::new(12 * MIB, std::env::temp_dir()).shedding_load(true);
        let begin =
            async || Upload::begin(&budget, Body::from(vec![0; 8 * MIB]), 8 * MIB).await.map(|(upload, _)| upload);
        let arriving = begin().await.unwrap();
        assert!(matches!(begin().await.unwrap().place, Place::Disk(_)));
        let _being_stored = arriving.finish().await.unwrap();
        assert!(begin().await.is_err_and(|error| error.to_string().contains("storing all that they can")));
    }
}
