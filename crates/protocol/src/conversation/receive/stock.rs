//! Key shares that a sender has sent ahead of its messages. They live only in memory.

use crate::conversation::context::Context;
use crate::wire::{Bits, Spend, StockAck, StockFrame};
use crate::{OfficeTuning, Time};
use splitmesh_sharing::{Batch, Seed, SeedShare, Stock};
use std::collections::BTreeMap;
use std::ops::Range;

/// An ack lists so many batches, in case the one before it was lost.
const BATCHES_ACKED: usize = 2;

enum Content {
    /// Room for all its rows, end to end, and the shares of its seed while they are too few.
    Arriving(Vec<u8>, Vec<(u16, SeedShare)>),
    Usable(Batch),
}

struct Held {
    content: Content,
    columns: u16,
    z: u16,
    /// The frames that have come.
    have: Bits,
    /// The columns that have been taken, counted from its first.
    spent: Bits,
    begun_at: Time,
}

impl Held {
    fn usable(&self) -> Option<&Batch> {
        if let Content::Usable(batch) = &self.content { Some(batch) } else { None }
    }

    /// Erases what it has of these columns, for good. Returns whether none of them had been spent.
    fn spend(&mut self, columns: Range<u64>) -> bool {
        let Content::Usable(batch) = &mut self.content else { return true };
        batch.erase(columns.clone());
        let within = |column: u64| column.saturating_sub(batch.start).min(self.columns.into()) as u16;
        let mut is_new = true;
        for column in within(columns.start)..within(columns.end) {
            is_new &= !self.spent.contains(column);
            self.spent.insert(column);
        }
        is_new
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.spent.byte_len()
            + match &self.content {
                Content::Arriving(bytes, shares) => bytes.len() + shares.capacity() * size_of::<(u16, SeedShare)>(),
                Content::Usable(batch) => batch.bytes.len(),
            }
    }
}

#[derive(Default)]
pub(super) struct HeldStock {
    /// By first column.
    batches: BTreeMap<u64, Held>,
    /// The sender has no use for any column below this.
    floor: u64,
}

impl HeldStock {
    pub fn bytes(&self) -> usize {
        self.batches.values().map(Held::bytes).sum()
    }

    /// No sender may hold more than is still free, so there is always room for the next.
    fn room(&self, cx: &Context) -> usize {
        let most = cx.tuning.stock_columns * usize::from(u8::MAX) / 4;
        cx.room.for_their_stock.min(most).saturating_sub(self.bytes())
    }

    pub fn wants(&self, cx: &Context, &StockFrame { header, .. }: &StockFrame) -> bool {
        match self.batches.get(&header.start) {
            Some(held) => (held.columns, held.z) == (header.columns, header.z) && !held.have.contains(header.row),
            None => {
                header.start >= self.floor
                    && cx.tuning.stock_batch.contains(&header.columns.into())
                    && usize::from(header.columns) * usize::from(header.rows()) <= self.room(cx)
            }
        }
    }

    /// Takes a frame that it wants. Returns whether its batch now has its seed and all its rows.
    pub fn add(&mut self, now: Time, &StockFrame { header, data, .. }: &StockFrame) -> bool {
        let (start, width, needed) = (header.start, usize::from(header.columns), usize::from(header.z) + 1);
        let floor = self.floor.max(start.saturating_sub(header.unspent.into()));
        // The train that spent them may never have arrived.
        self.batches.values_mut().for_each(|held| _ = held.spend(self.floor..floor));
        self.floor = floor;
        self.batches.retain(|start, held| start + u64::from(held.columns) > self.floor);
        let held = self.batches.entry(start).or_insert_with(|| Held {
            content: Content::Arriving(vec![0; width * usize::from(header.rows())], Vec::with_capacity(needed)),
            columns: header.columns,
            z: header.z,
            have: Bits::default(),
            spent: Bits::default(),
            begun_at: now,
        });
        held.have.insert(header.row);
        let (Content::Arriving(bytes, _) | Content::Usable(Batch { bytes, .. })) = &mut held.content;
        if let Some(row) = bytes.chunks_mut(width).nth(header.row.into()) {
            row.copy_from_slice(data);
        }
        if let Content::Arriving(bytes, shares) = &mut held.content {
            shares.push((header.row, header.seed_share));
            if shares.len() == needed
                && let Ok(seed) = Seed::join(shares)
            {
                held.content = Content::Usable(Batch { start, width, bytes: std::mem::take(bytes), seed });
            }
        }
        held.usable().is_some() && (0..header.rows()).all(|row| held.have.contains(row))
    }

