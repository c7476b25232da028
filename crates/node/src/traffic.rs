//! The bytes on an office's links, by calendar month, for links that are billed by volume.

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrafficStatus {
    pub since_start: ByteCounts,
    /// As `2027-01`, in UTC.
    pub month: String,
    pub this_month: ByteCounts,
}

/// Every month has its own count, so a clock that is wrong for a while wipes nothing out.
#[derive(Default)]
struct Months {
    counts: BTreeMap<String, ByteCounts>,
    /// The meter's reading that `counts` include.
    booked: ByteCounts,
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
        TrafficStatus { since_start: reading, month, this_month: *counts }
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
    pub fn open(data: &Path) -> Self {
        let path = data.join("traffic.json");
        let counts = std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        if let Some(error) = counts.as_ref().err().filter(|error| error.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, ?path, "cannot read this month's count of bytes, so it starts from zero");
        }
        let months = Mutex::new(Months { counts: counts.unwrap_or_default(), ..Months::default() });
        Self { meter: Meter::default(), path, months, most_upkeep: AtomicU64::new(0) }
    }

    pub fn status(&self) -> TrafficStatus {
        self.months.lock().book(self.meter.read(), SystemTime::now())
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

/// Saves the counts now and then, and when it is dropped.
pub struct Saver(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Saver {
    pub fn start(traffic: Arc<Traffic>) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().name("traffic".into()).spawn(move || {
            let mut is_running = true;
            while is_running {
                is_running = stopped.recv_timeout(SAVE_PAUSE) == Err(RecvTimeoutError::Timeout);
                if let Err(error) = traffic.save() {
                    tracing::warn!(%error, path = ?traffic.path, "cannot save this month's count of bytes");
                }
            }
        })?;
        Ok(Self(Some((stop, thread))))
    }
}

impl Drop for Saver {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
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
}
