//! The steps from a checked ledger to a share on the wire. Each type comes only from the one before it.

use crate::{Lane, Ledger};
use splitmesh_planted::{Bug, is_planted};

/// A ledger that has passed [`Ledger::check`].
#[derive(Debug)]
pub struct Checked(Ledger);

/// A checked ledger on its way to the disk.
#[derive(Debug)]
pub struct Unsynced {
    ledger: Ledger,
    write: u64,
}

/// A ledger that is both checked and durable.
#[derive(Debug)]
pub struct Permit(Ledger);

/// A checked ledger for key shares that belong to no message yet. It need not be durable: they say nothing of any
/// message until one spends them, and that one's own ledger then lists their lanes.
#[derive(Debug)]
pub struct StockPermit(Ledger);

/// Leave to send one share along one lane. Only a permit can give it:
///
/// ```compile_fail,E0451
/// use splitmesh_flow::{Clearance, Lane};
/// fn forge(lane: Lane) -> Clearance {
///     Clearance { index: 0, lane }
/// }
/// ```
#[derive(Debug)]
pub struct Clearance {
    index: u16,
    lane: Lane,
}

impl Checked {
    pub(crate) fn new(ledger: Ledger) -> Self {
        Self(ledger)
    }

    pub fn ledger(&self) -> &Ledger {
        &self.0
    }

    /// Names the write that stores this ledger. One that was read from the store is write 0.
    pub fn written_as(self, write: u64) -> Unsynced {
        Unsynced { ledger: self.0, write }
    }
}

impl StockPermit {
    pub fn new(checked: Checked) -> Self {
        Self(checked.0)
    }

    /// No coalition sees more of its lanes than this. The first so many may carry stock.
    pub fn z(&self) -> u16 {
        self.0.z()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.0
    }

    /// Each carries a share of the stock's seed.
    pub fn lanes(&self) -> &[Lane] {
        self.0.lanes()
    }

    /// Stock is never repaired, so it goes on its own lane or not at all.
    pub fn clear(&self, index: u16) -> Option<Clearance> {
        Some(Clearance { index, lane: *self.lanes().get(usize::from(index))? })
    }
}

impl Unsynced {
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Yields the permit once the ledger's write is among the first `durable_writes`.
    pub fn synced(self, durable_writes: u64) -> Result<Permit, Unsynced> {
        if durable_writes >= self.write { Ok(Permit(self.ledger)) } else { Err(self) }
    }
}

impl Permit {
    pub fn ledger(&self) -> &Ledger {
        &self.0
    }

    /// Clears share `index` for `lane`, if the ledger gives that share to each slot on it.
    pub fn clear(&self, index: u16, lane: Lane) -> Option<Clearance> {
        let planned = *self.0.lanes().get(usize::from(index))?;
        let allowed = lane == planned || lane.slots().all(|slot| self.0.share_at(slot) == Some(index));
        (allowed || is_planted(Bug::RetryOffLedger)).then_some(Clearance { index, lane })
    }
}

impl Clearance {
    pub fn index(&self) -> u16 {
        self.index
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }
}
