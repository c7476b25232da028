//! What has become of clients' messages since this process started, and how long that took.

use crate::metrics::{Histogram, Metrics};
use parking_lot::Mutex;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Reason;
use splitmesh_protocol::wire::Waits;
use splitmesh_store::{Failures, Fate};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// As the API gives it.
const LOST: &str = "lost_by_recipient";
/// These are shown from 0, since an alert on a rise would miss the first sample of a series.
const REASONS: [Reason; 7] = [
    Reason::Deadline,
    Reason::Cancelled,
    Reason::Corrupt,
    Reason::RecipientRevoked,
    Reason::PolicyTightened,
    Reason::Superseded,
    Reason::Incomplete,
];
const DELIVERY_BOUNDS_S: [f64; 16] =
    [0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 300.0, 3600.0, 86_400.0, 604_800.0];
const COMMIT_BOUNDS_S: [f64; 13] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

pub struct Outcomes {
    since: Instant,
    failures: Mutex<BTreeMap<&'static str, u64>>,
    deliveries: Histogram,
    /// The same in finer buckets, for the fleet.
    waits: [AtomicU32; Waits::BUCKETS],
    commits: Histogram,
}

impl Default for Outcomes {
    fn default() -> Self {
        let reasons = REASONS.into_iter().map(Reason::code).chain([LOST]);
        Self {
            since: Instant::now(),
            failures: Mutex::new(reasons.map(|reason| (reason, 0)).collect()),
            deliveries: Histogram::new(DELIVERY_BOUNDS_S),
            waits: [const { AtomicU32::new(0) }; _],
            commits: Histogram::new(COMMIT_BOUNDS_S),
        }
    }
}

impl Outcomes {
    /// For those from just before the start. A member may have counted some already, as it caught up.
    pub fn count_at_least(&self, earlier: Vec<Failures>) {
        let mut failures = self.failures.lock();
        for Failures { reason, count, .. } in earlier {
            let counted = failures.entry(reason.map_or(LOST, Reason::code)).or_default();
            *counted = count.max(*counted);
        }
    }

    pub(super) fn note_fate(&self, id: MessageId, fate: Fate) {
        let (reason, maybe_delivered) = match fate {
            Fate::Delivered { after } => {
                self.waits[Waits::bucket_of(after)].fetch_add(1, Relaxed);
                return self.deliveries.observe(after.as_secs_f64());
            }
            Fate::Lost => (LOST, false),
            Fate::Failed { reason, maybe_delivered } => (reason.code(), maybe_delivered),
        };
        *self.failures.lock().entry(reason).or_default() += 1;
        tracing::warn!(kind = "message_failed", %id, reason, maybe_delivered);
    }

    /// Since the start. The counts wrap.
    pub fn waits(&self) -> [u32; Waits::BUCKETS] {
        self.waits.each_ref().map(|count| count.load(Relaxed))
    }

    pub(super) fn note_commit(&self, took: Duration) {
        self.commits.observe(took.as_secs_f64());
    }

    pub fn add_metrics(&self, metrics: &mut Metrics) {
        let failures = self.failures.lock().clone();
        metrics
            .gauge("splitmesh_uptime_seconds", "How long ago the counters began.", self.since.elapsed().as_secs())
            .counters("splitmesh_failed_messages_total", "Sent messages that failed or were lost.", "reason", failures)
            .histogram("splitmesh_delivery_seconds", "From acceptance to the receipt for delivery.", &self.deliveries)
            .histogram("splitmesh_commit_seconds", "How long a client's write waited for the store.", &self.commits);
    }
}
