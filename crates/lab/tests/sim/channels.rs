//! Channels and priorities.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Sim, uniform_workload};
use splitmesh_lab::workload::Action;
use splitmesh_lab::workload::Priority;
use splitmesh_protocol::Stream;
use splitmesh_sharing::Envelope;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

fn send_with(sim: &mut Sim, priority: Priority, bytes: usize) -> usize {
    sim.send_as(SENDER, RECIPIENT, bytes, Mail { priority, ..Mail::default() })
}

fn on_links_of(mbit_s: f64) -> Sim {
    let mut workload = uniform_workload(12, 240, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (mbit_s, mbit_s));
    up(&workload)
}

#[test]
fn an_urgent_note_passes_fifty_large_files_also_after_a_restart() {
    for (mbit_s, limit, restarts) in
        [(8.0, ms(500), false), (8.0, ms(500), true), (0.256, seconds(4), false), (0.256, seconds(4), true)]
    {
        println!("{mbit_s} Mbit/s, restarts: {restarts}");
        let mut sim = on_links_of(mbit_s);
        send_many(&mut sim, 50, 2_000_000);
        sim.run_for(seconds(5));
        if restarts {
            restart(&mut sim, SENDER);
            assert!(sim.run_until(minutes(2), |sim| sim.status(SENDER).unwrap().links_settled));
        }
        for _ in 0..5 {
            sim.run_for(ms(3_700));
            let row = send_with(&mut sim, Priority::Urgent, 4_000);
            assert_read_within(&mut sim, row, limit);
        }
        assert!(sim.readings().len() < 25);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_note_on_another_channel_does_not_wait_for_large_files() {
    let mut sim = on_links_of(8.0);
    send_many(&mut sim, 10, 2_000_000);
    sim.run_for(seconds(1));
    let row = sim.send_as(SENDER, RECIPIENT, 4_000, Mail { channel: Some(0), ..Mail::default() });
    assert_read_within(&mut sim, row, seconds(4));
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn urgent_mail_that_fills_the_link_does_not_starve_bulk_mail() {
    let mut sim = on_links_of(8.0);
    let urgent: Vec<usize> = (0..200).map(|_| send_with(&mut sim, Priority::Urgent, 200_000)).collect();
    let bulk = send_with(&mut sim, Priority::Bulk, 100_000);
    assert_all_delivered(&mut sim, minutes(3));
    assert!(sim.wait_of(bulk) < sim.wait_of(urgent[100]), "{:?}", sim.wait_of(bulk));
}

/// Whoever steals either office's key can open the control frames that a relay has recorded.
#[test]
fn an_offer_names_no_channel_and_a_new_store_numbers_them_afresh() {
    let mut sim = network(2);
    let streams = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = streams.clone();
    filter_control(&mut sim, SENDER, RECIPIENT, move |control| {
        seen.lock().unwrap().extend(control.offer.into_iter().flat_map(|offer| offer.queues).map(|queue| queue.stream));
        true
    });
    for action in [Action::Kill(office(SENDER)), Action::Wipe { office: SENDER }, Action::Kill(office(SENDER))] {
        sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(0), ..Mail::default() });
        assert!(sim.settle(minutes(1)));
        act(&mut sim, [action, Action::Start(office(SENDER))]);
    }
    let guess = Stream::by_name(&Envelope { channel: Some("channel-0".into()), ..Envelope::default() });
    let streams = streams.lock().unwrap();
    assert!(!streams.contains(&guess) && streams.len() == 2, "{streams:x?}");
}
