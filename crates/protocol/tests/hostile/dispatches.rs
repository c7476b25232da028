//! An observer's requests and their replies: who may send them, how often, and what relays see of them.

use crate::rig::driver::Seeded;
use crate::rig::found;
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use splitmesh_flow::{Lane, Ledger};
use splitmesh_protocol::wire::{Body, DispatchShare, Frame, LONGEST_DISPATCH, Note, tag_key};
use splitmesh_protocol::{Dispatch, LinkAction, Machine, OfficeConfig, Time, Unsent};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::{Blueprint, Founded};
use splitmesh_sharing::{Envelope, Key, Shape, payload_len, split};

const WORDS: &[u8] = b"why does it wait?";

fn with_observer(observer: OfficeId) -> (Founded, World) {
    let mut network = found(&Blueprint::uniform(12, 600, 3));
    network.roster.apply_all(&network.roster.sign_observer(&network.delegate, observer, true).unwrap()).unwrap();
    let world = World::new(&network, OfficeConfig::default());
    (network, world)
}

fn send(world: &mut World, from: OfficeId, dispatch: Dispatch) -> Result<(), Unsent> {
    let (now, driver) = (world.now, world.driver(from));
    let mut entropy = Seeded(fastrand::Rng::with_seed(driver.sent_bytes as u64));
    driver.due = now;
    driver.office.send_dispatch(now, &dispatch, &mut entropy)
}

fn exchange(world: &mut World, from: OfficeId, peer: OfficeId, is_reply: bool, bytes: &[u8]) -> Result<(), Unsent> {
    send(world, from, Dispatch { peer, is_reply, bytes: bytes.into() })?;
    world.run_for(Time::from_millis(20));
    Ok(())
}

/// Enough shares of `WORDS`, as the stolen office seals them for the victim.
fn stolen_shares(world: &World, sharing: u32, is_reply: bool) -> Vec<Vec<u8>> {
    let (envelope, sent_at) = (Envelope::default(), world.victim.office.report_clock(world.now).unwrap().as_secs());
    let shape @ Shape { codec, n, z, k, .. } = Shape::new(4, 1, 2, payload_len(&envelope, WORDS.len())).unwrap();
    let key = Key::draw(&shape, &mut Seeded(fastrand::Rng::with_seed(1))).unwrap();
    let shares = split(&shape, &key, &envelope, WORDS).unwrap();
    let share =
        |index| DispatchShare { sent_at, sharing, is_reply, codec, n, z, k, index, data: shares.get(index).into() };
    (0..n).map(|index| share(index).seal(&world.thief.key)).collect()
}

/// How many dispatches the victim's driver is given for them.
fn heard_of(world: &mut World, bodies: &[Vec<u8>]) -> usize {
    bodies.iter().for_each(|body| world.inject(body));
    std::mem::take(&mut world.victim.dispatches).len()
}

fn heard_from_stolen(world: &mut World, sharing: u32, is_reply: bool) -> usize {
    heard_of(world, &stolen_shares(world, sharing, is_reply))
}

#[test]
fn a_request_and_the_longest_reply_arrive_once_and_are_no_mail() {
    let (_, mut world) = with_observer(FRIEND);
    let longest = vec![7; LONGEST_DISPATCH];
    exchange(&mut world, FRIEND, VICTIM, false, WORDS).unwrap();
    exchange(&mut world, VICTIM, FRIEND, true, &longest).unwrap();
    assert_eq!(world.victim.dispatches, [Dispatch { peer: FRIEND, is_reply: false, bytes: WORDS.into() }]);
    assert_eq!(world.friend.dispatches, [Dispatch { peer: VICTIM, is_reply: true, bytes: longest }]);
    for driver in [&world.victim, &world.friend] {
        assert!(driver.inbox.is_empty() && driver.office.status(world.now).counters.dropped_frames == 0);
    }
    assert_eq!(exchange(&mut world, VICTIM, FRIEND, true, &[7; LONGEST_DISPATCH + 1]), Err(Unsent::TooLong));
}

