//! Files of over 8 MiB.

use crate::common::{Network, Office, run, seeded_bytes};
use std::fs;

const MIB: usize = 1 << 20;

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
    sender.send(recipient, &body[..8 * MIB + 1], &[]);
    sender.send(recipient, b"a note", &["--wait"]);

    let listed = recipient.run(&["recv", "--peek", "--json"]).ok().json_lines();
    assert_eq!(listed.iter().map(|item| &item["bytes"]).collect::<Vec<_>>(), [body.len(), 8 * MIB + 1, 6]);
    assert_eq!((&listed[0]["id"], &listed[0]["content_type"]), (&id.into(), &"application/pdf".into()));
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);

    // The same command, once it has ended, sends the file anew.
    sender.send(recipient, b"", &[&file, "--wait"]);
    let paths = recipient.run(&["recv", "--out", &network.path("out")]).ok().stdout();
    let saved: Vec<_> = paths.lines().map(|path| fs::read(path).unwrap()).collect();
    assert!(saved == [&body[..8 * MIB + 1], b"a note", &body]);
    assert!(paths.ends_with("survey.pdf") && fs::read_dir(network.path("out")).unwrap().count() == 3);
    assert_eq!(recipient.get("/v1/inbox")["messages"].as_array().unwrap().len(), 0);
}

#[test]
fn a_file_that_cannot_fit_is_refused_whole_and_goes_once_there_is_room() {
    let network = Network::small();
    let ((sender, recipient), file, body) = (network.pair(), network.path("map.tif"), seeded_bytes(5, 12 * MIB));
    fs::write(&file, &body).unwrap();
    let (send, restart_with) = (["send", "--to", &recipient.name, &file, "--wait"], |megabytes| {
        sender.set("outbox_mb_per_recipient", megabytes);
        sender.start()
    });
    sender.stop();
    let cramped = restart_with("9");
    sender.run(&send).fails_with("it is more than the outbox may hold");
    assert!(sent(sender).is_empty());
    drop(cramped);
    let _roomy = restart_with("13");
    sender.run(&send).ok();
    assert!(recipient.run(&["recv"]).ok().0.stdout == body && sent(sender).len() == 1);
}

#[test]
fn the_same_command_sends_a_file_again_only_once_that_cannot_arrive_and_a_key_sends_it_once() {
    let network = Network::up(2, 0);
    let (sender, recipient) = network.pair();
    let (file, body) = (network.path("map.tif"), seeded_bytes(3, 12 * MIB));
    fs::write(&file, &body).unwrap();
    let send = || sender.run(&["send", "--to", &recipient.name, &file, "--wait", "--timeout", "1"]).code(5).stdout();
    let first = send();
    assert_eq!(send(), first);
    sender.run(&["cancel", &first]).code(5);
    assert_ne!(send(), first);

    let ids = [(); 2].map(|()| sender.send(recipient, &body, &["--key", "map"]));
    assert_eq!(ids[0], ids[1]);
    let mut other = body.clone();
    other[12 * MIB - 1] ^= 1;
    run(&mut sender.command(&["send", "--to", &recipient.name, "--key", "map"]), &other).fails_with("other bytes");

    assert!(sender.run(&["status", &ids[0]]).ok().stdout().contains("0 B of its 12.00 MiB have arrived"));
    sender.run(&["cancel", &ids[0]]).code(5);
    assert_eq!(sent(sender).iter().map(|it| &it["state"]).collect::<Vec<_>>(), ["overdue", "waiting", "overdue"]);
}

#[test]
fn other_bytes_in_a_file_of_the_same_size_and_time_are_sent_as_another_file() {
    let network = Network::up(2, 0);
    let ((sender, recipient), file) = (network.pair(), network.path("map.tif"));
    let ids = [1, 2].map(|seed| {
        fs::write(&file, seeded_bytes(seed, 9 * MIB)).unwrap();
        fs::File::open(&file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        sender.run(&["send", "--to", &recipient.name, &file, "--wait", "--timeout", "1"]).code(5).stdout()
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn a_file_that_is_discarded_is_gone_whole_and_reads_rejected() {
    let network = Network::small();
    let ((sender, recipient), body) = (network.pair(), seeded_bytes(2, 16 * MIB + 9));
    let id = sender.send(recipient, &body, &["--key", "map"]);
    sender.send(recipient, b"a note", &["--wait"]);

    assert!(recipient.run(&["recv", "--discard", &id]).ok().stdout().contains("16.00 MiB"));
    recipient.run(&["recv", "--discard", &id]).fails_with("is not in the inbox");
    assert_eq!(recipient.get("/v1/status")["store"]["inbox_bytes"], 6);
    sender.wait_for_state(&id, "rejected");
    let again = run(&mut sender.command(&["send", "--to", &recipient.name, "--key", "map", "--wait"]), &body).ok();
    assert!(again.stdout() == id && again.stderr().contains("rejected (discarded unread)"), "{}", again.stderr());
    assert_eq!(sender.run(&["status", "--state", "rejected", "--json"]).ok().json()["id"], *id);
    assert_eq!(recipient.run(&["recv"]).ok().stdout(), "a note");
}

#[test]
fn other_bytes_under_a_forgotten_key_are_a_file_of_their_own() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let bodies = [4, 5].map(|seed| seeded_bytes(seed, 8 * MIB + 1));
    sender.send(recipient, &bodies[0], &["--key", "map", "--wait"]);
    sender.stop();
    fs::remove_dir_all(sender.dir.join("data")).unwrap();
    let _sender = sender.start();
    sender.send(recipient, &bodies[1], &["--key", "map", "--wait"]);

    let paths = recipient.run(&["recv", "--out", &network.path("out")]).ok().stdout();
    assert!(paths.lines().map(|path| fs::read(path).unwrap()).eq(bodies));
}
