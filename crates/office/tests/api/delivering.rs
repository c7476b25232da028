//! Two offices and a fleet.

use crate::harness::{Network, SAFE_FLEET, eventually, ids, multipart, noise, text};
use serde_json::json;
use splitmesh_api::AuditEntry;
use splitmesh_node::settings::OfficeSettings;

#[test]
fn a_message_arrives_as_inert_bytes_and_leaves_only_its_ledger() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let page = b"<script>alert('from the sender')</script>";
    let (path, html) = ("/v1/messages?to=office-1&filename=..%2Fsecret-plan.html", &[("Content-Type", "text/html")]);
    let (listed, id) = std::thread::scope(|scope| {
        let long_poll = scope.spawn(|| recipient.list("/v1/inbox?wait_s=90"));
        let id = text(&sender.post(path, html, page).json(202)["id"]);
        (long_poll.join().unwrap(), id)
    });
    let expected = json!({"id": id, "from": "office-0", "bytes": page.len(), "filename": "../secret-plan.html",
        "content_type": "text/html", "cursor": listed[0]["cursor"], "redelivered": false,
        "subject": null, "author": null, "meta": {}, "channel": "default", "priority": "normal",
        "damaged": false, "sent_at_is_estimate": false,
        "sent_at": listed[0]["sent_at"], "received_at": listed[0]["received_at"], "sender_revoked": false});
    assert_eq!(listed, [expected]);
    assert_eq!(sender.get(&format!("/v1/messages/{id}?wait_s=90")).json(200)["state"], "delivered");
    sender.delete(&format!("/v1/messages/{id}")).error(409, "too_late");

    let read = recipient.get(&format!("/v1/inbox/{id}"));
    assert_eq!(read.headers["content-type"], "application/octet-stream");
    assert_eq!(read.headers["content-disposition"], "attachment");
    assert_eq!(read.headers["x-content-type-options"], "nosniff");
    assert_eq!(read.headers["content-security-policy"], "default-src 'none'; sandbox");
    assert_eq!(read.bytes(200), page);

    assert!(sender.has_content_on_disk() && recipient.has_content_on_disk());
    for _ in 0..2 {
        recipient.delete(&format!("/v1/inbox/{id}")).bytes(204);
    }
    recipient.get(&format!("/v1/inbox/{id}")).error(404, "unknown_message");
    sender.await_state(&id, "collected");
    for office in [&sender, &recipient] {
        eventually("it is erased", || !office.has_content_on_disk());
    }

    let entry: AuditEntry = serde_json::from_value(sender.get("/v1/audit").json(200)["ledgers"][0].clone()).unwrap();
    assert!(entry.id == id && entry.exposure.worst_coalition <= entry.exposure.z);
    assert!(entry.ledger.unwrap().check(network.founded.roster.rules()).is_ok());
}

#[test]
fn a_batch_arrives_in_order_through_worker_threads() {
    let network = Network::start(SAFE_FLEET);
    let hub = OfficeSettings { threads: 2, ..OfficeSettings::default() };
    let (sender, recipient) = (network.office_with(0, hub.clone()), network.office_with(1, hub));
    let bodies: Vec<_> = (0..40).map(|n| noise(n, [0, 300_000, 4080, 20_000][n as usize % 4])).collect();
    let batch = multipart(bodies.iter().map(|body| ("To: office-1\r\n", body.clone())));
    let sent = ids(sender.batch("", &batch).json(202)["messages"].as_array().unwrap());
    assert_eq!(ids(&recipient.await_inbox(40)), sent);
    for (id, body) in sent.iter().zip(&bodies) {
        assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == *body);
    }
    recipient.post("/v1/collect", &[], json!({"ids": sent[1..]}).to_string().as_bytes()).bytes(204);
    assert_eq!(ids(&recipient.list("/v1/inbox")), sent[..1]);
    eventually("the sender lets go of them", || sender.list("/v1/messages?state=collected").len() == 39);
}

#[test]
fn a_cursor_from_an_earlier_run_hides_nothing() {
    let network = Network::start(SAFE_FLEET);
    let (sender, mut recipient) = (network.office(0), network.office(1));
    let sent = [sender.send("office-1", b"one"), sender.send("office-1", b"two")];
    let listed = recipient.await_inbox(2);
    let after = |n: usize| format!("/v1/inbox?after={}&wait_s=0.01", text(&listed[n]["cursor"]));
    assert_eq!(ids(&recipient.list(&after(0))), sent[1..]);
    assert!(recipient.list(&after(1)).is_empty());

    recipient.restart();
    let again = recipient.list(&after(1));
    assert_eq!(ids(&again), sent);
    assert!(again.iter().all(|entry| entry["redelivered"] == true));
}
