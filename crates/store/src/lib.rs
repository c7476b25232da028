//! An office's durable state: the protocol's tables, on disk and encrypted.
//!
//! | file | holds |
//! | --- | --- |
//! | `store.db` | SQLite: outbox, inbox, ledgers and conversations, and no content |
//! | `bodies` | Bodies, envelopes, keys and documents, overwritten with zeros once they are done with |
//! | `redo` | What commits have changed in pages since the last checkpoint. SQLite's `store.db-wal` is derived from it |
//! | `commits` | The number of the last commit, which exposes a log that has lost its end |
//! | `parity` | Sums over the database's pages, which give back bad ones |
//! | `versions` | The checksums of the pages that were written last, which expose a dropped write |
//! | `ballast` | Nothing. A plain office gives its room up when the disk is full |
//!
//! One thread owns the [`Store`] and changes it a [`Commit`] at a time. Others look through a [`Reader`].
//!
//! | part | job |
//! | --- | --- |
//! | `recover`, `commit`, `counter`, `reader` | Opening a store, changing it, counting the changes and reading it |
//! | `tables`, `history` | The rows, and the blocks into which settled messages are packed |
//! | `database` | The SQLite file, its redo log, and what finds and undoes damage to it |
//! | `content` | The file of bodies |
//! | `cipher`, `clock`, `disk` | Encryption, running time, and who may take the last of the disk |
//! | `upkeep` | The work between commits |
//! | `replica`, `placed` | What only a member has: a store that follows the log, and content that lies with other members |
//! | `backup`, `repair`, `rebuild`, `upgrade` | Copying a whole store: to keep it, to salvage it, to change its key or its format |

mod backup;
mod cipher;
mod clock;
mod commit;
mod content;
mod counter;
mod database;
mod disk;
mod error;
mod history;
mod placed;
mod reader;
mod rebuild;
mod recover;
mod repair;
mod replica;
mod tables;
mod upgrade;
mod upkeep;

#[cfg(test)]
mod tests;

pub use backup::restore::Restored;
pub use backup::{Backups, Lacks, verify_backup};
pub use cipher::{DiskKey, ValueKey, random};
pub use clock::Clock;
pub use commit::Commit;
pub use content::body_disk::BodyDisk;
pub use content::parity::{read_blocks, strip as strip_parity, unstrip as unstrip_parity};
pub use content::pins::Pins;
pub use content::spool::{Replay, Spool};
pub use content::wear::{WearWatch, Worn};
pub use database::FileId;
pub use database::pages::SUSPECT_MARK;
pub use database::parity::sum_new_database;
pub use database::redo::Bases as RedoBases;
pub use disk::{Disk, Gauge};
pub use error::{Error, Result};
pub use history::Offer;
pub use placed::{
    Adoption, Copies, Item, Locator, Opened, Page, Part, Peers, Placements, Sealer, Slot, Staged, Staging, Survey,
    lacks_parity, wait_for,
};
pub use reader::filter::Filter;
pub use reader::unsent::Unsent;
pub use reader::{HistoryUse, InboxFilter, Reader};
pub use rebuild::rekey::rekey;
pub use recover::FIRST_STORE_MARK;
pub use repair::{Repaired, WrittenOff, for_each_leaf_row, repair, repair_as};
pub use replica::group_log;
pub use replica::scrub::Scrub;
pub use replica::snapshot::Snapshot;
pub use replica::syncer::Syncer;
pub use tables::documents::{DISPATCH_PREFIX, DocumentEdit, FILE_PREFIX, LETTER_PREFIX, REMOVED_PREFIX};
pub use tables::failures::Failures;
pub use tables::files::staged_name;
pub use tables::keys::{ResumableHasher, RetryKeyHasher, among, as_part_of, retry_key, with_name};
pub use tables::old_pieces::{OLD_PIECE_TYPE, OldFile, OldPiece};
pub use tables::rows::{InboxRow, LedgerRow, Owner, Replication, SentRow, Stage, Totals};
pub use tables::times::{Fate, Progressed, Times};
pub use upkeep::Upkeep;

use content::bodies::{Bodies, BodyFile};
use database::Database;
use database::commit_count::CommitCount;
use database::mender::Mender;
use splitmesh_placement::{MemberId, Members};
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{self, Backlog, KeySize, Load, Loaded, OutboxUsage};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use upkeep::prune;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub outbox: store::Limits,
    /// How long a settled message and its ledger are kept, in running time.
    pub retention: Duration,
    /// Past this size of the database, they are kept for less.
    pub history_bytes: u64,
}

enum Role {
    Plain {
        incarnation: Incarnation,
        bodies: Box<Bodies>,
    },
    /// Its incarnation and running time come from the log, and other threads write its file of bodies.
    Replica {
        member: MemberId,
        placements: Placements,
    },
}

