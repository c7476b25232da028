//! Each finding of `doctor`, on the production binary.

use crate::agency::{Agency, OPERATORS};
use crate::common::{Network, Office, Process, eventually, run, seeded_bytes, splitmesh};
use serde_json::Value;
use splitmesh_node::folder::Folder;
use splitmesh_ports::free_address;
use splitmesh_roster::{OfficeEntry, file};
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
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

/// For nodes that have only just started, of which `doctor` rightly says other things at first.
#[track_caller]
fn await_diagnosis(dir: &Path, problems: &[&str]) {
    eventually(&format!("doctor finds exactly {problems:?}"), || (diagnose(dir) == problems).then_some(()));
}

/// What `doctor` says of an office that is stopped depends only on these.
fn start_relays_and_wait(agency: &Agency, slots: u16) -> Vec<Process> {
    let relays = agency.start_relays(slots);
    for relay in agency.roster("hq")["relays"].as_array().unwrap() {
        eventually("a relay listens", || TcpStream::connect(relay["address"].as_str().unwrap()).ok());
    }
    relays
}

fn finding(report: &Value, check: &str) -> Value {
    report["findings"].as_array().unwrap().iter().find(|finding| finding["check"] == check).cloned().unwrap_or_default()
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
    await_diagnosis(&seized.dir, &["revoked_key"]);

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

/// Answers whatever it is sent with `reply`, and hangs up.
fn server_that_says(reply: &'static str) -> String {
    let address = free_address();
    let listener = TcpListener::bind(&address).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.read(&mut [0; 8192]).and_then(|_| stream.write_all(reply.as_bytes()));
        }
    });
    address
}

/// Gives each operator's one slot a new relay, in the folder `OPERATOR-label`, and tells the office `hq`.
fn replace_relays(agency: &Agency, label: &str, options: impl Fn() -> String) {
    for name in OPERATORS {
        agency.ok(&format!("operator replace --dir {name} 0 --relay-dir {name}-{label} {}", options()));
        agency.ok(&format!("roster update --dir hq {name}"));
    }
}

#[test]
fn doctor_tells_interception_from_missing_names_and_an_old_roster() {
    let agency = Agency::enrolled(1, 0, 0);
    let _old_relays = start_relays_and_wait(&agency, 1);
    replace_relays(&agency, "same-address", String::new);
    assert_eq!(diagnose(&agency.path("hq")), ["not_running", "old_roster"]);

    let login_page = server_that_says("HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n");
    replace_relays(&agency, "behind-login", || format!("--address {login_page}"));
    assert_eq!(diagnose(&agency.path("hq")), ["not_running", "intercepted"]);

    // A name with an empty label fails with no question to any name server.
    replace_relays(&agency, "nameless", || "--address relay..invalid:7400".into());
    assert_eq!(diagnose(&agency.path("hq")), ["not_running", "no_dns"]);
}

#[test]
fn doctor_finds_a_key_that_is_exposed_or_not_enrolled_and_an_office_with_too_few_links() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = start_relays_and_wait(&agency, 2);
    agency.new_office("stranger");
    agency.join("stranger", "net");
    assert_eq!(diagnose(&agency.path("stranger")), ["not_running", "not_enrolled"]);
    fs::set_permissions(agency.path("stranger/identity.key"), fs::Permissions::from_mode(0o640)).unwrap();
    assert_eq!(diagnose(&agency.path("stranger"))[0], "exposed_secret");

    agency.write("hq/settings.toml", format!("api = \"{}\"\nlinks = 2", free_address()));
    let _hq = agency.start_office("hq", "hq");
    await_diagnosis(&agency.path("hq"), &["no_safe_plan"]);
    assert!(agency.run("doctor --dir hq").stdout().contains("raise `links`"));
}

#[test]
fn doctor_blames_no_other_program_for_an_office_that_runs() {
    let network = Network::up(1, 0);
    let office = &network.offices[0];
    fs::write(office.dir.join("token"), "changed-since-the-start").unwrap();
    assert_eq!(diagnose(&office.dir), ["not_answering", "thin_fleet"]);
    office.kill();
    assert_eq!(diagnose(&office.dir), ["not_running", "thin_fleet"]);
}

#[test]
fn doctor_tries_second_addresses() {
    let agency = Agency::enrolled(1, 0, 0);
    let closed = free_address();
    replace_relays(&agency, "two", || {
        format!("--address {closed} --listen {} --second-address {}", free_address(), free_address())
    });
    let _relays = OPERATORS.map(|name| agency.start_relay(&format!("{name}-two")));
    let expected = format!(
        "4 of the 4 relays tried answer; 4 only at a second address; no answer on port {} (4 tried)",
        closed.rsplit_once(':').unwrap().1
    );
    eventually("the relays answer", || agency.run("doctor --dir hq").stdout().contains(&expected).then_some(()));
    assert_eq!(diagnose(&agency.path("north-two")), ["blocked_port"]);
}

#[test]
fn doctor_says_how_few_relays_it_tried_on_a_second_port() {
    let agency = Agency::enrolled(1, 0, 0);
    let second = free_address();
    replace_relays(&agency, "two", || format!("--address {} --second-address {second}", free_address()));
    let _relays = [OPERATORS[0]].map(|name| agency.start_relay(&format!("{name}-two")));
    let expected = format!("; no answer on port {} (3 tried)", second.rsplit_once(':').unwrap().1);
    eventually("one relay answers", || agency.run("doctor --dir hq").stdout().contains(&expected).then_some(()));
}

