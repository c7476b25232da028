//! Plays workloads on real processes or in a simulator, and checks the record.

pub mod check;
pub mod deployment;
pub mod record;
pub mod report;
mod table;
pub mod workload;
pub mod jammer;
pub mod node;
pub mod shaper;
pub mod tap;
