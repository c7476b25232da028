//! What lies between the hosts. It changes only while they stand still, so they can all read it at once.

use super::events::{MICROSECOND, MILLISECOND, Nanos};
use crate::workload::{Node, is_among};
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::Frame;
use splitmesh_roster::PublicKey;
use std::time::Duration;

/// Offices come first. Relays and twins follow, in the order that they were added.
pub type HostIndex = usize;

/// Even on one machine.
const SHORTEST_DELAY: Nanos = 50 * MICROSECOND;
/// Linux's bounds on the time that TCP waits, beyond a round trip, before it resends.
pub const SHORTEST_RESEND: Nanos = 200 * MILLISECOND;
pub const LONGEST_RESEND: Nanos = 120_000 * MILLISECOND;

/// What may happen to office-to-office frames at any hop, as if every relay were a little unreliable.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Impairment {
    pub lose: f64,
    pub repeat: f64,
    /// A frame that is put off comes after later ones, by up to `put_off_for`.
    pub put_off: f64,
    pub put_off_for: Duration,
    /// The most that is added to any packet's delay.
    pub jitter: Duration,
}

/// Sees each frame as it reaches a node, and says whether the node gets it.
pub type Filter = Box<dyn Fn(Node, &Frame) -> bool + Send + Sync>;

pub struct Site {
    pub key: PublicKey,
    pub region: usize,
    pub access_delay: Nanos,
    /// A relay's.
    pub slot: Option<Slot>,
    pub blocked_operators: Vec<usize>,
    /// A relay that only other relays reach.
    pub is_hidden: bool,
    /// False for a relay that has left, or is yet to join.
    pub present: bool,
    pub cut_outward: bool,
    pub cut_inward: bool,
    /// Those of the office's last `block`, one bit each.
    pub cut_operators: u64,
    /// It reaches only others on the far side of a split.
    pub is_far: bool,
}

impl Site {
    fn is_cut_from(&self, relay: &Self) -> bool {
        relay.slot.is_some_and(|slot| is_among(self.cut_operators, slot.operator.0.into()))
    }
}

#[derive(Default)]
pub struct Network {
    pub sites: Vec<Site>,
    pub region_delays: Vec<Vec<Nanos>>,
    pub addresses: FxHashMap<String, Vec<HostIndex>>,
    pub impairment: Impairment,
    /// What met a cut is resent at ever longer pauses, as real TCP does, and not as soon as the cut heals.
    pub tcp_backs_off: bool,
    pub filter: Option<Filter>,
    /// By their sender, the pings that have reached relays while a filter was set.
    pub pings: std::sync::Mutex<FxHashMap<HostIndex, usize>>,
}

impl Network {
    pub fn delay(&self, from: HostIndex, to: HostIndex) -> Nanos {
        let (from, to) = (&self.sites[from], &self.sites[to]);
        (from.access_delay + self.region_delays[from.region][to.region] + to.access_delay).max(SHORTEST_DELAY)
    }

    /// Nothing that one host does can reach another sooner.
    pub fn shortest_delay(&self) -> Nanos {
        self.region_delays.iter().flatten().copied().min().unwrap_or(0).max(SHORTEST_DELAY)
    }

    /// How long from `now` until a packet that has been lost since `lost_at` is next sent.
    pub fn until_resend(&self, from: HostIndex, to: HostIndex, lost_at: Nanos, now: Nanos) -> Nanos {
        let (mut at, mut pause) = (lost_at, 2 * self.delay(from, to) + SHORTEST_RESEND);
        while self.tcp_backs_off && at < now {
            (at, pause) = (at + pause, (2 * pause).min(LONGEST_RESEND));
        }
        at.saturating_sub(now)
    }

    pub fn is_cut(&self, from: HostIndex, to: HostIndex) -> bool {
        let (from, to) = (&self.sites[from], &self.sites[to]);
        from.cut_outward || to.cut_inward || from.is_cut_from(to) || to.is_cut_from(from) || from.is_far != to.is_far
    }

    /// An address leads to a relay that is present if it can, and otherwise to a closed port.
    pub fn resolve(&self, address: &str, random: &mut fastrand::Rng) -> Option<HostIndex> {
        let listed = self.addresses.get(address)?;
        let (before, from) = listed.split_at(random.usize(..listed.len()));
        from.iter().chain(before).find(|&&host| self.sites[host].present).or(from.first()).copied()
    }

    pub fn is_blocked(&self, office: HostIndex, relay: HostIndex) -> bool {
        let blocked = &self.sites[office].blocked_operators;
        self.sites[relay].slot.is_some_and(|slot| blocked.contains(&slot.operator.0.into()))
            || self.sites[relay].is_hidden && self.sites[office].slot.is_none()
    }
}
