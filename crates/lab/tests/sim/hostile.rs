//! One peer misbehaves, and must cost the others neither memory nor time.

use crate::support::*;
use splitmesh_lab::sim::{Sim, Thief, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target};
use splitmesh_protocol::wire::{Control, Demand, Offer, QueueOffer, TransferId, Want};
use splitmesh_protocol::{Incarnation, Ranges, Stream};
use splitmesh_sharing::Shape;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const BYSTANDER: usize = 2;
const OFFICE_MEMORY: usize = 40 << 20;

/// The longest wait of ten messages, sent a second apart. `meanwhile` runs before each.
fn longest_wait(sim: &mut Sim, from: usize, to: usize, mut meanwhile: impl FnMut(&mut Sim)) -> Duration {
    let wait = |_| {
        meanwhile(sim);
        let (row, sent) = (sim.send(from, to, 30_000), sim.now());
        sim.run_for(seconds(1));
        sim.readings().find(|(read, _)| *read == row).map_or(Duration::MAX, |(_, at)| at - sent)
    };
    (0..10).map(wait).max().unwrap()
}

/// The wait of a pair that is past its first contact, with nobody misbehaving.
fn usual_wait(sim: &mut Sim, from: usize, to: usize) -> Duration {
    sim.send(from, to, 10);
    assert!(sim.settle(minutes(1)));
    longest_wait(sim, from, to, |_| {})
}

#[track_caller]
fn assert_not_slowed(wait: Duration, usual: Duration) {
    assert!(wait <= usual + usual / 10, "{wait:?} against {usual:?}");
}

/// Offices on fast links, so that only the protocol can make one peer wait for another.
fn fast_network(offices: usize) -> Sim {
    let mut workload = uniform_workload(12, 72, offices);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (10_000.0, 10_000.0));
    let mut sim = Sim::new(&workload, splitmesh_lab::sim::Options::new(1)).unwrap();
    (0..offices).for_each(|office| sim.configure(office, |config| config.memory_bytes = OFFICE_MEMORY));
    sim.bring_up();
    sim
}

fn memory(sim: &Sim, office: usize) -> usize {
    sim.status(office).unwrap().memory_bytes
}

/// How much more the heap holds after `work`. The whole simulation runs on this thread, so nothing escapes the count.
fn heap_growth(work: impl FnOnce()) -> usize {
    allocation_counter::measure(work).bytes_current.max(0) as usize
}

#[test]
fn an_honest_sender_with_50000_messages_one_share_short_slows_nobody() {
    let mut sim = fast_network(3);
    let usual = usual_wait(&mut sim, BYSTANDER, RECIPIENT);
    keep_one_share_short(&mut sim);
    send_many(&mut sim, 50_000, 100);
    sim.run_for(seconds(10));
    let bounded = |sim: &mut Sim| assert!(memory(sim, SENDER).max(memory(sim, RECIPIENT)) <= OFFICE_MEMORY);
    assert_not_slowed(longest_wait(&mut sim, BYSTANDER, RECIPIENT, bounded), usual);
    assert!(memory(&sim, RECIPIENT) > 0);
    assert_eq!(sim.unsettled(SENDER).count(), 50_000);
    assert_no_breach(&mut sim);
}

/// Also returns the last control frame that `SENDER` sent, so that the thief passes every check of who and when.
fn steal(sim: &mut Sim) -> (Thief, Control) {
    let overheard = Arc::new(Mutex::new(None));
    let last = overheard.clone();
    filter_control(sim, SENDER, RECIPIENT, move |control| {
        *last.lock().unwrap() = Some(control);
        true
    });
    introduce(sim);
    sim.set_filter(None);
    let control = overheard.lock().unwrap().take().unwrap();
    (Thief::new(sim, SENDER, RECIPIENT).unwrap(), control)
}

/// Claims `ended` incarnations of endless messages before the true one, and asks for every byte there is.
fn endless_offer(ended: std::ops::Range<u64>) -> Offer {
    let mut owed = Ranges::default();
    owed.insert(1..u64::MAX - 1);
    let (end, stream) = (u64::MAX - 1, Stream::DEFAULT);
    let (audit_from, doubt_below, delivered_below) = (Some(0), Some(end), Some(end));
    let claim = |ended| {
        let owed = owed.clone();
        QueueOffer {
            stream,
            ended,
            owed,
            end,
            is_cut: false,
            ask_from: 0,
            audit_from,
            doubt_below,
            delivered_below,
            after: None,
            reopen_below: Some(end),
            first_offset: None,
            checked_dates: None,
            rows_end: Some(end),
        }
    };
    let queues = ended.map(Incarnation).map(Some).chain([None]).map(claim).collect();
    let want = |id| Want { id: TransferId(id), priority: 0, sent: 0, end: Control::MAX_OFFSET, space: u32::MAX };
    let wants = (0..Control::MAX_TRANSFERS as u64).map(want).collect();
    Offer { queues, demand: Some(Demand { wants, kbit_s: Some(u32::MAX), share_len: u16::MAX }), ..Offer::default() }
}

