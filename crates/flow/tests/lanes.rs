//! Which lanes a plan takes: by size, delay, site and capacity.

mod common;

use common::*;
use splitmesh_flow::{End, Ledger, Planner, Request, Slot, wire_bytes};

fn first_wave(ledger: &Ledger) -> &[splitmesh_flow::Lane] {
    &ledger.lanes()[..ledger.first_wave().into()]
}

fn changed(ends: Vec<End>, change: impl Fn(End) -> End) -> Vec<End> {
    ends.into_iter().map(change).collect()
}

#[test]
fn width_grows_with_size_and_keeps_the_bytes_low() {
    let plans = [4096, 32 << 10, 256 << 10, 1 << 20].map(|size| (size, plan_over(&[20; 12], size).unwrap()));
    assert!(plans.is_sorted_by(|a, b| a.1.first_wave() < b.1.first_wave() || a.1.n() == 240));
    let copies = plans.each_ref().map(|(size, ledger)| {
        (usize::from(ledger.first_wave()) * wire_bytes(size.div_ceil(ledger.k().into()))) as f64 / *size as f64
    });
    assert!(plans[0].1.first_wave() <= 72 && copies[0] < 4.5 && copies[3] < 1.45, "{copies:?}");
}

#[test]
fn two_hubs_keep_to_the_fast_code_until_more_shares_save_real_bytes() {
    let (rules, ends) = (rules(&[50; 12]), ends(&[50; 12]));
    let between_hubs = |size| Request { kbit_s: Some(100_000), ..request(&rules, &ends, &ends, size) };
    let shares = [1 << 20, 8 << 20].map(|size| checked_plan(&between_hubs(size)).unwrap().n());
    assert!((240..=256).contains(&shares[0]) && shares[1] > 500, "{shares:?}");
}

#[test]
fn a_small_message_keeps_to_near_lanes_and_a_large_one_takes_all_slowest_first() {
    let rules = rules(&[20; 12]);
    let delay_ms = |slot: Slot| if slot.operator.0 < 8 { 10 + slot.index % 3 } else { 100 + slot.operator.0 };
    let ends = changed(ends(&[20; 12]), |end| End { delay_ms: delay_ms(end.slot), ..end });
    let delays = |payload_len| {
        let ledger = checked_plan(&request(&rules, &ends, &ends, payload_len)).unwrap();
        assert!(ledger.survives_any_operator(&rules));
        let delays: Vec<u16> = ledger.lanes().iter().map(|lane| delay_ms(lane.first)).collect();
        let (wave, reserve) = delays.split_at(ledger.first_wave().into());
        assert!(wave.iter().rev().chain(reserve).is_sorted(), "{delays:?}");
        (wave.iter().filter(|&&delay| delay < 100).count(), usize::from(ledger.z() + ledger.k()), delays.len())
    };
    let (near, needed, _) = delays(16 << 10);
    assert!(near >= needed + 2, "it decodes from near lanes alone, with two lost");
    let (near, needed, all) = delays(LARGE);
    assert!(near < needed && all == 240);
}

#[test]
fn one_relay_is_preferred_and_two_are_of_one_operator_and_one_site() {
    let rules = rules(&[50; 12]);
    let all = changed(ends(&[50; 12]), |end| End { site: end.slot.index % 4, ..end });
    let part = |slots: std::ops::Range<u16>| -> Vec<End> {
        all.iter().copied().filter(|end| slots.contains(&end.slot.index)).collect()
    };
    let (sender, recipient) = (part(0..20), part(12..32));
    let small = checked_plan(&request(&rules, &sender, &recipient, 4096)).unwrap();
    assert!(small.lanes().iter().all(|lane| lane.second.is_none()));

    let large = checked_plan(&request(&rules, &sender, &recipient, LARGE)).unwrap();
    let pairs: Vec<_> = large.lanes().iter().filter_map(|lane| Some((lane.first, lane.second?))).collect();
    assert_eq!((large.n(), pairs.len()), (240, 144));
    assert!(pairs.iter().all(|(a, b)| a.operator == b.operator && a.index % 4 == b.index % 4));
}

#[test]
fn the_hop_between_two_sites_counts_toward_a_lanes_delay() {
    // Each office is 5 ms from its own site and 85 from the other's. Operator 0 is half way between them.
    let rules = rules(&[21; 12]);
    let office = |site: u16, slots: std::ops::Range<u16>| -> Vec<End> {
        let own = ends(&[21; 12]).into_iter().filter(|end| slots.contains(&end.slot.index));
        let placed = own.map(|end| match end.slot.operator.0 {
            0 => End { site: 2, delay_ms: 40, ..end },
            _ => End { site, delay_ms: 5, ..end },
        });
        placed.chain([End { site: 1 - site, delay_ms: 85, ..end(slot(11 - site, 20)) }]).collect()
    };
    let ledger = checked_plan(&request(&rules, &office(0, 0..10), &office(1, 10..20), LARGE)).unwrap();
    assert!(first_wave(&ledger).iter().rev().take(10).all(|lane| lane.first.operator.0 == 0));
}

