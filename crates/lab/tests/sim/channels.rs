//! Channels and priorities.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::Action;
use splitmesh_lab::workload::Priority;
use splitmesh_protocol::Stream;
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_sharing::Envelope;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

fn send_with(sim: &mut Sim, priority: Priority, bytes: usize) -> usize {
    sim.send_as(SENDER, RECIPIENT, bytes, Mail { priority, ..Mail::default() })
}

fn on_links_of(mbit_s: f64) -> Sim {
    let mut workload = uniform_workload(12, 240, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (mbit_s, mbit_s));
    up(&workload)
}

#[test]
fn an_urgent_note_passes_fifty_large_files_also_after_a_restart() {
    for (mbit_s, limit, restarts) in
        [(8.0, ms(500), false), (8.0, ms(500), true), (0.256, seconds(4), false), (0.256, seconds(4), true)]
    {
        println!("{mbit_s} Mbit/s, restarts: {restarts}");
        let mut sim = on_links_of(mbit_s);
        send_many(&mut sim, 50, 2_000_000);
        sim.run_for(seconds(5));
        if restarts {
            restart(&mut sim, SENDER);
            assert!(sim.run_until(minutes(2), |sim| sim.status(SENDER).unwrap().links_settled));
        }
        for _ in 0..5 {
            sim.run_for(ms(3_700));
            let row = send_with(&mut sim, Priority::Urgent, 4_000);
            assert_read_within(&mut sim, row, limit);
        }
        assert!(sim.readings().len() < 25);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_note_on_another_channel_does_not_wait_for_large_files() {
    let mut sim = on_links_of(8.0);
    send_many(&mut sim, 10, 2_000_000);
    sim.run_for(seconds(1));
    let row = sim.send_as(SENDER, RECIPIENT, 4_000, Mail { channel: Some(0), ..Mail::default() });
    assert_read_within(&mut sim, row, seconds(4));
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn urgent_mail_that_fills_the_link_does_not_starve_bulk_mail() {
    let mut sim = on_links_of(8.0);
    let urgent: Vec<usize> = (0..200).map(|_| send_with(&mut sim, Priority::Urgent, 200_000)).collect();
    let bulk = send_with(&mut sim, Priority::Bulk, 100_000);
    assert_all_delivered(&mut sim, minutes(3));
    assert!(sim.wait_of(bulk) < sim.wait_of(urgent[100]), "{:?}", sim.wait_of(bulk));
}

/// Whoever steals either office's key can open the control frames that a relay has recorded.
#[test]
fn an_offer_names_no_channel_and_a_new_store_numbers_them_afresh() {
    let mut sim = network(2);
    let streams = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = streams.clone();
    filter_control(&mut sim, SENDER, RECIPIENT, move |control| {
        seen.lock().unwrap().extend(control.offer.into_iter().flat_map(|offer| offer.queues).map(|queue| queue.stream));
        true
    });
    for action in [Action::Kill(office(SENDER)), Action::Wipe { office: SENDER }, Action::Kill(office(SENDER))] {
        sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(0), ..Mail::default() });
        assert!(sim.settle(minutes(1)));
        act(&mut sim, [action, Action::Start(office(SENDER))]);
    }
    let guess = Stream::by_name(&Envelope { channel: Some("channel-0".into()), ..Envelope::default() });
    let streams = streams.lock().unwrap();
    assert!(!streams.contains(&guess) && streams.len() == 2, "{streams:x?}");
}

/// The notes go round that many channels.
fn send_batch(sim: &mut Sim, (notes, bytes): (usize, usize), channels: usize) -> Vec<usize> {
    let mail = |nth| Mail { channel: Some(nth % channels), ..Mail::default() };
    (0..notes).map(|nth| sim.send_as(SENDER, RECIPIENT, bytes, mail(nth))).collect()
}

/// Counts the frames of shares that arrive from now on.
fn count_shares(sim: &mut Sim) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    let seen = count.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let is_share = matches!(frame, Frame::Deliver { body, .. } if matches!(Body::parse(body), Ok(Body::Shares(_))));
        seen.fetch_add(is_share.into(), Relaxed);
        true
    })));
    move || count.load(Relaxed)
}

#[derive(Clone, Copy, Debug)]
enum Way {
    AtOnce,
    SlowDisks,
    FromDisk,
    AfterTheRecipientsLoss,
}

