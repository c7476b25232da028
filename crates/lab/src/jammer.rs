//! A relay that misbehaves on request. It tampers with what an honest relay inside it would forward, can lie in
//! pings, and leaves roster frames alone. It is seeded and does no I/O, so the simulator uses it too.

mod memory;
mod outbound;
mod stall;
mod tamper;
#[cfg(test)]
mod tests;

use crate::tap::{KnowsMembers, Tampering};
use crate::workload::Jam;
use memory::Memory;
use outbound::Outbound;
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, Relay, Time};
use splitmesh_roster::{Member, OfficeId, PublicKey};
use stall::Stall;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tamper::Forwarded;

/// Past this, what should be held is dropped.
const MAX_HELD_BYTES: usize = 64 << 20;
const PONG_GAP: Duration = Duration::from_millis(4);
const LONGEST_STREAM: Duration = Duration::from_secs(10);

/// The behaviours add up. The default is honest.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Jamming {
    pub drop: f64,
    pub alter: f64,
    pub hold: Duration,
    pub replay: bool,
    pub forge: bool,
    pub misroute: bool,
    pub early_pong: bool,
    pub drop_control: f64,
    pub stall: bool,
    /// The only two offices whose frames it touches.
    pub pick: Option<[OfficeId; 2]>,
}

impl Jamming {
    pub fn with(self, jam: Jam) -> Self {
        match jam {
            Jam::Drop { fraction } => Self { drop: fraction, ..self },
            Jam::Alter { fraction } => Self { alter: fraction, ..self },
            Jam::Hold { ms } => Self { hold: Duration::from_millis(ms), ..self },
            Jam::Replay => Self { replay: true, ..self },
            Jam::Forge => Self { forge: true, ..self },
            Jam::Misroute => Self { misroute: true, ..self },
            Jam::EarlyPong => Self { early_pong: true, ..self },
            Jam::DropControl { fraction } => Self { drop_control: fraction, ..self },
            Jam::Stall => Self { stall: true, ..self },
            Jam::Pick { offices } => Self { pick: Some(offices.map(|office| OfficeId(office as u32))), ..self },
        }
    }
}

pub struct Jammer {
    relay: Relay,
    jamming: Jamming,
    rng: fastrand::Rng,
    now: Time,
    jammed: u64,
    members: BTreeMap<LinkId, Member>,
    links: BTreeMap<Member, LinkId>,
    pressured: BTreeSet<LinkId>,
    /// With the time at which each was taken.
    held: VecDeque<(Time, Outbound)>,
    held_bytes: usize,
    /// The links on which it streams answers, and until when.
    awaiting_ping: BTreeMap<LinkId, Time>,
    next_pong: Time,
    stall: Stall,
    memory: Memory,
    actions: VecDeque<LinkAction>,
}

impl Jammer {
    pub fn new(relay: Relay, seed: u64) -> Self {
        Self {
            relay,
            jamming: Jamming::default(),
            rng: fastrand::Rng::with_seed(seed),
            now: Time::ZERO,
            jammed: 0,
            members: BTreeMap::new(),
            links: BTreeMap::new(),
            pressured: BTreeSet::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            awaiting_ping: BTreeMap::new(),
            next_pong: Time::ZERO,
            stall: Stall::default(),
            memory: Memory::default(),
            actions: VecDeque::new(),
        }
    }

    /// What is being held goes out at the next `advance` if the new hold is shorter.
    pub fn set(&mut self, jamming: Jamming) {
        self.jamming = jamming;
    }

    /// The frames on which it has misbehaved.
    pub fn jammed(&self) -> u64 {
        self.jammed
    }

    pub fn relay(&self) -> &Relay {
        &self.relay
    }

    pub fn relay_mut(&mut self) -> &mut Relay {
        &mut self.relay
    }

    fn take_from_relay(&mut self) -> Option<()> {
        match self.relay.poll_link()? {
            LinkAction::Send { link, frame } => {
                let target = self.members.get(&link).and_then(|&to| Some((to, Forwarded::of(&frame, to)?)));
                match target.filter(|(_, forwarded)| self.jamming.pick.is_none_or(|pair| forwarded.is_between(pair))) {
                    Some((to, forwarded)) => self.jam(link, Outbound { to, frame }, forwarded),
                    None => self.actions.push_back(LinkAction::Send { link, frame }),
                }
            }
            action => self.actions.push_back(action),
        }
        Some(())
    }

    fn jam(&mut self, link: LinkId, outbound: Outbound, forwarded: Forwarded) {
        let Jamming { drop, alter, hold, replay, forge, misroute, .. } = self.jamming;
        let drop = if forwarded.is_control { drop.max(self.jamming.drop_control) } else { drop };
        let stalled = forwarded.is_control && self.jamming.stall;
        let (dropped, altered) = (self.rng.f64() < drop, self.rng.f64() < alter);
        self.jammed += u64::from(dropped || altered || misroute || replay || forge || stalled || !hold.is_zero());

        if forge {
            let forged = tamper::forge(&outbound.frame, self.relay.roster(), &mut self.rng);
            // First, so that it would take the real share's place if it could.
            self.send(Outbound { to: outbound.to, frame: labelled(outbound.to, Tampering::Invented, forged) });
        }
        if replay {
            if let Some(old) = self.memory.recall(&mut self.rng) {
                self.send(old);
            }
            self.memory.remember(&outbound, &mut self.rng);
        }
        if dropped {
            return;
        }
        let Some(outbound) = self.tampered(outbound, altered, misroute) else { return };
        let passed = if self.jamming.stall { self.stall.take(self.now, forwarded, outbound) } else { Some(outbound) };
        let Some(outbound) = passed else { return };
        if !hold.is_zero() {
            self.hold(outbound);
        } else if misroute {
            self.send(outbound);
        } else {
            self.actions.push_back(LinkAction::Send { link, frame: outbound.frame });
        }
    }

