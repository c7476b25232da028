//! Key shares that are sent while the link is idle, so that a later message need not wait for them.
//!
//! Stock is a table of random bytes with a row for each of `z` lanes. A message takes the next columns, under a mask,
//! as the start of its first shares. It lives only in memory: stock that a restore brought back would serve twice.

use super::planning::{Plan, ledger_for_stock};
use crate::Time;
use crate::conversation::context::Context;
use crate::conversation::peer_links::{Basis, PeerLinks};
use crate::conversation::routes::Routes;
use crate::job::{Drawn, Work, purpose};
use crate::wire::{Bits, Serial, Spend, StockAck, StockFrame, StockHeader};
use splitmesh_flow::{Ahead, Lane, Slot, StockPermit};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Batch, Seed, Stock, TagKey};
use std::collections::VecDeque;

/// So many recipients that are sent much find memory for a full stock, however many are sent a little.
const REGULARS: usize = 3;
/// A seed has so many shares beyond those that jammers can take.
const CLOSED_LANES_BORNE: usize = 2;

enum Stage {
    Drawing {
        ticket: u64,
    },
    /// The seed's shares that are still to leave, each with the row of its index. The last goes first.
    Sending(Drawn),
    /// All its rows had left by then, and none leaves again as stock.
    Sent(Batch, Time),
}

/// A batch whose seed the recipient has rebuilt.
struct Held {
    batch: Batch,
    /// Those that the recipient holds.
    rows: Bits,
    begun_at: Time,
}

/// What the recipient has been sent lately. All of it fades with time.
#[derive(Default)]
struct Sent {
    bytes: f32,
    /// One backlog, however many trains it takes, is no sign that more will follow.
    bursts: f32,
    /// Stock that was never spent. It counts against the allowance, so that no recipient can have it sent without end.
    wasted: f32,
    at: Time,
}

#[derive(Default)]
pub(super) struct OwnStock {
    permit: Option<Box<StockPermit>>,
    /// Consecutive.
    held: VecDeque<Held>,
    /// The batch after those, and when it was begun. The box keeps a quiet conversation small.
    next: Option<Box<(Stage, Time)>>,
    /// Every column below the first is spent or given up, for good. The second is the next new one.
    spent_below: u64,
    end: u64,
    sent: Sent,
    /// The further bytes that the recipient last said it would hold.
    their_room: usize,
}