/// The virtual time and the frames of shares that a batch takes.
fn cost_of_batch(mbit_s: f64, way: Way, batch: (usize, usize), channels: usize) -> (Duration, usize) {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (mbit_s, mbit_s));
    let mut sim = up(&workload);
    introduce(&mut sim);
    sim.run_for(seconds(10));
    match way {
        Way::AtOnce => {}
        Way::SlowDisks => [SENDER, RECIPIENT].into_iter().for_each(|at| sim.set_faults(at, |it| it.slowness = ms(100))),
        Way::FromDisk => act(&mut sim, [Action::Cut(office(SENDER))]),
        Way::AfterTheRecipientsLoss => sim.set_faults(RECIPIENT, |it| it.reader = Reader::Peeks),
    }
    if let Way::FromDisk = way {
        sim.run_for(minutes(1));
    }
    let rows = send_batch(&mut sim, batch, channels);
    match way {
        Way::AtOnce | Way::SlowDisks => {}
        Way::FromDisk => {
            sim.run_for(seconds(1));
            restart(&mut sim, SENDER);
            act(&mut sim, [Action::Heal(office(SENDER))]);
        }
        Way::AfterTheRecipientsLoss => {
            sim.run_for(minutes(1));
            act(&mut sim, [Action::Wipe { office: RECIPIENT }, Action::Start(office(RECIPIENT))]);
            sim.set_faults(RECIPIENT, |it| it.reader = Reader::Collects);
        }
    }
    let (shares, began) = (count_shares(&mut sim), sim.now());
    assert!(sim.settle(minutes(20)));
    let waits = rows.iter().map(|row| sim.wait_of(*row).unwrap());
    let time = if let Way::AtOnce | Way::SlowDisks = way { waits.max().unwrap() } else { sim.now() - began };
    assert_no_breach(&mut sim);
    (time, shares())
}

#[test]
fn a_batch_on_many_channels_takes_at_most_twice_the_time_and_frames_that_it_does_on_one() {
    let notes = (80, 200);
    let cases = [
        (1000.0, Way::AtOnce, notes),
        (0.384, Way::AtOnce, notes),
        (1000.0, Way::SlowDisks, notes),
        (8.0, Way::FromDisk, notes),
        (8.0, Way::AfterTheRecipientsLoss, notes),
        (8.0, Way::AtOnce, (400, 200)),
        (1000.0, Way::SlowDisks, (80, 30_000)),
    ];
    let is_dear = |&(mbit_s, way, batch): &(f64, Way, (usize, usize))| {
        let [one, many] = [1, 80].map(|channels| cost_of_batch(mbit_s, way, batch, channels));
        println!("{mbit_s} Mbit/s, {way:?}, {batch:?}: {one:?} on one channel, {many:?} on 80");
        many.0 > one.0 * 2 || many.1 > one.1 * 2
    };
    assert_eq!(cases.iter().filter(|case| is_dear(case)).count(), 0);
}

#[test]
fn a_note_takes_none_of_another_channels_backlog_along() {
    let mut sim = small_network(2);
    introduce(&mut sim);
    send_many(&mut sim, 1000, 200);
    sim.run_for(ms(100));
    let (note, longest) = (1001, Arc::new(AtomicUsize::new(0)));
    let seen = longest.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        if let Frame::Deliver { body, .. } = frame
            && let Ok(Body::Shares(shares)) = Body::parse(body)
        {
            let seqs = shares.manifest().unwrap().seqs;
            seen.fetch_max(if seqs.contains(&note) { seqs.len() } else { 0 }, Relaxed);
        }
        true
    })));
    let row = sim.send_as(SENDER, RECIPIENT, 200, Mail { channel: Some(0), ..Mail::default() });
    assert!(sim.settle(minutes(2)));
    assert_eq!((sim.id(row).unwrap().seq, longest.load(Relaxed)), (note, 1));
    assert_ne!(rows_read(&sim).last(), Some(&row));
}

