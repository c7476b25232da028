//! What each member had left to apply: the time of its last batch, which has all that was committed, less the rest
//! that it had before. Without that, a burst from afar would pass for an overload.

use crate::agreed::entry::MemberId;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Of shorter ones the others hear only that they have become so.
const WORTH_TELLING: Duration = Duration::from_millis(4);
/// A member that says no more is idle or gone, and must hold up nobody.
const LEAST_LIFE: Duration = Duration::from_millis(100);
const LONGEST_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backlogs {
    /// Each with the time until which it counts.
    by_member: BTreeMap<MemberId, (Duration, Instant)>,
    resting_since: Option<Instant>,
}

impl Backlogs {
    /// This member has just ended a batch. Gives its backlog, if that is news.
    pub fn end_batch(&mut self, me: MemberId, began: Instant) -> Option<Duration> {
        let rest = self.resting_since.replace(Instant::now()).map_or(Duration::MAX, |since| began - since);
        let backlog = began.elapsed().saturating_sub(rest);
        self.note(me, backlog).then_some(backlog)
    }

    /// Says whether that is news.
    pub fn note(&mut self, member: MemberId, backlog: Duration) -> bool {
        if backlog < WORTH_TELLING {
            return self.by_member.remove(&member).is_some();
        }
        let life = backlog.saturating_mul(2).clamp(LEAST_LIFE, LONGEST_LIFE);
        self.by_member.insert(member, (backlog, Instant::now() + life));
        true
    }

    pub fn of(&self, member: MemberId) -> Duration {
        self.by_member
            .get(&member)
            .filter(|(_, until)| Instant::now() < *until)
            .map_or(Duration::ZERO, |(backlog, _)| *backlog)
    }
}
