//! How long this office's mail has lately taken, and what is held up now.

use crate::Api;
use crate::error::Result;
use crate::types::{WaitMs, Waiting};
use parking_lot::Mutex;
use splitmesh_protocol::OfficeName;
use splitmesh_protocol::wire::{Backlog, Waits};
use splitmesh_roster::{OfficeId, Roster};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const STEP: Duration = Duration::from_secs(5 * 60);
/// Each report covers the whole hour, so one that is lost or repeated miscounts nothing.
const STEPS: usize = 12;

type Counts = [u32; Waits::BUCKETS];

/// The counts since the start, as they stood at each step of the last hour.
pub struct Recent(Mutex<VecDeque<Counts>>);

impl Default for Recent {
    fn default() -> Self {
        Self(Mutex::new([[0; _]].into()))
    }
}

impl Recent {
    fn step(&self, counts: Counts) {
        let mut steps = self.0.lock();
        steps.push_back(counts);
        if steps.len() > STEPS {
            steps.pop_front();
        }
    }

    fn up_to(&self, counts: Counts) -> Waits {
        let steps = self.0.lock();
        Waits::from_counts(std::array::from_fn(|bucket| counts[bucket].wrapping_sub(steps[0][bucket])))
    }
}

pub async fn keep_recent(api: Arc<Api>) {
    loop {
        tokio::time::sleep(STEP).await;
        api.recent_waits.step(api.office.signals.outcomes.waits());
    }
}

/// Every member counts the whole office's mail.
pub fn of_last_hour(api: &Api) -> Waits {
    api.recent_waits.up_to(api.office.signals.outcomes.waits())
}

pub fn percentiles(waits: &Waits) -> Option<WaitMs> {
    Some(WaitMs { p50: waits.percentile_ms(50)?, p99: waits.percentile_ms(99)?, messages: waits.count() })
}

/// Of all members.
pub async fn backlogs(api: &Api) -> Result<Vec<Backlog>> {
    let mut backlogs = api.office.ask(|office, _, now| office.backlogs(now)).await?;
    backlogs.extend(crate::members::peers::backlogs(api).await.into_iter().flatten());
    Ok(backlogs)
}

pub fn named(roster: &Roster, backlogs: &[Backlog]) -> Vec<Waiting> {
    let named = |backlog: &Backlog| Waiting {
        to: backlog.to.map(|to| OfficeName::of(roster, OfficeId(to)).to_string()),
        reason: backlog.reason().into(),
        messages: backlog.messages.into(),
        waited_s: backlog.waited_s,
    };
    backlogs.iter().map(named).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_counts_for_an_hour_also_when_the_count_wraps() {
        let (recent, mut counts) = (Recent::default(), [0u32; Waits::BUCKETS]);
        let seen = (0..40).map(|_| {
            counts[9] = counts[9].wrapping_add(1 << 27);
            let seen = recent.up_to(counts).count() >> 27;
            recent.step(counts);
            seen
        });
        assert!(seen.eq((1..=40).map(|step| step.min(12))));
    }
}
