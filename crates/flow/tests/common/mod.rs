//! Fleets for the tests.
#![allow(dead_code, reason = "each test file uses some of these")]

use splitmesh_flow::{End, Ledger, NoPlan, Operator, OperatorId, Planner, Request, Rules, Slot};

pub const LARGE: usize = 2 << 20;

pub fn slot(operator: u16, index: u16) -> Slot {
    Slot { operator: OperatorId(operator), index }
}

/// Operators that own themselves, with these numbers of slots.
pub fn rules(slots: &[u16]) -> Rules {
    let operators =
        slots.iter().zip(0..).map(|(&slots, id)| (OperatorId(id), Operator { owner: OperatorId(id), slots }));
    Rules { operators: operators.collect(), ..Rules::default() }
}

pub fn end(slot: Slot) -> End {
    End { slot, mbit_s: 1000, site: 0, delay_ms: 10 }
}

/// Links to the first so many slots of each operator.
pub fn ends(links: &[u16]) -> Vec<End> {
    links.iter().zip(0..).flat_map(|(&links, id)| (0..links).map(move |index| end(slot(id, index)))).collect()
}

pub fn request<'a>(rules: &'a Rules, sender: &'a [End], recipient: &'a [End], payload_len: usize) -> Request<'a> {
    Request { rules, sender, recipient, payload_len, kbit_s: Some(10_000), seed: 1 }
}

/// Plans, and holds the plan to the exact check and to the two offices' links.
pub fn checked_plan(request: &Request) -> Result<Ledger, NoPlan> {
    let ledger = Planner::default().plan(request)?;
    ledger.clone().check(request.rules).expect("the planner's ledger passes the exact check");
    for lane in ledger.lanes() {
        assert!(request.sender.iter().any(|end| end.slot == lane.first), "the sender has no link for {lane:?}");
        assert!(request.recipient.iter().any(|end| end.slot == lane.last()), "the recipient has no link for {lane:?}");
    }
    Ok(ledger)
}

/// A plan between two offices that both reach every one of these slots.
pub fn plan_over(slots: &[u16], payload_len: usize) -> Result<Ledger, NoPlan> {
    let ends = ends(slots);
    checked_plan(&request(&rules(slots), &ends, &ends, payload_len))
}

/// First-wave share bytes per message byte.
pub fn cost(ledger: &Ledger) -> f64 {
    f64::from(ledger.first_wave()) / f64::from(ledger.k())
}
