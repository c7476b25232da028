//! The memory and scratch disk for messages that are arriving.
//!
//! A transfer is admitted with space for its peak, in memory and on the scratch disk together. What does not fit in
//! memory is spilled, so no transfer waits for another to finish. Decoding takes memory for a moment, in turn.

use super::line::Line;
use super::pool::Pool;
use crate::conversation::{ArrivingUse, Claim, Portion};
use crate::{OfficeTuning, Time};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{MAX_BODY, STRIPE_LEN};
use std::cmp::Reverse;
use std::collections::VecDeque;

/// The most that one job works in: the largest message, with its envelope and padding.
const LARGEST_JOB: usize = MAX_BODY + MAX_BODY / 8;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Account {
    spillable: usize,
    pinned: usize,
}

#[derive(Default)]
pub(super) struct ReceiveMemory {
    limit: usize,
    accounts: FxHashMap<OfficeId, Account>,
    /// The sum of all accounts, and the bytes that spill jobs are writing.
    buffered: usize,
    spilling: usize,
    spill_jobs: usize,
    largest: Line<Reverse<usize>>,
    jobs: Pool,
    /// Taken in turn, and out of turn. The second has a limit of its own, so that it holds up nobody who waits in turn.
    space: Pool,
    spare_space: Pool,
    /// By the time that each sender's quickest transfer takes: of the urgent ones, and of all.
    quickest: [Line<Time>; 2],
    /// By when each sender's idlest transfer last moved.
    idlest: Line<Time>,
    /// Delivered, and waiting for the disk: each command's number and bytes.
    unsynced: VecDeque<(u64, usize)>,
    unsynced_bytes: usize,
}

impl ReceiveMemory {
    pub fn new(limit: usize) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn used(&self) -> usize {
        self.buffered + self.spilling + self.jobs.used() + self.unsynced_bytes
    }

    pub fn book(&mut self, now: Time, peer: OfficeId, usage: ArrivingUse) {
        self.set_account(peer, Account { spillable: usage.spillable, pinned: usage.pinned });
        self.jobs.book(now, peer, usage.jobs);
        self.space.book(now, peer, usage.space);
        self.spare_space.book(now, peer, Claim { held: usage.spare_space, wanted: None });
        self.quickest.iter_mut().zip(usage.quickest).for_each(|(line, time)| line.set(peer, time));
        self.idlest.set(peer, usage.idle_since);
    }

    /// Between bookings, a share has taken more memory.
    pub fn add(&mut self, peer: OfficeId, bytes: usize) {
        let account = self.accounts.get(&peer).copied().unwrap_or_default();
        self.set_account(peer, Account { spillable: account.spillable + bytes, ..account });
    }

    fn set_account(&mut self, peer: OfficeId, account: Account) {
        let old = if account == Account::default() {
            self.accounts.remove(&peer)
        } else {
            self.accounts.insert(peer, account)
        };
        let old = old.unwrap_or_default();
        self.buffered = self.buffered - old.spillable - old.pinned + account.spillable + account.pinned;
        // In stripes, so that most shares move nobody in the line.
        let [was, is] = [old, account].map(|account| account.spillable.div_ceil(STRIPE_LEN));
        if was != is {
            self.largest.set(peer, (is > 0).then_some(Reverse(is)));
        }
    }

    /// Shares are dropped only if the scratch disk takes them more slowly than they come.
    pub fn has_room_for_shares(&self) -> bool {
        self.used() < self.limit.max(LARGEST_JOB + self.limit / 4 * 3)
    }

    /// No job is under way or needed, so there is room for what the next one brings.
    pub fn is_calm(&self) -> bool {
        self.spilling + self.jobs.used() == 0 && self.next_to_spill().is_none()
    }

    /// More shares would soon be dropped, and spills that are under way will make room for them.
    pub fn awaits_spills(&self) -> bool {
        self.spilling > 0 && self.used() > self.limit - self.limit / 8
    }

