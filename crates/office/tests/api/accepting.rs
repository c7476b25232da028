//! An office with no relays, where every message waits.

use crate::harness::{Network, Office, eventually, ids, multipart, text};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::{OfficeEntry, founding::Founded};

/// Has the delegate change an office's entry, and tells `told`.
pub fn change_entry(network: &mut Network, told: &Office, name: &str, change: fn(&mut OfficeEntry)) {
    let Founded { roster, delegate, .. } = &mut network.founded;
    let id = roster.office_named(name).unwrap();
    let mut entry = roster.office(id).unwrap().clone();
    change(&mut entry);
    let updates = roster.sign_offices(delegate, [(id, entry)].into()).unwrap();
    updates.iter().for_each(|update| _ = roster.apply(update).unwrap());
    told.post("/v1/roster", &[], &splitmesh_roster::file::encode_updates(&updates)).json(200);
}

#[test]
fn the_same_key_gives_the_same_id_also_after_a_restart() {
    let mut office = Network::start(0).office(0);
    let key = &[("Idempotency-Key", "report 7")];
    let id = office.post("/v1/messages?to=office-1", key, b"figures").json(202)["id"].clone();
    office.restart();
    assert_eq!(office.post("/v1/messages?to=office-1", key, b"figures").json(202)["id"], id);
    office.post("/v1/messages?to=office-1", key, b"other figures").error(409, "idempotency_conflict");
    office.post("/v1/messages?to=office-2", key, b"figures").error(409, "idempotency_conflict");
    assert_eq!(office.list("/v1/messages").len(), 1);
}

#[test]
fn a_batch_is_accepted_in_order_or_not_at_all() {
    let office = Network::start(0).office(0);
    let form = "Content-Disposition: form-data; name=\"office-2\"; filename=\"b.txt\"\r\n";
    let parts = [("To: office-1\r\nDeadline-S: 700000\r\n", b"a".to_vec()), (form, b"bb".to_vec()), (form, vec![])];
    let bad = multipart(parts.iter().cloned().chain([("To: nobody\r\n", vec![])]));
    assert!(office.batch("", &bad).error(404, "unknown_recipient").starts_with("part 4"));
    assert!(office.list("/v1/messages").is_empty());

    let headers = &[("Content-Type", "multipart/form-data; boundary=cut-here"), ("Idempotency-Key", "monday")];
    let accepted = office.post("/v1/batch", headers, &multipart(parts.clone())).json(202);
    for other in [parts[..2].to_vec(), [&parts[..], &parts[..1]].concat()] {
        office.post("/v1/batch", headers, &multipart(other)).error(409, "idempotency_conflict");
    }
    let again = office.post("/v1/batch", headers, &multipart(parts)).json(202);
    let listed = office.list("/v1/messages");
    assert_eq!(ids(&listed), ids(accepted["messages"].as_array().unwrap()));
    assert_eq!(ids(&listed), ids(again["messages"].as_array().unwrap()));
    let summary = listed.iter().map(|each| format!("{} {} {}", text(&each["to"]), each["bytes"], each["filename"]));
    assert_eq!(summary.collect::<Vec<_>>(), ["office-1 1 null", "office-2 2 \"b.txt\"", "office-2 0 \"b.txt\""]);
}

#[test]
fn a_full_outbox_refuses_until_there_is_room() {
    let settings = OfficeSettings { outbox_messages: 8, ..OfficeSettings::default() };
    let office = Network::start(0).office_with(0, settings);
    let first = office.send("office-1", b"1");
    office.send("office-1", b"2");
    assert!(office.post("/v1/messages?to=office-1", &[], b"3").error(507, "outbox_full").contains("office-1"));
    office.send("office-2", b"another recipient has its own room");
    office.delete(&format!("/v1/messages/{first}")).json(200);
    office.send("office-1", b"3");
}

#[test]
fn cancelled_mail_fills_no_limit_while_it_is_overdue_even_after_a_restart() {
    let settings =
        OfficeSettings { outbox_messages: 2, outbox_messages_per_recipient: Some(2), ..OfficeSettings::default() };
    let mut office = Network::start(0).office_with(0, settings);
    let store = |office: &Office| office.get("/v1/status").json(200)["store"].take();
    for restarts in [false, true, false] {
        let sent = [(); 2].map(|()| office.send("office-1", b"1"));
        eventually("it is full", || store(&office)["outbox_full"] == true);
        if restarts {
            office.restart();
        }
        for id in sent {
            assert_eq!(office.delete(&format!("/v1/messages/{id}")).json(200)["state"], "overdue");
        }
        eventually("it has room", || store(&office)["outbox_full"] == false);
        assert_eq!(store(&office)["outbox_bytes"], 0);
    }
}

#[test]
fn a_waiting_message_says_why_and_can_be_cancelled_or_expire() {
    // Enough relays to tell the time, and too few for a plan.
    let network = Network::start(16);
    let office = network.office(0);
    let id = office.send("office-1", b"never to leave");
    eventually("it says why", || office.message(&id)["reason"] == "no_safe_plan");
    let waiting = office.get(&format!("/v1/messages/{id}?wait_s=0.05")).json(200);
    assert!(waiting["state"] == "waiting" && waiting["exposure"].is_null());
    assert_eq!(office.get("/v1/status").json(200)["can_send"], false);
    let metrics = String::from_utf8(office.get("/metrics").bytes(200)).unwrap();
    assert!(metrics.contains("\nsplitmesh_safe_plan 0\n") && metrics.contains("\nsplitmesh_outbox_messages 1\n"));

    for _ in 0..2 {
        let cancelled = office.delete(&format!("/v1/messages/{id}")).json(200);
        assert!(cancelled["state"] == "overdue" && cancelled["reason"] == "cancelled", "{cancelled}");
    }
    eventually("it is erased", || !office.has_content_on_disk());
    let _recipient = network.office(1);
    let skipped = office.get(&format!("/v1/messages/{id}?wait_s=90")).json(200);
    assert!(skipped["state"] == "failed" && skipped["reason"] == "cancelled", "{skipped}");
    assert!(skipped["maybe_delivered"].is_null());

    let brief = text(&office.post("/v1/messages?to=office-1&deadline_s=0.2", &[], b"").json(202)["id"]);
    let expired = office.get(&format!("/v1/messages/{brief}?wait_s=90")).json(200);
    assert!(expired["state"] == "failed" && expired["reason"] == "deadline", "{expired}");
}

