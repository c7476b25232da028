//! Messages of up to 8 MiB, into offices whose memory holds few of them.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Priority, Target};
use splitmesh_protocol::wire::{Body, Frame};

const LARGEST: usize = 8 << 20;
const HUB: usize = 0;

/// `HUB` has 1 Gbit/s and `memory_mb`, and the others send at `up_mbit_s`.
fn hub_and_senders(senders: usize, up_mbit_s: f64, memory_mb: usize) -> Sim {
    let mut workload = uniform_workload(12, 72, 1 + senders);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (up_mbit_s, 1000.0));
    let mut sim = Sim::new(&workload, Options { thorough: false, ..Options::new(1) }).unwrap();
    (1..=senders).for_each(|sender| sim.configure(sender, |config| config.memory_bytes = 40 << 20));
    sim.configure(HUB, |config| config.memory_bytes = memory_mb << 20);
    sim.bring_up();
    sim
}

fn relays(count: usize) -> impl Iterator<Item = Target> {
    (0..count).map(|relay| Target::Node(Node::Relay(relay)))
}

fn share_bytes_sent(sim: &Sim, sender: usize) -> u64 {
    let sent = sim.status(sender).unwrap().counters.sent_bytes;
    sent.first_wave + sent.repair
}

/// What one largest message costs its sender when nothing goes wrong.
fn undisturbed_bytes() -> u64 {
    let mut sim = hub_and_senders(1, 1000.0, 40);
    sim.send(1, HUB, LARGEST);
    assert_all_delivered(&mut sim, minutes(1));
    share_bytes_sent(&sim, 1)
}

#[test]
fn two_senders_finish_after_their_recipient_restarts_while_half_the_relays_are_away() {
    for away_ms in [300, 2_000] {
        let mut sim = hub_and_senders(2, 1000.0, 40);
        (1..=2).for_each(|sender| _ = sim.send(sender, HUB, LARGEST));
        sim.run_for(ms(120));
        act(&mut sim, relays(37).map(Action::Pause));
        restart(&mut sim, HUB);
        sim.run_for(ms(away_ms));
        act(&mut sim, relays(37).map(Action::Resume));
        assert_all_delivered(&mut sim, seconds(20));
        assert_eq!(count_of(&sim, "muted"), 0);
    }
}

#[test]
fn an_urgent_message_passes_a_half_sent_bulk_one_and_nothing_is_sent_twice() {
    let (mut sim, whole) = (hub_and_senders(1, 40.0, 40), undisturbed_bytes());
    let bulk = sim.send_as(1, HUB, LARGEST, Mail { priority: Priority::Bulk, ..Mail::default() });
    assert!(sim.run_until(minutes(1), |sim| share_bytes_sent(sim, 1) > whole * 6 / 10));
    let urgent = sim.send_as(1, HUB, LARGEST, Mail { priority: Priority::Urgent, ..Mail::default() });
    assert_read_within(&mut sim, urgent, ms(whole * 8 / 40_000 * 5 / 4));
    assert_all_delivered(&mut sim, seconds(10));
    assert_eq!(rows_read(&sim), [urgent, bulk]);
    assert!(share_bytes_sent(&sim, 1) < whole * 2 + whole / 50);
}

#[test]
fn ten_senders_of_the_largest_message_stay_within_a_budget_of_16_mb() {
    let mut sim = hub_and_senders(10, 20.0, 16);
    (1..=10).for_each(|sender| _ = sim.send(sender, HUB, LARGEST));
    let are_read = |sim: &Sim| {
        let held = sim.status(HUB).unwrap().memory_bytes;
        assert!(held <= 16 << 20, "{held} bytes");
        sim.readings().len() == 10
    };
    // Each takes 8 s on its own uplink.
    assert!(sim.run_until(seconds(12), are_read));
    assert_eq!(sim.status(HUB).unwrap().counters.evictions, 0);
}

#[test]
fn nobody_waits_for_a_sender_that_died_in_mid_message() {
    let mut sim = hub_and_senders(2, 100.0, 16);
    sim.send(1, HUB, LARGEST);
    assert!(sim.run_until(minutes(1), |sim| share_bytes_sent(sim, 1) > 4 << 20));
    act(&mut sim, [Action::Kill(office(1))]);
    let row = sim.send(2, HUB, LARGEST);
    assert_read_within(&mut sim, row, ms(2_500));
}

