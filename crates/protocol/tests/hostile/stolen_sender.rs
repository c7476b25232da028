//! A stolen office that writes to the victim.

use crate::rig::driver::content;
use crate::rig::thief::{manifest, queue_offer};
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::rig::{found, heap_of};
use crate::{NETWORK, TICK, field_office};
use splitmesh_protocol::store::Command;
use splitmesh_protocol::wire::{Body, Control, Demand, Frame, Offer, QueueOffer, TransferId, Want};
use splitmesh_protocol::{Incarnation, OfficeConfig, Time};
use splitmesh_roster::founding::Blueprint;
use splitmesh_sharing::Shape;

const LIVING: Incarnation = Incarnation(0);

fn offer(world: &mut World, queues: impl IntoIterator<Item = QueueOffer>, bytes: u32) {
    let want = Want { id: TransferId(0), priority: 1, sent: 0, end: bytes.into(), space: bytes };
    let demand = (bytes > 0).then_some(Demand { wants: vec![want], kbit_s: None, share_len: 0 });
    let offer = Offer { queues: queues.into_iter().collect(), demand, epoch: Some(0), ..Offer::default() };
    let body = world.thief.control(|control| (control.offer, control.ask) = (Some(offer), 1));
    world.inject(&body);
}

fn offer_living(world: &mut World, bytes: u32) {
    offer(world, [queue_offer(None, 0..0, 0)], bytes);
}

fn supply(world: &mut World, incarnation: Incarnation, seq: u64, padded_to: usize) {
    let bodies = world.thief.message(incarnation, seq, Shape::new(9, 1, 8, padded_to).unwrap(), 0);
    bodies.iter().for_each(|body| world.inject(body));
}

fn most_cursors() -> usize {
    splitmesh_protocol::OfficeTuning::default().most_cursors
}

/// Each has one message, which is no longer owed.
fn invent_queues(world: &mut World, offers: std::ops::Range<u64>) {
    let each = Control::MAX_QUEUES as u64;
    for count in offers {
        offer(world, (1..=each).map(|ended| queue_offer(Some(count * each + ended), 0..0, 1)), 0);
        world.run_for(TICK);
    }
}

#[test]
fn an_offer_of_invented_queues_is_written_only_once_and_few_are_kept() {
    let mut world = field_office();
    invent_queues(&mut world, 0..100);
    world.run_for(Time::from_secs(1));
    let commands = world.victim.durable_commands;
    invent_queues(&mut world, 99..100);
    world.introduce_thief();
    assert_eq!(world.victim.durable_commands, commands);
    let kept = world.victim.tables.open().cursors.len();
    assert!((1..=most_cursors()).contains(&kept), "{kept} cursors are kept");
}

#[test]
fn past_the_most_unfinished_transfers_a_stray_one_gives_way_to_each_new_one() {
    let (mut world, shape) = (field_office(), Shape::new(2, 1, 1, 4096).unwrap());
    for seq in 0..Control::MAX_TRANSFERS as u64 + 5 {
        let body = world.thief.noise(&manifest(LIVING, seq, shape), 0, 0);
        world.jam(&Frame::Deliver { from: STOLEN, via: None, body: &body }.encode());
    }
    assert_eq!(world.victim.office.status(world.now).counters.evictions, 5);
}

#[test]
fn invented_queues_do_not_pile_up_behind_a_slow_disk() {
    let mut world = field_office();
    world.victim.disk_stalled = true;
    invent_queues(&mut world, 0..50);
    let waiting = world.victim.unsynced.len();
    assert!((1..1000).contains(&waiting), "{waiting} commands wait");
}

#[test]
fn queues_with_uncollected_mail_are_limited_too_and_go_on_once_it_is_collected() {
    let mut world = field_office();
    let start_afresh_and_send = |world: &mut World, incarnation| {
        world.thief.serial.incarnation = Incarnation(incarnation);
        world.introduce_thief();
        offer_living(world, 0);
        supply(world, Incarnation(incarnation), 0, 4096);
        world.run_for(Time::from_secs(1));
    };
    (0..5_000).for_each(|incarnation| start_afresh_and_send(&mut world, incarnation));
    assert_eq!(world.victim.inbox.len(), most_cursors());
    world.victim.apply(world.now, &Command::Collect(vec![world.victim.inbox[0].0]));
    world.run_for(Time::from_secs(5));
    assert_eq!(world.victim.inbox.len(), most_cursors() + 1);
}

#[test]
fn padding_counts_while_a_message_waits_for_the_disk() {
    let mut world = field_office();
    world.victim.disk_stalled = true;
    offer_living(&mut world, 0);
    (0..100).for_each(|seq| supply(&mut world, LIVING, seq, 1 << 20));
    let heap = heap_of((world.victim.office, world.victim.unsynced));
    assert!(heap < OfficeConfig::default().memory_bytes, "it holds {heap} bytes");
}

