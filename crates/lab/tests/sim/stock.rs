//! Key shares that are sent ahead. The checker finds them in later messages by their bytes.

use crate::support::*;
use splitmesh_lab::sim::Sim;
use splitmesh_lab::workload::Action;

fn stock_up(sim: &mut Sim) {
    let before = count_of(sim, "row of stock sent");
    for _ in 0..4 {
        sim.send(SENDER, RECIPIENT, 1_000_000);
        assert!(sim.settle(minutes(1)));
    }
    sim.run_for(seconds(10));
    assert!(count_of(sim, "row of stock sent") > before);
}

fn next_message_spends_stock(sim: &mut Sim) -> bool {
    let (before, row) = (count_of(sim, "message keyed with stock"), sim.send(SENDER, RECIPIENT, 10_000));
    assert_read_within(sim, row, seconds(10));
    count_of(sim, "message keyed with stock") > before
}

#[test]
fn stock_dies_with_either_offices_incarnation_and_no_restore_brings_it_back() {
    let endings = [SENDER, RECIPIENT].map(|which| {
        [vec![Action::Stop(office(which)), Action::Start(office(which))], vec![Action::Restore { office: which }]]
    });
    for ending in endings.into_iter().flatten() {
        let mut sim = network(2);
        stock_up(&mut sim);
        act(&mut sim, [SENDER, RECIPIENT].map(|office| Action::Snapshot { office }));
        assert!(next_message_spends_stock(&mut sim));
        act(&mut sim, ending.clone());
        sim.run_for(seconds(2));
        next_message_spends_stock(&mut sim);
        stock_up(&mut sim);
        assert!(next_message_spends_stock(&mut sim), "after {ending:?}");
        assert!(sim.settle(minutes(1)));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn stock_is_not_spent_after_an_hour() {
    for pause in [50, 61, 125] {
        let mut sim = network(2);
        stock_up(&mut sim);
        sim.run_for(minutes(pause));
        assert!(next_message_spends_stock(&mut sim) || pause > 60);
        assert_all_delivered(&mut sim, minutes(1));
    }
}

#[test]
fn a_message_keyed_with_stock_that_its_recipient_lost_is_sent_whole() {
    let mut sim = network(2);
    stock_up(&mut sim);
    sim.cut_power(splitmesh_lab::workload::Node::Office(RECIPIENT));
    sim.send(SENDER, RECIPIENT, 10_000);
    sim.run_for(ms(100));
    assert_eq!(count_of(&sim, "message keyed with stock"), 1);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, minutes(1));
}
