//! How things stand, for people and Prometheus.
//!
//! `healthz` and `status` speak of this office. `health` sends its report to the observers, where `fleet` shows them all.

pub mod fleet;
pub mod health;
pub mod healthz;
pub mod status;
