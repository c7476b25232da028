//! A sender of version 0.1.0, which gives no uptime and cannot be asked where a run belongs. The thief plays it.

use crate::field_office;
use crate::rig::world::World;
use splitmesh_protocol::wire::{Offer, RunOffer, ShareHeader, Tail, Talk};
use splitmesh_protocol::{RunId, Time};
use splitmesh_sharing::Shape;
use std::ops::Range;

/// Offers the `finished` runs and then one message of the ended `run`. Returns whether that is delivered.
fn delivers(world: &mut World, finished: impl IntoIterator<Item = u64>, run: u64) -> bool {
    let mut last = RunOffer { end: 1, ..RunOffer::finished(RunId(run)) };
    last.wanted.insert(0..1);
    let runs = finished.into_iter().map(RunId).map(RunOffer::finished).chain([last]).collect();
    let talk = world.thief.talk(|talk| talk.offer = Some(Offer { runs, ..Offer::default() }));
    world.inject(&talk);
    let shares = world.thief.message(RunId(run), 0, Shape::new(9, 1, 8, 4096).unwrap(), 0);
    shares.iter().for_each(|body| world.inject(body));
    world.victim.inbox.last().is_some_and(|(id, _)| id.run == RunId(run))
}

#[test]
fn its_ended_run_is_closed_only_if_its_disk_surely_does_not_know_the_latest() {
    let mut world = field_office();
    assert!(delivers(&mut world, [], 1));
    assert!(delivers(&mut world, [1], 2));
    assert!(!delivers(&mut world, [1], 3));
    assert!(!delivers(&mut world, [1, 2], 3), "closed for good");
    assert!(delivers(&mut world, (10..).take(Talk::RECENT_RUNS - 1), 4));
}

/// Offers the `ended` runs and then the living one, which wants `wanted`. Supplies its message 1.
fn offer_and_supply(world: &mut World, ended: Option<RunOffer>, wanted: Range<u64>, least_grant: u64) {
    let mut living = RunOffer { end: wanted.end, tail: Tail::Open, ..RunOffer::finished(RunId(0)) };
    living.wanted.insert(wanted);
    let runs = ended.into_iter().chain([living]).collect();
    let talk = world.thief.talk(|talk| talk.offer = Some(Offer { runs, least_grant, ..Offer::default() }));
    world.inject(&talk);
    let shares = world.thief.message(RunId(0), 1, Shape::new(9, 1, 8, 4096).unwrap(), 0);
    shares.iter().for_each(|body| world.inject(body));
}

/// Until then it would offer that message again to a recipient that lost its disk.
#[test]
fn nothing_overtakes_a_message_that_is_too_large_until_its_sender_has_let_it_go() {
    let mut world = field_office();
    let shape = Shape::new(35, 34, 1, 8 << 20).unwrap();
    world.inject(&world.thief.noise(ShareHeader {
        run: RunId(0),
        seq: 0,
        sharing: RunId(0),
        shape,
        index: 0,
        part: 0,
    }));
    for _ in 0..12 {
        offer_and_supply(&mut world, None, 0..2, 300 << 20);
        world.run_for(Time::from_secs(60));
    }
    assert!(world.victim.inbox.is_empty());
    let writes = world.victim.office.writes_issued();
    offer_and_supply(&mut world, None, 1..2, 0);
    assert_eq!(world.victim.inbox.len(), 1);
    assert_eq!(world.victim.office.writes_issued(), writes + 1, "it had been passed over already");
}

#[test]
fn nothing_overtakes_a_run_that_was_closed_until_its_sender_has_let_it_go() {
    let mut world = field_office();
    assert!(delivers(&mut world, [], 1));
    let mut unproved = RunOffer { end: 1, ..RunOffer::finished(RunId(2)) };
    unproved.wanted.insert(0..1);
    offer_and_supply(&mut world, Some(unproved), 1..2, 0);
    assert_eq!(world.victim.inbox.len(), 1);
    offer_and_supply(&mut world, Some(RunOffer::finished(RunId(2))), 1..2, 0);
    assert_eq!(world.victim.inbox.len(), 2);
}
