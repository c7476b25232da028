//! Readers and workers at several members of one office.

use crate::common::{Network, Office, eventually};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

/// An office of three members that all serve, and a field office.
fn group() -> (Network, Vec<Office>) {
    let network = Network::with(&["--offices", "2", "--relays", "48", "--members", "3"]);
    let members = network.offices[0].members();
    for member in &members {
        eventually("it serves", || {
            crate::common::http("GET", &format!("{}/healthz", member.api), &[], b"").filter(|it| it.status == 200)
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

fn claim(member: &Office, query: &str) -> Vec<Value> {
    let answer = member.http("POST", &format!("/v1/inbox/claim?{query}"), &[], b"").json();
    answer["messages"].as_array().unwrap_or_else(|| panic!("{answer}")).clone()
}

fn act_on(member: &Office, path: &str, entries: &[Value]) {
    let ids = json!({ "ids": Vec::from_iter(entries.iter().map(|entry| &entry["id"])) });
    assert_eq!(member.http("POST", path, &[], ids.to_string().as_bytes()).status, 204);
}

/// Sends a request, and reads nothing yet.
fn begin(member: &Office, line: &str) -> TcpStream {
    let mut stream = TcpStream::connect(member.api.strip_prefix("http://").unwrap()).unwrap();
    let headers = format!("Host: x\r\nAuthorization: Bearer {}\r\nConnection: close", member.token);
    write!(stream, "{line} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    // By the time that another request is answered, this one has begun to wait.
    member.get("/v1/inbox");
    stream
}

#[test]
fn workers_at_all_members_share_the_inbox_and_one_that_has_gone_takes_nothing() {
    let (network, members) = group();
    for member in &members {
        let mut gone = begin(member, "POST /v1/inbox/claim?wait_s=600&lease_s=600");
        gone.shutdown(Shutdown::Write).unwrap();
        gone.read_to_end(&mut Vec::new()).unwrap();
    }
    send_numbers(&network, 90);
    let first = claim(&members[0], "limit=2&lease_s=600");
    assert!(first.len() == 2 && first[0]["attempts"] == 1 && claim(&members[1], "").is_empty(), "{first:?}");
    act_on(&members[2], "/v1/inbox/release", &first);

    let (inbox, handled) = (members[0].inbox_ids(), std::sync::Mutex::new(Vec::new()));
    let work = |member: &Office| {
        while !member.inbox().is_empty() {
            let claimed = claim(member, "limit=4&lease_s=600&wait_s=0.1");
            handled.lock().unwrap().extend(claimed.iter().map(|entry| entry["id"].as_str().unwrap().to_owned()));
            act_on(member, "/v1/collect", &claimed);
        }
    };
    std::thread::scope(|scope| members.iter().chain(&members).for_each(|member| drop(scope.spawn(|| work(member)))));
    assert_eq!(handled.into_inner().unwrap(), inbox);
}

#[test]
fn the_parts_that_the_members_name_cover_the_inbox() {
    let (network, members) = group();
    send_numbers(&network, 3);
    let parts = eventually("each member has parts", || {
        members[0].get("/v1/parts")["parts"].as_array().filter(|parts| parts.len() == 3).cloned()
    });
    let listed = |(home, member): (&Value, &Office)| {
        assert_eq!(home["address"], member.api);
        member.get(&format!("/v1/inbox?part={}", home["part"].as_str().unwrap()))["messages"].as_array().unwrap().len()
    };
    assert_eq!(parts.iter().zip(&members).map(listed).sum::<usize>(), 3);
}

#[test]
fn a_member_that_is_cut_off_never_says_that_nothing_came() {
    let (_network, members) = group();
    let polls = ["GET /v1/inbox?", "GET /v1/inbox/bodies?", "POST /v1/inbox/claim?"];
    let polls = polls.map(|line| begin(&members[0], &format!("{line}channel=quiet&wait_s=30")));
    members[1..].iter().for_each(|member| member.stop_with(Signal::KILL));
    for mut poll in polls {
        let mut answer = String::new();
        poll.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
}

#[test]
fn no_write_of_a_token_takes_effect_at_any_member_once_it_is_revoked() {
    let (network, members) = group();
    let path = format!("/v1/messages?to={}", network.pair().1.name);
    let accepted = || members[0].get("/v1/messages")["messages"].as_array().unwrap().len();
    for _ in 0..3 {
        let (token, before) =
            (members[0].run(&["token", "create", "leaver", "--can", "send"]).ok().stdout(), accepted());
        let write = |member: &Office| {
            let leaver = Office { token: token.clone(), ..member.clone() };
            while leaver.http("POST", &path, &[], &[0; 50_000]).status != 401 {}
        };
        let at_revocation = std::thread::scope(|scope| {
            members.iter().cycle().take(12).for_each(|member| drop(scope.spawn(|| write(member))));
            eventually("it writes", || (accepted() > before).then_some(()));
            assert_eq!(members[0].http("DELETE", "/v1/tokens/leaver", &[], b"").status, 204);
            accepted()
        });
        assert_eq!(accepted(), at_revocation);
    }
}
