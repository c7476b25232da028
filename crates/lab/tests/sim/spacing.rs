//! A busy office, whose links are written to at intervals.

use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::Node;
use splitmesh_protocol::wire::Frame;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

const OFFICES: usize = 12;

/// Also returns the last spacing that a relay was asked for.
fn far_offices(relays_hear: bool) -> (Sim, Arc<AtomicU8>) {
    let mut workload = uniform_workload(12, 240, OFFICES);
    workload.delays_ms = vec![vec![30.0]];
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (1000.0, 1000.0));
    let (mut sim, asked) = (up(&workload), Arc::new(AtomicU8::new(0)));
    let noted = asked.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let Frame::Space { millis } = frame else { return true };
        noted.store(*millis, Relaxed);
        relays_hear
    })));
    introduce(&mut sim);
    (sim, asked)
}

fn send_a_thousand_a_second(sim: &mut Sim, pairs: impl Iterator<Item = (usize, usize)>) {
    for (from, to) in pairs {
        sim.send(from, to, 4_000);
        sim.run_for(ms(1));
    }
}

#[test]
fn a_busy_office_gets_fewer_packets_until_it_is_calm_again() {
    let [spaced, unspaced] = [true, false].map(|relays_hear| {
        let (mut sim, asked) = far_offices(relays_hear);
        send_a_thousand_a_second(&mut sim, (RECIPIENT + 1..OFFICES).cycle().take(1_200).map(|from| (from, RECIPIENT)));
        assert_eq!(asked.load(Relaxed), 10);
        assert_all_delivered(&mut sim, seconds(10));
        sim.run_for(seconds(10));
        assert_eq!(asked.load(Relaxed), 0);
        sim.pipes(Node::Office(RECIPIENT)).1.bytes
    });
    assert!(spaced < unspaced / 10 * 9, "{spaced} bytes against {unspaced}");
}

#[test]
fn no_share_that_was_held_leaves_after_a_merger() {
    let (mut sim, asked) = far_offices(true);
    send_a_thousand_a_second(&mut sim, (RECIPIENT..OFFICES).cycle().take(700).map(|to| (SENDER, to)));
    assert_eq!(asked.load(Relaxed), 10);
    let merger = sim.merge_owners(0, 1).unwrap();
    assert!(sim.hand_over(Node::Office(SENDER), &merger));
    assert!(sim.settle(minutes(1)));
    assert!(sim.breaches().is_empty());
}