#[test]
fn no_coalition_sees_enough_shares_to_learn_anything_even_with_the_offices_key() {
    let (network, mut world) = with_observer(FRIEND);
    send(&mut world, FRIEND, Dispatch { peer: VICTIM, is_reply: false, bytes: WORDS.into() }).unwrap();
    let secret = network.offices[0].agree(network.roster.office(FRIEND).unwrap().key).unwrap();
    let key = tag_key(&secret, network.roster.network(), FRIEND, VICTIM);
    world.friend.office.advance(world.now);
    let mut seen = Vec::new();
    while let Some(LinkAction::Send { link, frame }) = world.friend.office.poll_link() {
        let Ok(Frame::Forward { via: second, body, .. }) = Frame::parse(&frame) else { continue };
        let Ok(Body::Dispatch(sealed)) = Body::parse(body) else { continue };
        let (&first, _) = world.friend.links.iter().find(|(_, open)| **open == link).unwrap();
        seen.push((sealed.open(&key).unwrap().unwrap(), Lane { first, second }));
    }
    seen.sort_by_key(|(share, _)| share.index);
    let Shape { n, z, k, .. } = seen[0].0.shape();
    assert!(seen.iter().map(|(share, _)| share.index).eq(0..n));
    assert!(seen.iter().all(|(share, _)| !share.data.windows(8).any(|bytes| bytes == &WORDS[..8])));
    let ledger = Ledger::propose(z, k, n, seen.iter().map(|(_, lane)| *lane).collect(), |_| 50);
    assert!(ledger.exposure(network.roster.rules()).worst_coalition <= z);
    assert!(usize::from(n - z - k) >= usize::from(network.roster.rules().policy.jammers));
}

#[test]
fn only_an_observer_asks_and_is_answered() {
    let (_, mut world) = with_observer(FRIEND);
    assert_eq!(exchange(&mut world, VICTIM, FRIEND, false, WORDS), Err(Unsent::NotAllowed));
    assert_eq!(exchange(&mut world, VICTIM, STOLEN, true, WORDS), Err(Unsent::NotAllowed));
    assert_eq!(heard_from_stolen(&mut world, 1, false), 0);
    assert_eq!(heard_from_stolen(&mut with_observer(STOLEN).1, 1, false), 1);
}

#[test]
fn an_office_that_is_asked_may_reply_for_a_while_and_may_not_ask_back() {
    let (_, mut world) = with_observer(VICTIM);
    assert_eq!(heard_from_stolen(&mut world, 1, true), 0);
    exchange(&mut world, VICTIM, STOLEN, false, WORDS).unwrap();
    assert_eq!([heard_from_stolen(&mut world, 2, false), heard_from_stolen(&mut world, 3, true)], [0, 1]);
    world.run_for(Time::from_secs(60));
    assert_eq!(heard_from_stolen(&mut world, 4, true), 0);
}

#[test]
fn a_request_that_is_replayed_at_any_time_is_heard_once() {
    let (_, mut world) = with_observer(STOLEN);
    let bodies = stolen_shares(&world, 1, false);
    let heard = (0..40).map(|_| {
        let heard = heard_of(&mut world, &bodies);
        world.run_for(Time::from_secs(10));
        heard
    });
    assert_eq!(heard.sum::<usize>(), 1);
}

#[test]
fn both_ends_bound_the_rate_and_an_honest_observer_is_never_dropped() {
    let (_, mut world) = with_observer(FRIEND);
    let sent = (0..3000).filter(|_| {
        let is_sent = exchange(&mut world, FRIEND, VICTIM, false, WORDS).is_ok();
        world.run_for(Time::from_millis(if is_sent { 0 } else { 20 }));
        is_sent
    });
    assert_eq!((sent.count(), world.victim.dispatches.len()), (23, 23));

    let (_, mut world) = with_observer(STOLEN);
    assert_eq!((0..1000).map(|sharing| heard_from_stolen(&mut world, sharing, false)).sum::<usize>(), 16);
}

#[test]
fn sharings_that_never_end_hold_little_memory() {
    let (_, mut world) = with_observer(STOLEN);
    let sent_at = world.victim.office.report_clock(world.now).unwrap().as_secs();
    let Shape { codec, n, z, k, share_len } = Shape::new(41, 39, 1, LONGEST_DISPATCH).unwrap();
    let grown = allocation_counter::measure(|| {
        for (sharing, index) in (0..16).flat_map(|sharing| (0..z).map(move |index| (sharing, index))) {
            let data = vec![1; share_len as usize];
            let body = DispatchShare { sent_at, sharing, is_reply: false, codec, n, z, k, index, data };
            world.inject(&body.seal(&world.thief.key));
        }
    });
    assert!(grown.bytes_current < 1200 << 10, "{grown:?}");
}
