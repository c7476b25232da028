//! Plays any bytes as what a real relay's links do: those of offices, of other relays and of strangers.

use super::draw::Draw;
use super::office_script::UPDATES;
use super::world::{FRIEND, VICTIM};
use super::{SMALL_NETWORK, heap_of, until_idle};
use arbitrary::Unstructured;
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{LinkAction, LinkId, MAX_FRAME, Machine, Relay, RelayStats, Time};
use splitmesh_roster::founding::Founded;
use splitmesh_roster::{Member, PublicKey};
use std::collections::BTreeMap;

const MOVES: usize = 200;
/// See "Limits" in docs/internals/protocol.md.
const ALL_QUEUES: usize = 24 << 20;
const UNBUDGETED: usize = 1 << 20;

/// A relay and the far ends of its links.
pub struct Bench {
    pub relay: Relay,
    pub now: Time,
    /// With its key, once it has proved one.
    links: BTreeMap<LinkId, Option<PublicKey>>,
}

impl Bench {
    pub fn new(network: &Founded) -> Self {
        let relay = Relay::new(&network.relays[0], network.roster.clone(), 1, Time::ZERO).unwrap();
        Self { relay, now: Time::ZERO, links: BTreeMap::new() }
    }

    pub fn connect(&mut self, key: PublicKey) -> LinkId {
        let link = self.relay.on_incoming(self.now).unwrap();
        self.prove(link, key);
        link
    }

    fn prove(&mut self, link: LinkId, key: PublicKey) {
        self.links.insert(link, Some(key));
        self.relay.on_connected(self.now, link, key);
    }

    /// Returns the frames that it sent.
    pub fn turn(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        until_idle(self.now, || self.relay.advance(self.now));
        while self.relay.poll_notice().is_some() {}
        let mut sent = Vec::new();
        while let Some(action) = self.relay.poll_link() {
            match action {
                LinkAction::Dial { link, .. } => assert!(self.links.insert(link, None).is_none()),
                LinkAction::ResendOften { .. } => {}
                LinkAction::Close { link } => assert!(self.links.remove(&link).is_some()),
                LinkAction::Send { link, frame } => {
                    self.check(link, &frame);
                    sent.push((link, frame));
                }
            }
        }
        sent
    }

    /// Bodies go only to members, and only in the kind of frame that is meant for each.
    fn check(&self, link: LinkId, frame: &[u8]) {
        assert!(frame.len() <= MAX_FRAME);
        let member = self.relay.roster().member(&self.links[&link].expect("it has proved a key"));
        match Frame::parse(frame).unwrap() {
            Frame::Deliver { .. } => assert!(matches!(member, Some(Member::Office(_)))),
            Frame::Pass { .. } => assert!(matches!(member, Some(Member::Relay(_)))),
            Frame::Forward { .. } => panic!("a relay sent an office's frame"),
            _ => {}
        }
    }

    fn make_move(&mut self, draw: &mut Draw, keys: &[PublicKey]) {
        let links: Vec<(LinkId, Option<PublicKey>)> = self.links.iter().map(|(link, key)| (*link, *key)).collect();
        match (draw.below(16), (!links.is_empty()).then(|| draw.pick(&links))) {
            (0..3, _) | (_, None) => _ = self.connect(draw.pick(keys)),
            (3, _) => self.now += draw.pause() / 4,
            (4, Some((link, _))) => {
                self.links.remove(&link);
                self.relay.on_closed(self.now, link);
            }
            (_, Some((link, None))) => self.prove(link, draw.pick(keys)),
            (5..8, Some((link, _))) => self.relay.on_pressure(self.now, link, draw.below(4) > 0),
            (_, Some((link, _))) => {
                let body = vec![7; draw.pick(&[0, 300, 60_000, MAX_FRAME - 4])];
                let mut frame = draw.frame(&body, &UPDATES);
                frame.truncate(MAX_FRAME);
                (0..draw.pick(&[1, 1, 1, 150])).for_each(|_| self.relay.on_frame(self.now, link, &frame));
            }
        }
    }
}

pub fn play(script: &[u8]) -> RelayStats {
    let network = &*SMALL_NETWORK;
    let members = network.offices.iter().chain(network.relays.iter().take(5)).map(|identity| identity.public());
    let keys: Vec<PublicKey> = members.chain([PublicKey([9; 32])]).collect();
    let (mut bench, mut draw) = (Bench::new(network), Draw(Unstructured::new(script)));
    for _ in 0..MOVES {
        if draw.0.is_empty() {
            break;
        }
        bench.make_move(&mut draw, &keys);
        bench.turn();
        assert!(bench.relay.stats().queued_bytes <= ALL_QUEUES);
    }

    // Whatever came before, it still forwards at once between two offices that connect now.
    let (sender, recipient) = (bench.connect(keys[0]), bench.connect(keys[1]));
    let hello =
        Frame::Hello { incarnation: 1, serves: true, nonce: None, assignment: None, start: None, may_wait_ms: None };
    bench.relay.on_frame(bench.now, recipient, &hello.encode());
    bench.relay.on_frame(bench.now, sender, &Frame::Forward { to: FRIEND, via: None, body: b"share" }.encode());
    assert!(bench.turn().contains(&(recipient, Frame::Deliver { from: VICTIM, via: None, body: b"share" }.encode())));

    let stats = bench.relay.stats();
    let heap = heap_of(bench.relay);
    assert!(heap <= stats.queued_bytes + UNBUDGETED, "it holds {heap} bytes and reports {}", stats.queued_bytes);
    stats
}
