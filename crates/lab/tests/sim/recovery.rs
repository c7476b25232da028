//! How offices find, keep and give up their links to relays.

use crate::support::*;
use splitmesh_lab::sim::{Impairment, Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target};
use splitmesh_protocol::wire::Frame;
use std::time::Duration;

const RELAYS: usize = 600;

/// The mission's fleet, of which each office keeps links to 240.
fn fleet(offices: usize) -> Sim {
    up(&uniform_workload(12, RELAYS, offices))
}

fn relay(relay: usize) -> Target {
    Target::Node(Node::Relay(relay))
}

fn links_up(sim: &Sim, office: usize) -> usize {
    sim.status(office).unwrap().links_up
}

fn links_down(sim: &Sim, office: usize) -> usize {
    sim.status(office).unwrap().operators.iter().map(|operator| operator.links_down).sum()
}

/// Sends a message, and says whether it is read in time.
fn is_read_within(sim: &mut Sim, from: usize, to: usize, limit: Duration) -> bool {
    let row = sim.send(from, to, 200_000);
    sim.run_until(limit, |sim| rows_read(sim).contains(&row))
}

#[test]
fn a_refusal_is_logged_when_it_is_true_and_not_when_jammers_forge_it() {
    let mut sim = network(2);
    act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Forge }));
    send_many(&mut sim, 200, 100);
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!(count_of(&sim, "refused"), 0);

    act(&mut sim, [Action::Kill(office(SENDER))]);
    let revocation = sim.revoke(SENDER).unwrap();
    assert!(sim.hand_over(Node::Relay(10), &revocation));
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert!(sim.run_until(seconds(10), |sim| count_of(sim, "refused") > 0));
}

#[test]
fn links_that_are_late_by_turns_are_not_taken_for_silent() {
    let mut sim = fleet(2);
    introduce(&mut sim);
    sim.set_impairment(Impairment { lose: 0.05, jitter: ms(900), ..Impairment::default() });
    let mut fewest = Vec::new();
    for _ in 0..60 {
        sim.send(SENDER, RECIPIENT, 100_000);
        let samples = (0..10).map(|_| (sim.run_for(ms(100)), links_up(&sim, SENDER)).1);
        fewest.push(samples.min().unwrap());
    }
    // The first late pongs teach it how late they can be.
    assert!(fewest[10..].iter().all(|links| *links >= 235), "{fewest:?}");
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn one_stalled_message_warns_an_idle_peer_of_scattered_silence_and_its_own_needs_no_repair() {
    let (mut sim, idle) = (fleet(3), 2);
    assert!(is_read_within(&mut sim, idle, SENDER, seconds(1)));
    sim.run_for(minutes(3));
    act(&mut sim, fastrand::Rng::with_seed(1).choose_multiple(0..RELAYS, 60).into_iter().map(relay).map(Action::Cut));
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(2)));
    sim.run_for(seconds(2));
    assert!(is_read_within(&mut sim, idle, SENDER, seconds(1)));
    assert!(links_down(&sim, idle) >= 15);
    assert_eq!(sim.status(idle).unwrap().counters.repairs, 0);
}

#[test]
fn an_idle_recipient_is_reached_soon_after_every_relay_has_lost_power() {
    let mut sim = fleet(2);
    introduce(&mut sim);
    for _ in 0..3 {
        (0..RELAYS).for_each(|relay| sim.cut_power(Node::Relay(relay)));
        sim.run_for(seconds(4));
        act(&mut sim, (0..RELAYS).map(relay).map(Action::Start));
        assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(5)));
        sim.run_for(seconds(10));
        let links = [SENDER, RECIPIENT].map(|office| links_up(&sim, office));
        // Each operator's scout may have opened one more.
        assert!(links.iter().all(|links| (240..=252).contains(links)), "{links:?}");
    }
}

#[test]
fn mail_moves_soon_after_a_cut_heals_though_tcp_has_backed_off() {
    // With no other slots to turn to.
    let mut sim = up(&uniform_workload(12, 240, 2));
    sim.let_tcp_back_off(true);
    introduce(&mut sim);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    sim.send(SENDER, RECIPIENT, 200_000);
    sim.run_for(seconds(16));
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(5)));
}

