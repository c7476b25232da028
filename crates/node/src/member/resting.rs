//! Pauses a conversation whose commands are refused. Each failure restarts its whole shard, which would otherwise get
//! nothing done.

use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// When each last failed, and its pause from then.
#[derive(Default)]
pub struct Resting(BTreeMap<OfficeId, (Instant, Duration)>);

impl Resting {
    pub fn on_failure(&mut self, peer: OfficeId) {
        self.0.retain(|_, (failed_at, pause)| failed_at.elapsed() < *pause + LONGEST_PAUSE);
        let pause = self.0.get(&peer).map_or(FIRST_PAUSE, |(_, pause)| LONGEST_PAUSE.min(*pause * 2));
        self.0.insert(peer, (Instant::now(), pause));
    }

    pub fn peers(&self) -> BTreeSet<OfficeId> {
        self.0.iter().filter(|(_, (failed_at, pause))| failed_at.elapsed() < *pause).map(|(peer, _)| *peer).collect()
    }
}
