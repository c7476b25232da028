//! The memory for messages that are arriving, handed out as credit.
//!
//! Credit goes only to a sender whose next transfer could finish in what is free. So some transfer can always finish
//! and free its memory, though a slow one holds only what has arrived and what its path carries within the horizon.

use super::line::Line;
use crate::conversation::CreditUse;
use crate::{OfficeTuning, Time};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeSet, VecDeque};

pub(super) struct Credits {
    limit: usize,
    accounts: FxHashMap<OfficeId, CreditUse>,
    /// Held or promised under leases, held without one, and promised.
    leased: usize,
    unleased: usize,
    promised: usize,
    /// Delivered, and waiting for the disk: each command's number and bytes.
    unsynced: VecDeque<(u64, usize)>,
    unsynced_bytes: usize,
    /// Urgent mail first, and then by time and ticket.
    line: Line<(bool, Time, u64)>,
    /// Those in line that are in the middle of a leased transfer.
    under_way: BTreeSet<OfficeId>,
    tickets: u64,
    crowded_until: Time,
}

impl Credits {
    pub fn new(limit: usize) -> Self {
        let (accounts, unsynced, line, under_way) = Default::default();
        let [leased, unleased, promised, unsynced_bytes] = [0; 4];
        Self {
            limit,
            accounts,
            leased,
            unleased,
            promised,
            unsynced,
            unsynced_bytes,
            line,
            under_way,
            tickets: 0,
            crowded_until: Time::ZERO,
        }
    }

    /// Without what is only promised.
    pub fn used(&self) -> usize {
        self.leased + self.unleased + self.unsynced_bytes - self.promised
    }

    fn free(&self) -> usize {
        self.limit.saturating_sub(self.leased + self.unleased + self.unsynced_bytes)
    }

    /// First windows may take half, so that leases always have the other half.
    pub fn for_first_windows(&self) -> usize {
        self.free().min((self.limit / 2).saturating_sub(self.unleased))
    }

    /// Leases may take three quarters, so that first windows always have some.
    fn for_leases(&self) -> usize {
        self.free().min((self.limit / 4 * 3).saturating_sub(self.leased))
    }

    pub fn for_one_sender(&self) -> usize {
        self.limit / 3
    }

    pub fn book(&mut self, now: Time, peer: OfficeId, usage: CreditUse) {
        let is_idle = usage.held + usage.promised + usage.wanted == 0;
        let old =
            if is_idle { self.accounts.remove(&peer) } else { self.accounts.insert(peer, usage) }.unwrap_or_default();
        *self.pool_of(old) -= old.held + old.promised;
        *self.pool_of(usage) += usage.held + usage.promised;
        self.promised = self.promised - old.promised + usage.promised;

        let (since, ticket) = match self.line.key(peer) {
            Some((_, since, ticket)) if usage.turns == old.turns => (since, ticket),
            None if self.is_crowded(now) => (now.saturating_sub(usage.head_start), self.tickets + 1),
            _ => (now, self.tickets + 1),
        };
        self.tickets = self.tickets.max(ticket);
        self.line.set(peer, (usage.wanted > 0).then_some((!usage.is_urgent, since, ticket)));
        if usage.wanted > 0 && usage.has_lease && usage.held > 0 {
            self.under_way.insert(peer);
        } else {
            self.under_way.remove(&peer);
        }
    }

    fn pool_of(&mut self, usage: CreditUse) -> &mut usize {
        if usage.has_lease { &mut self.leased } else { &mut self.unleased }
    }

