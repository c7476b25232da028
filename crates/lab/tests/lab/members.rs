//! Headquarters as several members, under the independent check.

use crate::Bench;
use crate::runs::{HQ, two_offices};
use splitmesh_lab::record::Record;
use splitmesh_lab::workload::{Action, Fault, Node, ProcessFault, Sites, Target};

fn play(faults: &[(f64, Action)], options: &str) -> Record {
    play_at(3, Sites::default(), faults, options)
}

fn play_at(members: u16, sites: Sites, faults: &[(f64, Action)], options: &str) -> Record {
    let last_ms = faults.last().map_or(0.0, |fault| fault.0);
    let mut workload = two_offices(((last_ms + 1_000.0) / 25.0) as u32, 25.0);
    (workload.offices[HQ].members, workload.offices[HQ].sites) = (members, sites);
    workload.faults = faults.iter().map(|&(at_ms, action)| Fault { at_ms, action }).collect();
    let bench = Bench::new(&workload);
    let record = bench.run(options);
    bench.assert_all_read();
    record
}

fn on(member: u16, fault: ProcessFault) -> Action {
    Action::OnMember { office: HQ, member, fault }
}

#[test]
fn no_fault_of_one_member_shows_to_clients_or_peers() {
    use ProcessFault::{Cut, Heal, Kill, Pause, Restore, Resume, Snapshot, Start, Wipe};
    let faults = [
        (500.0, on(2, Snapshot)),
        (1_000.0, on(0, Kill)),
        (3_500.0, on(0, Start)),
        (6_000.0, on(1, Cut)),
        (9_000.0, on(1, Heal)),
        (12_000.0, on(2, Pause)),
        (15_000.0, on(2, Resume)),
        (18_000.0, on(2, Restore)),
        (22_000.0, on(1, Wipe)),
    ];
    let record = play(&faults, "");
    assert!(record.received.iter().all(|read| !read.redelivered));
    let members: Vec<_> = record.nodes.iter().filter(|node| node.name.starts_with("hq")).collect();
    assert_eq!(Vec::from_iter(members.iter().map(|node| &*node.name)), ["hq#1", "hq#2", "hq#3"]);
    assert!(members.iter().all(|node| node.up_bytes > 0 && node.cpu_s > 0.0));
}

#[test]
fn a_zone_goes_dark_and_returns_with_an_empty_disk() {
    use ProcessFault::{Cut, Heal, Wipe};
    let faults = [(2_000.0, 0, Cut), (2_000.0, 1, Cut), (8_000.0, 0, Wipe), (8_000.0, 0, Heal), (8_000.0, 1, Heal)];
    let sites = Sites { zones: Some(3), zone_delay_ms: 10.0, member_mbit_s: Some(1000.0) };
    let record = play_at(6, sites, &faults.map(|(at_ms, member, fault)| (at_ms, on(member, fault))), "");
    assert!(record.received.iter().all(|read| !read.redelivered));
}

#[test]
fn members_that_all_die_together_come_back_unaided() {
    let hq = Target::Node(Node::Office(HQ));
    play(&[(1_000.0, Action::Kill(hq)), (1_200.0, Action::Start(hq))], "--no-shaping");
}
