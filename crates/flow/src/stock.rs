//! Key shares that are sent ahead of their message. They are in no hurry, so they leave the near lanes to the rest.

use crate::routes::{Route, Routes};
use crate::{Lane, Ledger, Request};

/// Stock that the recipient holds: a row of so many bytes for each of these lanes.
#[derive(Clone, Debug, Default)]
pub struct Ahead {
    /// No two share a slot, and each lies within one owner.
    pub lanes: Vec<Lane>,
    pub columns: usize,
}

impl Ledger {
    /// A ledger for stock and its seed, with this plan's `z` and margin and one fragment of message. It goes through the
    /// owners that carry this plan's slowest shares, on their far lanes. `None` if too few lanes lie within one owner.
    pub fn for_stock(&self, request: &Request) -> Option<Ledger> {
        let owner_of = |lane: &Lane| {
            let [first, last] = [lane.first, lane.last()].map(|slot| request.rules.owner(slot.operator));
            (first == last).then_some(first)
        };
        let count = self.first_wave.checked_sub(self.k)? + 1;
        let owners: Vec<_> = self.lanes.iter().filter_map(owner_of).take(count.into()).collect();
        let mut routes = Routes::between(request).all;
        let mut far = Vec::new();
        for own in routes.chunk_by_mut(|a, b| a.owners == b.owners) {
            let owner = owner_of(&own[0].lane);
            let wanted = owners.iter().filter(|it| Some(**it) == owner).count();
            // Drawn from the farther half, so that a relay's load follows its capacity.
            let (_, farther) = own.split_at_mut(own.len().saturating_sub(wanted).min(own.len() / 2));
            farther.sort_by_key(|route: &Route| route.weighted_draw(request.seed).to_bits());
            far.extend(farther.iter().take(wanted).map(|route| (owner, route.lane)));
        }
        let take = |owner| Some(far.swap_remove(far.iter().position(|(of, _)| *of == Some(owner))?).1);
        let lanes: Vec<Lane> = owners.into_iter().filter_map(take).collect();
        (lanes.len() == usize::from(count))
            .then(|| Ledger::propose(self.z, 1, count, lanes, |operator| request.rules.slots(operator)))
    }
}
