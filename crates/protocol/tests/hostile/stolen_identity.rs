//! Whoever holds the victim's own key, and has a jammer to speak through. It can make the tags of any sender.

use crate::rig::driver::{Driver, content};
use crate::rig::thief::{Thief, holding_all, manifest, queue_offer};
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::{NETWORK, TICK};
use splitmesh_protocol::store::{Command, Content, Progress, Reason};
use splitmesh_protocol::wire::{Ack, Address, Author, Frame, Manifest, Offer, tag_key};
use splitmesh_protocol::{Incarnation, MessageId, OfficeConfig, Time, Warning};
use splitmesh_sharing::{Envelope, Shape};

const START: Incarnation = Incarnation(0);

fn with_tags_from_victims_key() -> World {
    let (mut world, roster) = (World::new(&NETWORK, OfficeConfig::default()), &NETWORK.roster);
    let secret = NETWORK.offices[VICTIM.0 as usize].agree(roster.office(STOLEN).unwrap().key).unwrap();
    world.thief.key = tag_key(&secret, roster.network(), STOLEN, VICTIM);
    world
}

/// Offers a first message in the name of another office. What `bodies` has the rig sign is that office's own word.
fn is_delivered(bodies: impl FnOnce(&mut Thief) -> Vec<Vec<u8>>) -> bool {
    let mut world = with_tags_from_victims_key();
    for _ in 0..3 {
        let body = world.thief.control(|control| {
            let offer = Offer { queues: vec![queue_offer(None, 0..1, 1)], epoch: Some(0), ..Offer::default() };
            (control.ask, control.greeting, control.offer) = (1, Some(Default::default()), Some(offer));
        });
        world.inject(&body);
        world.run_for(TICK);
    }
    bodies(&mut world.thief).iter().for_each(|body| world.inject(body));
    world.run_for(Time::from_secs(1));
    !world.victim.inbox.is_empty()
}

fn of_message(seq: u64) -> Manifest {
    manifest(START, seq, Shape::new(3, 1, 2, 4096).unwrap())
}

fn with_victims_key(author: &Author) -> Author {
    Author { identity: NETWORK.offices[VICTIM.0 as usize].clone(), ..author.clone() }
}

#[test]
fn an_offices_own_key_forges_no_mail_to_it() {
    let (first, words, other_words) = (&of_message(0), &content(0, 100), &content(0, 99));
    assert!(is_delivered(|thief| thief.share(first, Some(thief.sign(START, 0, words)), words)));
    assert!(!is_delivered(|thief| thief.share(first, None, words)));
    assert!(!is_delivered(|thief| thief.share(first, Some(thief.sign(START, 0, other_words)), words)));
    assert!(!is_delivered(|thief| thief.share(first, Some(thief.sign(START, 1, words)), words)));
    assert!(!is_delivered(|thief| {
        thief.author = with_victims_key(&thief.author);
        thief.share(first, Some(thief.sign(START, 0, words)), words)
    }));
}

#[test]
fn unsigned_mail_needs_its_senders_waiver_for_that_very_message() {
    let passes = |signer: fn(&Author) -> Author, seq| {
        is_delivered(|thief| {
            let waiver = Some(signer(&thief.author).waive(&of_message(seq)));
            thief.share(&Manifest { waiver, ..of_message(0) }, None, &content(0, 100))
        })
    };
    assert_eq!([passes(Author::clone, 0), passes(Author::clone, 1), passes(with_victims_key, 0)], [true, false, false]);
}

#[test]
fn an_offices_own_key_forges_no_receipt_to_it() {
    let progress_after_ack = |signer: fn(&Author) -> Author| {
        let mut world = with_tags_from_victims_key();
        world.introduce_thief();
        let id = world.send(VICTIM, STOLEN, 100);
        world.run_for(Time::from_secs(2));
        world.thief.author = signer(&world.thief.author);
        let ack = Ack { answers: world.thief.offer_heard, queues: vec![holding_all(&world.victim)], ..Ack::default() };
        let body = world.thief.control(|control| control.ack = Some(ack));
        world.inject(&body);
        world.run_for(TICK);
        world.victim.sent(id).message.progress
    };
    assert_eq!([Author::clone, with_victims_key].map(progress_after_ack), [Progress::Delivered, Progress::Pending]);
}

/// A forged offer would skip the message, and its count would shut the true sender's frames out.
#[test]
fn an_offices_own_key_forges_no_offer_to_it() {
    let offer = |thief: &mut Thief, owed, end| {
        let offer = Offer { queues: vec![queue_offer(None, owed, end)], epoch: Some(0), ..Offer::default() };
        thief.control(|control| control.offer = Some(offer))
    };
    assert!(is_delivered(|thief| {
        let (author, serial) = (thief.author.clone(), thief.serial);
        (thief.author, thief.serial.count) = (with_victims_key(&author), serial.count + 1000);
        let forged = offer(thief, 0..0, 1);
        (thief.author, thief.serial) = (author, serial);
        let message = thief.message(START, 0, Shape::new(3, 1, 2, 4096).unwrap(), 100);
        [vec![forged, offer(thief, 0..1, 1)], message].concat()
    }));
}

