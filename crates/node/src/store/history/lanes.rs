//! Codes a ledger's lanes, in order, in about 8 bits a slot.
//!
//! The exposure already says how many lanes each operator is on, no slot comes twice, and an office favours the same
//! slots from one message to the next. Only what is left after that is written.

use super::coder::{Decoder, Encoder, Odds};
use splitmesh_flow::{Lane, OperatorId, Slot};

const ONE_RELAY: usize = 0;
const ONE_OPERATOR: usize = 1;
const TWO_OPERATORS: usize = 2;

/// Each operator's slots, by rising id.
pub type Fleet = [(OperatorId, u16)];

pub fn place(fleet: &Fleet, operator: OperatorId) -> Option<usize> {
    fleet.binary_search_by_key(&operator, |&(listed, _)| listed).ok()
}

/// How many lanes each operator of the fleet is on. `None` if a slot comes twice or is not the fleet's.
pub fn count(fleet: &Fleet, lanes: &[Lane]) -> Option<Vec<u32>> {
    let mut is_taken: Vec<_> = fleet.iter().map(|&(_, slots)| vec![false; slots.into()]).collect();
    let mut counts = vec![0; fleet.len()];
    for lane in lanes {
        let mut counted = None;
        for slot in lane.slots() {
            let operator = place(fleet, slot.operator)?;
            if std::mem::replace(is_taken[operator].get_mut(usize::from(slot.index))?, true) {
                return None;
            }
            counts[operator] += u32::from(counted.replace(operator) != Some(operator));
        }
    }
    Some(counts)
}

/// What the ledgers so far have shown.
pub struct LaneModel<'a> {
    fleet: &'a Fleet,
    forms: Odds,
    slots: Vec<Odds>,
    /// The slots of the current ledger, with the weights that they had.
    taken: Vec<(usize, usize, u32)>,
}

impl<'a> LaneModel<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let slots = fleet.iter().map(|&(_, slots)| Odds::even(slots.into())).collect();
        Self { fleet, forms: Odds::even(3), slots, taken: Vec::new() }
    }

    /// `counts` must be the [`count`] of these lanes.
    pub fn write(&mut self, out: &mut Encoder, lanes: &[Lane], counts: Vec<u32>) {
        let mut left = Odds::new(counts);
        for lane in lanes {
            let form = match lane.second {
                None => ONE_RELAY,
                Some(second) if second.operator == lane.first.operator => ONE_OPERATOR,
                Some(_) => TWO_OPERATORS,
            };
            out.symbol(&self.forms, form);
            self.forms.learn(form);
            for (slot, names_operator) in lane.slots().zip([true, form == TWO_OPERATORS]) {
                let operator = place(self.fleet, slot.operator).expect("the lanes were counted");
                if names_operator {
                    out.symbol(&left, operator);
                    left.set(operator, left.weight(operator) - 1);
                }
                out.symbol(&self.slots[operator], slot.index.into());
                self.take(operator, slot.index.into());
            }
        }
        self.end_ledger();
    }

    pub fn read(&mut self, from: &mut Decoder, n: u16, counts: Vec<u32>) -> Option<Vec<Lane>> {
        let mut left = Odds::new(counts);
        let lanes = (0..n).map(|_| self.read_lane(from, &mut left)).collect();
        self.end_ledger();
        lanes
    }

    fn read_lane(&mut self, from: &mut Decoder, left: &mut Odds) -> Option<Lane> {
        let mut read_operator = |from: &mut Decoder| {
            let operator = from.symbol(left)?;
            left.set(operator, left.weight(operator) - 1);
            Some(operator)
        };
        let form = from.symbol(&self.forms)?;
        self.forms.learn(form);
        let mut operator = read_operator(from)?;
        let first = self.read_slot(from, operator)?;
        if form == TWO_OPERATORS {
            operator = read_operator(from)?;
        }
        let second = if form == ONE_RELAY { None } else { Some(self.read_slot(from, operator)?) };
        Some(Lane { first, second })
    }

    fn read_slot(&mut self, from: &mut Decoder, operator: usize) -> Option<Slot> {
        let index = from.symbol(&self.slots[operator])?;
        self.take(operator, index);
        Some(Slot { operator: self.fleet[operator].0, index: index as u16 })
    }

    fn take(&mut self, operator: usize, index: usize) {
        self.taken.push((operator, index, self.slots[operator].weight(index)));
        self.slots[operator].set(index, 0);
    }

    fn end_ledger(&mut self) {
        for (operator, index, weight) in self.taken.drain(..) {
            self.slots[operator].set(index, weight + 2);
        }
    }
}
