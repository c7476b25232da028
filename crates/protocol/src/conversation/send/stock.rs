//! Key shares that are sent while the link is idle, so that a later message need not wait for them.
//!
//! Stock is a table of random bytes with a row for each of `z` lanes. A message takes the next columns as the start of
//! its first shares. It lives only in memory: stock that a restore brought back would serve twice.

use super::planning::find_ledger;
use crate::Time;
use crate::conversation::context::Context;
use crate::conversation::peer_links::{Basis, PeerLinks};
use crate::conversation::routes::Routes;
use crate::job::{Stock, Work};
use crate::wire::{Bits, Control, Manifest, Serial, Spend, StockAck, StockFrame, StockHeader};
use splitmesh_flow::{Checked, Lane, Slot, StockPermit};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Envelope, TagKey, Train, payload_len};
use std::collections::VecDeque;

#[derive(PartialEq, Eq)]
enum Stage {
    Drawing {
        ticket: u64,
    },
    Sending {
        next_row: u16,
    },
    /// All its rows have left, and none leaves again as stock.
    Sent,
    /// The rows that the recipient holds.
    Held(Bits),
}

struct Batch {
    start: u64,
    width: usize,
    /// Its rows, end to end.
    bytes: Vec<u8>,
    stage: Stage,
    begun_at: Time,
}

impl Batch {
    fn end(&self) -> u64 {
        self.start + self.width as u64
    }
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
    /// Consecutive. All but the last are held.
    batches: VecDeque<Batch>,
    /// Every column below the first is spent or given up, for good. The second is the next new one.
    spent_below: u64,
    end: u64,
    sent: Sent,
    /// The further bytes that the recipient last said it would hold.
    their_room: usize,
    /// Transfers that spent some, and were dropped. The recipient may hold part of one, under a name that covers its stock.
    dropped: VecDeque<Manifest>,
}

impl OwnStock {
    /// Each term has columns of its own, so that no replayed stock passes for a later owner's.
    pub fn new(term: u32) -> Self {
        Self { spent_below: Serial::start_of(term), end: Serial::start_of(term), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.width * self.rows()).sum()
    }

    fn rows(&self) -> usize {
        self.permit.as_ref().map_or(0, |permit| permit.lanes().len())
    }

    pub fn note_dropped(&mut self, manifest: &Manifest) {
        if manifest.spends.is_some() {
            self.dropped.truncate(Control::MAX_TRANSFERS - 1);
            self.dropped.push_front(manifest.clone());
        }
    }

    /// The manifest under which the same shares left before, if that spent stock.
    pub fn take_dropped(&mut self, plain: &Manifest) -> Option<Manifest> {
        let at = self.dropped.iter().position(|it| Manifest { spends: None, ..it.clone() } == *plain)?;
        self.dropped.remove(at)
    }

    pub fn discard(&mut self) {
        self.waste_up_to(self.end);
        (self.permit, self.batches, self.their_room) = Default::default();
    }

    fn waste_up_to(&mut self, column: u64) {
        self.sent.wasted += (column.saturating_sub(self.spent_below) as usize * self.rows()) as f32;
        self.spent_below = self.spent_below.max(column);
    }

    /// `idle` is given while the pair has no mail: the recipient's links, and the path's rate. Returns when to look again.
    pub fn step(&mut self, cx: &mut Context, idle: Option<(&PeerLinks, Option<u32>)>, rng: &mut fastrand::Rng) -> Time {
        let (now, tuning) = (cx.now, cx.tuning);
        self.expire(cx);
        let expires_at = self.batches.front().map_or(Time::MAX, |batch| batch.begun_at + tuning.stock_life);
        let is_wanted = self.sent.bursts.round() >= tuning.bursts_for_stock as f32
            && self.batches.back().is_none_or(|batch| matches!(batch.stage, Stage::Held(_)));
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
        // A quarter more than is planned for leaves room for a ledger with more rows.
        let room = self.their_room.min(cx.room.for_own_stock / 2) / (rows + rows / 4);
        let width =
            target.saturating_sub((self.end - self.spent_below) as usize).min(room).min(*tuning.stock_batch.end());
        if width < *tuning.stock_batch.start() {
            return expires_at;
        }
        if self.batches.is_empty() {
            // The narrowest plan has the fewest key shares, so every message can spend all of its rows.
            let checked = find_ledger(cx, links, (payload_len(&Envelope::default(), 0), kbit_s), &[], rng.u64(..));
            self.permit = checked.map(|checked| Box::new(StockPermit::new(checked)));
        }
        if self.rows() > 0 && self.rows() * width <= self.their_room {
            let stage = Stage::Drawing { ticket: cx.start_job(Work::Draw(self.rows() * width)) };
            self.batches.push_back(Batch { start: self.end, width, bytes: Vec::new(), stage, begun_at: now });
            self.end += width as u64;
        }
        // Nothing more is begun before the recipient has spoken again.
        self.their_room = 0;
        expires_at.min(now + tuning.stock_life)
    }

    fn expire(&mut self, cx: &Context) {
        while let Some(batch) = self.batches.pop_front_if(|batch| cx.now >= batch.begun_at + cx.tuning.stock_life) {
            self.waste_up_to(batch.end());
        }
        // A batch that the recipient has not acknowledged by now was lost, and no later column can follow on from it.
        let is_lost = |batch: &Batch| batch.stage == Stage::Sent && cx.now >= batch.begun_at + cx.tuning.idle_transfer;
        if self.batches.back().is_some_and(is_lost) {
            self.discard();
        }
    }

