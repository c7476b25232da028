//! The exact check, the copies and the permit, against brute force.

mod common;

use common::*;
use splitmesh_flow::{Breach, Lane, Ledger, OperatorId, Permit, Policy, Rules, Slot};

fn all_slots(rules: &Rules) -> Vec<Slot> {
    ends(&rules.operators.values().map(|operator| operator.slots).collect::<Vec<_>>())
        .iter()
        .map(|end| end.slot)
        .collect()
}

/// Up to 14 slots, with a small policy and some operators under one owner.
fn small_fleet(rng: &mut fastrand::Rng) -> Rules {
    let operators = rng.u16(2..8);
    let mut rules = rules(&(0..operators).map(|_| rng.u16(1..=14 / operators)).collect::<Vec<_>>());
    rules.policy = Policy { spies: rng.u16(0..3), jammers: rng.u16(0..2) };
    for operator in rules.operators.values_mut().filter(|_| rng.u8(..5) == 0) {
        operator.owner = OperatorId(0);
    }
    rules
}

/// Lanes of all three kinds that share no slot, with any `z`, `k` and first wave.
fn any_ledger(rng: &mut fastrand::Rng, rules: &Rules) -> Ledger {
    let mut free = all_slots(rules);
    rng.shuffle(&mut free);
    free.truncate(free.len() - rng.usize(..free.len().min(4)));
    let mut lanes = Vec::new();
    while let Some(first) = free.pop() {
        lanes.push(Lane { first, second: if rng.u8(..4) == 0 { free.pop() } else { None } });
    }
    let n = lanes.len() as u16;
    Ledger::propose(rng.u16(..=n), rng.u16(1..3), n - rng.u16(..2), lanes, |operator| rules.slots(operator))
}

fn permit(ledger: Ledger, rules: &Rules) -> Permit {
    ledger.check(rules).unwrap().written_as(0).synced(0).unwrap()
}

/// The union of each choice of `count` sets, with `so_far`.
fn unions(sets: &[u32], count: usize, so_far: u32) -> Vec<u32> {
    match sets.split_first() {
        Some((set, rest)) if count > 0 => [unions(rest, count - 1, so_far | set), unions(rest, count, so_far)].concat(),
        _ => vec![so_far],
    }
}

/// The most shares that any owner and any relays of the policy hold between them, copies included.
fn worst_coalition(ledger: &Ledger, rules: &Rules) -> u16 {
    let slots = all_slots(rules);
    let held_by = |slot: &Slot| (0..ledger.n()).filter(|&i| ledger.holders(i).contains(slot)).map(|i| 1 << i).sum();
    let seen: Vec<u32> = slots.iter().map(held_by).collect();
    let coalitions = rules.operators.values().flat_map(|operator| {
        let owned = slots.iter().zip(&seen).filter(|(slot, _)| rules.owner(slot.operator) == operator.owner);
        unions(&seen, rules.policy.coalition_relays(), owned.fold(0, |all, (_, shares)| all | shares))
    });
    coalitions.map(|shares| shares.count_ones() as u16).max().unwrap()
}

/// The fewest of the first `sent` shares that get past any jammers, with the lanes of `gone` lost as well.
fn fewest_left(ledger: &Ledger, rules: &Rules, sent: u16, gone: Option<OperatorId>) -> u16 {
    let passing =
        |hit: &dyn Fn(Slot) -> bool| (0..sent).filter(|&i| ledger.lane(i).slots().any(hit)).map(|i| 1 << i).sum();
    let jammable: Vec<u32> = all_slots(rules).iter().map(|&jammer| passing(&|slot| slot == jammer)).collect();
    let lost =
        unions(&jammable, rules.policy.jammers.into(), passing(&|slot| Some(rules.owner(slot.operator)) == gone));
    sent - lost.iter().map(|shares| shares.count_ones() as u16).max().unwrap()
}

#[test]
fn the_check_agrees_with_brute_force_over_all_coalitions() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut passed, mut leaky, mut fragile, mut surviving) = (0, 0, 0, 0);
    for _ in 0..6000 {
        let rules = small_fleet(&mut rng);
        let ledger = any_ledger(&mut rng, &rules);
        let (seen, needed) = (worst_coalition(&ledger, &rules), ledger.z() + ledger.k());
        let left = fewest_left(&ledger, &rules, ledger.first_wave(), None);
        assert_eq!(ledger.exposure(&rules).worst_coalition, seen, "{rules:?} {ledger:?}");

        let survives = |owner| fewest_left(&ledger, &rules, ledger.n(), Some(owner)) >= needed;
        let survives_any = rules.operators.values().all(|operator| survives(operator.owner));
        assert_eq!(ledger.survives_any_operator(&rules), survives_any, "{rules:?} {ledger:?}");
        surviving += usize::from(survives_any);

        let tally = match ledger.clone().check(&rules) {
            Ok(_) if seen <= ledger.z() && left >= needed => &mut passed,
            Err(Breach::Secrecy { .. }) if seen > ledger.z() => &mut leaky,
            Err(Breach::Decoding { .. }) if left < needed => &mut fragile,
            verdict => panic!("{verdict:?}, yet {seen} are seen and {left} are left: {rules:?} {ledger:?}"),
        };
        *tally += 1;
    }
    assert!(
        [passed, leaky, fragile, surviving].iter().all(|&cases| cases > 100),
        "{passed} {leaky} {fragile} {surviving}"
    );
}

