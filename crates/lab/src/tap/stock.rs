//! What a tap sees of stock: its rows on their way, and later the headers that say which message spends which columns.

use serde::{Deserialize, Serialize};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;

/// One table of stock, in which no two columns have the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StockId {
    pub from: OfficeId,
    pub to: OfficeId,
    pub incarnation: Incarnation,
}

/// Some columns of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StockRow {
    pub stock: StockId,
    pub start: u64,
    pub columns: u16,
    pub row: u16,
    /// Its first bytes.
    pub head: Option<[u8; 8]>,
}

/// The columns that one message's shares begin with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spending {
    pub id: MessageId,
    pub sharing: Incarnation,
    pub n: u16,
    pub z: u16,
    pub k: u16,
    pub start: u64,
    pub columns: u16,
    /// Share `i` begins with the `i`th of these.
    pub rows: Vec<u16>,
}

impl Spending {
    pub fn stock(&self) -> StockId {
        StockId { from: self.id.from, to: self.id.to, incarnation: self.sharing }
    }

    pub fn end(&self) -> u64 {
        self.start + u64::from(self.columns)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StockEvent {
    Seen(StockRow),
    Spent(Spending),
}
