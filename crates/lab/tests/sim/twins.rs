//! A copy of an office's folder that starts while the office runs.

use crate::support::*;
use splitmesh_lab::workload::{Action, Jam, Node};

#[test]
fn a_copy_stands_down_both_say_why_and_no_mail_suffers() {
    for copied in [SENDER, RECIPIENT] {
        let mut sim = network(2);
        act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
        introduce(&mut sim);
        keep_one_share_short(&mut sim);
        send_many(&mut sim, 3, 4_000);
        sim.run_for(ms(100));
        sim.start_twin(copied);
        sim.set_filter(None);
        for second in 0..120 {
            if second == 90 {
                sim.stop_twin(copied);
            }
            for (from, to) in [(SENDER, RECIPIENT), (RECIPIENT, SENDER)] {
                let row = sim.send(from, to, 4_000);
                assert_read_within(&mut sim, row, seconds(2));
            }
            sim.run_for(seconds(1));
        }
        assert_all_delivered(&mut sim, minutes(1));
        assert!(count_of(&sim, "standing_down") == 1 && count_of(&sim, "twin_started") >= 1, "{:?}", sim.counts());
        assert_eq!(count_of(&sim, "taking_over"), 0);
    }
}

#[test]
fn a_copy_takes_over_when_the_office_falls_silent() {
    let mut sim = network(2);
    sim.start_twin(SENDER);
    sim.run_for(minutes(1));
    sim.cut_power(Node::Office(SENDER));
    assert!(sim.run_until(minutes(3), |sim| count_of(sim, "taking_over") == 1));
}

#[test]
fn the_dead_links_that_a_power_cut_leaves_make_no_twin() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.cut_power(Node::Office(SENDER));
    act(&mut sim, [Action::Start(office(SENDER))]);
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    assert_read_within(&mut sim, row, seconds(5));
    assert_eq!(count_of(&sim, "standing_down"), 0);
}

#[test]
fn a_copy_never_serves_while_the_office_is_only_slow() {
    for (copied, relays) in [(SENDER, 72), (RECIPIENT, 72), (SENDER, 240), (RECIPIENT, 240)] {
        let mut sim = up(&splitmesh_lab::sim::uniform_workload(12, relays, 2));
        introduce(&mut sim);
        sim.run_for(minutes(2));
        // The office is not told, so it fills the link with many seconds of queue.
        sim.set_rates(Node::Office(copied), 0.4, 0.4);
        send_many(&mut sim, 4, 1_000_000);
        sim.run_for(seconds(3));
        sim.start_twin(copied);
        assert_all_delivered(&mut sim, minutes(30));
        assert!(count_of(&sim, "standing_down") == 1 && count_of(&sim, "taking_over") == 0, "{:?}", sim.counts());
    }
}
