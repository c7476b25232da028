//! A tap on a relay's input: which share of which message it was shown, and what else it could read. No I/O here, so
//! the simulator uses it too.

mod file;
mod label;
mod stock;

pub use file::{Entry, TapFile};
pub(crate) use label::Tampering;
pub use stock::{Spending, StockEvent, StockId, StockRow};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::wire::{Body, Frame, Manifest, ShareFrame, Spend, StockFrame, StockHeader};
use splitmesh_protocol::{Incarnation, LinkAction, LinkId, Machine, MessageId, Notice, Time};
use splitmesh_roster::{Member, OfficeId, PublicKey};
use splitmesh_sharing::{Shape, SharingKind, TAG_LEN};
use std::collections::VecDeque;
use std::hash::BuildHasher;

/// In every codec the first shares begin with key alone, so a key that serves twice repeats their bytes.
const KEY_SHARES: u16 = 4;
/// Of each kind a tap samples this many frames, then one in two of as many again, then one in three, and so on.
const SAMPLES_AT_FULL_RATE: u64 = 128;

/// One stripe of one share of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub id: MessageId,
    pub sharing: Incarnation,
    pub rescue: u8,
    pub kind: SharingKind,
    pub index: u16,
    pub n: u16,
    pub z: u16,
    pub k: u16,
    pub stripe: u16,
    /// How many of its bytes come from stock. A frame may leave those out, so the next two look past them.
    pub stocked: u16,
    pub digest: u32,
    /// Its first bytes, if they are key.
    pub head: Option<[u8; 8]>,
}

/// All that a frame between offices shows a relay, but for shares' bytes and their tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    pub kind: SampleKind,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SampleKind {
    ShareHeader,
    /// Every body that holds neither shares nor stock.
    Control,
}

/// Whether this is among the one message in `observe` that every tap keeps.
pub fn is_observed(id: &MessageId, observe: u64) -> bool {
    let parts = [u64::from(id.from.0), u64::from(id.to.0), id.incarnation.0, id.seq];
    observe <= 1 || parts.iter().fold(0, |hash, part| fastrand::Rng::with_seed(hash ^ part).u64(..)) % observe == 0
}

/// A machine with a relay inside, which says who holds a key.
pub trait KnowsMembers {
    fn member(&self, key: &PublicKey) -> Option<Member>;
}

pub struct Tap<M> {
    inner: M,
    observe: u64,
    /// An office may be enrolled after it connects, so its key is kept until then.
    peers: FxHashMap<LinkId, Result<Member, PublicKey>>,
    observations: VecDeque<Observation>,
    stock: VecDeque<StockEvent>,
    /// How many frames of each kind have gone by, if it takes samples.
    counts: Option<[u64; 2]>,
    samples: VecDeque<Sample>,
}

impl<M: Machine + KnowsMembers> Tap<M> {
    pub fn new(inner: M, observe: u64) -> Self {
        let (peers, observations, stock, samples) = Default::default();
        Self { inner, observe, peers, observations, stock, counts: None, samples }
    }

    /// Makes it take samples too, for [`Self::poll_sample`].
    pub fn sampling(self) -> Self {
        Self { counts: Some([0; 2]), ..self }
    }

    pub fn inner(&self) -> &M {
        &self.inner
    }

    pub fn inner_mut(&mut self) -> &mut M {
        &mut self.inner
    }

    pub fn poll_observation(&mut self) -> Option<Observation> {
        self.observations.pop_front()
    }

    pub fn poll_stock(&mut self) -> Option<StockEvent> {
        self.stock.pop_front()
    }

    pub fn poll_sample(&mut self) -> Option<Sample> {
        self.samples.pop_front()
    }

    fn office_on(&mut self, link: LinkId) -> Option<OfficeId> {
        let peer = self.peers.get_mut(&link)?;
        *peer = peer.or_else(|key| self.inner.member(&key).ok_or(key));
        match peer {
            Ok(Member::Office(office)) => Some(*office),
            _ => None,
        }
    }

