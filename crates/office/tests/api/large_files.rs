//! A large file is one message, and is streamed in and out.

use crate::harness::{Network, SAFE_FLEET, eventually, ids, multipart, noise, text};
use serde_json::{Value, json};

const MIB: usize = 1 << 20;

#[test]
fn a_file_has_one_id_entry_claim_and_collect_however_its_length_is_told() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient, body) = (network.office(0), network.office(1), noise(1, 12 * MIB + 1));
    let chunked = &[("Transfer-Encoding", "chunked")][..];
    for (len, headers) in [(body.len(), &[][..]), (12 * MIB, chunked), (4 * MIB + 1, chunked), (4 * MIB, chunked)] {
        let receipt = sender.post("/v1/messages?to=office-1&filename=map&subject=s", headers, &body[..len]).json(202);
        let (id, entry) = (text(&receipt["id"]), recipient.await_inbox(1).remove(0));
        assert_eq!([&entry["id"], &entry["bytes"], &entry["filename"]], [&json!(id), &json!(len), &json!("map")]);
        let claimed = recipient.post("/v1/inbox/claim", &[], b"").json(200);
        assert_eq!(ids(claimed["messages"].as_array().unwrap()), [&*id]);
        assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == body[..len]);
        recipient.delete(&format!("/v1/inbox/{id}")).bytes(204);
        let store = recipient.get("/v1/status").json(200)["store"].take();
        assert_eq!([&store["inbox_messages"], &store["inbox_bytes"]], [0, 0]);
        assert_eq!(sender.await_state(&id, "collected")["bytes"], len);
    }
    assert_eq!(sender.list("/v1/messages").len(), 4);
    eventually("nothing is kept", || sender.get("/v1/status").json(200)["store"]["outbox_bytes"] == 0);
}

#[test]
fn a_key_compares_all_of_a_files_bytes_however_they_come() {
    let (office, mut body) = (Network::start(0).office(0), noise(1, 9 * MIB));
    let send = |query: &str, key, is_chunked, body: &[u8]| {
        let headers = [("Idempotency-Key", key), ("Transfer-Encoding", "chunked")];
        office.post(&format!("/v1/messages?to={query}"), &headers[..1 + usize::from(is_chunked)], body)
    };
    for (key, len) in [("large", body.len()), ("middling", 5 * MIB), ("small", 10)] {
        let id = send("office-1", key, true, &body[..len]).json(202)["id"].take();
        for is_chunked in [false, true] {
            assert_eq!(send("office-1", key, is_chunked, &body[..len]).json(202)["id"], id);
            for other in ["office-2", "office-1&channel=other"] {
                send(other, key, is_chunked, &body[..len]).error(409, "idempotency_conflict");
            }
        }
        body[len - 1] ^= 1;
        send("office-1", key, false, &body[..len]).error(409, "idempotency_conflict");
    }
    assert_eq!(office.list("/v1/messages").len(), 3);
}

#[test]
fn any_range_gives_those_bytes_and_a_stream_of_bodies_has_the_file_in_its_place() {
    let network = Network::start(SAFE_FLEET);
    let (office, body) = (network.office(0), noise(1, 8 * MIB + 100));
    let bodies = [&b"before"[..], &body, b"after", b""];
    let sent = bodies.map(|body| office.send("office-0", body));
    office.await_inbox(4);
    let get = |id: &str, headers: &[(&str, &str)]| office.call("GET", &format!("/v1/inbox/{id}"), headers, b"");
    let (len, edge) = (body.len(), 4 * MIB);
    for (asked, range) in [
        ("0-0".to_owned(), 0..1),
        (format!("{}-{edge}", edge - 1), edge - 1..edge + 1),
        (format!("{edge}-{}", 2 * edge - 1), edge..2 * edge),
        ("5-".into(), 5..len),
        ("-101".into(), len - 101..len),
        (format!("-{}", 2 * len), 0..len),
        (format!("{}-99999999999", len - 1), len - 1..len),
    ] {
        let answer = get(&sent[1], &[("Range", &format!("bytes={asked}"))]);
        assert_eq!(answer.headers["content-range"], format!("bytes {}-{}/{len}", range.start, range.end - 1));
        assert!(answer.bytes(206) == body[range], "{asked}");
    }
    let past_the_end = get(&sent[1], &[("Range", &format!("bytes={len}-"))]);
    assert_eq!(past_the_end.headers["content-range"], format!("bytes */{len}"));
    past_the_end.error(416, "bad_range");
    get(&sent[3], &[("Range", "bytes=0-")]).error(416, "bad_range");
    for ignored in ["bytes=0-1,3-4", "lines=1-2", "bytes=x", "bytes=4-2"] {
        assert_eq!(get(&sent[0], &[("Range", ignored)]).bytes(200), b"before", "{ignored}");
    }
    let tag = get(&sent[0], &[]).headers["etag"].to_str().unwrap().to_owned();
    assert_eq!(get(&sent[0], &[("Range", "bytes=2-"), ("If-Range", &tag)]).bytes(206), b"fore");
    assert_eq!(get(&sent[2], &[("Range", "bytes=2-"), ("If-Range", &tag)]).bytes(200), b"after");

    let named = office.post("/v1/inbox/bodies", &[], json!({"ids": sent}).to_string().as_bytes());
    for stream in [office.get("/v1/inbox/bodies").bytes(200), named.bytes(200)] {
        let mut rest = &stream[..];
        for (id, body) in sent.iter().zip(bodies) {
            let line = rest.split_off(..=rest.iter().position(|byte| *byte == b'\n').unwrap()).unwrap();
            let entry: Value = serde_json::from_slice(line).unwrap();
            assert_eq!([&entry["id"], &entry["bytes"]], [&json!(id), &json!(body.len())]);
            assert!(rest.split_off(..body.len()) == Some(body));
        }
        assert!(rest.is_empty());
    }
}

#[test]
fn a_piece_of_the_old_kind_is_refused_with_the_new_way() {
    let office = Network::start(0).office(0);
    let piece = "application/vnd.splitmesh.piece; file=1; index=0; size=1";
    let in_a_batch = multipart([(format!("To: office-1\r\nContent-Type: {piece}\r\n"), vec![0])]);
    let alone = ["messages?to=office-1", "bulletins"]
        .map(|it| office.post(&format!("/v1/{it}"), &[("Content-Type", piece)], b"x"));
    for answer in alone.into_iter().chain([office.batch("", &in_a_batch)]) {
        assert!(answer.error(400, "bad_request").contains("one `POST /v1/messages`"));
    }
    assert!(office.list("/v1/messages").is_empty());
}

#[test]
fn mail_that_is_rejected_tells_its_sender_why() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let sent = [sender.send("office-1", b"words"), sender.send("office-1", &noise(1, 9 * MIB))];
    recipient.await_inbox(2);
    let reject = |words: &str| {
        recipient.post("/v1/collect", &[], json!({"ids": sent, "rejected": words}).to_string().as_bytes())
    };
    reject(&"é".repeat(128)).error(400, "bad_request");
    assert_eq!(recipient.list("/v1/inbox").len(), 2);
    reject("no such account").bytes(204);
    assert!(recipient.list("/v1/inbox").is_empty());
    for id in &sent {
        sender.await_state(id, "rejected");
        assert_eq!(sender.get(&format!("/v1/messages/{id}?wait_s=3600")).json(200)["reason"], "no such account");
        sender.delete(&format!("/v1/messages/{id}")).error(409, "too_late");
    }
    assert_eq!(ids(&sender.list("/v1/messages?state=rejected")), sent);
}
