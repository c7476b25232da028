//! Key shares that are sent ahead of their message, and the ledger of the message that spends them.

use crate::{Lane, Ledger};

impl Ledger {
    /// The same plan with as many of `lanes` as it can take as its first shares, in their order, and at most `z`.
    /// Also gives the places in `lanes` of those that it took.
    ///
    /// Each takes the place of a lane through the same operators, so no operator sees more than before. The result is
    /// only a proposal, like any other.
    pub fn starting_with(&self, lanes: &[Lane]) -> (Ledger, Vec<usize>) {
        let (mut rest, mut taken) = (self.lanes.clone(), Vec::new());
        let mut wave = usize::from(self.first_wave);
        for (place, lane) in lanes.iter().enumerate() {
            let meets = |other: &Lane| other.slots().any(|slot| lane.slots().any(|own| own == slot));
            let own = rest.iter().position(|other| other == lane);
            if taken.len() == usize::from(self.z) || own.is_none() && rest.iter().any(meets) {
                continue;
            }
            // The first wave is slowest first, and its slowest are the best to be rid of.
            let can_give_way = |other: &Lane| other.operators().eq(lane.operators()) && !lanes.contains(other);
            let Some(replaced) = own.filter(|own| *own < wave).or_else(|| rest[..wave].iter().position(can_give_way))
            else {
                continue;
            };
            rest.swap(replaced, own.unwrap_or(replaced));
            rest.remove(replaced);
            wave -= 1;
            taken.push(place);
        }
        let lanes = taken.iter().map(|place| lanes[*place]).chain(rest).collect();
        (Ledger { lanes, slot_counts: self.slot_counts.clone(), ..*self }, taken)
    }
}
