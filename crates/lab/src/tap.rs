//! A tap on a relay's input: which share of which message it was shown, and what else it could read. No I/O here, so
//! the simulator uses it too.

mod file;
mod label;

pub use file::{Entry, TapFile};
pub(crate) use label::Tampering;

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::wire::{Body, Frame, ShareFrame};
use splitmesh_protocol::{Incarnation, LinkAction, LinkId, Machine, MessageId, Notice, Time};
use splitmesh_roster::{Member, OfficeId, PublicKey};
use splitmesh_sharing::{Shape, TAG_LEN};
use std::collections::VecDeque;
use std::hash::BuildHasher;

/// In both codecs the first shares depend on the key alone, so a key that serves twice repeats their bytes.
const KEY_SHARES: u16 = 4;
/// Of each kind a tap samples this many frames, then one in two of as many again, then one in three, and so on.
const SAMPLES_AT_FULL_RATE: u64 = 128;

/// One stripe of one share of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub id: MessageId,
    pub sharing: Incarnation,
    pub index: u16,
    pub n: u16,
    pub z: u16,
    pub k: u16,
    pub stripe: u16,
    /// Of its bytes.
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
    /// Every body that holds no share.
    Control,
}

/// Whether this is among the one message in `observe` that every tap keeps.
pub fn is_observed(id: &MessageId, observe: u64) -> bool {
    let parts = [u64::from(id.from.0), u64::from(id.to.0), id.run.0, id.seq];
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
    /// How many frames of each kind have gone by, if it takes samples.
    counts: Option<[u64; 2]>,
    samples: VecDeque<Sample>,
}

impl<M: Machine + KnowsMembers> Tap<M> {
    pub fn new(inner: M, observe: u64) -> Self {
        let (peers, observations, samples) = Default::default();
        Self { inner, observe, peers, observations, counts: None, samples }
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
        let Ok(Body::Shares(shares)) = Body::parse(body) else { return self.sample(SampleKind::Control, body) };
        self.sample(SampleKind::ShareHeader, &body[..body.len() - shares.data.len() - TAG_LEN]);
        self.observe_shares(from, to, &shares)
    }

    fn observe_shares(&mut self, from: OfficeId, to: OfficeId, frame: &ShareFrame) -> Option<()> {
        let (manifest, ShareFrame { index, stripe, mut data, .. }) = (frame.manifest().ok()?, *frame);
        for (&seq, &Shape { n, z, k, share_len, .. }) in manifest.seqs.iter().zip(manifest.train.shapes()) {
            let id = MessageId { from, to, run: manifest.incarnation, seq };
            let bytes = data.split_off(..data.len().min(share_len as usize))?;
            if is_observed(&id, self.observe) {
                let digest = FxBuildHasher.hash_one(bytes) as u32;
                let head = bytes.first_chunk().copied().filter(|_| index < KEY_SHARES);
                let sharing = manifest.sharing;
                self.observations.push_back(Observation { id, sharing, index, n, z, k, stripe, digest, head });
            }
        }
        Some(())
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
