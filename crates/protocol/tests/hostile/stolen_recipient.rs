//! A stolen office that the victim answers or writes to.

use crate::rig::thief::holding_all;
use crate::rig::world::{STOLEN, VICTIM, World};
use crate::{NETWORK, TICK, assert_friend_is_served, field_office, keep_up};
use splitmesh_flow::Slot;
use splitmesh_protocol::store::Command;
use splitmesh_protocol::wire::{Ack, Control, LinkReport, QueueAck};
use splitmesh_protocol::{OfficeConfig, Ranges, Time};

/// Claims the first `slots` of each operator.
fn report_links(world: &mut World, slots: u16, downlink_kbit_s: Option<u32>) {
    let is_claimed = |slot: &Slot| slot.index < slots;
    let slots = LinkReport::listing(NETWORK.roster.relays().map(|(slot, _)| slot).filter(is_claimed));
    let report =
        LinkReport { version: world.thief.serial.count as u32, slots, downlink_kbit_s, ..LinkReport::default() };
    let body = world.thief.control(|control| control.report = Some(report));
    world.inject(&body);
}

/// Grants all, and says that nothing has come.
fn deny_everything(world: &mut World) {
    let ack = Ack { answers: world.thief.offer_heard, first_window: Some(u32::MAX), ..Ack::default() };
    let body = world.thief.control(|control| control.ack = Some(ack));
    world.inject(&body);
}

#[test]
fn asking_for_answers_does_not_fill_the_uplink() {
    assert_friend_is_served(&mut field_office(), 100, |world| {
        let body = world.thief.control(|control| control.ask = Control::MAX_LANES);
        world.inject(&body);
    });
}

#[test]
fn provoking_challenges_does_not_fill_the_uplink() {
    assert_friend_is_served(&mut field_office(), 100, |world| {
        let body = world.thief.control(|control| (control.ask, control.echo) = (Control::MAX_LANES, None));
        world.inject(&body);
    });
}

#[test]
fn endless_repairs_do_not_fill_the_uplink() {
    let mut world = field_office();
    report_links(&mut world, 10, None);
    (0..20).for_each(|_| _ = world.send(VICTIM, STOLEN, 50_000));
    assert_friend_is_served(&mut world, 100, deny_everything);
    assert!(world.victim.office.status(world.now).counters.repairs > 20);
}

/// On so few links a message grows about 40 times, and at that rate it takes many minutes.
#[test]
fn a_starved_and_slow_recipient_does_not_take_the_memory_for_sending() {
    for len in [150_000, 500_000] {
        let mut world = field_office();
        report_links(&mut world, 3, Some(64));
        let id = world.send(VICTIM, STOLEN, len);
        assert_friend_is_served(&mut world, len, deny_everything);
        assert_eq!(world.victim.sent(id).keying.as_ref().unwrap().shape.k, 1);
    }
}

#[test]
fn a_recipient_that_alternates_its_links_has_one_swollen_message_at_a_time() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    world.introduce_thief();
    let mut used = 0;
    for _ in 0..10 {
        for (slots, len) in [(10, 0), (3, 500_000)] {
            report_links(&mut world, slots, None);
            world.send(VICTIM, STOLEN, len);
            // A wasteful plan is first held back for as long as it would take to send.
            for _ in 0..if slots == 3 { Time::from_secs(2).div_duration_f64(TICK) as u32 } else { 1 } {
                world.run_for(TICK);
                used = used.max(world.victim.office.status(world.now).memory_bytes);
            }
        }
    }
    assert!((15 << 20..30 << 20).contains(&used), "{used} bytes are in use");
}

#[test]
fn false_reports_of_lost_links_cost_a_few_pings_and_no_link() {
    let mut world = field_office();
    let upkeep = |world: &World| world.victim.office.status(world.now).counters.sent_bytes.upkeep;
    let before = upkeep(&world);
    crate::keep_up(&mut world, 60, &mut |world| {
        report_links(world, 1, None);
        assert_eq!(world.victim.office.status(world.now).links_up, 120);
    });
    let bytes_s = (upkeep(&world) - before) as usize / 60;
    assert!((100..crate::UPLINK_BYTES_S / 50).contains(&bytes_s), "{bytes_s} bytes a second");
}

/// The rig's store refuses a second key.
#[test]
fn asking_again_for_a_message_whose_key_is_not_yet_stored_does_not_key_it_twice() {
    for acks in [&[true][..], &[false, true]] {
        let mut world = field_office();
        report_links(&mut world, 10, None);
        world.send(VICTIM, STOLEN, 100);
        keep_up(&mut world, 1, &mut deny_everything);
        world.victim.disk_stalled = true;
        let id = world.send(VICTIM, STOLEN, 100);
        keep_up(&mut world, 1, &mut deny_everything);
        assert!(world.victim.unsynced.iter().any(|command| matches!(command, Command::Key { .. })));
        for &is_damaged in acks {
            let both = |is_so: bool| Ranges::from(0..if is_so { 2 } else { 0 });
            let queue = QueueAck { damaged: both(is_damaged), ..holding_all(&world.victim) };
            let ack = Ack { queues: vec![queue], first_window: Some(u32::MAX), ..Ack::default() };
            let body = world.thief.control(|control| control.ack = Some(ack));
            world.inject(&body);
            world.run_for(TICK);
        }
        world.victim.disk_stalled = false;
        world.run_for(Time::from_secs(1));
        assert!(world.victim.sent(id).keying.is_some());
    }
}

/// An honest peer that has lost every greeting answers only with challenges, which hold no report.
#[test]
fn a_peer_is_greeted_until_it_holds_a_report() {
    let mut world = field_office();
    for (report_held, is_greeted) in [(0, true), (0, true), (0, true), (1, false)] {
        let body = world.thief.control(|control| (control.ask, control.report_held) = (2, report_held));
        world.inject(&body);
        world.run_for(TICK);
        assert_eq!(world.thief.was_greeted, is_greeted);
    }
}
