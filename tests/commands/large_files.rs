//! Files of over 8 MiB, which travel in pieces.

use crate::common::{Network, Office, Process, run, seeded_bytes, signal};
use rustix::process::Signal;
use std::fs;

const PIECE: usize = 4 << 20;

fn sent(office: &Office) -> Vec<serde_json::Value> {
    office.get("/v1/messages")["messages"].as_array().unwrap().clone()
}

#[test]
fn a_large_file_or_stream_comes_out_as_one_with_its_name_and_type() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (file, body) = (network.path("survey.pdf"), seeded_bytes(1, 40_000_000));
    fs::write(&file, &body).unwrap();
    let id = sender.send(recipient, b"", &[&file, "--wait"]);
    sender.send(recipient, &body[..2 * PIECE + 1], &[]);
    sender.send(recipient, b"a note", &["--wait"]);

    let listed = recipient.run(&["recv", "--peek", "--json"]).ok().json_lines();
    assert_eq!(listed.iter().map(|item| &item["bytes"]).collect::<Vec<_>>(), [body.len(), 2 * PIECE + 1, 6]);
    assert_eq!((&listed[0]["id"], &listed[0]["content_type"]), (&id.into(), &"application/pdf".into()));
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);

    // The same command, once it has ended, sends the file anew.
    sender.send(recipient, b"", &[&file, "--wait"]);
    let paths = recipient.run(&["recv", "--out", &network.path("out")]).ok().stdout();
    let saved: Vec<_> = paths.lines().map(|path| fs::read(path).unwrap()).collect();
    assert!(saved == [&body[..2 * PIECE + 1], b"a note", &body]);
    assert!(paths.ends_with("survey.pdf") && fs::read_dir(network.path("out")).unwrap().count() == 3);
    assert_eq!(recipient.get("/v1/inbox")["messages"].as_array().unwrap().len(), 0);
}

/// Has a small outbox stop a file of 5 pieces after 2, and gives the sender as restarted with its usual room.
fn send_two_pieces(network: &Network, file: &str) -> Process {
    let (sender, recipient) = network.pair();
    let settings = sender.dir.join("settings.toml");
    let original = fs::read_to_string(&settings).unwrap();
    sender.set("outbox_mb_per_recipient", "9");
    // Otherwise a file that cannot fit is refused at its first piece.
    sender.set("spares_give_way", "true");
    sender.kill();
    let cramped = sender.start();
    // A piece that has been delivered no longer counts against that limit.
    signal(recipient.pid, Signal::STOP);
    sender.run(&["send", "--to", &recipient.name, file]).fails_with("stopped at piece 3 of 5");
    signal(recipient.pid, Signal::CONT);
    sender.send(recipient, b"a note", &["--wait"]);
    drop(cramped);
    fs::write(&settings, original).unwrap();
    sender.start()
}

#[test]
fn a_file_that_cannot_fit_is_refused_at_its_first_piece_and_goes_once_there_is_room() {
    let network = Network::small();
    let ((sender, recipient), file, body) = (network.pair(), network.path("map.tif"), seeded_bytes(5, 3 * PIECE));
    fs::write(&file, &body).unwrap();
    let (send, restart_with) = (["send", "--to", &recipient.name, &file, "--wait"], |megabytes| {
        sender.set("outbox_mb_per_recipient", megabytes);
        sender.start()
    });
    sender.stop();
    let cramped = restart_with("9");
    let refusal = sender.run(&send).code(1).stderr();
    assert!(refusal.contains("piece 1 of 3") && refusal.contains("room for all its pieces"), "{refusal}");
    assert!(sent(sender).is_empty());
    drop(cramped);
    let _roomy = restart_with("13");
    sender.run(&send).ok();
    assert!(recipient.run(&["recv"]).ok().0.stdout == body && sent(sender).len() == 3);
}