    /// `None` if the random source failed.
    pub fn on_drawn(&mut self, ticket: u64, bytes: Option<Vec<u8>>) {
        match (self.batches.back_mut().filter(|batch| batch.stage == Stage::Drawing { ticket }), bytes) {
            (Some(batch), Some(mut bytes)) => {
                if is_planted(Bug::StockComesBack) {
                    fastrand::Rng::with_seed(batch.start).fill(&mut bytes);
                }
                (batch.bytes, batch.stage) = (bytes, Stage::Sending { next_row: 0 });
            }
            (Some(_), None) => self.discard(),
            (None, _) => {}
        }
    }

    pub fn has_unsent(&self) -> bool {
        self.batches.back().is_some_and(|batch| matches!(batch.stage, Stage::Sending { .. }))
    }

    /// The next frame, and the slot to hand it to.
    pub fn next_frame(&mut self, cx: &Context, key: &TagKey) -> Option<(Slot, Vec<u8>)> {
        let (rows, permit, batch) = (self.rows() as u16, self.permit.as_ref()?, self.batches.back_mut()?);
        let Stage::Sending { next_row: row } = batch.stage else { return None };
        batch.stage = if row + 1 < rows { Stage::Sending { next_row: row + 1 } } else { Stage::Sent };
        let (clearance, data) = (permit.clear(row)?, &batch.bytes[usize::from(row) * batch.width..][..batch.width]);
        let unspent = batch.start.saturating_sub(self.spent_below) as u32;
        let header = StockHeader { incarnation: cx.incarnation(), start: batch.start, row, rows, unspent };
        Some((clearance.lane().first, StockFrame::forward(&clearance, header, data, cx.peer, key)))
    }

    pub fn on_ack(&mut self, ack: StockAck) {
        self.their_room = usize::from(ack.room_kib) << 10;
        for (start, rows) in ack.batches {
            let batch = self.batches.iter_mut().find(|batch| batch.start == start);
            if let Some(batch) = batch.filter(|batch| matches!(batch.stage, Stage::Sent | Stage::Held(_))) {
                batch.stage = Stage::Held(rows);
            }
        }
    }

    /// For a train that is about to be keyed: its ledger, with the lanes of the stock that it spends first, and that
    /// stock. The columns are gone from here whatever becomes of the train.
    pub fn spend(
        &mut self,
        cx: &Context,
        links: &PeerLinks,
        (train, begins_burst): (&Train, bool),
        checked: Checked,
    ) -> (Checked, Option<Spend>, Stock) {
        let fade = 0.5f32.powf((cx.now - self.sent.at).div_duration_f32(cx.tuning.sent_half_life));
        let payload = (usize::from(train.shape().k) * train.width()) as f32;
        let Sent { bytes, bursts, wasted, .. } = self.sent;
        self.sent = Sent {
            bytes: bytes * fade + payload,
            bursts: bursts * fade + f32::from(begins_burst),
            wasted: wasted * fade,
            at: cx.now,
        };
        self.expire(cx);
        match self.take(cx, &Routes::new(cx, &links.report), train.stock_columns(), &checked) {
            Some((checked, spend, stock)) => (checked, Some(spend), stock),
            None => (checked, None, Vec::new()),
        }
    }

    fn take(
        &mut self,
        cx: &Context,
        routes: &Routes,
        most_columns: usize,
        plan: &Checked,
    ) -> Option<(Checked, Spend, Stock)> {
        let (start, lanes) = (self.spent_below, self.permit.as_ref()?.lanes());
        let wanted = self.batches.iter().take_while(|batch| batch.start < start + most_columns as u64);
        let held: Vec<(&Batch, &Bits)> = wanted
            .map_while(|batch| if let Stage::Held(rows) = &batch.stage { Some((batch, rows)) } else { None })
            .collect();
        let end = held.last()?.0.end().min(start + most_columns as u64);
        // The ledger is final, and the rest of the share may need its lane.
        let is_usable =
            |row: &u16| held.iter().all(|(_, rows)| rows.contains(*row)) && routes.is_open(lanes[usize::from(*row)]);
        let rows: Vec<u16> = (0..lanes.len() as u16).filter(is_usable).collect();
        let row_lanes: Vec<Lane> = rows.iter().map(|row| lanes[usize::from(*row)]).collect();
        let (ledger, taken) = plan.ledger().starting_with(&row_lanes);
        let ledger = if is_planted(Bug::StockOffLedger) { plan.ledger().clone() } else { ledger };
        let checked = ledger.check(cx.links.roster().rules()).ok().filter(|_| !taken.is_empty() && start < end)?;

        let rows: Vec<u16> = taken.into_iter().map(|place| rows[place]).collect();
        let row_bytes = |row: &u16| {
            let parts = held.iter().map(|(batch, _)| {
                let columns = start.saturating_sub(batch.start) as usize..batch.width.min((end - batch.start) as usize);
                &batch.bytes[usize::from(*row) * batch.width..][columns]
            });
            parts.collect::<Vec<_>>().concat()
        };
        let stock = rows.iter().map(row_bytes).collect();
        if !is_planted(Bug::StockSpentTwice) {
            self.spent_below = end;
            self.batches.retain(|batch| batch.end() > end);
        }
        Some((checked, Spend { start, columns: (end - start) as u16, rows: rows.into_iter().collect() }, stock))
    }
}
