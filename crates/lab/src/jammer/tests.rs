//! A jammer is the first relay of a lane, and a tapped honest relay is the second.

use super::*;
use crate::tap::{Observation, Sample, SampleKind, StockEvent, Tap, is_observed};
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::{Body, Manifest, ShareFrame, Spend, StockFrame, StockHeader};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_sharing::{Shape, TagKey, Train};

const SENDER: OfficeId = OfficeId(0);
const RECIPIENT: OfficeId = OfficeId(1);
const SHARES: u16 = 60;
const SEQS: [u64; 2] = [6, 9];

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

fn id(seq: u64) -> MessageId {
    MessageId { from: SENDER, to: RECIPIENT, incarnation: Incarnation(5), seq }
}

/// One lane's frame of a train. The bytes of each message's share follow from its number and the index.
fn train(seqs: &[u64], index: u16) -> Vec<u8> {
    let shape = |&seq: &u64| Shape::new(SHARES, 30, 20, 4096 + 100 * seq as usize).unwrap();
    let train = Train::new(seqs.iter().map(shape).collect()).unwrap();
    let data: Vec<u8> =
        seqs.iter().flat_map(|seq| vec![index as u8 + *seq as u8; shape(seq).share_len as usize]).collect();
    let manifest = Manifest {
        rescue: 0,
        patches: None,
        incarnation: Incarnation(5),
        sharing: Incarnation(5),
        seqs: seqs.to_vec(),
        train,
        waiver: None,
    };
    ShareFrame::seal(&manifest.encode(), index, 0, &data, &key())
}

fn share(index: u16) -> Vec<u8> {
    train(&SEQS, index)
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
            Tap::new(Jammer::new(relay, 1), 1).sampling()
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

    fn hand_over(&mut self, body: &[u8], via: Option<Slot>) {
        self.first.on_frame(self.now, self.links[0], &Frame::Forward { to: RECIPIENT, via, body }.encode());
    }

    fn forward_all(&mut self, through_second: bool) -> Vec<(LinkId, Vec<u8>)> {
        let via = through_second.then(|| self.second.inner().relay().slot());
        let mut output = Vec::new();
        for index in 0..SHARES {
            self.hand_over(&share(index), via);
            output.extend(self.output());
        }
        for (_, frame) in output.iter().filter(|(link, _)| *link == self.links[3]) {
            self.second.on_frame(self.now, self.second_link, frame);
        }
        output
    }
}

/// What a tap sees of the train's messages when each travels alone.
fn all_observations() -> Vec<Observation> {
    let mut bench = Bench::new(Jamming::default());
    for (index, seq) in (0..SHARES).flat_map(|index| SEQS.map(|seq| (index, seq))) {
        bench.hand_over(&train(&[seq], index), None);
    }
    observed(&mut bench.first)
}

#[test]
fn a_tap_sees_each_share_with_its_bytes_and_samples_the_rest() {
    let seen = all_observations();
    assert_eq!(seen.len(), SEQS.len() * usize::from(SHARES));
    assert!(matches!(seen[3], Observation { index: 1, n: SHARES, z: 30, k: 20, stripe: 0, head: Some([10, ..]), .. }));
    assert_eq!((seen[3].id, seen[3].sharing), (id(9), Incarnation(5)));
    assert_eq!(seen.iter().map(|each| each.digest).collect::<BTreeSet<_>>().len(), seen.len());

    let mut bench = Bench::new(Jamming::default());
    bench.hand_over(&share(0), None);
    (0..10_000).for_each(|_| bench.hand_over(b"\x01sealed", None));
    let samples: Vec<_> = std::iter::from_fn(|| bench.first.poll_sample()).collect();
    assert!(samples[0].kind == SampleKind::ShareHeader && share(0).starts_with(&samples[0].bytes));
    assert_eq!(samples[1], Sample { kind: SampleKind::Control, bytes: b"\x01sealed".to_vec() });
    assert!((300..1000).contains(&samples.len()), "{}", samples.len());
}

