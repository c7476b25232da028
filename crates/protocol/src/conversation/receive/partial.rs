//! A transfer that has begun to arrive. Each stripe is decoded as soon as it can be, which frees its key's part.

use crate::job::{Buffer, Extent, Gathered, Patch, Stripe, Work};
use crate::wire::{AuthorsKey, Manifest, ShareFrame, TransferAck, TransferId};
use crate::{OfficeTuning, Time};
use bytes::Bytes;
use splitmesh_sharing::{STRIPE_LEN, Shape};

enum StripeState {
    Empty,
    /// Once it has enough shares, it waits for memory to be decoded in.
    Gathering(Gathered),
    Decoding,
    Decoded(Buffer),
}

enum Stage {
    Arriving(Vec<StripeState>),
    /// A job is joining its stripes, or reading its bodies back.
    Working,
    /// The bodies of its messages, which wait for their turn. Those that have gone are empty.
    Whole(Vec<Bytes>),
    /// With whether one of them has had its turn come.
    Spilled(Buffer, bool),
}

pub(super) struct Partial {
    pub manifest: Manifest,
    stage: Stage,
    /// The stock that its first shares begin with, until the rest of each comes. `None` until a frame names it.
    stock: Option<Vec<Vec<u8>>>,
    /// Its one job that is under way: the ticket, and the memory that it works in.
    job: Option<(u64, usize)>,
    /// The shares that it has taken, and their bytes.
    shares: u32,
    received: u64,
    /// Once it is whole, how many of its messages are still needed.
    waiting: usize,
    begun_at: Time,
    pub progress_at: Time,
    pub has_spilled: bool,
}

impl Partial {
    pub fn new(now: Time, manifest: Manifest) -> Self {
        let stripes = std::iter::repeat_with(|| StripeState::Empty).take(manifest.train.stripes()).collect();
        let stage = Stage::Arriving(stripes);
        Self {
            manifest,
            stage,
            stock: None,
            job: None,
            shares: 0,
            received: 0,
            waiting: 0,
            begun_at: now,
            progress_at: now,
            has_spilled: false,
        }
    }

    /// Takes the stock that it spends, unless it has done so.
    pub fn add_stock(&mut self, take: impl FnOnce(&Manifest) -> Vec<Vec<u8>>) {
        self.stock.get_or_insert_with(|| take(&self.manifest));
    }

    /// Rows of stock that are whole shares count as arrived. Returns the memory that it allocated.
    fn gather_stock(&mut self) -> usize {
        let is_whole = |row: &Vec<u8>| row.len() == self.manifest.train.columns(0).len();
        let rows = self.stock.as_mut().filter(|rows| rows.first().is_some_and(is_whole)).map(std::mem::take);
        (0..).zip(rows.iter().flatten()).map(|(index, row)| self.add_if_lacking(0, index, row).unwrap_or(0)).sum()
    }

    fn add_if_lacking(&mut self, stripe: u16, index: u16, share: &[u8]) -> Option<usize> {
        self.lacks(stripe, index).then(|| self.gathering(stripe).map_or(0, |gathered| gathered.add(index, share)))
    }

    /// What comes before a frame's own bytes in its share. A repair brings the whole share.
    fn prefix(&self, frame: &ShareFrame) -> Option<&[u8]> {
        let lacking = self.manifest.train.columns(frame.stripe.into()).len().checked_sub(frame.data.len())?;
        if lacking == 0 {
            return Some(&[]);
        }
        let row = self.stock.as_ref()?.get(usize::from(frame.index))?;
        (frame.stripe == 0 && row.len() == lacking).then_some(row)
    }

    fn stripes(&self) -> &[StripeState] {
        if let Stage::Arriving(stripes) = &self.stage { stripes } else { &[] }
    }

