//! A jammer is the first relay of a lane, and a tapped honest relay is the second.

use super::*;
use crate::tap::{Tap, is_observed};
use splitmesh_protocol::wire::{Body, ShareHeader};
use splitmesh_protocol::{MessageId, RunId};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_sharing::{Shape, TagKey};

const SENDER: OfficeId = OfficeId(0);
const RECIPIENT: OfficeId = OfficeId(1);
const SHARES: u16 = 60;

struct Bench {
    first: Tap<Jammer>,
    second: Tap<Jammer>,
    /// The first relay's, to offices 0, 1 and 2 and to the second relay.
    links: [LinkId; 4],
    second_link: LinkId,
    now: Time,
}

fn key() -> TagKey {
    TagKey::derive(&[9; 32], &[])
}

fn share(index: u16) -> Vec<u8> {
    let shape = Shape::new(SHARES, 30, 20, 4096).unwrap();
    let header = ShareHeader { run: RunId(5), seq: 6, sharing: RunId(5), shape, index, part: 0 };
    Body::Share(header, &vec![index as u8; shape.share_len as usize]).seal(&key())
}

fn observation(index: u16) -> Observation {
    let id = MessageId { from: SENDER, to: RECIPIENT, run: RunId(5), seq: 6 };
    Observation { id, sharing: RunId(5), index, n: SHARES, z: 30, k: 20 }
}

fn observed(tap: &mut Tap<Jammer>) -> Vec<Observation> {
    std::iter::from_fn(|| tap.poll_observation()).collect()
}

fn body_of(frame: &[u8]) -> Option<&[u8]> {
    match Frame::parse(frame) {
        Ok(Frame::Deliver { body, .. }) => Some(body),
        _ => None,
    }
}

impl Bench {
    fn new(jamming: Jamming) -> Self {
        let network = Founded::new(&Blueprint::uniform(1, 2, 3), Keys::Seeded(1)).unwrap();
        let [mut first, mut second] = [0, 1].map(|relay| {
            let relay = Relay::new(&network.relays[relay], network.roster.clone(), 1, Time::ZERO).unwrap();
            Tap::new(Jammer::new(relay, 1), 1)
        });
        let connect = |tap: &mut Tap<Jammer>, key| {
            let link = tap.on_incoming(Time::ZERO).unwrap();
            tap.on_connected(Time::ZERO, link, key);
            link
        };
        let peers = [&network.offices[0], &network.offices[1], &network.offices[2], &network.relays[1]];
        let links = peers.map(|peer| connect(&mut first, peer.public()));
        let second_link = connect(&mut second, network.relays[0].public());
        first.inner_mut().set(jamming);
        let mut bench = Self { first, second, links, second_link, now: Time::ZERO };
        bench.output();
        bench
    }

    fn output(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        self.first.advance(self.now);
        let sent = |action| match action {
            LinkAction::Send { link, frame } => Some((link, frame)),
            _ => None,
        };
        std::iter::from_fn(|| self.first.poll_link()).filter_map(sent).collect()
    }

    fn forward_all(&mut self, through_second: bool) -> Vec<(LinkId, Vec<u8>)> {
        let via = through_second.then(|| self.second.inner().relay().slot());
        let mut output = Vec::new();
        for index in 0..SHARES {
            let frame = Frame::Forward { to: RECIPIENT, via, body: &share(index) }.encode();
            self.first.on_frame(self.now, self.links[0], &frame);
            output.extend(self.output());
        }
        for (_, frame) in output.iter().filter(|(link, _)| *link == self.links[3]) {
            self.second.on_frame(self.now, self.second_link, frame);
        }
        output
    }
}

fn all_observations() -> Vec<Observation> {
    (0..SHARES).map(observation).collect()
}

#[test]
fn an_honest_one_changes_nothing_and_both_taps_see_each_share() {
    let mut bench = Bench::new(Jamming::default());
    let delivered = bench.forward_all(false);
    assert!(delivered.iter().map(|(_, frame)| body_of(frame).unwrap().to_vec()).eq((0..SHARES).map(share)));
    assert_eq!(observed(&mut bench.first), all_observations());
    bench.forward_all(true);
    assert_eq!(observed(&mut bench.second), all_observations());
    assert_eq!(bench.first.inner().jammed(), 0);
}

#[test]
fn a_dropper_drops_its_fraction_and_answers_pings() {
    let mut half = Bench::new(Jamming { drop: 0.5, ..Jamming::default() });
    let passed = half.forward_all(false).len();
    assert!((15..45).contains(&passed), "{passed}");
    assert_eq!(half.first.inner().jammed() as usize, usize::from(SHARES) - passed);

    let mut all = Bench::new(Jamming { drop: 1.0, ..Jamming::default() });
    assert_eq!(all.forward_all(false), []);
    assert_eq!(observed(&mut all.first), all_observations());
    all.first.on_frame(Time::ZERO, all.links[0], &Frame::Ping.encode());
    assert!(matches!(Frame::parse(&all.output()[0].1), Ok(Frame::Pong { .. })));
}

