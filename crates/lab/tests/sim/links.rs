//! Thin, cut and partly blocked access links.

use crate::support::*;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use std::time::Duration;

fn sent_bytes(sim: &Sim, which: usize) -> u64 {
    sim.pipes(Node::Office(which)).0.bytes
}

#[test]
fn losing_every_receipt_through_20_cuts_repeats_nothing_and_exposes_no_more() {
    let mut sim = network(2);
    introduce(&mut sim);
    filter_control(&mut sim, RECIPIENT, SENDER, |control| control.ack.is_none());
    for round in 0..20 {
        send_many(&mut sim, 2, 2_000);
        sim.run_for(ms(40));
        act(&mut sim, [Action::Cut(office(round % 2))]);
        sim.run_for(seconds(3 * round as u64));
        act(&mut sim, [Action::Heal(office(round % 2))]);
        sim.run_for(seconds(5));
    }
    assert!(rows_read(&sim).contains(&1) && sim.progress(1) == Some(Progress::Pending));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(12));
}

#[test]
fn a_backlog_of_500_starts_within_30_s_of_healing_and_fills_the_link() {
    for cut in [SENDER, RECIPIENT] {
        let mut workload = uniform_workload(12, 72, 2);
        workload.offices[SENDER].up_mbit_s = 5.0;
        let mut sim = up(&workload);
        introduce(&mut sim);
        act(&mut sim, [Action::Cut(office(cut))]);
        send_many(&mut sim, 500, 16_000);
        sim.run_for(minutes(45));
        act(&mut sim, [Action::Heal(office(cut))]);
        assert!(sim.run_until(seconds(30), |sim| sim.readings().len() > 1), "office {cut} was cut");

        let (start, sent_before) = (sim.now(), sent_bytes(&sim, SENDER));
        assert!(sim.run_until(minutes(5), |sim| sim.readings().len() == 501));
        let (_, end) = sim.readings().last().unwrap();
        let mbit_s = (sent_bytes(&sim, SENDER) - sent_before) as f64 * 8e-6 / (end - start).as_secs_f64();
        assert!(mbit_s >= 0.8 * 5.0, "{mbit_s} Mbit/s after office {cut} was cut");
        assert_all_delivered(&mut sim, minutes(1));
    }
}

#[test]
fn ten_large_messages_cross_256_kbit_s_steadily_and_under_5_percent_is_resent() {
    for (thin, rates_known) in [(SENDER, true), (RECIPIENT, true), (SENDER, false), (RECIPIENT, false)] {
        let mut workload = uniform_workload(12, 120, 2);
        let link = &mut workload.offices[thin];
        (link.up_mbit_s, link.down_mbit_s, link.delay_ms) = (0.256, 0.256, 285.0);
        let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
        if !rates_known {
            sim.configure(thin, |config| (config.uplink_kbit_s, config.downlink_kbit_s) = (None, None));
        }
        sim.bring_up();
        send_many(&mut sim, 10, 2_000_000);
        let case = format!("office {thin} is thin, and knows it: {rates_known}");
        // One message's shares take about 100 s.
        for count in 1..=10 {
            assert!(sim.run_until(seconds(300), |sim| sim.readings().len() >= count), "message {count}; {case}");
        }
        let (resent, sent) = (count_of(&sim, "share sent again"), sim.record().observed.sightings().len() as u64);
        assert!(resent * 20 < sent, "{resent} of {sent} shares were resent; {case}");
        assert_all_delivered(&mut sim, minutes(2));
    }
}

/// On a narrow plan each link gets more than it can send in a minute, and a link that stuck would be closed.
#[test]
fn a_sender_that_does_not_know_how_thin_its_link_is_finds_out() {
    let mut workload = uniform_workload(3, 51, 2);
    workload.offices[SENDER].up_mbit_s = 0.4;
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    sim.configure(SENDER, |config| config.uplink_kbit_s = None);
    sim.bring_up();
    send_many(&mut sim, 2, 500_000);
    // Their shares come to 26 MB, which take 9 minutes.
    assert_all_delivered(&mut sim, minutes(20));
}

