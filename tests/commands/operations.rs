//! `audit`, `backup`, `restore` and `page`.

use crate::common::{Network, http, run, seeded_bytes, splitmesh};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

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
    check(&text.replace('\n', "\r\n"), &roster).ok();
    let one_left_out = json!({ "ledgers": 1, "signature": lines.last().unwrap()["signature"] });
    let verbatim: Vec<_> = text.lines().collect();
    check(&format!("{}\n{}\n{}", verbatim[0], verbatim[1], one_left_out), &roster).fails_with("did not sign it");
    let released =
        [json!({ "splitmesh_audit": 1, "network": lines[0]["network"] }), lines[1].clone(), json!({ "ledgers": 1 })];
    check(&joined(&released), &roster).fails_with("--allow-unsigned");
    run(splitmesh().args(["audit", "check", &export, "--allow-unsigned", "--roster", &roster]), b"").ok();
    let mut damaged = released.clone();
    damaged[1]["ledger"] = Value::Null;
    fs::write(&export, joined(&damaged)).unwrap();
    let report =
        run(splitmesh().args(["audit", "check", &export, "--allow-unsigned", "--json", "--roster", &roster]), b"");
    let report = report.code(5).json();
    assert_eq!(json!([report["breaches"], report["exports"][0]["doubts"][0]["cause"]]), json!([[], "damaged"]));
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
fn a_backup_that_anyone_could_have_made_is_restored_only_on_the_users_word() {
    let network = Network::up(1, 0);
    let (office, backup) = (&network.offices[0], network.path("backup"));
    office.kill();
    fs::remove_dir_all(office.dir.join("data")).unwrap();
    for format in [1_u32, 2] {
        fs::write(&backup, [&b"splitmesh backup"[..], &format.to_be_bytes()].concat()).unwrap();
        office.run(&["restore", &backup]).fails_with("cannot be verified");
        office.run(&["restore", "--yes", &backup]).fails_with("cut short");
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn the_pages_address_holds_no_token_and_every_file_is_served() {
    let network = Network::up(1, 0);
    let office = &network.offices[0];
    assert_eq!(office.run(&["page"]).ok().stdout(), format!("{}/", office.api));
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("crates/api/src/page");
    for source in files_under(&sources) {
        let path =
            format!("/page/{}", source.strip_prefix(&sources).unwrap().display()).replace("/page/index.html", "/");
        let answer = http("GET", &format!("{}{path}", office.api), &[], b"").unwrap();
        assert!(answer.body == fs::read(source).unwrap(), "{path} is not served");
        assert!(answer.headers["content-security-policy"].to_str().unwrap().starts_with("default-src 'none'"));
    }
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

#[test]
fn exports_of_a_period_are_checked_together_and_the_missing_offices_named() {
    let network = Network::small();
    let (first, second) = network.pair();
    first.send(second, b"hello", &["--wait"]);
    let folder = network.path("exports");
    fs::create_dir(&folder).unwrap();
    for (name, period) in [("all", ["--from", "2020-01-01"]), ("none", ["--until", "2020-01-01"])] {
        first.run(&["audit", "export", "--out", &format!("{folder}/{name}"), period[0], period[1]]).ok();
    }
    first.run(&["audit", "export", "--from", "2027-01-02", "--until", "2027-01-01"]).fails_with("--from is after");

    let check =
        || run(splitmesh().args(["audit", "check", &folder, "--json", "--roster", &network.path("roster")]), b"");
    let report = check().ok().json();
    let exports = report["exports"].as_array().unwrap().iter();
    let seen: Vec<_> = exports.map(|export| json!([export["office"], export["until"], export["ledgers"]])).collect();
    assert_eq!(seen, [json!([first.name, null, 1]), json!([first.name, "2020-01-01", 0])]);
    assert_eq!(report["missing"], json!([second.name]));

    let all = fs::read_to_string(format!("{folder}/all")).unwrap();
    fs::write(format!("{folder}/all"), format!("{all}\n{all}")).unwrap();
    check().fails_with("it goes on after its last line");
    fs::write(format!("{folder}/all"), format!("{all}\r\n\r\n")).unwrap();
    check().ok();

    let widened = fs::read_to_string(format!("{folder}/none")).unwrap().replace("2020-01-01", "2030-01-01");
    fs::write(format!("{folder}/none"), widened).unwrap();
    assert_eq!(check().code(1).json()["exports"][1]["signature"], "bad");
}
