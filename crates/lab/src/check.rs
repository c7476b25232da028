//! Holds a record against the five promises. It trusts the clients and the taps, and nothing that a node says of itself.

mod delivery;
mod exposure;
mod history;
mod leaks;
mod marks;

pub use exposure::worst_coalition;
pub use marks::Marks;

use crate::record::Record;
use crate::workload::Workload;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// A broken system can breach a promise with every message, and a few examples say enough.
const EXAMPLES_PER_PROMISE: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    ExactlyOnce,
    SameBytes,
    Secrecy,
    Order,
    NeverWeaker,
    /// Not one of the five, and judged only by the simulator: no wait, waste or use of memory passes its bound.
    Progress,
    /// Not one of the five: a record with holes in it proves none of them.
    WholeRecord,
}

impl Promise {
    /// Those that a record is held against.
    pub const ALL: [Self; 6] =
        [Self::ExactlyOnce, Self::SameBytes, Self::Secrecy, Self::Order, Self::NeverWeaker, Self::WholeRecord];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::ExactlyOnce => "promise 1 (exactly once, or reported failed)",
            Self::SameBytes => "promise 2 (the same bytes)",
            Self::Secrecy => "promise 3 (no coalition sees a threshold)",
            Self::Order => "promise 4 (in send order)",
            Self::NeverWeaker => "promise 5 (never with weaker protection)",
            Self::Progress => "the bounds on waits, bytes and memory",
            Self::WholeRecord => "the record is whole",
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Breach {
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.detail)
    }
}

/// What a lost or rolled-back disk explains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Excused {
    pub lost: usize,
    pub repeated: usize,
    pub shared_again: usize,
    pub failed_yet_read: usize,
}

/// How close the worst coalition came to one sharing's cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Exposure {
    pub z: u16,
    pub worst_coalition: u16,
}

#[derive(Debug, Default)]
pub struct Verdict {
    /// The first few of each promise.
    pub breaches: Vec<Breach>,
    pub breach_counts: BTreeMap<Promise, usize>,
    pub excused: Excused,
    pub marks: Marks,
    /// When each traffic row was first read, if it was.
    pub read_ms: Vec<Option<f64>>,
    /// One for each sharing that the taps kept.
    pub exposures: Vec<Exposure>,
    /// For each of those, the most times that one relay saw one share.
    pub attempts: Vec<usize>,
}

impl Verdict {
    pub fn holds(&self) -> bool {
        self.breaches.is_empty()
    }

    pub fn breach(&mut self, promise: Promise, detail: String) {
        let count = self.breach_counts.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            self.breaches.push(Breach { promise, detail });
        }
    }
}

pub fn check(workload: &Workload, record: &Record) -> Verdict {
    let mut verdict = Verdict { read_ms: vec![None; workload.traffic.len()], ..Verdict::default() };
    let history = history::History::of(workload, &record.run);
    if let Some(rows) = delivery::Rows::index(workload, record, &mut verdict) {
        delivery::check(&rows, &record.received, &history, &mut verdict);
        marks::check(&rows, &record.received, &history, &mut verdict);
        exposure::check(&rows, record, &history, &mut verdict);
    }
    leaks::check(workload, &record.observed, &mut verdict);
    verdict
}

#[cfg(test)]
mod tests;
