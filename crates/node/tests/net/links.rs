//! The link loop over real sockets and TLS, with a machine that only records.

use splitmesh_node::net::{Carrier, Clock, LinkThreads, Links, ProbeError, Proxy, Tcp, probe};
use splitmesh_protocol::{LinkAction, LinkId, MAX_FRAME, Machine, Notice, Time};
use splitmesh_roster::{Identity, PublicKey};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(60);
const OUT: LinkId = LinkId(1000);
const FIRST_IN: LinkId = LinkId(1);

#[derive(Default)]
struct Recorder {
    accepted: u64,
    refusing: bool,
    keys: BTreeMap<LinkId, PublicKey>,
    frames: Vec<(LinkId, Vec<u8>)>,
    closed: BTreeSet<LinkId>,
    pressured: bool,
    is_backed_up: bool,
    actions: VecDeque<LinkAction>,
}

impl Machine for Recorder {
    fn on_incoming(&mut self, _: Time) -> Option<LinkId> {
        self.accepted += 1;
        (!self.refusing).then_some(LinkId(self.accepted))
    }
    fn on_connected(&mut self, _: Time, link: LinkId, key: PublicKey) {
        assert_eq!(self.keys.insert(link, key), None);
    }
    fn on_frame(&mut self, _: Time, link: LinkId, frame: &[u8]) {
        assert!(self.keys.contains_key(&link));
        self.frames.push((link, frame.to_vec()));
    }
    fn on_closed(&mut self, _: Time, link: LinkId) {
        assert!(self.closed.insert(link));
    }
    fn on_pressure(&mut self, _: Time, _: LinkId, blocked: bool) {
        assert_ne!(std::mem::replace(&mut self.pressured, blocked), blocked);
    }
    fn advance(&mut self, now: Time) -> Time {
        now
    }
    fn poll_link(&mut self) -> Option<LinkAction> {
        self.actions.pop_front()
    }
    fn is_backed_up(&self) -> bool {
        self.is_backed_up
    }
    fn poll_notice(&mut self) -> Option<Notice> {
        None
    }
}

struct Node {
    key: PublicKey,
    address: SocketAddr,
    links: Links<Tcp>,
    machine: Recorder,
}

impl Node {
    fn new(seed: u8) -> Self {
        let identity = Identity::from_seed([seed; 32]);
        let tcp = Tcp::new(Some(([127, 0, 0, 1], 0).into())).unwrap();
        let address = tcp.listening_on().unwrap();
        let links = Links::new(&identity, tcp, Clock::starting_at(Time::ZERO)).unwrap();
        Self { key: identity.public(), address, links, machine: Recorder::default() }
    }

    fn dial(&mut self, address: impl ToString) {
        self.machine.actions.push_back(LinkAction::Dial { link: OUT, addresses: vec![address.to_string()] });
    }

    fn send(&mut self, frame: Vec<u8>) {
        self.machine.actions.push_back(LinkAction::Send { link: OUT, frame });
    }

    fn turn(&mut self) {
        let due = self.links.now() + Duration::from_millis(1);
        self.links.exchange(&mut self.machine, due).unwrap();
    }
}

fn run_until<const N: usize>(mut nodes: [&mut Node; N], done: impl Fn([&Recorder; N]) -> bool) {
    let started = Instant::now();
    while !done(nodes.each_ref().map(|node| &node.machine)) {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        nodes.iter_mut().for_each(|node| node.turn());
    }
}

fn linked_pair() -> (Node, Node) {
    let (mut client, mut server) = (Node::new(1), Node::new(2));
    client.dial(server.address);
    run_until([&mut client, &mut server], |[client, server]| !client.keys.is_empty() && !server.keys.is_empty());
    (client, server)
}

