use crate::{Bench, shipped};
use serde_json::Value;
use splitmesh_lab::record::{NodeUse, Record, Sent, State};
use splitmesh_lab::workload::{Action, Fault, Node, Target, Workload};
use std::process::Command;

/// Checks a record in which every message was refused.
fn report_on(workload: &Workload) -> Bench {
    let refused = |row| Sent::unaccepted(row, [0; 32], State::Refused);
    let unused = |node| NodeUse { name: workload.name_of(node).to_owned(), ..NodeUse::default() };
    let (sent, nodes) = ((0..workload.traffic.len()).map(refused).collect(), workload.nodes().map(unused).collect());
    let bench = Bench::new(workload);
    Record { sent, nodes, ..Record::default() }.write(&bench.path("out")).unwrap();
    bench.expect(0, "check workload out");
    bench
}

#[test]
fn the_floor_is_the_one_that_floor_py_prints() {
    let mut down_by_turns = shipped("small-mission");
    let outage = |office: usize| {
        let (target, at_ms) = (Target::Node(Node::Office(office)), office as f64 * 500.0);
        let down = [Action::Kill, Action::Stop, Action::Pause, Action::Cut][office % 4](target);
        let up = [Action::Start, Action::Start, Action::Resume, Action::Heal][office % 4](target);
        [Fault { at_ms, action: down }, Fault { at_ms: at_ms + 2_200.0, action: up }]
    };
    down_by_turns.faults = (0..down_by_turns.offices.len()).flat_map(outage).collect();
    down_by_turns.faults.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    for workload in [shipped("small-mission"), shipped("every-action"), down_by_turns] {
        let bench = report_on(&workload);
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/floor.py");
        let printed = Command::new("python3").arg(script).arg(bench.path("workload")).output().unwrap().stdout;
        let (theirs, ours): (Value, _) = (serde_json::from_slice(&printed).unwrap(), bench.report());
        for name in ["p50", "p99", "p999"] {
            let [theirs, ours] =
                [&theirs[format!("{name}_ms")], &ours["floor_ms"][name]].map(|ms| ms.as_f64().unwrap());
            assert_eq!(format!("{ours:.1}"), format!("{theirs:.1}"), "{name}");
        }
    }
}

#[test]
fn a_workloads_names_stay_text_in_the_page() {
    let mut workload = shipped("small-mission");
    let Action::Jam { relay, .. } = workload.faults[0].action else { panic!("the mission begins with a jammer") };
    workload.relays[relay].name = "</title><script>alert(1)</script>".to_owned();
    let page = std::fs::read_to_string(report_on(&workload).path("out/report.html")).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
}
