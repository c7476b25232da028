//! Which shares of one stripe are to be sent next, and which are on their way.

use crate::conversation::routes::Routes;
use crate::wire::Bits;
use splitmesh_flow::{Clearance, Lane, Permit, Slot};
use std::collections::VecDeque;

pub(super) struct Wave {
    tries: Vec<u8>,
    in_stock: u16,
    /// In order of preference. `quota` more of them are to be sent.
    candidates: VecDeque<u16>,
    quota: usize,
    /// Shares that the recipient is known to have.
    arrived: usize,
    have: Bits,
    /// The lanes that the first wave took, less those that the reserve has made up for.
    first_lanes: Vec<Lane>,
    /// The shares of the last repair, and the lanes that they took.
    repair_lanes: Vec<(u16, Lane)>,
    /// Candidates that had no lane.
    unroutable: Vec<u16>,
    has_lacked_a_lane: bool,
    repairs: u32,
    resends: u8,
    is_complete: bool,
}

impl Wave {
    /// The recipient has the first `in_stock` shares already. A share with no lane is passed over, and so the reserve steps in.
    pub fn new(n: u16, first_wave: u16, in_stock: u16) -> Self {
        Self {
            tries: vec![0; n.into()],
            in_stock,
            candidates: (in_stock..n).collect(),
            quota: (first_wave - in_stock).into(),
            arrived: in_stock.into(),
            have: Bits::default(),
            first_lanes: Vec::new(),
            repair_lanes: Vec::new(),
            unroutable: Vec::new(),
            has_lacked_a_lane: false,
            repairs: 0,
            resends: 0,
            is_complete: false,
        }
    }

    /// The shares that it would send next, if all have lanes.
    pub fn upcoming(&self) -> impl ExactSizeIterator<Item = u16> {
        self.candidates.iter().copied().take(self.quota)
    }

    pub fn arrived(&self) -> usize {
        self.arrived
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn has_begun(&self) -> bool {
        self.candidates.len() < self.tries.len()
    }

    pub fn is_repair(&self) -> bool {
        self.repairs > 0
    }

    /// The most times that any share has been sent again, with no lane known to have failed.
    pub fn resends(&self) -> u8 {
        self.resends
    }

    /// The recipient has `have`, or with `None` enough.
    pub fn on_ack(&mut self, have: Option<&Bits>) {
        let arrived = have.map_or(self.tries.len(), Bits::count);
        (self.is_complete, self.arrived) = (have.is_none(), arrived);
        self.have = have.cloned().unwrap_or_default();
        if self.is_complete {
            self.quota = 0;
        }
    }

    pub fn has_met_trouble(&self) -> bool {
        self.has_lacked_a_lane || self.is_repair()
    }

    /// Its first wave is still to be sent, or to be heard of.
    pub fn is_first(&self) -> bool {
        !self.is_complete && !self.is_repair()
    }

    /// How many shares have arrived or still can. Those of a first wave may be on their way, whatever has become of
    /// their lanes.
    pub fn prospects(&self, has_lane: &[bool]) -> usize {
        let is_on_its_way =
            |index: u16| self.is_first() && (index < self.in_stock || self.tries[usize::from(index)] > 0);
        let can_arrive =
            |(index, has_lane): &(u16, &bool)| **has_lane || self.have.contains(*index) || is_on_its_way(*index);
        if self.is_complete { usize::MAX } else { (0..).zip(has_lane).filter(can_arrive).count() }
    }

    /// Just enough shares to complete it.
    pub fn lacking(&self, needed: usize) -> impl Iterator<Item = u16> {
        let count = if self.is_complete { 0 } else { needed.saturating_sub(self.have.count()) };
        (0..self.tries.len() as u16).filter(|index| !self.have.contains(*index)).take(count)
    }

    pub fn have(&self) -> &Bits {
        &self.have
    }

    /// What is not among `have` is lost. Returns the slots where those shares began their lanes.
    pub fn suspects(&self, permit: &Permit, have: &Bits) -> Vec<Slot> {
        let lost = (0..).zip(&self.tries).filter(|(index, tries)| **tries > 0 && !have.contains(*index));
        lost.map(|(index, _)| permit.ledger().lane(index).first).collect()
    }

    /// Aims at `needed` shares and `spare` more, doubled with each repair. Those that have failed least often go first.
    pub fn repair(&mut self, have: &Bits, needed: usize, spare: usize) {
        let mut missing: Vec<u16> = (0..self.tries.len() as u16).filter(|index| !have.contains(*index)).collect();
        missing.sort_by_key(|index| self.tries[usize::from(*index)]);
        self.arrived = self.tries.len() - missing.len();
        self.quota = (needed.saturating_sub(self.arrived) + (spare << self.repairs.min(8))).min(missing.len());
        self.repair_lanes.clear();
        (self.candidates, self.repairs) = (missing.into(), self.repairs + 1);
    }

    /// Sends the reserve unasked if many of the first wave's lanes have turned out to be dead, and it can make up for them.
    /// What a repair has sent on such lanes goes again.
    pub fn top_up(&mut self, permit: &Permit, routes: &Routes, needed: usize) {
        // News of lanes is evidence that shares were lost, and not late.
        self.resends = 0;
        for (index, _) in self.repair_lanes.extract_if(.., |(_, lane)| !routes.is_open(*lane)) {
            if !self.is_complete && !self.have.contains(index) {
                self.candidates.push_back(index);
                self.quota += 1;
            }
        }
        let tolerated = usize::from(permit.ledger().first_wave()).saturating_sub(needed) / 2;
        let lost = self.first_lanes.iter().filter(|lane| !routes.is_open(**lane)).count();
        if self.is_repair() || self.is_complete || lost <= tolerated {
            return;
        }
        let usable = self.candidates.iter().filter(|index| routes.is_open(permit.ledger().lane(**index))).count();
        let reserve = usable.saturating_sub(self.quota);
        if reserve + tolerated >= lost {
            self.first_lanes.retain(|lane| routes.is_open(*lane));
            self.quota += lost.min(reserve);
        }
    }

    /// Takes the first of [`Self::upcoming`]. `None` if it has no lane.
    pub fn take_next(&mut self, permit: &Permit, routes: &Routes, rng: &mut fastrand::Rng) -> Option<Clearance> {
        let index = self.candidates.pop_front()?;
        let tries = &mut self.tries[usize::from(index)];
        let Some(clearance) = routes.clear_share(permit, index, *tries == 0, rng) else {
            self.unroutable.push(index);
            self.has_lacked_a_lane = true;
            return None;
        };
        let may_be_late = *tries > 0 && routes.is_open(permit.ledger().lane(index));
        (self.resends, *tries) = (self.resends.max(if may_be_late { *tries } else { 0 }), tries.saturating_add(1));
        self.quota -= 1;
        self.first_lanes.extend((self.repairs == 0).then_some(clearance.lane()));
        self.repair_lanes.extend((self.repairs > 0).then_some((index, clearance.lane())));
        Some(clearance)
    }

    /// Once it is over: the shares that it passed over, if it ran out of lanes before it ran out of need.
    pub fn take_shortfall(&mut self) -> Vec<u16> {
        let unroutable = if self.upcoming().len() == 0 { std::mem::take(&mut self.unroutable) } else { Vec::new() };
        if self.quota > 0 { unroutable } else { Vec::new() }
    }
}
