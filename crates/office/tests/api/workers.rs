//! Claims, and reading many messages in one request.

use crate::harness::{Network, Office, SAFE_FLEET, ids, multipart, noise, text};
use serde_json::{Value, json};
use splitmesh_api::Right;
use std::collections::BTreeMap;
use std::io::{BufRead, Read};
use std::sync::Mutex;

fn claim(office: &Office, query: &str) -> Vec<Value> {
    office.post(&format!("/v1/inbox/claim?{query}"), &[], b"").json(200)["messages"].as_array().unwrap().clone()
}

fn send_all(sender: &Office, bodies: impl IntoIterator<Item = Vec<u8>>) -> Vec<String> {
    let parts = multipart(bodies.into_iter().map(|body| ("To: office-1\r\n", body)));
    ids(sender.batch("", &parts).json(202)["messages"].as_array().unwrap())
}

#[test]
fn four_workers_handle_each_message_once_and_each_senders_in_order() {
    let network = Network::start(SAFE_FLEET);
    let (senders, recipient) = ([network.office(0), network.office(2)], network.office(1));
    let sent = senders.each_ref().map(|sender| send_all(sender, vec![vec![]; 150]));
    recipient.await_inbox(300);
    let handled = Mutex::new(BTreeMap::<String, Vec<String>>::new());
    let work = || {
        while !recipient.list("/v1/inbox?limit=1").is_empty() {
            for message in claim(&recipient, "limit=7&wait_s=0.05&lease_s=600") {
                handled.lock().unwrap().entry(text(&message["from"])).or_default().push(text(&message["id"]));
                recipient.delete(&format!("/v1/inbox/{}", text(&message["id"]))).bytes(204);
            }
        }
    };
    std::thread::scope(|scope| drop([(); 4].map(|()| scope.spawn(work))));
    assert_eq!(handled.into_inner().unwrap().into_values().collect::<Vec<_>>(), sent);
}

#[test]
fn a_worker_that_dies_holds_only_its_senders_channel_and_only_until_its_lease_ends() {
    let network = Network::start(SAFE_FLEET);
    let (sender, other, recipient) = (network.office(0), network.office(2), network.office(1));
    let sent = send_all(&sender, vec![vec![]; 4]);
    recipient.await_inbox(4);
    let from_other = other.send("office-1", b"");
    recipient.await_inbox(5);

    assert_eq!(ids(&claim(&recipient, "limit=2&lease_s=0.3")), sent[..2]);
    recipient.delete(&format!("/v1/inbox/{}", sent[0])).bytes(204);
    let again = claim(&recipient, "limit=2&from=office-0&wait_s=90&lease_s=600");
    assert_eq!(ids(&again), sent[1..2]);
    assert_eq!((&again[0]["redelivered"], &again[0]["attempts"]), (&true.into(), &2.into()));
    assert_eq!(ids(&claim(&recipient, "")), [from_other]);
    assert!(claim(&recipient, "").is_empty());

    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| claim(&recipient, "from=office-0&wait_s=90"));
        recipient.post("/v1/collect", &[], json!({ "ids": sent[1..2] }).to_string().as_bytes()).bytes(204);
        assert_eq!(ids(&waiting.join().unwrap()), sent[2..]);
    });
    recipient.post("/v1/inbox/claim?lease_s=0", &[], b"").error(400, "bad_request");
}

#[test]
fn one_request_gives_many_messages_with_their_bytes() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let bodies = [vec![], b"{}\n\n".to_vec(), noise(1, 3 << 20), noise(2, 64 << 10), noise(3, 5)];
    send_all(&sender, bodies.clone());
    let inbox = recipient.await_inbox(5);
    let split = |answer: Vec<u8>| {
        let (mut rest, mut line, mut messages) = (&answer[..], String::new(), Vec::new());
        while rest.read_line(&mut line).unwrap() > 0 {
            let entry: Value = serde_json::from_str(&std::mem::take(&mut line)).unwrap();
            let mut body = vec![0; entry["bytes"].as_u64().unwrap() as usize];
            rest.read_exact(&mut body).unwrap();
            messages.push((entry, body));
        }
        messages
    };
    let read = |query: &str| split(recipient.get(&format!("/v1/inbox/bodies?{query}")).bytes(200));
    let all: Vec<_> = inbox.iter().cloned().zip(bodies).collect();
    assert!(read("") == all);
    assert!(read(&format!("after={}&limit=2", text(&inbox[0]["cursor"]))) == all[1..3]);
    assert!(read("from=office-2&wait_s=0.05").is_empty());

    recipient.delete(&format!("/v1/inbox/{}", text(&inbox[0]["id"]))).bytes(204);
    let named = json!({ "ids": ([4, 0, 2].map(|place| &inbox[place]["id"])) }).to_string();
    assert!(
        split(recipient.post("/v1/inbox/bodies", &[], named.as_bytes()).bytes(200)) == [4, 2].map(|at| all[at].clone())
    );
}

