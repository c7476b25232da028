//! These assert only that nothing is early, which holds however busy the machine is.

use super::*;
use crate::node::{Rig, Role};
use std::time::Instant;

const PATIENCE: Duration = Duration::from_secs(60);
const FAST: u64 = 1_000_000_000;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn spec(delay_ms: u32, up_bit_s: u64, down_bit_s: u64) -> Spec {
    let (place, region_delays_us) = (Place::default(), vec![delay_ms * 1000]);
    Spec {
        role: Role::Relay,
        shaping: true,
        is_bare: false,
        has_one_core: false,
        observe: 1,
        seed: 0,
        place,
        region_delays_us,
        up_bit_s,
        down_bit_s,
        shared_link: None,
        member_links: Default::default(),
    }
}

/// A node that writes what it is given and reads all that comes.
struct Node {
    shaper: Shaper,
    rig: Rig,
    address: SocketAddr,
    unsent: Vec<(SocketId, Vec<u8>)>,
    accepted: Vec<SocketId>,
    received: Vec<u8>,
    hung_up: usize,
}

impl Node {
    fn new(spec: Spec) -> Self {
        let rig = Rig::create(tempfile::tempdir().unwrap().path(), &spec).unwrap();
        let tcp = Tcp::new(Some(([127, 0, 0, 1], 0).into())).unwrap();
        let address = tcp.listening_on().unwrap();
        let shaper = Shaper::new(tcp, spec, rig.panel()).unwrap();
        Self { shaper, rig, address, unsent: Vec::new(), accepted: Vec::new(), received: Vec::new(), hung_up: 0 }
    }

    fn dial_and_send(&mut self, to: &Node, bytes: &[u8]) -> SocketId {
        let id = self.shaper.dial(to.address).unwrap();
        self.unsent.push((id, bytes.to_vec()));
        id
    }

    fn send(&mut self, id: SocketId, bytes: &[u8]) {
        let written = self.shaper.write(id, bytes).unwrap_or(0);
        self.unsent.retain(|(other, _)| *other != id);
        self.unsent.extend((written < bytes.len()).then(|| (id, bytes[written..].to_vec())));
    }

    fn turn(&mut self) {
        let (mut events, mut buffer) = (Vec::new(), [0; 4096]);
        self.shaper.wait(ms(1), &mut events).unwrap();
        for event in events {
            match event {
                Event::Accepted(id) => self.accepted.push(id),
                Event::HungUp(_) => self.hung_up += 1,
                Event::Writable(id) => {
                    if let Some((_, bytes)) = self.unsent.iter().find(|(other, _)| *other == id).cloned() {
                        self.send(id, &bytes);
                    }
                }
                Event::Readable(id) => {
                    while let Ok(len @ 1..) = self.shaper.read(id, &mut buffer) {
                        self.received.extend_from_slice(&buffer[..len]);
                    }
                }
            }
        }
    }
}

fn run_until(a: &mut Node, b: &mut Node, done: impl Fn(&Node, &Node) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        a.turn();
        b.turn();
    }
}

fn run_for(a: &mut Node, b: &mut Node, time: Duration) {
    let started = Instant::now();
    run_until(a, b, |_, _| started.elapsed() > time);
}

#[test]
fn bytes_take_the_regions_delay_and_both_access_delays_after_a_handshake() {
    for (between, machine) in [(3, 0), (30, 0), (30, 1)] {
        let with_access = |access_delay_us, machine| Spec {
            place: Place { access_delay_us, machine, ..Place::default() },
            ..spec(between, FAST, FAST)
        };
        let (mut a, mut b) = (Node::new(with_access(2000, 0)), Node::new(with_access(5000, machine)));
        let one_way = ms(u64::from(between) + 7);
        let started = Instant::now();
        a.dial_and_send(&b, b"ping");
        run_until(&mut a, &mut b, |_, b| b.received == b"ping");
        assert!(started.elapsed() >= 3 * one_way);

        let started = Instant::now();
        b.send(b.accepted[0], b"pong");
        run_until(&mut a, &mut b, |a, _| a.received == b"pong");
        assert!(started.elapsed() >= one_way);
    }
}

#[test]
fn all_connections_share_one_pipe_each_way() {
    for (up, down) in [(8_000_000, FAST), (FAST, 8_000_000)] {
        let (mut a, mut b) = (Node::new(spec(1, up, FAST)), Node::new(spec(1, FAST, down)));
        let started = Instant::now();
        for _ in 0..4 {
            a.dial_and_send(&b, &[0; 100_000]);
        }
        run_until(&mut a, &mut b, |_, b| b.received.len() == 400_000);
        let charged = a.rig.counters().up_bytes;
        assert!((4 * wire_bytes(100_000)..418_000).contains(&charged), "{charged}");
        assert_eq!(b.rig.counters().down_bytes, charged);
        assert!(started.elapsed() >= Duration::from_micros(charged));
    }
}

