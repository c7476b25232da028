//! Knows all that was proposed, confirmed and delivered anywhere, and panics at the first broken promise.

use super::store::{Event, Store, Tag};
use crate::agreed::edition::Edition;
use crate::agreed::entry::MemberId;
use crate::error::ProposeError;
use std::collections::{BTreeMap, BTreeSet};

/// A member, its incarnation, and the view in which it entered.
pub type Stay = (MemberId, u64, u32);

pub struct Proposal {
    pub stay: Stay,
    /// The last one of the same stay, which must be delivered first.
    pub after: Option<Tag>,
    pub outcome: Option<Result<(), ProposeError>>,
    /// It is of the latest kind that its proposer had been allowed.
    pub edition: Edition,
}

#[derive(Default)]
pub struct Oracle {
    /// Whether a majority of disks may lose data. Promises then hold only within an incarnation.
    pub is_lossy: bool,
    /// Whether that has happened.
    pub has_lost_majority: bool,
    pub proposals: Vec<Proposal>,
    /// The latest that any process of each member has known.
    pub known: BTreeMap<MemberId, Edition>,
    /// A digest of the history up to each position.
    digests: BTreeMap<(u64, usize), u64>,
    /// The longest history in which something was confirmed.
    confirmed: BTreeMap<u64, usize>,
    delivered: BTreeMap<Tag, u64>,
    /// What each store held when it was told that it had all of its incarnation.
    stopped: Vec<(u64, BTreeSet<Tag>)>,
}

impl Oracle {
    fn scope(&self, incarnation: u64) -> u64 {
        if self.is_lossy { incarnation } else { 0 }
    }

    /// `store` has just taken `event` on. `is_belated` if its process had stopped serving, and heard of a later era.
    ///
    /// A later era's leader commits the end of the earlier one as it finds it, which differs from what was confirmed
    /// only if most disks have lost that.
    pub fn note_event(&mut self, store: &Store, event: &Event, is_belated: bool) {
        if self.has_lost_majority && is_belated {
            return;
        }
        let known = *self.digests.entry((self.scope(store.incarnation), store.len)).or_insert(store.digest);
        assert_eq!(known, store.digest, "history forks at position {} with {event:?}", store.len);
    }

    /// `store` is about to take the proposal on.
    pub fn note_entry(&mut self, store: &Store, tag: Tag, from: MemberId) {
        let Proposal { stay: (member, incarnation, entered), after, .. } = self.proposals[tag as usize];
        assert!(!store.positions.contains_key(&tag), "{tag} is repeated");
        assert!(
            member == from && incarnation == store.incarnation && store.serving.contains(&(member, entered)),
            "{tag} is delivered from a deposed process"
        );
        assert!(store.latest.get(&from) < Some(&tag), "{tag} is out of its proposer's order");
        assert!(after.is_none_or(|after| store.positions.contains_key(&after)), "{tag} skips {after:?}");
        self.delivered.insert(tag, incarnation);
    }

    pub fn note_stop(&mut self, store: &Store) {
        self.stopped.push((store.incarnation, store.positions.keys().copied().collect()));
    }

    pub fn has_stopped(&self, incarnation: u64) -> bool {
        self.stopped.iter().any(|(stopped, _)| *stopped == incarnation)
    }

    pub fn note_outcome(&mut self, store: &Store, tag: Tag, outcome: Result<(), ProposeError>) {
        self.proposals[tag as usize].outcome = Some(outcome);
        if outcome.is_ok() {
            let position = *store.positions.get(&tag).unwrap_or_else(|| panic!("{tag} is confirmed, but not stored"));
            assert!(store.is_right_up_to(position), "{tag} is confirmed with a wrong outcome");
            let scope = self.scope(self.proposals[tag as usize].stay.1);
            let longest = self.confirmed.entry(scope).or_default();
            *longest = position.max(*longest);
        }
    }

    /// To be taken before a barrier, and passed to [`Self::check_barrier`] after it.
    pub fn confirmed(&self) -> BTreeMap<u64, usize> {
        self.confirmed.clone()
    }

    pub fn check_barrier(&self, store: &Store, confirmed: &BTreeMap<u64, usize>) {
        let due = confirmed.get(&self.scope(store.incarnation)).copied().unwrap_or(0);
        assert!(store.len >= due, "a barrier passed at {} although {due} was confirmed", store.len);
        assert!(store.is_right_up_to(due), "a barrier passed with a wrong outcome");
    }

    /// Returns how many were confirmed.
    pub fn check_end(&self, store: &Store) -> usize {
        for (tag, proposal) in (0..).zip(&self.proposals) {
            let is_promised = self.scope(proposal.stay.1) == self.scope(store.incarnation);
            let is_missed =
                |(stopped, held): &(u64, BTreeSet<Tag>)| *stopped == proposal.stay.1 && !held.contains(&tag);
            let is_after_stop = proposal.outcome == Some(Ok(())) && self.stopped.iter().any(is_missed);
            assert!(!is_after_stop, "{tag} was confirmed in an incarnation that had stopped");
            match proposal.outcome {
                Some(Ok(())) if is_promised => {
                    assert!(store.positions.contains_key(&tag), "{tag} was confirmed, and is lost");
                }
                Some(Err(ProposeError::NotServing)) if is_promised => {
                    assert!(!self.delivered.contains_key(&tag), "{tag} was refused, and took effect");
                }
                _ => {}
            }
        }
        self.proposals.iter().filter(|proposal| proposal.outcome == Some(Ok(()))).count()
    }
}
