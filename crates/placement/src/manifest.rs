//! What an entry of the log says about the bytes that were written ahead of it.

use crate::catalog::Location;
use crate::members::Session;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub writer: Session,
    /// The number under which the holders keep its bytes until the log has passed it.
    pub job: u64,
    /// No later entry of this writer names a job below this.
    pub passed_below: u64,
    pub turn: Turn,
    pub blobs: Vec<Written>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    /// It counts only straight after the writer's entry with the number before.
    InOrder(u64),
    Any,
    /// Its blobs are further copies of ones that the catalog has.
    Repair,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub len: u64,
    /// What the store needs to open it.
    pub label: Vec<u8>,
    pub receipts: Vec<Receipt>,
}

impl Written {
    pub fn locations(&self) -> impl Iterator<Item = Location> {
        self.receipts.iter().map(|receipt| Location { member: receipt.holder.member, offset: receipt.offset })
    }
}

/// A holder's word that it has synced the bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub holder: Session,
    pub offset: u64,
}
