//! A transfer that has begun to arrive. Each stripe is decoded as soon as it can be, which frees its key's part.

use crate::Time;
use crate::conversation::context::Context;
use crate::job::{Gathered, Stock, Stripe, Work};
use crate::wire::{Manifest, ShareFrame, TransferAck, TransferId};
use splitmesh_flow::Lane;
use splitmesh_sharing::Shape;

enum StripeState {
    Empty,
    Gathering(Gathered),
    Decoding { ticket: u64 },
    Decoded(Vec<u8>),
}

enum Stage {
    Arriving(Vec<StripeState>),
    Joining {
        ticket: u64,
    },
    /// So many of its messages wait for their turn.
    Whole(usize),
}

pub(super) struct Partial {
    pub manifest: Manifest,
    /// The lane that its first share came by, reversed.
    pub first_lane: Lane,
    stage: Stage,
    /// The stock that its first shares begin with, until the rest of each comes.
    stock: Stock,
    /// The bytes that it holds, and those that were set aside so that it can finish without credit.
    stored: usize,
    reserved: usize,
    /// The shares' bytes that may still come.
    to_come: usize,
    pub progress_at: Time,
    /// Its sender had more under way than an honest one would.
    pub is_excess: bool,
}

impl Partial {
    pub fn new(now: Time, manifest: Manifest, first_lane: Lane, first_window: usize) -> Self {
        let train = &manifest.train;
        let stripes = std::iter::repeat_with(|| StripeState::Empty).take(train.stripes()).collect();
        let stored = size_of::<Self>()
            + train.stripes() * size_of::<StripeState>()
            + manifest.seqs.len() * 2 * size_of::<Shape>();
        let reserved = stored + (train.shape().needed() * train.width()).min(first_window);
        let to_come = usize::from(train.shape().n) * train.width();
        Self {
            manifest,
            stock: Vec::new(),
            first_lane,
            stage: Stage::Arriving(stripes),
            stored,
            reserved,
            to_come,
            progress_at: now,
            is_excess: false,
        }
    }

    /// Takes the stock that its manifest spends. Rows that are whole shares count as arrived.
    pub fn add_stock(&mut self, stock: Stock) {
        let (train, Stage::Arriving(stripes)) = (&self.manifest.train, &mut self.stage) else { return };
        let bytes: usize = stock.iter().map(Vec::len).sum();
        (self.stored, self.to_come) = (self.stored + bytes, self.to_come - bytes);
        if stock.first().is_none_or(|row| row.len() < train.columns(0).len()) {
            self.stock = stock;
            return;
        }
        let mut gathered = Gathered::new(train.shape().needed(), train.columns(0).len());
        (0..).zip(&stock).for_each(|(index, row)| gathered.add(index, row));
        stripes[0] = StripeState::Gathering(gathered);
    }

    /// What comes before a frame's own bytes in its share. A repair brings the whole share.
    fn prefix(&self, frame: &ShareFrame) -> Option<&[u8]> {
        let lacking = self.manifest.train.columns(frame.stripe.into()).len().checked_sub(frame.data.len())?;
        let row = self.stock.get(usize::from(frame.index)).filter(|row| frame.stripe == 0 && row.len() == lacking);
        if lacking == 0 { Some(&[]) } else { row.map(Vec::as_slice) }
    }

    pub fn stored(&self) -> usize {
        self.stored
    }

    pub fn held(&self) -> usize {
        self.stored.max(self.reserved)
    }

    pub fn to_come(&self) -> usize {
        self.to_come
    }

