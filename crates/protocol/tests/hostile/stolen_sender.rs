//! A stolen office that writes to the victim.

use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::rig::{found, heap_of};
use crate::{NETWORK, TICK, field_office};
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::{Offer, PART_LEN, RunOffer, Seqs, ShareHeader, Tail, Talk};
use splitmesh_protocol::{OfficeConfig, RunId, Time};
use splitmesh_roster::founding::Blueprint;
use splitmesh_sharing::Shape;

/// Offers runs that have `end` messages each, and wants none of them if they have ended.
fn offer(world: &mut World, runs: std::ops::Range<u64>, end: u64, tail: Tail, least_grant: u64) {
    let (wanted, [floor, from, doubt_below, delivered_below]) = (Seqs::default(), [0; 4]);
    let first = RunOffer { run: RunId(0), floor, from, wanted, end, tail, doubt_below, delivered_below };
    let runs = runs.map(|run| RunOffer { run: RunId(run), ..first.clone() }).collect();
    let talk = world.thief.talk(|talk| talk.offer = Some(Offer { runs, least_grant, ..Offer::default() }));
    world.inject(&talk);
}

fn supply(world: &mut World, run: u64, seq: u64, padded_to: usize) {
    let bodies = world.thief.message(RunId(run), seq, Shape::new(9, 1, 8, padded_to).unwrap(), 0);
    bodies.iter().for_each(|body| world.inject(body));
}

fn invent_runs(world: &mut World, offers: u64) {
    let runs = Talk::MAX_RUNS as u64;
    (0..offers).for_each(|count| offer(world, count * runs..(count + 1) * runs, 1, Tail::Ended, 0));
}

#[test]
fn an_offer_of_invented_runs_is_written_only_once() {
    let mut world = field_office();
    invent_runs(&mut world, 10);
    // All but the last are unknown, and so are the first to be forgotten.
    offer(&mut world, 5199..5200, 1, Tail::Ended, 0);
    offer(&mut world, 5000..5200, 1, Tail::Ended, 0);
    world.run_for(Time::from_secs(1));
    let writes = world.victim.office.writes_issued();
    world.introduce_thief();
    assert_eq!(world.victim.office.writes_issued(), writes);
}

#[test]
fn invented_runs_do_not_pile_up_behind_a_slow_disk() {
    let mut world = field_office();
    world.victim.disk_stalled = true;
    invent_runs(&mut world, 50);
    let waiting = world.victim.unsynced.len();
    assert!((1..1000).contains(&waiting), "{waiting} writes wait");
}

#[test]
fn runs_with_uncollected_mail_are_limited_too_and_go_on_once_it_is_collected() {
    let mut world = field_office();
    for run in 0..1100 {
        offer(&mut world, run..run + 1, 0, Tail::Open, 0);
        supply(&mut world, run, 0, 4096);
    }
    assert_eq!(world.victim.inbox.len(), 1024);
    world.victim.office.on_collected(world.now, world.victim.inbox[0].0, 0);
    world.run_for(Time::from_secs(5));
    assert_eq!(world.victim.inbox.len(), 1025);
}

#[test]
fn padding_counts_while_a_message_waits_for_the_disk() {
    let mut world = field_office();
    world.victim.disk_stalled = true;
    offer(&mut world, 0..1, 0, Tail::Open, 0);
    (0..100).for_each(|seq| supply(&mut world, 0, seq, 1 << 20));
    let heap = heap_of((world.victim.office, world.victim.unsynced));
    assert!(heap < OfficeConfig::default().memory_bytes, "it holds {heap} bytes");
}

