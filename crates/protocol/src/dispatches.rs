//! Carries an observer's request to one office, and that office's reply. Each is a dispatch: bytes that only the
//! drivers understand, split into shares on a checked plan as mail is. Nothing is stored, acknowledged or repaired,
//! so an office with a full disk can answer, and an observer that hears nothing asks again.

use crate::Time;
use crate::conversation::{Intake, Keys};
use crate::link_manager::LinkManager;
use crate::links::RateLimit;
use crate::tuning::Rate;
use crate::wire::{DispatchShare, Frame, LONGEST_DISPATCH, Note, Sealed};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Checked, End, Planner, Request};
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_sharing::{Entropy, Envelope, Key, Shape, join, payload_len, split};
use std::collections::{BTreeMap, VecDeque};

/// To one office. A request and its reply cost that office about as much as two small messages.
const ASKING: Rate = Rate { burst: 12, interval: Time::from_secs(5) };
/// From one office. It is looser, since requests can bunch on their way.
const HEARING: Rate = Rate { burst: 16, ..ASKING };
/// A share that is dated further from now is a replay. A sharing is remembered until all its shares are.
const FRESH_FOR: Time = Time::from_secs(60);
/// In the unfinished sharings of one office.
const MOST_GATHERED_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dispatch {
    pub peer: OfficeId,
    pub is_reply: bool,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unsent {
    #[error("only an observer asks, and is answered")]
    NotAllowed,
    #[error("that office's key is not in force")]
    NoKey,
    #[error("it is longer than {LONGEST_DISPATCH} bytes")]
    TooLong,
    #[error("an office may be asked {} times at once, and then every {} s", ASKING.burst, ASKING.interval.as_secs())]
    TooOften,
    #[error("this office cannot send now")]
    CannotSend,
    #[error("there is no safe plan to that office: {0}")]
    NoSafePlan(String),
    #[error("it cannot be split: {0}")]
    Unsplit(String),
}

#[derive(Default)]
pub(crate) struct Dispatches {
    peers: BTreeMap<OfficeId, Peer>,
    /// For the driver.
    pub arrived: VecDeque<Dispatch>,
}

struct Peer {
    keys: Keys,
    asking: RateLimit,
    hearing: RateLimit,
    /// A reply from it is welcome until then.
    awaited_until: Time,
    used_at: Time,
    sharings: BTreeMap<u32, Sharing>,
}

struct Sharing {
    began: Time,
    shape: Shape,
    is_reply: bool,
    /// `None` once it has been joined.
    shares: Option<BTreeMap<u16, Vec<u8>>>,
}

fn is_observer(roster: &Roster, office: OfficeId) -> bool {
    roster.observers().any(|observer| observer == office)
}

impl Dispatches {
    fn peer(&mut self, now: Time, links: &LinkManager, id: OfficeId) -> Option<&mut Peer> {
        let key = Keys::in_force(links.roster(), id)?;
        if self.peers.get(&id).is_none_or(|peer| peer.keys.theirs != key) {
            self.peers.retain(|_, peer| now < peer.used_at + 2 * FRESH_FOR);
            let keys = Keys::agree(links.identity(), links.roster(), links.office(), id)?;
            let (asking, hearing, sharings) = Default::default();
            self.peers.insert(id, Peer { keys, asking, hearing, awaited_until: Time::ZERO, used_at: now, sharings });
        }
        self.peers.get_mut(&id)
    }

    /// Returns its cost on the uplink. The reserve goes at once too, since nobody will ask for it.
    pub fn send(
        &mut self,
        now: Time,
        (links, planner): (&mut LinkManager, &mut Planner),
        dispatch: &Dispatch,
        entropy: &mut dyn Entropy,
    ) -> Result<usize, Unsent> {
        let Dispatch { peer: to, is_reply, ref bytes } = *dispatch;
        let sent_at = links.network_time(now).ok_or(Unsent::CannotSend)?.as_secs();
        if !is_observer(links.roster(), if is_reply { to } else { links.office() }) {
            return Err(Unsent::NotAllowed);
        }
        if bytes.len() > LONGEST_DISPATCH {
            return Err(Unsent::TooLong);
        }
        let peer = self.peer(now, links, to).ok_or(Unsent::NoKey)?;
        if !is_reply && !peer.asking.allows(now, ASKING) {
            return Err(Unsent::TooOften);
        }
        let (envelope, mut sharing) = (Envelope::default(), [0; 4]);
        let unsplit = |error: splitmesh_sharing::Error| Unsent::Unsplit(error.to_string());
        entropy.fill(&mut sharing).map_err(unsplit)?;
        let (sharing, len) = (u32::from_le_bytes(sharing), payload_len(&envelope, bytes.len()));
        let checked = plan(links, planner, to, len, sharing.into())?;
        let ledger = checked.ledger();
        let shape = Shape::new(ledger.n(), ledger.z(), ledger.k(), len).map_err(unsplit)?;
        let shares = split(&shape, &Key::draw(&shape, entropy).map_err(unsplit)?, &envelope, bytes).map_err(unsplit)?;
        peer.used_at = now;
        if !is_reply {
            peer.asking.charge(now, ASKING);
            peer.awaited_until = now + FRESH_FOR;
        }
        let Shape { codec, n, z, k, .. } = shape;
        let send = |(index, lane): (u16, &splitmesh_flow::Lane)| {
            let data = shares.get(index).to_vec();
            let body =
                DispatchShare { sent_at, sharing, is_reply, codec, n, z, k, index, data }.seal(peer.keys.sending());
            links.send(now, lane.first, to, Frame::Forward { to, via: lane.second, body: &body }.encode())
        };
        Ok((0..).zip(ledger.lanes()).map(send).sum())
    }

    /// Gives the dispatch with the share that completes it.
    pub fn receive(
        &mut self,
        now: Time,
        links: &LinkManager,
        from: OfficeId,
        sealed: Sealed<DispatchShare>,
    ) -> Result<Option<Dispatch>, Intake> {
        let may_ask = is_observer(links.roster(), from);
        let may_reply = self.peers.get(&from).is_some_and(|peer| now < peer.awaited_until);
        if !may_ask && !may_reply {
            return Err(Intake::Useless);
        }
        let peer = self.peer(now, links, from).ok_or(Intake::Useless)?;
        let share = sealed.open(peer.keys.receiving()).ok_or(Intake::BadTag)?.map_err(|_| Intake::Useless)?;
        let time = links.network_time(now).ok_or(Intake::NoRoom)?;
        let is_welcome = if share.is_reply { may_reply } else { may_ask };
        if !is_welcome || time.as_secs().abs_diff(share.sent_at) >= FRESH_FOR.as_secs() {
            return Err(Intake::Useless);
        }
        let is_reply = share.is_reply;
        Ok(peer.gather(now, share)?.map(|bytes| Dispatch { peer: from, is_reply, bytes }))
    }
}

impl Peer {
    fn gather(&mut self, now: Time, share: DispatchShare) -> Result<Option<Vec<u8>>, Intake> {
        self.used_at = now;
        self.sharings.retain(|_, sharing| now < sharing.began + 2 * FRESH_FOR);
        let (shape, is_reply) = (share.shape(), share.is_reply);
        if !self.sharings.contains_key(&share.sharing) {
            if !self.make_room_for(&shape) || !self.hearing.take(now, HEARING) {
                return Err(Intake::Useless);
            }
            self.sharings.insert(share.sharing, Sharing { began: now, shape, is_reply, shares: Some(BTreeMap::new()) });
        }
        let sharing = self.sharings.get_mut(&share.sharing).filter(|it| (it.shape, it.is_reply) == (shape, is_reply));
        let gathered = &mut sharing.ok_or(Intake::Useless)?.shares;
        if gathered.as_mut().ok_or(Intake::Spare)?.insert(share.index, share.data).is_some() {
            return Err(Intake::Useless);
        }
        let Some(shares) = gathered.take_if(|shares| shares.len() == shape.needed()) else { return Ok(None) };
        let shares = Vec::from_iter(shares.iter().map(|(index, data)| (*index, &data[..])));
        join(&shape, &shares).map(|(_, bytes)| Some(bytes)).map_err(|_| Intake::Useless)
    }

    /// Gives the oldest sharings up, if need be.
    fn make_room_for(&mut self, shape: &Shape) -> bool {
        let bytes = |shape: &Shape| shape.needed() * shape.share_len as usize;
        let Some(mut room) = MOST_GATHERED_BYTES.checked_sub(bytes(shape)) else { return false };
        let mut open = Vec::from_iter(self.sharings.values_mut().filter(|sharing| sharing.shares.is_some()));
        open.sort_by_key(|sharing| std::cmp::Reverse(sharing.began));
        for sharing in open {
            match room.checked_sub(bytes(&sharing.shape)) {
                Some(left) => room = left,
                None => sharing.shares = None,
            }
        }
        true
    }
}

/// To the links that the peer's card gives it, less those that this office knows to be dead.
fn plan(links: &LinkManager, planner: &mut Planner, to: OfficeId, len: usize, seed: u64) -> Result<Checked, Unsent> {
    let standing = links.fleet().standing(to, &links.roster().office(to).ok_or(Unsent::NoKey)?.card);
    let is_likely =
        |end: &&End| standing.has(end.slot) && !links.is_known_dead(end.slot) && links.has_operator(end.slot.operator);
    let timed = |end: &End| End { delay_ms: links.report().delay_to(end.site).unwrap_or(0), ..*end };
    let recipient = Vec::from_iter(links.fleet().ends().iter().filter(is_likely).map(timed));
    let rules = links.roster().rules();
    let request = Request { rules, sender: links.ends(), recipient: &recipient, payload_len: len, kbit_s: None, seed };
    let ledger = planner.plan(&request).map_err(|no_plan| Unsent::NoSafePlan(no_plan.to_string()))?;
    ledger.check(rules).map_err(|breach| Unsent::NoSafePlan(breach.to_string()))
}