#[test]
fn both_ends_prove_their_keys_and_frames_of_any_size_arrive_in_order() {
    let (mut client, mut server) = linked_pair();
    assert_eq!((client.machine.keys[&OUT], server.machine.keys[&FIRST_IN]), (server.key, client.key));

    let sizes = [0, 1, 400, 16_381, 16_382, 16_383, MAX_FRAME, 2, MAX_FRAME].repeat(20);
    let frames: Vec<Vec<u8>> =
        (0..).zip(sizes).map(|(n, len)| (n..n + len).map(|i| (i % 251) as u8).collect()).collect();
    frames.iter().for_each(|frame| client.send(frame.clone()));
    run_until([&mut client, &mut server], |[_, server]| server.frames.len() == frames.len());
    assert!(server.machine.frames.iter().map(|(_, frame)| frame).eq(&frames));
}

#[test]
fn the_frames_of_one_turn_share_one_record() {
    let (mut client, _server) = linked_pair();
    let before = client.links.stats().bytes_written;
    (0..10).for_each(|_| client.send(vec![0; 100]));
    client.turn();
    assert_eq!(client.links.stats().bytes_written - before, 10 * (2 + 100) + 22);
}

#[test]
fn frames_queued_before_the_handshake_follow_it_and_names_are_resolved() {
    let (mut client, mut server) = (Node::new(1), Node::new(2));
    client.dial(server.address);
    client.send(b"early".to_vec());
    let mut by_name = Node::new(3);
    by_name.dial(format!("localhost:{}", server.address.port()));
    by_name.send(b"early".to_vec());
    run_until([&mut client, &mut by_name, &mut server], |[_, _, server]| server.frames.len() == 2);
    assert!(server.machine.frames.iter().all(|(_, frame)| frame == b"early"));
}

#[test]
fn a_peer_that_never_reads_causes_pressure_and_holds_up_nobody() {
    let (mut client, mut server) = linked_pair();
    let mut sent = 0;
    while !client.machine.pressured {
        client.send(vec![7; 10_000]);
        client.turn();
        sent += 1;
        assert!(sent < 300, "the kernel's queue is not bounded");
    }
    let mut other = Node::new(3);
    other.dial(client.address);
    other.send(b"hello".to_vec());
    run_until([&mut client, &mut other], |[client, _]| client.frames.len() == 1);
    assert!(client.machine.pressured);

    run_until([&mut client, &mut server], |[client, server]| !client.pressured && server.frames.len() == sent);
}

#[test]
fn a_flood_takes_turns_with_other_links() {
    let (mut flood, mut server) = linked_pair();
    let mut quiet = Node::new(3);
    quiet.dial(server.address);
    run_until([&mut quiet, &mut server], |[_, server]| server.keys.len() == 2);

    (0..2000).for_each(|_| flood.send(vec![0; 1000]));
    flood.turn();
    quiet.send(vec![1]);
    quiet.turn();
    run_until([&mut server, &mut flood], |[server, _]| server.frames.len() == 2001);
    let place = server.machine.frames.iter().position(|(_, frame)| frame == &[1]).unwrap();
    assert!(place <= 66, "{place} frames of the flood came first, which is more than one read");
}

#[test]
fn closing_flushes_first_and_only_the_peer_is_told() {
    let (mut client, mut server) = linked_pair();
    client.send(b"goodbye".to_vec());
    client.machine.actions.push_back(LinkAction::Close { link: OUT });
    run_until([&mut client, &mut server], |[_, server]| server.closed.contains(&FIRST_IN));
    assert_eq!(server.machine.frames, [(FIRST_IN, b"goodbye".to_vec())]);
    assert!(client.machine.closed.is_empty());
    assert_eq!((client.links.stats().sockets, server.links.stats().sockets), (0, 0));
}

#[test]
fn a_dial_that_is_refused_or_malformed_is_reported() {
    let mut refusing = Node::new(2);
    refusing.machine.refusing = true;
    for address in [refusing.address.to_string(), "no port".into()] {
        let mut client = Node::new(1);
        client.dial(address);
        run_until([&mut client, &mut refusing], |[client, _]| client.closed.contains(&OUT));
        assert!(client.machine.keys.is_empty());
    }
}

