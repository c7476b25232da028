//! What the store's thread does between commits: erasing, pruning, checkpoints, and watching the disk's free space.
//! It goes by the store's clock alone, so the simulator runs it too.
//!
//! `prune` keeps the history within its limits, `ballast` keeps room for the database, and `checkpoint` empties its log.

mod ballast;
mod checkpoint;
pub mod prune;

pub(crate) use ballast::FILE as BALLAST_FILE;

use crate::{Disk, Result, Store};
use splitmesh_protocol::{RoomReporter, Time};
use std::time::{Duration, Instant};

/// Freed space is zeroed within two of these.
const ERASE_ROUND: Duration = Duration::from_millis(250);
/// So long at most, a lone store has a commit only in its log.
const CHECKPOINT_WITHIN: Duration = Duration::from_secs(5);
/// So long after a row has been erased, the log is rid of it and of all that went meanwhile.
const WIPE_WITHIN: Duration = Duration::from_secs(30);
/// The most running time that a crash can add to a deadline.
const PRUNE_WITH_OUTBOX: Duration = Duration::from_secs(60);
/// Between steps of packing and forgetting, so that they leave most of the thread to messages.
const PRUNE_PAUSE: Duration = Duration::from_millis(8);
/// On a slow disk that pause is so many times as long as a step's commit.
const PRUNE_PAUSE_IN_COMMITS: u32 = 8;
const LEASE_PAUSE: Duration = Duration::from_secs(1);
const PRUNE_IDLE: Duration = Duration::from_secs(3600);
/// While senders may be waiting for room, which another program can free.
const MEASURE_ROOM_EVERY: Duration = Duration::from_secs(2);

pub struct Upkeep {
    erase_at: Option<Time>,
    checkpoint_at: Option<Time>,
    wipe_at: Option<Time>,
    pruned_at: Time,
    has_more_to_prune: bool,
    inbox_room: RoomReporter,
}

impl Upkeep {
    pub fn new(store: &Store) -> Self {
        let has_more_to_prune = store.totals().header.accepted > 0;
        Self {
            erase_at: None,
            checkpoint_at: None,
            wipe_at: None,
            pruned_at: store.clock.now(),
            has_more_to_prune,
            inbox_room: RoomReporter::default(),
        }
    }

    pub fn due_at(&mut self, store: &Store) -> Instant {
        Instant::now() + self.due_in(store)
    }

    /// How long it has nothing to do.
    pub fn due_in(&mut self, store: &Store) -> Duration {
        if self.erase_at.is_none() && store.has_bytes_to_erase() {
            self.erase_at = Some(store.clock.now() + ERASE_ROUND);
        }
        self.checkpoint_at = store
            .has_commits_in_log_alone()
            .then(|| self.checkpoint_at.unwrap_or(store.clock.now() + CHECKPOINT_WITHIN));
        self.wipe_at = store.has_erased_rows.then(|| self.wipe_at.unwrap_or(store.clock.now() + WIPE_WITHIN));
        let is_room_short = self.inbox_room.is_short(&store.totals().header);
        let measure_at = is_room_short.then(|| store.clock.now() + MEASURE_ROOM_EVERY);
        [self.erase_at, self.checkpoint_at, self.wipe_at, measure_at]
            .into_iter()
            .flatten()
            .fold(self.prune_at(store), Time::min)
            .saturating_sub(store.clock.now())
    }

    /// Fails as a [checkpoint](Store::checkpoint) does.
    pub fn do_what_is_due(&mut self, store: &mut Store) -> Result<()> {
        store.commit_as_company_allows()?;
        if self.erase_at.is_some_and(|at| at <= store.clock.now()) {
            self.erase(store);
        }
        if self.prune_at(store) <= store.clock.now() {
            self.prune(store);
        }
        if self.wipe_at.take_if(|at| *at <= store.clock.now()).is_some() {
            store.wipe_log().or_else(|error| if error.is_lack_of_room() { Ok(()) } else { Err(error) })?;
        }
        let has_rested = self.checkpoint_at.take_if(|at| *at <= store.clock.now()).is_some();
        if has_rested || store.is_checkpoint_due() { store.checkpoint() } else { Ok(()) }
    }

    pub fn finish(&mut self, store: &mut Store) {
        self.prune(store);
        if let Some(Err(error)) = store.has_erased_rows.then(|| store.wipe_log()) {
            tracing::warn!(%error, "cannot rid the database's log of erased rows");
        }
        // The log keeps what this does not copy.
        let _ = store.checkpoint();
        // Two rounds cover all that has been freed.
        for _ in 0..2 {
            while store.erase().unwrap_or(false) {}
        }
    }

    /// The disk that the inbox may still take, if the office must hear of it.
    pub fn new_inbox_room(&mut self, store: &Store) -> Option<u64> {
        self.new_inbox_room_on(store.disk().ok()?, store)
    }

    /// A write has found no room, whatever the disk shows.
    pub fn no_inbox_room(&mut self, store: &Store) -> Option<u64> {
        self.inbox_room.report(0, &store.totals().header)
    }

    /// The next measurement is news, whatever it is.
    pub fn forget_inbox_room(&mut self) {
        self.inbox_room = RoomReporter::default();
    }

    pub fn new_inbox_room_on(&mut self, disk: Disk, store: &Store) -> Option<u64> {
        let header = store.totals().header;
        self.inbox_room
            .report(if store.is_replica() { disk.inbox_room() } else { disk.room_to_receive(&header) }, &header)
    }

    fn erase(&mut self, store: &mut Store) {
        self.erase_at = match store.erase() {
            Ok(has_more) => has_more.then(|| store.clock.now()),
            Err(error) => {
                tracing::warn!(%error, "cannot erase settled messages yet");
                Some(store.clock.now() + PRUNE_WITH_OUTBOX)
            }
        };
    }

    fn prune_at(&self, store: &Store) -> Time {
        let pause = match store.totals().header.outbox_messages {
            _ if self.has_more_to_prune || store.has_spans_to_pack() => {
                PRUNE_PAUSE.max(store.packing.disk_wait * PRUNE_PAUSE_IN_COMMITS)
            }
            0 => PRUNE_IDLE,
            _ => PRUNE_WITH_OUTBOX,
        };
        // A disk that fails is not tried without a pause.
        let for_lease = store.next_lease_end().map_or(Time::MAX, |end| end.max(self.pruned_at + LEASE_PAUSE));
        for_lease.min(self.pruned_at + pause)
    }

    /// Stores the running time, and prunes by it.
    fn prune(&mut self, store: &mut Store) {
        self.pruned_at = store.clock.now();
        self.has_more_to_prune = store.prune(store.now()).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot prune old ledgers yet");
            false
        });
    }
}