    /// While buffers crowd out jobs and new shares, the sender that holds most.
    pub fn next_to_spill(&self) -> Option<OfficeId> {
        let passing = (self.jobs.used() + self.unsynced_bytes).min(self.limit / 2);
        self.largest.first().filter(|_| self.buffered + passing > self.limit / 4 * 3).map(|(_, peer)| peer)
    }

    pub fn begin_spill(&mut self, bytes: usize) {
        (self.spilling, self.spill_jobs) = (self.spilling + bytes, self.spill_jobs + 1);
    }

    pub fn end_spill(&mut self, bytes: usize) {
        (self.spilling, self.spill_jobs) = (self.spilling - bytes, self.spill_jobs - 1);
    }

    fn job_limit(&self) -> usize {
        if self.is_disk_behind() { 0 } else { self.limit / 2 - self.unsynced_bytes }
    }

    pub fn for_jobs(&self, peer: OfficeId) -> Portion {
        self.jobs.portion_for(peer, self.job_limit())
    }

    /// Memory and scratch disk together, when the inbox may take `inbox_room` more. As much again is for use out of turn.
    pub fn space_limit(&self, inbox_room: u64, tuning: &OfficeTuning) -> usize {
        let scratch = usize::try_from(inbox_room / 3).unwrap_or(usize::MAX);
        self.limit / 2 + scratch.clamp(*tuning.scratch_bytes.start(), *tuning.scratch_bytes.end())
    }

    /// What `peer` may take in its turn, and what is free out of turn.
    pub fn space_for(&self, peer: OfficeId, space_limit: usize) -> (Portion, usize) {
        (self.space.portion_for(peer, space_limit), space_limit.saturating_sub(self.spare_space.used()))
    }

    pub fn quickest(&self) -> [Time; 2] {
        self.quickest.each_ref().map(|line| line.first().map_or(Time::MAX, |(time, _)| time))
    }

    /// Someone who waits for memory or space that is now there.
    pub fn next_served(&self, space_limit: usize) -> Option<OfficeId> {
        self.jobs.next_served(self.job_limit()).or_else(|| self.space.next_served(space_limit))
    }

    /// While someone waits for space: the sender with the idlest transfer, and when that last moved.
    pub fn next_to_evict(&self) -> Option<(Time, OfficeId)> {
        self.space.waiting_since().and(self.idlest.first())
    }

    pub fn senders_with_idle_transfers(&self) -> impl Iterator<Item = OfficeId> {
        self.idlest.iter().map(|(_, peer)| peer)
    }

    pub fn trim(&mut self) {
        self.accounts.shrink_to_fit();
        self.unsynced.shrink_to_fit();
        self.largest.trim();
        self.quickest.iter_mut().chain([&mut self.idlest]).for_each(Line::trim);
        [&mut self.jobs, &mut self.space, &mut self.spare_space].into_iter().for_each(Pool::trim);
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

    /// The scratch disk is behind, so more shares would only be dropped. One job is no backlog, though it has all of a sender's shares.
    pub fn is_spill_behind(&self) -> bool {
        self.spill_jobs > 1 && self.spilling > (self.limit / 4).max(LARGEST_JOB)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn shares_have_room_beside_all_that_jobs_may_take_until_spills_fall_behind() {
        let mut memory = ReceiveMemory::new(128 * MIB);
        let holding =
            |spillable, held| ArrivingUse { spillable, jobs: Claim { held, wanted: None }, ..Default::default() };
        memory.book(Time::ZERO, OfficeId(0), holding(0, 64 * MIB));
        let mut sender = 0;
        while memory.next_to_spill().is_none() {
            sender += 1;
            memory.book(Time::ZERO, OfficeId(sender), holding(MIB, 0));
        }
        while !memory.awaits_spills() {
            memory.begin_spill(MIB);
        }
        assert!(memory.spilling >= 8 * MIB && memory.has_room_for_shares());
    }
}
