//! What conversations cost while nothing happens in them. An office may have one with every other.

use crate::NETWORK;
use crate::rig::heap_of;
use crate::rig::world::{FRIEND, VICTIM, World};
use splitmesh_protocol::store::Command;
use splitmesh_protocol::{Machine, OfficeConfig, Time};
use splitmesh_roster::OfficeId;

const ABSENT: OfficeId = OfficeId(9);

fn exchange(world: &mut World) {
    for (from, to) in [(VICTIM, FRIEND), (FRIEND, VICTIM)] {
        let id = world.send(from, to, 100);
        world.run_for(Time::from_millis(50));
        assert_eq!(world.driver(to).inbox.last().map(|(id, _)| *id), Some(id));
        let now = world.now;
        world.driver(to).apply(now, &Command::Collect(vec![id]));
    }
}

#[test]
fn a_quiet_conversation_takes_little_memory() {
    let [without, with] = [false, true].map(|has_talked| {
        let mut world = World::new(&NETWORK, OfficeConfig::default());
        // What any message leaves behind in the planner and the queues is not this conversation's.
        world.send(VICTIM, ABSENT, 100);
        world.run_for(Time::from_secs(60));
        if has_talked {
            exchange(&mut world);
        }
        world.run_for(Time::from_secs(900));
        heap_of(world.victim.office)
    });
    assert!(with - without < 6_000, "it takes {} bytes", with - without);
}

#[test]
fn a_conversation_goes_on_at_once_after_a_long_silence() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    for pause in [90, 900, 0] {
        exchange(&mut world);
        world.run_for(Time::from_secs(pause));
    }
    assert_eq!((world.victim.inbox.len(), world.friend.inbox.len()), (3, 3));
}

/// A busy hub's links come and go many times a second. Allocations stand in for time, which a test cannot trust.
#[test]
fn losing_a_link_costs_the_same_however_many_peers_have_mail() {
    let [few, many] = [1, 290].map(|peers| {
        let mut world = World::new(&NETWORK, OfficeConfig::default());
        for peer in 0..peers {
            world.send(VICTIM, OfficeId(ABSENT.0 + peer), 100);
        }
        world.run_for(Time::from_secs(60));
        let (_, link) = world.victim.links.pop_first().unwrap();
        let lose_link = || {
            world.victim.office.on_closed(world.now, link);
            world.victim.office.advance(world.now);
        };
        allocation_counter::measure(lose_link).count_total
    });
    assert!(many < few + 10, "{many} allocations, against {few}");
}
