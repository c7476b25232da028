//! What the group could lose at this moment: how many members, and whether a whole zone.

use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{MemberId, Membership, is_majority};
use crate::replica::Holdings;
use crate::status::Member;
use std::collections::BTreeSet;

pub struct Margin<'a> {
    applied: &'a Checkpoint,
    /// The latest, committed or not.
    membership: &'a Membership,
    holdings: &'a Holdings,
    serving: Vec<&'a Member>,
    /// For each of them that could be elected, those that would go on together under it.
    circles: BTreeSet<Vec<MemberId>>,
}

fn are_apart(one: &Member, other: &Member) -> bool {
    one.unheard.contains(&other.id) || other.unheard.contains(&one.id)
}

/// Leaves out the member with the most broken lines until none is broken.
pub fn linked(mut members: Vec<&Member>) -> Vec<MemberId> {
    loop {
        let broken_lines = |one: &Member| members.iter().filter(|other| are_apart(one, other)).count();
        match members.iter().map(|member| (broken_lines(member), member.id)).max() {
            Some((1.., worst)) => members.retain(|member| member.id != worst),
            _ => return members.iter().map(|member| member.id).collect(),
        }
    }
}

impl<'a> Margin<'a> {
    pub fn new(
        applied: &'a Checkpoint,
        membership: &'a Membership,
        holdings: &'a Holdings,
        members: &'a [Member],
    ) -> Self {
        let serving: Vec<_> = members.iter().filter(|member| member.is_serving).collect();
        let heard_by = |leader| Vec::from_iter(serving.iter().copied().filter(|other| !are_apart(leader, other)));
        let can_elect = |heard: &Vec<&Member>| membership.is_quorum(|voter| heard.iter().any(|it| it.id == voter));
        let circles = serving.iter().copied().map(heard_by).filter(can_elect).map(linked).collect();
        Self { applied, membership, holdings, serving, circles }
    }

    pub fn failures_to_spare(&self) -> u16 {
        self.circles.iter().map(|circle| self.spare_in(circle)).min().unwrap_or(0)
    }

    fn spare_in(&self, circle: &[MemberId]) -> u16 {
        let roll = &self.applied.roll;
        let voters = self.membership.voters.iter().map(|voters| {
            voters.iter().filter(|voter| circle.contains(voter)).count().saturating_sub(voters.len() / 2 + 1)
        });
        let writers = self.writers(circle).count().saturating_sub(roll.copies().into());
        let zones = roll.zones.sizes(self.writers(circle));
        let in_last_zone: usize = zones.iter().rev().skip(usize::from(roll.spread().least_zones) - 1).sum();
        let copies = if self.knows_holdings() { self.holdings.fewest_copies.into() } else { 0 };
        let until_none_is_left = in_last_zone.min(copies).min(self.carriers(circle).count());
        voters.min().unwrap_or(0).min(writers).min(until_none_is_left.saturating_sub(1)) as u16
    }

    /// Whether all that is confirmed, and all that will be, is also outside any one zone.
    pub fn mail_outlives_zone(&self) -> bool {
        let roll = &self.applied.roll;
        let may_have_decided_alone = |lost| {
            let is_gone = |voter| roll.zones.are_together(voter, lost) || !self.is_serving(voter);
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
        let goes_on_without = |circle: &[MemberId], lost| {
            let is_left = |id| circle.contains(&id) && !roll.zones.are_together(id, lost);
            let zones = roll.zones.sizes(self.writers(circle).filter(|&id| is_left(id)));
            self.memberships().all(|membership| membership.is_quorum(is_left))
                && self.carriers(circle).any(is_left)
                && zones.len() >= roll.spread().least_zones.into()
                && zones.iter().sum::<usize>() >= roll.copies().into()
        };
        self.mail_outlives_zone()
            && !self.circles.is_empty()
            && self.circles.iter().all(|circle| self.members().all(|lost| goes_on_without(circle, lost)))
    }

    fn is_serving(&self, id: MemberId) -> bool {
        self.serving.iter().any(|member| member.id == id)
    }

    /// Those that reach the relays. While none does, no member's failure makes that worse.
    fn carriers(&self, circle: &[MemberId]) -> impl Iterator<Item = MemberId> {
        let is_offline = self.serving.iter().all(|member| member.lacks_relays);
        let carriers = self.serving.iter().filter(move |member| is_offline || !member.lacks_relays);
        carriers.map(|member| member.id).filter(|id| circle.contains(id))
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
    fn writers(&self, circle: &[MemberId]) -> impl Iterator<Item = MemberId> {
        let has_room = |id| !self.applied.roll.is_leaving(id) && !self.holdings.full.contains(&id);
        circle.iter().copied().filter(move |&id| has_room(id))
    }
}
