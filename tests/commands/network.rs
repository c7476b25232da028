//! `demo`, `up`, `office` and `relay`.

use crate::common::{Network, run, seeded_bytes, splitmesh};
use std::collections::BTreeSet;

#[test]
fn the_demo_survives_an_operators_death_and_leaves_nothing_behind() {
    let scratch = tempfile::tempdir().unwrap();
    let shown = run(splitmesh().arg("demo").current_dir(&scratch).env("TMPDIR", scratch.path()), b"").ok().stdout();
    let (before, after) = shown.split_once("Killing all 10 relays of operator-1").unwrap();
    for half in [before, after] {
        assert_eq!(half.matches("same bytes").count(), 4, "{shown}");
        assert!(half.contains("operator-12") && half.contains("worst coalition"), "{shown}");
    }
    assert_eq!(std::fs::read_dir(&scratch).unwrap().count(), 0);
}

#[test]
fn a_folder_runs_only_once_at_a_time() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    sender.run(&["office"]).fails_with("already");
    run(splitmesh().args(["relay", "--dir"]).arg(&network.relays[0].dir), b"").fails_with("already");
    run(splitmesh().args(["up", "--dir"]).arg(network.dir.path()), b"").fails_with("already running");

    assert!(std::fs::exists(network.path("nodes.json")).unwrap());
    sender.send(recipient, b"undisturbed", &["--wait"]);
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "undisturbed");
}

#[test]
fn up_refuses_members_that_too_few_relays_could_not_admit() {
    let dir = tempfile::tempdir().unwrap();
    for relays in ["0", "6"] {
        run(splitmesh().args(["up", "--relays", relays, "--members", "3", "--dir"]).arg(dir.path()), b"")
            .fails_with("at least 7 relays");
        assert_eq!(std::fs::read_dir(&dir).unwrap().count(), 0);
    }
    let network = Network::with(&["--offices", "1", "--relays", "7", "--members", "3"]);
    let voters = || {
        let listing = network.offices[0].run(&["member", "list", "--json"]).ok().json();
        listing["members"].as_array().unwrap().iter().filter(|member| member["role"] != "learner").count()
    };
    crate::common::eventually("all three vote", || (voters() == 3).then_some(()));
}

#[test]
fn networks_that_start_together_share_no_port() {
    let networks = std::thread::scope(|scope| [(); 6].map(|()| scope.spawn(|| Network::up(2, 3))).map(|up| up.join()));
    let networks = networks.map(Result::unwrap);
    let offices: Vec<_> = networks.iter().flat_map(|network| &network.offices).collect();
    assert_eq!(offices.iter().map(|office| &office.api).collect::<BTreeSet<_>>().len(), 12);
    for office in offices {
        let status = office.get("/v1/status");
        assert_eq!((&status["links_up"], &status["can_send"]), (&3.into(), &false.into()));
    }
}

#[test]
fn with_no_safe_plan_messages_wait_and_go_by_themselves_when_relays_return() {
    // 36 relays of 12 operators leave exactly the 33 that a plan needs outside the largest.
    let network = Network::up(2, 36);
    let (sender, recipient) = network.pair();
    assert!(sender.run(&["status"]).ok().stdout().contains("There is a safe plan"));
    network.relays[0].kill();
    sender.wait_for_can_send(false);
    let status = sender.run(&["status"]).ok().stdout();
    assert!(status.contains("no safe plan") && status.contains("1 more relay"), "{status}");

    let bodies = [seeded_bytes(1, 100), seeded_bytes(2, 70_000)];
    let ids = bodies.each_ref().map(|body| sender.send(recipient, body, &[]));
    let look =
        || Some(sender.run(&["status", &ids[0], "--json"]).ok().json()).filter(|m| m["reason"] == "no_safe_plan");
    let waiting = crate::common::eventually("the message gives its reason", look);
    assert!(waiting["state"] == "waiting" && waiting["exposure"].is_null(), "{waiting}");
    recipient.run(&["recv"]).code(5);

    let _relay = network.relays[0].start();
    sender.wait_for_state(&ids[1], "delivered");
    for body in bodies {
        assert_eq!(recipient.run(&["recv"]).ok().0.stdout, body);
    }
}

#[test]
fn mail_waits_for_an_office_that_is_down_and_outlives_its_senders_crash() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.kill();
    recipient.run(&["recv"]).code(3);
    let id = sender.send(recipient, b"first", &["--key", "k"]);
    sender.kill();

    let _sender = sender.start();
    assert_eq!(sender.send(recipient, b"first", &["--key", "k"]), id);
    let _recipient = recipient.start();
    sender.send(recipient, b"second", &["--wait"]);
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "first");
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "second");
    recipient.run(&["recv"]).code(5);
}

#[test]
fn a_local_network_with_members_can_have_short_shares() {
    let network = Network::with(&["--offices", "2", "--relays", "48", "--members", "3", "--sharing", "short"]);
    let (members, field) = network.pair();
    // Each has then heard what the other reads.
    field.wait_for_state(&field.send(members, b"hello", &[]), "delivered");
    let body = seeded_bytes(32, 9 << 20);
    // During an election a member refuses, and says to try again.
    let send = || run(&mut members.command(&["send", "--to", &field.name, "--key", "large"]), &body);
    let id = crate::common::eventually("it is taken", || Some(send()).filter(|ran| ran.0.status.code() != Some(3)));
    let sent = members.wait_for_state(&id.ok().stdout(), "delivered");
    assert!(sent["exposure"]["sharings"].as_array().unwrap().iter().all(|it| it["kind"] == "short"), "{sent}");
    assert!(field.run(&["recv"]).ok().0.stdout == body);
}