pub struct Store {
    dir: PathBuf,
    key: DiskKey,
    role: Role,
    limits: Limits,
    clock: Clock,
    db: Database,
    mender: Arc<Mender>,
    /// Whether its commits are made as for a store with no other to copy from. `None` until it has been opened.
    was_alone: Option<bool>,
    file: BodyFile,
    pins: Pins,
    history_watchers: history::Watchers,
    /// Empty for a plain office.
    members: Members,
    commit_count: CommitCount,
    /// `None` until a commit has been finished early.
    counter: Option<counter::Counter>,
    totals: Totals,
    backlogs: BTreeMap<OfficeId, Backlog>,
    usage: OutboxUsage,
    /// For each body that messages share, by its offset, how many they are.
    sharers: BTreeMap<u64, u64>,
    packing: prune::Packing,
    /// The number of the last commit before the latest checkpoint.
    checkpointed: u64,
    /// The database's log may still have them.
    has_erased_rows: bool,
    /// When a plain office's leases run out. The running time must be stored then, or a crash would revive them.
    lease_ends: BTreeMap<store::LeaseKey, splitmesh_protocol::Time>,
    doubt: Option<commit::Doubt>,
    /// `None` until it has looked.
    has_ballast: Option<bool>,
    key_size: KeySize,
    /// It has been restored, copied or set back since its last start.
    is_newly_old: bool,
    /// Its last commit was made in another file.
    was_moved: bool,
}

impl Store {
    pub fn clock(&self) -> Clock {
        self.clock
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.clock = clock;
    }

    pub fn set_key_size(&mut self, key_size: KeySize) {
        self.key_size = key_size;
    }

    /// The bytes of queued mail that has no key yet.
    pub fn to_key(&self) -> u64 {
        self.usage.to_key()
    }

    pub fn footprint(&self) -> splitmesh_protocol::store::Footprint {
        self.usage.footprint()
    }

    /// The rows of the outbox whose content has been released.
    pub fn released_rows(&self) -> u64 {
        self.totals.header.outbox_messages - self.usage.messages()
    }

    /// Whether it has been restored, copied or set back since it was last written to.
    pub fn is_newly_old(&self) -> bool {
        self.is_newly_old
    }

    /// The same for a member's, which counts as old only if it has nobody to catch up with.
    pub fn was_moved(&self) -> bool {
        self.was_moved
    }

    /// Running time.
    pub fn now(&self) -> Duration {
        if self.is_replica() { self.totals.running_time } else { self.clock.now() }
    }

    fn is_replica(&self) -> bool {
        matches!(self.role, Role::Replica { .. })
    }

    /// `None` for a member's.
    fn bodies(&mut self) -> Option<&mut Bodies> {
        if let Role::Plain { bodies, .. } = &mut self.role { Some(bodies) } else { None }
    }

    pub fn owner(&self) -> OfficeId {
        self.totals.owner.office
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn disk(&self) -> Result<Disk> {
        Ok(self.file.disk(self.totals.space)?)
    }

    pub fn gauge(&self) -> Gauge {
        Gauge { bodies: self.file_of_bodies(), in_use: self.totals.space, header: self.totals.header }
    }

    /// One thread encrypts and writes large commits' content, until more are added.
    pub fn add_writers(&self, count: u16) -> Result<()> {
        let Role::Plain { bodies, .. } = &self.role else { return Ok(()) };
        Ok((0..count).try_for_each(|_| bodies.add_writer())?)
    }

    pub fn reader(&self) -> Result<Reader> {
        Reader::open(&self.dir, self.db.cipher.clone(), self.limits.history_bytes)
    }

    pub fn backups(&self) -> Backups {
        Backups::new(
            self.dir.clone(),
            self.key.clone(),
            self.db.cipher.clone(),
            self.pins.clone(),
            self.history_watchers.clone(),
        )
    }

    pub fn load(&self, request: &Load) -> Result<Loaded> {
        reader::outbox::load(&self.db, &self.file, request)
    }

    pub fn mend(&mut self, worn: &Worn) {
        if let Some(Err(error)) = self.bodies().map(|bodies| bodies.mend(worn)) {
            tracing::warn!(%error, "cannot write a bad block of `bodies` again");
        }
    }

    pub fn has_bytes_to_erase(&self) -> bool {
        self.counter.as_ref().is_some_and(counter::Counter::holds_freed_bytes)
            || matches!(&self.role, Role::Plain { bodies, .. } if bodies.has_bytes_to_erase())
    }

    /// Zeroes some of the space that has lain unused since the last call, and says if more is due at once.
    pub fn erase(&mut self) -> Result<bool> {
        self.release_if_counted();
        Ok(self.bodies().map_or(Ok(false), Bodies::erase)?)
    }
}