#[test]
fn a_file_is_not_resumed_once_its_recipient_has_discarded_the_start() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (file, body) = (network.path("map.tif"), seeded_bytes(2, 4 * PIECE + 9));
    fs::write(&file, &body).unwrap();
    let _sender = send_two_pieces(&network, &file);
    let first = sent(sender)[0]["id"].as_str().unwrap().to_owned();
    recipient.run(&["recv", "--discard", &first]).ok();
    sender.wait_for_state(&first, "collected");
    sender.run(&["send", "--to", &recipient.name, &file, "--wait"]).fails_with("has removed the pieces");
    sender.send(recipient, b"", &[&file, "--wait"]);
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "a note");
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);
}

#[test]
fn a_file_that_stopped_halfway_stays_hidden_holds_up_nothing_and_is_resumed() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (file, out, body) = (network.path("map.tif"), network.path("out"), seeded_bytes(2, 4 * PIECE + 9));
    fs::write(&file, &body).unwrap();
    let _sender = send_two_pieces(&network, &file);

    let first_try = recipient.run(&["recv", "--out", &out]).ok();
    assert!(first_try.stderr().contains("2 of 5 pieces"), "{}", first_try.stderr());
    assert_eq!(fs::read(first_try.stdout()).unwrap(), b"a note");
    assert_eq!(fs::read_dir(&out).unwrap().count(), 1);
    recipient.run(&["recv"]).code(5);

    sender.send(recipient, b"", &[&file, "--wait"]);
    assert_eq!(sent(sender).len(), 5 + 1, "no piece goes twice");
    assert!(fs::read(recipient.run(&["recv", "--out", &out]).ok().stdout()).unwrap() == body);
}

#[test]
fn pieces_that_were_given_up_are_sent_again_and_a_key_sends_a_file_once() {
    let network = Network::up(2, 0);
    let (sender, recipient) = network.pair();
    let (file, body) = (network.path("map.tif"), seeded_bytes(3, 3 * PIECE));
    fs::write(&file, &body).unwrap();
    let send = || sender.run(&["send", "--to", &recipient.name, &file, "--wait", "--timeout", "1"]);
    send().code(5);
    sender.http("DELETE", &format!("/v1/messages/{}", sent(sender)[1]["id"].as_str().unwrap()), &[], b"");
    send().code(5);
    assert_eq!(
        sent(sender).iter().map(|piece| &piece["state"]).collect::<Vec<_>>(),
        ["waiting", "overdue", "waiting", "waiting"]
    );

    let ids = [(); 2].map(|()| sender.send(recipient, &body, &["--key", "map"]));
    assert!(ids[0] == ids[1] && sent(sender).len() == 4 + 3);
    run(&mut sender.command(&["send", "--to", &recipient.name, "--key", "map"]), &body[1..]).fails_with("other bytes");

    assert!(sender.run(&["status", &ids[0]]).ok().stdout().contains("a file of 12.00 MiB in 3 pieces. 0 of"));
    sender.run(&["cancel", &ids[0]]).code(5);
    let stopped = sent(sender)
        .iter()
        .map(|piece| piece["state"] == "overdue" && piece["reason"] == "cancelled")
        .collect::<Vec<_>>();
    assert_eq!(stopped, [false, true, false, false, true, true, true], "all of that file, and no other");
}

#[test]
fn a_file_that_will_never_be_whole_can_be_discarded() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let piece = format!("application/vnd.splitmesh.piece; file=1; index=3; size={}", 3 * PIECE + 1);
    let path = format!("/v1/messages?to={}", recipient.name);
    let ids = [(); 2].map(|()| sender.http("POST", &path, &[("Content-Type", &piece)], b"x").json()["id"].clone());
    sender.send(recipient, b"a note", &["--wait"]);

    assert!(recipient.run(&["recv", "--discard", ids[0].as_str().unwrap()]).ok().stdout().contains("1 of 4 pieces"));
    recipient.run(&["recv", "--discard", ids[1].as_str().unwrap()]).fails_with("is not in the inbox");
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "a note");
}

