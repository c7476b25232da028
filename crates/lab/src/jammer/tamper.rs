//! What a jammer can do to one forwarded frame, knowing the whole format and none of the offices' keys.

use crate::tap::Tampering;
use fastrand::Rng;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::wire::{Address, Author, Body, Control, Frame, Refusal, Serial, ShareFrame, StockFrame};
use splitmesh_roster::{Identity, Member, OfficeId, Roster};
use splitmesh_sharing::TagKey;

/// About the length of the headers, which would otherwise hardly ever be hit.
const HEADERS: usize = 32;
const ONE_REFUSAL_IN: u8 = 32;

/// What a relay can tell of a frame between two offices.
#[derive(Clone, Copy)]
pub struct Forwarded {
    pub from: OfficeId,
    pub to: OfficeId,
    pub is_control: bool,
}

impl Forwarded {
    /// `None` for a frame of the relay's own.
    pub fn of(frame: &[u8], next_hop: Member) -> Option<Self> {
        let (from, to, body) = route(frame, next_hop)?;
        Some(Self { from, to, is_control: !matches!(Body::parse(body), Ok(Body::Shares(_) | Body::Stock(_))) })
    }

    pub fn is_between(&self, offices: [OfficeId; 2]) -> bool {
        [[self.from, self.to], [self.to, self.from]].contains(&offices)
    }
}

fn route(frame: &[u8], next_hop: Member) -> Option<(OfficeId, OfficeId, &[u8])> {
    match (Frame::parse(frame).ok()?, next_hop) {
        (Frame::Pass { from, to, body }, _) | (Frame::Deliver { from, body, .. }, Member::Office(to)) => {
            Some((from, to, body))
        }
        _ => None,
    }
}

pub fn alter(frame: &mut [u8], rng: &mut Rng) -> Tampering {
    let within = if rng.bool() { frame.len().min(HEADERS) } else { frame.len() };
    let (at, mask) = (rng.usize(..within), rng.u8(1..));
    frame[at] ^= mask;
    Tampering::Altered { at, mask }
}

/// The frame that was meant for `right`, in the form that `wrong` expects.
pub fn readdress(frame: &[u8], right: Member, wrong: Member) -> Option<Vec<u8>> {
    let (from, to, body) = route(frame, right)?;
    Some(match wrong {
        Member::Relay(_) => Frame::Pass { from, to, body }.encode(),
        Member::Office(_) => Frame::Deliver { from, via: None, body }.encode(),
    })
}

/// A well-formed invention modelled on a real frame, in its sender's name or in another office's.
pub fn forge(model: &[u8], roster: &Roster, rng: &mut Rng) -> Vec<u8> {
    let refusal = || Frame::Refused(Refusal::Revoked).encode();
    let Ok(mut frame) = Frame::parse(model) else { return refusal() };
    let (Frame::Pass { from, body, .. } | Frame::Deliver { from, body, .. }) = &mut frame else { return refusal() };
    if rng.u8(..ONE_REFUSAL_IN) == 0 {
        return refusal();
    }
    if rng.u8(..4) == 0 {
        let any = rng.usize(..roster.offices().count().max(1));
        *from = roster.offices().nth(any).map_or(*from, |(office, _)| office);
    }
    let guess = TagKey::derive(&std::array::from_fn(|_| rng.u8(..)), &[]);
    let invented = match Body::parse(body) {
        Ok(Body::Shares(shares)) => invent_shares(&shares, &guess, rng),
        Ok(Body::Stock(stock)) => Some(StockFrame::seal(&stock.header, &noise(stock.data.len(), rng), &guess)),
        _ => Some(invent_control(&guess, roster, rng)),
    };
    let Some(invented) = &invented else { return refusal() };
    *body = invented;
    frame.encode()
}

fn invent_shares(model: &ShareFrame, key: &TagKey, rng: &mut Rng) -> Option<Vec<u8>> {
    let (mut manifest, mut index) = (model.manifest().ok()?, model.index);
    match rng.u8(..4) {
        0 => index = rng.u16(..manifest.train.shape().n),
        1 => {
            let ahead = rng.u64(1..1000).min(u64::MAX - manifest.seqs.last()?);
            manifest.seqs.iter_mut().for_each(|seq| *seq += ahead);
        }
        2 => manifest.sharing = Incarnation(rng.u64(..)),
        _ => {}
    }
    Some(ShareFrame::seal(&manifest.encode(), index, model.stripe, &noise(model.data.len(), rng), key))
}

fn noise(len: usize, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes);
    bytes
}

/// A relay can read no control frame, so it has no model for one: this claims to come from a new incarnation.
fn invent_control(key: &TagKey, roster: &Roster, rng: &mut Rng) -> Vec<u8> {
    let (identity, address) = (Identity::from_seed([0; 32]), Address { from: OfficeId(0), to: OfficeId(0) });
    let author = Author { identity, network: roster.network(), address };
    let serial = Serial { incarnation: Incarnation(rng.u64(..)), count: rng.u64(..1000) };
    Control { ask: Control::MAX_LANES, ..Control::bare(serial, None) }.seal(key, &author)
}
