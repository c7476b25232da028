//! An office that is kept from running, as a flood can keep it.

use crate::field_office;
use crate::rig::world::World;
use splitmesh_protocol::{Machine, Time};

#[test]
fn an_office_that_was_held_up_does_not_blame_its_relays_for_pongs_that_it_has_not_read() {
    let mut world = field_office();
    world.run_for(Time::from_secs(1));
    let upkeep = |world: &World| world.victim.office.status(world.now).counters.sent_bytes.upkeep;
    let before = upkeep(&world);
    while upkeep(&world) == before {
        world.run_for(Time::from_millis(1));
    }
    let later = world.now + Time::from_secs(8);
    world.victim.office.advance(later);
    assert_eq!(world.victim.office.status(later).links_up, 120);
}