    pub fn shares(&self) -> usize {
        self.shares as usize
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    /// Roughly, the bytes of shares that it still needs.
    pub fn to_come(&self) -> usize {
        let needed = self.manifest.train.shape().needed() * self.manifest.train.width();
        if self.is_arriving() { needed.saturating_sub(self.received as usize) } else { 0 }
    }

    pub fn work_to_come(&self, tuning: &OfficeTuning) -> usize {
        tuning.work_of(self.to_come() / self.manifest.train.columns(0).len().max(1), self.to_come())
    }

    pub fn work_taken(&self, tuning: &OfficeTuning) -> usize {
        tuning.work_of(self.shares(), self.received as usize)
    }

    /// The work that has come, and waits only for this office's processor.
    pub fn work_to_decode(&self, tuning: &OfficeTuning) -> usize {
        match self.job.is_some() || self.next_job_bytes().is_some() {
            true if self.is_arriving() => {
                let stripes = self.stripes().iter().filter(|stripe| stripe.is_decodable()).count();
                stripes * self.manifest.train.shape().needed() * STRIPE_LEN
            }
            true => self.work_taken(tuning),
            false => 0,
        }
    }

    /// At its pace so far, once it has been arriving for `least`.
    pub fn time_left(&self, now: Time, least: Time) -> Option<Time> {
        let taken = Some(now - self.begun_at).filter(|taken| *taken >= least)?;
        Some(taken.mul_f64(self.to_come() as f64 / self.received.max(1) as f64))
    }

    fn payload_bytes(&self) -> usize {
        self.manifest.train.payload_bytes()
    }

    /// What it takes of memory and scratch disk beyond its peak, since its stripes have come out of order.
    pub fn overrun(&self) -> usize {
        let pieces = self.manifest.train.shape().payload_fragments();
        let stored = self.stripes().iter().enumerate().map(|(at, stripe)| match stripe {
            StripeState::Empty => 0,
            StripeState::Gathering(gathered) => gathered.bytes(),
            _ => pieces * self.manifest.train.columns(at).len(),
        });
        stored.sum::<usize>().saturating_sub(self.manifest.peak_bytes())
    }

    /// The memory that a spill would free.
    pub fn spillable(&self) -> usize {
        match &self.stage {
            Stage::Arriving(stripes) => {
                stripes.iter().filter_map(StripeState::buffer).map(Buffer::resident_bytes).sum()
            }
            Stage::Whole(bodies) => bodies.iter().map(Bytes::len).sum(),
            Stage::Working | Stage::Spilled(..) => 0,
        }
    }

    /// The memory that it holds wherever its bytes are.
    pub fn pinned(&self) -> usize {
        size_of::<Self>()
            + size_of_val(self.stripes())
            + self.manifest.seqs.len() * 2 * size_of::<Shape>()
            + self.waiting * size_of::<Self>()
            + self.stock.iter().flatten().map(Vec::len).sum::<usize>()
    }

    pub fn working(&self) -> usize {
        self.job.map_or(0, |(_, bytes)| bytes)
    }

    /// Some stripe lacks shares.
    pub fn is_arriving(&self) -> bool {
        self.stripes().iter().any(StripeState::lacks_shares)
    }

    pub fn wants(&self, frame: &ShareFrame) -> bool {
        let brings_stock = frame.spend.is_some() && frame.stripe == 0 && self.stock.is_none();
        let fits = frame.index < self.manifest.train.shape().n && (brings_stock || self.prefix(frame).is_some());
        fits && self.lacks(frame.stripe, frame.index)
    }

    fn lacks(&self, stripe: u16, index: u16) -> bool {
        match self.stripes().get(usize::from(stripe)) {
            Some(StripeState::Empty) => true,
            Some(StripeState::Gathering(gathered)) => !gathered.is_enough() && !gathered.have().contains(index),
            _ => false,
        }
    }

    /// Whether the frame would begin a stripe while an earlier one lacks shares, and so take more than the peak.
    pub fn runs_ahead(&self, frame: &ShareFrame) -> bool {
        let (earlier, rest) = self.stripes().split_at(usize::from(frame.stripe).min(self.stripes().len()));
        matches!(rest.first(), Some(StripeState::Empty)) && earlier.iter().any(StripeState::lacks_shares)
    }

    /// Takes a frame that it wants. Returns the memory that it allocated, and whether the stripe now has enough.
    pub fn add(&mut self, now: Time, frame: &ShareFrame) -> (usize, bool) {
        let Some(prefix) = self.prefix(frame) else { return (0, false) };
        let share = (!prefix.is_empty()).then(|| [prefix, frame.data].concat());
        let share = share.as_deref().unwrap_or(frame.data);
        let Some(gathered) = self.gathering(frame.stripe) else { return (0, false) };
        let allocated =
            gathered.add_or_keep(frame.index, share, || frame.take_block().filter(|block| block.len() == share.len()));
        let allocated = allocated + self.gather_stock();
        let is_enough = !self.stripes()[usize::from(frame.stripe)].lacks_shares();
        (self.shares, self.received, self.progress_at) =
            (self.shares + 1, self.received + frame.data.len() as u64, now);
        if frame.stripe == 0 && is_enough {
            self.stock = Some(Vec::new());
        }
        (allocated, is_enough)
    }

    /// Takes the shares that it lacks from a patch. Returns the memory that it allocated.
    pub fn add_patch(&mut self, now: Time, body: &[u8]) -> usize {
        let (train, mut allocated) = (self.manifest.train.clone(), 0);
        for (stripe, index, share) in Patch::read(body, &train) {
            if let Some(more) = self.add_if_lacking(stripe, index, share) {
                allocated += more;
                self.progress_at = now;
            }
        }
        allocated
    }

    fn gathering(&mut self, stripe: u16) -> Option<&mut Gathered> {
        let (train, Stage::Arriving(stripes)) = (&self.manifest.train, &mut self.stage) else { return None };
        let state = stripes.get_mut(usize::from(stripe))?;
        if let StripeState::Empty = state {
            *state = StripeState::Gathering(Gathered::new(train.shape().needed(), train.columns(stripe.into()).len()));
        }
        if let StripeState::Gathering(gathered) = state { Some(gathered) } else { None }
    }

    /// A stripe that can be decoded, and whether the join should do that since all others are.
    fn decodable(&self) -> Option<(usize, bool)> {
        let at = self.stripes().iter().position(StripeState::is_decodable)?;
        let undecoded = self.stripes().iter().filter(|stripe| !matches!(stripe, StripeState::Decoded(_)));
        Some((at, undecoded.count() == 1))
    }

    /// The memory that its next job would work in, if it has one to start.
    pub fn next_job_bytes(&self) -> Option<usize> {
        let train = &self.manifest.train;
        let shares_of = |stripe| train.shape().needed() * train.columns(stripe).len();
        match (&self.stage, self.decodable()) {
            _ if self.job.is_some() => None,
            (Stage::Spilled(_, true), _) => Some(self.payload_bytes()),
            (_, Some((last, true))) => Some(self.payload_bytes().max(shares_of(last))),
            (_, Some((at, false))) => Some(shares_of(at)),
            (_, None) => None,
        }
    }

    /// Starts the job of [`Self::next_job_bytes`]. `start` gives its ticket.
    pub fn start_job(&mut self, author: AuthorsKey, start: impl FnOnce(Work) -> u64) {
        let (Some(bytes), train) = (self.next_job_bytes(), self.manifest.train.clone()) else { return };
        let work = match (self.decodable(), std::mem::replace(&mut self.stage, Stage::Working)) {
            (Some((at, false)), Stage::Arriving(mut stripes)) => {
                let stripe = std::mem::replace(&mut stripes[at], StripeState::Decoding);
                self.stage = Stage::Arriving(stripes);
                stripe.for_job().map(|stripe| Work::Decode(train, at, stripe))
            }
            (_, Stage::Arriving(stripes)) => {
                let of = Box::new((self.manifest.clone(), author));
                Some(Work::Join(of, stripes.into_iter().filter_map(StripeState::for_job).collect()))
            }
            (_, Stage::Spilled(bodies, _)) => Some(Work::ReadBack(bodies, bytes)),
            (_, Stage::Working | Stage::Whole(_)) => None,
        };
        self.job = work.map(|work| (start(work), bytes));
    }

    /// Ends its job, if this is its ticket.
    pub fn end_job(&mut self, ticket: u64) -> bool {
        self.job.take_if(|(awaited, _)| *awaited == ticket).is_some()
    }

    pub fn on_decoded(&mut self, pieces: Vec<u8>) {
        let Stage::Arriving(stripes) = &mut self.stage else { return };
        if let Some(stripe) = stripes.iter_mut().find(|stripe| matches!(stripe, StripeState::Decoding)) {
            *stripe = StripeState::Decoded(Buffer::of(vec![pieces]));
        }
    }

    /// So many of its messages are needed.
    pub fn on_joined(&mut self, bodies: Vec<Bytes>, waiting: usize) {
        (self.stage, self.waiting) = (Stage::Whole(bodies), waiting);
    }

    pub fn on_read_back(&mut self, bodies: Vec<Vec<u8>>) {
        self.stage = Stage::Whole(bodies.into_iter().map(Bytes::from).collect());
    }

    /// Whether its bodies are in memory. If they are not, its next job reads them back.
    pub fn fetch_bodies(&mut self) -> bool {
        if let Stage::Spilled(_, is_due) = &mut self.stage {
            *is_due = true;
        }
        matches!(self.stage, Stage::Whole(_))
    }

    /// The `nth` message's body, if that is in memory.
    pub fn body(&self, nth: usize) -> Option<Bytes> {
        if let Stage::Whole(bodies) = &self.stage { bodies.get(nth).cloned() } else { None }
    }

    /// The `nth` message goes. Returns its body if that is in memory, and whether any message is left.
    pub fn take_body(&mut self, nth: usize) -> (Option<Bytes>, bool) {
        self.waiting -= 1;
        let body = if let Stage::Whole(bodies) = &mut self.stage { bodies.get_mut(nth) } else { None };
        (body.map(std::mem::take), self.waiting > 0)
    }

    /// Hands over all that it can, for a job to write.
    pub fn begin_spill(&mut self) -> Vec<Extent> {
        self.has_spilled = true;
        if let Stage::Whole(bodies) = &mut self.stage {
            self.stage = Stage::Spilled(Buffer::of(bodies.drain(..).map(Vec::from).collect()), false);
        }
        match &mut self.stage {
            Stage::Arriving(stripes) => {
                stripes.iter_mut().filter_map(StripeState::buffer_mut).filter_map(Buffer::begin_spill).collect()
            }
            Stage::Spilled(bodies, _) => bodies.begin_spill().into_iter().collect(),
            Stage::Working | Stage::Whole(_) => Vec::new(),
        }
    }

    /// Lists its first incomplete stripe, and as many more as `room` allows.
    pub fn ack(&self, id: TransferId, is_stalled: bool, room: &mut usize) -> TransferAck {
        let stripes = self.stripes();
        let is_complete = |at: &u16| !stripes.get(usize::from(*at)).is_some_and(StripeState::lacks_shares);
        let gathering = (0..).zip(stripes).filter_map(|(at, stripe)| match stripe {
            StripeState::Gathering(gathered) if !gathered.is_enough() => Some((at, gathered.have().clone())),
            _ => None,
        });
        let incomplete: Vec<_> = gathering.take(*room + 1).collect();
        *room -= incomplete.len().saturating_sub(1);
        let complete = (0..self.manifest.train.stripes() as u16).filter(is_complete).collect();
        TransferAck { id, is_stalled: is_stalled && self.is_arriving(), complete, incomplete, received: self.received }
    }
}

impl StripeState {
    fn lacks_shares(&self) -> bool {
        matches!(self, Self::Empty) || matches!(self, Self::Gathering(gathered) if !gathered.is_enough())
    }

    fn is_decodable(&self) -> bool {
        matches!(self, Self::Gathering(gathered) if gathered.is_enough())
    }

    fn buffer(&self) -> Option<&Buffer> {
        match self {
            Self::Gathering(Gathered { blocks, .. }) | Self::Decoded(blocks) => Some(blocks),
            Self::Empty | Self::Decoding => None,
        }
    }

    fn buffer_mut(&mut self) -> Option<&mut Buffer> {
        match self {
            Self::Gathering(Gathered { blocks, .. }) | Self::Decoded(blocks) => Some(blocks),
            Self::Empty | Self::Decoding => None,
        }
    }

    fn for_job(self) -> Option<Stripe> {
        match self {
            Self::Gathering(gathered) => Some(Stripe::Gathered(gathered)),
            Self::Decoded(pieces) => Some(Stripe::Decoded(pieces)),
            Self::Empty | Self::Decoding => None,
        }
    }
}