#[test]
fn a_second_address_is_used_when_the_first_is_dead() {
    let dead = splitmesh_ports::free_address();
    let (mut client, mut server) = (Node::new(1), Node::new(2));
    let addresses = vec![dead, server.address.to_string()];
    client.machine.actions.push_back(LinkAction::Dial { link: OUT, addresses });
    client.send(b"early".to_vec());
    run_until([&mut client, &mut server], |[_, server]| !server.frames.is_empty());
    assert!(client.machine.closed.is_empty());
}

#[test]
fn what_is_not_tls_is_closed_and_counted() {
    let mut server = Node::new(2);
    let mut stranger = TcpStream::connect(server.address).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    run_until([&mut server], |[server]| server.closed.contains(&FIRST_IN));
    assert!(server.machine.keys.is_empty());
    assert_eq!(server.links.stats().tls_errors, 1);
}

#[test]
fn a_probe_tells_a_node_from_a_port_that_says_nothing() {
    let (identity, mut server) = (Identity::from_seed([1; 32]), Node::new(2));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let unanswered =
        probe(&identity, &silent.local_addr().unwrap().to_string(), &Proxy::default(), Duration::from_millis(200));
    assert!(matches!(unanswered, Err(ProbeError::Silent(_))), "{unanswered:?}");

    let address = server.address.to_string();
    let probing = std::thread::spawn(move || probe(&identity, &address, &Proxy::default(), PATIENCE));
    run_until([&mut server], |_| probing.is_finished());
    assert_eq!(probing.join().unwrap().unwrap(), server.key);
}

#[test]
fn another_thread_can_stop_a_sleeping_loop() {
    let mut node = Node::new(1);
    let waker = node.links.waker();
    std::thread::spawn(move || waker.stop());
    node.links.exchange(&mut node.machine, Time::MAX).unwrap();
    assert!(node.links.is_stopped());
}

/// An office on three threads of links, with one link to each server.
struct Hub {
    links: LinkThreads<Tcp>,
    machine: Recorder,
}

impl Hub {
    fn linked_to(servers: &mut [Node]) -> Self {
        let (identity, clock) = (Identity::from_seed([9; 32]), Clock::starting_at(Time::ZERO));
        let links = LinkThreads::start(
            &identity,
            Tcp::new(None).unwrap(),
            clock,
            3,
            Duration::ZERO,
            &Proxy::default(),
            &Default::default(),
        )
        .unwrap();
        let mut hub = Self { links, machine: Recorder::default() };
        let dial = |(link, server): (u64, &Node)| LinkAction::Dial {
            link: LinkId(link),
            addresses: vec![server.address.to_string()],
        };
        hub.machine.actions.extend((0..).zip(&*servers).map(dial));
        hub.run_until(servers, |hub, servers| {
            hub.keys.len() == servers.len() && servers.iter().all(|server| !server.machine.keys.is_empty())
        });
        hub
    }

    fn run_until(&mut self, servers: &mut [Node], done: impl Fn(&Recorder, &[Node]) -> bool) {
        let started = Instant::now();
        while !done(&self.machine, servers) {
            assert!(started.elapsed() < PATIENCE, "it never happened");
            self.links.exchange(&mut self.machine, self.links.now()).unwrap();
            servers.iter_mut().for_each(Node::turn);
        }
    }
}

#[test]
fn a_machine_that_is_backed_up_is_fed_only_now_and_then() {
    let mut servers = [Node::new(1)];
    let mut hub = Hub::linked_to(&mut servers);
    hub.machine.is_backed_up = true;
    let started = Instant::now();
    for count in 1..=3 {
        servers[0].machine.actions.push_back(LinkAction::Send { link: FIRST_IN, frame: vec![1] });
        hub.run_until(&mut servers, |hub, _| hub.frames.len() == count);
    }
    assert!(started.elapsed() >= Duration::from_millis(500), "{:?}", started.elapsed());
}

