//! Networks set up as docs/deployment.md says, and changed while they run.

use crate::agency::{Agency, OPERATORS};
use crate::common::{Office, eventually, seeded_bytes};
use rustix::process::Signal;
use serde_json::Value;
use splitmesh_node::folder::Folder;
use splitmesh_ports::free_address;
use splitmesh_roster::Identity;

#[track_caller]
fn assert_delivers(from: &Office, to: &Office, seed: u64) {
    let body = seeded_bytes(seed, 50_000);
    let id = from.send(to, &body, &[]);
    from.wait_for_state(&id, "delivered");
    assert_eq!(to.http("GET", &format!("/v1/inbox/{id}"), &[], b"").body, body);
}

#[track_caller]
fn wait_for_links(office: &Office, links: u64) -> Value {
    let look = || Some(office.get("/v1/status")).filter(|status| status["links_up"] == links);
    eventually(&format!("{} has {links} links", office.name), look)
}

#[test]
fn a_network_made_from_the_guide_carries_mail_and_takes_in_a_new_operator_and_office() {
    let agency = Agency::enrolled(11, 20, 6);
    let _relays = agency.start_relays(11);
    let ((hq, _hq), (goma, _goma)) = (agency.start_office("hq", "hq"), agency.start_office("goma", "goma"));
    assert_delivers(&hq, &goma, 1);

    agency.ok("roster export --dir hq net");
    agency.ok(&format!("network add-operator net fifth --key {} --slots 2", agency.ok("key new --dir fifth")));
    agency.ok("network sign net --dir root --yes");
    assert_eq!(agency.json("roster update --dir hq net")["published"], true);
    agency.join("fifth", "net");
    agency.ok(&format!("operator add --dir fifth --relay-dir fifth-0 --address {}", free_address()));
    let _relay = agency.start_relay("fifth-0");
    wait_for_links(&goma, 45);

    let key = agency.new_office("juba");
    agency.ok(&format!("delegate enrol --dir delegate juba --key {key} --office hq --out net"));
    agency.join("juba", "net");
    let (juba, _juba) = agency.start_office("juba", "juba");
    assert_delivers(&juba, &goma, 2);
    assert_delivers(&goma, &juba, 3);
}

#[test]
fn one_unattended_command_replaces_a_relay_on_another_host() {
    let agency = Agency::enrolled(1, 0, 1);
    let mut relays = agency.start_relays(1);
    let ((hq, _hq), (goma, _goma)) = (agency.start_office("hq", "hq"), agency.start_office("goma", "goma"));
    assert_delivers(&hq, &goma, 1);
    relays[0].stop(Signal::KILL);
    hq.wait_for_can_send(false);

    agency.ok("roster update --dir north net");
    let line = format!("operator replace --dir north north-0 --relay-dir new --address {} --json", free_address());
    let through = format!("'{}'", env!("CARGO_BIN_EXE_splitmesh"));
    let replace = || crate::common::run(agency.command(&line).args(["--through", &through]), b"").ok().json();
    let mut replaced = replace();
    let _relay = agency.start_relay("new");

    assert_delivers(&hq, &goma, 2);
    assert_eq!(agency.roster("goma")["relays"][0]["key"], replaced["key"]);
    assert_eq!(std::mem::replace(&mut replaced["changed"], false.into()), true);
    assert_eq!(replace(), replaced);
}

#[test]
fn a_revoked_office_is_cut_off_and_its_queued_mail_reaches_its_successor() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let ((hq, _hq), (seized, _seized)) = (agency.start_office("hq", "hq"), agency.start_office("goma", "goma"));
    assert_delivers(&hq, &seized, 1);
    seized.run(&["recv"]).ok();
    wait_for_links(&seized, 8);

    agency.ok("delegate revoke --dir delegate goma --office hq");
    assert_eq!(wait_for_links(&seized, 0)["can_send"], false);
    let queued = [2, 3, 4].map(|seed| hq.send(&seized, &seeded_bytes(seed, 9_000), &[]));
    hq.wait_for_state(&queued[0], "waiting");

    let key = agency.new_office("successor");
    agency.ok(&format!("delegate succeed --dir delegate goma --key {key} --office hq --out net"));
    agency.join("successor", "net");
    let (successor, _successor) = agency.start_office("successor", "goma");
    for (id, seed) in queued.iter().zip(2..) {
        hq.wait_for_state(id, "delivered");
        assert_eq!(successor.http("GET", &format!("/v1/inbox/{id}"), &[], b"").body, seeded_bytes(seed, 9_000));
    }
    assert_delivers(&successor, &hq, 5);
    assert_eq!(seized.get("/v1/inbox")["messages"], serde_json::json!([]));
    assert_eq!(seized.get("/v1/status")["links_up"], 0);
}

