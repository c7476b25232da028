//! A replica's digest after each recent entry. A member that is further behind is matched once it has caught up.

use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::LogId;
use std::collections::VecDeque;

/// The entries follow one another, so each takes only the room of its digest.
#[derive(Default)]
pub struct RecentDigests {
    digests: VecDeque<Digest>,
    /// The index after the last of them.
    end: u64,
    /// The first entry of each leader among them.
    leaders: VecDeque<LogId>,
}

impl RecentDigests {
    pub fn push(&mut self, entry: LogId, digest: Digest, most_kept: usize) {
        self.digests.drain(..(self.digests.len() + 1).saturating_sub(most_kept));
        self.digests.push_back(digest);
        self.end = entry.index + 1;
        if self.leaders.back().is_none_or(|last| last.leader != entry.leader) {
            self.leaders.push_back(entry);
        }
        while self.leaders.get(1).is_some_and(|second| second.index <= self.start()) {
            self.leaders.pop_front();
        }
    }

    pub fn at(&self, entry: LogId) -> Option<Digest> {
        self.leaders.iter().rfind(|first| first.index <= entry.index).filter(|first| first.leader == entry.leader)?;
        self.digests.get(entry.index.checked_sub(self.start())? as usize).copied()
    }

    fn start(&self) -> u64 {
        self.end - self.digests.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agreed::entry::Ballot;

    #[test]
    fn only_the_last_entries_of_this_very_history_are_kept() {
        let id = |member, index| LogId { leader: Ballot { member, ..Ballot::default() }, index };
        let mut recent = RecentDigests::default();
        (5..1000).for_each(|index| recent.push(id(index as u16 / 3, index), index * 7, 8));
        let kept: Vec<_> = (0..1010).filter_map(|index| recent.at(id(index as u16 / 3, index))).collect();
        assert_eq!(kept, (992..1000).map(|index| index * 7).collect::<Vec<_>>());
        assert_eq!(recent.at(id(331, 996)), None);
        assert_eq!((recent.digests.capacity(), recent.leaders.len()), (8, 4));
    }
}
