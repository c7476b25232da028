//! A monthly budget of bytes, on the production binary.

use crate::common::{Network, Office, eventually, seeded_bytes};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;

const MIB: u64 = 1 << 20;

fn total(counts: &Value) -> u64 {
    counts["sent_bytes"].as_u64().unwrap() + counts["received_bytes"].as_u64().unwrap()
}

fn wait_for_reason(office: &Office, id: &str, reason: &str) {
    let has_reason = || (office.get(&format!("/v1/messages/{id}"))["reason"] == reason).then_some(());
    eventually(&format!("{id} waits as {reason}"), has_reason);
}

fn warnings_of_doctor(office: &Office) -> Vec<Value> {
    let report = office.run(&["doctor", "--json"]).ok().json();
    report["findings"].as_array().unwrap().iter().map(|finding| finding["warning"].clone()).collect()
}

#[test]
fn a_spent_budget_holds_all_but_urgent_mail_both_ways_through_a_crash_until_there_is_a_new_one() {
    let network = Network::up(2, 72);
    let (metered, peer) = network.pair();
    metered.stop();
    metered.set("monthly_budget_mb", "40");
    metered.set("monthly_reserve_mb", "30");
    let mut running = metered.start();
    let (traffic, counts) = (|| metered.get("/v1/status")["traffic"].clone(), metered.dir.join("data/traffic.json"));
    assert!(metered.run(&["status"]).ok().stdout().contains("the last 30.00 MiB are kept for urgent mail"));

    let files: Vec<_> = (0..16).map(|seed| metered.send(peer, &seeded_bytes(seed, 1 << 20), &[])).collect();
    let mut outward = [files, vec![metered.send(peer, b"later", &[])]].concat();
    wait_for_reason(metered, &outward[16], "budget_spent");
    let saved = || serde_json::from_slice::<Value>(&fs::read(&counts).unwrap()).unwrap();
    let month = traffic()["month"].as_str().unwrap().to_owned();
    eventually("the count is saved", || (total(&saved()[&month]) >= 10 * MIB).then_some(()));
    running.stop(Signal::KILL);
    running = metered.start();
    metered.wait_for_can_send(true);

    outward.push(metered.send(peer, b"bulk", &["--priority", "bulk"]));
    let inward = peer.send(metered, &seeded_bytes(1, 1 << 20), &[]);
    wait_for_reason(peer, &inward, "recipient_budget_spent");
    for (from, to) in [(metered, peer), (peer, metered)] {
        from.assert_delivered(&from.send(to, &seeded_bytes(2, 500_000), &["--priority", "urgent"]));
    }
    outward[16..].iter().for_each(|id| wait_for_reason(metered, id, "budget_spent"));
    wait_for_reason(peer, &inward, "recipient_budget_spent");
    let used = total(&traffic()["this_month"]);
    assert!((10 * MIB..20 * MIB).contains(&used), "{used} bytes");

    assert!(metered.run(&["status"]).ok().stdout().contains("of 40.00 MiB used, so only urgent mail moves"));
    assert!(warnings_of_doctor(metered).contains(&"budget_spent".into()));
    assert!(warnings_of_doctor(peer).contains(&"recipient_budget_spent".into()));
    let metrics = String::from_utf8(metered.http("GET", "/metrics", &[], b"").body).unwrap();
    assert!(metrics.contains("\nsplitmesh_month_budget_spent 1\n"), "{metrics}");

    running.stop(Signal::TERM);
    fs::write(&counts, json!({ "1999-12": saved()[&month] }).to_string()).unwrap();
    let delivered = peer.inbox().len();
    running = metered.start();
    eventually("a new month lets more through", || (peer.inbox().len() > delivered).then_some(()));
    wait_for_reason(metered, &outward[16], "budget_spent");

    running.stop(Signal::TERM);
    metered.set("monthly_budget_mb", "200");
    let _running = metered.start();
    outward.iter().for_each(|id| metered.assert_delivered(id));
    peer.assert_delivered(&inward);
    for (seed, id) in (0..16).zip(&outward) {
        assert!(peer.http("GET", &format!("/v1/inbox/{id}"), &[], b"").body == seeded_bytes(seed, 1 << 20));
    }
}