#[test]
fn a_thief_who_leaves_50000_messages_one_share_short_gets_bounded_memory_and_slows_nobody() {
    let mut sim = fast_network(3);
    let (usual, (mut thief, _)) = (usual_wait(&mut sim, BYSTANDER, RECIPIENT), steal(&mut sim));
    let mut most = 0;
    let growth = heap_growth(|| {
        let flood = |sim: &mut Sim| {
            thief.leave_messages_incomplete(sim, 5_000 * 4_096);
            sim.run_for(ms(200));
            most = most.max(memory(sim, RECIPIENT));
        };
        assert_not_slowed(longest_wait(&mut sim, BYSTANDER, RECIPIENT, flood), usual);
    });
    assert!(most > 0, "the shares never got in");
    assert!(growth < OFFICE_MEMORY, "{growth} bytes");
    assert!(sim.breaches().is_empty());
}

#[test]
fn a_thief_who_lies_about_every_size_gets_bounded_memory_and_slows_nobody() {
    let mut sim = fast_network(3);
    let (usual, (mut thief, mut control)) = (usual_wait(&mut sim, BYSTANDER, RECIPIENT), steal(&mut sim));
    let largest = Shape::new(60, 40, 1, 8 << 20).unwrap();
    let shapes = [largest, Shape::new(2_048, 2_000, 1, 8 << 20).unwrap_or(largest)];
    let mut round = 0;
    let growth = heap_growth(|| {
        let lie = |sim: &mut Sim| {
            round += 1;
            control.serial.count += 1;
            let offer = endless_offer(if round % 2 == 0 { round * 1_000..round * 1_000 + 199 } else { 0..0 });
            thief.send_control(sim, &Control { offer: Some(offer), ask: 1, ..control.clone() });
            shapes.into_iter().cycle().take(200).for_each(|shape| thief.send_shares(sim, shape, 0..1));
            sim.run_for(ms(200));
        };
        assert_not_slowed(longest_wait(&mut sim, BYSTANDER, RECIPIENT, lie), usual);
    });
    assert!(growth < OFFICE_MEMORY, "{growth} bytes");
    assert!(sim.breaches().is_empty());
}

#[test]
fn a_thief_who_keeps_asking_for_wide_answers_hides_no_dead_operator() {
    let mut sim = network(3);
    let (mut thief, mut control) = steal(&mut sim);
    let mut converse = |sim: &mut Sim, time: Duration| {
        for _ in 0..time.as_millis() / 200 {
            control.serial.count += 1_000;
            thief.send_control(sim, &Control { ask: Control::MAX_LANES, ..control.clone() });
            sim.send(BYSTANDER, RECIPIENT, 100);
            sim.run_for(ms(200));
        }
        sim.status(RECIPIENT).unwrap().links_up
    };
    assert_eq!(converse(&mut sim, seconds(15)), 72);
    act(&mut sim, [0, 1].map(Target::Operator).map(Action::Cut));
    assert_eq!(converse(&mut sim, seconds(2)), 60);
}

#[test]
fn an_office_that_never_reads_or_sends_a_byte_a_second_fills_no_relay_and_slows_nobody() {
    let faults: [fn(&mut Sim); 2] = [
        |sim| sim.stop_reading(Node::Office(RECIPIENT), true),
        |sim| sim.set_rates(Node::Office(RECIPIENT), 8e-6, 10_000.0),
    ];
    for fault in faults {
        let mut sim = fast_network(3);
        introduce(&mut sim);
        let usual = usual_wait(&mut sim, SENDER, BYSTANDER);
        fault(&mut sim);
        sim.send(RECIPIENT, BYSTANDER, 100_000);
        let write_to_it = |sim: &mut Sim| {
            send_many(sim, 3, 2_000_000);
            sim.run_for(seconds(10));
            assert!(memory(sim, SENDER) <= OFFICE_MEMORY);
            assert!((0..72).all(|relay| sim.relay_stats(relay).unwrap().queued_bytes <= 24 << 20));
        };
        assert_not_slowed(longest_wait(&mut sim, SENDER, BYSTANDER, write_to_it), usual);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn six_relays_that_never_read_slow_nobody() {
    let mut sim = fast_network(2);
    let usual = usual_wait(&mut sim, SENDER, RECIPIENT);
    (0..6).for_each(|relay| sim.stop_reading(Node::Relay(relay), true));
    send_many(&mut sim, 10, 2_000_000);
    sim.run_for(seconds(5));
    assert_not_slowed(longest_wait(&mut sim, SENDER, RECIPIENT, |_| {}), usual);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn shares_that_six_jammers_hold_for_10_minutes_cost_their_recipient_nothing() {
    let waits_with = |jammers: usize| {
        let mut sim = fast_network(21);
        act(&mut sim, (0..jammers).map(|relay| Action::Jam { relay, jam: Jam::Hold { ms: 600_000 } }));
        for from in (1..=20).cycle().take(300) {
            sim.send(from, 0, 8_000);
            sim.run_for(seconds(3));
            assert!(memory(&sim, 0) < 1 << 20);
        }
        assert_all_delivered(&mut sim, minutes(1));
        let traffic = &sim.workload().traffic;
        let mut waits: Vec<_> =
            sim.readings().map(|(row, at)| at - Duration::from_secs_f64(traffic[row].at_ms / 1e3)).collect();
        waits.sort();
        waits[waits.len() * 99 / 100]
    };
    assert_not_slowed(waits_with(6), waits_with(0));
}
