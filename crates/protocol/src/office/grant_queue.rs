//! Who is granted the downlink next. Each priority has what the higher ones leave, and its earliest turn goes first.
//!
//! A grant looks only at the head of a queue, so its work does not grow with the number of senders who wait.

use super::line::Line;
use crate::Time;
use crate::conversation::{DownlinkUse, FlowUse};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

/// A sender that could use more than this part of its priority's rate starts on that much, and rises by as much.
const LEAST_PART: u64 = 8;

/// One priority's queue, and the sums over its senders.
#[derive(Default)]
struct Class {
    line: Line<Time>,
    held_kbit_s: u64,
    wanted_kbit_s: u64,
    work: usize,
}

#[derive(Default)]
pub(super) struct GrantQueue {
    accounts: FxHashMap<OfficeId, DownlinkUse>,
    classes: [Class; 3],
    active: usize,
    unscheduled: usize,
    work: usize,
}

/// What grants may add up to, and what a sender that is alone may have.
#[derive(Clone, Copy, Default)]
pub(super) struct Capacity {
    pub shared_kbit_s: u32,
    pub alone_kbit_s: u32,
}

impl GrantQueue {
    pub fn book(&mut self, peer: OfficeId, usage: DownlinkUse) {
        let is_idle = usage == DownlinkUse::default();
        let old =
            if is_idle { self.accounts.remove(&peer) } else { self.accounts.insert(peer, usage) }.unwrap_or_default();
        self.active = self.active - usize::from(old.is_active) + usize::from(usage.is_active);
        self.unscheduled = self.unscheduled - old.unscheduled + usage.unscheduled;
        self.work = self.work - old.work + usage.work;
        for (class, (old, new)) in self.classes.iter_mut().zip(old.flows.into_iter().zip(usage.flows)) {
            class.held_kbit_s = class.held_kbit_s - u64::from(old.held_kbit_s) + u64::from(new.held_kbit_s);
            class.wanted_kbit_s = class.wanted_kbit_s - u64::from(old.wanted_kbit_s) + u64::from(new.wanted_kbit_s);
            class.work = class.work - old.work + new.work;
            if old.turn != new.turn {
                class.line.set(peer, new.turn);
            }
        }
    }

    /// Each priority's part of `capacity`. A lower one keeps what its weight gives it, so that nothing starves.
    fn budgets(&self, capacity: u64, turn_costs: [u64; 3]) -> [u64; 3] {
        let kept = |at: usize| self.classes[at].wanted_kbit_s.min(capacity * turn_costs[0] / turn_costs[at]);
        let mut left = capacity;
        [0, 1, 2].map(|at| {
            let budget = left.saturating_sub((at + 1..3).map(kept).sum());
            left -= budget.min(self.classes[at].wanted_kbit_s);
            budget
        })
    }

    /// The next grant, and the rate that is free for it. `has_room` is given the work that a priority's grants hold.
    pub fn next(
        &self,
        capacity: Capacity,
        turn_costs: [u64; 3],
        has_room: impl Fn(usize) -> bool,
    ) -> Option<(OfficeId, Priority, u32)> {
        Priority::ALL.into_iter().find_map(|priority| {
            let class = &self.classes[priority as usize];
            let (_, peer) = class.line.first().filter(|_| has_room(class.work))?;
            let FlowUse { held_kbit_s, wanted_kbit_s, is_due, .. } = self.accounts[&peer].flows[priority as usize];
            let all_wanted: u64 = self.classes.iter().map(|class| class.wanted_kbit_s).sum();
            let budget = match all_wanted == u64::from(wanted_kbit_s) {
                true => capacity.alone_kbit_s.into(),
                false => self.budgets(capacity.shared_kbit_s.into(), turn_costs)[priority as usize],
            };
            let free = budget.saturating_sub(class.held_kbit_s - u64::from(held_kbit_s));
            let least = if is_due { budget / LEAST_PART } else { u64::from(held_kbit_s) + budget / LEAST_PART + 1 };
            (free >= least.min(wanted_kbit_s.into())).then_some((peer, priority, free.max(1) as u32))
        })
    }

    /// The rate that grants leave of `capacity`, and how many senders have a part in it.
    pub fn spare(&self, capacity: Capacity) -> (u32, usize) {
        let wanted = self.classes.iter().map(|class| class.wanted_kbit_s).sum();
        (u64::from(capacity.shared_kbit_s).saturating_sub(wanted) as u32, self.active)
    }

    /// The bytes that are still to come of transfers that began with no grant.
    pub fn unscheduled(&self) -> usize {
        self.unscheduled
    }

    /// The work that is still to come or to be decoded.
    pub fn work(&self) -> usize {
        self.work
    }

    pub fn trim(&mut self) {
        self.accounts.shrink_to_fit();
        self.classes.iter_mut().for_each(|class| class.line.trim());
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.line.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: Capacity = Capacity { shared_kbit_s: 6400, alone_kbit_s: 6400 };

    /// The rate that each priority is granted, with a sender for each that is given and could use the whole link.
    fn rates(priorities: &[Priority]) -> Vec<u32> {
        let (mut queue, costs) = (GrantQueue::default(), crate::OfficeTuning::default().turn_costs);
        let book = |queue: &mut GrantQueue, priority: Priority, held_kbit_s, turn| {
            let mut usage = DownlinkUse::default();
            usage.flows[priority as usize] = FlowUse { held_kbit_s, wanted_kbit_s: 6400, turn, is_due: true, work: 0 };
            queue.book(OfficeId(priority as u32), usage);
        };
        priorities.iter().for_each(|priority| book(&mut queue, *priority, 0, Some(Time::ZERO)));
        let next = || {
            let (_, priority, kbit_s) = queue.next(CAPACITY, costs, |_| true)?;
            book(&mut queue, priority, kbit_s, None);
            Some(kbit_s)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_higher_priority_takes_nearly_all_of_the_downlink_and_no_lower_one_starves() {
        assert_eq!(rates(&Priority::ALL), [5900, 400, 100]);
        assert_eq!(rates(&Priority::ALL[1..]), [6300, 100]);
        assert_eq!(rates(&[Priority::Bulk]), [6400]);
    }
}
