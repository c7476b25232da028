use crate::{Bench, shipped};
use splitmesh_lab::record::{Record, ShareBytes, State};
use splitmesh_lab::tap::SampleKind;
use splitmesh_lab::workload::{Action, Claims, Fault, Jam, Message, Node, Priority, Target, Workload};
use splitmesh_planted::Bug;
use std::collections::BTreeSet;
use std::process::Output;

pub const HQ: usize = 0;
pub const COUNTRY: usize = 1;

/// Headquarters and one country office, writing to each other by turns, `gap_ms` apart.
pub fn two_offices(messages: u32, gap_ms: f64) -> Workload {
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
    assert!(report["syncs_per_message"].as_f64().unwrap() > 0.0, "accepting mail takes a sync");
    let left: Vec<_> = bench.path("out").read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(left.iter().all(|path| path.is_file()), "{left:?}");

    let kinds: BTreeSet<_> = record.observed.samples().iter().map(|sample| sample.kind).collect();
    assert_eq!(kinds, BTreeSet::from([SampleKind::ShareHeader, SampleKind::Control]));

    bench.expect(0, "check workload out");
    let keys: Vec<_> = record.observed.share_bytes().iter().filter(|bytes| bytes.head.is_some()).collect();
    let reused = ShareBytes { stripe: 9, head: keys[0].head, ..*keys[keys.len() - 1] };
    record.observed.see_bytes(reused);
    record.received[3].redelivered = true;
    record.received[7].sha256[0] ^= 1;
    record.write(&bench.path("out")).unwrap();
    let said = bench.expect(1, "check workload out");
    assert!(["promise 2", "uses key", "without cause"].iter().all(|breach| said.contains(breach)), "{said}");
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
fn urgent_mail_passes_a_backlog_which_travels_in_trains_and_no_relay_reads_a_channel() {
    let mut workload = two_offices(0, 0.0);
    (workload.offices[HQ].up_mbit_s, workload.channels) = (8.0, vec!["payroll".into(), "security".into()]);
    let note = Message { from: HQ, to: COUNTRY, bytes: 5_000, ..Message::default() };
    workload.traffic = (0..600).map(|row| Message { channel: (row % 3 == 0).then_some(0), ..note }).collect();
    workload.traffic.push(Message { at_ms: 500.0, channel: Some(1), priority: Priority::Urgent, ..note });
    let bench = Bench::new(&workload);
    let record = bench.run("--unknown-rates");
    bench.assert_all_read();
    assert_ne!(record.received[600].id, record.sent[600].id, "it waited for the backlog");
    assert_eq!(record.observed.sharings().len(), 601);
    assert!(bench.report()["uplink_bytes_per_message_byte"].as_f64().unwrap() < 3.0, "alone, each costs over 4");
}

/// Large and small messages by turns, with time between for stock to go ahead.
pub fn regular_mail() -> Workload {
    let mut workload = two_offices(12, 1_200.0);
    workload.offices[HQ].up_mbit_s = 15.0;
    for (message, bytes) in workload.traffic.iter_mut().zip([600_000, 4_096].into_iter().cycle()) {
        (message.from, message.to, message.bytes) = (HQ, COUNTRY, bytes);
    }
    workload
}

/// Stock goes ahead only while its pair is idle. So the mail is spaced ever wider, until this machine has had the time
/// for three messages to spend some. With no bug, every run must pass.
pub fn run_on_stock(faults: &[Fault], bug: Option<Bug>) -> (Bench, Output) {
    let run = |stretch: f64| {
        let mut workload = Workload { faults: faults.to_vec(), ..regular_mail() };
        workload.traffic.iter_mut().for_each(|message| message.at_ms *= stretch);
        let bench = Bench::new(&workload);
        let mut command = bench.command("run workload --out out --seed 1");
        if let Some(bug) = bug {
            command.env("SPLITMESH_LAB_PLANT", format!("{bug:?}")).args(["--drain-s", "20"]);
        }
        let output = command.output().unwrap();
        let record = Record::read(&bench.path("out")).unwrap();
        let has_passed = output.status.success() && record.run.crashes.is_empty();
        assert!(has_passed || bug.is_some(), "{}", String::from_utf8_lossy(&output.stdout));
        let spenders: BTreeSet<_> = record.observed.stock().spendings.iter().map(|spending| spending.id).collect();
        (spenders.len() >= 3).then_some((bench, output))
    };
    [1.0, 3.0, 9.0].into_iter().find_map(run).expect("no stock was spent")
}

#[test]
fn stock_is_spent_past_six_jammers_and_the_taps_account_for_every_share() {
    let (bench, _) = run_on_stock(&shipped("small-mission").faults, None);
    bench.assert_all_read();
    bench.expect(0, "check workload out");
}

#[test]
fn a_clean_stop_marks_nothing_and_six_jammers_that_adapt_stop_nothing() {
    let mut workload = two_offices(40, 200.0);
    let tricks = [Jam::EarlyPong, Jam::Pick { offices: [HQ, COUNTRY] }, Jam::DropControl { fraction: 0.5 }, Jam::Stall];
    for relay in 0..6 {
        workload.relays[relay].claims = Claims { site: Some(format!("site-{relay}")), mbit_s: Some(1e5) };
        workload.faults.extend(tricks.map(|jam| Fault { at_ms: 0.0, action: Action::Jam { relay, jam } }));
    }
    let country = Target::Node(Node::Office(COUNTRY));
    workload.faults.push(Fault { at_ms: 1_500.0, action: Action::Stop(country) });
    workload.faults.push(Fault { at_ms: 6_000.0, action: Action::Start(country) });
    let bench = Bench::new(&workload);
    let record = bench.run("");
    bench.assert_all_read();
    assert_every_jammer_jammed(&workload, &record);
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
    // This one lasts, so the log has its year however slowly the offices start.
    workload.faults.insert(7, Fault { at_ms: 3900.0, action: skew(COUNTRY, -YEAR - 13 * HOUR) });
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
    let record = bench.run("--no-shaping --outbox-mb 8");
    assert_eq!((record.sent[2].state, record.received.len()), (State::Refused, 4));
    let waits = &bench.report()["wait_ms"];
    assert!(waits["p50"].is_number() && waits["p99"].is_null());
}

#[test]
fn with_too_few_relays_messages_wait_and_no_share_is_sent() {
    let mut workload = two_offices(2, 0.0);
    workload.relays.truncate(35);
    let record = Bench::new(&workload).run("--no-shaping --drain-s 20");
    assert!(record.sent.iter().all(|sent| sent.state == State::Waiting), "{:?}", record.sent);
    assert!(record.observed.sightings().is_empty());
}
