//! The policy, the linear program and the exposure ledger.

mod rules;

pub use rules::{Lane, Operator, OperatorId, Policy, Rules, Slot};