    /// The next grant. All credit together covers no more than `downlink_bytes`.
    pub fn next_grant(&mut self, now: Time, downlink_bytes: usize, tuning: &OfficeTuning) -> Option<(OfficeId, usize)> {
        let (_, first) = self.line.first()?;
        let downlink_left = downlink_bytes.max(tuning.least_credit).saturating_sub(self.promised);
        let least_useful = |usage: &CreditUse| usage.to_finish.max(usage.wanted.min(tuning.least_credit / 2));
        let offer = |peer: OfficeId| {
            let usage = self.accounts[&peer];
            // One transfer may always finish, however small the office's memory, if no other can free any.
            let others_waiting =
                self.under_way.iter().filter(|other| **other != peer).map(|other| self.accounts[other]);
            let stuck = || {
                others_waiting
                    .filter(|other| least_useful(other) > self.for_leases())
                    .map(|other| other.held)
                    .sum::<usize>()
            };
            let own = if usage.has_lease { usage.held + usage.promised } else { 0 };
            let is_alone = self.leased == own || peer == first && self.leased == own + stuck();
            let free = if is_alone && !self.is_disk_behind() {
                self.for_leases().max(least_useful(&usage))
            } else {
                self.for_leases()
            };
            // Whoever passes the first in line gets only enough to finish, which frees memory for that one.
            let wanted = if peer == first { usage.wanted } else { usage.wanted.min(usage.to_finish) };
            let bytes = wanted.min(free).min(downlink_left);
            (usage.to_finish <= free && bytes > 0 && bytes >= wanted.min(tuning.least_credit / 2))
                .then_some((peer, bytes))
        };
        let grant = offer(first).or_else(|| self.under_way.iter().find_map(|peer| offer(*peer)))?;
        // Opening first windows again while senders still queue for credit would start it all over.
        if self.is_crowded(now) && self.line.iter().nth(1).is_some() {
            self.note_crowding(now, tuning);
        }
        Some(grant)
    }

    /// Someone waits for memory, and not just for the downlink, or first windows are running out.
    pub fn is_short(&self) -> bool {
        !self.line.is_empty() && self.for_leases() < self.limit / 2 || self.unleased > self.limit / 4
    }

    /// While memory is short: those that hold any, in order.
    pub fn holders_to_ask(&self) -> Option<Vec<OfficeId>> {
        self.is_short().then(|| {
            let mut holders: Vec<OfficeId> =
                self.accounts.iter().filter(|(_, usage)| usage.held > 0).map(|(peer, _)| *peer).collect();
            holders.sort_unstable();
            holders
        })
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    pub fn note_crowding(&mut self, now: Time, tuning: &OfficeTuning) {
        self.crowded_until = now + tuning.crowding;
    }

    pub fn add_unsynced(&mut self, command: u64, bytes: usize) {
        self.unsynced.push_back((command, bytes));
        self.unsynced_bytes += bytes;
    }

    pub fn on_durable(&mut self, commands: u64) {
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(command, _)| *command <= commands) {
            self.unsynced_bytes -= bytes;
        }
    }

    pub fn is_disk_behind(&self) -> bool {
        self.unsynced_bytes > self.limit / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    fn slow(held: usize, len: usize) -> CreditUse {
        CreditUse { held, has_lease: held > 0, wanted: MB / 4, to_finish: len - held, ..CreditUse::default() }
    }

    fn next(credits: &mut Credits) -> Option<u32> {
        credits.next_grant(Time::ZERO, usize::MAX, &OfficeTuning::default()).map(|(peer, _)| peer.0)
    }

    #[test]
    fn slow_transfers_share_memory_that_could_not_hold_them_all_whole_and_all_finish() {
        let (mut credits, mut held, mut most_at_once) = (Credits::new(16 * MB), [0; 20], 0);
        (0..20).for_each(|peer| credits.book(Time::ZERO, OfficeId(peer), slow(0, 4 * MB)));
        while let Some(peer) = next(&mut credits) {
            held[peer as usize] += MB / 4;
            let so_far = held[peer as usize];
            credits.book(Time::ZERO, OfficeId(peer), CreditUse { wanted: 0, ..slow(so_far, 4 * MB) });
            credits.book(Time::ZERO, OfficeId(peer), if so_far < 4 * MB { slow(so_far, 4 * MB) } else { CreditUse::default() });
            most_at_once = most_at_once.max(held.iter().filter(|held| (1..4 * MB).contains(held)).count());
            assert!(credits.used() <= 12 * MB);
        }
        assert_eq!((held, most_at_once), ([4 * MB; 20], 20));
    }
}
