//! What happens on the links between real offices and relays: copies of an office, strangers, and the bytes.

use crate::common::{Network, Office, Process, Relay, eventually};
use rustix::process::Signal;
use splitmesh_ports::free_address;
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

fn setting(dir: &Path, name: &str) -> String {
    let settings = std::fs::read_to_string(dir.join("settings.toml")).unwrap();
    let line = settings.lines().find(|line| line.starts_with(&format!("{name} = "))).unwrap();
    line.split('"').nth(1).unwrap().to_owned()
}

/// A copy of a stopped office's folder, with an address of its own for the API.
fn copy_of(office: &Office, dir: &Path) -> Office {
    assert!(Command::new("cp").arg("-a").args([&office.dir, dir]).status().unwrap().success());
    let address = free_address();
    let settings = std::fs::read_to_string(dir.join("settings.toml")).unwrap();
    std::fs::write(dir.join("settings.toml"), settings.replace(&setting(dir, "api"), &address)).unwrap();
    Office { dir: dir.to_owned(), api: format!("http://{address}"), ..office.clone() }
}

fn wait_for_warning(office: &Office, kind: &str) {
    let find = || office.get("/v1/status")["warnings"].as_array()?.iter().find(|each| each["kind"] == kind).cloned();
    eventually(&format!("it warns of {kind}"), find);
}

fn inbox_len(office: &Office) -> usize {
    office.get("/v1/inbox")["messages"].as_array().unwrap().len()
}

#[test]
fn a_copy_of_a_running_office_stands_down_and_no_mail_suffers() {
    let network = Network::small();
    let (original, friend) = network.pair();
    original.kill();
    let copy = copy_of(original, network.path("copy").as_ref());
    let mut original_process = original.start();
    original.wait_for_can_send(true);

    let mut copy_process = copy.start();
    (0..10).for_each(|_| _ = friend.send(original, b"for the real one", &["--wait"]));
    assert_eq!((inbox_len(original), inbox_len(&copy)), (10, 0));
    wait_for_warning(&copy, "standing_down");
    wait_for_warning(original, "twin_started");
    assert!(copy.wait_for_can_send(false)["why_not"].as_str().unwrap().contains("another copy"));
    let refusal = copy.http("POST", &format!("/v1/messages?to={}", friend.name), &[], b"refused");
    assert_eq!((refusal.status, &refusal.json()["error"]), (503, &"standing_down".into()));
    original.send(friend, b"while the copy runs", &["--wait"]);

    copy_process.stop(Signal::TERM);
    original.send(friend, b"after the copy", &["--wait"]);

    let _copy_process = copy.start();
    wait_for_warning(&copy, "standing_down");
    original_process.stop(Signal::KILL);
    wait_for_warning(&copy, "taking_over");
    copy.wait_for_can_send(true);
    copy.send(friend, b"from the copy", &["--wait"]);
    assert_eq!(inbox_len(friend), 3);
}

fn start_with_200_files(relay: &Relay) -> Process {
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 200 && exec "$0" relay --dir "$1""#, env!("CARGO_BIN_EXE_splitmesh")]);
    Process::spawn(limited.arg(&relay.dir).stderr(Stdio::null()))
}

#[test]
fn idle_connections_give_way_to_offices_at_a_relay_that_is_short_of_files() {
    let network = Network::up(1, 12);
    let (office, relay) = (&network.offices[0], &network.relays[0]);
    office.kill();
    relay.kill();
    let _relay = start_with_200_files(relay);
    let address = setting(&relay.dir, "listen");
    let strangers: Vec<TcpStream> =
        (0..700).map(|_| eventually("the relay listens", || TcpStream::connect(&address).ok())).collect();

    let _office = office.start();
    eventually("the office has every link", || (office.get("/v1/status")["links_up"] == 12).then_some(()));
    // Of its 200 files, the relay keeps 96 for itself and for new connections.
    let is_open = |stranger: &&TcpStream| stranger.set_nonblocking(true).is_ok() && stranger.peek(&mut [0]).is_err();
    let kept = strangers.iter().filter(is_open).count();
    assert!((16..=104).contains(&kept), "{kept} strangers are still connected");
}

/// The sum of an office's series whose names start so.
fn metric(office: &Office, name: &str) -> u64 {
    let text = String::from_utf8(office.http("GET", "/metrics", &[], b"").body).unwrap();
    let series = text.lines().filter(|line| line.starts_with(name));
    series.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

/// The kernel's own count of a field, over the office's connections to relays.
fn on_sockets(office: &Office, field: &str) -> u64 {
    let not_api = format!("sport != :{}", office.api.rsplit_once(':').unwrap().1);
    let listing = Command::new("ss").args(["-tipnOH", "state", "established", &not_api]).output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let own = listing.lines().filter(|line| line.contains(&format!("pid={},", office.pid)));
    own.flat_map(str::split_whitespace).filter_map(|word| word.strip_prefix(field)?.parse::<u64>().ok()).sum()
}

#[test]
fn bytes_both_ways_agree_with_the_sockets_and_the_month_outlasts_a_restart() {
    let network = Network::small();
    let (office, friend) = network.pair();
    for len in [0, 100_000] {
        office.send(friend, &vec![0; len], &["--wait"]);
        friend.send(office, &vec![0; len], &["--wait"]);
        for (name, field) in [("sent", "bytes_acked:"), ("received", "bytes_received:")] {
            // The links stay busy for as long as `ss` takes.
            let counted = || metric(office, &format!("splitmesh_{name}_bytes_total"));
            let (before, carried, after) = (counted(), on_sockets(office, field), counted());
            let error = carried.saturating_sub(after).max(before.saturating_sub(carried));
            assert!(error * 20 < carried, "{name}: {before} and then {after} against {carried}");
        }
    }

    let before = metric(office, "splitmesh_month_bytes");
    crate::common::signal(office.pid, Signal::TERM);
    eventually("the office has stopped", || (!crate::common::is_alive(office.pid)).then_some(()));
    let _process = office.start();
    let since_start = metric(office, "splitmesh_sent_bytes_total") + metric(office, "splitmesh_received_bytes_total");
    assert!(metric(office, "splitmesh_month_bytes") >= before + since_start && before > 1_000_000);
}

#[test]
fn idle_connections_to_a_relays_metrics_keep_out_neither_offices_nor_scrapes() {
    let network = Network::up(1, 12);
    let (office, relay, metrics) = (&network.offices[0], &network.relays[0], free_address());
    office.kill();
    relay.kill();
    let settings = std::fs::read_to_string(relay.dir.join("settings.toml")).unwrap();
    std::fs::write(relay.dir.join("settings.toml"), format!("{settings}\nmetrics = \"{metrics}\"\n")).unwrap();
    let relay = start_with_200_files(relay);
    let _idle: Vec<TcpStream> =
        (0..300).map(|_| eventually("the relay listens", || TcpStream::connect(&metrics).ok())).collect();
    crate::common::signal(relay.0.id(), Signal::HUP);

    let _office = office.start();
    eventually("the office has every link", || (office.get("/v1/status")["links_up"] == 12).then_some(()));
    let scrapes = [
        crate::common::http("GET", &format!("http://{metrics}/metrics"), &[], b"").unwrap(),
        office.http("GET", "/metrics", &[], b""),
    ];
    for scrape in scrapes.map(|answer| String::from_utf8(answer.body).unwrap()) {
        assert!(scrape.contains("warnings_total{kind=\"roster_refused\"} 0"), "a series does not start at 0: {scrape}");
    }
}
