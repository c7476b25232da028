//! Conversations with more in them than one control frame can describe.

use crate::support::*;
use splitmesh_lab::sim::Reader;
use splitmesh_lab::workload::Action;
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::{Control, SealedHeader};

#[test]
fn a_backlog_with_more_gaps_than_an_offer_holds_is_delivered_and_collected() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Picks);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    let rows = send_many(&mut sim, 10 * Control::MAX_RANGES, 10);
    sim.run_for(seconds(1));
    restart(&mut sim, SENDER);
    let (cancelled, kept): (Vec<usize>, Vec<usize>) = rows.iter().partition(|row| *row % 2 == 0);
    cancelled.iter().for_each(|&row| sim.cancel(row));
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert!(sim.run_until(minutes(5), |sim| sim.readings().len() == kept.len()));

    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(30)));
    assert_eq!(rows_read(&sim), kept);
    assert!(kept.iter().all(|&row| sim.progress(row) == Some(Progress::Collected)));
    assert!(cancelled.iter().all(|&row| matches!(sim.progress(row), Some(Progress::Failed { .. }))));
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn mail_from_more_incarnations_than_an_offer_holds_is_delivered_though_none_is_collected() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    let send_and_restart = |_| {
        let row = sim.send(SENDER, RECIPIENT, 10);
        sim.run_for(ms(5));
        restart(&mut sim, SENDER);
        row
    };
    let rows: Vec<usize> = (0..2 * Control::MAX_QUEUES + 50).map(send_and_restart).collect();
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.run_until(minutes(5), |sim| sim.readings().len() == rows.len());
    assert_eq!(rows_read(&sim).len(), rows.len());

    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(30)));
    assert_eq!(rows_read(&sim), rows);
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn a_sender_hears_of_every_second_one_of_10000_being_collected() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Picks);
    let rows = send_many(&mut sim, 10_000, 10);
    assert!(sim.run_until(minutes(10), |sim| sim.readings().len() == rows.len()));
    sim.run_for(minutes(1));
    assert_eq!(rows.iter().filter(|&&row| sim.progress(row) == Some(Progress::Collected)).count(), 5_000);
}

#[test]
fn an_office_takes_many_times_its_free_disk_while_its_mail_is_collected() {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |office| office.disk_bytes = Some(20 << 20));
    for _ in 0..120 {
        let row = sim.send(SENDER, RECIPIENT, 500_000);
        assert_read_within(&mut sim, row, seconds(5));
    }
}

#[test]
fn held_mail_of_more_incarnations_than_a_parcel_names_or_asks_about_arrives_in_order() {
    use crate::mailboxes::{await_held, day, recipient_away, workload};
    let mut sim = recipient_away(&workload());
    let on_own_channel = splitmesh_lab::sim::Mail { channel: Some(0), ..Default::default() };
    let first = sim.send_as(SENDER, RECIPIENT, 10, on_own_channel);
    await_held(&mut sim, &[first]);
    day(&mut sim);
    for _ in 0..SealedHeader::MAX_FOLLOWS + 2 {
        sim.send(SENDER, RECIPIENT, 10);
        sim.run_for(ms(5));
        restart(&mut sim, SENDER);
    }
    let last = sim.send_as(SENDER, RECIPIENT, 10, on_own_channel);
    await_held(&mut sim, &Vec::from_iter(first + 1..=last));
    day(&mut sim);
    assert_all_delivered(&mut sim, seconds(1));
}
