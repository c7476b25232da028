//! The folders that members of earlier versions left. `released/make.py` says what is in them. Their ports are fixed.

use super::*;
use std::process::Command;

/// Each priority keeps an order of its own, so `names` has the bulk mail last.
#[track_caller]
fn assert_files(office: &Office, names: &[&str]) {
    let office = std::slice::from_ref(office);
    let listed = || insist(office, "GET", "/v1/inbox", &[], b"").json()["messages"].as_array().cloned();
    let mut inbox = eventually("all the mail has come", || listed().filter(|inbox| inbox.len() >= names.len()));
    inbox.sort_by_key(|entry| entry["priority"] == "bulk");
    assert_eq!(Vec::from_iter(inbox.iter().map(|entry| entry["filename"].as_str().unwrap())), names);
    for (entry, name) in inbox.iter().zip(names) {
        let path = format!("/v1/inbox/{}", entry["id"].as_str().unwrap());
        assert!(insist(office, "GET", &path, &[], b"").body == name.repeat(100).into_bytes(), "{name} differs");
    }
}

#[test]
fn members_of_version_0_3_open_whole_and_can_then_lose_a_disk() {
    crate::common::with_all_ports_to_itself(|| open_whole_and_lose_a_disk("0.3.0"));
}

#[test]
fn members_of_version_0_4_open_whole_and_can_then_lose_a_disk() {
    crate::common::with_all_ports_to_itself(|| open_whole_and_lose_a_disk("0.4.0"));
}

#[test]
fn members_of_version_0_5_open_whole_and_can_then_lose_a_disk() {
    crate::common::with_all_ports_to_itself(|| open_whole_and_lose_a_disk("0.5.0"));
}

#[test]
fn members_of_version_0_7_open_whole_and_can_then_lose_a_disk() {
    crate::common::with_all_ports_to_itself(|| open_whole_and_lose_a_disk("0.7.0"));
}

fn open_whole_and_lose_a_disk(version: &str) {
    let (dir, fixture) = (tempfile::tempdir().unwrap(), format!("tests/commands/members/released/{version}.tar.gz"));
    let mut unpack = Command::new("tar");
    unpack.arg("-xzf").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture)).arg("-C").arg(dir.path());
    crate::common::run(&mut unpack, b"").ok();
    let token = fs::read_to_string(dir.path().join("reader.token")).unwrap();
    let mut group = Group::of(Network::in_folder(dir, &[]));
    let (members, field, absent) = (group.members.clone(), group.field.clone(), group.network.offices[2].clone());
    members
        .iter()
        .for_each(|member| assert_files(&Office { token: token.clone(), ..member.clone() }, &["in-0", "in-1"]));
    assert_files(&absent, &["waiting-0", "waiting-1", "bulletin"]);
    let repeat = [("Idempotency-Key", "out-1")];
    let repeated = insist(&members, "POST", "/v1/messages?to=office-2&filename=out-1", &repeat, &b"out-1".repeat(100));
    assert_eq!(repeated.json()["id"], field.inbox_ids()[1]);

    group.lose_disk(0);
    field.kill();
    fs::remove_dir_all(field.dir.join("data")).unwrap();
    let _field = field.start();
    assert_files(&field, &["out-0", "out-1", "bulletin"]);
    assert_files(&members[0], &["in-0", "in-1"]);
    let claimed = insist(&members[1..], "POST", "/v1/inbox/claim?limit=1", &[], b"").json();
    if version < "0.7" {
        assert_eq!(claimed["messages"][0]["filename"], "in-0", "a lease of the earlier version holds nothing");
    } else {
        assert_eq!(claimed["messages"], serde_json::json!([]), "the lease still holds its channel");
    }
}
