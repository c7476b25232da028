//! What the group could lose at this moment: how many members, and whether a whole zone.

use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{MemberId, Membership, is_majority};
use crate::replica::Holdings;

pub struct Margin<'a> {
    pub applied: &'a Checkpoint,
    /// The latest, committed or not.
    pub membership: &'a Membership,
    pub holdings: &'a Holdings,
    pub is_serving: &'a dyn Fn(MemberId) -> bool,
}

impl Margin<'_> {
    pub fn failures_to_spare(&self) -> u16 {
        let roll = &self.applied.roll;
        let voters = self.membership.voters.iter().map(|voters| {
            voters.iter().filter(|&&voter| (self.is_serving)(voter)).count().saturating_sub(voters.len() / 2 + 1)
        });
        let writers = self.writers().count().saturating_sub(roll.copies().into());
        let zones = roll.zones.sizes(self.writers());
        let in_last_zone: usize = zones.iter().rev().skip(usize::from(roll.spread().least_zones) - 1).sum();
        let copies = if self.knows_holdings() { self.holdings.fewest_copies.into() } else { 0 };
        voters.min().unwrap_or(0).min(writers).min(in_last_zone.min(copies).saturating_sub(1)) as u16
    }

    /// Whether all that is confirmed, and all that will be, is also outside any one zone.
    pub fn mail_outlives_zone(&self) -> bool {
        let roll = &self.applied.roll;
        let may_have_decided_alone = |lost| {
            let is_gone = |voter| roll.zones.are_together(voter, lost) || !(self.is_serving)(voter);
            self.memberships().flat_map(|it| &it.voters).any(|voters| is_majority(voters, is_gone))
        };
        // One that has been given no zone may stand in any.
        self.members().all(|id| roll.zones.0.contains_key(&id) || !roll.has_joined(id))
            && roll.spread().least_zones > 1
            && self.knows_holdings()
            && self.holdings.fewest_zones > 1
            && !self.members().any(may_have_decided_alone)
    }

    /// Whether the office would also go on without any one zone.
    pub fn zone_can_be_lost(&self) -> bool {
        let roll = &self.applied.roll;
        let goes_on_without = |lost| {
            let is_left = |id| (self.is_serving)(id) && !roll.zones.are_together(id, lost);
            let zones = roll.zones.sizes(self.writers().filter(|&id| is_left(id)));
            self.memberships().all(|membership| membership.is_quorum(is_left))
                && zones.len() >= roll.spread().least_zones.into()
                && zones.iter().sum::<usize>() >= roll.copies().into()
        };
        self.mail_outlives_zone() && self.members().all(goes_on_without)
    }

    fn knows_holdings(&self) -> bool {
        self.holdings.view == self.applied.view
    }

    fn memberships(&self) -> impl Iterator<Item = &Membership> {
        [self.membership, &self.applied.membership].into_iter()
    }

    fn members(&self) -> impl Iterator<Item = MemberId> {
        self.membership.addresses.keys().copied()
    }

    /// Those that can take new mail.
    fn writers(&self) -> impl Iterator<Item = MemberId> {
        let has_room = |id| !self.applied.roll.is_leaving(id) && !self.holdings.full.contains(&id);
        self.members().filter(move |&id| (self.is_serving)(id) && has_room(id))
    }
}