#[test]
fn a_message_that_kills_its_worker_goes_alone_and_holds_up_no_other_senders() {
    let network = Network::start(SAFE_FLEET);
    let (sender, other, recipient) = (network.office(0), network.office(2), network.office(1));
    let poison = sender.send("office-1", b"");
    recipient.await_inbox(1);
    let good = send_all(&other, vec![vec![]; 5]);
    recipient.await_inbox(6);
    let (mut handled, mut attempts) = (Vec::new(), Vec::new());
    while handled.len() < good.len() || attempts.len() < 3 {
        let claimed = claim(&recipient, "lease_s=0.2&wait_s=90");
        if claimed[0]["id"] == poison {
            assert_eq!(claimed.len(), if attempts.is_empty() { 6 } else { 1 });
            attempts.push(claimed[0]["attempts"].clone());
        } else {
            recipient.post("/v1/collect", &[], json!({ "ids": ids(&claimed) }).to_string().as_bytes()).bytes(204);
            handled.extend(ids(&claimed));
        }
    }
    assert!(handled == good && attempts[..3] == [1, 2, 3], "{attempts:?}");
    assert_eq!(ids(&claim(&recipient, "wait_s=90")), [&*poison]);
    let warnings = recipient.get("/v1/status").json(200)["warnings"].to_string();
    assert!(warnings.contains("lease_lapsed") && warnings.contains(&poison), "{warnings}");
}

#[test]
fn a_lease_ends_at_once_when_it_is_released_or_its_token_is_revoked() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let sent = send_all(&sender, vec![vec![]; 3]);
    recipient.await_inbox(3);
    let attempts = |claimed: Vec<Value>| Vec::from_iter(claimed.iter().map(|entry| entry["attempts"].clone()));
    let release = |id: &str| recipient.post("/v1/inbox/release", &[], json!({ "ids": [id] }).to_string().as_bytes());

    assert_eq!(attempts(claim(&recipient, "limit=2&lease_s=600")), [1, 1]);
    release(&sent[2]).bytes(204);
    assert!(claim(&recipient, "").is_empty(), "that one was not held");
    release(&sent[1]).bytes(204);
    let leaver = recipient.scoped("leaver", &[Right::Read], &[]);
    let claimed = leaver.post("/v1/inbox/claim?lease_s=600", &[], b"").json(200)["messages"].take();
    assert_eq!(attempts(claimed.as_array().unwrap().clone()), [2, 2, 1]);
    recipient.revoke("leaver");
    assert_eq!(attempts(claim(&recipient, "")), [3, 3, 2]);
}

#[test]
fn a_worker_can_extend_its_lease_and_put_its_mail_off() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let sent = send_all(&sender, vec![vec![]; 2]);
    recipient.await_inbox(2);
    let named = json!({ "ids": sent[..1] }).to_string();
    let path =
        |verb: &str, held: &[Value], query: &str| format!("/v1/inbox/{verb}?claim={}&{query}", text(&held[0]["claim"]));
    let extend = |held: &[Value], query| recipient.post(&path("extend", held, query), &[], b"");
    let release = |held: &[Value], query| recipient.post(&path("release", held, query), &[], named.as_bytes());

    let first = claim(&recipient, "lease_s=600");
    extend(&first, "lease_s=900").bytes(204);
    extend(&first, "lease_s=0").error(400, "bad_request");
    recipient.scoped("other", &[Right::Read], &[]).post(&path("extend", &first, ""), &[], b"").error(409, "too_late");
    release(&first, "delay_s=86401").error(400, "bad_request");
    let second = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| claim(&recipient, "wait_s=3000&lease_s=600"));
        release(&first, "delay_s=0.2").bytes(204);
        waiting.join().unwrap()
    });
    assert_eq!((ids(&second), &second[0]["attempts"]), (sent, &2.into()));
    extend(&first, "").error(409, "too_late");
    release(&second, "delay_s=600").bytes(204);
    extend(&second, "").error(409, "too_late");
    assert!(claim(&recipient, "").is_empty());
    recipient.post("/v1/inbox/release", &[], named.as_bytes()).bytes(204);
    assert_eq!(claim(&recipient, "").len(), 2);
}

