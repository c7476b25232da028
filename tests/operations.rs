//! `doctor`, `audit`, `backup`, `restore` and `page`.

mod common;

use common::{Network, Office, eventually, http, run, seeded_bytes, splitmesh};
use serde_json::Value;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{OfficeEntry, file};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

/// The problems that `doctor` names.
fn diagnose(dir: &Path) -> Vec<String> {
    let ran = run(splitmesh().args(["doctor", "--json", "--dir"]).arg(dir), b"");
    let report = ran.json();
    let findings = report["findings"].as_array().unwrap().iter();
    let problems: Vec<_> = findings.filter_map(|finding| Some(finding["problem"].as_str()?.to_owned())).collect();
    ran.code(i32::from(!problems.is_empty()));
    problems
}

fn revocation(network: &Network, office: &Office) -> Vec<u8> {
    let roster = file::load(Path::new(&network.path("roster"))).unwrap();
    let id = roster.office_named(&office.name).unwrap();
    let entry = OfficeEntry { revoked: true, ..roster.office(id).unwrap().clone() };
    let delegate = Folder::at(network.path("keys/delegate")).identity().unwrap();
    file::encode_updates(&roster.sign_offices(&delegate, [(id, entry)].into()).unwrap())
}

#[test]
fn doctor_tells_a_blocked_port_from_a_revoked_key_and_a_stopped_node() {
    let network = Network::small();
    let (office, seized) = network.pair();
    assert_eq!(diagnose(&office.dir), [""; 0]);
    assert_eq!(diagnose(&network.relays[0].dir), [""; 0]);
    assert_eq!(office.get("/v1/status")["links_up"], 48, "the probes displaced no link");

    assert_eq!(office.http("POST", "/v1/roster", &[], &revocation(&network, seized)).status, 200);
    eventually("doctor finds the revocation", || (diagnose(&seized.dir) == ["revoked_key"]).then_some(()));

    network.relays[..4].iter().for_each(|relay| relay.kill());
    assert_eq!(diagnose(&office.dir), [""; 0], "a few relays are always down");
    assert_eq!(diagnose(&network.relays[0].dir), ["not_running"]);
    network.relays[4..24].iter().for_each(|relay| relay.kill());
    assert_eq!(diagnose(&office.dir), ["blocked_port"]);
    assert!(office.run(&["doctor"]).code(1).stdout().contains("24 of the 48 relays tried answer"));

    office.kill();
    assert_eq!(diagnose(&office.dir), ["not_running", "blocked_port"]);
    let squatter = std::net::TcpListener::bind(office.api.trim_start_matches("http://")).unwrap();
    std::thread::spawn(move || squatter.incoming().for_each(drop));
    assert_eq!(diagnose(&office.dir), ["port_taken", "blocked_port"]);
    assert_eq!(diagnose(Path::new(&network.path("logs"))), ["bad_folder"]);
    fs::remove_file(office.dir.join("roster")).unwrap();
    assert_eq!(diagnose(&office.dir), ["no_roster"]);
}

#[test]
fn doctor_tells_a_thin_fleet_from_a_disk_that_takes_no_more() {
    let network = Network::up(2, 12);
    let (office, other) = network.pair();
    assert_eq!(diagnose(&office.dir), ["thin_fleet"]);

    // A limit on file size fills the disk for this one process, without needing root.
    office.kill();
    let mut limited = std::process::Command::new("sh");
    limited.args([
        "-c",
        r#"trap '' XFSZ; ulimit -f 2048; exec "$0" office --dir "$1""#,
        env!("CARGO_BIN_EXE_splitmesh"),
    ]);
    let _office = office.start_with(limited.arg(&office.dir));
    run(&mut office.command(&["send", "--to", &other.name]), &seeded_bytes(1, 4 << 20)).fails_with("disk");
    assert_eq!(diagnose(&office.dir), ["disk_full", "thin_fleet"]);
}

