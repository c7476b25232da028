//! The workload's time.

use anyhow::{Context, Result};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Clock {
    pub zero: Instant,
}

impl Clock {
    pub fn starting_at(unix_s: f64) -> Result<Self> {
        let ahead_s = unix_s - SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        let gap = Duration::try_from_secs_f64(ahead_s.abs()).context("--start-at is not a time")?;
        let zero = if ahead_s < 0.0 { Instant::now().checked_sub(gap) } else { Instant::now().checked_add(gap) };
        Ok(Self { zero: zero.context("--start-at is too far from now")? })
    }

    pub fn now_ms(self) -> f64 {
        self.zero.elapsed().as_secs_f64() * 1e3
    }

    pub fn at(self, ms: f64) -> Instant {
        self.zero + Duration::from_secs_f64(ms / 1e3)
    }
}
