//! Real members under faults that seeds draw, and bugs planted in them that clients' answers must give away.
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use splitmesh_planted::Bug;
use std::process::{Command, Output};

#[track_caller]
fn run(bug: Option<Bug>, options: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitmesh-lab"));
    command.args(["lockstep", "--jobs", "2", "--until-breach"]).args(options.split(' '));
    command.envs(bug.map(|bug| ("SPLITMESH_LAB_PLANT", format!("{bug:?}"))));
    let Output { status, stdout, stderr } = command.output().unwrap();
    let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    assert_eq!(status.code(), Some(bug.is_some().into()), "{said}");
    said
}

/// Any change to the product gives a seed another run, so it tries far more than it usually needs. The seed that
/// fails must pass without the bug.
#[track_caller]
fn assert_caught(bug: Bug, faults: &str) {
    assert_caught_among(3, bug, faults);
}

#[track_caller]
fn assert_caught_among(members: u8, bug: Bug, faults: &str) {
    let said = run(Some(bug), &format!("--seeds 0..100 --members {members} --faults {faults}"));
    let seed = said.lines().find_map(|line| line.strip_prefix("seed ")?.split(':').next()).unwrap();
    run(None, &format!("--seeds {seed} --members {members} --faults {faults}"));
}

#[test]
fn promises_hold_under_faults() {
    run(None, "--seeds 0..8");
}

#[test]
fn a_seed_replays_exactly() {
    let replay = || run(None, "--seeds 1 --members 3 --faults blackout,old-disk,bad-pages --trace");
    assert!(replay() == replay());
}

#[test]
fn a_database_that_a_voter_may_contest_is_not_copied() {
    run(None, "--seeds 0..4 --members 3 --faults wrong-source");
}

/// A member with company has its commits in the group's log too, and copies them into its database at once.
#[test]
fn an_ignored_failed_sync_of_the_redo_log_is_caught() {
    assert_caught_among(1, Bug::FailedSyncIgnored, "fail-all-syncs");
}

#[test]
fn an_ignored_failed_sync_of_bodies_is_caught() {
    assert_caught(Bug::FailedSyncOfBodiesIgnored, "fail-all-syncs");
}

#[test]
fn a_dismissed_member_that_serves_is_caught() {
    assert_caught(Bug::DismissedMemberServes, "kill-most");
}

#[test]
fn two_workers_that_hold_the_same_mail_are_caught() {
    assert_caught(Bug::HeldQueueGranted, "pause");
}

#[test]
fn damage_that_is_taken_for_an_outcome_is_caught() {
    assert_caught(Bug::DamageIsAnOutcome, "bad-cold-pages");
}

#[test]
fn confirming_what_no_majority_has_matched_is_caught() {
    assert_caught(Bug::ConfirmUnmatched, "faulty-memory");
}

#[test]
fn a_read_with_no_barrier_is_caught() {
    assert_caught(Bug::BarrierSkipped, "pause");
}

#[test]
fn a_snapshot_that_no_majority_has_matched_is_caught() {
    assert_caught(Bug::CopyUnmatched, "wrong-source");
}

#[test]
fn a_vote_from_an_old_disk_is_caught() {
    assert_caught(Bug::VoteFromOldDisk, "ambush");
}

#[test]
fn members_upgrade_in_turn_under_load_and_then_apply_a_further_kind_of_entry() {
    let said = run(None, "--seeds 0..2 --members 3 --faults upgrade");
    assert!(said.contains("entry of the later kind") && !said.contains("has a new incarnation"), "{said}");
}

#[test]
fn a_further_kind_of_entry_that_comes_before_all_know_it_is_caught() {
    assert_caught(Bug::LaterKindUsedEarly, "upgrade");
}
