//! Key shares that a sender has sent ahead of its messages. They live only in memory.

use crate::conversation::context::Context;
use crate::job::Stock;
use crate::wire::{Bits, Spend, StockAck, StockFrame};
use crate::{OfficeTuning, Time};
use std::collections::BTreeMap;

/// An ack lists so many batches, in case the one before it was lost.
const BATCHES_ACKED: usize = 2;

struct Batch {
    width: usize,
    /// Room for all its rows, end to end.
    bytes: Vec<u8>,
    have: Bits,
    spent_columns: usize,
    begun_at: Time,
}

#[derive(Default)]
pub(super) struct HeldStock {
    /// By first column.
    batches: BTreeMap<u64, Batch>,
    /// The sender has no use for any column below this.
    floor: u64,
}

impl HeldStock {
    pub fn bytes(&self) -> usize {
        self.batches.values().map(|batch| batch.bytes.len() + size_of::<Batch>()).sum()
    }

    /// No sender may hold more than is still free, so there is always room for the next.
    fn room(&self, cx: &Context) -> usize {
        let most = cx.tuning.stock_columns * usize::from(u8::MAX) / 4;
        cx.room.for_their_stock.min(most).saturating_sub(self.bytes())
    }

    pub fn wants(&self, cx: &Context, frame: &StockFrame) -> bool {
        let (header, width) = (frame.header, frame.data.len());
        match self.batches.get(&header.start) {
            Some(batch) => {
                (batch.width, batch.bytes.len()) == (width, width * usize::from(header.rows))
                    && !batch.have.contains(header.row)
            }
            None => {
                header.start >= self.floor
                    && cx.tuning.stock_batch.contains(&width)
                    && width * usize::from(header.rows) <= self.room(cx)
            }
        }
    }

    /// Takes a frame that it wants. Returns whether its batch now has all its rows.
    pub fn add(&mut self, now: Time, frame: &StockFrame) -> bool {
        let (header, width) = (frame.header, frame.data.len());
        self.floor = self.floor.max(header.start.saturating_sub(header.unspent.into()));
        self.batches.retain(|start, batch| start + batch.width as u64 > self.floor);
        let new = || Batch {
            width,
            bytes: vec![0; width * usize::from(header.rows)],
            have: Bits::default(),
            spent_columns: 0,
            begun_at: now,
        };
        let batch = self.batches.entry(header.start).or_insert_with(new);
        batch.bytes[usize::from(header.row) * width..][..width].copy_from_slice(frame.data);
        batch.have.insert(header.row);
        batch.have.count() == usize::from(header.rows)
    }

    /// The rows that a transfer spends, or none if any part of them is missing. Its sender then repairs it.
    pub fn take(&mut self, spend: &Spend) -> Stock {
        let (mut stock, mut column, end) =
            (vec![Vec::new(); spend.rows.count()], spend.start, spend.start + u64::from(spend.columns));
        while column < end {
            let Some((&start, batch)) = self.batches.range_mut(..=column).next_back() else { return Vec::new() };
            let within = (column - start) as usize..batch.width.min((end - start) as usize);
            if within.is_empty() || !spend.rows.iter().all(|row| batch.have.contains(row)) {
                return Vec::new();
            }
            for (bytes, row) in stock.iter_mut().zip(spend.rows.iter()) {
                bytes.extend_from_slice(&batch.bytes[usize::from(row) * batch.width..][within.clone()]);
            }
            (batch.spent_columns, column) = (batch.spent_columns + within.len(), column + within.len() as u64);
        }
        while let Some(first) =
            self.batches.first_entry().filter(|first| first.get().spent_columns >= first.get().width)
        {
            let (start, batch) = first.remove_entry();
            self.floor = self.floor.max(start + batch.width as u64);
        }
        stock
    }

    /// Drops what its sender can no longer spend. Returns when to look again.
    pub fn expire(&mut self, now: Time, tuning: &OfficeTuning) -> Time {
        let ends_at = |batch: &Batch| batch.begun_at + tuning.stock_life + tuning.idle_transfer;
        self.batches.retain(|_, batch| now < ends_at(batch));
        self.batches.values().map(ends_at).min().unwrap_or(Time::MAX)
    }

    pub fn ack(&self, cx: &Context) -> Option<StockAck> {
        let newest = self.batches.iter().rev().take(BATCHES_ACKED).map(|(start, batch)| (*start, batch.have.clone()));
        let ack =
            StockAck { room_kib: u16::try_from(self.room(cx) >> 10).unwrap_or(u16::MAX), batches: newest.collect() };
        (ack != StockAck::default()).then_some(ack)
    }
}
