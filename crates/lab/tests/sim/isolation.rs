//! A slow, absent, full or hostile peer must not hold up mail between others.

use crate::support::*;
use splitmesh_lab::sim::{Options, Reader, Sim, Thief, uniform_workload};
use splitmesh_lab::workload::{Action, Claims, Jam, Node, Target};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_sharing::Shape;
use std::time::Duration;

const THIRD: usize = 2;

#[test]
fn backlogs_for_thin_links_do_not_delay_mail_for_a_fast_office() {
    for (slow_offices, bytes) in [(2, 4 << 20), (40, 1 << 20)] {
        let mut workload = uniform_workload(12, 72, 2 + slow_offices);
        workload.offices[..2].iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (100.0, 100.0));
        workload.offices[2..].iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (0.512, 0.512));
        let mut sim = up(&workload);
        introduce(&mut sim);
        (2..2 + slow_offices).for_each(|slow| _ = sim.send(SENDER, slow, bytes));
        sim.run_for(seconds(2));
        let row = sim.send(SENDER, RECIPIENT, 1 << 20);
        assert_read_within(&mut sim, row, seconds(1));
    }
}

#[test]
fn probes_for_1000_absent_offices_take_a_twentieth_of_a_thin_uplink() {
    let mut workload = uniform_workload(12, 72, 1_002);
    workload.offices[SENDER].up_mbit_s = 0.384;
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    act(&mut sim, (0..12).map(Target::Operator).chain([office(SENDER), office(RECIPIENT)]).map(Action::Start));
    sim.run_for(minutes(1));
    introduce(&mut sim);
    let before = sim.pipes(Node::Office(SENDER)).0.bytes;
    (2..1_002).for_each(|absent| _ = sim.send(SENDER, absent, 1_000));
    sim.run_for(minutes(1));
    let bit_s = (sim.pipes(Node::Office(SENDER)).0.bytes - before) * 8 / 60;
    assert!(bit_s <= 384_000 / 20, "{bit_s} bit/s");
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    assert_read_within(&mut sim, row, seconds(2));
}

#[test]
fn news_for_relays_leaves_probes_most_of_their_part_of_a_very_thin_uplink() {
    let [alone, with_news] = [false, true].map(|keeps_sending| {
        let mut workload = uniform_workload(12, 72, 202);
        workload.offices[SENDER].up_mbit_s = 0.056;
        let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
        act(&mut sim, (0..12).map(Target::Operator).chain([office(SENDER)]).map(Action::Start));
        sim.run_for(minutes(3));
        (2..202).for_each(|absent| _ = sim.send(SENDER, absent, 100));
        sim.run_for(minutes(2));
        let probed = |sim: &Sim| sim.status(SENDER).unwrap().counters.sent_bytes.control;
        let before = probed(&sim);
        for _ in 0..40 {
            keeps_sending.then(|| sim.send(SENDER, 2, 100));
            sim.run_for(seconds(15));
        }
        probed(&sim) - before
    });
    assert!(with_news > alone / 2, "{with_news} of {alone} bytes");
}

#[test]
fn probes_for_2993_absent_offices_take_300_kbit_s_of_a_fast_uplink() {
    let mut workload = uniform_workload(12, 72, 2_995);
    workload.offices[SENDER].up_mbit_s = 100.0;
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    act(&mut sim, (0..12).map(Target::Operator).chain([office(SENDER), office(RECIPIENT)]).map(Action::Start));
    sim.run_for(seconds(10));
    let before = sim.pipes(Node::Office(SENDER)).0.bytes;
    let rows: Vec<usize> = (1..2_995).map(|to| sim.send(SENDER, to, 1_000)).collect();
    assert_read_within(&mut sim, rows[0], seconds(5));
    sim.run_for(minutes(5));
    let kbit_s = (sim.pipes(Node::Office(SENDER)).0.bytes - before) * 8 / 300_000;
    assert!(kbit_s <= 300, "{kbit_s} kbit/s");
    // It has never met the sender, so only a probe can find it.
    act(&mut sim, [Action::Start(office(1_000))]);
    assert!(sim.run_until(minutes(1), |sim| sim.wait_of(rows[999]).is_some()));
}

