//! Readers and workers at several members of one office.

mod common;

use common::{Network, Office, eventually};
use std::fs;

/// An office of three members that all serve, and a field office.
fn group() -> (Network, Vec<Office>) {
    let network = Network::with(&["--offices", "2", "--relays", "48", "--members", "3"]);
    let members = network.offices[0].members();
    for member in &members {
        eventually("it serves", || {
            common::http("GET", &format!("{}/healthz", member.api), &[], b"").filter(|it| it.status == 200)
        });
    }
    (network, members)
}

/// Returns once all are delivered.
fn send_numbers(network: &Network, count: usize) {
    let (hub, field) = network.pair();
    let parts: String = (0..count).map(|n| format!("--cut\r\n\r\n{n}\r\n")).collect();
    let (path, headers) = (format!("/v1/batch?to={}", hub.name), [("Content-Type", "multipart/mixed; boundary=cut")]);
    let sent = field.http("POST", &path, &headers, format!("{parts}--cut--").as_bytes()).json();
    field.assert_delivered(sent["messages"][count - 1]["id"].as_str().unwrap());
}

#[test]
fn recv_at_every_member_at_once_saves_each_message_once() {
    let (network, members) = group();
    send_numbers(&network, 300);
    let saved = std::thread::scope(|scope| {
        let save = |(place, member): (usize, &Office)| {
            let (out, member) = (network.path(&format!("out-{place}")), member.clone());
            scope.spawn(move || member.run(&["recv", "--out", &out]).ok().stdout())
        };
        let readers: Vec<_> = members.iter().enumerate().map(save).collect();
        readers.into_iter().map(|reader| reader.join().unwrap()).collect::<Vec<_>>().join("\n")
    });
    let mut numbers: Vec<usize> =
        saved.split_whitespace().map(|path| fs::read_to_string(path).unwrap().parse().unwrap()).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..300));
}
