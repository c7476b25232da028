//! How things stand, for people and Prometheus.
//!
//! `healthz` and `status` speak of this office. `health` sends its report to the observers, where `fleet` shows them all.
//! `waits` has what it tells them of delays.

pub mod fleet;
pub mod health;
pub mod healthz;
pub mod status;
pub mod waits;
