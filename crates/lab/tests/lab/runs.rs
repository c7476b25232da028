use crate::{Bench, shipped};
use splitmesh_lab::record::{Record, State};
use splitmesh_lab::workload::{Action, Fault, Message, Node, Target, Workload};
use std::collections::BTreeSet;

const HQ: usize = 0;
const COUNTRY: usize = 1;

/// Headquarters and one country office, writing to each other by turns, `gap_ms` apart.
fn two_offices(messages: u32, gap_ms: f64) -> Workload {
    let mut workload = shipped("small-mission");
    workload.offices.truncate(2);
    workload.faults.clear();
    let message = |i: u32| {
        let from = i as usize % 2;
        Message {
            at_ms: f64::from(i) * gap_ms,
            from,
            to: 1 - from,
            bytes: 500 * (i as usize % 40),
            ..Message::default()
        }
    };
    workload.traffic = (0..messages).map(message).collect();
    workload
}

fn assert_every_jammer_jammed(workload: &Workload, record: &Record) {
    for fault in &workload.faults {
        if let Action::Jam { relay, jam } = fault.action {
            assert!(record.nodes[relay].jammed > 0, "{jam:?} never happened");
        }
    }
}

#[test]
fn a_small_mission_is_delivered_past_six_jammers() {
    let workload = shipped("small-mission");
    let bench = Bench::new(&workload);
    let mut record = bench.run("");
    bench.assert_all_read();
    assert_every_jammer_jammed(&workload, &record);
    assert_eq!(record.observed.sharings().len(), workload.traffic.len());
    assert!(record.nodes.iter().all(|node| node.peak_rss_mb > 1.0));

    let report = bench.report();
    assert!(report["wait_over_floor"]["p50"].as_f64().unwrap() > 1.0, "nothing beats the floor on shaped links");
    assert!(report["uplink_bytes_per_message_byte"].as_f64().unwrap() > 1.5, "120 relays allow no cheaper code");
    let left: Vec<_> = bench.path("out").read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(left.iter().all(|path| path.is_file()), "{left:?}");

    bench.expect(0, "check workload out");
    record.received[7].sha256[0] ^= 1;
    record.write(&bench.path("out")).unwrap();
    assert!(bench.expect(1, "check workload out").contains("promise 2"));
}

#[test]
fn a_small_mission_is_delivered_while_an_operator_is_silent() {
    let bench = Bench::new(&shipped("small-outage"));
    let record = bench.run("--unknown-reach --office-links 96 --observe 2");
    bench.assert_all_read();
    assert!((10..record.sent.len() - 10).contains(&record.observed.sharings().len()));
}

#[test]
fn every_action_is_played_and_breaks_no_promise() {
    let workload = shipped("every-action");
    let bench = Bench::new(&workload);
    let record = bench.run("");
    assert_every_jammer_jammed(&workload, &record);
    for (relay, used) in workload.relays.iter().zip(&record.nodes).filter(|(relay, _)| relay.joins_later) {
        assert!(used.down_bytes > 0, "nobody linked to {}", relay.name);
    }

    let lost_a_disk = |office| {
        workload
            .faults
            .iter()
            .any(|fault| [Action::Wipe { office }, Action::Restore { office }].contains(&fault.action))
    };
    let is_read = |id: &str| record.received.iter().any(|read| read.id == id);
    for (sent, message) in record.sent.iter().zip(&workload.traffic) {
        assert!(is_read(&sent.id) || lost_a_disk(message.from), "{sent:?} was never read");
    }
    assert!(record.sent.iter().any(|sent| sent.state == State::Unknown), "no office forgot anything");
}

#[test]
fn an_office_killed_50_times_loses_repeats_and_reorders_nothing() {
    let mut workload = two_offices(600, 20.0);
    let office = Target::Node(Node::Office(COUNTRY));
    let mut at_ms = 300.0;
    // The short lives end during its recovery.
    for life_ms in [700.0, 5.0, 20.0, 60.0, 250.0].into_iter().cycle().take(50) {
        workload.faults.push(Fault { at_ms, action: Action::Kill(office) });
        workload.faults.push(Fault { at_ms: at_ms + 20.0, action: Action::Start(office) });
        at_ms += 20.0 + life_ms;
    }
    let bench = Bench::new(&workload);
    assert_eq!(bench.run("--no-shaping").received.len(), 600);
    bench.assert_all_read();
}

#[test]
fn wrong_clocks_stop_nothing_and_expire_nothing() {
    const HOUR: i64 = 3_600_000;
    const YEAR: i64 = 365 * 24 * HOUR;
    let mut workload = two_offices(120, 50.0);
    let (hq, country) = (Target::Node(Node::Office(HQ)), Target::Node(Node::Office(COUNTRY)));
    let skew = |office, ms| Action::Skew { office, ms };
    // The jump ahead and the restart come while the recipient is away, so that there is a backlog to expire.
    let actions = [
        skew(HQ, 13 * HOUR),
        skew(COUNTRY, -13 * HOUR),
        skew(HQ, -100 * YEAR),
        Action::Kill(country),
        skew(HQ, YEAR),
        Action::Kill(hq),
        Action::Start(hq),
        Action::Start(country),
        skew(HQ, -HOUR),
    ];
    workload.faults = (0..).zip(actions).map(|(i, action)| Fault { at_ms: f64::from(i) * 600.0, action }).collect();
    let bench = Bench::new(&workload);
    bench.run("--no-shaping");
    bench.assert_all_read();
    let log = std::fs::read_to_string(bench.path("out/nodes.log")).unwrap();
    let years: BTreeSet<_> = log.split(r#""timestamp":""#).skip(1).map(|timestamp| &timestamp[..4]).collect();
    assert!(years.len() > 1, "no node noticed its clock: {years:?}");
}

#[test]
fn a_refused_message_is_infinitely_late_and_holds_up_no_other() {
    let mut workload = two_offices(5, 0.0);
    workload.traffic[2].bytes = (8 << 20) + 1;
    let bench = Bench::new(&workload);
    let record = bench.run("--no-shaping");
    assert_eq!((record.sent[2].state, record.received.len()), (State::Refused, 4));
    let waits = &bench.report()["wait_ms"];
    assert!(waits["p50"].is_number() && waits["p99"].is_null());
}

#[test]
fn with_too_few_relays_messages_wait_and_no_share_is_sent() {
    let mut workload = two_offices(2, 0.0);
    workload.relays.truncate(35);
    let record = Bench::new(&workload).run("--no-shaping --drain-s 3");
    assert!(record.sent.iter().all(|sent| sent.state == State::Waiting), "{:?}", record.sent);
    assert!(record.observed.sightings().is_empty());
}
