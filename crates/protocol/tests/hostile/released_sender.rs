//! A sender of version 0.1.0, which gives no uptime and cannot be asked where a run belongs. The thief plays it.

use crate::field_office;
use crate::rig::world::World;
use splitmesh_protocol::RunId;
use splitmesh_protocol::wire::{Offer, RunOffer, Talk};
use splitmesh_sharing::Shape;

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