    /// `None` if it should be misrouted, and there is nobody else to hand it to.
    fn tampered(
        &mut self,
        Outbound { mut to, mut frame }: Outbound,
        altered: bool,
        misrouted: bool,
    ) -> Option<Outbound> {
        if !altered && !misrouted {
            return Some(Outbound { to, frame });
        }
        if misrouted {
            let others = self.links.len().checked_sub(1).filter(|others| *others > 0)?;
            let wrong =
                *self.links.keys().filter(|member| **member != to).nth(self.rng.u32(..others as u32) as usize)?;
            (frame, to) = (tamper::readdress(&frame, to, wrong)?, wrong);
        }
        let alteration = altered.then(|| tamper::alter(&mut frame, &mut self.rng));
        let tampering = alteration.filter(|_| !misrouted).unwrap_or(Tampering::Invented);
        Some(Outbound { to, frame: labelled(to, tampering, frame) })
    }

    fn hold(&mut self, outbound: Outbound) {
        if self.held_bytes + outbound.frame.len() <= MAX_HELD_BYTES {
            self.held_bytes += outbound.frame.len();
            self.held.push_back((self.now, outbound));
        }
    }

    fn release_held(&mut self) {
        while let Some((_, outbound)) = self.held.pop_front_if(|(taken, _)| *taken + self.jamming.hold <= self.now) {
            self.held_bytes -= outbound.frame.len();
            self.send(outbound);
        }
        let until = if self.jamming.stall { self.now } else { Time::MAX };
        while let Some(outbound) = self.stall.release(until) {
            self.send(outbound);
        }
    }

    /// An office times a ping by the next answer on its link, so a stream of answers makes the relay look near. A
    /// ping starts one, and the ping that it was meant for ends it.
    fn note_ping(&mut self, now: Time, link: LinkId) {
        let is_picked = |office| self.jamming.pick.is_none_or(|pair| pair.contains(office));
        let is_victim = matches!(self.members.get(&link), Some(Member::Office(office)) if is_picked(office));
        if self.awaiting_ping.remove(&link).is_none() && is_victim {
            self.awaiting_ping.insert(link, now + LONGEST_STREAM);
        }
    }

    fn answer_unasked(&mut self, now: Time) -> Time {
        self.awaiting_ping.retain(|_, until| self.jamming.early_pong && now < *until);
        if now >= self.next_pong {
            self.next_pong = now + PONG_GAP;
            self.jammed += self.awaiting_ping.len() as u64;
            self.awaiting_ping.keys().for_each(|&link| self.relay.on_frame(now, link, &Frame::Ping.encode()));
        }
        if self.awaiting_ping.is_empty() { Time::MAX } else { self.next_pong }
    }

    /// These frames have bypassed the relay's queues, so they are dropped rather than piled on a full link.
    fn send(&mut self, Outbound { to, frame }: Outbound) {
        if let Some(&link) = self.links.get(&to).filter(|link| !self.pressured.contains(link)) {
            self.actions.push_back(LinkAction::Send { link, frame });
        }
    }

    fn forget(&mut self, link: LinkId) {
        self.pressured.remove(&link);
        self.awaiting_ping.remove(&link);
        if let Some(member) = self.members.remove(&link).filter(|member| self.links.get(member) == Some(&link)) {
            self.links.remove(&member);
        }
    }
}

/// Only relays have taps. A frame is cut short if its label would not fit.
fn labelled(to: Member, tampering: Tampering, frame: Vec<u8>) -> Vec<u8> {
    let mut frame = if matches!(to, Member::Relay(_)) { tampering.label(&frame) } else { frame };
    frame.truncate(MAX_FRAME);
    frame
}

impl KnowsMembers for Jammer {
    fn member(&self, key: &PublicKey) -> Option<Member> {
        self.relay.roster().member(key)
    }
}

impl Machine for Jammer {
    fn on_incoming(&mut self, now: Time) -> Option<LinkId> {
        self.relay.on_incoming(now)
    }

    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        if let Some(member) = self.member(&key) {
            self.members.insert(link, member);
            self.links.insert(member, link);
        }
        self.relay.on_connected(now, link, key);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        self.relay.on_frame(now, link, frame);
        if self.jamming.early_pong && matches!(Frame::parse(frame), Ok(Frame::Ping)) {
            self.note_ping(now, link);
        }
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.forget(link);
        self.relay.on_closed(now, link);
    }

    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        if blocked {
            self.pressured.insert(link);
        } else {
            self.pressured.remove(&link);
        }
        self.relay.on_pressure(now, link, blocked);
    }

    fn advance(&mut self, now: Time) -> Time {
        self.now = now;
        let due = self.answer_unasked(now).min(self.relay.advance(now));
        if self.jamming.stall || !self.jamming.hold.is_zero() {
            // Taken now, so that the time returned covers them.
            while self.take_from_relay().is_some() {}
        }
        self.release_held();
        let due = due.min(self.stall.next_release());
        self.held.front().map_or(due, |(taken, _)| due.min(*taken + self.jamming.hold))
    }

    fn turn_due(&self) -> Time {
        let holds_any = !self.held.is_empty() || self.stall.next_release() < Time::MAX;
        if self.jamming == Jamming::default() && !holds_any { self.relay.turn_due() } else { Time::ZERO }
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        let honest = self.jamming == Jamming::default();
        while self.actions.is_empty() && !honest {
            self.take_from_relay()?;
        }
        let action = self.actions.pop_front().or_else(|| self.relay.poll_link())?;
        if let LinkAction::Close { link } = action {
            self.forget(link);
        }
        Some(action)
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        self.relay.poll_notice()
    }
}