/// The thief has the friend's key, and sends `forged` under one of its ids.
fn forge(world: &mut World, id: MessageId, forged: &Content) {
    let (identity, network) = (NETWORK.offices[FRIEND.0 as usize].clone(), NETWORK.roster.network());
    let secret = identity.agree(NETWORK.roster.office(VICTIM).unwrap().key).unwrap();
    world.thief.key = tag_key(&secret, network, FRIEND, VICTIM);
    world.thief.author = Author { identity, network, address: Address { from: FRIEND, to: VICTIM } };
    for body in world.thief.carry(id.incarnation, id.seq, Shape::new(3, 1, 2, 4096).unwrap(), forged) {
        world.jam(&Frame::Deliver { from: FRIEND, via: None, body: &body }.encode());
    }
}

const IN_DOUBT: Progress = Progress::Failed { reason: Reason::Superseded, maybe_delivered: true };

/// The thief sends `forged` under the id of the friend's next message, and is there first.
fn assert_not_read_delivered(forged: impl FnOnce(&Content) -> Content) {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    let first = world.send(FRIEND, VICTIM, 100);
    world.run_for(Time::from_secs(2));
    let id = world.send(FRIEND, VICTIM, 100);
    let mut forged = forged(&world.friend.accepted[1].1);
    forged.salt_with(forged.envelope.salt);
    forge(&mut world, id, &forged);
    world.run_for(Time::from_secs(10));
    assert_eq!(world.victim.inbox.last(), Some(&(id, forged)));
    assert_eq!(world.friend.sent(id).message.progress, IN_DOUBT, "the thief's came in its place");
    assert!(world.friend.warnings.iter().any(|warning| matches!(warning, Warning::Impersonated(_))));
    world.victim.apply(world.now, &Command::Collect(vec![first, id]));
    world.run_for(Time::from_secs(10));
    assert_eq!([first, id].map(|id| world.friend.sent(id).message.progress), [Progress::Collected, IN_DOUBT]);
}

fn with_other_body(true_one: &Content) -> Content {
    Content { body: content(9, true_one.body.len()).body, ..true_one.clone() }
}

#[test]
fn a_senders_stolen_key_and_store_make_none_of_its_mail_read_delivered() {
    assert_not_read_delivered(|true_one| Content { body: content(9, 99).body, ..true_one.clone() });
    assert_not_read_delivered(|true_one| Content {
        envelope: Envelope { subject: Some("other".into()), ..true_one.envelope.clone() },
        ..true_one.clone()
    });
}

/// The thief follows its forgery with a message that the friend never had, while that one is off.
fn fate_after_covered_forgery(is_linked: bool, stops_cleanly: bool) -> Progress {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    world.send(FRIEND, VICTIM, 100);
    world.run_for(Time::from_secs(2));
    world.is_friend_deaf = true;
    let id = world.send(FRIEND, VICTIM, 100);
    let (mut disk, mut forged) = (world.friend.tables.clone(), with_other_body(&world.friend.accepted[1].1));
    disk.header.start.as_mut().unwrap().stopped_cleanly = stops_cleanly;
    forged.salt_with(forged.envelope.salt);
    forge(&mut world, id, &forged);
    forged.envelope.link = forged.envelope.digest(id.seq).filter(|_| is_linked);
    forge(&mut world, MessageId { seq: id.seq + 1, ..id }, &forged);
    world.run_for(Time::from_secs(2));
    assert_eq!(world.victim.inbox.len(), 3);
    world.friend = Driver::on(disk, &NETWORK, FRIEND.0 as usize, OfficeConfig::default());
    world.is_friend_deaf = false;
    world.run_for(Time::from_secs(60));
    world.friend.sent(id).message.progress
}

#[test]
fn a_thiefs_later_mail_does_not_cover_its_forgery() {
    assert_eq!([true, false].map(|is_linked| fate_after_covered_forgery(is_linked, true)), [IN_DOUBT; 2]);
}

/// The later mail looks like that of a run which a rollback has undone.
#[test]
fn a_thiefs_later_mail_covers_no_forgery_from_a_sender_that_may_have_gone_back() {
    assert_eq!(fate_after_covered_forgery(true, false), IN_DOUBT, "the forgery is covered");
}

#[test]
fn a_thief_does_not_replace_a_damaged_message() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    let id = world.send(FRIEND, VICTIM, 100);
    world.run_for(Time::from_secs(2));
    world.victim.tables.inbox.values_mut().for_each(|received| received.content = None);
    world.victim.apply(world.now, &Command::MarkDamaged(id));
    let true_one = world.friend.accepted[0].1.clone();
    forge(&mut world, id, &with_other_body(&true_one));
    world.run_for(Time::from_secs(30));
    assert_eq!(world.victim.tables.pieces(id)[0].content.as_ref().map(|it| &it.body), Some(&true_one.body));
}

#[test]
fn a_senders_stolen_key_makes_none_of_its_mail_read_delivered() {
    assert_not_read_delivered(|_| content(9, 99));
    // All but the password is right.
    assert_not_read_delivered(|true_one| {
        let password = true_one.envelope.password.map(|password| !password);
        Content { envelope: Envelope { password, ..true_one.envelope.clone() }, ..true_one.clone() }
    });
}