#[test]
fn a_cancel_stops_no_other_channel_of_its_train() {
    let mut sim = small_network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let rows = send_batch(&mut sim, (30, 200), 10);
    sim.run_for(seconds(2));
    sim.cancel(rows[13]);
    sim.run_for(seconds(1));
    restart(&mut sim, SENDER);
    sim.set_filter(None);
    assert!(sim.settle(minutes(2)));
    let missing = rows.iter().filter(|row| sim.progress(**row) != Some(Progress::Collected));
    assert_eq!(Vec::from_iter(missing), [&rows[13]]);
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn a_damaged_message_fails_no_other_of_its_train() {
    for damage in [Sim::damage, Sim::damage_unseen] {
        let mut sim = small_network(2);
        introduce(&mut sim);
        keep_one_share_short(&mut sim);
        let rows = send_batch(&mut sim, (30, 200), 10);
        sim.run_for(seconds(2));
        let id = sim.id(rows[13]).unwrap();
        damage(&mut sim, id);
        restart(&mut sim, SENDER);
        sim.set_filter(None);
        assert!(sim.settle(minutes(2)));
        let missing = rows.iter().filter(|row| sim.progress(**row) != Some(Progress::Collected));
        assert_eq!(Vec::from_iter(missing), [&rows[13]]);
        assert_no_breach_of_small_policy(&mut sim);
    }
}

#[test]
fn an_idle_sender_with_many_pages_of_channels_soon_learns_of_its_recipients_loss() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |it| it.reader = Reader::Peeks);
    let replies = send_batch(&mut sim, (1500, 10), 1500);
    let all_are = |sim: &Sim, progress| replies.iter().all(|row| sim.progress(*row) == Some(progress));
    assert!(sim.run_until(minutes(2), |sim| sim.readings().len() == replies.len()));
    sim.run_for(minutes(2));
    act(&mut sim, [Action::Wipe { office: RECIPIENT }, Action::Start(office(RECIPIENT))]);
    sim.set_faults(RECIPIENT, |it| it.reader = Reader::Collects);
    // The pause is about as long as the sender has been idle, and not yet its longest.
    sim.run_for(minutes(4));
    assert!(all_are(&sim, Progress::Collected));
}

#[test]
fn uncollected_mail_on_hundreds_of_channels_stops_no_ordinary_letter_and_outlives_each_offices_loss() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |it| it.reader = Reader::Peeks);
    let replies = send_batch(&mut sim, (700, 10), 700);
    assert!(sim.run_until(minutes(1), |sim| sim.readings().len() == replies.len()));
    let letter_goes = |sim: &mut Sim| {
        let letter = sim.send(SENDER, RECIPIENT, 10);
        assert_read_within(sim, letter, seconds(5));
        sim.run_for(minutes(1));
    };
    letter_goes(&mut sim);

    let shares = count_shares(&mut sim);
    for which in [RECIPIENT, SENDER] {
        restart(&mut sim, which);
        letter_goes(&mut sim);
    }
    assert!(shares() <= 4 * 6, "{} frames of shares, for two letters", shares());

    act(&mut sim, [Action::Wipe { office: RECIPIENT }, Action::Start(office(RECIPIENT))]);
    sim.set_faults(RECIPIENT, |it| it.reader = Reader::Collects);
    assert!(sim.settle(minutes(15)));
    assert!(replies.iter().all(|row| sim.progress(*row) == Some(Progress::Collected)));
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn more_busy_channels_than_an_offer_can_list_all_have_their_turn() {
    let (mut sim, channels) = (small_network(2), 340);
    introduce(&mut sim);
    let mut first = send_batch(&mut sim, (channels, 10), channels);
    sim.run_for(ms(500));
    first.push(sim.send(SENDER, RECIPIENT, 10));
    // More comes than the link carries, until the first of all channels is read.
    let mut sent = first.len();
    while first.iter().any(|row| sim.wait_of(*row).is_none()) {
        sent += send_batch(&mut sim, (channels, 10), channels).len();
        sim.run_for(seconds(2));
        println!("{:?}: {} of {sent} read", sim.now(), sim.readings().len());
        assert!(sim.readings().len() < 5 * channels, "some channel waits for the others' later mail");
    }
    assert!(sim.readings().len() + channels / 2 < sent, "the link must be too thin for them");
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.readings().len(), 1 + sent);
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn a_table_of_cursors_that_uncollected_mail_has_filled_stops_no_ordinary_letter() {
    let mut sim = small_network(2);
    sim.configure(RECIPIENT, |config| Arc::make_mut(&mut config.tuning).office.most_cursors = 24);
    restart(&mut sim, RECIPIENT);
    sim.set_faults(RECIPIENT, |it| it.reader = Reader::Peeks);
    send_batch(&mut sim, (30, 10), 30);
    sim.run_for(minutes(1));
    let waiting = sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(30), ..Mail::default() });
    let letter = sim.send(SENDER, RECIPIENT, 10);
    assert_read_within(&mut sim, letter, seconds(2));
    assert_eq!(sim.wait_of(waiting), None);
}
