//! Bounds the memory of all bodies together. One that does not fit waits its turn.
//!
//! A turn is short, however slow the client: a body that outlasts it moves to a spool on disk.

use crate::error::{Error, Result};
use crate::types::Code;
use splitmesh_sharing::MAX_BODY;
use splitmesh_store::Spool;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

const UNIT: usize = 1024;
pub const SMALL: usize = 256 << 10;
const LONGEST_QUEUE: Duration = Duration::from_secs(60);
/// For a body of up to the largest message's size.
const TURN: Duration = Duration::from_millis(100);
const MOST_SPOOLED: usize = 1 << 30;

/// Small bodies have a pool of their own, so that they never wait behind a large one.
pub struct Budget {
    small: Pool,
    large: Pool,
    /// A unit for each message of a batch that is being accepted: about what its labels, key and receipt take.
    labels: Pool,
    spool_dir: PathBuf,
    spool_room: Arc<Semaphore>,
    /// Bytes of small bodies that a full disk has left in memory.
    overflow_room: Arc<Semaphore>,
    /// Whether a body that would wait behind those that are being stored waits unread, and is not spooled.
    sheds_load: bool,
}

struct Pool {
    units: usize,
    free: Arc<Semaphore>,
    /// Less the memory of bodies that their clients are still sending.
    not_arriving: Arc<Semaphore>,
}

impl Pool {
    fn of(bytes: usize) -> Self {
        let all = || Arc::new(Semaphore::new(bytes / UNIT));
        Self { units: bytes / UNIT, free: all(), not_arriving: all() }
    }

    async fn reserve(&self, units: usize) -> Result<OwnedSemaphorePermit> {
        let units = units.clamp(1, self.units) as u32;
        let permit = timeout(LONGEST_QUEUE, self.free.clone().acquire_many_owned(units)).await;
        let busy = || Error::new(Code::Busy, "other requests hold all of this office's memory: try again");
        permit.ok().and_then(|permit| permit.ok()).ok_or_else(busy)
    }
}

/// Counts a body's memory as waiting for its client.
pub struct Arriving {
    _units: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(bytes: usize, spool_dir: PathBuf) -> Self {
        let spool_room = Arc::new(Semaphore::new(MOST_SPOOLED));
        Self {
            small: Pool::of(bytes / 4),
            large: Pool::of(bytes / 4 * 3),
            labels: Pool::of(bytes),
            spool_dir,
            spool_room,
            overflow_room: Arc::new(Semaphore::new(bytes / 4)),
            sheds_load: false,
        }
    }

    /// For a member, whose disk binds first. Spooling would take from it the very time that the stored bodies wait for.
    /// It also holds each large body three times: as it came, sealed, and on its way to the other holders.
    pub fn shedding_load(self, sheds_load: bool) -> Self {
        let large = if sheds_load { Pool::of(self.large.units * UNIT / 3) } else { self.large };
        Self { sheds_load, large, ..self }
    }

    fn pool(&self, bytes: usize) -> &Pool {
        if bytes <= SMALL { &self.small } else { &self.large }
    }

    pub fn arriving(&self, bytes: usize, memory: &OwnedSemaphorePermit) -> Arriving {
        Arriving {
            _units: self.pool(bytes).not_arriving.clone().try_acquire_many_owned(memory.num_permits() as u32).ok(),
        }
    }

    /// Whether a body of this size waits for a member's store, and not for slow clients.
    pub fn waits_for_store(&self, bytes: usize) -> bool {
        let Pool { units, free, not_arriving } = self.pool(bytes);
        self.sheds_load && not_arriving.available_permits().saturating_sub(free.available_permits()) > units / 2
    }

    /// What is larger than its whole pool takes all of it, and so goes alone.
    pub async fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        self.pool(bytes).reserve(bytes.div_ceil(UNIT)).await
    }

    /// For what nobody waits for yet. It never takes the second half of a pool, nor passes a request that waits.
    pub fn reserve_spare(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let (pool, units) = (self.pool(bytes), bytes.div_ceil(UNIT).max(1));
        let is_spare = pool.free.available_permits() >= pool.units / 2 + units;
        is_spare.then(|| pool.free.clone().try_acquire_many_owned(units as u32).ok())?
    }

    /// Call with the bodies' memory held, so that no slow client ever holds this.
    pub async fn reserve_labels(&self, messages: usize) -> Result<OwnedSemaphorePermit> {
        self.labels.reserve(messages).await
    }

    pub fn spool(&self) -> Result<Spooled> {
        let spool = Spool::create(&self.spool_dir).map_err(spool_failed)?;
        let (room, overflow_room) = (take_room(&self.spool_room, 0)?, take_room(&self.overflow_room, 0)?);
        Ok(Spooled { spool, room, overflow: Vec::new(), overflow_room })
    }
}

pub fn overloaded() -> Error {
    Error::new(Code::Busy, "the members are storing all that they can, and nothing was changed: try again")
}

/// Until when a body may keep the memory that it has just been given.
pub fn end_of_turn(bytes: usize) -> Instant {
    Instant::now() + TURN * bytes.div_ceil(MAX_BODY).max(1) as u32
}

/// A spool that counts against the budget.
pub struct Spooled {
    spool: Spool,
    room: OwnedSemaphorePermit,
    /// The end of a small body that the disk has refused. Such a request may be the one that frees the disk.
    overflow: Vec<u8>,
    overflow_room: OwnedSemaphorePermit,
}

impl Spooled {
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.room.merge(take_room(self.room.semaphore(), bytes.len())?);
        let is_small = self.room.num_permits() <= SMALL;
        while self.overflow.is_empty() && !bytes.is_empty() {
            match self.spool.write(bytes) {
                Ok(taken) => bytes = &bytes[taken..],
                Err(_) if is_small => break,
                Err(error) => return Err(spool_failed(error)),
            }
        }
        if !is_small && !bytes.is_empty() {
            return Err(spool_failed(io::ErrorKind::StorageFull.into()));
        }
        self.overflow_room.merge(take_room(self.overflow_room.semaphore(), bytes.len())?);
        self.overflow.extend_from_slice(bytes);
        Ok(())
    }

    /// The function gives the next so many bytes.
    pub fn replay(self) -> Result<impl FnMut(usize) -> Result<Vec<u8>> + Send> {
        let (mut replay, room) =
            (self.spool.replay_as_it_is().chain(io::Cursor::new(self.overflow)), (self.room, self.overflow_room));
        Ok(move |len| {
            let (mut bytes, _still_counted) = (vec![0; len], &room);
            replay.read_exact(&mut bytes).map_err(spool_failed)?;
            Ok(bytes)
        })
    }
}

fn take_room(room: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit> {
    let busy = |_| Error::new(Code::Busy, "slow requests hold all the disk that this office lends them: try again");
    room.clone().try_acquire_many_owned(bytes as u32).map_err(busy)
}

fn spool_failed(error: io::Error) -> Error {
    Error::new(Code::DiskFull, format!("this office cannot use its disk: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    const MIB: usize = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn large_bodies_take_turns_and_small_ones_pass_them() {
        let budget = Budget::new(12 * MIB, std::env::temp_dir());
        let first = budget.reserve(8 * MIB).await.unwrap();
        let mut second = Box::pin(budget.reserve(8 * MIB));
        assert!((&mut second).now_or_never().is_none());
        assert!(budget.reserve(SMALL).now_or_never().is_some());
        drop(first);
        let _second = second.await.unwrap();
        assert!(budget.reserve(8 * MIB).await.unwrap_err().to_string().contains("memory"));
    }
}
