//! Links to the other members, and which process each of them is.
//!
//! A member is whichever process last answered at its address. Its earlier processes are never heard again.

use super::link::{Break, Dialler, FOR_EVER, Link};
use super::wire::{Reply, Request, Speaker};
use crate::agreed::entry::MemberId;
use crate::host::Traffic;
use crate::task::spawn;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

/// Each has its own connection, so that none waits behind another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Control,
    Log,
    Ask,
    Transfer(u8),
}

/// More than a jumbo frame.
static PADDING: [u8; 9216] = [0; 9216];

/// Of each member, so many processes are remembered.
pub const PROCESSES_KEPT: usize = 64;

/// The last few processes that were met of each member, oldest first.
pub type Met = BTreeMap<MemberId, Vec<u64>>;

pub struct Peers {
    dialler: Dialler,
    known: Mutex<Known>,
    /// Counts the processes that have been met.
    pub meetings: watch::Sender<u64>,
    /// Of the links that carry pulses.
    breaks: mpsc::UnboundedSender<(MemberId, Break)>,
}

#[derive(Default)]
struct Known {
    addresses: BTreeMap<MemberId, String>,
    links: BTreeMap<(MemberId, Lane), Link>,
    /// Each with the count of meetings that it made.
    processes: BTreeMap<MemberId, (u64, u64)>,
    superseded: BTreeSet<u64>,
    met: Met,
    callers: BTreeSet<MemberId>,
    round_trips: BTreeMap<MemberId, Duration>,
    /// A link to each has failed since it last answered a padded pulse.
    doubted: BTreeSet<MemberId>,
}

impl Peers {
    pub fn new(dialler: Dialler, breaks: mpsc::UnboundedSender<(MemberId, Break)>, met: Met) -> Self {
        Self {
            dialler,
            known: Mutex::new(Known { met, ..Known::default() }),
            meetings: watch::Sender::default(),
            breaks,
        }
    }

    /// Takes the log's word for an address.
    pub fn set_address(&self, member: MemberId, address: &str) {
        let mut known = self.known.lock();
        if known.addresses.get(&member).is_none_or(|old| old != address) {
            known.addresses.insert(member, address.into());
            known.links.retain(|&(to, _), _| to != member);
        }
    }

    /// Takes a caller's word for its address, if there is no other.
    pub fn suggest_address(&self, speaker: &Speaker) {
        let mut known = self.known.lock();
        known.callers.insert(speaker.member);
        known.addresses.entry(speaker.member).or_insert_with(|| speaker.address.clone());
    }

    pub fn callers(&self) -> BTreeSet<MemberId> {
        self.known.lock().callers.clone()
    }

    pub fn addresses(&self) -> BTreeMap<MemberId, String> {
        self.known.lock().addresses.clone()
    }

    pub fn process(&self, member: MemberId) -> Option<u64> {
        self.known.lock().processes.get(&member).map(|&(process, _)| process)
    }

    pub fn met(&self) -> Met {
        self.known.lock().met.clone()
    }

    pub fn is_superseded(&self, process: u64) -> bool {
        self.known.lock().superseded.contains(&process)
    }

    /// A busy member is not a distant one, so the estimate falls at once and rises slowly.
    pub fn note_round_trip(&self, member: MemberId, time: Duration) {
        let (mut known, tuning) = (self.known.lock(), &self.dialler.tuning);
        let least = known.round_trips.entry(member).or_insert(time);
        *least = time.min(*least + tuning.round_gap / 4).min(tuning.tick);
    }

    /// How many rounds of the log it takes to keep the line to the furthest of these members busy.
    pub fn rounds_to(&self, members: impl IntoIterator<Item = MemberId>) -> usize {
        let known = self.known.lock();
        let longest = members.into_iter().filter_map(|member| known.round_trips.get(&member)).max();
        1 + longest.map_or(0, |time| time.div_duration_f64(self.dialler.tuning.round_gap) as usize)
    }

    pub fn call(
        self: &Arc<Self>,
        member: MemberId,
        lane: Lane,
        request: &Request,
        blob: Bytes,
    ) -> impl Future<Output = Option<(Reply, Bytes)>> + Send + use<> {
        let (mut known, tuning) = (self.known.lock(), &self.dialler.tuning);
        if known.links.get(&(member, lane)).is_none_or(|link| link.is_spent(tuning.retry))
            && let Some(address) = known.addresses.get(&member)
        {
            let (traffic, patience) = match lane {
                Lane::Control => (Traffic::Log, tuning.control_patience),
                Lane::Log => (Traffic::Log, tuning.disk_patience),
                Lane::Ask | Lane::Transfer(_) => (Traffic::Content, FOR_EVER),
            };
            let mut link = self.dial(address, traffic, Some(member), patience);
            if let Some(broken) = link.broken.take().filter(|_| lane == Lane::Control) {
                let breaks = self.breaks.clone();
                spawn(async move { _ = broken.await.map(|how| breaks.send((member, how))) });
            }
            if known.links.insert((member, lane), link).is_some() && lane != Lane::Control {
                known.doubted.insert(member);
            }
        }
        let call = known.links.get(&(member, lane)).map(|link| link.call(request, blob));
        async { call?.await }
    }