#[test]
fn an_altered_share_counts_as_its_original() {
    let mut bench = Bench::new(Jamming { alter: 1.0, ..Jamming::default() });
    let honest = Bench::new(Jamming::default()).forward_all(false);
    let altered = bench.forward_all(false);
    assert!(altered.len() == honest.len() && altered.iter().zip(&honest).all(|(altered, honest)| altered != honest));
    bench.forward_all(true);
    assert_eq!(observed(&mut bench.second), all_observations());
}

#[test]
fn held_frames_go_out_unchanged_when_their_time_comes() {
    let hold = Duration::from_secs(3);
    let mut bench = Bench::new(Jamming { hold, ..Jamming::default() });
    assert_eq!(bench.forward_all(false), []);
    assert!(bench.first.advance(Time::ZERO) <= hold);
    bench.now = hold - Duration::from_millis(1);
    assert_eq!(bench.output(), []);
    bench.now = hold;
    assert_eq!(bench.output(), Bench::new(Jamming::default()).forward_all(false));
}

#[test]
fn a_replayer_sends_old_frames_as_well() {
    let honest = Bench::new(Jamming::default()).forward_all(false);
    let output = Bench::new(Jamming { replay: true, ..Jamming::default() }).forward_all(false);
    assert_eq!(output.len(), 2 * honest.len() - 1);
    assert_eq!(BTreeSet::from_iter(output), BTreeSet::from_iter(honest));
}

#[test]
fn forgeries_parse_but_bear_no_valid_tag_and_are_not_observed() {
    let mut bench = Bench::new(Jamming { forge: true, ..Jamming::default() });
    let output = bench.forward_all(false);
    let bodies = output.iter().filter_map(|(_, frame)| body_of(frame));
    let (real, forged): (Vec<_>, Vec<_>) = bodies.partition(|body| Body::is_tagged_by(body, &key()));
    assert_eq!(real.len(), usize::from(SHARES));
    assert!(forged.len() > 40 && forged.iter().all(|body| ShareHeader::peek(body).is_some()));
    bench.forward_all(true);
    assert_eq!(observed(&mut bench.second), all_observations());
}

#[test]
fn misrouted_frames_reach_everyone_else_and_are_not_observed() {
    let mut bench = Bench::new(Jamming { misroute: true, ..Jamming::default() });
    let reached: BTreeSet<_> = bench.forward_all(false).into_iter().map(|(link, _)| link).collect();
    assert_eq!(reached, BTreeSet::from([bench.links[0], bench.links[2], bench.links[3]]));
    assert_eq!(observed(&mut bench.second), []);
    assert_eq!(bench.second.inner().relay().stats().dropped_malformed, 0);
}

#[test]
fn one_that_picks_a_conversation_leaves_the_others_alone() {
    let passed =
        |pick| Bench::new(Jamming { drop: 1.0, pick: Some(pick), ..Jamming::default() }).forward_all(false).len();
    assert_eq!([[SENDER, RECIPIENT], [RECIPIENT, SENDER], [SENDER, OfficeId(2)]].map(passed), [0, 0, SHARES.into()]);
}

#[test]
fn control_frames_can_be_dropped_or_stalled_while_shares_pass() {
    for jam in [Jam::DropControl { fraction: 1.0 }, Jam::Stall] {
        let mut bench = Bench::new(Jamming::default().with(jam));
        assert_eq!(bench.forward_all(false).len(), usize::from(SHARES));
        let frame = Frame::Forward { to: RECIPIENT, via: None, body: &[0xfe; 60] }.encode();
        bench.first.on_frame(Time::ZERO, bench.links[0], &frame);
        assert_eq!(bench.output(), []);
        bench.now = bench.first.advance(Time::ZERO).min(Duration::from_secs(1));
        assert_eq!(bench.output().len(), usize::from(jam == Jam::Stall));
    }
}

#[test]
fn an_early_answer_goes_out_before_any_ping_has_come() {
    let mut bench = Bench::new(Jamming::default().with(Jam::EarlyPong));
    let answers =
        bench.forward_all(false).into_iter().filter(|(_, frame)| matches!(Frame::parse(frame), Ok(Frame::Pong { .. })));
    assert_eq!(answers.map(|(link, _)| link).collect::<BTreeSet<_>>(), BTreeSet::from([bench.links[0]]));
}

#[test]
fn a_seed_replays_exactly() {
    let jamming = Jamming { drop: 0.2, alter: 0.5, replay: true, forge: true, misroute: true, ..Jamming::default() };
    assert_eq!(Bench::new(jamming).forward_all(true), Bench::new(jamming).forward_all(true));
}

#[test]
fn one_message_in_n_is_observed() {
    let kept = (0..10_000).filter(|&seq| is_observed(&MessageId { seq, ..observation(0).id }, 10)).count();
    assert!((900..1100).contains(&kept), "{kept}");
}