    fn look_at(&mut self, link: LinkId, frame: &[u8]) -> Option<()> {
        let (from, to, body) = match Frame::parse(frame).ok()? {
            Frame::Forward { to, body, .. } => (self.office_on(link)?, to, body),
            Frame::Pass { from, to, body } => (from, to, body),
            _ => return None,
        };
        let header = |data: &[u8]| &body[..body.len() - data.len() - TAG_LEN];
        match Body::parse(body) {
            Ok(Body::Shares(shares)) => {
                self.sample(SampleKind::ShareHeader, header(shares.data));
                let manifest = shares.manifest().ok()?;
                shares.spend.into_iter().for_each(|spend| self.observe_spending([from, to], &manifest, spend));
                self.observe_shares([from, to], &manifest, &shares);
                Some(())
            }
            Ok(Body::Stock(StockFrame { header: StockHeader { incarnation, start, row, .. }, data, .. })) => {
                let (stock, columns) = (StockId { from, to, incarnation }, data.len().try_into().ok()?);
                let head = data.first_chunk().copied();
                self.stock.push_back(StockEvent::Seen(StockRow { stock, start, columns, row, head }));
                self.sample(SampleKind::ShareHeader, header(data))
            }
            _ => self.sample(SampleKind::Control, body),
        }
    }

    /// The kept messages of a train, each with its shape and its first column.
    fn messages<'a>(
        &self,
        [from, to]: [OfficeId; 2],
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = (MessageId, Shape, usize)> + use<'a, M> {
        let (observe, mut end) = (self.observe, 0);
        manifest.seqs.iter().zip(manifest.train.shapes()).filter_map(move |(&seq, &shape)| {
            let (id, column) = (MessageId { from, to, incarnation: manifest.incarnation, seq }, end);
            end += shape.share_len as usize;
            is_observed(&id, observe).then_some((id, shape, column))
        })
    }

    fn observe_spending(&mut self, offices: [OfficeId; 2], manifest: &Manifest, spend: Spend) {
        for (id, Shape { n, z, k, share_len, .. }, column) in self.messages(offices, manifest) {
            let columns = usize::from(spend.columns).saturating_sub(column).min(share_len as usize) as u16;
            let (sharing, start) = (manifest.sharing, spend.start + column as u64);
            let spending = || Spending { id, sharing, n, z, k, start, columns, rows: spend.rows() };
            self.stock.extend((columns > 0).then(|| StockEvent::Spent(spending())));
        }
    }

    fn observe_shares(&mut self, offices: [OfficeId; 2], manifest: &Manifest, frame: &ShareFrame) {
        let ShareFrame { index, stripe, data, .. } = *frame;
        let width = manifest.train.columns(stripe.into()).len();
        let in_stock = frame.spend.map_or(0, |spend| spend.stocked(index, stripe));
        let left_out = if data.len() < width { in_stock } else { 0 };
        for (id, Shape { n, z, k, share_len, .. }, column) in self.messages(offices, manifest) {
            let end = width.min(column + share_len as usize).max(column);
            let fresh = in_stock.clamp(column, end);
            let bytes = data.get(fresh.saturating_sub(left_out)..end.saturating_sub(left_out)).unwrap_or(data);
            let (sharing, rescue, stocked) = (manifest.sharing, manifest.rescue, (fresh - column) as u16);
            let digest = FxBuildHasher.hash_one(bytes) as u32;
            let head = bytes.first_chunk().copied().filter(|_| index < KEY_SHARES);
            self.observations.push_back(Observation {
                id,
                sharing,
                rescue,
                kind: manifest.train.shape().kind(),
                index,
                n,
                z,
                k,
                stripe,
                stocked,
                digest,
                head,
            });
        }
    }

    fn sample(&mut self, kind: SampleKind, bytes: &[u8]) -> Option<()> {
        let count = &mut self.counts.as_mut()?[kind as usize];
        if count.is_multiple_of(self.observe + *count / SAMPLES_AT_FULL_RATE) {
            self.samples.push_back(Sample { kind, bytes: bytes.to_vec() });
        }
        *count += 1;
        Some(())
    }
}

impl<M: Machine + KnowsMembers> Machine for Tap<M> {
    fn on_incoming(&mut self, now: Time) -> Option<LinkId> {
        self.inner.on_incoming(now)
    }

    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        self.peers.insert(link, self.inner.member(&key).ok_or(key));
        self.inner.on_connected(now, link, key);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        let labelled = Tampering::strip(frame);
        match labelled {
            Some((tampering, frame)) => tampering.original(frame).and_then(|original| self.look_at(link, &original)),
            None => self.look_at(link, frame),
        };
        self.inner.on_frame(now, link, labelled.map_or(frame, |(_, frame)| frame));
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.peers.remove(&link);
        self.inner.on_closed(now, link);
    }

    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        self.inner.on_pressure(now, link, blocked);
    }

    fn advance(&mut self, now: Time) -> Time {
        self.inner.advance(now)
    }

    fn turn_due(&self) -> Time {
        self.inner.turn_due()
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        let action = self.inner.poll_link()?;
        if let LinkAction::Close { link } = &action {
            self.peers.remove(link);
        }
        Some(action)
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        self.inner.poll_notice()
    }
}