#[test]
fn a_stolen_office_that_floods_a_link_with_junk_has_its_lanes_muted() {
    let mut workload = uniform_workload(12, 72, 3);
    workload.offices[RECIPIENT].down_mbit_s = 8.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    let (mut thief, mut rows) = (Thief::new(&sim, THIRD, RECIPIENT).unwrap(), Vec::new());
    for tick in 1..1_200 {
        thief.send_junk(&mut sim, 125_000);
        sim.run_for(ms(100));
        rows.extend((tick % 100 == 0).then(|| sim.send(SENDER, RECIPIENT, 100_000)));
    }
    rows.into_iter().for_each(|row| assert_read_within(&mut sim, row, seconds(2)));
    assert_eq!((count_of(&sim, "junk_flood") > 0, count_of(&sim, "muted")), (true, 0));
}

/// An open bug. The recipient sees nothing of the flood until it has queued on its line.
#[test]
#[should_panic(expected = "a thief held up another office's mail")]
fn one_frame_of_a_thief_on_each_link_does_not_bury_a_thin_line() {
    let mut workload = uniform_workload(12, 240, 3);
    workload.offices[RECIPIENT].down_mbit_s = 0.4;
    workload.offices[THIRD].up_mbit_s = 100.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    let before = sim.send(SENDER, RECIPIENT, 1_000);
    assert_read_within(&mut sim, before, seconds(5));
    Thief::new(&sim, THIRD, RECIPIENT).unwrap().send_shares(
        &mut sim,
        Shape::new(240, 40, 200, 8 << 20).unwrap(),
        0..240,
    );
    sim.run_for(seconds(2));
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    assert!(sim.run_until(minutes(10), |sim| sim.wait_of(row).is_some()));
    let wait = sim.wait_of(row).unwrap();
    assert!(wait <= seconds(30), "a thief held up another office's mail for {wait:?}");
}

#[test]
fn a_sender_that_fills_its_share_of_a_disk_is_told_so_and_leaves_room_for_others() {
    let mut sim = network(3);
    sim.set_faults(RECIPIENT, |office| (office.inbox_limit, office.reader) = (Some(20 << 20), Reader::Peeks));
    let flood = send_many(&mut sim, 40, 1 << 20);
    sim.run_for(minutes(3));
    assert!((5..20).contains(&sim.readings().len()), "{}", sim.readings().len());
    assert_eq!(sim.activity(flood[39]), Some(Activity::Waiting(Reason::RecipientFull)));
    for (from, to) in [(THIRD, RECIPIENT), (RECIPIENT, THIRD)] {
        let row = sim.send(from, to, 1 << 20);
        assert_read_within(&mut sim, row, seconds(2));
    }
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn a_sender_that_refuses_mail_asks_whether_its_spares_have_been_collected() {
    let mut sim = network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    let spare = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(10));
    filter_control(&mut sim, RECIPIENT, SENDER, |_| false);
    sim.discard(sim.id(spare).unwrap());
    sim.run_for(seconds(5));
    sim.set_filter(None);
    sim.run_for(seconds(30));
    assert_eq!(sim.progress(spare), Some(Progress::Delivered), "the receipt was not lost");
    sim.set_faults(SENDER, |office| office.outbox_room = Some(0));
    sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(seconds(5));
    assert_eq!(sim.progress(spare), Some(Progress::Collected));
}

/// Every honest relay is 40 ms from both offices.
fn p90_wait(tricks: &[Jam]) -> Duration {
    let mut workload = uniform_workload(12, 240, 2);
    workload.delays_ms = vec![vec![40.0]];
    for relay in 0..6 {
        workload.relays[relay].claims = Claims { site: Some(format!("site-{relay}")), mbit_s: Some(100_000.0) };
    }
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    act(&mut sim, (0..6).flat_map(|relay| tricks.iter().map(move |&jam| Action::Jam { relay, jam })));
    sim.bring_up();
    let send = |turn: usize| {
        sim.run_for(seconds([1, 3, 20][turn % 3]));
        sim.send(SENDER, RECIPIENT, [4_000, 600_000][turn % 2])
    };
    let rows: Vec<usize> = (0..60).map(send).collect();
    assert_all_delivered(&mut sim, minutes(10));
    let mut waits: Vec<Duration> = rows.into_iter().map(|row| sim.wait_of(row).unwrap()).collect();
    waits.sort();
    waits[54]
}

#[test]
fn six_jammers_that_pose_as_the_nearest_and_hold_control_frames_add_a_few_round_trips() {
    let (usual, round_trip) = (p90_wait(&[]), ms(180));
    for last in [Jam::Stall, Jam::DropControl { fraction: 1.0 }, Jam::Drop { fraction: 1.0 }] {
        let wait = p90_wait(&[Jam::EarlyPong, Jam::Pick { offices: [SENDER, RECIPIENT] }, last]);
        assert!(wait <= usual + 4 * round_trip, "{wait:?} against {usual:?}, with {last:?}");
    }
}
