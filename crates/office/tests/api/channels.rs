//! Channels, priorities, subjects and times.

use crate::harness::{Client, Network, SAFE_FLEET, ids, multipart, text};
use serde_json::Value;
use splitmesh_api::Right::{Admin, Read, Send};
use std::time::{Duration, SystemTime};

fn send(client: &Client, query: &str) -> String {
    text(&client.post(&format!("/v1/messages?to=office-1&{query}"), &[], b"x").json(202)["id"])
}

fn listed(client: &Client, method: &str, path: &str) -> Vec<String> {
    ids(client.call(method, path, &[], b"").json(200)["messages"].as_array().unwrap())
}

#[test]
fn the_inbox_shows_and_filters_by_what_the_sender_said() {
    let mut network = Network::start(SAFE_FLEET);
    let (sender, other, recipient) = (network.office(0), network.office(2), network.office(1));
    let before = SystemTime::now();
    let first = send(&sender, "channel=security&priority=urgent&subject=Road%20ferm%C3%A9e");
    recipient.await_inbox(1);
    let part = "Channel: stock\r\nPriority: bulk\r\nSubject: Week 14\r\n";
    let second = text(&sender.batch("?to=office-1", &multipart([(part, vec![])])).json(202)["messages"][0]["id"]);
    recipient.await_inbox(2);
    let third = send(&other, "channel=default");

    let inbox = recipient.await_inbox(3);
    let summary = |each: &Value| format!("{} {} {}", text(&each["channel"]), text(&each["priority"]), each["subject"]);
    let expected = ["security urgent \"Road fermée\"", "stock bulk \"Week 14\"", "default normal null"];
    assert_eq!(inbox.iter().map(summary).collect::<Vec<_>>(), expected);
    assert_eq!(sender.list("/v1/messages").iter().map(summary).collect::<Vec<_>>(), expected[..2]);
    // Network time is a median of the relays' clocks, and so a little off this one.
    let plausible = before - Duration::from_secs(5)..SystemTime::now() + Duration::from_secs(5);
    for field in ["sent_at", "received_at"] {
        assert!(plausible.contains(&humantime::parse_rfc3339(&text(&inbox[0][field])).unwrap()), "{}", inbox[0]);
    }

    let list = |query: &str| listed(&recipient, "GET", &format!("/v1/inbox?{query}"));
    assert_eq!(list("channel=stock"), [&*second]);
    assert_eq!(list("channel=default"), [&*third]);
    assert_eq!(list("from=OFFICE-0&order=newest"), [&*second, &first]);
    assert_eq!(list(&format!("order=newest&limit=1&after={}", text(&inbox[2]["cursor"]))), [&*second]);
    assert_eq!(listed(&sender, "GET", "/v1/messages?channel=security"), [first]);

    let revocation = network.founded.revoke(splitmesh_roster::OfficeId(2)).unwrap();
    recipient.post("/v1/roster", &[], &splitmesh_roster::file::encode_updates(&[revocation])).json(200);
    let marks = || recipient.list("/v1/inbox").iter().map(|each| each["sender_revoked"] == true).collect::<Vec<_>>();
    assert_eq!(marks(), [false, false, true]);
    let (_, succession) = network.founded.succeed(splitmesh_roster::OfficeId(2)).unwrap();
    recipient.post("/v1/roster", &[], &splitmesh_roster::file::encode_updates(&[succession])).json(200);
    assert_eq!(marks(), [false, false, true], "a successor does not vouch for the old key's mail");
}

