//! Stock goes on far lanes, and a plan that spends it sends the rest on near ones.

mod common;

use common::*;
use splitmesh_flow::{Ahead, End, Lane, Ledger, Planner, Request, StockPermit};

/// Of each operator's twenty relays, four are near.
fn near_and_far() -> Vec<End> {
    ends(&[20; 12]).into_iter().map(|end| End { delay_ms: if end.slot.index < 4 { 5 } else { 60 }, ..end }).collect()
}

fn is_near(lane: &Lane) -> bool {
    lane.slots().all(|slot| slot.index < 4)
}

fn stock_for(request: &Request, columns: usize) -> Ahead {
    let request = Request { payload_len: 4096, ..*request };
    let ledger = checked_plan(&request).unwrap().for_stock(&request).unwrap();
    let permit = StockPermit::new(ledger.check(request.rules).unwrap());
    Ahead { lanes: permit.lanes()[..permit.z().into()].to_vec(), columns }
}

fn plan(request: &Request, ahead: &Ahead) -> (Ledger, usize) {
    let (ledger, stocked) = Planner::default().plan_with_stock(request, 0.0, ahead).unwrap();
    assert!(ledger.clone().check(request.rules).is_ok() && stocked <= ledger.z().into());
    (ledger, stocked)
}

#[test]
fn a_plan_of_any_width_begins_with_all_of_an_ample_stock() {
    let (rules, ends) = (rules(&[50; 12]), near_and_far());
    for (seed, payload_len) in (2..).zip([4096, 40_000, 400_000, 2_000_000].repeat(5)) {
        let request = Request { seed, ..request(&rules, &ends, &ends, payload_len) };
        let ahead = stock_for(&request, 16_000);
        let (ledger, stocked) = plan(&request, &ahead);
        assert_eq!(ledger.lanes()[..stocked], ahead.lanes);
    }
}

#[test]
fn stock_spares_a_message_the_far_lanes() {
    let (rules, ends) = (rules(&[50; 12]), near_and_far());
    let request = request(&rules, &ends, &ends, 20_000);
    let is_all_near = |ahead: &Ahead| {
        let (ledger, stocked) = plan(&request, ahead);
        let near = ledger.lanes()[stocked..ledger.first_wave().into()].iter().filter(|lane| is_near(lane)).count();
        assert!(ledger.survives_any_operator(&rules));
        stocked + near >= usize::from(ledger.z() + ledger.k())
    };
    assert!(is_all_near(&stock_for(&request, 4096)) && !is_all_near(&Ahead::default()));
}

#[test]
fn a_row_whose_link_is_gone_is_left_out() {
    let (rules, ends) = (rules(&[50; 12]), near_and_far());
    let ahead = stock_for(&request(&rules, &ends, &ends, 4096), 4096);
    let fewer: Vec<End> = ends.iter().filter(|end| end.slot != ahead.lanes[0].last()).copied().collect();
    let (ledger, stocked) = plan(&request(&rules, &ends, &fewer, 20_000), &ahead);
    assert_eq!(ledger.lanes()[..stocked], ahead.lanes[1..]);
}

/// A train that spent more rows than `z` would fail as corrupt, and one whose plan fails the check would wait.
#[test]
fn stock_never_takes_a_plan_away_or_spoils_it() {
    let (mut rng, mut spent) = (fastrand::Rng::with_seed(1), 0);
    for seed in 0..1000 {
        let slots: Vec<u16> = (0..rng.usize(2..40))
            .map(|_| {
                let most = rng.u16(2..60);
                rng.u16(1..most)
            })
            .collect();
        let mut rules = rules(&slots);
        if rng.bool() {
            let owner = rules.operators[&slot(0, 0).operator].owner;
            rules.operators.get_mut(&slot(1, 0).operator).unwrap().owner = owner;
        }
        let mut some_of = |ends: &[End], least: f64| -> Vec<End> {
            let kept = least + rng.f64();
            let draw = |end: &End| (rng.f64() < kept).then(|| End { delay_ms: rng.u16(1..200), ..*end });
            ends.iter().filter_map(draw).collect()
        };
        let then = [(); 2].map(|()| some_of(&ends(&slots), 0.3));
        let now = then.each_ref().map(|ends| some_of(ends, 0.6));
        let old = Request { seed, ..request(&rules, &then[0], &then[1], 4096) };
        let Some(ledger) = checked_plan(&old).ok().and_then(|plan| plan.for_stock(&old)) else { continue };
        let permit = StockPermit::new(ledger.check(&rules).unwrap());
        let rows = permit.lanes().iter().take(permit.z().min(64).into());
        let ahead =
            Ahead { lanes: rows.filter(|_| rng.u8(..12) > 0).copied().collect(), columns: rng.usize(1..12_000) };
        let new = Request {
            seed,
            kbit_s: Some(rng.u32(64..16_000)),
            ..request(&rules, &now[0], &now[1], 4096 << rng.u8(..12))
        };
        let loss = if rng.bool() { 0.0 } else { rng.f64() / 20.0 };
        let Ok(fresh) = Planner::default().plan_for_loss(&new, loss) else { continue };
        let (ledger, stocked) = Planner::default().plan_with_stock(&new, loss, &ahead).unwrap();
        assert!(ledger.clone().check(&rules).is_ok() && stocked <= ledger.z().into(), "{seed}");
        assert!(ledger.lanes()[..stocked].iter().all(|lane| ahead.lanes.contains(lane)), "{seed}");
        assert!(ledger.survives_any_operator(&rules) || !fresh.survives_any_operator(&rules), "{seed}");
        spent += usize::from(stocked > 0);
    }
    assert!(spent > 500, "only {spent} plans had stock");
}

#[test]
fn a_row_of_an_unknown_operator_is_left_out() {
    let (rules, ends) = (rules(&[50; 12]), near_and_far());
    let request = request(&rules, &ends, &ends, 20_000);
    let sound = stock_for(&request, 4096);
    let foreign = Lane { first: slot(12, 0), second: None };
    let ahead = Ahead { lanes: [&[foreign], &sound.lanes[..]].concat(), columns: sound.columns };
    let (ledger, stocked) = plan(&request, &ahead);
    assert_eq!(ledger.lanes()[..stocked], sound.lanes);
}
