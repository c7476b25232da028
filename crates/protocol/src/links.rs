//! What offices and relays both do with a link: find out who is on it, and queue for it.

mod spacing;
mod updates;

use crate::fair_queue::{FairQueue, Queue, Source};
use crate::wire::{Frame, FrameError, Refusal, cost_on_link};
use crate::{LinkAction, LinkId, MAX_FRAME, Notice, Time, Warning};
use rustc_hash::FxHashMap;
use spacing::{Meter, Spacer};
use splitmesh_flow::Slot;
use splitmesh_roster::{Member, OfficeId, PublicKey, Roster, Update};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use updates::Ration;

/// To connect and prove a key that is in the roster.
const ADMISSION_TIME: Time = Time::from_secs(20);
const STRANGER_TIME: Time = Time::from_secs(6);
const MAX_UNADMITTED: usize = 4096;
/// A link that takes nothing for this long is closed, so that no share rests in a queue.
const MAX_BLOCKED_TIME: Time = Time::from_secs(60);
const MAX_LINK_QUEUE: usize = 8 << 20;
const MAX_ALL_QUEUES: usize = 24 << 20;
/// Each change costs a frame on every link.
const SPACING_STEP_MS: u128 = 5;
const WARNING_INTERVAL: Time = Time::from_secs(10);

pub(crate) enum LinkEvent {
    Up(LinkId, Member),
    Down(LinkId, Option<Member>),
    /// With the link that it came by, unless it was submitted here.
    RosterChanged(Box<Update>, Option<LinkId>),
}

#[derive(Default)]
struct Link {
    key: Option<PublicKey>,
    member: Option<Member>,
    dialled: bool,
    /// A stranger's ping is answered once it is admitted.
    owed_pong: bool,
}

#[derive(Default)]
pub(crate) struct LinkCounters {
    pub sent_frames: u64,
    pub received_frames: u64,
    pub upkeep_bytes: u64,
    pub malformed: u64,
    pub overflowed: u64,
    pub refused: u64,
}

pub(crate) struct Links {
    own_key: PublicKey,
    roster: Roster,
    table: FxHashMap<LinkId, Link>,
    next_link: u64,
    /// When each link that is not yet admitted, or is blocked, will be closed.
    unadmitted: BTreeMap<LinkId, Time>,
    blocked: BTreeMap<LinkId, Time>,
    deadlines: BTreeSet<(Time, LinkId)>,
    queues: BTreeMap<LinkId, FairQueue>,
    queued_bytes: usize,
    spacer: Spacer,
    meter: Meter,
    /// What this office has asked of its relays.
    spacing_ms: u8,
    next_sync: Time,
    rations: BTreeMap<Ration, Time>,
    next_warning: BTreeMap<&'static str, Time>,
    /// The relays that have refused this node, and not answered a ping since.
    refusers: BTreeSet<Slot>,
    pub actions: VecDeque<LinkAction>,
    pub notices: VecDeque<Notice>,
    pub events: VecDeque<LinkEvent>,
    pub counters: LinkCounters,
}

