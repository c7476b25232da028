//! The policy, the linear program and the exposure ledger.
//!
//! A [`Planner`] turns two offices' links into a [`Ledger`] in four steps: `routes` joins the links into lanes, `width`
//! picks how many of them suit the message, `program` solves for the shares on each class of lanes, and `planner` picks
//! the lanes within each class. None of that is trusted: only [`Ledger::check`] leads to the [`Permit`] that sending needs.

mod check;
mod classes;
mod hash;
mod ledger;
mod no_plan;
mod permit;
mod planner;
mod program;
mod request;
mod routes;
mod rules;
mod stock;
mod width;

pub use check::{Breach, Exposure};
pub use ledger::{Ledger, MAX_SHARES};
pub use no_plan::NoPlan;
pub use permit::{Checked, Clearance, Permit, StockPermit, Unsynced};
pub use planner::Planner;
pub use request::{End, Request};
pub use rules::{Lane, Operator, OperatorId, Policy, Rules, Slot};
pub use splitmesh_sharing::SharingKind;
pub use stock::Ahead;
pub use width::{Prices, wire_bytes};
