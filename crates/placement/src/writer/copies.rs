//! The holders of one blob that is being written, and whether they are enough.

use super::Write;
use crate::manifest::Receipt;
use crate::members::{MemberId, Members};

#[derive(Default)]
pub struct Copies {
    needed: usize,
    /// With those of the copies that the write keeps.
    zones_needed: usize,
    pub is_done: bool,
    pub receipts: Vec<Receipt>,
    pub asked: Vec<MemberId>,
    pub refused_by: Vec<MemberId>,
}

impl Copies {
    pub fn new(needed: usize, zones_needed: usize) -> Self {
        Self { needed, zones_needed, is_done: needed == 0, ..Self::default() }
    }

    pub fn has_asked_enough(&self, write: &Write, members: &Members) -> bool {
        self.is_done || self.are_enough(self.expected(), write, members)
    }

    /// The last place is kept for a zone that is lacking.
    pub fn can_use(&self, id: MemberId, write: &Write, members: &Members) -> bool {
        let is_new =
            !write.listed.contains(&id) && !self.refused_by.contains(&id) && self.expected().all(|it| it != id);
        let with_it = self.expected().chain([id]);
        is_new
            && (with_it.clone().count() < self.needed
                || self.adds_zone(id, write, members)
                || self.are_enough(with_it, write, members))
    }

    pub fn adds_zone(&self, id: MemberId, write: &Write, members: &Members) -> bool {
        self.expected().chain(write.kept.iter().copied()).all(|other| members.zone_of(other) != members.zone_of(id))
    }

    /// Takes the receipt, and says whether it was the last that was needed.
    pub fn is_finished_by(&mut self, receipt: Receipt, write: &Write, members: &Members) -> bool {
        self.asked.retain(|id| *id != receipt.holder.member);
        if self.is_done || self.holders().any(|id| id == receipt.holder.member) {
            return false;
        }
        self.receipts.push(receipt);
        self.is_done = self.are_enough(self.holders(), write, members);
        self.is_done
    }

    fn holders(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.receipts.iter().map(|receipt| receipt.holder.member)
    }

    fn expected(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.holders().chain(self.asked.iter().copied())
    }

    fn are_enough(&self, new: impl Iterator<Item = MemberId> + Clone, write: &Write, members: &Members) -> bool {
        new.clone().count() >= self.needed
            && members.count_zones(new.chain(write.kept.iter().copied())) >= self.zones_needed
    }
}