#[test]
fn a_half_received_message_goes_on_after_either_office_has_slept() {
    let whole = undisturbed_bytes();
    for (sleeper, asleep) in [(HUB, seconds(44)), (HUB, minutes(5)), (1, minutes(30))] {
        let mut sim = hub_and_senders(1, 10.0, 40);
        sim.send(1, HUB, LARGEST);
        assert!(sim.run_until(minutes(1), |sim| share_bytes_sent(sim, 1) > whole / 2));
        act(&mut sim, [Action::Pause(office(sleeper))]);
        sim.run_for(asleep);
        act(&mut sim, [Action::Resume(office(sleeper))]);
        assert_all_delivered(&mut sim, minutes(1));
        let sent = share_bytes_sent(&sim, 1);
        assert!(sent < whole * 5 / 4, "{sent} bytes for {whole}, after office {sleeper} slept {asleep:?}");
    }
}

#[test]
fn a_half_received_message_goes_on_after_its_recipient_restarts_and_leaves_nothing_on_disk() {
    let whole = undisturbed_bytes();
    for (ending, memory_mb) in [(Action::Kill(office(HUB)), 40), (Action::Stop(office(HUB)), 4)] {
        let mut sim = hub_and_senders(1, 2.0, memory_mb);
        sim.send(1, HUB, LARGEST);
        for thirds in [1, 2] {
            assert!(sim.run_until(minutes(2), |sim| share_bytes_sent(sim, 1) > whole * thirds / 3));
            act(&mut sim, [ending, Action::Start(office(HUB))]);
        }
        assert_all_delivered(&mut sim, minutes(2));
        let sent = share_bytes_sent(&sim, 1);
        assert!(sent < whole * 5 / 4, "{sent} bytes for {whole}, after {ending:?}");
        assert_eq!(sim.logged_transfers(HUB), 0);
    }
}

#[test]
fn the_logged_shares_of_a_message_are_erased_when_it_fails_or_is_abandoned() {
    for is_abandoned in [false, true] {
        let mut sim = hub_and_senders(1, 2.0, 40);
        sim.send_within(1, HUB, LARGEST, seconds(20));
        assert!(sim.run_until(seconds(10), |sim| sim.logged_transfers(HUB) == 1));
        act(&mut sim, is_abandoned.then_some(Action::Kill(office(1))));
        restart(&mut sim, HUB);
        sim.run_for(seconds(5));
        assert_eq!(sim.logged_transfers(HUB), 1);
        // The relays go too, so that the day passes quickly.
        act(&mut sim, relays(72).filter(|_| is_abandoned).map(Action::Kill));
        sim.run_for(if is_abandoned { minutes(24 * 60 + 1) } else { seconds(30) });
        assert_eq!((sim.logged_transfers(HUB), sim.readings().len()), (0, 0));
    }
}

#[test]
fn logged_shares_are_erased_soon_after_their_sender_has_lost_its_disk() {
    for (hub_restarts, away) in [(false, ms(1)), (true, ms(1)), (true, seconds(40))] {
        let mut sim = hub_and_senders(1, 2.0, 40);
        sim.send(1, HUB, LARGEST);
        assert!(sim.run_until(seconds(10), |sim| sim.logged_transfers(HUB) == 1));
        act(&mut sim, [Action::Kill(office(1))]);
        if hub_restarts {
            restart(&mut sim, HUB);
        }
        sim.run_for(away);
        act(&mut sim, [Action::Wipe { office: 1 }]);
        assert!(sim.run_until(seconds(12), |sim| sim.logged_transfers(HUB) == 0), "{hub_restarts}, {away:?}");
    }
}

#[test]
fn a_fast_transfer_is_not_written_twice() {
    let mut sim = hub_and_senders(1, 40.0, 40);
    sim.send(1, HUB, LARGEST);
    assert!(sim.run_until(minutes(1), |sim| sim.logged_transfers(HUB) > 0 || sim.readings().len() > 0));
    assert_eq!(sim.logged_transfers(HUB), 0);
}

fn hub_with_little_room(senders: usize, up_mbit_s: f64) -> Sim {
    let mut sim = hub_and_senders(senders, up_mbit_s, 40);
    sim.set_faults(HUB, |faults| faults.disk_bytes = Some(48 << 20));
    sim.send(1, HUB, 10);
    assert!(sim.settle(minutes(1)));
    sim
}

