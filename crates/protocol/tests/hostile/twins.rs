//! Two copies of one office. Where one comes back after the other has served, the thief mostly plays both.

use crate::rig::driver::{Driver, content};
use crate::rig::thief::queue_offer;
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::{NETWORK, TICK};
use splitmesh_protocol::store::{Command, Content, Era, Tables};
use splitmesh_protocol::wire::{Offer, QueueOffer, Settled};
use splitmesh_protocol::{Incarnation, LinkAction, Machine, OfficeConfig, Stream, Time};
use splitmesh_sharing::{Envelope, Origin, Shape};
use std::ops::Range;
use std::sync::Arc;

pub const CURSORS_KEPT: usize = 4;
const ORIGINAL: Incarnation = Incarnation(0);
pub const CHANNELS: u64 = 10;

/// The first of its channel, as the start with the incarnation's number accepts it.
pub fn message(incarnation: Incarnation, seq: u64, epoch: u32) -> Content {
    let key = Era::key_hash(NETWORK.offices[STOLEN.0 as usize].public()) as u16;
    let origin = Some(Origin { key: key.try_into().unwrap(), epoch, start: incarnation.0 as u32 });
    let envelope = Envelope { channel: Some(format!("c{seq}")), position: Some(0), origin, ..Envelope::default() };
    Content { envelope, ..content(seq, 10) }
}

/// Each message is collected at once. Returns how many were delivered.
pub fn write(world: &mut World, incarnation: Incarnation, seqs: Range<u64>) -> usize {
    let before = world.victim.inbox.len();
    world.thief.serial.incarnation = incarnation;
    world.introduce_thief();
    for seq in seqs {
        let content = message(incarnation, seq, 0);
        let queues = vec![QueueOffer { stream: Stream::of(&content.envelope), ..queue_offer(None, 0..1, 1) }];
        let settled = Some(Settled { below_seq: seq, next_seq: seq + 1 });
        let offer = Offer { queues, epoch: Some(0), settled, ..Offer::default() };
        let control = world.thief.control(|control| control.offer = Some(offer));
        let shape = Shape::new(3, 1, 2, 4096).unwrap();
        let shares = world.thief.carry(incarnation, seq, shape, &content);
        [control].iter().chain(&shares).for_each(|body| world.inject(body));
        world.run_for(TICK);
        let last = Vec::from_iter(world.victim.inbox.last().map(|(id, _)| *id));
        world.victim.apply(world.now, &Command::Collect(last));
    }
    world.victim.inbox.len() - before
}

pub fn forgetful_world() -> World {
    let mut config = OfficeConfig::default();
    Arc::make_mut(&mut config.tuning).office.cursors_kept = CURSORS_KEPT;
    World::new(&NETWORK, config)
}

/// The original never heard of its last message's delivery, and offers it again. Then it writes a new one.
fn assert_no_repeat_after(starts_of_the_copy: u64) {
    let mut world = forgetful_world();
    for start in 0..=starts_of_the_copy {
        assert_eq!(write(&mut world, Incarnation(start), 0..CHANNELS), CHANNELS as usize);
    }
    assert_eq!(write(&mut world, ORIGINAL, CHANNELS - 2..CHANNELS), 0, "collected mail came again");
    assert_eq!(write(&mut world, ORIGINAL, CHANNELS..CHANNELS + 1), 1);
}

#[test]
fn an_office_repeats_nothing_after_its_copy_has_restarted_and_used_many_channels() {
    (1..=CURSORS_KEPT as u64).for_each(assert_no_repeat_after);
}

/// A recipient must forget a sender's old starts some time, so here the original is a real office.
#[test]
fn an_office_repeats_nothing_unmarked_however_often_its_copy_has_restarted() {
    assert_repeat_is_marked(true);
}

#[test]
fn mail_that_only_its_copy_had_sent_is_marked_however_often_that_has_restarted() {
    assert_repeat_is_marked(false);
}

/// Expected to fail: the recipient keeps a watermark for only so many starts.
#[test]
#[should_panic(expected = "collected mail came again")]
fn an_office_repeats_nothing_however_often_its_copy_has_restarted() {
    let (mut world, unanswered) = after_many_starts_of_a_copy(true);
    assert!(world.victim.tables.incoming(unanswered).unwrap().is_none(), "collected mail came again");
}

/// The original has returned. Also gives the message whose receipt it had not heard.
fn after_many_starts_of_a_copy(has_original_sent_it: bool) -> (World, splitmesh_protocol::MessageId) {
    let mut world = forgetful_world();
    let deliver = |world: &mut World, channel: Option<String>| {
        let content = Content { envelope: Envelope { channel, ..Envelope::default() }, ..content(0, 10) };
        let id = world.friend.accept_content(world.now, VICTIM, content);
        world.run_for(Time::from_secs(1));
        assert_eq!(world.victim.inbox.last().map(|(id, _)| *id), Some(id));
        world.victim.apply(world.now, &Command::Collect(vec![id]));
        world.run_for(Time::from_secs(1));
        id
    };
    let unanswered = if has_original_sent_it {
        deliver(&mut world, None);
        world.is_friend_deaf = true;
        deliver(&mut world, None)
    } else {
        world.send(FRIEND, VICTIM, 10)
    };
    world.is_friend_deaf = false;
    let restart = |world: &mut World| {
        let next = Driver::on(world.friend.tables.clone(), &NETWORK, FRIEND.0 as usize, OfficeConfig::default());
        let last = std::mem::replace(&mut world.friend, next);
        world.run_for(Time::from_secs(2));
        world.victim.apply(world.now, &Command::Collect(vec![unanswered]));
        (0..CHANNELS).for_each(|channel| _ = deliver(world, Some(format!("c{channel}"))));
        last
    };
    let original = restart(&mut world);
    (0..CURSORS_KEPT + 2).for_each(|_| _ = restart(&mut world));
    world.friend = original;
    world.run_for(Time::from_secs(60));
    (world, unanswered)
}

fn assert_repeat_is_marked(has_original_sent_it: bool) {
    let (mut world, unanswered) = after_many_starts_of_a_copy(has_original_sent_it);
    let again =
        world.victim.tables.incoming(unanswered).unwrap().expect("the recipient has not forgotten the original");
    assert!(again.in_doubt, "collected mail came again unmarked");
    let new = world.send(FRIEND, VICTIM, 10);
    world.run_for(Time::from_secs(5));
    assert!(!world.victim.tables.incoming(new).unwrap().unwrap().in_doubt);
}

/// Its line may be only a moment late, and what a copy accepts before it stands down does not leave.
#[test]
fn a_start_whose_dials_are_refused_still_gives_a_twin_time_to_show() {
    let mut office = Driver::new(&NETWORK, 0, OfficeConfig::default()).office;
    let mut waits_at = |now| {
        office.advance(now);
        while let Some(action) = office.poll_link() {
            if let LinkAction::Dial { link, .. } = action {
                office.on_closed(now, link);
                office.advance(now);
            }
        }
        office.awaits_epoch()
    };
    assert_eq!([0, 4, 5].map(|second| waits_at(Time::from_secs(second))), [true, true, false]);
}
