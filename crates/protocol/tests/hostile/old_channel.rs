//! A channel that has mail under the number that format 3 gave it, which a stolen key can check against a name.

use crate::NETWORK;
use crate::rig::driver::{Driver, content};
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use splitmesh_protocol::store::{Content, Draft, MemoryTables, Outgoing, Tables};
use splitmesh_protocol::{Machine, MessageId, OfficeConfig, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;

fn on_channel(len: usize) -> Content {
    Content { envelope: Envelope { channel: Some("cases".into()), ..Envelope::default() }, ..content(0, len) }
}

/// Its message is large, so that a later one could overtake it.
fn upgraded_store(to: OfficeId) -> (MemoryTables, MessageId) {
    let (mut office, mut store) = (Driver::new(&NETWORK, 0, OfficeConfig::default()), MemoryTables::default());
    office.office.advance(Time::ZERO);
    office.do_tasks(Time::ZERO);
    let content = on_channel(1_000_000);
    let id = office.accept_content(Time::ZERO, to, content.clone());
    let row = Outgoing { stream: Stream::by_name(&content.envelope), ..office.sent(id).message };
    let draft = Draft { to, content, deadline: Time::MAX, retry: None, payer: Default::default() };
    store.insert_outgoing(&row, (0, &draft), None).unwrap();
    store.header = office.tables.header;
    store.header.start.as_mut().unwrap().secret = None;
    (store, id)
}

#[test]
fn new_mail_has_another_number_and_follows_the_old_also_to_a_recipient_that_lost_both() {
    let (store, old) = upgraded_store(FRIEND);
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    world.victim = Driver::on(store, &NETWORK, VICTIM.0 as usize, OfficeConfig::default());
    world.run_for(Time::from_millis(1));
    let new = world.victim.accept_content(world.now, FRIEND, on_channel(10));
    assert_ne!(world.victim.sent(new).message.stream, world.victim.sent(old).message.stream);
    for _ in 0..2 {
        world.run_for(Time::from_secs(900));
        assert_eq!(Vec::from_iter(world.friend.inbox.iter().map(|(id, _)| *id)), [old, new]);
        let mut emptied = MemoryTables::default();
        emptied.header.start = world.friend.tables.header.start;
        world.friend = Driver::on(emptied, &NETWORK, FRIEND.0 as usize, OfficeConfig::default());
    }
}

/// An open bug. The old mail keeps its number.
#[test]
#[should_panic(expected = "an offer confirms the guess")]
fn a_stolen_key_confirms_no_guess_of_an_old_channels_name() {
    let is_confirmed = |store| {
        let mut world = World::with_store(&NETWORK, OfficeConfig::default(), store, None);
        world.victim.accept_content(world.now, STOLEN, on_channel(10));
        world.introduce_thief();
        world.run_for(Time::from_secs(30));
        assert!(!world.thief.streams_heard.is_empty());
        world.thief.streams_heard.contains(&Stream::by_name(&on_channel(0).envelope))
    };
    assert!(!is_confirmed(MemoryTables::default()));
    assert!(!is_confirmed(upgraded_store(STOLEN).0), "an offer confirms the guess");
}
