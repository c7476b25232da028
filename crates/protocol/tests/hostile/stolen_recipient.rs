//! A stolen office that the victim answers or writes to.

use crate::rig::world::{STOLEN, VICTIM, World};
use crate::{NETWORK, TICK, assert_friend_is_served, field_office};
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::{Account, LinkReport, Talk};
use splitmesh_protocol::{OfficeConfig, Time};

/// Claims the first `slots` of each operator.
fn report_links(world: &mut World, slots: u16, downlink_kbit_s: Option<u32>) {
    let is_claimed = |slot: &Slot| slot.index < slots;
    let slots = LinkReport::listing(NETWORK.roster.relays().map(|(slot, _)| slot).filter(is_claimed));
    let report =
        LinkReport { version: world.thief.stamp.count as u32, slots, downlink_kbit_s, ..LinkReport::default() };
    let talk = world.thief.talk(|talk| talk.report = Some(report));
    world.inject(&talk);
}

/// Grants all, and says that nothing has come.
fn deny_everything(world: &mut World) {
    let (offer_count, grant) = (u64::MAX, u64::MAX);
    let account = Account { offer_count, grant, partials: Some(Vec::new()), idle_ms: 1000, ..Account::default() };
    let talk = world.thief.talk(|talk| talk.account = Some(account));
    world.inject(&talk);
}

#[test]
fn asking_for_answers_does_not_fill_the_uplink() {
    assert_friend_is_served(&mut field_office(), 100, |world| {
        let talk = world.thief.talk(|talk| talk.ask = Talk::MAX_LANES);
        world.inject(&talk);
    });
}

#[test]
fn provoking_challenges_does_not_fill_the_uplink() {
    assert_friend_is_served(&mut field_office(), 100, |world| {
        let talk = world.thief.talk(|talk| (talk.ask, talk.echo) = (Talk::MAX_LANES, None));
        world.inject(&talk);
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
        assert_eq!(world.victim.outbox[&id].keying.as_ref().unwrap().shape.k, 1);
    }
}

#[test]
fn a_recipient_that_alternates_its_links_has_one_swollen_message_at_a_time() {
    let mut world = World::new(&NETWORK, OfficeConfig::default());
    world.introduce_thief();
    for _ in 0..10 {
        for (slots, len) in [(10, 0), (3, 500_000)] {
            report_links(&mut world, slots, None);
            world.send(VICTIM, STOLEN, len);
            // A wasteful plan is first held back for as long as it would take to send.
            world.run_for(if slots == 3 { Time::from_secs(2) } else { TICK });
        }
    }
    let used = world.victim.office.status(world.now).memory_bytes;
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

/// An honest recipient says the same when a partition lets only a trickle through.
#[test]
fn a_trickle_slows_a_sender_only_to_an_eighth_of_the_declared_rates() {
    let mut world = World::new(&NETWORK, OfficeConfig { uplink_kbit_s: Some(8_000), ..OfficeConfig::default() });
    world.introduce_thief();
    report_links(&mut world, 10, Some(8_000));
    let before_the_ask = world.thief.heard;
    world.send(VICTIM, STOLEN, 8_000_000);
    let mut bytes_sent_in = |seconds| {
        let before = world.victim.sent_bytes;
        for _ in 0..seconds {
            let account = Account { grant: u64::MAX, arriving_kbit_s: 40, ..Account::default() };
            let talk = world.thief.talk(|talk| (talk.account, talk.echo) = (Some(account), before_the_ask));
            world.inject(&talk);
            world.run_for(Time::from_secs(1));
        }
        world.victim.sent_bytes - before
    };
    bytes_sent_in(6);
    let kbit_s = bytes_sent_in(10) / 1250;
    assert!((900..1100).contains(&kbit_s), "{kbit_s} kbit/s");
}
