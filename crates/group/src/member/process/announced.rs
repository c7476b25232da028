//! The digests that the voters have announced, held against this replica's own.

use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::{LogId, MemberId, Membership};
use std::collections::{BTreeMap, VecDeque};

/// Of one voter. A member that is further behind asks.
const MOST_WAITING: usize = 256;

#[derive(Default)]
pub struct Announcements(BTreeMap<MemberId, Voter>);

#[derive(Default)]
struct Voter {
    /// For entries that this member has yet to apply.
    waiting: VecDeque<(LogId, Digest)>,
    /// Digests are chained, so it agrees on all up to this entry.
    agrees_up_to: Option<LogId>,
}

impl Announcements {
    /// Returns the last entry on which a majority agrees with this replica.
    pub fn take(
        &mut self,
        from: MemberId,
        (entry, digest): (LogId, Digest),
        membership: &Membership,
        applied: Option<LogId>,
        own_digest_at: impl Fn(LogId) -> Option<Digest>,
    ) -> Option<LogId> {
        let voters = &mut self.0;
        let waiting = &mut voters.entry(from).or_default().waiting;
        waiting.drain(..(waiting.len() + 1).saturating_sub(MOST_WAITING));
        waiting.push_back((entry, digest));
        voters.retain(|&member, _| membership.is_voter(member));
        for voter in voters.values_mut() {
            while let Some((entry, digest)) = voter.waiting.pop_front_if(|(entry, _)| Some(*entry) <= applied) {
                if own_digest_at(entry) == Some(digest) {
                    voter.agrees_up_to = Some(entry);
                }
            }
        }
        let agrees = |entry, member| voters.get(&member).is_some_and(|voter| voter.agrees_up_to >= Some(entry));
        let candidates = voters.values().filter_map(|voter| voter.agrees_up_to);
        candidates.filter(|&entry| membership.is_quorum(|member| agrees(entry, member))).max()
    }
}
