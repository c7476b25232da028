//! Whoever holds the victim's own key, and has a jammer to speak through.

use crate::rig::thief::queue_offer;
use crate::rig::world::{STOLEN, VICTIM, World};
use crate::{NETWORK, TICK};
use splitmesh_protocol::wire::{Offer, tag_key};
use splitmesh_protocol::{Incarnation, OfficeConfig, Time};
use splitmesh_sharing::Shape;

/// An open bug. Either office's secret gives the tag keys of both directions.
#[test]
#[should_panic(expected = "took forged mail in another office's name")]
fn an_offices_own_key_forges_no_mail_to_it() {
    let (mut world, roster) = (World::new(&NETWORK, OfficeConfig::default()), &NETWORK.roster);
    let secret = NETWORK.offices[VICTIM.0 as usize].agree(roster.office(STOLEN).unwrap().key).unwrap();
    world.thief.key = tag_key(&secret, roster.network(), STOLEN, VICTIM);
    for _ in 0..3 {
        let body = world.thief.control(|control| {
            let offer = Offer { queues: vec![queue_offer(None, 0..1, 1)], epoch: Some(0), ..Offer::default() };
            (control.ask, control.greeting, control.offer) = (1, Some(Default::default()), Some(offer));
        });
        world.inject(&body);
        world.run_for(TICK);
    }
    let bodies = world.thief.message(Incarnation(0), 0, Shape::new(3, 1, 2, 4096).unwrap(), 100);
    bodies.iter().for_each(|body| world.inject(body));
    world.run_for(Time::from_secs(1));
    assert!(world.victim.inbox.is_empty(), "it took forged mail in another office's name");
}