#[test]
fn an_office_that_has_not_heard_the_time_refuses_a_short_deadline() {
    let office = Network::start(0).office(0);
    assert!(office.post("/v1/messages?to=office-1&deadline_s=600", &[], b"").error(503, "busy").contains("deadline"));
    assert!(office.list("/v1/messages").is_empty());
}

#[test]
fn a_long_list_is_filtered_and_paged() {
    let office = Network::start(0).office(0);
    let parts = (0..1200).map(|n| (format!("To: office-{}\r\n", 1 + n % 2), vec![]));
    let sent = ids(office.batch("", &multipart(parts)).json(202)["messages"].as_array().unwrap());
    office.delete(&format!("/v1/messages/{}", sent[1100])).json(200);
    let list = |query: &str| ids(&office.list(&format!("/v1/messages?{query}")));
    assert_eq!(list(""), sent);
    assert_eq!(list("limit=1000"), sent[..1000]);
    assert_eq!(list("state=overdue"), sent[1100..1101]);
    assert_eq!(list("state=waiting&to=office-1").len(), 599);
    assert_eq!(list(&format!("after={}&limit=2", sent[700])), sent[701..703]);
    assert_eq!(list(&format!("after={}", text(&office.message(&sent[1197])["cursor"]))), sent[1198..]);
    assert_eq!(list("order=newest&limit=1"), sent[1199..]);
}

#[test]
fn a_revoked_office_refuses_new_mail_with_the_cause() {
    let mut network = Network::start(0);
    let office = network.office(0);
    let (path, key) = ("/v1/messages?to=office-1", &[("Idempotency-Key", "before")]);
    let id = text(&office.post(path, key, b"x").json(202)["id"]);
    let revocation = network.founded.revoke(splitmesh_roster::OfficeId(0)).unwrap();
    office.post("/v1/roster", &[], &splitmesh_roster::file::encode_updates(&[revocation])).json(200);

    assert!(office.post(path, &[], b"x").error(403, "revoked").contains("revoked"));
    office.batch("", &multipart([("To: office-1\r\n", vec![])])).error(403, "revoked");
    assert_eq!(office.message(&id)["reason"], "sender_revoked");
    assert!(text(&office.get("/v1/status").json(200)["why_not"]).contains("revoked"));
}

#[test]
fn a_part_with_no_headers_or_no_body_is_a_message_like_any_other() {
    let office = Network::start(0).office(0);
    let bodiless = b"--cut-here\r\nSubject: none\r\n\r\n".to_vec();
    let batch = [bodiless, multipart((1..=4).map(|len| ("", vec![b'x'; len])))].concat();
    office.batch("?to=office-1", &batch).json(202);
    assert_eq!(office.list("/v1/messages").iter().map(|each| &each["bytes"]).collect::<Vec<_>>(), [0, 1, 2, 3, 4]);
}

#[test]
fn encoded_bytes_are_refused_with_the_cause() {
    let office = Network::start(0).office(0);
    for path in ["/v1/messages?to=office-1", "/v1/bulletins", "/v1/batch"] {
        let cause =
            office.post(path, &[("Content-Encoding", "identity, GZIP")], b"x").error(415, "unsupported_encoding");
        assert!(cause.contains("Content-Encoding: GZIP"), "{cause}");
    }
    let batch = |header: &str| {
        office.batch("?to=office-1", &multipart([(String::new(), vec![]), (format!("{header}\r\n"), b"eA==".into())]))
    };
    for header in
        ["Content-Transfer-Encoding: base64", "Content-Transfer-Encoding: quoted-printable", "Content-Encoding: br"]
    {
        let cause = batch(header).error(415, "unsupported_encoding");
        assert!(cause.starts_with("part 2") && cause.contains(header), "{cause}");
    }
    assert!(office.list("/v1/messages").is_empty());
    batch("Content-Transfer-Encoding: Binary").json(202);
}

#[test]
fn a_repeat_gets_its_id_though_another_office_has_taken_its_recipients_name() {
    let mut network = Network::start(0);
    let office = network.office(0);
    let send = |to: &str, key| office.post(&format!("/v1/messages?to={to}"), &[("Idempotency-Key", key)], b"a");
    let first = send("office-1", "k").json(202);
    change_entry(&mut network, &office, "office-1", |entry| entry.name = "Goma".into());
    change_entry(&mut network, &office, "office-2", |entry| entry.name = "office-1".into());
    assert_eq!(send("office-1", "k").json(202), first);
    send("office-0", "k").error(409, "idempotency_conflict");
    send("office-1", "new").json(202);
    let recipients = office.list("/v1/messages").iter().map(|message| text(&message["to"])).collect();
    assert_eq!(std::collections::BTreeSet::from(["Goma".to_owned(), "office-1".to_owned()]), recipients);
}
