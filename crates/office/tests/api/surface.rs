//! The token, the description, and bad requests.

use crate::harness::{Client, Network, multipart, text};
use std::io::{Read, Write};
use std::net::TcpStream;

#[test]
fn every_described_operation_exists_and_needs_the_token_unless_it_says_not() {
    let office = Network::start(0).office(0);
    let stranger = Client::new(office.address, "wrong".into());
    let description = office.get("/v1/openapi.json").json(200);
    let id = office.send("office-1", b"hello");
    let mut open = Vec::new();
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap().iter().filter(|(key, _)| *key != "parameters") {
            let (method, path) = (method.to_uppercase(), path.replace("{id}", &id));
            let answer = office.call(&method, &path, &[], b"");
            if method == "HEAD" {
                assert_eq!([answer.status, stranger.call(&method, &path, &[], b"").status], [412, 401]);
                continue;
            }
            assert!(answer.status < 400 || !["not_found", "method_not_allowed"].contains(&&*error_code(&answer.body)));
            if operation.get("security").is_some() {
                open.push((path.clone(), stranger.call(&method, &path, &[], b"").status));
            } else {
                stranger.call(&method, &path, &[], b"").error(401, "unauthorized");
                let refusal = office.unchecked_call(&method, &format!("{path}?misspelt=1"), &[], b"");
                assert!(refusal.error(400, "bad_request").contains("misspelt"), "{method} {path}");
            }
        }
    }
    assert_eq!(open, [("/healthz".to_owned(), 200)]);
}

fn error_code(body: &[u8]) -> String {
    text(&serde_json::from_slice::<serde_json::Value>(body).unwrap()["error"])
}

#[test]
fn a_bad_request_gets_a_json_error_and_accepts_nothing() {
    let office = Network::start(0).office(0);
    let long_name = format!("?to=office-1&filename={}", "x".repeat(256));
    let deadlines = ["0", "-1", "NaN", "soon", "1e30"].map(|bad| format!("?to=office-1&deadline_s={bad}"));
    for query in deadlines.iter().map(String::as_str).chain(["", "?to=office-1&deadline=5", &long_name]) {
        office.post(&format!("/v1/messages{query}"), &[], b"x").error(400, "bad_request");
    }
    for path in ["messages?state=lost", "messages?limit=0", "messages?after=x", "inbox?after=7", "inbox?wait_s=-1"] {
        office.get(&format!("/v1/{path}")).error(400, "bad_request");
    }
    office.post("/v1/messages?to=office-1", &[("Idempotency-Key", "")], b"x").error(400, "bad_request");
    office.post("/v1/messages?to=nobody", &[], b"x").error(404, "unknown_recipient");
    office.get("/v1/bulletins/%ff").error(404, "unknown_message");
    office.get("/v1/messages/0-1-0000000000000000-0").error(404, "unknown_message");
    office.get("/v1/inbox/..%2Ftoken").error(404, "unknown_message");
    office.delete("/v1/inbox/0-1-0000000000000000-0").error(404, "unknown_message");
    office.post("/v1/collect", &[], br#"{"ids": ["0-1-0000000000000000-0"]}"#).error(404, "unknown_message");
    office.get("/v2/messages").error(404, "not_found");
    office.call("PUT", "/v1/messages", &[], b"").error(405, "method_not_allowed");
    office.call("PUT", "/healthz", &[], b"").error(405, "method_not_allowed");
    office.post("/v1/collect", &[], br#"{"ids": ["x"]}"#).error(400, "bad_request");
    office.post("/v1/roster", &[], b"not a roster").error(400, "bad_request");
    office.post("/v1/batch?to=office-1", &[], b"x").error(400, "bad_request");
    let whole = multipart([("To: office-1\r\n", vec![1; 100]), ("To: office-1\r\n", vec![2; 100])]);
    office.batch("", &whole[..whole.len() - 20]).error(400, "bad_request");
    assert!(office.list("/v1/messages").is_empty());
}

#[test]
fn the_limit_is_8_mib_however_the_body_comes() {
    let office = Network::start(0).office(0);
    let too_large = vec![0; (8 << 20) + 1];
    office.post("/v1/bulletins", &[], &too_large).error(413, "too_large");
    office.post("/v1/bulletins", &[("Transfer-Encoding", "chunked")], &too_large).error(413, "too_large");
    office.batch("", &multipart([("To: office-1\r\n", too_large.clone())])).error(413, "too_large");
    office.batch("", &multipart(vec![("To: office-1\r\n", vec![]); 10_001])).error(413, "too_large");
    assert_eq!(office.message(&office.send("office-1", &too_large[1..]))["bytes"], 8 << 20);
}

#[test]
fn a_body_that_is_cut_off_or_only_declared_is_never_accepted() {
    let office = Network::start(0).office(0);
    for (declared, status) in [(100u64, "400"), (2 << 30, "400"), ((2 << 30) + 1, "413"), (1 << 40, "413")] {
        let mut stream = TcpStream::connect(office.address).unwrap();
        let head = format!("Authorization: Bearer {}\r\nContent-Length: {declared}", office.token);
        write!(stream, "POST /v1/messages?to=office-1 HTTP/1.1\r\n{head}\r\n\r\nonly this").unwrap();
        if status == "400" {
            stream.shutdown(std::net::Shutdown::Write).unwrap();
        }
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
    }
    assert!(office.list("/v1/messages").is_empty());
}

#[test]
fn a_roster_update_is_in_force_by_the_next_request_and_after_a_restart() {
    let mut network = Network::start(0);
    let mut office = network.office(0);
    let newcomer = splitmesh_roster::founding::OfficeSpec { name: "Camp Nord".into(), card: Default::default() };
    let update = splitmesh_roster::file::encode_updates(&[network.founded.enrol_office(&newcomer).unwrap().1]);
    assert_eq!(office.post("/v1/roster", &[], &update).json(200)["new"], 1);
    office.send("Camp%20Nord", b"welcome");
    office.restart();
    assert_eq!(office.post("/v1/roster", &[], &update).json(200)["known"], 1);
    assert_eq!(office.get("/v1/offices").json(200)["offices"][3]["name"], "Camp Nord");

    let blueprint = splitmesh_roster::founding::Blueprint::uniform(2, 2, 1);
    let other =
        splitmesh_roster::founding::Founded::new(&blueprint, splitmesh_roster::founding::Keys::Seeded(2)).unwrap();
    office.post("/v1/roster", &[], &splitmesh_roster::file::export(&other.roster)).error(422, "roster_refused");
}
