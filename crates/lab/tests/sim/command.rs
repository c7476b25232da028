//! `splitmesh-lab sim` and `explore`, as a user runs them.

use splitmesh_lab::sim::uniform_workload;
use splitmesh_lab::workload::Message;
use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const EVERY_ACTION: &str = "at_ms,action,target,arg
0,drop,relay-0,0.5
0,alter,relay-1,
0,hold,relay-2,2000
0,replay,relay-3,
0,forge,relay-4,
0,misroute,relay-5,
1000,snapshot,office-1,
2000,leave,relay-6,
3000,join,newcomer,operator-6 near 1000
4000,kill,office-0,
5000,start,office-0,
6000,pause,operator-7,
7000,resume,operator-7,
8000,cut,office-2,
9000,heal,office-2,
10000,restore,office-1,
11000,skew,office-0,-46800000
12000,block,office-0,operator-1 operator-8
12500,block,office-0,
13000,wipe,office-2,
14000,honest,relay-0,
";

fn lab(arguments: &[&str], dir: &Path) -> Output {
    Command::new(env!("CARGO_BIN_EXE_splitmesh-lab")).args(arguments).current_dir(dir).output().unwrap()
}

#[test]
fn sim_plays_every_action_leaves_a_record_that_check_passes_and_replays_exactly_on_any_threads() {
    let dir = tempfile::tempdir().unwrap();
    let mut workload = uniform_workload(12, 72, 3);
    let message = |row: usize| Message {
        at_ms: row as f64 * 250.0,
        from: row % 3,
        to: (row + 1) % 3,
        bytes: row * 500,
        ..Message::default()
    };
    workload.traffic = (0..64).map(message).collect();
    workload.write(&dir.path().join("workload")).unwrap();
    fs::write(dir.path().join("workload/faults.csv"), EVERY_ACTION).unwrap();

    let record = |out: &str, seed: &str, jobs: &str| {
        let output =
            lab(&["sim", "workload", "--out", out, "--seed", seed, "--jobs", jobs, "--idle-s", "10"], dir.path());
        assert!(output.status.success(), "{output:?}");
        let files = ["sent.csv", "received.csv", "observed.csv", "nodes.csv", "report.json", "report.html", "sim.json"];
        files.map(|file| fs::read_to_string(dir.path().join(out).join(file)).unwrap())
    };
    let first = record("first", "1", "1");
    assert!(first[1].lines().count() > 60, "{}", first[1]);
    assert!(first == record("again", "1", "3"));
    assert!(first[1] != record("other", "2", "1")[1]);
    assert!(lab(&["check", "workload", "first"], dir.path()).status.success());
}

#[test]
fn explore_sums_up_its_seeds_and_refuses_a_bad_range() {
    let dir = tempfile::tempdir().unwrap();
    let output = lab(&["explore", "--seeds", "3..7", "--jobs", "2"], dir.path());
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("4 seeds, "), "{output:?}");
    for bad in ["7..3", "many", "1..x"] {
        assert_eq!(lab(&["explore", "--seeds", bad], dir.path()).status.code(), Some(2));
    }
}

#[test]
fn the_nodes_own_store_agrees_with_the_model_under_every_kind_of_seed() {
    let output =
        lab(&["explore", "--real-stores", "--seeds", "0..12", "--jobs", "2"], tempfile::tempdir().unwrap().path());
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("12 seeds, "), "{output:?}");
}

#[test]
fn offices_age_with_the_nodes_own_store_which_erases_and_forgets_on_time() {
    let output = lab(&["age", "--days", "2", "--history-days", "1"], tempfile::tempdir().unwrap().path());
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("2 days, "), "{output:?}");
}
