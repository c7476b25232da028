//! Bugs planted in real nodes, which the record alone must give away.

use crate::Bench;
use crate::runs::{COUNTRY, regular_mail, run_on_stock};
use splitmesh_lab::workload::{Action, Fault, Node, Target};
use splitmesh_planted::Bug;
use std::process::Output;

const RECIPIENT: Target = Target::Node(Node::Office(COUNTRY));

#[track_caller]
fn assert_caught(bug: Bug, actions: &[(f64, Action)], breach: &str) {
    let mut workload = regular_mail();
    workload.faults = actions.iter().map(|&(at_ms, action)| Fault { at_ms, action }).collect();
    let bench = Bench::new(&workload);
    let mut command = bench.command("run workload --out out --seed 1 --drain-s 20");
    let output = command.env("SPLITMESH_LAB_PLANT", format!("{bug:?}")).output().unwrap();
    assert_breach(&output, breach);
}

#[track_caller]
fn assert_breach(output: &Output, breach: &str) {
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() == Some(1) && said.contains(breach), "{said}");
}

#[test]
fn marks_long_after_a_restart_are_caught() {
    let restart = [(1_000.0, Action::Kill(RECIPIENT)), (1_100.0, Action::Start(RECIPIENT))];
    assert_caught(Bug::FalseMarks, &restart, "is marked `redelivered` without cause");
}

#[test]
fn a_key_used_twice_is_caught() {
    assert_caught(Bug::KeyUsedTwice, &[], "uses key that");
}

#[test]
fn stock_that_is_spent_twice_is_caught() {
    assert_breach(&run_on_stock(&[], Some(Bug::StockSpentTwice)).1, "spends stock that");
}

#[test]
fn stock_that_is_left_off_its_messages_ledger_is_caught() {
    assert_breach(&run_on_stock(&[], Some(Bug::StockOffLedger)).1, "other relays saw");
}
