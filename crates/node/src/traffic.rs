//! The bytes on an office's links, by calendar month, and the budget for links that are billed by volume.

use crate::net::{ByteCounts, Meter};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

/// A crash loses the count of this long at most.
const SAVE_PAUSE: Duration = Duration::from_secs(60);
const MONTHS_KEPT: usize = 24;
/// Idle, 240 links carry about 290 MiB a month. The rest is for restarts and relays that come and go.
/// A budget under twice the most calls for fewer links, and sets less aside.
const UPKEEP_MB: [u64; 2] = [200, 400];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MonthlyBudget {
    pub limit_bytes: u64,
    pub reserve_bytes: u64,
}

impl MonthlyBudget {
    /// By default a tenth is left for urgent mail, however early in the month the rest is spent.
    pub fn new(limit_mb: u64, reserve_mb: Option<u64>) -> Self {
        let bytes = |mb: u64| mb.saturating_mul(1 << 20);
        let upkeep_mb = (limit_mb / 2).clamp(UPKEEP_MB[0], UPKEEP_MB[1]);
        Self { limit_bytes: bytes(limit_mb), reserve_bytes: bytes(reserve_mb.unwrap_or(limit_mb / 10 + upkeep_mb)) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrafficStatus {
    /// On the sockets.
    pub since_start: ByteCounts,
    /// As `2027-01`, in UTC.
    pub month: String,
    /// With TCP/IP's overhead.
    pub this_month: ByteCounts,
    pub budget: Option<MonthlyBudget>,
    /// No more than the reserve is left, so only urgent mail moves.
    pub budget_spent: bool,
}

/// Every month has its own count, so a clock that is wrong for a while wipes nothing out.
#[derive(Default)]
struct Months {
    counts: BTreeMap<String, ByteCounts>,
    /// The meter's reading that `counts` include.
    booked: ByteCounts,
    budget: Option<MonthlyBudget>,
    /// As the office had it at its last turn.
    time: Option<SystemTime>,
}

impl Months {
    fn book(&mut self, reading: ByteCounts, time: SystemTime) -> TrafficStatus {
        let month = humantime::format_rfc3339(time.max(SystemTime::UNIX_EPOCH)).to_string()[..7].to_owned();
        if self.counts.len() >= MONTHS_KEPT && !self.counts.contains_key(&month) {
            self.counts.pop_first();
        }
        let counts = self.counts.entry(month.clone()).or_default();
        counts.sent_bytes += reading.sent_bytes - self.booked.sent_bytes;
        counts.received_bytes += reading.received_bytes - self.booked.received_bytes;
        self.booked = reading;
        let budget_spent =
            self.budget.is_some_and(|budget| counts.total() >= budget.limit_bytes - budget.reserve_bytes);
        TrafficStatus { since_start: reading, month, this_month: *counts, budget: self.budget, budget_spent }
    }
}

pub struct Traffic {
    pub meter: Meter,
    path: PathBuf,
    months: Mutex<Months>,
    most_upkeep: AtomicU64,
}

impl Traffic {
    /// A count that cannot be read starts again: it must not keep the office from its mail.
    pub fn open(data: &Path, budget: Option<MonthlyBudget>) -> Self {
        let path = data.join("traffic.json");
        let counts = std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        if let Some(error) = counts.as_ref().err().filter(|error| error.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, ?path, "cannot read this month's count of bytes, so it starts from zero");
        }
        let months = Mutex::new(Months { counts: counts.unwrap_or_default(), budget, ..Months::default() });
        Self { meter: Meter::default(), path, months, most_upkeep: AtomicU64::new(0) }
    }

    pub fn status(&self) -> TrafficStatus {
        let mut months = self.months.lock();
        let time = months.time.unwrap_or_else(SystemTime::now);
        TrafficStatus { since_start: self.meter.read(), ..months.book(self.meter.billed(), time) }
    }

    /// All that was sent besides the frames of mail. Those are counted as they are queued, so it is held from falling.
    pub fn upkeep_bytes(&self, mail_bytes: u64) -> u64 {
        let upkeep = self.meter.read().sent_bytes.saturating_sub(mail_bytes);
        self.most_upkeep.fetch_max(upkeep, Relaxed).max(upkeep)
    }

    fn save(&self) -> io::Result<()> {
        self.status();
        let json = serde_json::to_vec_pretty(&self.months.lock().counts)?;
        splitmesh_durable::replace(&self.path, Access::Private, &json)
    }
}

/// Watches the budget. Saves the counts now and then, when the budget is spent, and when it is dropped.
pub struct Accountant {
    traffic: Arc<Traffic>,
    has_budget: bool,
    was_spent: bool,
    saver: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Accountant {
    pub fn start(traffic: Arc<Traffic>) -> io::Result<Self> {
        let ((prompt, prompts), saved) = (mpsc::channel(), traffic.clone());
        let thread = thread::Builder::new().name("traffic".into()).spawn(move || {
            let mut is_running = true;
            while is_running {
                is_running = prompts.recv_timeout(SAVE_PAUSE) != Err(RecvTimeoutError::Disconnected);
                if let Err(error) = saved.save() {
                    tracing::warn!(%error, path = ?saved.path, "cannot save this month's count of bytes");
                }
            }
        })?;
        let has_budget = traffic.months.lock().budget.is_some();
        Ok(Self { has_budget, traffic, was_spent: false, saver: Some((prompt, thread)) })
    }

    pub fn is_budget_spent(&mut self, correct_clock: impl FnOnce(Duration) -> Duration) -> bool {
        let time = correct_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        self.traffic.months.lock().time = Some(SystemTime::UNIX_EPOCH + time);
        let is_spent = self.has_budget && self.traffic.status().budget_spent;
        match (std::mem::replace(&mut self.was_spent, is_spent), is_spent) {
            (false, true) => {
                tracing::warn!("this month's budget of bytes is spent but for its reserve, so only urgent mail moves");
                // Or each crash would let the last minute's bytes be spent again.
                self.saver.iter().for_each(|(prompt, _)| _ = prompt.send(()));
            }
            (true, false) => tracing::info!("a new month's budget of bytes has begun, so all mail moves again"),
            _ => {}
        }
        is_spent
    }
}

impl Drop for Accountant {
    fn drop(&mut self) {
        if let Some((prompt, thread)) = self.saver.take() {
            drop(prompt);
            // A panic there has been reported already.
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_month_starts_from_zero_and_survives_a_wrong_clock() {
        let mut months = Months::default();
        let readings = [
            ("2027-01-31T23:59:00Z", 100),
            ("2027-02-01T00:00:00Z", 130),
            ("1970-01-01T00:00:00Z", 131),
            ("2027-02-02T00:00:00Z", 141),
        ];
        let counts = readings.map(|(time, sent_bytes)| {
            let reading = ByteCounts { sent_bytes, received_bytes: sent_bytes * 2 };
            let status = months.book(reading, humantime::parse_rfc3339(time).unwrap());
            format!("{} {} {}", status.month, status.this_month.sent_bytes, status.this_month.received_bytes)
        });
        assert_eq!(counts, ["2027-01 100 200", "2027-02 30 60", "1970-01 1 2", "2027-02 40 80"]);
    }

    #[test]
    fn both_directions_spend_the_budget_down_to_its_reserve_until_the_month_turns() {
        let mut months =
            Months { budget: Some(MonthlyBudget { limit_bytes: 100, reserve_bytes: 10 }), ..Months::default() };
        let readings = [("2027-01-30T00:00:00Z", 39), ("2027-01-31T23:59:59Z", 40), ("2027-02-01T00:00:00Z", 41)];
        let spent = readings.map(|(time, received_bytes)| {
            months
                .book(ByteCounts { sent_bytes: 50, received_bytes }, humantime::parse_rfc3339(time).unwrap())
                .budget_spent
        });
        assert_eq!(spent, [false, true, false]);
    }

    #[test]
    fn the_oldest_month_gives_way() {
        let mut months = Months::default();
        for month in 0..=MONTHS_KEPT as u32 {
            months
                .book(ByteCounts::default(), SystemTime::UNIX_EPOCH + std::time::Duration::from_hours(31 * 24) * month);
        }
        assert_eq!((months.counts.len(), months.counts.keys().next().unwrap().as_str()), (MONTHS_KEPT, "1970-02"));
    }
}
