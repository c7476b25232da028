//! A plan takes the lanes of stock that was sent under another.

mod common;

use common::*;
use splitmesh_flow::{Lane, Request, StockPermit};

#[test]
fn a_plan_of_any_width_takes_nearly_all_of_the_stock_first_and_exposes_no_more() {
    let (rules, ends) = (rules(&[50; 12]), ends(&[20; 12]));
    for (seed, payload_len) in (2..).zip([4096, 40_000, 400_000, LARGE].repeat(5)) {
        let narrow = checked_plan(&Request { seed: !seed, ..request(&rules, &ends, &ends, 4096) }).unwrap();
        let stock = StockPermit::new(narrow.check(&rules).unwrap());
        let plan = checked_plan(&Request { seed, ..request(&rules, &ends, &ends, payload_len) }).unwrap();
        let (ledger, taken) = plan.starting_with(stock.lanes());
        let first: Vec<Lane> = taken.iter().map(|place| stock.lanes()[*place]).collect();
        assert!(ledger.lanes().starts_with(&first) && taken.len() * 10 >= stock.lanes().len() * 9, "{taken:?}");
        assert_eq!((ledger.exposure(&rules), ledger.first_wave()), (plan.exposure(&rules), plan.first_wave()));
        ledger.check(&rules).unwrap();
    }
}

#[test]
fn a_lane_that_would_use_a_slot_twice_or_another_operator_is_not_taken() {
    let plan = plan_over(&[6; 12], 4096).unwrap();
    let crossing = Lane { first: plan.lane(0).first, second: Some(plan.lane(1).first) };
    let foreign = Lane { first: slot(12, 0), second: None };
    assert_eq!(plan.starting_with(&[crossing, foreign]), (plan, Vec::new()));
}
