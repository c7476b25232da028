//! Getting entries committed, and finding out what is.
//!
//! The `proposer` hands this member's to the leader's `sequencer`. `early_commit` sees that they are committed before the
//! leader says so, and a `barrier` waits for all that are.

pub mod barrier;
pub mod early_commit;
pub mod proposer;
pub mod sequencer;
