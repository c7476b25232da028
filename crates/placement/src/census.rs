//! How many blobs each set of members holds. It answers "how many can fail?" without a look at the catalog.

use crate::catalog::{Event, Location};
use crate::members::{MemberId, Members};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census(BTreeMap<Vec<MemberId>, u64>);

/// How the least protected blob stands. The counts are `u8::MAX` while there is no blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings {
    /// Verified copies on members that serve.
    pub fewest_copies: u8,
    /// Zones that have such a copy.
    pub fewest_zones: u8,
    /// Copies on members that have not been removed, whether they serve or not.
    pub fewest_made: u8,
    /// Leaving members that hold something which has yet to be copied away.
    pub needed: Vec<MemberId>,
    /// Those of them that may hold the last good copy of something.
    pub last_holders: Vec<MemberId>,
}

fn holders(copies: &[Location]) -> Vec<MemberId> {
    let mut holders: Vec<_> = copies.iter().map(|copy| copy.member).collect();
    holders.sort_unstable();
    holders
}

impl Census {
    pub fn add(&mut self, copies: &[Location]) {
        *self.0.entry(holders(copies)).or_default() += 1;
    }

    pub fn on_event(&mut self, event: &Event) {
        let Event::Moved { before, after, .. } = event else { return };
        after.iter().for_each(|copies| self.add(copies));
        if let Some(holders) = before.as_deref().map(holders)
            && let Some(blobs @ 2..) = self.0.remove(&holders)
        {
            self.0.insert(holders, blobs - 1);
        }
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = &[MemberId]> {
        self.0.keys().map(Vec::as_slice)
    }

    pub fn holdings(&self, members: &Members) -> Holdings {
        // A blob with no copy left is reported as damage, and no further loss can harm it.
        let sets = || self.sets().filter(|set| set.iter().any(|id| members.has(*id)));
        let count = |set: &[MemberId], counts: &dyn Fn(MemberId) -> bool| set.iter().filter(|id| counts(**id)).count();
        let fewest = |counts: &dyn Fn(MemberId) -> bool| sets().map(|set| count(set, counts) as u8).min();
        let verified = |set: &[MemberId]| set.iter().copied().filter(|id| members.is_verified(*id)).collect::<Vec<_>>();
        let leaving_unless = |is_safe_on: &dyn Fn(&[MemberId]) -> bool| {
            let is_safe =
                |set| is_safe_on(&Vec::from_iter(verified(set).into_iter().filter(|id| !members.is_leaving(*id))));
            let is_needed = |id| sets().any(|set| set.contains(&id) && !is_safe(set));
            members.ids().filter(|id| members.is_leaving(*id) && is_needed(*id)).collect()
        };
        let zones = sets().map(|set| members.count_zones(verified(set).into_iter()) as u8);
        Holdings {
            fewest_copies: fewest(&|id| members.is_verified(id)).unwrap_or(u8::MAX),
            fewest_zones: zones.min().unwrap_or(u8::MAX),
            fewest_made: fewest(&|id| members.has(id)).unwrap_or(u8::MAX),
            needed: leaving_unless(&|others| members.are_enough(others.iter().copied())),
            last_holders: leaving_unless(&|others| !others.is_empty()),
        }
    }
}
