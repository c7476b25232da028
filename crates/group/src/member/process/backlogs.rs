//! How long each member's last batch took. A batch has all that was committed, so that is what it had left to apply.

use crate::agreed::entry::MemberId;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Of shorter ones the others hear only that they have become so.
const WORTH_TELLING: Duration = Duration::from_millis(4);
/// A member that says no more is idle or gone, and must hold up nobody.
const LEAST_LIFE: Duration = Duration::from_millis(100);
const LONGEST_LIFE: Duration = Duration::from_secs(2);

/// Each with the time until which it counts.
#[derive(Default)]
pub struct Backlogs(BTreeMap<MemberId, (Duration, Instant)>);

impl Backlogs {
    /// Says whether that is news.
    pub fn note(&mut self, member: MemberId, took: Duration) -> bool {
        if took < WORTH_TELLING {
            return self.0.remove(&member).is_some();
        }
        let life = took.saturating_mul(2).clamp(LEAST_LIFE, LONGEST_LIFE);
        self.0.insert(member, (took, Instant::now() + life));
        true
    }

    pub fn of(&self, member: MemberId) -> Duration {
        self.0.get(&member).filter(|(_, until)| Instant::now() < *until).map_or(Duration::ZERO, |(took, _)| *took)
    }
}
