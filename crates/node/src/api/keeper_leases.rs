//! Which senders' channels are held by a claim. Leases end with the incarnation.
//!
//! They live in memory. Among members the keeper has them, and notes each in the store for the next keeper.

use super::error::{Error, Result};
use crate::runtime::Handle;
use crate::store::DocumentEdit;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

const PREFIX: &str = "lease/";

/// A sender, and one of its channels.
pub type Queue = (OfficeId, Option<String>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lease {
    /// The order of the last message of this claim, and of the last that any claim has been given.
    pub last: u64,
    pub furthest: u64,
    /// By [`Leases::now`].
    pub until_ms: u64,
}

pub struct Leases {
    started: Instant,
    table: Mutex<Table>,
}

#[derive(Default)]
pub struct Table {
    /// The keeper's term that `held` is of.
    term: Option<u32>,
    held: HashMap<Queue, Lease>,
    /// Changes that are yet to be noted in the store.
    notes: Vec<(Queue, Option<Lease>)>,
    /// The notes of earlier incarnations.
    stale: Vec<String>,
}

impl Default for Leases {
    fn default() -> Self {
        Self { started: Instant::now(), table: Mutex::default() }
    }
}

impl Leases {
    pub fn now(&self, office: &Handle) -> Duration {
        office.group().map_or_else(|| self.started.elapsed(), |group| group.now())
    }

    pub fn lock(&self, office: &Handle, term: u32) -> Result<MutexGuard<'_, Table>> {
        let mut table = self.table.lock();
        if table.term != Some(term) {
            *table =
                Table { term: Some(term), ..if office.group().is_some() { load(office)? } else { Table::default() } };
        }
        Ok(table)
    }

    /// Call before a claim is answered, and with no wait since its leases were set, so that notes keep their order.
    pub async fn note(&self, office: &Handle, term: u32) -> Result<()> {
        let (notes, stale) = {
            let mut table = self.table.lock();
            (std::mem::take(&mut table.notes), std::mem::take(&mut table.stale))
        };
        if office.group().is_none() || notes.is_empty() && stale.is_empty() {
            return Ok(());
        }
        let name =
            |queue: &Queue| own_prefix(office) + &serde_json::to_string(queue).expect("plain data always encodes");
        let bytes = |lease: Lease| postcard::to_stdvec(&lease).expect("numbers always encode");
        let notes = notes.into_iter().map(|(queue, lease)| (name(&queue), lease.map(bytes)));
        let edits: Vec<DocumentEdit> = notes.chain(stale.into_iter().map(|name| (name, None))).collect();
        office.note_as_keeper(term, edits).await?.map_err(|failure| Error::refused(failure, office))
    }
}

fn own_prefix(office: &Handle) -> String {
    format!("{PREFIX}{:016x}/", office.incarnation.0)
}

fn load(office: &Handle) -> Result<Table> {
    let (reader, prefix, mut table) = (office.reader(), own_prefix(office), Table::default());
    for name in reader.document_names(PREFIX)? {
        let queue = name.strip_prefix(&prefix).and_then(|queue| serde_json::from_str(queue).ok());
        match queue.zip(reader.document(&name)?.and_then(|bytes| postcard::from_bytes(&bytes).ok())) {
            Some((queue, lease)) => drop(table.held.insert(queue, lease)),
            None => table.stale.push(name),
        }
    }
    Ok(table)
}

impl Table {
    pub fn get(&self, queue: &Queue) -> Option<Lease> {
        self.held.get(queue).copied()
    }

    pub fn set(&mut self, queue: Queue, lease: Lease) {
        self.held.insert(queue.clone(), lease);
        self.notes.push((queue, Some(lease)));
    }

    pub fn forget(&mut self, is_finished: impl Fn(&Queue, Lease) -> bool) {
        self.notes
            .extend(self.held.extract_if(|queue, lease| is_finished(queue, *lease)).map(|(queue, _)| (queue, None)));
    }

    /// How long after `now` the next one ends.
    pub fn next_expiry(&self, now: Duration) -> Option<Duration> {
        let ends = self.held.values().map(|lease| Duration::from_millis(lease.until_ms));
        ends.filter(|until| *until > now).min().map(|until| until - now)
    }
}