#[test]
fn a_permit_clears_exactly_the_lanes_among_a_shares_holders() {
    let mut rng = fastrand::Rng::with_seed(2);
    let mut permits = 0;
    while permits < 100 {
        let rules = small_fleet(&mut rng);
        let ledger = any_ledger(&mut rng, &rules);
        if ledger.clone().check(&rules).is_err() {
            continue;
        }
        permits += 1;
        let permit = permit(ledger, &rules);
        let slots = [all_slots(&rules), vec![slot(0, 99), slot(99, 0)]].concat();
        for index in 0..=permit.ledger().n() {
            let holders = permit.ledger().holders(index);
            let seconds = || slots.iter().copied().map(Some).chain([None]);
            for lane in slots.iter().flat_map(|&first| seconds().map(move |second| Lane { first, second })) {
                let cleared = permit.clear(index, lane).map(|clearance| (clearance.index(), clearance.lane()));
                assert_eq!(cleared, lane.slots().all(|slot| holders.contains(&slot)).then_some((index, lane)));
            }
        }
    }
}

#[test]
fn every_other_slot_holds_one_copy_of_its_own_operators_shares_spread_evenly() {
    let (rules, ends) = (rules(&[50; 12]), ends(&[20; 12]));
    let ledger = checked_plan(&request(&rules, &ends, &ends, 30_000)).unwrap();
    let mut held = 0;
    for index in 0..ledger.n() {
        let (holders, operator) = (ledger.holders(index), ledger.lane(index).first.operator);
        let shares = ledger.lanes().iter().filter(|lane| lane.first.operator == operator).count();
        assert!((50 / shares..=50_usize.div_ceil(shares)).contains(&holders.len()));
        assert!(holders.iter().all(|&slot| slot.operator == operator && ledger.share_at(slot) == Some(index)));
        held += holders.len();
    }
    assert_eq!(held, 600);
}

/// Ledgers on disk rely on both the bytes and the rule for copies.
#[test]
fn a_stored_ledger_keeps_its_meaning() {
    let stored = [1, 2, 3, 3, 7, 3, 0, 7, 0, 1, 7, 5, 9, 1, 1, 7, 2, 2, 7, 8, 9, 2];
    let ledger: Ledger = postcard::from_bytes(&stored).unwrap();
    assert_eq!((ledger.z(), ledger.k(), ledger.first_wave(), ledger.n()), (1, 2, 3, 3));
    assert_eq!(ledger.shares_by_slot(OperatorId(7)), [1, 0, 2, 0, 1, 1, 2, 0].map(Some));
    assert_eq!(ledger.shares_by_slot(OperatorId(9)), [2, 2].map(Some));
    assert_eq!(postcard::to_stdvec(&ledger).unwrap(), stored);
}

#[test]
fn there_is_no_permit_until_the_ledgers_write_is_durable() {
    let unsynced = plan_over(&[10; 12], 4096).unwrap().check(&rules(&[10; 12])).unwrap().written_as(5);
    let unsynced = unsynced.synced(4).unwrap_err();
    assert!(unsynced.synced(5).is_ok());
}

#[test]
fn a_ledger_fails_once_the_rules_tighten_and_ignores_new_slots() {
    let (ledger, rules) = (plan_over(&[10; 12], LARGE).unwrap(), rules(&[10; 12]));
    let changed = |change: fn(&mut Rules)| {
        let mut rules = rules.clone();
        change(&mut rules);
        ledger.clone().check(&rules).map(|checked| checked.ledger().share_at(slot(0, 10)))
    };
    assert_eq!(changed(|rules| rules.policy.spies += 1), Err(Breach::Secrecy { seen: 37, z: 36 }));
    let merged = changed(|rules| rules.operators.last_entry().unwrap().get_mut().owner = OperatorId(0));
    assert_eq!(merged, Err(Breach::Secrecy { seen: 46, z: 36 }));
    assert_eq!(changed(|rules| _ = rules.operators.pop_first()), Err(Breach::UnknownOperator(OperatorId(0))));
    assert_eq!(changed(|rules| rules.operators.first_entry().unwrap().get_mut().slots = 99), Ok(None));
}

#[test]
fn a_slot_with_two_shares_or_out_of_range_is_refused() {
    let (good, rules) = (plan_over(&[10; 12], LARGE).unwrap(), rules(&[10; 12]));
    let with_second = |second: Slot| {
        let mut lanes = good.lanes().to_vec();
        lanes[0].second = Some(second);
        Ledger::propose(good.z() + 1, 1, good.first_wave(), lanes, |_| 10).check(&rules).unwrap_err()
    };
    for taken in [good.lane(0).first, good.lane(good.n() - 1).first] {
        assert_eq!(with_second(taken), Breach::SlotUsedTwice(taken));
    }
    assert_eq!(with_second(slot(3, 10)), Breach::UnknownSlot(slot(3, 10)));
}

#[test]
fn damaged_bytes_are_refused_or_still_safe() {
    let mut rules = rules(&[2; 6]);
    rules.policy = Policy { spies: 1, jammers: 1 };
    let ends = ends(&[2; 6]);
    let stored = postcard::to_stdvec(&checked_plan(&request(&rules, &ends, &ends, LARGE)).unwrap()).unwrap();
    let (mut refused, mut passed) = (0, 0);
    for bit in 0..stored.len() * 8 {
        let mut damaged = stored.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let Ok(ledger) = postcard::from_bytes::<Ledger>(&damaged) else { continue };
        if ledger.clone().check(&rules).is_ok() {
            assert!(worst_coalition(&ledger, &rules) <= ledger.z());
            assert!(fewest_left(&ledger, &rules, ledger.first_wave(), None) >= ledger.z() + ledger.k());
            passed += 1;
        } else {
            refused += 1;
        }
    }
    assert!(refused > 100 && passed > 0, "{refused} {passed}");
}
