//! A tap on a relay's input: which share of which message it was shown. No I/O here, so the simulator uses it too.

mod file;
mod label;

pub use file::TapFile;
pub(crate) use label::label;

use serde::{Deserialize, Serialize};
use splitmesh_protocol::wire::{Frame, ShareHeader};
use splitmesh_protocol::{Bundle, LinkAction, LinkId, Machine, MessageId, Notice, RunId, Time};
use splitmesh_roster::{Member, OfficeId, PublicKey};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub id: MessageId,
    /// How many messages the share is of, ending with `id`.
    pub members: u16,
    pub sharing: RunId,
    pub index: u16,
    pub n: u16,
    pub z: u16,
    pub k: u16,
}

impl Observation {
    /// The share in `frame`, if it holds one. `office` is whose link it came on, if an office's.
    pub(crate) fn of(frame: &Frame<'_>, office: impl FnOnce() -> Option<OfficeId>) -> Option<Self> {
        let (from, to, body) = match *frame {
            Frame::Forward { to, body, .. } => (office()?, to, body),
            Frame::Pass { from, to, body } => (from, to, body),
            _ => return None,
        };
        let ShareHeader { run, seq, members, sharing, shape, index, .. } = ShareHeader::peek(body)?;
        Some(Self { id: MessageId { from, to, run, seq }, members, sharing, index, n: shape.n, z: shape.z, k: shape.k })
    }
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
    peers: rustc_hash::FxHashMap<LinkId, Result<Member, PublicKey>>,
    observations: VecDeque<Observation>,
}

impl<M: Machine + KnowsMembers> Tap<M> {
    pub fn new(inner: M, observe: u64) -> Self {
        Self { inner, observe, peers: Default::default(), observations: VecDeque::new() }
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

    fn office_on(&mut self, link: LinkId) -> Option<OfficeId> {
        let peer = self.peers.get_mut(&link)?;
        *peer = peer.or_else(|key| self.inner.member(&key).ok_or(key));
        match peer {
            Ok(Member::Office(office)) => Some(*office),
            _ => None,
        }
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
        let (seen, frame) = label::strip(frame).unwrap_or_else(|| {
            (Frame::parse(frame).ok().and_then(|parsed| Observation::of(&parsed, || self.office_on(link))), frame)
        });
        let of_each = |seen: Observation| {
            Bundle { last: seen.id, members: seen.members }.ids().map(move |id| Observation { id, members: 1, ..seen })
        };
        self.observations.extend(seen.into_iter().flat_map(of_each).filter(|seen| is_observed(&seen.id, self.observe)));
        self.inner.on_frame(now, link, frame);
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
