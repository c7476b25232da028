//! What a jammer can do to one forwarded frame, knowing the whole format and none of the offices' keys.

use fastrand::Rng;
use splitmesh_protocol::RunId;
use splitmesh_protocol::wire::{Body, Frame, Refusal, ShareHeader, Talk};
use splitmesh_roster::{Member, OfficeId, Roster};
use splitmesh_sharing::TagKey;

/// About the length of the headers, which would otherwise hardly ever be hit.
const HEADERS: usize = 24;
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
        Some(Self { from, to, is_control: ShareHeader::peek(body).is_none() })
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

pub fn alter(frame: &mut [u8], rng: &mut Rng) {
    let within = if rng.bool() { frame.len().min(HEADERS) } else { frame.len() };
    frame[rng.usize(..within)] ^= rng.u8(1..);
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
        Ok(Body::Share(header, data)) => invent_share(header, data.len(), &guess, rng),
        Ok(Body::Talk(talk)) => Body::Talk(invent_talk(talk, rng)).seal(&guess),
        Err(_) => return refusal(),
    };
    *body = &invented;
    frame.encode()
}

fn invent_share(mut header: ShareHeader, len: usize, key: &TagKey, rng: &mut Rng) -> Vec<u8> {
    match rng.u8(..4) {
        0 => header.index = rng.u16(..header.shape.n),
        1 => header.seq = header.seq.saturating_add(rng.u64(1..1000)),
        2 => header.sharing = RunId(rng.u64(..)),
        _ => {}
    }
    let mut data = vec![0; len];
    rng.fill(&mut data);
    Body::Share(header, &data).seal(key)
}

/// A receipt for what was never delivered, a report that all was given up, or one that no relay can be reached.
fn invent_talk(mut talk: Box<Talk>, rng: &mut Rng) -> Box<Talk> {
    talk.stamp.count = talk.stamp.count.saturating_add(rng.u64(1..1000));
    for run in talk.account.iter_mut().flat_map(|account| &mut account.runs) {
        run.next = run.next.saturating_add(rng.u64(1..100));
        if rng.bool() {
            run.passed.insert(0..run.next);
        }
    }
    for run in talk.offer.iter_mut().flat_map(|offer| &mut offer.runs) {
        (run.floor, run.from, run.wanted) = (run.end, run.end, Default::default());
    }
    if let Some(report) = &mut talk.report {
        report.version = report.version.saturating_add(1);
        report.slots.clear();
    }
    talk
}