/// Each sender paces itself to the whole link, so shares queue for minutes, and control frames queue behind them.
#[test]
fn five_senders_share_one_thin_link_without_collapsing_it() {
    for rate_known in [true, false] {
        let mut workload = uniform_workload(12, 72, 6);
        (workload.offices[0].up_mbit_s, workload.offices[0].down_mbit_s) = (0.4, 0.4);
        let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
        if !rate_known {
            sim.configure(0, |config| (config.uplink_kbit_s, config.downlink_kbit_s) = (None, None));
        }
        sim.bring_up();
        (1..=5).cycle().take(15).for_each(|from| _ = sim.send(from, 0, 500_000));
        assert_all_delivered(&mut sim, minutes(15));
        let (resent, sent) = (count_of(&sim, "share sent again"), sim.record().observed.sightings().len() as u64);
        assert!(resent * 20 < sent, "{resent} of {sent} shares were resent, with the rate known: {rate_known}");
    }
}

/// 12 operators of 40 relays, of which each office reaches only those given.
fn reaching(sender: &[usize], recipient: &[usize], unknown_reach: bool) -> Sim {
    let mut workload = uniform_workload(12, 480, 2);
    for (office, reached) in workload.offices.iter_mut().zip([sender, recipient]) {
        office.blocked_operators = (0..12).filter(|operator| !reached.contains(operator)).collect();
    }
    let mut options = Options::new(1);
    options.deployment.unknown_reach = unknown_reach;
    let mut sim = Sim::new(&workload, options).unwrap();
    sim.bring_up();
    sim
}

#[test]
fn offices_that_reach_different_operators_or_only_two_get_through() {
    let all: Vec<usize> = (0..12).collect();
    let cases: [(&[usize], &[usize]); 5] =
        [(&[0, 1], &[0, 1]), (&[0, 1], &all), (&[0, 1], &[2, 3]), (&all[..6], &all[6..]), (&all[..8], &all[5..])];
    for ((sender, recipient), unknown_reach) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        println!("{sender:?} and {recipient:?}, unknown: {unknown_reach}");
        let mut sim = reaching(sender, recipient, unknown_reach);
        sim.send(SENDER, RECIPIENT, 20_000);
        sim.send(RECIPIENT, SENDER, 20_000);
        assert_all_delivered(&mut sim, minutes(3));
    }
}

#[test]
fn nothing_is_sent_to_an_office_that_reaches_one_operator() {
    let mut sim = reaching(&[0, 1, 2, 3], &[0], true);
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(2));
    assert_eq!(sim.activity(row), Some(Activity::Waiting(Reason::NoSafePlan)));
    assert!(sim.record().observed.sightings().is_empty());
    assert_eq!(sim.record().run.reasons, [("no_safe_plan".to_owned(), 1)].into());
}

/// A small policy and six relays keep a week of pings affordable.
#[test]
fn an_office_offline_for_7_days_gets_its_mail_in_order_and_costs_next_to_nothing() {
    let mut sim = small_network(3);
    let mut rows = vec![introduce(&mut sim)];
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    let day = minutes(24 * 60);
    for _ in 0..7 {
        rows.extend((0..10).map(|_| sim.send_within(SENDER, RECIPIENT, 10_000, 30 * day)));
        sim.run_for(day);
    }
    let idle = 2;
    let extra_bit_s =
        (sent_bytes(&sim, SENDER) as f64 - sent_bytes(&sim, idle) as f64) * 8.0 / Duration::as_secs_f64(&(7 * day));
    assert!(extra_bit_s < 50.0, "{extra_bit_s} bit/s more than an idle office");

    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), rows);
    assert_no_breach_of_small_policy(&mut sim);
}