#[test]
fn mail_caught_on_its_way_to_a_seized_office_reaches_the_successor_or_fails_visibly() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let ((hq, _hq), (seized, mut taken)) = (agency.start_office("hq", "hq"), agency.start_office("goma", "goma"));
    assert_delivers(&hq, &seized, 1);
    taken.stop(Signal::KILL);
    let caught = hq.send(&seized, b"caught", &[]);
    eventually("it is keyed", || hq.get(&format!("/v1/messages/{caught}"))["exposure"].as_object().map(drop));

    let key = agency.new_office("successor");
    agency.ok(&format!("delegate succeed --dir delegate goma --key {key} --office hq --out net"));
    agency.join("successor", "net");
    let (successor, _successor) = agency.start_office("successor", "goma");
    assert_delivers(&hq, &successor, 2);

    let (sent, got) =
        (hq.get(&format!("/v1/messages/{caught}")), successor.http("GET", &format!("/v1/inbox/{caught}"), &[], b""));
    let has_failed_visibly = sent["state"] == "failed" && sent["maybe_delivered"] == true && got.status == 404;
    assert!(sent["state"] == "delivered" && got.body == b"caught" || has_failed_visibly, "{sent}");
}

#[test]
fn neither_an_old_roster_nor_a_copy_of_the_delegates_folder_undoes_a_revocation() {
    let agency = Agency::enrolled(1, 0, 0);
    let (hq, _hq) = agency.start_office("hq", "hq");
    std::fs::create_dir(agency.path("copy")).unwrap();
    for name in ["identity.key", "roster"] {
        agency.write(&format!("copy/{name}"), agency.read(&format!("delegate/{name}")));
    }
    agency.run("delegate revoke --dir delegate goma --office hq").code(5);
    agency.ok("delegate rename --dir copy goma beni");
    agency.ok("delegate rename --dir copy beni juba --out fork");

    assert_eq!(agency.json("roster update --dir hq net")["older"], true);
    assert_eq!(hq.http("POST", "/v1/roster", &[], &agency.read("net")).json()["new"], 0);
    assert_eq!(hq.http("POST", "/v1/roster", &[], &agency.read("fork")).json()["new"], 1);
    let goma = &hq.get("/v1/offices")["offices"][1];
    assert!(goma["name"] == "juba" && goma["revoked"] == true, "{goma}");
}

#[test]
fn a_running_network_follows_the_roots_decisions() {
    let agency = Agency::enrolled(2, 1, 1);
    let _relays = agency.start_relays(2);
    let ((hq, _hq), (goma, _goma)) = (agency.start_office("hq", "hq"), agency.start_office("goma", "goma"));
    let decide = |change: &str, root: &str| {
        agency.ok("roster export --dir hq net");
        agency.ok(&format!("network {change}"));
        let review = agency.json(&format!("network sign net --dir {root} --yes"));
        agency.ok("roster update --dir hq net");
        review["impact"]["losses"].as_array().unwrap().len()
    };
    assert_eq!(decide(&format!("rotate-root net --root {}", agency.ok("key new --dir heir")), "root"), 0);
    agency.ok(&format!("network rotate-delegate net --key {}", agency.ok("key new --dir second")));
    agency.ok(&format!("delegate enrol --dir delegate late --key {} --office hq", agency.new_office("late")));
    agency.ok("network sign net --dir heir --yes");
    agency.ok("roster update --dir hq net");
    assert_delivers(&hq, &goma, 1);
    agency.join("second", "net");
    agency.ok("delegate reissue --dir second --adopt late --office hq --out net");
    assert_eq!(agency.roster("net")["offices"][2]["name"], "late");

    assert_eq!(decide("remove-operator net west", "heir"), 0);
    wait_for_links(&goma, 6);
    assert_delivers(&goma, &hq, 2);

    assert_eq!(decide("same-owner net north south", "heir"), 1);
    goma.wait_for_can_send(false);
    let id = goma.send(&hq, b"must wait", &[]);
    let look = || Some(goma.get(&format!("/v1/messages/{id}"))).filter(|sent| sent["reason"] == "no_safe_plan");
    assert!(eventually("it waits for a safe plan", look)["exposure"].is_null());
}

#[test]
fn a_large_import_before_the_first_start_reaches_every_relay_and_published_is_true() {
    let agency = Agency::enrolled(1, 0, 1);
    let key = |number: u32| Identity::from_seed(std::array::from_fn(|at| number.to_le_bytes()[at % 4])).public();
    let rows: String = (0..3_000).map(|number| format!("camp-{number},{}\n", key(number))).collect();
    agency.write("offices.csv", format!("name,key\n{rows}"));
    agency.ok("delegate import --dir delegate offices.csv --out net");
    agency.ok("roster update --dir hq net");
    let (hq, _hq) = agency.start_office("hq", "hq");
    assert!(agency.run("delegate revoke --dir delegate camp-1 --office hq").code(5).stdout().contains("Not published"));

    // All that goma has of the import is its last update.
    let goma = Folder::at(agency.path("goma"));
    let (mut partial, whole) = (goma.roster().unwrap(), Folder::at(agency.path("delegate")).roster().unwrap());
    partial.apply(whole.updates_since(&partial.versions()).last().unwrap()).unwrap();
    goma.roster_file().unwrap().save(&partial).unwrap();

    let (_relays, _goma) = (agency.start_relays(1), agency.start_office("goma", "goma"));
    hq.wait_for_can_send(true);
    assert_eq!(agency.json("delegate revoke --dir delegate camp-2 --office hq")["published"], true);
    let whole = Folder::at(agency.path("delegate")).roster().unwrap();
    for dir in OPERATORS.map(|name| format!("{name}-0")).iter().chain([&"goma".to_owned()]) {
        let has_it = || Folder::at(agency.path(dir)).roster().ok()?.has_same_lists(whole.digest()).then_some(());
        eventually(&format!("{dir} has the whole roster"), has_it);
    }
}