#[test]
fn other_bytes_under_an_old_key_are_never_joined_with_the_old_pieces() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (old, new) = (seeded_bytes(4, 2 * PIECE + 1), seeded_bytes(5, 2 * PIECE + 1));
    sender.send(recipient, &old, &["--key", "map", "--wait"]);
    recipient.http("DELETE", &format!("/v1/inbox/{}", recipient.inbox_ids()[0]), &[], b"");
    sender.stop();
    fs::remove_dir_all(sender.dir.join("data")).unwrap();
    let _sender = sender.start();
    let id = sender.send(recipient, &new, &["--key", "map", "--wait"]);

    assert!(recipient.http("GET", &format!("/v1/files/{id}"), &[], b"").body == new);
    let left_over = recipient.http("GET", &format!("/v1/files/{}", recipient.inbox_ids()[0]), &[], b"");
    assert_eq!(left_over.json()["error"], "incomplete");
    assert!(fs::read(recipient.run(&["recv", "--out", &network.path("out")]).ok().stdout()).unwrap() == new);
}

#[test]
fn no_reader_gives_out_a_file_that_fails_its_digest_and_other_mail_passes_it() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    for (index, len) in [PIECE, 1].into_iter().enumerate() {
        let piece = format!("application/vnd.splitmesh.piece; file=1; index={index}; size={}", PIECE + 1);
        let headers = [("Content-Type", &*format!("{piece}; sha256={}", "ab".repeat(32)))];
        sender.http("POST", &format!("/v1/messages?to={}", recipient.name), &headers, &vec![0; len]);
    }
    sender.send(recipient, b"first", &[]);
    sender.send(recipient, b"second", &["--wait"]);

    let id = &recipient.inbox_ids()[1];
    assert_eq!(recipient.get(&format!("/v1/files/{id}"))["error"], "wrong_digest");
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "first");
    let saved = recipient.run(&["recv", "--out", &network.path("out")]).code(1);
    assert!(saved.stderr().contains(&format!("{id} is passed over")), "{}", saved.stderr());
    assert!(fs::read(saved.stdout()).unwrap() == b"second" && fs::read_dir(network.path("out")).unwrap().count() == 1);
    recipient.run(&["recv", "--discard", id]).ok();
}

#[test]
fn a_files_state_is_that_of_all_its_pieces_also_once_they_have_settled() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.stop();
    let id = sender.send(recipient, &seeded_bytes(6, 2 * PIECE + 1), &[]);
    let pieces: Vec<_> = sent(sender).iter().map(|piece| piece["id"].as_str().unwrap().to_owned()).collect();
    sender.http("DELETE", &format!("/v1/messages/{}", pieces[0]), &[], b"");
    let _recipient = recipient.start();
    crate::common::eventually("the others have come", || (sent(sender)[2]["state"] == "delivered").then_some(()));

    let file = sender.run(&["status", &id, "--json"]).ok().json();
    assert_eq!((&file["state"], &file["reason"]), (&"failed".into(), &"cancelled".into()), "{file}");
    recipient.run(&["recv", "--discard", &pieces[2]]).ok();
    crate::common::eventually("they have settled", || (sent(sender)[2]["state"] == "collected").then_some(()));
    assert_eq!(sender.get(&format!("/v1/messages/{id}"))["state"], "failed");
}

#[test]
fn pieces_of_the_last_release_are_joined() {
    let network = Network::small();
    let ((sender, recipient), body) = (network.pair(), seeded_bytes(7, PIECE + 1));
    for (index, bytes) in body.chunks(PIECE).enumerate() {
        let piece = format!("application/vnd.splitmesh.piece; file=1; index={index}; size={}", body.len());
        let sent =
            sender.http("POST", &format!("/v1/messages?to={}", recipient.name), &[("Content-Type", &piece)], bytes);
        sender.assert_delivered(sent.json()["id"].as_str().unwrap());
    }
    assert!(recipient.http("GET", &format!("/v1/files/{}", recipient.inbox_ids()[0]), &[], b"").body == body);
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);
}
