//! The planner finds a plan exactly when one exists, and says truly what a thin fleet lacks.

mod common;

use common::*;
use splitmesh_flow::{End, Lane, OperatorId, Policy, Rules, Slot};

#[test]
fn thirty_two_relays_outside_the_largest_operator_are_refused_and_thirty_three_plan() {
    let fleets: [&[u16]; 5] =
        [&[32, 32], &[500, 32], &[40, 20, 11, 1], &[3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 2], &[1; 33]];
    for fleet in fleets {
        for payload_len in [4096, LARGE] {
            let refusal = plan_over(fleet, payload_len).unwrap_err();
            assert_eq!((refusal.outside_largest, refusal.needed), (32, 33), "{fleet:?}");
            let ledger = plan_over(&[fleet, &[1]].concat(), payload_len).unwrap();
            assert_eq!(ledger.k(), 1, "{fleet:?}");
        }
    }
}

#[test]
fn a_refusal_names_the_least_that_would_do() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut refusals = 0;
    for _ in 0..300 {
        let fleet: Vec<u16> = (0..rng.usize(0..8)).map(|_| rng.u16(1..16)).collect();
        let Err(refusal) = plan_over(&fleet, 4096) else { continue };
        refusals += 1;
        let new_operators = vec![refusal.relays_each as u16; refusal.more_operators];
        assert!(plan_over(&[&fleet[..], &new_operators].concat(), 4096).is_ok(), "{fleet:?}: {refusal}");

        assert_eq!(refusal.more_relays.is_some(), fleet.len() > 1);
        let Some(more_relays) = refusal.more_relays else { continue };
        let mut grown = fleet.clone();
        for _ in 0..more_relays {
            assert!(plan_over(&grown, 4096).is_err(), "{fleet:?} needs less than: {refusal}");
            *grown.iter_mut().min().unwrap() += 1;
        }
        assert!(plan_over(&grown, 4096).is_ok(), "{fleet:?} needs more than: {refusal}");
    }
    assert!(refusals > 100);
}

#[test]
fn operators_under_one_owner_count_as_one() {
    let (mut rules, ends) = (rules(&[20, 20, 20]), ends(&[20, 20, 20]));
    assert!(checked_plan(&request(&rules, &ends, &ends, 4096)).is_ok());
    rules.operators.get_mut(&OperatorId(2)).unwrap().owner = OperatorId(0);
    assert_eq!(checked_plan(&request(&rules, &ends, &ends, 4096)).unwrap_err().outside_largest, 20);
}

#[test]
fn offices_with_no_operator_in_common_use_lanes_across_two() {
    let rules = rules(&[50; 12]);
    for (sender, recipient) in [
        (&[50, 50][..], &[0, 0, 50, 50][..]),
        (&[50, 50], &[0, 0, 24, 24, 24, 24, 24, 24, 24, 24, 24, 24]),
        (&[40; 6], &[0, 0, 0, 0, 0, 0, 40, 40, 40, 40, 40, 40]),
    ] {
        for payload_len in [4096, LARGE] {
            let ledger = checked_plan(&request(&rules, &ends(sender), &ends(recipient), payload_len)).unwrap();
            assert!(ledger.lanes().iter().all(|lane| lane.operators().count() == 2));
        }
    }
}

#[test]
fn an_office_that_reaches_only_two_operators_is_served_in_both_directions() {
    let (rules, narrow, wide) = (rules(&[50; 12]), ends(&[50, 50]), ends(&[20; 12]));
    assert!(checked_plan(&request(&rules, &narrow, &wide, LARGE)).is_ok());
    assert!(checked_plan(&request(&rules, &wide, &narrow, LARGE)).is_ok());
    assert!(checked_plan(&request(&rules, &ends(&[50]), &wide, LARGE)).is_err());
}

#[test]
fn ends_that_are_repeated_out_of_order_or_unknown_add_no_lanes() {
    let rules = rules(&[32, 32]);
    let mut hostile = [ends(&[40, 40, 40]), ends(&[32, 32])].concat();
    fastrand::Rng::with_seed(2).shuffle(&mut hostile);
    assert_eq!(checked_plan(&request(&rules, &hostile, &hostile, 4096)).unwrap_err().lanes, 64);
}

