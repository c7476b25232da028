use crate::{Bench, shipped};
use splitmesh_lab::record::{NodeUse, Record, Sent, State};
use splitmesh_lab::workload::{Action, Workload};

/// Checks a record in which every message was refused.
fn report_on(workload: &Workload) -> Bench {
    let refused = |row| Sent { row, id: String::new(), sha256: [0; 32], accepted_ms: None, state: State::Refused };
    let unused = |node| NodeUse { name: workload.name_of(node).to_owned(), ..NodeUse::default() };
    let (sent, nodes) = ((0..workload.traffic.len()).map(refused).collect(), workload.nodes().map(unused).collect());
    let bench = Bench::new(workload);
    Record { sent, nodes, ..Record::default() }.write(&bench.path("out")).unwrap();
    bench.expect(0, "check workload out");
    bench
}

#[test]
fn the_floor_is_the_one_that_floor_py_prints() {
    let floor = &report_on(&shipped("small-mission")).report()["floor_ms"];
    assert_eq!(["p50", "p99"].map(|name| format!("{:.1}", floor[name].as_f64().unwrap())), ["68.8", "742.5"]);
}

#[test]
fn a_workloads_names_stay_text_in_the_page() {
    let mut workload = shipped("small-mission");
    let Action::Jam { relay, .. } = workload.faults[0].action else { panic!("the mission begins with a jammer") };
    workload.relays[relay].name = "</title><script>alert(1)</script>".to_owned();
    let page = std::fs::read_to_string(report_on(&workload).path("out/report.html")).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
}
