//! Seeing the fleet from an observer, and gathering its audits there, as the operations guide says.

use crate::agency::Agency;
use crate::common::eventually;
use rustix::process::Signal;
use serde_json::{Value, json};
use splitmesh_ports::free_address;
use std::time::{Duration, SystemTime};

fn seen(agency: &Agency, name: &str) -> Value {
    let fleet = agency.json("fleet --dir hq");
    fleet["offices"].as_array().unwrap().iter().find(|office| office["name"] == name).unwrap().clone()
}

#[test]
fn an_observer_sees_each_offices_health_and_remembers_one_that_has_gone_silent() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    // With one link it has no safe plan, and is the office that an observer most needs to hear from.
    let key = agency.new_office("thin");
    agency.ok(&format!("delegate enrol --dir delegate thin --key {key} --out net"));
    agency.join("thin", "net");
    agency.write("thin/settings.toml", format!("api = \"{}\"\nlinks = 1", free_address()));
    agency.ok(&format!("delegate enrol --dir delegate absent --key {}", agency.new_office("absent")));
    let [(hq, mut hq_process), (goma, goma_process), _thin] =
        ["hq", "goma", "thin"].map(|name| agency.start_office(name, name));
    hq.send(&goma, b"uncollected", &["--wait"]);
    agency.run("fleet --dir hq").fails_with("delegate observer");

    agency.ok("delegate observer --dir delegate hq --office hq");
    let reported = |name: &str| {
        eventually("a report", || Some(seen(&agency, name)).filter(|office| office["last_contact"].is_string()))
    };
    let (of_goma, of_thin) = (reported("goma"), reported("thin"));
    let expected = json!([env!("CARGO_PKG_VERSION"), 1, true, false]);
    assert_eq!(
        json!([of_goma["version"], of_goma["uncollected"], of_goma["safe_plan"], of_thin["safe_plan"]]),
        expected
    );
    let table = agency.ok("fleet --dir hq");
    assert!(table.contains("never heard   absent") && table.contains("no safe plan  thin"), "{table}");
    assert!(table.ends_with("4 offices, 2 in trouble."), "{table}");
    let metrics = String::from_utf8(hq.http("GET", "/metrics", &[], b"").body).unwrap();
    assert!(metrics.contains("splitmesh_fleet_safe_plan{office=\"thin\"} 0"), "{metrics}");
    agency.run("fleet --dir goma").fails_with("delegate observer");

    drop(goma_process);
    hq_process.stop(Signal::TERM);
    let _hq = hq.start();
    assert_eq!(seen(&agency, "goma")["uncollected"], 1);
    agency.ok("delegate observer --dir delegate hq --remove --office hq");
    agency.run("fleet --dir hq").fails_with("delegate observer");
}

#[test]
fn exports_that_offices_send_are_gathered_and_checked_in_one_command() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let [(hq, _hq), (goma, _goma)] = ["hq", "goma"].map(|name| agency.start_office(name, name));
    goma.send(&hq, b"ordinary mail", &["--wait"]);
    goma.send(&hq, &goma.run(&["audit", "export"]).ok().0.stdout, &["--wait", "--channel", "audit"]);

    let report = agency.json("audit gather --dir hq --out march");
    assert_eq!(
        json!([report["exports"][0]["office"], report["ledgers"], report["missing"]]),
        json!(["goma", 1, ["hq"]])
    );
    assert_eq!(hq.run(&["recv"]).ok().stdout(), "ordinary mail");
}

#[test]
fn an_export_of_another_period_does_not_pass_and_its_office_is_missing() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let [(hq, _hq), (goma, goma_process)] = ["hq", "goma"].map(|name| agency.start_office(name, name));
    let export = |office: &str, month: &str, out: &str| {
        agency.run(&format!("audit export --dir {office} --from 2020-{month}-01 --until 2020-{month}-28 --out {out}"))
    };
    export("goma", "02", "goma.ledgers").ok();
    goma.send(&hq, &agency.read("goma.ledgers"), &["--wait", "--channel", "audit"]);
    std::fs::create_dir(agency.path("march")).unwrap();
    export("hq", "03", "march/hq").ok();

    agency.run("audit gather --dir hq --out march").fails_with("it covers 2020-02-01 to 2020-02-28");
    let report = agency.run("audit gather --dir hq --out march --from 2020-03-01 --until 2020-03-28 --json");
    assert_eq!(report.code(1).json()["missing"], json!(["goma"]));
    agency.ok("audit check march/hq --roster net --from 2020-03-01 --until 2020-03-28");

    drop(goma_process);
    export("goma", "03", "late.ledgers").code(3);
    assert!(!agency.path("late.ledgers").exists(), "the guide's recipe would have something to send");
}

#[test]
fn an_office_that_has_spent_its_budget_is_flagged() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    agency.write("goma/settings.toml", format!("api = \"{}\"\nmonthly_budget_mb = 1000", free_address()));
    // The month may turn meanwhile.
    let months = [0, 1].map(|days| SystemTime::now() + Duration::from_secs(days * 86_400));
    let spent = months.map(|at| {
        let month = humantime::format_rfc3339(at).to_string()[..7].to_owned();
        (month, json!({ "sent_bytes": 0, "received_bytes": 900 << 20 }))
    });
    agency.write("goma/data/traffic.json", Value::from_iter(spent).to_string());
    let _offices = ["hq", "goma"].map(|name| agency.start_office(name, name));
    agency.ok("delegate observer --dir delegate hq --office hq");
    eventually("it is flagged", || (seen(&agency, "goma")["trouble"] == "budget_spent").then_some(()));
    assert!(agency.ok("fleet --dir hq").contains("budget spent"));
}