#[test]
fn ledgers_outlive_their_messages_and_are_checked_offline() {
    let mut network = Network::small();
    let (sender, recipient) = network.pair();
    let ids =
        [100, 200_000].map(|len| sender.send(recipient, &b"SECRET".repeat(len), &["--wait", "--filename=SECRET"]));
    recipient.run(&["recv", "--out", &network.path("out")]).ok();
    sender.wait_for_state(&ids[1], "collected");
    let (export, roster) = (network.path("ledgers"), network.path("roster"));
    sender.run(&["audit", "export", "--out", &export]).ok();
    sender.run(&["audit", "export", "--out", &export]).fails_with("exists already");
    network.up.stop(rustix::process::Signal::TERM);

    let text = fs::read_to_string(&export).unwrap();
    assert!(!text.contains("SECRET"));
    let check = |text: &str, roster: &str| {
        fs::write(&export, text).unwrap();
        run(splitmesh().args(["audit", "check", &export, "--json", "--roster", roster]), b"")
    };
    assert_eq!(check(&text, &roster).ok().json()["ledgers"], 2);

    let mut lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let joined = |lines: &[Value]| lines.iter().map(|line| format!("{line}\n")).collect::<String>();
    check(&joined(&lines[..3]), &roster).fails_with("cut short");
    check("hello", &roster).fails_with("not an audit export");
    let stranger = Network::up(1, 0);
    check(&text, &stranger.path("roster")).fails_with("another network");

    for part in ["ledger", "shape"] {
        lines[2][part]["z"] = (lines[2]["exposure"]["worst_coalition"].as_u64().unwrap() - 1).into();
    }
    let breaches = &check(&joined(&lines), &roster).code(1).json()["breaches"];
    assert_eq!((breaches.as_array().unwrap().len(), &breaches[0]["id"]), (1, &ids[1].as_str().into()));
    assert!(breaches[0]["reason"].as_str().unwrap().contains("worst coalition"));
}

#[test]
fn a_running_office_is_backed_up_and_restored_with_its_inbox_and_outbox() {
    let network = Network::small();
    let (office, other) = network.pair();
    other.send(office, b"in the inbox", &["--wait"]);
    other.kill();
    let body = seeded_bytes(4, 1 << 20);
    let id = office.send(other, &body, &[]);
    let (backup, torn) = (network.path("backup"), network.path("torn"));
    office.run(&["backup", "--out", &backup]).ok();
    assert_eq!(fs::metadata(&backup).unwrap().permissions().mode() & 0o777, 0o600);
    office.run(&["backup", "--out", &backup]).fails_with("exists already");
    office.run(&["restore", &backup]).fails_with("stop the office");

    office.kill();
    office.run(&["restore", &backup]).fails_with("move it aside");
    fs::remove_dir_all(office.dir.join("data")).unwrap();
    fs::write(&torn, &fs::read(&backup).unwrap()[..500_000]).unwrap();
    office.run(&["restore", &torn]).fails_with("cut short");
    office.run(&["restore", &backup]).ok();

    let _office = office.start();
    assert_eq!(office.run(&["recv"]).ok().stdout(), "in the inbox");
    let _other = other.start();
    office.wait_for_state(&id, "delivered");
    assert!(other.run(&["recv"]).ok().0.stdout == body);
}

#[test]
fn the_pages_link_holds_the_token_in_its_fragment_and_every_file_is_served() {
    let network = Network::up(1, 0);
    let office = &network.offices[0];
    assert_eq!(office.run(&["page"]).ok().stdout(), format!("{}/#token={}", office.api, office.token));
    for source in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/crates/node/src/page")).unwrap().flatten() {
        let path = format!("/page/{}", source.file_name().display()).replace("/page/index.html", "/");
        let answer = http("GET", &format!("{}{path}", office.api), &[], b"").unwrap();
        assert!(answer.body == fs::read(source.path()).unwrap(), "{path} is not served");
        assert!(answer.headers["content-security-policy"].to_str().unwrap().starts_with("default-src 'none'"));
    }
}

#[test]
fn a_revocation_that_cannot_be_saved_is_reported_until_it_is() {
    let network = Network::up(2, 0);
    let (office, seized) = network.pair();
    let (path, updates) = (office.dir.join("roster"), revocation(&network, seized));
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    let answer = office.http("POST", "/v1/roster", &[], &updates);
    assert!(answer.status == 500 && answer.json()["message"].as_str().unwrap().contains("cannot be saved"));
    assert!(office.run(&["status"]).stdout().contains("revocations too"));

    fs::remove_dir(&path).unwrap();
    assert_eq!(office.http("POST", "/v1/roster", &[], &updates).status, 200);
    assert_eq!(office.get("/v1/status")["roster_error"], Value::Null);
    assert!(Folder::at(&office.dir).roster().unwrap().offices().any(|(_, office)| office.revoked));
}

#[test]
fn what_root_writes_in_a_nodes_folder_stays_the_nodes() {
    const SERVICE: u32 = 65534;
    let network = Network::up(1, 0);
    let office = &network.offices[0];
    office.kill();
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can write in another user's folder");
    }
    std::os::unix::fs::chown(&office.dir, Some(SERVICE), Some(SERVICE)).unwrap();
    run(splitmesh().args(["roster", "update", &network.path("roster"), "--dir"]).arg(&office.dir), b"").ok();
    assert_eq!(office.dir.join("roster").metadata().unwrap().uid(), SERVICE);
}