    /// A line may pass small packets and drop full ones. So after a link has failed, a pulse must carry some each way.
    pub async fn pulse(self: &Arc<Self>, member: MemberId) -> Option<Reply> {
        let is_doubted = self.known.lock().doubted.contains(&member);
        let padding = Bytes::from_static(if is_doubted { &PADDING } else { &[] });
        let (reply, _) = self.call(member, Lane::Control, &Request::Pulse, padding).await?;
        if is_doubted {
            self.known.lock().doubted.remove(&member);
        }
        Some(reply)
    }

    /// Finds such a line while it is idle. This is no pulse, so on a line that is only busy it may take its time.
    pub async fn try_full_packets(self: Arc<Self>, member: MemberId) {
        if self.call(member, Lane::Log, &Request::Pulse, Bytes::from_static(&PADDING)).await.is_none() {
            self.known.lock().doubted.insert(member);
        }
    }

    /// When bytes of a long request or answer last moved on one of these lanes.
    pub fn moved_at(&self, member: MemberId, lanes: Range<u8>) -> Option<Instant> {
        let links = &self.known.lock().links;
        lanes.filter_map(|lane| links.get(&(member, Lane::Transfer(lane)))?.moved_at()).max()
    }

    /// A later lane is used only under load, since TCP starts slowly on a connection that has been idle.
    pub fn lane_with_room(&self, member: MemberId, lanes: Range<u8>) -> Lane {
        let (links, step) = (&self.known.lock().links, self.dialler.tuning.lane_bytes);
        let load = |lane: &Lane| links.get(&(member, *lane)).map_or(0, |link| link.backlog() / step);
        lanes.map(Lane::Transfer).min_by_key(load).expect("there is a lane")
    }

    /// A call with no blob either way.
    pub fn tell(
        self: &Arc<Self>,
        member: MemberId,
        lane: Lane,
        request: &Request,
    ) -> impl Future<Output = Option<Reply>> + Send + use<> {
        let call = self.call(member, lane, request, Bytes::new());
        async { Some(call.await?.0) }
    }

    /// Sends a request that has no reply to those of the members to which pulses have opened a link.
    pub fn notify(&self, members: impl Iterator<Item = MemberId>, request: &Request) {
        let links = &self.known.lock().links;
        members.filter_map(|member| links.get(&(member, Lane::Control))).for_each(|link| link.notify(request));
    }

    /// A link for the caller alone, to `member` or to whoever is at the address.
    pub fn dial(
        self: &Arc<Self>,
        address: &str,
        traffic: Traffic,
        member: Option<MemberId>,
        patience: Duration,
    ) -> Link {
        let (peers, meetings) = (Arc::downgrade(self), *self.meetings.borrow());
        self.dialler.dial(address, traffic, patience, move |speaker| {
            member.is_none_or(|member| member == speaker.member)
                && peers.upgrade().is_some_and(|peers| peers.meet(&speaker, meetings))
        })
    }

    /// Whether a call to the member is open that only its silence would end.
    pub fn is_awaiting(&self, member: MemberId) -> bool {
        let links = &self.known.lock().links;
        links.range((member, Lane::Ask)..=(member, Lane::Transfer(u8::MAX))).any(|(_, link)| link.backlog() > 0)
    }

    /// Fails all calls to a member that has gone silent, and frees what was queued for it.
    pub fn hang_up(&self, member: MemberId) {
        self.known.lock().links.retain(|&(to, lane), _| to != member || lane == Lane::Control);
    }

    /// Returns whether the speaker, who was dialled after `meetings_before`, is now its member's process.
    fn meet(&self, speaker: &Speaker, meetings_before: u64) -> bool {
        let mut known = self.known.lock();
        match known.processes.get(&speaker.member) {
            Some(&(process, _)) if process == speaker.process => return true,
            // Another was met during the dial, and nothing shows which of the two is the later.
            Some(&(_, meeting)) if meeting > meetings_before => return false,
            _ if known.superseded.contains(&speaker.process) => return false,
            Some(&(earlier, _)) => {
                known.superseded.insert(earlier);
                known.links.retain(|&(to, _), _| to != speaker.member);
            }
            None => {}
        }
        let met = known.met.entry(speaker.member).or_default();
        met.push(speaker.process);
        met.drain(..met.len().saturating_sub(PROCESSES_KEPT));
        self.meetings.send_modify(|meetings| *meetings += 1);
        known.processes.insert(speaker.member, (speaker.process, *self.meetings.borrow()));
        true
    }
}
