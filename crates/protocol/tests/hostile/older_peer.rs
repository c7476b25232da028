//! What a jammer can replay from before an upgrade.

use crate::rig::driver::content;
use crate::rig::thief::{manifest, queue_offer};
use crate::rig::world::{STOLEN, VICTIM, World};
use crate::{NETWORK, TICK};
use splitmesh_protocol::store::Reason;
use splitmesh_protocol::wire::{Ack, Body, Frame, LinkReport, Offer};
use splitmesh_protocol::{Activity, Incarnation, OfficeConfig, Time};
use splitmesh_sharing::{Priority, Shape, SharingKind};

#[test]
fn frames_of_an_earlier_protocol_change_nothing() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    let offer_message = |world: &mut World, is_upgraded: bool| {
        for _ in 0..3 {
            let body = world.thief.control(|control| {
                let offer = Offer { queues: vec![queue_offer(None, 0..1, 1)], epoch: Some(0), ..Offer::default() };
                (control.ask, control.greeting, control.offer) = (1, Some(Default::default()), Some(offer));
                control.protocol = control.protocol.map(|protocol| protocol - u8::from(!is_upgraded));
            });
            world.inject(&body);
            world.run_for(TICK);
        }
        let bodies = world.thief.message(Incarnation(0), 0, Shape::new(3, 1, 2, 4096).unwrap(), 100);
        bodies.iter().for_each(|body| world.inject(body));
        world.run_for(Time::from_secs(1));
    };
    world.send(VICTIM, STOLEN, 100);
    offer_message(&mut world, false);
    assert_eq!(world.victim.warnings, []);
    assert!(world.victim.inbox.is_empty() && world.thief.offer_heard.is_none());
    offer_message(&mut world, true);
    assert!(world.victim.inbox.len() == 1 && world.thief.offer_heard.is_some());
}

/// Its first shares leave beside its opening frame, and a jammer can replay them after the upgrade.
#[test]
fn unsigned_shares_of_an_older_office_do_not_get_it_called_faulty() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    let warns_of_unsigned = |world: &mut World, incarnation| {
        let manifest = manifest(Incarnation(incarnation), 0, Shape::new(3, 1, 2, 4096).unwrap());
        world.thief.share(&manifest, None, &content(0, 100)).iter().for_each(|body| world.inject(body));
        world.run_for(TICK);
        world.victim.warnings.iter().any(|warning| warning.kind() == "undecodable")
    };
    assert!(!warns_of_unsigned(&mut world, 7));
    world.introduce_thief();
    let offer = Offer { queues: vec![queue_offer(Some(7), 0..1, 1)], epoch: Some(0), ..Offer::default() };
    let body = world.thief.control(|control| control.offer = Some(offer));
    world.inject(&body);
    assert!(!warns_of_unsigned(&mut world, 7));
    assert!(warns_of_unsigned(&mut world, 0), "a start that has spoken this protocol has no excuse");
}

/// The office may have been upgraded and switched off since, and no relay would take its word back.
#[test]
fn the_word_of_older_relays_on_an_offices_version_changes_nothing() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    let id = world.send(VICTIM, STOLEN, 100);
    let activity = |world: &World| world.victim.office.activity(id, Priority::Normal);
    let unreachable = Activity::Waiting(Reason::RecipientUnreachable);
    world.run_for(Time::from_secs(60));
    assert_eq!(activity(&world), unreachable);

    let body = &[7];
    assert!(matches!(Body::parse(body), Ok(Body::OtherVersion)));
    let word = Frame::Deliver { from: STOLEN, via: None, body }.encode();
    for _ in 0..100 {
        for link in world.victim.links.clone().into_values() {
            world.victim.on_frame(world.now, link, &word);
        }
        assert_eq!(activity(&world), unreachable);
        world.run_for(TICK);
    }
    assert_eq!(world.victim.warnings, []);
}

/// Its profile says that it reads them, but its machine has gone back to a version that does not.
#[test]
fn an_office_that_does_not_show_short_shares_gets_full_ones() {
    let mut network = NETWORK.clone();
    network.amend(|charter| charter.set_sharing(SharingKind::Short)).unwrap();
    let sharing = |world: &World, id| world.victim.sent(id).keying.as_ref().map(|it| (it.shape.kind(), it.rescue));
    let answer = |world: &mut World, reads_short| {
        let slots = LinkReport::listing(NETWORK.roster.relays().map(|(slot, _)| slot));
        for _ in 0..20 {
            let report = Some(LinkReport { version: 1, slots: slots.clone(), ..LinkReport::default() });
            let ack = Some(Ack { answers: world.thief.offer_heard, ..Ack::default() });
            let body = world.thief.control(|it| (it.report, it.ack, it.reads_short) = (report, ack, reads_short));
            world.inject(&body);
            world.run_for(TICK);
        }
    };
    let profile = network.roster.sign_profile_again(&network.offices[STOLEN.0 as usize]).unwrap();
    network.roster.apply(&profile).unwrap();
    let mut world = World::new(&network, OfficeConfig::default());
    world.introduce_thief();
    answer(&mut world, Some(true));
    let first = world.send(VICTIM, STOLEN, 100);
    answer(&mut world, Some(true));
    assert_eq!(sharing(&world, first), Some((SharingKind::Short, 0)));

    answer(&mut world, None);
    let second = world.send(VICTIM, STOLEN, 100);
    answer(&mut world, None);
    assert_eq!([first, second].map(|id| sharing(&world, id)), [1, 0].map(|rescue| Some((SharingKind::Full, rescue))));
}
