//! Relays and strangers that abuse a link's upkeep.

use crate::rig::heap_of;
use crate::rig::relay_script::Bench;
use crate::rig::thief::{Thief, manifest};
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::{NETWORK, UPLINK_BYTES_S, field_office, keep_up};
use splitmesh_flow::Policy;
use splitmesh_protocol::wire::{Frame, Refusal, tag_key};
use splitmesh_protocol::{Incarnation, Machine, OfficeConfig, Time};
use splitmesh_roster::{Card, OfficeId, PublicKey, Versions};
use splitmesh_sharing::Shape;

fn ask_for_the_whole_roster() -> Vec<u8> {
    Frame::Sync { versions: Versions::default(), mutual: true, to_stranger: false }.encode()
}

#[test]
fn false_digests_do_not_keep_a_revocation_from_an_office() {
    // At one a second the jammer is not shut out.
    for ticks_apart in [1, 50] {
        let (mut world, mut network, mut ticks) = (field_office(), NETWORK.clone(), 0..);
        network.revoke(STOLEN).unwrap();
        world.roster = network.roster;
        keep_up(&mut world, 10, &mut |world| {
            if ticks.next().unwrap() % ticks_apart == 0 {
                world.jam(
                    &Frame::Pong {
                        roster_digest: 0,
                        clock_ms: None,
                        edition: NETWORK.roster.edition(),
                        is_unconfirmed: None,
                        lead: None,
                        lead_showing: None,
                        caveats: None,
                        unlisted_anchors: None,
                    }
                    .encode(),
                );
            }
        });
        assert!(world.victim.office.roster().office(STOLEN).unwrap().revoked);
    }
}

#[test]
fn six_jammers_asking_for_the_roster_would_take_under_a_tenth_of_the_uplink() {
    let mut world = field_office();
    let before = world.victim.sent_bytes;
    keep_up(&mut world, 300, &mut |world| world.jam(&ask_for_the_whole_roster()));
    let sent = world.victim.sent_bytes - before;
    assert!((20_000..300 * UPLINK_BYTES_S / 60).contains(&sent), "{sent} bytes went to one");
}

#[test]
fn connecting_again_does_not_fetch_the_roster_again() {
    let mut bench = Bench::new(&NETWORK);
    let mut fetch = || {
        let link = bench.connect(NETWORK.offices[STOLEN.0 as usize].public());
        bench.relay.on_frame(bench.now, link, &ask_for_the_whole_roster());
        let pages = std::iter::from_fn(|| {
            let page = bench.turn().len();
            bench.relay.on_frame(bench.now, link, &Frame::NextPage.encode());
            (page > 0).then_some(page)
        });
        pages.sum::<usize>()
    };
    assert!(fetch() > 10);
    assert_eq!(fetch(), 0);
}

/// Every card that is taken goes to every node, and to its disk.
#[test]
fn cards_are_rationed_whoever_bears_them() {
    for (bearer, allowed) in [(PublicKey([9; 32]), 0), (NETWORK.relays[1].public(), 2)] {
        let (mut bench, mut roster, mut taken) = (Bench::new(&NETWORK), NETWORK.roster.clone(), 0);
        for links in 1..=100 {
            let card = Card { links: Some(links), ..Card::default() };
            let update = roster.sign_card(&NETWORK.offices[STOLEN.0 as usize], card).unwrap();
            roster.apply(&update).unwrap();
            let link = bench.connect(bearer);
            bench.relay.on_frame(bench.now, link, &Frame::Update(Box::new(update)).encode());
            taken += usize::from(bench.relay.roster().digest() == roster.digest());
            bench.now += Time::from_millis(200);
        }
        assert_eq!(taken, allowed);
    }
}

#[test]
fn a_relay_passes_nothing_on_in_an_invented_name() {
    let mut bench = Bench::new(&NETWORK);
    bench.connect(NETWORK.offices[FRIEND.0 as usize].public());
    let jammer = bench.connect(NETWORK.relays[1].public());
    for from in [STOLEN, OfficeId(9999)] {
        bench.relay.on_frame(bench.now, jammer, &Frame::Pass { from, to: FRIEND, body: b"share" }.encode());
    }
    assert_eq!(bench.relay.stats().forwarded_frames, 1);
}

#[test]
fn one_relay_cannot_tell_a_working_office_that_it_is_revoked() {
    let mut world = field_office();
    world.jam(&Frame::Refused(Refusal::Revoked).encode());
    assert_eq!(world.victim.office.status(world.now).refused, None);
}

#[test]
fn forging_in_the_name_of_every_office_costs_little_memory() {
    let mut world = field_office();
    let shape = Shape::new(2, 1, 1, 4096).unwrap();
    let body = &world.thief.noise(&manifest(Incarnation(0), 0, shape), 0, 0);
    (3..300).for_each(|from| world.jam(&Frame::Deliver { from: OfficeId(from), via: None, body }.encode()));
    assert_eq!(world.victim.office.status(world.now).counters.dropped_frames, 297);
    let each = (heap_of(world.victim.office) - heap_of(field_office().victim.office)) / 297;
    assert!(each < 2000, "{each} bytes for each name");
}

/// A well tagged share of an honest office's old message. The thief's tools seal it, under that office's key.
fn old_share(from: OfficeId, seq: u64, index: u16) -> Vec<u8> {
    let secret = NETWORK.offices[from.0 as usize].agree(NETWORK.roster.office(VICTIM).unwrap().key).unwrap();
    let mut sender = Thief::new(&NETWORK);
    sender.key = tag_key(&secret, NETWORK.roster.network(), from, VICTIM);
    let body = &sender.noise(&manifest(Incarnation(0), seq, Shape::new(100, 70, 20, 400_000).unwrap()), index, 0);
    Frame::Deliver { from, via: None, body }.encode()
}

/// A restarted office no longer knows which transfers had ended, so each old share begins one whose rest never comes.
#[test]
fn shares_that_a_jammer_held_over_a_restart_do_not_stop_grants() {
    // In the second run the restart also cut transfers short, after more shares than jammers could have held.
    for cut_short in [0, 200] {
        let before = World::new(&NETWORK, OfficeConfig::default());
        let mut world = World::with_store(&NETWORK, OfficeConfig::default(), before.victim.tables, None);
        let mut old = (0..).flat_map(|seq| (3..23).map(move |from| (OfficeId(from), seq)));
        for (from, seq) in old.by_ref().take(cut_short) {
            (0..=Policy::default().jammers).for_each(|index| world.jam(&old_share(from, seq, index)));
        }
        let mut release = |world: &mut World| {
            let (from, seq) = old.next().unwrap();
            world.jam(&old_share(from, seq, 0));
        };
        keep_up(&mut world, 10, &mut release);
        assert_eq!(world.victim.office.status(world.now).counters.dropped_frames, 0, "old shares were refused");

        // It is larger than any first window, so it needs grants.
        world.send(FRIEND, VICTIM, 5 << 20);
        keep_up(&mut world, 5, &mut release);
        assert_eq!(world.victim.inbox.len(), 1, "the honest message is held up, with {cut_short} cut short");
    }
}
