//! Leases on the inbox. Any member may propose one, and the order of the log decides who gets it.

use super::{Change, Tables};
use crate::{Incarnation, Time};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;

/// One sender's channel in the inbox: the unit that a claim holds. `None` is the default channel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InboxQueue {
    pub from: OfficeId,
    pub channel: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseKey {
    Queue(InboxQueue),
    /// What readers that make no claims take turns with.
    Turn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// Random, and new with each change.
    pub version: u64,
    /// The lease ends with this incarnation.
    pub incarnation: Incarnation,
    /// In running time. `None` once it has been released.
    pub until: Option<Time>,
    /// The scoped token that took it, as the API names the owners of things.
    pub holder: Option<String>,
    /// The member that granted it.
    pub member: u16,
    /// The order of the last message that it holds.
    pub last: u64,
    /// The messages up to this order were held by a lease that lapsed.
    pub lapsed_through: u64,
    /// By rising order: the messages up to each order have been claimed so many times.
    pub attempts: Vec<(u64, u32)>,
}

/// Takes effect only if the stored lease still has the version `expected`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseEdit {
    pub key: LeaseKey,
    pub expected: Option<u64>,
    /// `None` deletes.
    pub lease: Option<Lease>,
}

pub fn edit<T: Tables>(tables: &mut T, edits: &[LeaseEdit]) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for LeaseEdit { key, expected, lease } in edits {
        if tables.lease(key)?.map(|stored| stored.version) == *expected {
            tables.put_lease(key, lease.as_ref())?;
            changes.push(Change::Leased(key.clone(), lease.clone()));
        }
    }
    Ok(changes)
}
