//! Offices that are never on together, on a local network, as the guide to mailboxes says.

use crate::common::{Network, Office, Process, eventually, http, seeded_bytes, splitmesh};
use rustix::process::Signal;
use serde_json::{Value, json};

/// Takes effect at the office's next start.
fn set(office: &Office, key: &str, value: &str) {
    let path = office.dir.join("settings.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    let others = settings.lines().filter(|line| !line.starts_with(&format!("{key} =")));
    std::fs::write(&path, format!("{key} = {value}\n{}\n", others.collect::<Vec<_>>().join("\n"))).unwrap();
}

/// Starts a stopped office with this mailbox, and waits until senders can know of it.
fn start_with_mailbox(office: &Office, mailbox: &Office) -> Process {
    set(office, "mailbox", &format!("{:?}", mailbox.name));
    let process = office.start();
    let in_use = json!({ "name": mailbox.name, "problem": null });
    eventually("the mailbox is in use", || (office.get("/v1/status")["mailbox"] == in_use).then_some(()));
    process
}

fn wait_for_inbox(office: &Office, messages: usize) -> Vec<Value> {
    let inbox = || office.get("/v1/inbox")["messages"].as_array().cloned();
    eventually("the mail has come", || inbox().filter(|inbox| inbox.len() >= messages))
}

fn collect(office: &Office, id: &str) -> Vec<u8> {
    let body = office.http("GET", &format!("/v1/inbox/{id}"), &[], b"").body;
    assert_eq!(office.http("DELETE", &format!("/v1/inbox/{id}"), &[], b"").status, 204);
    body
}

fn parcels_in(office: &Office) -> u64 {
    office.get("/v1/status")["store"]["outbox_messages"].as_u64().unwrap()
}

#[test]
fn offices_that_are_never_on_together_get_their_mail_and_their_receipts() {
    let network = Network::up(4, 48);
    let [day, night, its_mailbox, own_mailbox] = &network.offices[..] else { unreachable!() };
    day.kill();
    // After a crash it would mark mail that is sealed within the second of its next start.
    night.stop_with(Signal::TERM);
    start_with_mailbox(night, its_mailbox).stop(Signal::TERM);

    let mut daytime = start_with_mailbox(day, own_mailbox);
    let bodies = [b"water at the north camp".to_vec(), seeded_bytes(1, 8 << 20), Vec::new()];
    let ids = bodies.each_ref().map(|body| day.send(night, body, &["--subject", "wells"]));
    let withdrawn = day.send(night, b"sent in error", &[]);
    ids.iter().chain([&withdrawn]).for_each(|id| drop(day.wait_for_state(id, "held")));
    assert_eq!(day.run(&["status", "--state", "held", "--json"]).ok().json_lines().len(), 4);
    assert_eq!(day.http("DELETE", &format!("/v1/messages/{withdrawn}"), &[], b"").json()["state"], "overdue");
    eventually("the tombstone is at the mailbox", || {
        let audit = day.get("/v1/audit");
        let parcels = audit["ledgers"].as_array()?.iter().filter(|it| it["to"] == its_mailbox.name);
        (parcels.filter(|it| it["state"] == "collected").count() >= 5).then_some(())
    });
    assert_eq!(parcels_in(its_mailbox), 4, "it has taken the place of the message");
    assert_eq!(day.get("/v1/messages")["messages"].as_array().unwrap().len(), 4, "parcels are no client's mail");
    assert!(day.run(&["doctor"]).stdout().contains("office-4 holds mail for this office"));
    daytime.stop(Signal::TERM);
    for listing in ["/v1/inbox", "/v1/messages"] {
        assert_eq!(its_mailbox.get(listing), json!({ "messages": [] }));
    }

    let mut nighttime = night.start();
    let inbox = wait_for_inbox(night, 3);
    let listed: Vec<_> =
        inbox.iter().map(|it| json!([it["id"], it["from"], it["subject"], it["redelivered"]])).collect();
    assert_eq!(listed, ids.each_ref().map(|id| json!([id, day.name, "wells", false])));
    eventually("the first receipt is at the mailbox", || (parcels_in(own_mailbox) > 0).then_some(()));
    let before = parcels_in(own_mailbox);
    assert!(collect(night, &ids[1]) == bodies[1]);
    eventually("the second receipt is too", || (parcels_in(own_mailbox) > before).then_some(()));
    nighttime.stop(Signal::KILL);

    let _daytime = day.start();
    day.wait_for_state(&ids[1], "collected");
    day.wait_for_state(&ids[2], "delivered");
    let failed = day.wait_for_state(&withdrawn, "failed");
    assert_eq!(json!([failed["reason"], failed["maybe_delivered"]]), json!(["cancelled", null]));
    // Each leg is a sharing of its own, and the audit has it.
    let export = its_mailbox.run(&["audit", "export"]).ok().0.stdout;
    std::fs::write(network.path("export"), export).unwrap();
    let checked = crate::common::run(
        splitmesh().args(["audit", "check", "--json", "--roster", &network.path("roster"), &network.path("export")]),
        b"",
    );
    assert!(checked.ok().json()["ledgers"].as_u64() >= Some(4));
}

#[test]
fn mail_outlives_a_mailboxs_quota_its_disk_and_its_replacement() {
    let network = Network::up(4, 48);
    let [sender, recipient, first, second] = &network.offices[..] else { unreachable!() };
    [recipient, first].into_iter().for_each(Office::kill);
    set(first, "mailbox_mb_per_office", "1");
    let mut first_running = first.start();
    start_with_mailbox(recipient, first).stop(Signal::TERM);

    let bodies = [1, 2, 3].map(|seed| seeded_bytes(seed, 300_000));
    let ids = bodies.each_ref().map(|body| sender.send(recipient, body, &[]));
    let reason = |id: &String| sender.get(&format!("/v1/messages/{id}"))["reason"].clone();
    eventually("the last is refused", || (reason(&ids[2]) == "mailbox_full").then_some(()));
    assert_eq!(
        ids.each_ref().map(|id| sender.get(&format!("/v1/messages/{id}"))["state"].clone()),
        ["held", "held", "waiting"]
    );
    assert!(sender.run(&["doctor"]).stdout().contains("whose mailbox takes no more from here: office-2"));

    first_running.stop(Signal::KILL);
    std::fs::remove_dir_all(first.dir.join("data")).unwrap();
    set(first, "mailbox_mb_per_office", "2");
    let mut first_running = first.start();
    sender.wait_for_state(&ids[2], "held");
    assert!(parcels_in(first) >= 3);

    // The first mailbox is gone for good, with the mail in it.
    first_running.stop(Signal::KILL);
    sender.kill();
    start_with_mailbox(recipient, second).stop(Signal::TERM);
    let mut sending = sender.start();
    eventually("the new mailbox has the mail", || (parcels_in(second) >= 3).then_some(()));
    // That count includes inquiries, and parcels that are being sent again.
    for id in &ids {
        sender.wait_for_state(id, "held");
    }
    sending.stop(Signal::KILL);

    let _receiving = recipient.start();
    let inbox = wait_for_inbox(recipient, 3);
    assert_eq!(Vec::from_iter(inbox.iter().map(|it| it["id"].as_str().unwrap())), ids);
    assert!(ids.each_ref().map(|id| collect(recipient, id)) == bodies);
}

#[test]
fn a_mailbox_serves_only_the_offices_that_the_delegate_allows() {
    let network = Network::small();
    let (office, mailbox) = network.pair();
    let delegate = |options: &[&str]| {
        let folder = network.path("keys/delegate");
        let mut command = splitmesh();
        command.args(["delegate", "mailbox", "--dir", &folder, &mailbox.name, "--office"]).arg(&mailbox.dir);
        crate::common::run(command.args(options), b"")
    };
    let problem_becomes = |wanted: Value| {
        eventually("the status changes", || (office.get("/v1/status")["mailbox"]["problem"] == wanted).then_some(()))
    };
    office.kill();
    let mut running = start_with_mailbox(office, mailbox);
    delegate(&["--for", &office.name, "--remove"]).fails_with("--for-all --remove");
    delegate(&["--for", &mailbox.name]).fails_with("its own mailbox");
    delegate(&["--for-all", "--remove"]).ok();
    problem_becomes(json!("the delegate has not allowed it to serve this office"));
    assert!(office.run(&["doctor"]).code(1).stdout().contains("splitmesh delegate mailbox"));
    delegate(&["--for", &office.name]).ok();
    problem_becomes(Value::Null);

    running.stop(Signal::TERM);
    set(office, "mailbox", "\"ofice-2\"");
    let _running = office.start();
    let status = office.run(&["status"]).ok().stdout();
    assert!(status.contains("mailbox ofice-2, not in use") && status.contains("(office-2 still serves)"), "{status}");
}

#[test]
fn an_office_of_several_members_is_a_mailbox_and_writes_through_one() {
    let network = Network::with(&["--offices", "4", "--relays", "48", "--members", "3"]);
    let [hq, served, written_to, its_mailbox] = &network.offices[..] else { unreachable!() };
    [served, written_to].into_iter().for_each(Office::kill);
    start_with_mailbox(served, hq).stop(Signal::TERM);
    start_with_mailbox(written_to, its_mailbox).stop(Signal::TERM);
    let (through_hq, from_hq) = (its_mailbox.send(served, b"through", &[]), hq.send(written_to, b"from", &[]));
    its_mailbox.wait_for_state(&through_hq, "held");
    hq.wait_for_state(&from_hq, "held");

    let members = hq.members();
    members.iter().for_each(Office::kill);
    let mut reading = written_to.start();
    wait_for_inbox(written_to, 1);
    assert_eq!(collect(written_to, &from_hq), b"from");
    let has_sent_receipt = || written_to.get("/v1/status")["counters"]["messages_keyed"] != 0;
    eventually("the receipt is at the mailbox", || (has_sent_receipt() && parcels_in(written_to) == 0).then_some(()));
    reading.stop(Signal::TERM);

    its_mailbox.kill();
    let _running = (Vec::from_iter(members.iter().map(Office::spawn)), served.start());
    wait_for_inbox(served, 1);
    assert_eq!(collect(served, &through_hq), b"through");
    let _mailbox = its_mailbox.start();
    eventually("the first member serves again", || {
        http("GET", &format!("{}/healthz", hq.api), &[], b"").filter(|answer| answer.status == 200)
    });
    eventually("headquarters has its receipt", || {
        ["delivered", "collected"]
            .contains(&hq.get(&format!("/v1/messages/{from_hq}"))["state"].as_str()?)
            .then_some(())
    });
}