#[test]
fn links_on_several_threads_keep_their_own_frames_in_order() {
    let mut servers = [1, 2, 3, 4, 5].map(Node::new);
    let mut hub = Hub::linked_to(&mut servers);
    let frames_for = |link: u8| (0..=255).map(move |n| [link, n].repeat(usize::from(n % 16)));
    for (link, server) in (0..).zip(&mut servers) {
        assert_eq!(hub.machine.keys[&LinkId(link.into())], server.key);
        hub.machine.actions.extend(frames_for(link).map(|frame| LinkAction::Send { link: LinkId(link.into()), frame }));
        server.machine.actions.extend(frames_for(link).map(|frame| LinkAction::Send { link: FIRST_IN, frame }));
    }
    hub.run_until(&mut servers, |hub, servers| {
        hub.frames.len() == 5 * 256 && servers.iter().all(|server| server.machine.frames.len() == 256)
    });
    for (link, server) in (0..).zip(&servers) {
        let received = hub.machine.frames.iter().filter(|(by, _)| by.0 == u64::from(link));
        assert!(received.map(|(_, frame)| frame.clone()).eq(frames_for(link)));
        assert!(server.machine.frames.iter().map(|(_, frame)| frame.clone()).eq(frames_for(link)));
    }

    servers[3].machine.actions.push_back(LinkAction::Close { link: FIRST_IN });
    hub.run_until(&mut servers, |hub, _| hub.closed.contains(&LinkId(3)));
    hub.links.stop().unwrap();
    run_until(servers[..3].as_mut_array::<3>().unwrap().each_mut(), |all| all.iter().all(|it| !it.closed.is_empty()));
}

#[test]
fn a_machine_that_is_behind_pushes_back_loses_nothing_and_can_be_stopped() {
    const FLOOD: usize = 1000;
    let mut servers = [Node::new(1)];
    let mut hub = Hub::linked_to(&mut servers);
    let flood = |server: &mut Node| {
        server.machine.actions.extend((0..FLOOD).map(|_| LinkAction::Send { link: FIRST_IN, frame: vec![7; 60_000] }));
        (0..300).for_each(|_| server.turn());
    };
    flood(&mut servers[0]);
    hub.links.exchange(&mut hub.machine, Time::ZERO).unwrap();
    assert!(hub.machine.frames.len() < 30, "{} frames were read ahead", hub.machine.frames.len());
    hub.run_until(&mut servers, |hub, _| hub.frames.len() == FLOOD);

    flood(&mut servers[0]);
    hub.links.stop().unwrap();
}

#[test]
fn frames_keep_their_order_while_the_machine_borrows_the_links_and_gives_them_back() {
    const FRAMES: usize = 600;
    let mut servers = [1, 2, 3, 4].map(Node::new);
    let mut hub = Hub::linked_to(&mut servers);
    let frame = |nth: usize| nth.to_le_bytes().repeat(1 + nth * 37 % 1000);
    let started = Instant::now();
    for turn in 0.. {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        for (link, server) in (0..).zip(&mut servers) {
            if turn < FRAMES {
                hub.machine.actions.push_back(LinkAction::Send { link: LinkId(link), frame: frame(turn) });
                server.machine.actions.push_back(LinkAction::Send { link: FIRST_IN, frame: frame(turn) });
            }
            server.turn();
        }
        // The last frames pass with no thread's help.
        hub.links.exchange_borrowing(&mut hub.machine, Time::ZERO, turn % 11 < 7 || turn > FRAMES - 50).unwrap();
        if hub.machine.frames.len() == 4 * FRAMES && servers.iter().all(|it| it.machine.frames.len() == FRAMES) {
            break;
        }
    }
    for (link, server) in (0..).zip(&servers) {
        let received = hub.machine.frames.iter().filter(|(by, _)| by.0 == link);
        assert!(received.map(|(_, frame)| frame.clone()).eq((0..FRAMES).map(frame)));
        assert!(server.machine.frames.iter().map(|(_, frame)| frame.clone()).eq((0..FRAMES).map(frame)));
    }
    hub.links.stop().unwrap();
    run_until(servers.each_mut(), |all| all.iter().all(|it| !it.closed.is_empty()));
}
