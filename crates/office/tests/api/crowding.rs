//! No client holds up another.

use crate::harness::{Network, Office, Permit, SAFE_FLEET, eventually, multipart, noise};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

const LARGEST: usize = 8 << 20;

/// Sends a request's head, and leaves the rest to the caller.
fn begin(office: &Office, request_line: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(office.address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    let token = &office.token;
    write!(stream, "{request_line} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n{headers}\r\n").unwrap();
    stream
}

/// Gives the answer's body.
#[track_caller]
fn finish(mut stream: TcpStream, status: u16) -> Vec<u8> {
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).unwrap();
    let body = answer.split_off(answer.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4);
    let head = String::from_utf8(answer).unwrap();
    assert!(head.starts_with(&format!("HTTP/1.0 {status}")), "{head}{}", String::from_utf8_lossy(&body));
    body
}

#[test]
fn slow_uploads_and_downloads_hold_up_no_other_and_still_come_whole() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let body = noise(1, LARGEST);
    let batch = multipart([("To: office-1\r\n", b"first".to_vec()), ("To: office-1\r\n", body.clone())]);
    let as_batch = "Content-Type: multipart/mixed; boundary=cut-here\r\n";
    let uploads = [("/v1/messages?to=office-1", "", &body), ("/v1/batch", as_batch, &batch)];
    let uploads = uploads.map(|(path, headers, bytes)| {
        let headers = format!("{headers}Content-Length: {}\r\n", bytes.len());
        let (mut stream, (most, rest)) = (begin(&sender, &format!("POST {path}"), &headers), bytes.split_at(7 << 20));
        stream.write_all(most).unwrap();
        (stream, rest)
    });
    let id = sender.send("office-1", &body);
    for (mut stream, rest) in uploads {
        stream.write_all(rest).unwrap();
        finish(stream, 202);
    }

    let inbox = crate::harness::ids(&recipient.await_inbox(4));
    let downloads = [0, 1, 3].map(|place| {
        let stream = begin(&recipient, &format!("GET /v1/inbox/{}", inbox[place]), "");
        stream.peek(&mut [0]).unwrap();
        stream
    });
    assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == body);
    assert!(downloads.into_iter().all(|stream| finish(stream, 200) == body));
    assert_eq!(recipient.get(&format!("/v1/inbox/{}", inbox[2])).bytes(200), b"first");
}

fn is_open(mut stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn connections_with_no_token_give_way_to_those_with_one() {
    let _files = Permit::for_files(2 * (4200 + 600));
    let office = Network::start(0).office(0);
    let mut under_way = begin(&office, "POST /v1/messages?to=office-1", "Content-Length: 1\r\n");
    office.get("/v1/status").json(200);
    let connect = |first_bytes: &[u8]| {
        let mut stream = TcpStream::connect(office.address).unwrap();
        stream.write_all(first_bytes).unwrap();
        stream
    };
    let _silent: Vec<_> = (0..4200).map(|_| connect(b"")).collect();
    let half_a_head = format!("GET /healthz HTTP/1.1\r\nPadding: {}", "x".repeat(8000));
    let talkers: Vec<_> = (0..600).map(|_| connect(half_a_head.as_bytes())).collect();

    finish(begin(&office, "GET /v1/status", ""), 200);
    under_way.write_all(b"x").unwrap();
    finish(under_way, 202);
    eventually("few strangers hold a buffer", || talkers.iter().filter(|stream| is_open(stream)).count() <= 256);
}

#[test]
fn a_huge_part_header_is_refused_in_few_words_before_it_has_all_come() {
    let office = Network::start(0).office(0);
    let headers = format!("Content-Type: multipart/mixed; boundary=cut-here\r\nContent-Length: {}\r\n", 60 << 20);
    let mut stream = begin(&office, "POST /v1/batch", &headers);
    write!(stream, "--cut-here\r\nTo: {}", "x".repeat(1 << 20)).unwrap();
    assert!(finish(stream, 413).len() < 300);

    let long = "x".repeat(7000);
    let refusals = [
        office.batch("", &multipart([(format!("To: {long}\r\n"), vec![])])),
        office.post(&format!("/v1/messages?{long}=1"), &[], b""),
        office.post("/v1/collect", &[], format!(r#"{{"ids": ["{long}"]}}"#).as_bytes()),
    ];
    assert!(refusals.iter().all(|answer| answer.status >= 400 && answer.body.len() < 600));
}