    /// What a transfer's first shares begin with, or nothing if any part of that is missing. Its sender then repairs it.
    /// A column is given once, so that stock from another copy of the sender's memory cannot spoil the repair too.
    pub fn take(&mut self, spend: &Spend) -> Vec<Vec<u8>> {
        let (columns, rows) = (spend.range(), spend.rows());
        let whole = self.batches.values().filter(|held| rows.iter().all(|row| held.have.contains(*row)));
        let stock = Stock::cut(whole.filter_map(Held::usable), columns.clone(), rows.clone());
        let mut is_new = true;
        for held in self.batches.values_mut() {
            is_new &= held.spend(columns.clone());
        }
        while let Some(first) =
            self.batches.first_entry().filter(|first| first.get().spent.count() >= first.get().columns.into())
        {
            let (start, held) = first.remove_entry();
            self.floor = self.floor.max(start + u64::from(held.columns));
        }
        stock.filter(|_| is_new).map_or(Vec::new(), |stock| stock.masked(&spend.nonce))
    }

    /// Drops what its sender can no longer spend. Returns when to look again.
    pub fn expire(&mut self, now: Time, tuning: &OfficeTuning) -> Time {
        let ends_at = |batch: &Held| batch.begun_at + tuning.stock_life + tuning.idle_transfer;
        self.batches.retain(|_, batch| now < ends_at(batch));
        self.batches.values().map(ends_at).min().unwrap_or(Time::MAX)
    }

    pub fn ack(&self, cx: &Context) -> Option<StockAck> {
        let usable = self.batches.iter().filter(|(_, held)| held.usable().is_some());
        let newest = usable.rev().take(BATCHES_ACKED).map(|(start, batch)| (*start, batch.have.clone()));
        let ack =
            StockAck { room_kib: u16::try_from(self.room(cx) >> 10).unwrap_or(u16::MAX), batches: newest.collect() };
        (ack != StockAck::default()).then_some(ack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::wire::{Body, StockHeader};
    use splitmesh_sharing::TagKey;

    /// One row of four columns.
    fn add_batch(stock: &mut HeldStock, start: u64, unspent: u32) {
        for (row, data) in [(0, &[7; 4][..]), (1, &[])] {
            let (incarnation, seed_share) = (Incarnation(1), [3; 32]);
            let header = StockHeader { incarnation, start, row, z: 1, unspent, columns: 4, seed_share };
            let body = StockFrame::seal(&header, data, &TagKey::derive(&[0; 32], b""));
            let Ok(Body::Stock(frame)) = Body::parse(&body) else { panic!("it is no stock") };
            stock.add(Time::default(), &frame);
        }
    }

    #[test]
    fn spent_stock_leaves_its_recipients_memory_whether_or_not_its_train_arrives() {
        let mut stock = HeldStock::default();
        let first_row = |stock: &HeldStock| stock.batches[&0].usable().unwrap().bytes.clone();
        add_batch(&mut stock, 0, 0);
        assert_eq!(stock.take(&Spend { start: 1, columns: 1, row_bits: 1, nonce: [0; 16] }).len(), 1);
        assert_eq!(first_row(&stock), [7, 0, 7, 7]);
        add_batch(&mut stock, 4, 1);
        assert_eq!(first_row(&stock), [0, 0, 0, 7]);
    }
}
