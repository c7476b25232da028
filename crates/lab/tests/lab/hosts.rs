//! Several hosts, each a loopback address on this machine.

use crate::runs::{HQ, two_offices};
use crate::{Bench, shipped};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Hosts agree on time 0 before they set up, so this must cover the set-up on a slow machine. Nothing is judged in it.
const HEAD_START: Duration = Duration::from_secs(30);

/// How many processes name `path` in their arguments.
fn processes_using(path: &Path) -> usize {
    let path = path.as_os_str().as_bytes();
    let commands = Path::new("/proc")
        .read_dir()
        .unwrap()
        .filter_map(|entry| std::fs::read(entry.ok()?.path().join("cmdline")).ok());
    commands.filter(|command| command.split(|&byte| byte == 0).any(|arg| arg.starts_with(path))).count()
}

#[track_caller]
fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_killed_host_takes_its_nodes_with_it_and_resumes_and_the_records_merge() {
    let mut workload = shipped("small-mission");
    workload.traffic.retain(|message| message.at_ms < 4_000.0);
    let bench = Bench::new(&workload);
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3, 4].map(|host| format!("127.{high}.{low}.{host}")).join(",");
    let start = SystemTime::now() + HEAD_START;
    let start_at = start.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let data = |host: usize| bench.path(&format!("data-{host}"));
    let run = |host: usize| {
        let shared = format!("--hosts {hosts} --relay-hosts 2 --start-at {start_at} --seed 1 --drain-s 20");
        let mut command = bench.command(&format!("run workload --no-shaping --out out/{host} --host {host} {shared}"));
        command.arg("--data").arg(data(host));
        command
    };
    let mut labs: Vec<_> = (0..4).map(|host| run(host).spawn().unwrap()).collect();

    wait_until("host 3 has started its offices", || processes_using(&data(3)) > workload.offices.len() / 2);
    wait_until("it is under load", || SystemTime::now() > start + Duration::from_secs(2));
    labs[3].kill().unwrap();
    labs[3].wait().unwrap();
    wait_until("its nodes have gone", || processes_using(&data(3)) == 0);
    labs[3] = run(3).arg("--resume").spawn().unwrap();
    for lab in &mut labs {
        assert!(lab.wait().unwrap().success());
    }

    let set_aside = |host: &str, check: &dyn Fn()| {
        let (here, aside) = (bench.path("out").join(host), bench.path("aside"));
        std::fs::rename(&here, &aside).unwrap();
        check();
        std::fs::rename(&aside, &here).unwrap();
    };
    set_aside("2", &|| assert!(bench.expect(2, "check workload out").contains("host 2 ran offices")));
    set_aside("0", &|| assert!(bench.expect(0, "check workload out").contains("incomplete taps")));
    assert!(!bench.expect(0, "check workload out").contains("incomplete"));
    bench.assert_all_read();
    assert_eq!(data(3).read_dir().unwrap().count(), 0);
}

#[test]
fn members_on_hosts_of_their_own_form_one_office_that_outlives_one_host() {
    let mut workload = two_offices(200, 25.0);
    workload.offices[HQ].members = 3;
    let bench = Bench::new(&workload);
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = Vec::from_iter((11..16).map(|host| format!("127.{high}.{low}.{host}"))).join(",");
    let start = SystemTime::now() + HEAD_START;
    let start_at = start.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    // Ports of its own: the test above may draw the same loopback subnet.
    let shared =
        format!("--hosts {hosts} --member-hosts 4 --base-port 12001 --start-at {start_at} --seed 1 --drain-s 10");
    let run = |host| bench.command(&format!("run workload --no-shaping --out out/{host} --host {host} {shared}"));
    let mut labs: Vec<_> = (0..5).map(|host| run(host).spawn().unwrap()).collect();

    wait_until("it is under load", || SystemTime::now() > start + Duration::from_secs(2));
    let mut first_members = labs.remove(1);
    first_members.kill().unwrap();
    first_members.wait().unwrap();
    assert!(labs.iter_mut().all(|lab| lab.wait().unwrap().success()));
    bench.expect(0, "check workload out");
    bench.assert_all_read();
}

#[test]
fn a_run_that_cannot_work_is_refused_before_any_node_starts() {
    let bench = Bench::new(&shipped("small-mission"));
    for (options, expected) in [
        ("--hosts 127.0.0.1", "--start-at"),
        ("--hosts 127.0.0.1 --host 1 --seed 1 --start-at 9e9", "--host counts from 0"),
        ("--hosts 127.0.0.1 --host 0 --seed 1 --start-at 5", "--start-at has passed"),
        ("--hosts 127.0.0.1 --host 0 --seed 1 --start-at 5 --resume", "nothing to resume"),
        ("--observe 0", "--observe"),
    ] {
        let said = bench.expect(2, &format!("run workload --out out {options}"));
        assert!(said.contains(expected), "{said}");
    }
}
