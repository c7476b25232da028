//! Who is granted the downlink next. Priorities share it by weight, and within one the earliest turn goes first.
//!
//! A grant looks only at the head of the queue, so its work does not grow with the number of senders who wait.

use super::uplink::Turns;
use crate::conversation::DownlinkUse;
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

/// A sender that could use more than this part of the downlink starts on that much.
const LEAST_PART: u64 = 8;

#[derive(Default)]
pub(super) struct GrantQueue {
    accounts: FxHashMap<OfficeId, DownlinkUse>,
    /// The sums over all accounts.
    held_kbit_s: u64,
    urgent_kbit_s: u64,
    active: usize,
    turns: Turns,
}

impl GrantQueue {
    pub fn book(&mut self, peer: OfficeId, usage: DownlinkUse) {
        let is_idle = usage == DownlinkUse::default();
        let old =
            if is_idle { self.accounts.remove(&peer) } else { self.accounts.insert(peer, usage) }.unwrap_or_default();
        self.held_kbit_s = self.held_kbit_s - u64::from(old.kbit_s) + u64::from(usage.kbit_s);
        self.urgent_kbit_s = self.urgent_kbit_s - u64::from(old.urgent_kbit_s) + u64::from(usage.urgent_kbit_s);
        self.active = self.active - usize::from(old.is_active) + usize::from(usage.is_active);
        if old.waiting != usage.waiting {
            self.turns.set(peer, usage.waiting.map(|waiting| waiting.map(|(turn, _)| turn)));
        }
    }

    /// The next grant, and the rate that is free for it, out of `capacity_kbit_s`.
    pub fn next(&self, capacity_kbit_s: u32) -> Option<(OfficeId, Priority, u32)> {
        let capacity = u64::from(capacity_kbit_s);
        let serve = |peer: OfficeId, priority: Priority| {
            let own = self.accounts[&peer];
            let mut free = capacity.saturating_sub(self.held_kbit_s - u64::from(own.kbit_s));
            // Urgent mail does not wait for others' grants to run out, and leaves them a part.
            if priority == Priority::Urgent {
                free = free.max((capacity / 2).saturating_sub(self.urgent_kbit_s - u64::from(own.urgent_kbit_s)));
            }
            let (_, usable) = own.waiting[priority as usize]?;
            (free >= u64::from(usable).min(capacity / LEAST_PART)).then_some((peer, priority, free as u32))
        };
        let (priority, peer, _) = self.turns.next()?;
        serve(peer, priority).or_else(|| serve(self.turns.first(Priority::Urgent)?, Priority::Urgent))
    }

    pub fn charge(&mut self, priority: Priority, cost: u64) {
        self.turns.charge(priority, cost);
    }

    /// The rate that grants leave of `capacity_kbit_s`, and how many senders have a part in it.
    pub fn spare(&self, capacity_kbit_s: u32) -> (u32, usize) {
        (u64::from(capacity_kbit_s).saturating_sub(self.held_kbit_s) as u32, self.active)
    }

    pub fn trim(&mut self) {
        self.accounts.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.turns.next().is_none()
    }
}