/// How often each slot is in the first wave of 500 messages.
fn loads(request: Request) -> impl Fn(&dyn Fn(Slot) -> bool) -> f64 {
    let mut planner = Planner::default();
    let plans = (0..500).map(|seed| planner.plan(&Request { seed, ..request }).unwrap());
    let slots: Vec<Slot> = plans.flat_map(|ledger| first_wave(&ledger).to_vec()).map(|lane| lane.first).collect();
    move |counted| slots.iter().filter(|&&slot| counted(slot)).count() as f64
}

#[test]
fn a_weak_relay_gets_fewer_messages_in_proportion() {
    let rules = rules(&[50; 12]);
    let ends = changed(ends(&[50; 12]), |end| End { mbit_s: [200, 1000][usize::from(end.slot.index % 2)], ..end });
    let load = loads(request(&rules, &ends, &ends, 4096));
    let ratio = load(&|slot| slot.index % 2 == 1) / load(&|slot| slot.index % 2 == 0);
    assert!((4.0..6.5).contains(&ratio), "{ratio}");
}

#[test]
fn when_every_relay_is_needed_the_weak_ones_are_the_reserve() {
    let rules = rules(&[20; 12]);
    let ends = changed(ends(&[20; 12]), |end| End { mbit_s: if end.slot.index == 0 { 200 } else { 1000 }, ..end });
    let load = loads(request(&rules, &ends, &ends, LARGE));
    assert!(load(&|slot| slot.index == 0) < load(&|slot| slot.index == 1) / 3.0);
}

#[test]
fn like_relays_and_like_operators_share_the_load() {
    for fleet in [&[20; 12][..], &[1; 200]] {
        let (rules, ends) = (rules(fleet), ends(fleet));
        let load = loads(request(&rules, &ends, &ends, 4096));
        let mean = load(&|_| true) / ends.len() as f64;
        for end in &ends {
            assert!((0.7..1.3).contains(&(load(&|slot| slot == end.slot) / mean)), "{}", end.slot);
        }
    }
}

#[test]
fn the_cache_saves_solves_and_changes_no_plan() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (rules, mut planner) = (rules(&[20; 12]), Planner::default());
    let offices: Vec<Vec<End>> = (0..3)
        .map(|_| ends(&[20; 12]).into_iter().filter(|_| rng.u8(..10) > 0).collect())
        .map(|ends| changed(ends, |end| End { delay_ms: 20 * (end.slot.index % 3), ..end }))
        .collect();
    for seed in 0..600 {
        let [sender, recipient] = [0, 1].map(|_| rng.choice(&offices).unwrap());
        let request = Request { seed, ..request(&rules, sender, recipient, rng.usize(4096..64_000)) };
        assert_eq!(planner.plan(&request), checked_plan(&request));
    }
    assert!((1..150).contains(&planner.solves()), "{}", planner.solves());
}

#[test]
fn random_offices_on_full_size_fleets_get_a_plan_whenever_their_links_allow_one() {
    let mut rng = fastrand::Rng::with_seed(2);
    let (rules, mut plans, mut refusals) = (rules(&[50; 12]), 0, 0);
    for _ in 0..1500 {
        let links = [0, 1].map(|_| [0; 12].map(|_| if rng.u8(..5) < 2 { rng.u16(..=50) } else { 0 }));
        let [sender, recipient] = links.map(|links| {
            let mut slots: Vec<u16> = (0..50).collect();
            rng.shuffle(&mut slots);
            let place = |end: End| {
                let slot = Slot { index: slots[usize::from(end.slot.index)], ..end.slot };
                End { slot, site: slot.index % 5, delay_ms: slots[usize::from(slot.index % 5)] * 3, ..end }
            };
            changed(ends(&links), place)
        });
        let lanes_under = |cap: u16| links.map(|links| links.iter().map(|&links| links.min(cap)).sum::<u16>());
        let possible = (1..=50).any(|cap| lanes_under(cap).iter().all(|&lanes| lanes >= cap + 33));
        let plan = checked_plan(&request(&rules, &sender, &recipient, 4096 << rng.u8(..10)));
        assert_eq!(plan.is_ok(), possible, "{links:?}");
        *(if possible { &mut plans } else { &mut refusals }) += 1;
    }
    assert!(plans > 500 && refusals > 100, "{plans} {refusals}");
}