impl OwnStock {
    /// Each term has columns of its own, so that no replayed stock passes for a later owner's.
    pub fn new(term: u32) -> Self {
        Self { spent_below: Serial::start_of(term), end: Serial::start_of(term), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        (self.end - self.held.front().map_or(self.spent_below, |held| held.batch.start)) as usize * self.rows()
    }

    fn rows(&self) -> usize {
        self.permit.as_ref().map_or(0, |permit| permit.z().min(Spend::MAX_ROWS).into())
    }

    pub fn discard(&mut self) {
        self.waste_up_to(self.end);
        (self.permit, self.held, self.next, self.their_room) = Default::default();
    }

    fn waste_up_to(&mut self, column: u64) {
        self.sent.wasted += (column.saturating_sub(self.spent_below) as usize * self.rows()) as f32;
        self.spent_below = self.spent_below.max(column);
    }

    /// `idle` is given while the pair has no mail: the recipient's links, and the path's rate. Returns when to look again.
    pub fn step(&mut self, cx: &mut Context, idle: Option<(&PeerLinks, Option<u32>)>, rng: &mut fastrand::Rng) -> Time {
        let (now, tuning) = (cx.now, cx.tuning);
        self.expire(cx);
        let begun_at = self.held.front().map(|held| held.begun_at).or(self.next.as_deref().map(|(_, at)| *at));
        let expires_at = begun_at.map_or(Time::MAX, |at| at + tuning.stock_life);
        let is_wanted = self.sent.bursts.round() >= tuning.bursts_for_stock as f32 && self.next.is_none();
        let Some((links, kbit_s)) = idle.filter(|(links, kbit_s)| {
            is_wanted
                && links.basis == Basis::Report
                && kbit_s.is_some_and(|rate| rate <= tuning.fastest_for_stock_kbit_s)
        }) else {
            return expires_at;
        };
        let due = self.sent.at + tuning.stock_pause();
        if now < due {
            return due;
        }
        let policy = cx.links.roster().rules().policy;
        let rows = self.rows().max(policy.lanes_needed());
        let allowance =
            (self.sent.bytes as usize / tuning.sent_parts_for_stock).saturating_sub(self.sent.wasted as usize);
        let target = (allowance / rows).min(tuning.stock_columns);
        // The less a recipient has earned, the more memory it leaves to those that are written to most.
        let free = cx.room.for_own_stock.saturating_sub((tuning.stock_columns - target) * rows * REGULARS);
        // A quarter more than is planned for leaves room for a ledger with more rows.
        let room = self.their_room.min(free / 2) / (rows + rows / 4);
        let width =
            target.saturating_sub((self.end - self.spent_below) as usize).min(room).min(*tuning.stock_batch.end());
        if width < *tuning.stock_batch.start() {
            return expires_at;
        }
        // Stock on lanes that have closed is wasted. So that ledger's stock runs out, and the next gets a new one.
        let routes = Routes::new(cx, &links.report);
        let closed = self.permit.iter().flat_map(|permit| permit.lanes()).filter(|lane| !routes.is_open(**lane));
        if !self.held.is_empty() && closed.count() > CLOSED_LANES_BORNE {
            return expires_at;
        }
        if self.held.is_empty() {
            let checked = ledger_for_stock(cx, links, kbit_s, rng.u64(..));
            self.permit = checked
                .map(|checked| Box::new(StockPermit::new(checked)))
                .filter(|permit| permit.lanes().len() <= Seed::SHARES.into());
        }
        if let Some(permit) = self.permit.as_ref().filter(|_| self.rows() * width <= self.their_room) {
            let (columns, seed) = (self.end..self.end + width as u64, (permit.lanes().len(), permit.z().into()));
            let purpose = purpose(cx.peer, permit.ledger());
            let ticket = cx.start_job(Work::Draw { columns, rows: self.rows(), seed, purpose });
            self.next = Some((Stage::Drawing { ticket }, now).into());
            self.end += width as u64;
        }
        // Nothing more is begun before the recipient has spoken again.
        self.their_room = 0;
        expires_at.min(now + tuning.stock_life)
    }

    fn expire(&mut self, cx: &Context) {
        while let Some(held) = self.held.pop_front_if(|held| cx.now >= held.begun_at + cx.tuning.stock_life) {
            self.waste_up_to(held.batch.end());
        }
        // A batch that the recipient has not acknowledged by now was lost, and no later column can follow on from it.
        let is_lost = |(stage, begun_at): &(Stage, Time)| {
            cx.now >= *begun_at + cx.tuning.stock_life
                || matches!(stage, Stage::Sent(_, at) if cx.now >= *at + cx.tuning.idle_transfer)
        };
        if self.next.as_deref().is_some_and(is_lost) {
            self.discard();
        }
    }

    /// `None` if the random source failed.
    pub fn on_drawn(&mut self, awaited: u64, drawn: Option<Drawn>) {
        let Some((stage, _)) = self.next.as_deref_mut() else { return };
        if !matches!(stage, Stage::Drawing { ticket } if *ticket == awaited) {
            return;
        }
        let Some((mut batch, seed_shares)) = drawn else { return self.discard() };
        if is_planted(Bug::StockComesBack) {
            fastrand::Rng::with_seed(batch.start).fill(&mut batch.bytes);
        }
        *stage = Stage::Sending((batch, seed_shares));
    }

    pub fn has_unsent(&self) -> bool {
        matches!(self.next.as_deref(), Some((Stage::Sending(_), _)))
    }

    /// The next frame, and the slot to hand it to.
    pub fn next_frame(&mut self, cx: &Context, key: &TagKey) -> Option<(Slot, Vec<u8>)> {
        let (Some(permit), Some((Stage::Sending((batch, seed_shares)), _))) = (&self.permit, self.next.as_deref_mut())
        else {
            return None;
        };
        let (seed_share, row) = (seed_shares.pop()?, seed_shares.len() as u16);
        let header = StockHeader {
            incarnation: cx.incarnation(),
            start: batch.start,
            row,
            z: permit.z(),
            unspent: batch.start.saturating_sub(self.spent_below) as u32,
            columns: batch.width as u16,
            seed_share,
        };
        let clearance = permit.clear(row)?;
        let frame = StockFrame::forward(&clearance, header, batch.row(row), cx.peer, key);
        if let Some((Stage::Sending((batch, _)), begun_at)) = self.next.take_if(|_| row == 0).map(|next| *next) {
            self.next = Some((Stage::Sent(batch, cx.now), begun_at).into());
            if is_planted(Bug::SeedUnacknowledged) {
                self.on_ack(StockAck { room_kib: 0, batches: vec![(header.start, (0..header.rows()).collect())] });
            }
        }
        Some((clearance.lane().first, frame))
    }

    pub fn on_ack(&mut self, ack: StockAck) {
        self.their_room = usize::from(ack.room_kib) << 10;
        for (start, rows) in ack.batches {
            let is_sent = |stage: &Stage| matches!(stage, Stage::Sent(it, _) if it.start == start);
            if let Some((Stage::Sent(batch, _), begun_at)) =
                self.next.take_if(|next| is_sent(&next.0)).map(|next| *next)
            {
                self.held.push_back(Held { batch, rows, begun_at });
            } else if let Some(held) = self.held.iter_mut().find(|held| held.batch.start == start) {
                held.rows = rows;
            }
        }
    }

    /// What the next train may spend.
    pub fn ahead(&mut self, cx: &Context, links: &PeerLinks) -> Ahead {
        self.expire(cx);
        let (Some(permit), Some(last)) = (&self.permit, self.held.back()) else { return Ahead::default() };
        if is_planted(Bug::StockOffLedger) {
            return Ahead::default();
        }
        let routes = Routes::new(cx, &links.report);
        // The ledger is final, and the rest of the share may need its lane.
        let usable = |(row, lane): (u16, &Lane)| {
            (self.held.iter().all(|held| held.rows.contains(row)) && routes.is_open(*lane)).then_some(*lane)
        };
        let lanes = (0..self.rows() as u16).zip(permit.lanes()).filter_map(usable).collect();
        Ahead { lanes, columns: (last.batch.end() - self.spent_below) as usize }
    }

    /// For a train that was just planned with [`Self::ahead`]. The columns are gone from here whatever becomes of it.
    pub fn spend(&mut self, cx: &Context, plan: &Plan, begins_burst: bool) -> Option<(Spend, Stock)> {
        self.note_sent(cx, plan.train.payload_bytes(), begins_burst);
        let (start, lanes) = (self.spent_below, self.permit.as_ref()?.lanes());
        let end = self.held.back()?.batch.end().min(start + plan.train.stock_columns() as u64);
        let row_of = |lane| lanes.iter().position(|it| it == lane).map(|row| row as u16);
        let mut rows: Vec<u16> = plan.checked.ledger().lanes()[..plan.stocked].iter().map_while(row_of).collect();
        if is_planted(Bug::StockOffLedger) {
            rows = (0..self.rows() as u16)
                .filter(|row| self.held.iter().all(|it| it.rows.contains(*row)))
                .take(plan.train.shape().z.into())
                .collect();
        }
        if rows.is_empty() || !rows.is_sorted() || start == end {
            return None;
        }
        let row_bits = rows.iter().map(|row| 1 << row).sum();
        let stock = self.take(end, rows)?;
        Some((Spend { start, columns: (end - start) as u16, row_bits, nonce: Default::default() }, stock))
    }

    /// Gives these rows of the next columns, up to `end`, and erases those columns in every row.
    fn take(&mut self, end: u64, rows: Vec<u16>) -> Option<Stock> {
        let start = self.spent_below;
        let stock = Stock::cut(self.held.iter().map(|held| &held.batch), start..end, rows)?;
        if !is_planted(Bug::StockSpentTwice) {
            self.spent_below = end;
            self.held.retain(|held| held.batch.end() > end);
            self.held.iter_mut().for_each(|held| held.batch.erase(start..end));
        }
        Some(stock)
    }

    fn note_sent(&mut self, cx: &Context, payload: usize, begins_burst: bool) {
        let fade = 0.5f32.powf((cx.now - self.sent.at).div_duration_f32(cx.tuning.sent_half_life));
        let Sent { bytes, bursts, wasted, .. } = self.sent;
        self.sent = Sent {
            bytes: bytes * fade + payload as f32,
            bursts: bursts * fade + f32::from(begins_burst),
            wasted: wasted * fade,
            at: cx.now,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spent_stock_leaves_its_senders_memory() {
        let seed = Seed::join(&[(0, [1; 32]), (1, [2; 32])]).unwrap();
        let batch = Batch { start: 0, width: 3, bytes: vec![7; 6], seed };
        let held = Held { batch, rows: Bits::default(), begun_at: Time::default() };
        let mut stock = OwnStock { held: [held].into(), ..OwnStock::default() };
        assert!(stock.take(2, vec![0]).is_some());
        assert_eq!(stock.held[0].batch.bytes, [0, 0, 7, 0, 0, 7]);
        assert!(stock.take(3, vec![0]).is_some() && stock.held.is_empty());
    }
}