#[test]
fn a_full_downlink_pushes_back_and_loses_nothing() {
    let (mut a, mut b) = (Node::new(spec(25, FAST, FAST)), Node::new(spec(25, FAST, 2_000_000)));
    let bytes: Vec<u8> = (0..400_000).map(|i| (i % 251) as u8).collect();
    a.dial_and_send(&b, &bytes);
    run_until(&mut a, &mut b, |_, b| {
        assert!(b.shaper.held <= 200_000 + receive::PULL_SIZE + chunk::MAX_LEN);
        b.received.len() == bytes.len()
    });
    assert!(b.received == bytes);
    assert_eq!(b.shaper.held, 0);
}

#[test]
fn a_cut_is_silent_both_ways_until_it_heals() {
    for shaping in [true, false] {
        let spec = Spec { shaping, ..spec(1, FAST, FAST) };
        let (mut a, mut b) = (Node::new(spec.clone()), Node::new(spec));
        let (kept, closed) = (a.dial_and_send(&b, b"1"), a.dial_and_send(&b, b"1"));
        run_until(&mut a, &mut b, |_, b| b.received == b"11");

        a.rig.set_cut(true);
        a.turn();
        a.send(kept, b"2");
        a.shaper.close(closed);
        b.accepted.clone().into_iter().for_each(|id| b.send(id, b"3"));
        run_for(&mut a, &mut b, ms(100));
        assert_eq!((&a.received[..], &b.received[..], b.hung_up), (&b""[..], &b"11"[..], 0));

        a.rig.set_cut(false);
        run_until(&mut a, &mut b, |a, b| a.received == b"3" && b.received == b"112" && b.hung_up == 1);
        assert_eq!(a.shaper.held, 0);
    }
}

#[test]
fn a_blocked_operator_never_hears_the_office_even_without_shaping() {
    let placed = |place| Node::new(Spec { shaping: false, place, ..spec(0, FAST, FAST) });
    let mut office = placed(Place { blocked_operators: vec![4], ..Place::default() });
    let [mut blocked, mut open] = [4, 5].map(|operator| placed(Place { operator: Some(operator), ..Place::default() }));
    office.dial_and_send(&blocked, b"hello");
    office.dial_and_send(&open, b"hello");
    run_until(&mut office, &mut open, |_, open| open.received == b"hello");
    run_for(&mut office, &mut blocked, ms(100));
    assert_eq!((blocked.accepted.len(), blocked.rig.counters().down_bytes, office.hung_up), (0, 0, 0));
}

#[test]
fn a_block_silences_open_connections_both_ways_and_new_ones_pass_once_it_is_lifted() {
    let placed = |operator| Node::new(Spec { place: Place { operator, ..Place::default() }, ..spec(0, FAST, FAST) });
    let (mut office, mut relay) = (placed(None), placed(Some(4)));
    let open = office.dial_and_send(&relay, b"1");
    run_until(&mut office, &mut relay, |_, relay| relay.received == b"1");
    relay.send(relay.accepted[0], b"2");
    run_until(&mut office, &mut relay, |office, _| office.received == b"2");

    office.rig.set_blocked(1 << 4);
    office.send(open, b"3");
    relay.send(relay.accepted[0], b"4");
    run_for(&mut office, &mut relay, ms(100));
    office.rig.set_blocked(1 << 5);
    office.dial_and_send(&relay, b"5");
    run_until(&mut office, &mut relay, |_, relay| relay.received == b"15");
    assert_eq!((&office.received[..], office.hung_up), (&b"2"[..], 0));
}

#[test]
fn bytes_that_are_held_end_no_wait_and_the_waker_does() {
    for delay in [10, 30] {
        let (mut a, mut b) = (Node::new(spec(delay, FAST, FAST)), Node::new(spec(delay, FAST, FAST)));
        let id = a.dial_and_send(&b, b"1");
        run_until(&mut a, &mut b, |_, b| b.received == b"1");
        let (started, mut events) = (Instant::now(), Vec::new());
        a.send(id, b"2");
        b.shaper.wait(PATIENCE, &mut events).unwrap();
        assert_eq!(events, [Event::Readable(b.accepted[0])]);
        assert!(started.elapsed() >= ms(delay.into()));

        b.shaper.waker().wake();
        b.shaper.wait(PATIENCE, &mut events).unwrap();
        assert!(started.elapsed() < PATIENCE);
    }
}
