//! Uploads by tus. `tests/tus_client.py` does the same with a stock client.

use crate::harness::{Answer, Client, Network, SAFE_FLEET, eventually, noise};
use splitmesh_api::Right;
use std::io::Write;
use std::net::TcpStream;

const MIB: usize = 1 << 20;
const TUS: (&str, &str) = ("Tus-Resumable", "1.0.0");
const BYTES: (&str, &str) = ("Content-Type", "application/offset+octet-stream");
/// `to office-0, filename map, filetype a/b`.
const TO_ITSELF: &str = "to b2ZmaWNlLTA=,filename bWFw,filetype YS9i";

fn header(answer: &Answer, name: &str) -> Option<String> {
    answer.headers.get(name).map(|value| value.to_str().unwrap().to_owned())
}

fn try_create(client: &Client, len: usize, metadata: &str, more: &[(&str, &str)]) -> Answer {
    let len = len.to_string();
    client.post("/v1/uploads", &[&[TUS, ("Upload-Length", &len), ("Upload-Metadata", metadata)], more].concat(), b"")
}

fn create(client: &Client, len: usize, more: &[(&str, &str)]) -> String {
    header(&try_create(client, len, TO_ITSELF, more), "location").unwrap()
}

fn patch(client: &Client, path: &str, at: usize, bytes: &[u8]) -> Answer {
    client.call("PATCH", path, &[TUS, BYTES, ("Upload-Offset", &at.to_string())], bytes)
}

fn progress(client: &Client, path: &str) -> (usize, Option<String>) {
    let answer = client.call("HEAD", path, &[TUS], b"");
    (header(&answer, "upload-offset").unwrap().parse().unwrap(), header(&answer, "message-id"))
}

#[test]
fn an_upload_in_uneven_chunks_outlasts_a_broken_request_and_a_restart_and_is_sent_once() {
    let network = Network::start(SAFE_FLEET);
    let (mut office, body, key) = (network.office(0), noise(1, 13 * MIB + 7), [("Idempotency-Key", "k")]);
    let path = create(&office, body.len(), &key);
    for range in [0..1, 1..3 * MIB, 3 * MIB..9 * MIB + 5] {
        assert_eq!(
            header(&patch(&office, &path, range.start, &body[range.clone()]), "upload-offset"),
            Some(range.end.to_string())
        );
    }
    patch(&office, &path, 3 * MIB, b"again").error(409, "wrong_offset");

    let (at, mut broken) = (9 * MIB + 5, TcpStream::connect(office.address).unwrap());
    let head = format!("Authorization: Bearer {}\r\nTus-Resumable: 1.0.0\r\nContent-Type: {}", office.token, BYTES.1);
    write!(broken, "PATCH {path} HTTP/1.1\r\n{head}\r\nUpload-Offset: {at}\r\nContent-Length: {MIB}\r\n\r\n").unwrap();
    broken.write_all(&body[at..at + 1000]).unwrap();
    broken.shutdown(std::net::Shutdown::Write).unwrap();
    eventually("what came is kept", || progress(&office, &path) == (at + 1000, None));
    office.restart();
    assert!(office.list("/v1/messages").is_empty());

    let id = header(&patch(&office, &path, at + 1000, &body[at + 1000..]), "message-id").unwrap();
    assert_eq!(progress(&office, &path), (body.len(), Some(id.clone())));
    let entry = office.await_inbox(1).remove(0);
    assert_eq!([&entry["id"], &entry["filename"], &entry["content_type"]], [&*id, "map", "a/b"]);
    assert!(office.get(&format!("/v1/inbox/{id}")).bytes(200) == body);
    office.call("DELETE", &path, &[TUS], b"").error(409, "too_late");

    assert_eq!(header(&patch(&office, &create(&office, body.len(), &key), 0, &body), "message-id"), Some(id.clone()));
    assert_eq!(office.post("/v1/messages?to=office-0", &key, &body).json(202)["id"], *id);
}

#[test]
fn an_upload_whose_message_is_refused_never_reads_as_complete() {
    let (office, key) = (Network::start(0).office(0), [("Idempotency-Key", "k")]);
    office.post("/v1/messages?to=office-0", &key, b"first").json(202);
    let path = create(&office, 5, &key);
    patch(&office, &path, 0, b"other").error(409, "idempotency_conflict");
    assert_eq!(progress(&office, &path), (4, None));
    patch(&office, &path, 4, b"r").error(409, "idempotency_conflict");
}

#[test]
fn an_upload_is_its_tokens_own_and_leaves_nothing_once_it_is_ended() {
    let office = Network::start(0).office(0);
    let [own, other] = ["own", "other"].map(|name| office.scoped(name, &[Right::Send], &[]));
    let path = create(&own, 10, &[]);
    patch(&own, &path, 0, b"12345").bytes(204);
    patch(&other, &path, 5, b"6").error(404, "unknown_upload");
    other.call("DELETE", &path, &[TUS], b"").error(404, "unknown_upload");
    own.unchecked_call("POST", &path, &[TUS, ("X-HTTP-Method-Override", "DELETE")], b"").bytes(204);
    patch(&own, &path, 5, b"6").error(404, "unknown_upload");
    assert_eq!(office.get("/v1/status").json(200)["store"]["outbox_bytes"], 0);
}

#[test]
fn a_bad_upload_is_refused_at_once_and_an_empty_one_is_accepted_at_once() {
    let office = Network::start(0).office(0);
    for metadata in ["", "to !", "to /w==", "to b2ZmaWNlLTA=,chanel YQ==", "to b2ZmaWNlLTA=,to b2ZmaWNlLTA="] {
        try_create(&office, 1, metadata, &[]).error(400, "bad_request");
    }
    try_create(&office, 1, "to YQ==", &[]).error(404, "unknown_recipient");
    try_create(&office, (2 << 30) + 1, TO_ITSELF, &[]).error(413, "too_large");
    try_create(&office.scoped("pay", &[Right::Send], &["pay"]), 1, TO_ITSELF, &[]).error(403, "forbidden");
    office.post("/v1/uploads", &[("Upload-Length", "1")], b"").error(412, "unsupported_version");
    let path = create(&office, 3, &[]);
    patch(&office, &path, 0, b"four").error(413, "too_large");
    office.call("PATCH", &path, &[TUS, ("Upload-Offset", "0")], b"abc").error(415, "unsupported_encoding");
    assert_eq!(progress(&office, &path), (0, None));
    let offer = office.unchecked_call("OPTIONS", "/v1/uploads", &[], b"");
    assert_eq!(header(&offer, "tus-extension").unwrap(), "creation,expiration,termination");

    let id = header(&try_create(&office, 0, TO_ITSELF, &[]), "message-id").unwrap();
    assert_eq!(office.message(&id)["bytes"], 0);
}

#[test]
fn an_upload_shows_the_metadata_that_it_was_given_and_no_empty_one() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let shown = |created: Answer| {
        header(&office.call("HEAD", &header(&created, "location").unwrap(), &[TUS], b""), "upload-metadata")
    };
    assert_eq!(shown(try_create(&office, 9, TO_ITSELF, &[])).as_deref(), Some(TO_ITSELF));
    assert_eq!(shown(office.post("/v1/uploads", &[TUS, ("Upload-Length", "9"), ("Recipient-Id", "0")], b"")), None);
}
