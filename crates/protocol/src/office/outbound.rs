//! Shares the uplink and memory among the conversations that have mail to send.

use super::probes::{Allowance, Debt, Probes};
use super::send_memory::SendMemory;
use super::uplink::Turns;
use crate::conversation::{MemoryUse, Needs};
use crate::pacer::time_to_send;
use crate::{OfficeTuning, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

pub(super) struct Outbound {
    turns: Turns,
    probes: Probes,
    memory: SendMemory,
    next_reclaim: Time,
}

impl Outbound {
    pub fn new(now: Time, memory_bytes: usize) -> Self {
        let (turns, probes) = Default::default();
        Self { turns, probes, memory: SendMemory::new(memory_bytes), next_reclaim: now }
    }

    pub fn memory(&self) -> &SendMemory {
        &self.memory
    }

    pub fn probes(&self) -> &Probes {
        &self.probes
    }

    pub fn book(&mut self, now: Time, peer: OfficeId, usage: MemoryUse, kbit_s: Option<u32>, tuning: &OfficeTuning) {
        let kbit_s = kbit_s.unwrap_or(tuning.nominal_kbit_s);
        // A lower priority gives way for a while, and never for good: an eighth of the horizon for each unit of its cost.
        let handicap = |priority: Priority| tuning.horizon * tuning.turn_costs[priority as usize] as u32 / 8;
        let turn = |priority, bytes| now + handicap(priority) + time_to_send(bytes, kbit_s) * tuning.patience;
        self.memory.book(peer, usage, turn);
    }

    /// Puts a conversation in the lines that its step left it waiting in.
    pub fn file(&mut self, peer: OfficeId, needs: &Needs) {
        self.turns.set(peer, needs.turns);
        self.probes.set(peer, needs.probe);
    }

    /// Whose shares go next, and whether another priority waits too.
    pub fn next_turn(&self) -> Option<(Priority, OfficeId, bool)> {
        self.turns.next()
    }

    pub fn on_sent(&mut self, priority: Priority, bytes: usize, tuning: &OfficeTuning) {
        self.turns.charge(priority, bytes as u64 * tuning.turn_costs[priority as usize]);
    }

    pub fn on_probed(&mut self, now: Time, peer: OfficeId, debt: Debt, allowance: Allowance) {
        self.probes.charge(now, peer, debt, allowance);
    }

    pub fn on_answered(&mut self, peer: OfficeId) {
        self.probes.refund(peer);
    }

    /// While some wait for memory, when the others are next asked to give up what they are not using.
    pub fn reclaim_at(&self) -> Time {
        if self.memory.is_short() { self.next_reclaim } else { Time::MAX }
    }

    /// Returns those that are to be asked.
    pub fn begin_reclaim(&mut self, now: Time, tuning: &OfficeTuning) -> Vec<OfficeId> {
        self.next_reclaim = now + tuning.reclaim_pause;
        self.memory.holders_to_ask().unwrap_or_default()
    }

    pub fn remove(&mut self, peer: OfficeId) {
        self.memory.book(peer, MemoryUse::default(), |_, _| Time::ZERO);
        self.file(peer, &Needs::default());
        self.probes.refund(peer);
    }
}