impl Links {
    pub fn new(own_key: PublicKey, roster: Roster) -> Self {
        Self {
            own_key,
            roster,
            table: FxHashMap::default(),
            next_link: 0,
            unadmitted: BTreeMap::new(),
            blocked: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            queues: BTreeMap::new(),
            queued_bytes: 0,
            spacer: Spacer::default(),
            meter: Meter::default(),
            spacing_ms: 0,
            next_sync: Time::ZERO,
            rations: BTreeMap::new(),
            next_warning: BTreeMap::new(),
            refusers: BTreeSet::new(),
            actions: VecDeque::new(),
            notices: VecDeque::new(),
            events: VecDeque::new(),
            counters: LinkCounters::default(),
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn is_member(&self) -> bool {
        self.roster.member(&self.own_key).is_some()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// For warnings that a peer can provoke at will: each kind is given at most every few seconds.
    pub fn warn_sparingly(&mut self, now: Time, warning: Warning) {
        let next = self.next_warning.entry(warning.kind()).or_default();
        if now >= *next {
            *next = now + WARNING_INTERVAL;
            self.warn(warning);
        }
    }

    pub fn warn(&mut self, warning: Warning) {
        self.notices.push_back(Notice::Warning(warning));
    }

    pub fn dial(&mut self, now: Time, address: &str) -> LinkId {
        let link = self.open(now, true);
        self.actions.push_back(LinkAction::Dial { link, address: address.to_owned() });
        link
    }

    pub fn accept(&mut self, now: Time) -> LinkId {
        // Turning newcomers away would let idle connections lock members out.
        if self.unadmitted.len() >= MAX_UNADMITTED
            && let Some((&oldest, _)) = self.unadmitted.first_key_value()
        {
            self.close(oldest);
        }
        self.open(now, false)
    }

    fn open(&mut self, now: Time, dialled: bool) -> LinkId {
        self.next_link += 1;
        let link = LinkId(self.next_link);
        self.table.insert(link, Link { dialled, ..Link::default() });
        set_deadline(&mut self.unadmitted, &mut self.deadlines, link, Some(now + ADMISSION_TIME));
        link
    }

    pub fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        let Some(state) = self.table.get_mut(&link) else { return };
        state.key = Some(key);
        self.judge(link);
        if self.unadmitted.contains_key(&link) {
            // It may hold the very update that enrols it.
            set_deadline(&mut self.unadmitted, &mut self.deadlines, link, Some(now + STRANGER_TIME));
            self.send_upkeep(link, &Frame::Sync { versions: self.roster.versions(), mutual: false });
        }
    }

    /// Admits, keeps or closes a link by what the roster now says of its key.
    fn judge(&mut self, link: LinkId) {
        let Some(state) = self.table.get_mut(&link) else { return };
        let Some(key) = state.key else { return };
        match (state.member, self.roster.member(&key)) {
            (None, Some(member)) => {
                state.member = Some(member);
                if state.owed_pong {
                    self.send_pong(link);
                }
                set_deadline(&mut self.unadmitted, &mut self.deadlines, link, None);
                if self.spacing_ms > 0 {
                    self.agree_spacing(link);
                }
                self.events.push_back(LinkEvent::Up(link, member));
            }
            (was, is) if was != is || self.roster.was_revoked(&key) && is.is_none() => {
                self.refuse(link, Refusal::Revoked);
            }
            _ => {}
        }
    }

    fn refuse(&mut self, link: LinkId, refusal: Refusal) {
        if self.table.get(&link).is_some_and(|state| state.key.is_some() && !state.dialled) {
            self.counters.refused += 1;
            self.send_upkeep(link, &Frame::Refused(refusal));
        }
        self.close(link);
    }

    pub fn close(&mut self, link: LinkId) {
        if self.table.contains_key(&link) {
            self.spacer.set(link, Time::ZERO, &mut self.actions);
            self.actions.push_back(LinkAction::Close { link });
            self.on_closed(link);
        }
    }

    pub fn on_closed(&mut self, link: LinkId) {
        let Some(state) = self.table.remove(&link) else { return };
        set_deadline(&mut self.unadmitted, &mut self.deadlines, link, None);
        set_deadline(&mut self.blocked, &mut self.deadlines, link, None);
        self.queued_bytes -= self.queues.remove(&link).map_or(0, |queue| queue.bytes());
        self.spacer.forget(link);
        self.events.push_back(LinkEvent::Down(link, state.member));
    }

    pub fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        if self.table.contains_key(&link) {
            set_deadline(&mut self.blocked, &mut self.deadlines, link, blocked.then_some(now + MAX_BLOCKED_TIME));
        }
    }

    fn is_writable(&self, link: LinkId) -> bool {
        !self.blocked.contains_key(&link) && !self.unadmitted.contains_key(&link)
    }

    /// Sends now, or queues until the link is admitted and has room.
    pub fn send(&mut self, link: LinkId, source: Source, frame: Vec<u8>) {
        if frame.len() > MAX_FRAME || !self.table.contains_key(&link) {
            self.counters.overflowed += 1;
        } else if self.is_writable(link) && !self.queues.contains_key(&link) {
            self.emit(link, frame);
        } else {
            let queue = self.queues.entry(link).or_default();
            self.queued_bytes -= queue.bytes();
            queue.push((source.0, (source.1, ())), frame);
            self.queued_bytes += queue.bytes();
            self.shed_down_to(link, MAX_LINK_QUEUE);
            while self.queued_bytes > MAX_ALL_QUEUES
                && let Some((&longest, queue)) = self.queues.iter().max_by_key(|(_, queue)| queue.bytes())
            {
                self.shed_down_to(longest, queue.bytes() / 8 * 7);
            }
        }
    }

    pub fn drop_queued(&mut self) {
        self.queues.clear();
        self.spacer.drop_bodies();
        self.queued_bytes = 0;
    }

    fn shed_down_to(&mut self, link: LinkId, limit: usize) {
        let Some(queue) = self.queues.get_mut(&link) else { return };
        self.queued_bytes -= queue.bytes();
        while queue.bytes() > limit && queue.shed().is_some() {
            self.counters.overflowed += 1;
        }
        self.queued_bytes += queue.bytes();
    }

    fn emit(&mut self, link: LinkId, frame: Vec<u8>) {
        self.counters.sent_frames += 1;
        self.spacer.send(link, frame, &mut self.actions);
    }

    /// For an office: while it is busy, both ends of each link space their writes, by no more than `affordable`.
    pub fn space_while_busy(&mut self, now: Time, affordable: impl FnOnce() -> Time) {
        let frames = self.counters.sent_frames + self.counters.received_frames;
        let Some(spacing) = self.meter.review(now, frames, self.table.len(), affordable) else { return };
        let millis = (spacing.min(spacing::LONGEST_SPACING).as_millis() / SPACING_STEP_MS * SPACING_STEP_MS) as u8;
        // Links come and go, so one step down is no reason to change.
        if millis > self.spacing_ms || millis <= self.spacing_ms / 2 && millis != self.spacing_ms {
            self.spacing_ms = millis;
            let admitted = self.table.iter().filter(|(_, state)| state.member.is_some());
            let admitted: BTreeSet<LinkId> = admitted.map(|(link, _)| *link).collect();
            admitted.into_iter().for_each(|link| self.agree_spacing(link));
        }
    }

    fn agree_spacing(&mut self, link: LinkId) {
        self.send_upkeep(link, &Frame::Space { millis: self.spacing_ms });
        self.spacer.set(link, Time::from_millis(self.spacing_ms.into()), &mut self.actions);
    }

    pub fn send_upkeep(&mut self, link: LinkId, frame: &Frame) {
        let frame = frame.encode();
        self.counters.upkeep_bytes += cost_on_link(frame.len()) as u64;
        if self.blocked.contains_key(&link) {
            self.send(link, (link, OfficeId(u32::MAX)), frame);
        } else if frame.len() <= MAX_FRAME && self.table.get(&link).is_some_and(|state| state.key.is_some()) {
            self.emit(link, frame);
        }
    }

    fn send_pong(&mut self, link: LinkId) {
        self.send_upkeep(link, &Frame::Pong { roster_digest: self.roster.digest(), clock_ms: None });
    }

    /// Deals with upkeep, and returns a member's frame if the owner has anything to do with it.
    pub fn on_frame<'a>(&mut self, now: Time, link: LinkId, bytes: &'a [u8]) -> Option<(Member, Frame<'a>)> {
        let state = self.table.get_mut(&link)?;
        self.counters.received_frames += 1;
        let frame = Frame::parse(bytes);
        self.counters.malformed += u64::from(matches!(frame, Err(FrameError::Malformed)));
        let frame = frame.ok()?;
        match (state.member, frame) {
            (_, Frame::Update(update)) => self.on_update(now, link, &update),
            (None, Frame::Ping) => state.owed_pong = true,
            (None, _) => {}
            (Some(_), Frame::Ping) => self.send_pong(link),
            (Some(Member::Office(_)), Frame::Space { millis }) => {
                self.spacer.set(link, Time::from_millis(millis.into()), &mut self.actions);
            }
            (Some(member), Frame::Sync { versions, mutual }) => self.answer_sync(now, link, member, &versions, mutual),
            (Some(member), frame) => {
                if matches!(frame, Frame::Pong { roster_digest, .. } if roster_digest != self.roster.digest()) {
                    self.sync(now, link, member);
                }
                self.weigh_refusal(now, member, &frame);
                return Some((member, frame));
            }
        }
        None
    }