#[test]
fn bad_names_are_refused_and_a_key_fits_one_channel() {
    let office = Network::start(0).office(0);
    let long = [format!("channel={}", "x".repeat(65)), format!("subject={}", "x".repeat(256))];
    for query in ["channel=", "channel=a%0Ab", "channel=%20a", "priority=high", &long[0], &long[1]] {
        office.post(&format!("/v1/messages?to=office-1&{query}"), &[], b"").error(400, "bad_request");
    }
    office.batch("?to=office-1", &multipart([("Priority: high\r\n", vec![])])).error(400, "bad_request");
    let (value, names) = ("x".repeat(1024), Vec::from_iter((0..65).map(|n| format!("Meta-{n}"))));
    let too_many = Vec::from_iter(names.iter().map(|name| (&**name, "")));
    let twice = [("Meta-a-b", ""), ("Meta-A_B", "")];
    for fields in [&[("Meta-a", &*value)][..], &[("Meta-", "")], &[("Meta-a", "b\tc")], &twice, &too_many] {
        office.post("/v1/messages?to=office-1", fields, b"").error(400, "bad_request");
    }
    assert!(office.list("/v1/messages").is_empty());
    let keyed =
        |query: &str| office.post(&format!("/v1/messages?to=office-1{query}"), &[("Idempotency-Key", "k")], b"");
    assert_eq!(keyed("").json(202)["id"], keyed("&channel=default").json(202)["id"]);
    keyed("&channel=stock").error(409, "idempotency_conflict");
}

#[test]
fn a_token_neither_sees_nor_touches_other_channels() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let [writer, reader] = [&sender, &recipient].map(|office| office.scoped("hr", &[Send, Read, Admin], &["pay"]));
    let (secret, plain, own) = (send(&sender, "channel=security"), send(&sender, ""), send(&writer, "channel=pay"));
    recipient.await_inbox(3);

    for query in ["", "&channel=security"] {
        writer.post(&format!("/v1/messages?to=office-1{query}"), &[], b"").error(403, "forbidden");
    }
    writer.batch("?to=office-1&channel=pay", &multipart([("Channel: security\r\n", vec![])])).error(403, "forbidden");
    for id in [&secret, &plain] {
        for method in ["GET", "DELETE"] {
            writer.call(method, &format!("/v1/messages/{id}"), &[], b"").error(404, "unknown_message");
        }
        assert!(!reader.get(&format!("/v1/inbox/{id}")).error(404, "unknown_message").contains("secu"));
    }
    let answers = |id: &str| {
        let (path, ids) = (format!("/v1/inbox/{id}"), serde_json::json!({"ids": [id]}).to_string());
        let [collected, bodies] =
            ["/v1/collect", "/v1/inbox/bodies"].map(|path| reader.post(path, &[], ids.as_bytes()));
        [reader.get(&path), reader.call("DELETE", &path, &[], b""), collected, bodies]
            .map(|it| (it.status, it.body.len()))
    };
    let never_sent = format!("{}9", &secret[..secret.len() - 1]);
    assert_eq!([answers(&secret), answers(&plain)], [answers(&never_sent); 2]);
    assert_eq!(listed(&recipient, "GET", "/v1/inbox").len(), 3);
    for path in ["/v1/inbox?channel=security", "/v1/inbox/bodies?channel=default", "/v1/backup", "/v1/audit"] {
        reader.get(path).error(403, "forbidden");
    }
    assert_eq!(listed(&writer, "GET", "/v1/messages"), [&*own]);
    assert_eq!(listed(&reader, "GET", "/v1/inbox"), [&*own]);
    assert_eq!(listed(&reader, "POST", "/v1/inbox/claim"), [&*own]);
    assert_eq!(reader.get("/v1/inbox/bodies").bytes(200).iter().filter(|byte| **byte == b'\n').count(), 1);
    assert_eq!(listed(&recipient, "POST", "/v1/inbox/claim").len(), 2, "a claim holds one channel of its sender");

    reader.delete(&format!("/v1/inbox/{own}")).bytes(204);
    sender.await_state(&own, "collected");
    assert_eq!(writer.get(&format!("/v1/messages/{own}")).json(200)["channel"], "pay");
    sender.revoke("hr");
    sender.scoped("hr", &[Send], &["leave"]).get(&format!("/v1/messages/{own}")).error(403, "forbidden");
}
