//! One peer misbehaves, and must cost the others neither memory nor time (R9).

use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node};
use splitmesh_protocol::RunId;
use splitmesh_protocol::wire::{Body, Frame, Offer, PART_LEN, RunOffer, Seqs, ShareHeader, Stamp, Tail, Talk, tag_key};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Shape, TagKey};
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

/// Holds `SENDER`'s key, and the last talk that it sent, so its frames pass every check of who and when.
struct Thief {
    key: TagKey,
    talk: Box<Talk>,
    frames: usize,
}

impl Thief {
    fn steal(sim: &mut Sim) -> Self {
        let overheard = Arc::new(Mutex::new(None));
        let ear = overheard.clone();
        sim.set_filter(Some(Box::new(move |at, frame| {
            if let (Node::Office(RECIPIENT), Frame::Deliver { body, .. }) = (at, frame)
                && let Ok(Body::Talk(talk)) = Body::parse(body)
            {
                *ear.lock().unwrap() = Some(talk);
            }
            true
        })));
        introduce(sim);
        sim.set_filter(None);
        let (network, [from, to]) = (sim.founded(), [SENDER, RECIPIENT].map(|office| OfficeId(office as u32)));
        let secret = network.offices[SENDER].agree(network.roster.office(to).unwrap()).unwrap();
        Self {
            key: tag_key(&secret, network.roster.network(), from, to),
            talk: overheard.lock().unwrap().take().unwrap(),
            frames: 0,
        }
    }

    fn say(&mut self, sim: &mut Sim, body: &Body) {
        let frame = Frame::Forward { to: OfficeId(RECIPIENT as u32), via: None, body: &body.seal(&self.key) }.encode();
        self.frames += 1;
        sim.speak_as(SENDER, self.frames, &frame);
    }

    fn share(&mut self, sim: &mut Sim, seq: u64, shape: Shape, index: u16) {
        let run = self.talk.stamp.run;
        let data = vec![0; PART_LEN.min(shape.share_len as usize)];
        self.say(sim, &Body::Share(ShareHeader { run, seq, sharing: run, shape, index, part: 0 }, &data));
    }

    /// Claims `runs` new runs of endless messages before its true one, and asks for every byte there is.
    fn offer(&mut self, sim: &mut Sim, runs: std::ops::Range<u64>) {
        let mut wanted = Seqs::default();
        wanted.insert(1..u64::MAX - 1);
        let claim = |run| {
            let (wanted, end) = (wanted.clone(), u64::MAX - 1);
            RunOffer { run, floor: 0, from: 0, wanted, end, tail: Tail::Open, doubt_below: end, delivered_below: end }
        };
        let runs = runs.map(RunId).chain([self.talk.stamp.run]).map(claim).collect();
        let offer = Offer { runs, least_grant: u64::MAX, full_grant: u64::MAX, ..Offer::default() };
        self.talk.stamp = Stamp { count: self.talk.stamp.count + 1, ..self.talk.stamp };
        self.say(sim, &Body::Talk(Box::new(Talk { offer: Some(offer), ask: 1, ..*self.talk.clone() })));
    }
}

#[test]
fn a_thief_who_leaves_50000_messages_one_share_short_gets_bounded_memory_and_slows_nobody() {
    let mut sim = fast_network(3);
    let (usual, mut thief) = (usual_wait(&mut sim, BYSTANDER, RECIPIENT), Thief::steal(&mut sim));
    let (shape, mut seqs, mut most) = (Shape::new(4, 1, 2, 4_096).unwrap(), 1.., 0);
    let growth = heap_growth(|| {
        let flood = |sim: &mut Sim| {
            for seq in seqs.by_ref().take(5_000) {
                (0..2).for_each(|index| thief.share(sim, seq, shape, index));
            }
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
    let (usual, mut thief) = (usual_wait(&mut sim, BYSTANDER, RECIPIENT), Thief::steal(&mut sim));
    let largest = Shape::new(60, 40, 1, 8 << 20).unwrap();
    let shapes = [
        largest,
        Shape::new(2_048, 2_000, 1, 8 << 20).unwrap_or(largest),
        Shape { share_len: u32::MAX, ..largest },
        Shape { n: 0, k: 0, ..largest },
    ];
    let mut round = 0;
    let growth = heap_growth(|| {
        let lie = |sim: &mut Sim| {
            round += 1;
            thief.offer(sim, if round % 2 == 0 { round * 1_000..round * 1_000 + 199 } else { 0..0 });
            for (seq, shape) in (1..200).chain([u64::MAX - 2, u64::MAX]).zip(shapes.into_iter().cycle()) {
                thief.share(sim, seq, shape, round as u16);
            }
            sim.run_for(ms(200));
        };
        assert_not_slowed(longest_wait(&mut sim, BYSTANDER, RECIPIENT, lie), usual);
    });
    assert!(growth < OFFICE_MEMORY, "{growth} bytes");
    assert!(sim.breaches().is_empty());
}

#[test]
fn an_office_that_never_reads_or_sends_a_byte_a_second_fills_no_relay_and_slows_nobody() {
    let faults: [fn(&mut Sim); 2] =
        [|sim| sim.stop_reading(Node::Office(RECIPIENT), true), |sim| sim.set_uplink(Node::Office(RECIPIENT), 8e-6)];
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