#[test]
fn a_recipient_with_little_room_is_sent_large_mail_once() {
    let (mut sim, whole) = (hub_with_little_room(1, 1000.0), undisturbed_bytes());
    (0..4).for_each(|_| _ = sim.send_as(1, HUB, LARGEST, Mail { priority: Priority::Urgent, ..Mail::default() }));
    assert_all_delivered(&mut sim, minutes(1));
    assert!(share_bytes_sent(&sim, 1) < 4 * whole + whole / 10, "{} for 4 of {whole}", share_bytes_sent(&sim, 1));
}

#[test]
fn a_fast_sender_does_not_wait_for_the_space_that_slow_ones_hold() {
    let mut sim = hub_with_little_room(7, 1.0);
    sim.configure(7, |config| config.uplink_kbit_s = Some(100_000));
    sim.set_rates(Node::Office(7), 100.0, 100.0);
    restart(&mut sim, 7);
    (1..7).for_each(|slow| _ = sim.send(slow, HUB, LARGEST));
    sim.run_for(seconds(5));
    let row = sim.send(7, HUB, LARGEST);
    assert_read_within(&mut sim, row, seconds(4));
}

#[test]
fn a_sender_stays_within_its_memory_while_half_the_relays_are_away() {
    let mut sim = hub_and_senders(1, 1000.0, 40);
    act(&mut sim, relays(28).map(Action::Kill));
    sim.run_for(seconds(2));
    sim.send(1, HUB, LARGEST);
    assert!(!sim.run_until(seconds(10), |sim| sim.status(1).unwrap().memory_bytes > 40 << 20));
    act(&mut sim, relays(28).map(Action::Start));
    assert_all_delivered(&mut sim, minutes(1));
}

/// Late shares complete the second message while its repair is still queued, and the recipient then drops it.
#[test]
fn a_transfer_that_its_recipient_drops_after_a_repair_is_sent_again() {
    let mut sim = network(4);
    (0..4).for_each(|office| sim.configure(office, |config| config.memory_bytes = 40 << 20));
    sim.configure(HUB, |config| config.downlink_kbit_s = None);
    sim.set_rates(Node::Office(HUB), 1000.0, 1000.0);
    (0..4).for_each(|office| restart(&mut sim, office));
    sim.send(1, HUB, 10);
    assert!(sim.settle(minutes(1)));
    sim.run_for(seconds(1));
    sim.set_filter(Some(Box::new(|_, frame| {
        let Frame::Deliver { body, .. } = frame else { return true };
        !matches!(Body::parse(body), Ok(Body::Shares(shares)) if shares.stripe == 1)
    })));
    [1_500_000, 10_000].into_iter().for_each(|bytes| _ = sim.send(1, HUB, bytes));
    sim.run_for(ms(1_200));
    act(&mut sim, relays(24).map(Action::Pause));
    assert!(sim.run_until(seconds(20), |sim| sim.status(1).unwrap().counters.repairs >= 2));
    sim.set_filter(None);
    act(&mut sim, relays(24).map(Action::Resume));
    sim.run_for(ms(100));
    // The disk is short while the sender sleeps, so what it left idle gives way to the others.
    act(&mut sim, [Action::Pause(office(1))]);
    sim.set_faults(HUB, |faults| faults.inbox_limit = Some(40 << 20));
    sim.run_for(seconds(12));
    (2..4).for_each(|sender| (0..3).for_each(|_| _ = sim.send(sender, HUB, LARGEST)));
    sim.run_for(seconds(12));
    act(&mut sim, [Action::Resume(office(1))]);
    sim.send(1, HUB, 10);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn bulk_mail_gets_memory_while_backlogs_for_other_offices_wait_for_it() {
    let mut sim = hub_and_senders(4, 40.0, 40);
    (0..8).for_each(|_| (1..4).for_each(|to| _ = sim.send(HUB, to, 4 << 20)));
    let row = sim.send_as(HUB, 4, 1 << 20, Mail { priority: Priority::Bulk, ..Mail::default() });
    assert!(sim.run_until(minutes(2), |sim| sim.wait_of(row).is_some()));
    assert!(sim.readings().len() < 20, "it waited for {} others", sim.readings().len());
}
