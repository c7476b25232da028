//! An observer of 3,000 offices, whose reports are put into its store. With `--nocapture` it prints what a view takes.

use crate::harness::Network;
use serde_json::{Value, json};
use splitmesh_protocol::store::Reason;
use splitmesh_protocol::wire::{Backlog, Waits};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use std::time::{Duration, Instant, SystemTime};

const OFFICES: u32 = 3000;

/// Every office has sent 100 messages in the last hour, and every tenth has mail for eight others that is held up.
/// Every hundredth is silent, and was far slower than the rest.
fn report(office: u32, now_s: u64) -> Value {
    let (mut counts, is_silent) = ([0; Waits::BUCKETS], office % 100 == 1);
    for hundredths in 1..=100 {
        counts[Waits::bucket_of(Duration::from_millis(hundredths * if is_silent { 10_000 } else { 10 }))] += 1;
    }
    let backlogs = Vec::from_iter((1..9).map(|to| Backlog::new(to, Reason::RecipientUnreachable, 2, 900)));
    json!({
        "sent_at": now_s - if is_silent { 7200 } else { 60 }, "version": "0.8.0", "undelivered": 0, "oldest_waiting_s": 0,
        "uncollected": 0, "safe_plan": true, "disk_free_bytes": 1u64 << 35, "disk_full": false, "disk_failing": false,
        "waits": Waits::from_counts(counts), "backlogs": (office % 10 == 1).then_some(backlogs),
    })
}

#[test]
fn the_fleets_sums_are_of_all_offices_but_the_silent_ones() {
    let mut network = Network::start(0);
    network.founded = Founded::new(&Blueprint::uniform(12, 0, OFFICES), Keys::Seeded(1)).unwrap();
    let Founded { roster, delegate, .. } = &mut network.founded;
    roster.apply_all(&roster.sign_observer(delegate, OfficeId(0), true).unwrap()).unwrap();
    let (mut observer, now_s) = (network.office(0), SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let reports = Value::from_iter((1..OFFICES).map(|office| (office.to_string(), report(office, now_s)))).to_string();
    println!("the reports take {} bytes", reports.len());
    observer.with_store(&network, |store| {
        let mut commit = store.begin().unwrap();
        commit.edit_documents(&[("fleet".into(), Some(reports.into()))]).unwrap();
        commit.finish().unwrap();
    });
    let timed = |path: &str| {
        let (began, answer) = (Instant::now(), observer.unchecked_call("GET", path, &[], b"").bytes(200));
        println!("{path} takes {:?} for {} bytes", began.elapsed(), answer.len());
        String::from_utf8(answer).unwrap()
    };
    let [.., metrics] = ["/v1/fleet", "/v1/fleet", "/v1/fleet", "/metrics", "/metrics"].map(timed);

    let fleet = observer.get("/v1/fleet").json(200);
    assert_eq!(fleet["wait_ms"], json!({ "p50": 496, "p99": 992, "messages": 296_900 }));
    assert_eq!(fleet["offices"][1]["wait_ms"]["p50"], 507_904);
    assert_eq!(fleet["day"][0]["waiting_messages"], 270 * 8 * 2);
    assert!(metrics.contains("\nsplitmesh_fleet_wait_p99_seconds 0.992\n"));
    assert_eq!(metrics.matches("\nsplitmesh_fleet_waiting_messages{").count(), 270 * 8);
}
