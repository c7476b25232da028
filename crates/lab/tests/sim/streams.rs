//! One office that sends another as much as it can.

use crate::support::*;
use splitmesh_lab::sim::uniform_workload;

/// With fast links and a short path, all that limits a stream is how soon receipts free the sender's memory.
#[test]
fn a_stream_does_not_wait_for_delayed_receipts() {
    let mut workload = uniform_workload(12, 120, 2);
    workload.delays_ms = vec![vec![0.1]];
    for office in &mut workload.offices {
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = (10_000.0, 10_000.0, 0.1);
    }
    let mut sim = up(&workload);
    sim.configure(SENDER, |config| config.memory_bytes = 24 << 20);
    restart(&mut sim, SENDER);
    introduce(&mut sim);

    let began = sim.now();
    let last = *send_many(&mut sim, 200, 150_000).last().unwrap();
    assert!(sim.run_until(seconds(10), |sim| sim.readings().len() > last));
    assert!(sim.now() - began < ms(300), "{:?}", sim.now() - began);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_burst_on_a_long_fast_path_does_not_wait_a_round_trip_for_credit() {
    let mut workload = uniform_workload(12, 240, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (100.0, 100.0));
    workload.offices[SENDER].delay_ms = 300.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    sim.run_for(seconds(30));
    let row = sim.send(SENDER, RECIPIENT, 2_000_000);
    // Its shares take 230 ms to leave, and a round trip is over 600.
    assert_read_within(&mut sim, row, ms(750));
}

#[test]
fn a_slow_recipient_of_a_bulletin_does_not_wait_for_all_the_fast_ones() {
    let mut workload = uniform_workload(12, 120, 22);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (100.0, 100.0));
    workload.offices[RECIPIENT].down_mbit_s = 8.0;
    let mut sim = up(&workload);
    (1..22).for_each(|to| _ = sim.send(SENDER, to, 10));
    assert!(sim.settle(minutes(1)));
    let row = sim.send(SENDER, RECIPIENT, 200_000);
    (2..22).for_each(|to| _ = sim.send(SENDER, to, 200_000));
    // Its own shares take 350 ms, and the others' fill the uplink for 560.
    assert_read_within(&mut sim, row, ms(560));
}