#[test]
fn extreme_figures_still_plan() {
    let rules = rules(&[20; 12]);
    let mut rng = fastrand::Rng::with_seed(3);
    for payload_len in [0, 1, 8 << 20, u32::MAX as usize] {
        for kbit_s in [None, Some(0), Some(u32::MAX)] {
            let [sender, recipient] = [0, 1].map(|_| {
                let wild = |end: End| End {
                    mbit_s: rng.u32(..3) * 0x7fff_ffff,
                    site: rng.u16(..),
                    delay_ms: rng.u16(..),
                    ..end
                };
                ends(&[20; 12])
                    .into_iter()
                    .map(wild)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .filter(|_| rng.bool())
                    .collect::<Vec<_>>()
            });
            let request = splitmesh_flow::Request { kbit_s, ..request(&rules, &sender, &recipient, payload_len) };
            assert!(checked_plan(&request).is_ok());
        }
    }
}

#[test]
fn a_policy_that_needs_more_shares_than_a_message_may_have_is_refused() {
    let (mut rules, ends) = (rules(&[500; 12]), ends(&[500; 12]));
    rules.policy.spies = 3000;
    assert!(checked_plan(&request(&rules, &ends, &ends, 4096)).unwrap_err().to_string().contains("2048"));
}

/// Tries every set of lanes that share no slot.
fn a_safe_plan_exists(rules: &Rules, sender: &[Slot], recipient: &[Slot], lanes: &mut Vec<Lane>) -> bool {
    let touching = |owner| lanes.iter().filter(|lane| lane.operators().any(|id| rules.owner(id) == owner)).count();
    let largest = rules.operators.values().map(|operator| touching(operator.owner)).max().unwrap_or(0);
    if lanes.len() > largest + usize::from(rules.policy.spies + 2 * rules.policy.jammers) {
        return true;
    }
    let Some((&first, rest)) = sender.split_first() else { return false };
    for &last in recipient {
        if lanes.iter().flat_map(|lane| lane.slots()).all(|used| used != first && used != last) {
            lanes.push(Lane { first, second: Some(last).filter(|&last| last != first) });
            if a_safe_plan_exists(rules, rest, recipient, lanes) {
                return true;
            }
            lanes.pop();
        }
    }
    a_safe_plan_exists(rules, rest, recipient, lanes)
}

#[test]
fn the_planner_agrees_with_a_search_of_every_choice_of_lanes() {
    let mut rng = fastrand::Rng::with_seed(4);
    let (mut plans, mut refusals, mut across) = (0, 0, 0);
    for _ in 0..1500 {
        let slots: Vec<u16> = (0..rng.usize(2..6)).map(|_| rng.u16(1..5)).collect();
        let mut rules = rules(&slots);
        rules.policy = Policy { spies: rng.u16(0..3), jammers: rng.u16(0..2) };
        if rng.bool() {
            rules.operators.last_entry().unwrap().get_mut().owner = OperatorId(0);
        }
        let [sender, recipient] = [0, 1].map(|_| {
            let mut ends = ends(&slots);
            rng.shuffle(&mut ends);
            ends.truncate(rng.usize(3..7));
            ends.into_iter()
                .map(|end| End { site: end.slot.index % 2, delay_ms: rng.u16(..200), ..end })
                .collect::<Vec<_>>()
        });
        let [first, last] = [&sender, &recipient].map(|ends| ends.iter().map(|end| end.slot).collect::<Vec<_>>());
        let plan = checked_plan(&request(&rules, &sender, &recipient, *rng.choice(&[4096, LARGE]).unwrap()));
        assert_eq!(
            plan.is_ok(),
            a_safe_plan_exists(&rules, &first, &last, &mut Vec::new()),
            "{rules:?} {first:?} {last:?}"
        );
        match plan {
            Ok(ledger) if ledger.lanes().iter().any(|lane| lane.operators().count() == 2) => across += 1,
            Ok(_) => plans += 1,
            Err(_) => refusals += 1,
        }
    }
    assert!(plans > 100 && across > 100 && refusals > 100, "{plans} {across} {refusals}");
}