/// Each talk walks the sender's partial messages, so their number bounds what a talk costs.
#[test]
fn fifty_thousand_messages_one_share_short_cost_little() {
    let mut world = field_office();
    offer(&mut world, 0..1, 0, Tail::Open, u64::MAX);
    let shape = Shape::new(2, 1, 1, 4096).unwrap();
    for seq in (0..50_000).rev() {
        world.inject(&world.thief.noise(ShareHeader {
            run: RunId(0),
            seq,
            sharing: RunId(0),
            shape,
            index: 0,
            part: 0,
        }));
    }
    world.send(FRIEND, VICTIM, 100);
    supply(&mut world, 1, 0, 4096);
    world.run_for(10 * TICK);
    assert_eq!(world.victim.received_from(FRIEND).len(), 1);
    let heap = heap_of(world.victim.office);
    assert!(heap < 8 << 20, "it holds {heap} bytes");
}

#[test]
fn shares_under_a_seized_key_are_dropped_with_it_even_if_they_had_a_grant() {
    let mut world = field_office();
    offer(&mut world, 0..1, 0, Tail::Open, 1 << 20);
    supply(&mut world, 0, 1, 4096);
    assert!(world.victim.office.status(world.now).memory_bytes > 0);
    let (_, update) = NETWORK.clone().succeed(STOLEN).unwrap();
    world.victim.office.submit_update(world.now, &update).unwrap();
    assert_eq!(world.victim.office.status(world.now).memory_bytes, 0);
}

#[test]
fn a_sender_cannot_have_the_office_link_to_every_relay() {
    let network = found(&Blueprint::uniform(12, 1200, 3));
    let mut world = World::new(&network, OfficeConfig::default());
    world.introduce_thief();
    let slots: Vec<Slot> = network.roster.relays().map(|(slot, _)| slot).collect();
    for some in slots.chunks(Talk::MAX_PLEASE_LINK) {
        let talk = world.thief.talk(|talk| talk.offer = Some(Offer { please_link: some.into(), ..Offer::default() }));
        world.inject(&talk);
        world.run_for(5 * TICK);
    }
    let links = world.victim.links.len();
    assert!((300..400).contains(&links), "it has {links} links");
}

#[test]
fn a_sender_that_claims_few_links_gets_no_more_than_the_budget() {
    for k in [1, 4, 12, 16] {
        let mut world = field_office();
        let shape = Shape::new(k + 34, 34, k, 8 << 20).unwrap();
        offer(&mut world, 0..1, 0, Tail::Open, u64::from(shape.n) * u64::from(shape.share_len) + 4096);
        for index in 1..shape.n {
            for part in 0..shape.share_len.div_ceil(PART_LEN as u32).min(64) as u16 {
                let header = ShareHeader { run: RunId(0), seq: 0, sharing: RunId(0), shape, index, part };
                world.inject(&world.thief.noise(header));
            }
        }
        let heap = heap_of(world.victim.office);
        assert!(heap < OfficeConfig::default().memory_bytes, "it holds {heap} bytes for k = {k}");
    }
}

/// Grants give way to shares that came without one. A sender that holds both must not leave too little for the rest.
#[test]
fn a_sender_with_a_grant_and_a_heap_of_other_shares_leaves_room_for_a_large_message() {
    let mut world = field_office();
    let memory = OfficeConfig::default().memory_bytes;
    offer(&mut world, 0..1, 0, Tail::Open, (memory / 100 * 25) as u64);
    let shape = Shape::new(2000, 1000, 1000, 8 << 20).unwrap();
    let mut headers = (0..).flat_map(|seq| {
        (0..1900).map(move |index| ShareHeader { run: RunId(0), seq, sharing: RunId(0), shape, index, part: 0 })
    });
    let mut trickle = |world: &mut World| world.inject(&world.thief.noise(headers.next().unwrap()));
    while world.victim.office.status(world.now).memory_bytes < memory / 10 * 7 {
        trickle(&mut world);
    }
    world.send(FRIEND, VICTIM, 5 << 20);
    for _ in 0..20 {
        trickle(&mut world);
        world.run_for(Time::from_secs(3));
    }
    assert_eq!(world.victim.received_from(FRIEND).len(), 1);
}
