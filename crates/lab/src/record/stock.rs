//! Joins the stock that relays saw to the messages that spent it. Such a relay may see no frame of the message.

use super::RelayRef;
use crate::tap::{Spending, StockEvent, StockRow};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stock {
    pub rows: BTreeSet<(StockRow, RelayRef)>,
    pub spendings: BTreeSet<Spending>,
}

impl Stock {
    pub fn note(&mut self, relay: RelayRef, event: StockEvent) {
        match event {
            StockEvent::Seen(row) => self.rows.insert((row, relay)),
            StockEvent::Spent(spending) => self.spendings.insert(spending),
        };
    }

    /// Each relay that saw any of the columns in a row that was spent, with the share that the row became.
    pub fn seen_of<'a>(&'a self, spending: &'a Spending) -> impl Iterator<Item = (RelayRef, u16)> {
        let bound = |start| (StockRow { stock: spending.stock(), start, columns: 0, row: 0, head: None }, RelayRef(0));
        let near = self.rows.range(bound(spending.start.saturating_sub(u16::MAX.into()))..bound(spending.end()));
        near.filter(|(seen, _)| seen.start + u64::from(seen.columns) > spending.start).filter_map(|(seen, relay)| {
            let index = spending.rows.iter().position(|&row| row == seen.row)?;
            Some((*relay, index as u16))
        })
    }
}
