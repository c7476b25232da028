//! Plans for short shares.

mod common;

use common::*;
use splitmesh_flow::{End, Planner, Policy, Request};

#[test]
fn there_is_a_safe_short_plan_exactly_when_there_is_a_full_one() {
    let (mut rng, mut found) = (fastrand::Rng::with_seed(32), [0; 2]);
    for seed in 0..300 {
        let slots = Vec::from_iter((0..rng.usize(2..14)).map(|_| rng.u16(1..14)));
        let mut rules = rules(&slots);
        rules.policy =
            if rng.bool() { Policy::default() } else { Policy { spies: rng.u16(..4), jammers: rng.u16(..3) } };
        let [sender, recipient] = [(); 2].map(|()| {
            let linked = |end| (rng.u8(..8) > 0).then(|| End { delay_ms: rng.u16(..200), ..end });
            Vec::from_iter(ends(&slots).into_iter().filter_map(linked))
        });
        let request = Request { seed, ..request(&rules, &sender, &recipient, 4096 << rng.u8(..12)) };
        let short = Planner::default().plan_short(&request, [0.0, 0.02][rng.usize(..2)], rng.usize(1..4));
        assert_eq!(short.is_some(), checked_plan(&request).is_ok(), "{request:?}");
        found[usize::from(short.is_some())] += 1;
        short.into_iter().for_each(|ledger| drop(ledger.check(&rules).unwrap()));
    }
    assert!(found.iter().all(|count| *count > 30), "{found:?}");
}

#[test]
fn short_plans_are_narrow_and_lean_and_keep_their_margins() {
    let (rules, ends) = (rules(&[50; 12]), ends(&[50; 12]));
    let plan = |len, loss| Planner::default().plan_short(&request(&rules, &ends, &ends, len), loss, 1).unwrap();
    let (small, large, lossy) = (plan(4096, 0.0), plan(LARGE, 0.0), plan(4096, 0.03));
    assert!(small.first_wave() < 45 && large.n() <= 256, "{small:?} {large:?}");
    assert!(f64::from(large.first_wave()) < 1.1 * f64::from(large.z() + large.k()));
    assert!([&small, &large, &lossy].iter().all(|ledger| ledger.survives_any_operator(&rules)));
    let [spare, more] = [small, lossy].map(|ledger| ledger.first_wave() - ledger.z() - ledger.k());
    assert!(spare == 8 && more > spare, "{spare} and {more}");
}

#[test]
fn a_policy_that_needs_over_256_shares_has_only_full_plans() {
    let (mut rules, ends) = (rules(&[50; 12]), ends(&[50; 12]));
    rules.policy.spies = 250;
    let request = request(&rules, &ends, &ends, 4096);
    assert!(Planner::default().plan_short(&request, 0.0, 1).is_none() && checked_plan(&request).is_ok());
}
