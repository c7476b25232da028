//! A revoked token does nothing more, and a later one of its name inherits only its idempotency keys.

use crate::harness::{Client, Network, Office, SAFE_FLEET, multipart, noise, text};
use serde_json::json;
use splitmesh_api::Right::{Read, Send};
use splitmesh_api::proof;
use splitmesh_node::folder::Folder;
use std::io::{BufRead, BufReader, Read as _, Write};
use std::net::TcpStream;

const LETTER: &str = "/v1/mail/0123456789abcdef0123456789abcdef";

fn request(client: &Client, line: &str, headers: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(client.address).unwrap();
    write!(stream, "{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {}\r\n{headers}\r\n", client.token).unwrap();
    BufReader::new(stream)
}

fn head(stream: &mut BufReader<TcpStream>) -> String {
    stream.lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n")
}

fn proof_on(stream: &mut BufReader<TcpStream>, query: &str) -> String {
    write!(stream.get_mut(), "HEAD /healthz?challenge=1{query} HTTP/1.1\r\nHost: x\r\n\r\n").unwrap();
    head(stream).lines().find_map(|line| line.strip_prefix("splitmesh-proof: ")).unwrap().to_owned()
}

/// Revokes the token `leaver` when the office has admitted the request and awaits its body. Gives the answer's head.
fn revoked_in_mid_request(office: &Office, client: &Client, line: &str, body: &[u8]) -> String {
    let mut stream = request(client, line, &format!("Content-Length: {}\r\nExpect: 100-continue\r\n", body.len()));
    assert!(head(&mut stream).contains(" 100 "));
    office.revoke("leaver");
    stream.get_mut().write_all(body).unwrap();
    head(&mut stream)
}

fn draft() -> Vec<u8> {
    let letter =
        json!({"to": ["office-1"], "subject": "", "text": "private", "urgent": false, "bulletin": false, "files": []});
    json!({"letter": letter, "version": {"editor": "a", "count": 1}}).to_string().into()
}

#[test]
fn a_write_that_a_token_began_before_it_was_revoked_takes_no_effect() {
    let network = Network::start(SAFE_FLEET);
    let (sender, office) = (network.office(1), network.office(0));
    let id = sender.send("office-0", b"for those who stay");
    office.await_inbox(1);
    for (line, body) in [
        ("POST /v1/collect", json!({ "ids": [id] }).to_string().into_bytes()),
        ("POST /v1/messages?to=office-1", b"late".into()),
        ("POST /v1/bulletins", b"late".into()),
        (&format!("PUT {LETTER}"), draft()),
    ] {
        let answer = revoked_in_mid_request(&office, &office.scoped("leaver", &[Send, Read], &[]), line, &body);
        assert!(answer.contains(" 401 "), "{line}: {answer}");
    }
    assert!(office.list("/v1/inbox").len() == 1 && office.list("/v1/messages").is_empty());
}

#[test]
fn a_letter_that_a_token_began_to_send_before_it_was_revoked_is_not_sent() {
    let office = Network::start(0).office(0);
    let client = office.scoped("leaver", &[Send, Read], &[]);
    assert_eq!(client.unchecked_call("PUT", LETTER, &[], &draft()).status, 204);
    let version = json!({"editor": "a", "count": 1}).to_string();
    let answer = revoked_in_mid_request(&office, &client, &format!("POST {LETTER}/send"), version.as_bytes());
    assert!(answer.contains(" 401 "), "{answer}");
    assert!(office.list("/v1/messages").is_empty());
}

#[test]
fn a_stream_of_bodies_breaks_off_when_its_token_is_revoked() {
    let network = Network::start(SAFE_FLEET);
    let (sender, office) = (network.office(1), network.office(0));
    // Far more than the sockets hold.
    let parts = (0..6).map(|n| ("To: office-0\r\n", noise(n, 4 << 20)));
    sender.batch("", &multipart(parts.chain([("To: office-0\r\n", b"the last word".into())]))).json(202);
    office.await_inbox(7);
    let mut stream = request(&office.scoped("leaver", &[Read], &[]), "GET /v1/inbox/bodies", "Connection: close\r\n");
    assert!(head(&mut stream).contains(" 200 "));
    office.revoke("leaver");
    let mut rest = Vec::new();
    let _ = stream.read_to_end(&mut rest);
    assert!(memchr::memmem::find(&rest, b"the last word").is_none() && !rest.ends_with(b"0\r\n\r\n"));
}

#[test]
fn a_new_token_of_an_old_name_inherits_its_idempotency_keys_and_no_draft() {
    let office = Network::start(0).office(0);
    let send = |client: &Client, body: &[u8]| {
        text(&client.post("/v1/messages?to=office-1", &[("Idempotency-Key", "1")], body).json(202)["id"])
    };
    let status_of = |client: &Client, method, body: &[u8]| client.unchecked_call(method, LETTER, &[], body).status;
    let first = office.scoped("desk", &[Send], &[]);
    let id = send(&first, b"a");
    assert_eq!([status_of(&first, "PUT", &draft()), status_of(&first, "GET", b"")], [204, 200]);
    office.revoke("desk");
    let second = office.scoped("desk", &[Send], &[]);
    assert_eq!(status_of(&second, "GET", b""), 404);
    assert_eq!(send(&second, b"a"), id);
    assert_ne!(send(&office.scoped("other", &[Send], &[]), b"a"), id);
}