#[test]
fn fifty_thousand_messages_one_share_short_cost_little() {
    let mut world = field_office();
    offer_living(&mut world, u32::MAX);
    let shape = Shape::new(2, 1, 1, 4096).unwrap();
    (0..50_000).rev().for_each(|seq| world.inject(&world.thief.noise(&manifest(LIVING, seq, shape), 0, 0)));
    world.send(FRIEND, VICTIM, 100);
    world.run_for(10 * TICK);
    assert_eq!(world.victim.received_from(FRIEND).len(), 1);
    let heap = heap_of(world.victim.office);
    assert!(heap < 8 << 20, "it holds {heap} bytes");
}

#[test]
fn shares_under_a_seized_key_are_dropped_with_it_even_if_they_had_credit() {
    let mut world = field_office();
    offer_living(&mut world, 1 << 20);
    supply(&mut world, LIVING, 1, 4096);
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
    let slots: Vec<(u16, u16)> = network.roster.relays().map(|(slot, _)| (slot.operator.0, slot.index)).collect();
    for some in slots.chunks(Control::MAX_PLEASE_LINK) {
        let offer = Offer { please_link: Some(some.into()), ..Offer::default() };
        let body = world.thief.control(|control| control.offer = Some(offer));
        world.inject(&body);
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
        offer_living(&mut world, u32::from(shape.n) * shape.share_len);
        let manifest = manifest(LIVING, 0, shape);
        for index in 1..shape.n {
            for stripe in 0..manifest.train.stripes().min(64) as u16 {
                world.inject(&world.thief.noise(&manifest, index, stripe));
            }
        }
        let heap = heap_of(world.victim.office);
        assert!(heap < OfficeConfig::default().memory_bytes, "it holds {heap} bytes for k = {k}");
    }
}

#[test]
fn a_sender_with_credit_and_a_heap_of_other_shares_leaves_room_for_a_large_message() {
    let mut world = field_office();
    offer_living(&mut world, u32::MAX);
    let shape = Shape::new(500, 250, 250, 4 << 20).unwrap();
    let mut places = (0..).flat_map(|seq| (0..490).map(move |index| (seq, index)));
    let mut trickle = |world: &mut World| {
        let (seq, index) = places.next().unwrap();
        world.inject(&world.thief.noise(&manifest(LIVING, seq, shape), index, 0));
    };
    (0..4 * 490).for_each(|_| trickle(&mut world));
    assert!(world.victim.office.status(world.now).memory_bytes > 8 << 20);
    world.send(FRIEND, VICTIM, 5 << 20);
    for _ in 0..20 {
        trickle(&mut world);
        world.run_for(Time::from_secs(3));
    }
    assert_eq!(world.victim.received_from(FRIEND).len(), 1);
}

/// Until then it would offer that message again to a recipient that lost its disk.
#[test]
fn nothing_overtakes_an_unproved_queue_until_its_sender_has_let_it_go() {
    let mut world = field_office();
    offer(&mut world, [queue_offer(Some(1), 0..1, 1)], 0);
    supply(&mut world, Incarnation(1), 0, 4096);
    assert_eq!(world.victim.inbox.len(), 1);
    for (owed, delivered) in [(0..1, 1), (0..0, 2)] {
        offer(&mut world, [queue_offer(Some(2), owed, 1), queue_offer(None, 0..1, 1)], 0);
        [Incarnation(2), LIVING].into_iter().for_each(|incarnation| supply(&mut world, incarnation, 0, 4096));
        assert_eq!(world.victim.inbox.len(), delivered);
    }
    assert_eq!(world.victim.inbox[1].0.incarnation, LIVING);
}

#[test]
fn a_patch_delivers_only_a_signed_message_of_which_it_has_the_true_share() {
    for (is_signed, flip, delivered) in [(true, 0, 1), (true, 1, 0), (false, 0, 0)] {
        let mut world = field_office();
        offer_living(&mut world, 0);
        let (base, content) = (manifest(LIVING, 0, Shape::new(3, 1, 2, 4096).unwrap()), content(0, 100));
        let bodies = world.thief.share(&base, is_signed.then(|| world.thief.sign(LIVING, 0, &content)), &content);
        let Ok(Body::Shares(first)) = Body::parse(&bodies[0]) else { unreachable!() };
        let patch = [0; 4].into_iter().chain(first.data.iter().map(|byte| byte ^ flip)).collect();
        bodies[1..].iter().chain(&world.thief.patch(&base, patch)).for_each(|body| world.inject(body));
        world.run_for(Time::from_secs(1));
        assert_eq!(world.victim.tables.header.received, delivered);
    }
}