#[test]
fn parts_split_the_inbox_by_sender_for_lists_bodies_and_claims() {
    let network = Network::start(SAFE_FLEET);
    let (senders, recipient) = ([network.office(0), network.office(2)], network.office(1));
    let many = send_all(&senders[0], vec![vec![]; 600]);
    recipient.await_inbox(600);
    let late = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| recipient.list("/v1/inbox?part=2/3&wait_s=90&limit=1"));
        let late = send_all(&senders[1], [vec![7]]);
        assert_eq!(ids(&waiting.join().unwrap()), late);
        late
    });
    let listed = ["0/3", "1/3", "2/3", "1,2/3"].map(|part| ids(&recipient.list(&format!("/v1/inbox?part={part}"))));
    assert_eq!(listed, [many, vec![], late.clone(), late.clone()]);
    assert!(recipient.get("/v1/inbox/bodies?part=2/3&limit=1").bytes(200).ends_with(b"}\n\x07"));
    assert_eq!(ids(&claim(&recipient, "part=2/3")), late);
    for wrong in ["3/3", "0/0", "1", "/2", "a/2"] {
        recipient.get(&format!("/v1/inbox?part={wrong}")).error(400, "bad_request");
    }
    let home = json!({"part": "0/1", "member": null, "address": format!("http://{}", recipient.address)});
    assert_eq!(recipient.get("/v1/parts").json(200), json!({ "parts": [home] }));
}

#[test]
fn a_claim_after_more_commits_than_its_index_follows_gets_the_next_hundred() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let sent = send_all(&sender, vec![vec![]; 370]);
    recipient.await_inbox(sent.len());
    assert_eq!(ids(&claim(&recipient, "limit=1&lease_s=600")), sent[..1]);
    sent[..260].iter().for_each(|id| drop(recipient.delete(&format!("/v1/inbox/{id}")).bytes(204)));
    assert_eq!(ids(&claim(&recipient, "")), sent[260..360]);
}

/// A claim waits 10 s for a damaged entry to heal.
#[test]
fn a_lease_does_not_run_while_its_claim_reads_the_entries() {
    let network = Network::start(SAFE_FLEET);
    let (mut sender, recipient) = (network.office(0), network.office(1));
    sender.post("/v1/messages?to=office-1&filename=f", &[], b"").json(202);
    recipient.await_inbox(1);
    sender.stop();
    let bodies = recipient.data().join("bodies");
    std::fs::write(&bodies, Vec::from_iter(std::fs::read(&bodies).unwrap().iter().map(|byte| !byte))).unwrap();
    let start = std::time::Instant::now();
    assert_eq!(claim(&recipient, "lease_s=9")[0]["damaged"], true);
    assert!(claim(&recipient, "").is_empty() || start.elapsed().as_secs() >= 10 + 9);
}

#[test]
fn a_worker_whose_lease_has_lapsed_does_not_release_the_next_workers() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let named = json!({ "ids": send_all(&sender, vec![vec![]]) }).to_string();
    recipient.await_inbox(1);
    let claims = ["lease_s=0.1", "lease_s=600&wait_s=60"].map(|query| claim(&recipient, query).remove(0));
    assert_eq!(claims.each_ref().map(|entry| &entry["attempts"]), [1, 2]);
    let [late, next] = claims.map(|entry| format!("?claim={}", text(&entry["claim"])));
    let stranger = recipient.scoped("stranger", &[Right::Read], &[]);
    for (client, query) in [(&*recipient, ""), (&*recipient, &late), (&stranger, &next)] {
        client.post(&format!("/v1/inbox/release{query}"), &[], named.as_bytes()).bytes(204);
        assert!(claim(&recipient, "").is_empty(), "{query}");
    }
    recipient.post(&format!("/v1/inbox/release{next}"), &[], named.as_bytes()).bytes(204);
    assert_eq!(claim(&recipient, "")[0]["attempts"], 3);
}

fn release(office: &Office, entries: &[Value], with_id: bool) {
    let query = if with_id { format!("?claim={}", text(&entries[0]["claim"])) } else { String::new() };
    office
        .post(&format!("/v1/inbox/release{query}"), &[], json!({"ids": ids(entries)}).to_string().as_bytes())
        .bytes(204);
}

