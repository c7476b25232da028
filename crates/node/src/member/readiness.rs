//! Asks for a share of the conversations while this member can carry them, gives them up when it cannot, and passes
//! them on a shard at a time while it is strained and another is not.

use super::proposal::Action;
use super::proposer::Proposer;
use crate::runtime::Mailbox;
use splitmesh_group::{MemberId, Status};
use splitmesh_protocol::{Readiness, ShardMap};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Looks for which a member is strained before it passes on a shard, and between two shards.
const STRAINED_LOOKS: u32 = 2;
/// Looks for which another has not been strained before it is given one.
const CALM_LOOKS: u32 = 6;
/// Looks for which a member may be making its links, before the others count it as having none.
const LINKING_LOOKS: u32 = 10;

pub async fn run(proposer: Proposer, driver: Mailbox) {
    let (member, mut strain, mut unlinked_looks) = (proposer.shared.member, Strain::default(), 0u32);
    loop {
        if let Some((spell, is_over)) = proposer.shared.writing.lone_spell() {
            driver.ask(move |office, _, now| office.on_lone_spell(now, spell, is_over)).await;
            if is_over
                && *proposer.shared.hearsay.known_outgrown.lock() != Some(spell)
                && driver.ask(move |office, _, now| office.confirm_outgrown(now, spell)).await == Some(true)
            {
                *proposer.shared.hearsay.known_outgrown.lock() = Some(spell);
            }
        }
        let Some(is_linked) = driver.ask(|office, _, _| office.is_ready()).await else { return };
        unlinked_looks = if is_linked { 0 } else { unlinked_looks.saturating_add(1) };
        proposer.shared.hearsay.lacks_relays.store(unlinked_looks > LINKING_LOOKS, Relaxed);
        let Some(status) = proposer.shared.writing.group().map(|group| group.status().borrow().clone()) else { return };
        let view_state = proposer.shared.to_office.view_state.borrow().clone();
        let owners = view_state.shard_map.owners();
        let is_fit = proposer.shared.copies.placement.lock().can_own_conversations(member) && !status.is_on_probation;
        let is_ready = is_linked && (is_fit || is_last_resort(&status, &owners));
        let strained = status.members.iter().map(|it| (it.id, it.is_strained)).collect();
        let taker = strain.look(member, &strained, &view_state.shard_map);
        // The last owner keeps all, so there is nothing to say.
        let has_changed = is_ready != owners.contains(&member) && owners != [member];
        let report = if has_changed { Some(is_ready.into()) } else { taker.map(Readiness::Strained) };
        if let Some(report) = report.filter(|_| view_state.is_in_view) {
            proposer.shared.propose_aside(Action::Readiness(report));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// A member that is slow, full or on probation still carries mail better than one that has no links.
fn is_last_resort(status: &Status, owners: &[MemberId]) -> bool {
    status.members.iter().filter(|it| it.id != status.member && owners.contains(&it.id)).all(|it| it.lacks_relays)
}

#[derive(Default)]
struct Strain {
    own_looks: u32,
    calm_looks: BTreeMap<MemberId, u32>,
}

impl Strain {
    /// Gives the member that is to take a shard now. When all are strained, moving one would only add work.
    fn look(&mut self, me: MemberId, strained: &BTreeMap<MemberId, bool>, shard_map: &ShardMap) -> Option<MemberId> {
        let calm = strained.iter().filter(|(_, is_strained)| !**is_strained);
        self.calm_looks =
            calm.map(|(id, _)| (*id, self.calm_looks.get(id).map_or(1, |n| n.saturating_add(1)))).collect();
        self.own_looks = if strained.get(&me) == Some(&true) { self.own_looks + 1 } else { 0 };
        (self.own_looks >= STRAINED_LOOKS).then_some(())?;
        self.own_looks = 0;
        let (owners, load) = (shard_map.owners(), |id: &MemberId| shard_map.owned_by(*id).shards().count_ones());
        // Shards do not come back, and a member whose processor is full need not look strained.
        let most = u64::BITS * 3 / 2 / owners.len().max(1) as u32;
        owners.into_iter().filter(|id| self.calm_looks.get(id) >= Some(&CALM_LOOKS) && load(id) < most).min_by_key(load)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member's shards after 10 s in which these are strained.
    fn shards_after(strained: [bool; 3]) -> [u32; 3] {
        let (mut shard_map, mut strain, strained) =
            (ShardMap::default(), Strain::default(), (0..).zip(strained).collect());
        shard_map.on_view(&[(0, 1), (1, 1), (2, 1)]);
        (1..3).for_each(|member| shard_map.on_readiness(member, true));
        for _ in 0..20 {
            strain
                .look(0, &strained, &shard_map)
                .into_iter()
                .for_each(|to| shard_map.on_readiness(0, Readiness::Strained(to)));
        }
        [0, 1, 2].map(|member| shard_map.owned_by(member).shards().count_ones())
    }

    #[test]
    fn the_only_calm_member_takes_no_more_than_half_again_its_even_part() {
        let (mut shard_map, mut strains) = (ShardMap::default(), [(); 6].map(|()| Strain::default()));
        shard_map.on_view(&[0, 1, 2, 3, 4, 5].map(|member| (member, 1)));
        (1..6).for_each(|member| shard_map.on_readiness(member, true));
        let strained = (0..6).map(|member| (member, member != 0)).collect();
        for _ in 0..60 {
            for (member, strain) in (0..).zip(&mut strains) {
                if let Some(taker) = strain.look(member, &strained, &shard_map) {
                    shard_map.on_readiness(member, Readiness::Strained(taker));
                }
            }
        }
        assert_eq!(shard_map.owned_by(0).shards().count_ones(), 16);
    }

    #[test]
    fn a_strained_member_passes_a_shard_a_second_to_those_that_are_not() {
        assert_eq!(shards_after([true, false, false]), [14, 25, 25]);
        assert_eq!(shards_after([true, true, false]), [14, 21, 29]);
        assert_eq!(shards_after([true, true, true]), [22, 21, 21]);
        assert_eq!(shards_after([false, true, false]), [22, 21, 21]);
    }
}