#[test]
fn a_tap_sees_stock_and_who_spends_it_and_a_short_frame_as_it_does_a_whole_one() {
    let mut bench = Bench::new(Jamming::default().with(Jam::DropControl { fraction: 1.0 }));
    let header = StockHeader {
        incarnation: Incarnation(5),
        start: 1000,
        row: 4,
        z: 30,
        unspent: 0,
        columns: 500,
        seed_share: [1; 32],
    };
    bench.hand_over(&StockFrame::seal(&header, &[7; 500], &key()), None);
    assert_eq!(bench.output().len(), 1, "stock is no control frame");

    let plain = share(0);
    let Ok(Body::Shares(frame)) = Body::parse(&plain) else { unreachable!() };
    let spend = Spend { start: 1010, columns: 300, row_bits: 1 << 4 | 1 << 9, nonce: [2; 16] };
    let manifest = frame.manifest().unwrap();
    for data in [&frame.data[300..], frame.data] {
        bench.hand_over(&ShareFrame::seal_spending(&manifest.encode(), (0, 0, Some(spend)), data, &key()), None);
    }
    let seen = observed(&mut bench.first);
    assert_eq!(seen[..2], seen[2..]);
    assert_eq!([0, 1].map(|at| (seen[at].stocked, seen[at].head)), [(235, None), (65, Some([9; 8]))]);
    let place = |event| match event {
        StockEvent::Seen(seen) => (seen.start, seen.columns, vec![seen.row]),
        StockEvent::Spent(spent) => (spent.start, spent.columns, spent.rows),
    };
    let places: Vec<_> = std::iter::from_fn(|| bench.first.poll_stock()).map(place).take(3).collect();
    assert_eq!(places, [(1000, 500, vec![4]), (1010, 235, vec![4, 9]), (1245, 65, vec![4, 9])]);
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
    let shares = output.iter().filter_map(|(_, frame)| body_of(frame)).map(|body| match Body::parse(body) {
        Ok(Body::Shares(shares)) => shares,
        other => panic!("{other:?}"),
    });
    let (real, forged): (Vec<_>, Vec<_>) = shares.partition(|shares| shares.is_tagged_by(&key()));
    assert_eq!(real.len(), usize::from(SHARES));
    assert!(forged.len() > 40 && forged.iter().all(|shares| shares.manifest().is_ok()));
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
    for (jam, expected) in [(Jam::DropControl { fraction: 1.0 }, [0, 0]), (Jam::Stall, [1, 1])] {
        let mut bench = Bench::new(Jamming::default().with(jam));
        assert_eq!(bench.forward_all(false).len(), usize::from(SHARES));
        for (link, to) in [(bench.links[0], RECIPIENT), (bench.links[1], SENDER)] {
            bench.first.on_frame(Time::ZERO, link, &Frame::Forward { to, via: None, body: b"\x01sealed" }.encode());
        }
        let at_once = bench.output().len();
        bench.now = Duration::from_secs(1);
        assert_eq!([at_once, bench.output().len()], expected);
    }
}

#[test]
fn early_answers_stream_from_one_ping_until_the_next() {
    let mut bench = Bench::new(Jamming::default().with(Jam::EarlyPong));
    let mut answers_after_a_ping = || {
        bench.first.on_frame(bench.now, bench.links[0], &Frame::Ping.encode());
        let is_pong = |(_, frame): &(LinkId, Vec<u8>)| matches!(Frame::parse(frame), Ok(Frame::Pong { .. }));
        let step = |_| {
            bench.now += PONG_GAP;
            bench.output()
        };
        (0..10).flat_map(step).filter(is_pong).count()
    };
    assert_eq!([answers_after_a_ping(), answers_after_a_ping()], [11, 1]);
}

#[test]
fn a_seed_replays_exactly() {
    let jamming = Jamming { drop: 0.2, alter: 0.5, replay: true, forge: true, misroute: true, ..Jamming::default() };
    assert_eq!(Bench::new(jamming).forward_all(true), Bench::new(jamming).forward_all(true));
}

#[test]
fn one_message_in_n_is_observed() {
    let kept = (0..10_000).filter(|&seq| is_observed(&id(seq), 10)).count();
    assert!((900..1100).contains(&kept), "{kept}");
}