#[test]
fn doctor_warns_of_a_costly_fleet_and_still_passes() {
    let network = Network::up(1, 36);
    let fleet = finding(&network.offices[0].run(&["doctor", "--json"]).ok().json(), "fleet");
    assert_eq!(fleet["warning"], "costly_fleet");
    assert!(fleet["detail"].as_str().unwrap().contains("a message of 4 KB cost 15"), "{fleet}");
}

#[test]
fn init_and_doctor_say_what_a_key_beside_the_data_does_not_protect() {
    let agency = Agency::enrolled(1, 0, 0);
    assert!(agency.run("init office --dir plain").ok().stderr().contains("not a seized machine"));
    assert!(!agency.run("init office --dir locked --key-file secret").ok().stderr().contains("seized"));
    let at_rest = || {
        let ran = run(agency.command("doctor --json --dir hq").env("SPLITMESH_KEY_FILE", agency.path("secret")), b"");
        finding(&ran.json(), "at rest")
    };
    assert!(at_rest()["detail"].as_str().unwrap().contains("not a seized machine"));
    agency.ok("key lock --dir hq --key-file secret");
    assert!(at_rest()["detail"].as_str().unwrap().contains("whoever takes this disk"));
    agency.ok("key lock --dir hq --credential secret");
    for (has_tpm, warning) in [("true", Value::Null), ("false", "key_beside_data".into())] {
        fs::create_dir(agency.path(has_tpm)).unwrap();
        std::os::unix::fs::symlink(format!("/bin/{has_tpm}"), agency.path(has_tpm).join("systemd-creds")).unwrap();
        let mut doctor = agency.command("doctor --json --dir hq");
        doctor.env("SPLITMESH_KEY_FILE", agency.path("secret")).env("PATH", agency.path(has_tpm));
        assert_eq!(finding(&run(&mut doctor, b"").json(), "at rest")["warning"], warning);
    }
}

#[test]
fn doctor_names_a_twin_and_a_replaced_store() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let (original, _original) = agency.start_office("hq", "hq");
    original.wait_for_can_send(true);
    fs::create_dir(agency.path("copy")).unwrap();
    for file in ["identity.key", "token", "roster"] {
        fs::copy(agency.path("hq").join(file), agency.path("copy").join(file)).unwrap();
    }
    agency.write("copy/settings.toml", format!("api = \"{}\"", free_address()));
    let _copy = agency.start_office("copy", "hq");
    await_diagnosis(&agency.path("copy"), &["standing_down"]);

    let warns = |dir: &str, kind: &str| {
        let report = agency.run(&format!("doctor --json --dir {dir}")).json();
        report["findings"].as_array().unwrap().iter().any(|finding| finding["warning"] == kind)
    };
    assert!(warns("copy", "store_replaced") && warns("hq", "twin_started") && !warns("hq", "store_replaced"));
    assert_eq!(diagnose(&original.dir), [""; 0]);
}

#[test]
fn doctor_tells_a_proxy_that_is_down_from_one_that_wants_a_login_or_forbids_the_port() {
    let agency = Agency::enrolled(1, 0, 0);
    let proxies = [
        (free_address(), "proxy_unreachable"),
        (server_that_says("HTTP/1.1 407 Proxy Authentication Required\r\n\r\n"), "proxy_login"),
        (server_that_says("HTTP/1.1 401 Unauthorized\r\n\r\n"), "proxy_login"),
        (server_that_says("HTTP/1.1 403 Forbidden\r\n\r\n"), "proxy_refused"),
    ];
    for (proxy, problem) in proxies {
        agency.write("hq/settings.toml", format!("api = \"{}\"\nproxy = \"http://me:secret@{proxy}\"", free_address()));
        assert_eq!(diagnose(&agency.path("hq")), ["not_running", problem]);
        let said = agency.run("doctor --dir hq").stdout();
        assert!(said.contains(&format!("with the proxy http://{proxy}")) && !said.contains("me:secret"), "{said}");
        assert!(problem != "proxy_login" || said.contains("socks5://"), "{said}");
    }
}

#[test]
fn a_slip_in_the_settings_is_named_without_the_proxys_password() {
    let agency = Agency::enrolled(1, 0, 0);
    agency.write("hq/settings.toml", "links = 5\nproxy = http://me:secret@gate");
    let said = agency.run("office --dir hq").code(1).stderr();
    assert!(said.contains("line 2 (`proxy`)") && !said.contains("secret"), "{said}");
}

#[test]
fn files_that_root_left_are_named_with_their_owner_and_the_cure() {
    use std::os::unix::process::CommandExt;
    const SERVICE: u32 = 65534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can run as another user");
    }
    let network = Network::up(1, 0);
    network.offices[0].kill();
    // The service may be able to reach neither the build folder nor the network's.
    let home = tempfile::tempdir().unwrap();
    let script = r#"cp "$0" program && cp -a "$1" office && chown -R 65534 . && chown -R 0 office/data/*"#;
    let mut set_up = std::process::Command::new("sh");
    set_up.args(["-c", script, env!("CARGO_BIN_EXE_splitmesh")]).arg(&network.offices[0].dir).current_dir(&home);
    assert!(set_up.status().unwrap().success());
    for command in ["office", "doctor"] {
        let mut as_service = std::process::Command::new(home.path().join("program"));
        as_service.args([command, "--dir", "office"]).current_dir(&home).uid(SERVICE).gid(SERVICE);
        let ran = crate::common::run(&mut as_service, b"").code(1);
        let said = ran.stdout() + &ran.stderr();
        assert!(said.contains("belongs to root") && said.contains("chown -R 65534 office"), "{said}");
    }
}