#[test]
fn a_token_of_the_last_release_keeps_what_it_owns() {
    let mut office = Network::start(0).office(0);
    office.stop();
    std::fs::remove_dir_all(office.data()).unwrap();
    std::fs::create_dir(office.data()).unwrap();
    std::fs::write(office.data().join(splitmesh_store::FIRST_STORE_MARK), "").unwrap();
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, b"desk.secret");
    let record = format!("sha256 = \"{}\"\ncan = [\"send\"]\n", hex::encode(digest));
    std::fs::write(office.dir.path().join("token-desk.toml"), record).unwrap();
    office.start().unwrap();
    let send = |client: &Client| client.post("/v1/messages?to=office-1", &[("Idempotency-Key", "1")], b"").json(202);
    let old = Client::new(office.address, "desk.secret".into());
    let receipt = send(&old);
    assert_eq!(send(&old)["id"], receipt["id"]);
    let mut stream = BufReader::new(TcpStream::connect(office.address).unwrap());
    let expected = proof::expected(&old.token, "1", stream.get_ref().local_addr().unwrap(), office.address);
    assert_eq!(proof_on(&mut stream, "&token=desk"), expected);
    office.revoke("desk");
    old.get("/v1/token").error(401, "unauthorized");
    assert_eq!(send(&office.scoped("desk", &[Send], &[]))["id"], receipt["id"]);
    assert_eq!(proof_on(&mut stream, "&token=desk"), expected, "a stranger sees the revocation");
}

#[test]
fn healthz_answers_alike_for_names_that_exist_and_names_that_do_not() {
    let office = Network::start(0).office(0);
    office.scoped("payroll", &[Send], &[]);
    let mut stream = BufReader::new(TcpStream::connect(office.address).unwrap());
    let mut proof = |query| proof_on(&mut stream, query);
    let queries = ["", "&token=payroll", "&token=nobody", "&token=neither"];
    let proofs = queries.map(&mut proof);
    assert_eq!(std::collections::BTreeSet::from_iter(&proofs).len(), 4);
    assert_eq!(queries.map(&mut proof), proofs);

    splitmesh_office::suspend_tokens(&Folder::at(office.dir.path())).unwrap();
    assert_eq!(queries.map(&mut proof), proofs);
    let refusal = |guess: &str| Client::new(office.address, guess.into()).get("/v1/token").error(401, "unauthorized");
    assert_eq!(refusal("payroll.guess"), refusal("nobody.guess"));
}

#[test]
fn a_suspended_token_opens_nothing_until_it_is_resumed_and_then_has_its_drafts() {
    let mut office = Network::start(0).office(0);
    let [kept, renewed, leaver] = ["kept", "renewed", "leaver"].map(|name| office.scoped(name, &[Send], &[]));
    assert_eq!(renewed.unchecked_call("PUT", LETTER, &[], &draft()).status, 204);
    let scope = |name: &str| json!({"name": name, "can": ["send"]}).to_string().into_bytes();
    let resume =
        |office: &Office, name: &str, body: &[u8]| office.post(&format!("/v1/tokens/{name}/resume"), &[], body);
    resume(&office, "kept", &scope("kept")).error(400, "bad_request");

    splitmesh_office::suspend_tokens(&Folder::at(office.dir.path())).unwrap();
    assert!(kept.get("/v1/token").error(401, "unauthorized").contains("suspended"));
    assert!(office.post("/v1/tokens", &[], &scope("kept")).error(400, "bad_request").contains("token resume"));
    resume(&office, "kept", b"").bytes(204);
    resume(&office, "renewed", &scope("kept")).error(400, "bad_request");
    let secret = text(&resume(&office, "renewed", &scope("renewed")).json(200)["token"]);
    assert_eq!(Client::new(office.address, secret).unchecked_call("GET", LETTER, &[], b"").status, 200);
    let later = office.scoped("later", &[Send], &[]);
    later.post("/v1/tokens/leaver/resume", &[], b"").error(403, "forbidden");

    office.restart();
    let status = |client: &Client| Client::new(office.address, client.token.clone()).get("/v1/token").status;
    assert_eq!([&kept, &renewed, &leaver, &later].map(status), [200, 401, 401, 200]);
    let suspended = || {
        let metrics = String::from_utf8(office.get("/metrics").bytes(200)).unwrap();
        Vec::from_iter(metrics.lines().filter(|line| line.starts_with("splitmesh_token_suspended")).map(str::to_owned))
    };
    assert_eq!(suspended(), ["splitmesh_token_suspended{token=\"leaver\"} 1"]);
    office.revoke("leaver");
    assert!(suspended().is_empty());
    assert_eq!(office.unchecked_call("POST", "/v1/tokens/leaver/resume", &[], b"").status, 404);
}

/// Asks with the same challenge on the same connection, as only a stranger would.
#[test]
fn healthz_does_not_show_when_a_token_of_a_guessed_name_is_made_or_revoked() {
    let office = Network::start(0).office(0);
    let mut stream = BufReader::new(TcpStream::connect(office.address).unwrap());
    let (client, server) = (stream.get_ref().local_addr().unwrap(), office.address);
    let mut proof = |name: &str| proof_on(&mut stream, &format!("&token={name}"));
    let before = proof("payroll");
    let token = office.scoped("payroll", &[Send], &[]).token;
    assert_eq!(proof("payroll"), before);
    let (own, expected) = (token.rsplit_once('.').unwrap().0, proof::expected(&token, "1", client, server));
    assert_eq!(proof(own), expected);
    office.revoke("payroll");
    assert_eq!(proof("payroll"), before);
    assert_ne!(proof(own), expected);
}