    /// A refusal is unsigned, so it is believed only from more relays than there are jammers, or if the roster agrees.
    fn weigh_refusal(&mut self, now: Time, member: Member, frame: &Frame) {
        match (member, frame) {
            (Member::Relay(slot), Frame::Pong { .. }) => _ = self.refusers.remove(&slot),
            (Member::Relay(slot), Frame::Refused(refusal)) => {
                self.refusers.insert(slot);
                if self.refusers.len() > usize::from(self.roster.rules().policy.jammers) || !self.is_member() {
                    self.warn_sparingly(now, Warning::Refused(*refusal));
                }
            }
            _ => {}
        }
    }

    /// Closes what has timed out and feeds queued frames to the driver. Returns when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        while let Some(&(_, link)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            if self.unadmitted.contains_key(&link) { self.refuse(link, Refusal::Unknown) } else { self.close(link) }
        }
        let writable: Vec<LinkId> = self.queues.keys().copied().filter(|link| self.is_writable(*link)).collect();
        let mut more_queued = false;
        for link in writable {
            more_queued |= self.feed(link);
        }
        self.spacer.release_due(now, &mut self.actions);
        let deadline = self.deadlines.first().map_or(Time::MAX, |(deadline, _)| *deadline);
        if more_queued { now } else { deadline.min(self.spacer.due()) }
    }

    /// Hands over only a helping, so that the driver can push back while the order is still ours to choose.
    fn feed(&mut self, link: LinkId) -> bool {
        let Some(mut queue) = self.queues.remove(&link) else { return false };
        let before = queue.bytes();
        while before - queue.bytes() < MAX_FRAME
            && let Some(frame) = queue.pop()
        {
            self.emit(link, frame);
        }
        self.queued_bytes -= before - queue.bytes();
        queue.bytes() > 0 && self.queues.insert(link, queue).is_none()
    }
}

fn set_deadline(kind: &mut BTreeMap<LinkId, Time>, all: &mut BTreeSet<(Time, LinkId)>, link: LinkId, at: Option<Time>) {
    if let Some(old) = kind.remove(&link) {
        all.remove(&(old, link));
    }
    if let Some(at) = at {
        kind.insert(link, at);
        all.insert((at, link));
    }
}

/// Doubles from `first` with each try, up to `limit`.
pub(crate) fn backoff(first: Time, tries: u32, limit: Time) -> Time {
    first.saturating_mul(1 << tries.min(20)).min(limit)
}

/// Between three quarters of `time` and all of it, so that nodes do not act in step.
pub(crate) fn jitter(rng: &mut fastrand::Rng, time: Time) -> Time {
    time - time / 1024 * rng.u32(..256)
}