    /// The most that it holds if its stripes come in order.
    pub fn peak(&self) -> usize {
        let (train, shape) = (&self.manifest.train, self.manifest.train.shape());
        usize::from(shape.k) * train.width() + usize::from(shape.n - shape.k) * train.columns(0).len()
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.stage, Stage::Whole(_))
    }

    pub fn is_arriving(&self) -> bool {
        self.to_come > 0
    }

    fn stripe(&self, frame: &ShareFrame) -> Option<&StripeState> {
        let Stage::Arriving(stripes) = &self.stage else { return None };
        stripes.get(usize::from(frame.stripe))
    }

    pub fn wants(&self, frame: &ShareFrame) -> bool {
        let train = &self.manifest.train;
        let fits = frame.index < train.shape().n && self.prefix(frame).is_some();
        fits && match self.stripe(frame) {
            Some(StripeState::Empty) => true,
            Some(StripeState::Gathering(gathered)) => !gathered.have().contains(frame.index),
            _ => false,
        }
    }

    /// Whether the frame is for the first stripe that lacks shares, and that stripe has some.
    pub fn is_finished_by(&self, frame: &ShareFrame) -> bool {
        let Stage::Arriving(stripes) = &self.stage else { return false };
        stripes.iter().position(|stripe| matches!(stripe, StripeState::Gathering(_))) == Some(frame.stripe.into())
    }

    /// Takes a frame that it wants. Returns whether that completed a stripe.
    pub fn add(&mut self, cx: &mut Context, frame: &ShareFrame) -> bool {
        let share = self.prefix(frame).filter(|prefix| !prefix.is_empty()).map(|prefix| [prefix, frame.data].concat());
        let share = share.as_deref().unwrap_or(frame.data);
        // Its row of stock is counted already, whether or not the frame repeats it.
        let stocked = self
            .stock
            .get_mut(usize::from(frame.index))
            .filter(|_| frame.stripe == 0)
            .map_or(0, |row| std::mem::take(row).len());
        let Stage::Arriving(stripes) = &mut self.stage else { return false };
        let (at, len, train) = (usize::from(frame.stripe), share.len(), &self.manifest.train);
        let mut gathered = match std::mem::replace(&mut stripes[at], StripeState::Empty) {
            StripeState::Gathering(gathered) => gathered,
            _ => Gathered::new(train.shape().needed(), len),
        };
        gathered.add(frame.index, share);
        (self.stored, self.to_come, self.progress_at) =
            (self.stored + len - stocked, self.to_come + stocked - len, cx.now);
        if !gathered.is_enough() {
            stripes[at] = StripeState::Gathering(gathered);
            return false;
        }
        let unused: usize = if at == 0 { self.stock.drain(..).map(|row| row.len()).sum() } else { 0 };
        self.stored -= unused;
        self.to_come -= (usize::from(train.shape().n) - gathered.count()) * len - unused;
        if stripes.iter().filter(|stripe| !matches!(stripe, StripeState::Decoded(_))).count() == 1 {
            stripes[at] = StripeState::Gathering(gathered);
            self.join(cx);
        } else {
            stripes[at] = StripeState::Decoding { ticket: cx.start_job(Work::Decode(train.clone(), at, gathered)) };
        }
        true
    }

    fn join(&mut self, cx: &mut Context) {
        let Stage::Arriving(stripes) = &mut self.stage else { return };
        let for_job = |stripe| match stripe {
            StripeState::Gathering(gathered) => Some(Stripe::Gathered(gathered)),
            StripeState::Decoded(pieces) => Some(Stripe::Decoded(pieces)),
            _ => None,
        };
        let work = Work::Join(self.manifest.train.clone(), stripes.drain(..).filter_map(for_job).collect());
        self.stage = Stage::Joining { ticket: cx.start_job(work) };
    }

    pub fn awaits(&self, job: u64) -> bool {
        match &self.stage {
            Stage::Arriving(stripes) => stripes.iter().any(|stripe| stripe.awaits(job)),
            Stage::Joining { ticket } => *ticket == job,
            Stage::Whole(_) => false,
        }
    }

    pub fn on_decoded(&mut self, cx: &mut Context, job: u64, pieces: Vec<u8>) {
        let Stage::Arriving(stripes) = &mut self.stage else { return };
        let Some(stripe) = stripes.iter_mut().find(|stripe| stripe.awaits(job)) else { return };
        let shape = self.manifest.train.shape();
        self.stored -= pieces.len() / usize::from(shape.k) * usize::from(shape.z);
        *stripe = StripeState::Decoded(pieces);
        if stripes.iter().all(|stripe| matches!(stripe, StripeState::Decoded(_))) {
            self.join(cx);
        }
    }

    /// So many of its messages are still needed.
    pub fn on_joined(&mut self, waiting: usize) {
        let train = &self.manifest.train;
        // The bodies' buffers still hold their padding.
        let payloads = usize::from(train.shape().k) * train.width();
        (self.stage, self.stored, self.reserved) = (Stage::Whole(waiting), payloads + size_of::<Self>() * waiting, 0);
    }

    /// One of its messages has gone. Returns whether any is left.
    pub fn on_message_gone(&mut self) -> bool {
        let Stage::Whole(waiting) = &mut self.stage else { return true };
        *waiting -= 1;
        *waiting > 0
    }

    /// Lists its first incomplete stripe, and as many more as `room` allows.
    pub fn ack(&self, id: TransferId, is_stalled: bool, room: &mut usize) -> TransferAck {
        let stripes = if let Stage::Arriving(stripes) = &self.stage { &stripes[..] } else { &[] };
        let is_complete =
            |at: &u16| !matches!(stripes.get(usize::from(*at)), Some(StripeState::Empty | StripeState::Gathering(_)));
        let gathering = (0..).zip(stripes).filter_map(|(at, stripe)| match stripe {
            StripeState::Gathering(gathered) => Some((at, gathered.have().clone())),
            _ => None,
        });
        let incomplete: Vec<_> = gathering.take(*room + 1).collect();
        *room -= incomplete.len().saturating_sub(1);
        let complete = (0..self.manifest.train.stripes() as u16).filter(is_complete).collect();
        TransferAck { id, is_stalled: is_stalled && self.is_arriving(), complete, incomplete }
    }
}

impl StripeState {
    fn awaits(&self, job: u64) -> bool {
        matches!(self, Self::Decoding { ticket } if *ticket == job)
    }
}
