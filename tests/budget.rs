//! A monthly budget of bytes, on the production binary.

mod common;

use common::{Network, Office, Process, eventually, seeded_bytes};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

const MIB: u64 = 1 << 20;

fn wait_for_reason(office: &Office, id: &str, reason: &str) {
    let has_reason = || (office.get(&format!("/v1/messages/{id}"))["reason"] == reason).then_some(());
    eventually(&format!("{id} waits as {reason}"), has_reason);
}

fn warnings_of_doctor(office: &Office) -> Vec<Value> {
    let report = office.run(&["doctor", "--json"]).ok().json();
    report["findings"].as_array().unwrap().iter().map(|finding| finding["warning"].clone()).collect()
}

/// Its date is whatever the file `clock` says, by Debian's libfaketime.
fn start_with_clock(office: &Office, clock: &str) -> Process {
    let faketime = [
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
        ("FAKETIME_TIMESTAMP_FILE", clock),
        ("FAKETIME_CACHE_DURATION", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    office.start_with(office.command(&["office"]).envs(faketime))
}

#[test]
fn a_spent_budget_holds_all_but_urgent_mail_both_ways_through_a_crash_until_the_month_turns() {
    let network = Network::up(2, 72);
    let (metered, peer) = network.pair();
    let clock = network.path("clock");
    let set_date = |date: &str| {
        fs::write(network.path("next"), format!("@{date} 12:00:00")).unwrap();
        fs::rename(network.path("next"), &clock).unwrap();
    };
    metered.stop();
    metered.set("monthly_budget_mb", "60");
    metered.set("monthly_reserve_mb", "30");
    set_date("2040-01-20");
    let mut running = start_with_clock(metered, &clock);
    let traffic = || metered.get("/v1/status")["traffic"].clone();
    assert_eq!(traffic()["month"], "2040-01", "this test needs Debian's libfaketime");
    assert!(metered.run(&["status"]).ok().stdout().contains("the last 30.00 MiB are kept for urgent mail"));

    let files: Vec<_> = (0..16).map(|seed| metered.send(peer, &seeded_bytes(seed, 1 << 20), &[])).collect();
    let mut outward = [files, vec![metered.send(peer, b"later", &[])]].concat();
    wait_for_reason(metered, &outward[16], "budget_spent");
    let is_saved = || {
        let months: Value = serde_json::from_slice(&fs::read(metered.dir.join("data/traffic.json")).ok()?).unwrap();
        months.get("2040-01").map(drop)
    };
    eventually("the count is saved", is_saved);
    running.stop(Signal::KILL);
    let _running = start_with_clock(metered, &clock);
    metered.wait_for_can_send(true);

    outward.push(metered.send(peer, b"bulk", &["--priority", "bulk"]));
    let inward = peer.send(metered, &seeded_bytes(1, 1 << 20), &[]);
    wait_for_reason(peer, &inward, "recipient_budget_spent");
    for (from, to) in [(metered, peer), (peer, metered)] {
        from.assert_delivered(&from.send(to, &seeded_bytes(2, 500_000), &["--priority", "urgent"]));
    }
    outward[16..].iter().for_each(|id| wait_for_reason(metered, id, "budget_spent"));
    wait_for_reason(peer, &inward, "recipient_budget_spent");
    let used: u64 = traffic()["this_month"].as_object().unwrap().values().map(|bytes| bytes.as_u64().unwrap()).sum();
    assert!((30 * MIB..40 * MIB).contains(&used), "{used} bytes");

    assert!(metered.run(&["status"]).ok().stdout().contains("of 60.00 MiB used, so only urgent mail moves"));
    assert!(warnings_of_doctor(metered).contains(&"budget_spent".into()));
    assert!(warnings_of_doctor(peer).contains(&"recipient_budget_spent".into()));
    let metrics = String::from_utf8(metered.http("GET", "/metrics", &[], b"").body).unwrap();
    assert!(metrics.contains("\nsplitmesh_month_budget_spent 1\n"), "{metrics}");

    set_date("2040-02-01");
    eventually("the month turns", || (traffic()["budget_spent"] == false).then_some(()));
    outward.iter().for_each(|id| metered.assert_delivered(id));
    peer.assert_delivered(&inward);
    for (seed, id) in (0..16).zip(&outward) {
        assert!(peer.http("GET", &format!("/v1/inbox/{id}"), &[], b"").body == seeded_bytes(seed, 1 << 20));
    }
}