#[test]
fn a_worker_from_before_a_restart_does_not_release_the_next_workers() {
    let network = Network::start(SAFE_FLEET);
    let (sender, mut recipient) = (network.office(0), network.office(1));
    sender.send("office-1", b"");
    recipient.await_inbox(1);
    let before = claim(&recipient, "lease_s=1");
    recipient.restart();
    let after = claim(&recipient, "lease_s=600&wait_s=90");
    recipient.restart();
    assert!(after.len() == 1 && claim(&recipient, "").is_empty(), "a lease outlasts a restart");
    for with_id in [true, false] {
        release(&recipient, &before, with_id);
        assert!(claim(&recipient, "").is_empty());
    }
    release(&recipient, &after, true);
    assert_eq!(claim(&recipient, "").len(), 1);
}

#[test]
fn one_release_frees_queues_that_have_been_claimed_unequally_often() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    for (count, channel) in [(1, "pay"), (2, "stock")] {
        sender.post(&format!("/v1/messages?to=office-1&channel={channel}"), &[], b"").json(202);
        recipient.await_inbox(count);
        release(&recipient, &claim(&recipient, "lease_s=600"), true);
    }
    assert_eq!(claim(&recipient, "").len(), 2);
}

#[test]
fn a_repeat_of_a_claim_does_not_keep_the_first_answer_from_releasing() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    sender.send("office-1", b"");
    recipient.await_inbox(1);
    let under = |key| recipient.post("/v1/inbox/claim?lease_s=600", &[("Idempotency-Key", key)], b"").json(200);
    let [first, repeat] = ["k"; 2].map(|key| under(key)["messages"].take());
    assert_eq!(ids(first.as_array().unwrap()), ids(repeat.as_array().unwrap()));
    release(&recipient, first.as_array().unwrap(), true);
    assert_eq!(claim(&recipient, "")[0]["attempts"], 2);
}

/// The first request waits 10 s for a damaged entry to heal, and has the queue reserved meanwhile.
#[test]
fn a_repeat_that_waits_is_woken_by_the_grant_of_its_first_try() {
    let network = Network::start(SAFE_FLEET);
    let (mut sender, recipient) = (network.office(0), network.office(1));
    sender.post("/v1/messages?to=office-1&filename=f", &[], b"").json(202);
    recipient.await_inbox(1);
    sender.stop();
    let bodies = recipient.data().join("bodies");
    std::fs::write(&bodies, Vec::from_iter(std::fs::read(&bodies).unwrap().iter().map(|byte| !byte))).unwrap();
    let start = std::time::Instant::now();
    let ask = || recipient.post("/v1/inbox/claim?lease_s=600&wait_s=80", &[("Idempotency-Key", "k")], b"").json(200);
    let answers = std::thread::scope(|scope| [(); 2].map(|()| scope.spawn(ask)).map(|each| each.join().unwrap()));
    assert!(answers.iter().all(|answer| answer["messages"][0]["attempts"] == 1) && start.elapsed().as_secs() < 80);
}

#[test]
fn a_try_that_comes_after_its_claim_is_over_takes_nothing_and_attempts_outlast_a_restart() {
    let network = Network::start(SAFE_FLEET);
    let (sender, mut recipient) = (network.office(0), network.office(1));
    let under = |office: &Office, key| {
        let answer = office.post("/v1/inbox/claim?lease_s=600&limit=1", &[("Idempotency-Key", key)], b"").json(200);
        ids(answer["messages"].as_array().unwrap())
    };
    assert!(under(&recipient, "early").is_empty());
    let sent = send_all(&sender, vec![vec![]; 2]);
    recipient.await_inbox(2);
    assert_eq!(under(&recipient, "done"), sent[..1]);
    recipient.delete(&format!("/v1/inbox/{}", sent[0])).bytes(204);
    assert!(under(&recipient, "early").is_empty() && under(&recipient, "done").is_empty());
    assert_eq!(claim(&recipient, "lease_s=1")[0]["attempts"], 1);
    recipient.restart();
    assert_eq!(
        claim(&recipient, "lease_s=0.000001&wait_s=90")[0]["attempts"],
        2,
        "a lease may lapse in its own commit"
    );
    recipient.post("/v1/inbox/release?claim=mine", &[], br#"{"ids": []}"#).error(400, "bad_request");
}
