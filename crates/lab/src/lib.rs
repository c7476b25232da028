//! Plays workloads on real processes or in a simulator, and checks the record.

pub mod check;
pub mod deployment;
pub mod jammer;
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
pub mod lockstep;
pub mod node;
mod place;
pub mod record;
pub mod report;
pub mod run;
pub mod shaper;
pub mod sim;
mod table;
pub mod tap;
pub mod workload;