#[test]
fn stand_in_links_are_shed_when_the_relays_return_and_no_message_notices() {
    let mut sim = fleet(2);
    let third = || (0..RELAYS / 3).map(relay);
    introduce(&mut sim);
    act(&mut sim, third().map(Action::Kill));
    sim.run_for(seconds(50));
    assert_eq!(links_up(&sim, RECIPIENT), 240);
    act(&mut sim, third().map(Action::Start));
    assert!(sim.run_until(seconds(20), |sim| links_down(sim, RECIPIENT) == 0 && links_up(sim, RECIPIENT) > 280));
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(1)));
    sim.run_for(seconds(60));
    let held: usize = (0..RELAYS).map(|relay| sim.relay_stats(relay).unwrap().office_links).sum();
    assert_eq!((links_up(&sim, RECIPIENT), held), (240, 2 * 240));
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(1)));
    assert_eq!(sim.status(SENDER).unwrap().counters.repairs, 0);
}

#[test]
fn six_relays_that_keep_dropping_their_links_leave_an_idle_office_under_1_kbit_s() {
    let mut sim = Sim::new(&uniform_workload(12, 240, 1), Options::new(1)).unwrap();
    sim.bring_up();
    let flap_for = |sim: &mut Sim, time: u64| {
        for _ in 0..time {
            act(sim, (0..6).map(relay).flat_map(|relay| [Action::Kill(relay), Action::Start(relay)]));
            sim.run_for(seconds(1));
        }
        sim.pipes(Node::Office(0)).0.bytes
    };
    let (before, after) = (flap_for(&mut sim, 600), flap_for(&mut sim, 600));
    assert!((after - before) * 8 / 600 < 1000, "{} bit/s", (after - before) * 8 / 600);
}

#[test]
fn a_link_whose_first_pong_never_comes_is_dialled_again() {
    let mut sim = Sim::new(&uniform_workload(12, 72, 1), Options::new(1)).unwrap();
    sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Pong { .. }))));
    sim.start_all();
    sim.run_for(seconds(10));
    sim.set_filter(None);
    assert!(sim.run_until(minutes(2), |sim| links_up(sim, 0) == 72));
}

#[test]
fn a_first_wave_into_an_outage_is_topped_up_as_soon_as_the_recipient_reports_it() {
    let mut workload = uniform_workload(12, RELAYS, 3);
    workload.offices[SENDER].delay_ms = 300.0;
    let mut sim = up(&workload);
    act(&mut sim, [Action::Cut(Target::Operator(5))]);
    assert!(is_read_within(&mut sim, RECIPIENT, 2, seconds(2)));
    sim.run_for(seconds(1));
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, ms(1300)));
    assert_eq!(sim.status(SENDER).unwrap().counters.repairs, 0);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn an_office_that_kept_a_few_links_through_a_cut_does_not_key_on_the_first_that_return() {
    let mut sim = up(&uniform_workload(12, 240, 2));
    introduce(&mut sim);
    act(&mut sim, (6..240).map(relay).map(Action::Cut));
    sim.run_for(seconds(20));
    let row = sim.send(SENDER, RECIPIENT, 1_000_000);
    for healed in 6..240 {
        act(&mut sim, [Action::Heal(relay(healed))]);
        sim.run_for(ms(8));
        let status = sim.status(SENDER).unwrap();
        assert!(!status.can_send || status.links_up >= 120, "it would key on {} links", status.links_up);
    }
    assert_all_delivered(&mut sim, minutes(1));
    let (id, record) = (sim.id(row).unwrap().to_string(), sim.record());
    let width = record.observed.sharings().iter().find(|sharing| sharing.id == id).and_then(|sharing| sharing.n);
    assert!(width >= Some(120), "{width:?}");
}

#[test]
fn an_operator_that_crashes_costs_no_burst_of_reports_or_handshakes() {
    let mut sim = fleet(2);
    introduce(&mut sim);
    sim.run_for(minutes(2));
    let control_bytes = |sim: &Sim| sim.status(RECIPIENT).unwrap().counters.sent_bytes.control;
    let before = control_bytes(&sim);
    act(&mut sim, [Action::Kill(Target::Operator(5))]);
    sim.run_for(seconds(5));
    assert_eq!((links_up(&sim, RECIPIENT), control_bytes(&sim)), (220, before));

    act(&mut sim, [Action::Start(Target::Operator(5))]);
    assert!(sim.run_until(seconds(10), |sim| links_up(sim, RECIPIENT) > 220));
    sim.run_for(seconds(10));
    assert!(links_up(&sim, RECIPIENT) <= 227, "{}", links_up(&sim, RECIPIENT));
    assert!(is_read_within(&mut sim, SENDER, RECIPIENT, seconds(1)));
    assert!(sim.run_until(minutes(1), |sim| links_up(sim, RECIPIENT) == 240));
}
