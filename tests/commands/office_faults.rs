//! What befalls offices in the field, on the production binary: copies, lost disks, nights, full disks and backlogs.

use crate::common::{Network, Office, Process, eventually, seeded_bytes, signal};
use rustix::process::Signal;
use serde_json::Value;
use splitmesh_ports::free_address;
use std::process::Command;
use std::time::Duration;

impl Office {
    /// Returns its words.
    #[track_caller]
    fn wait_for_warning(&self, kind: &str) -> String {
        eventually(&format!("{} warns of {kind}", self.name), || {
            let status = self.get("/v1/status");
            let warning = status["warnings"].as_array()?.iter().find(|warning| warning["kind"] == kind)?;
            warning["message"].as_str().map(str::to_owned)
        })
    }
}

#[test]
fn a_copy_that_starts_beside_the_original_stands_down_and_no_mail_suffers() {
    let network = Network::small();
    let (original, peer) = network.pair();
    let api = free_address();
    let copy = Office { dir: network.path("copy").into(), api: format!("http://{api}"), ..original.clone() };
    let mut outward = vec![original.send(peer, b"before", &["--wait"])];
    signal(original.pid, Signal::STOP);
    assert!(Command::new("cp").arg("-a").args([&original.dir, &copy.dir]).status().unwrap().success());
    signal(original.pid, Signal::CONT);
    copy.set("api", &format!("\"{api}\""));

    let mut twin = copy.start();
    copy.wait_for_warning("standing_down");
    original.wait_for_warning("twin_started");
    let refusal = copy.http("POST", &format!("/v1/messages?to={}", peer.name), &[], b"from the copy");
    assert!(refusal.status >= 400 && refusal.json()["message"].as_str().unwrap().contains("another copy"));

    let mut inward = Vec::new();
    let mut exchange = || {
        for _ in 0..10 {
            inward.push(peer.send(original, b"in", &["--wait"]));
            outward.push(original.send(peer, b"out", &["--wait"]));
        }
    };
    exchange();
    assert_eq!(copy.inbox(), [] as [Value; 0]);
    twin.stop(Signal::TERM);
    exchange();
    assert_eq!((original.inbox_ids(), peer.inbox_ids()), (inward, outward));
}

#[test]
fn mail_from_a_replaced_disk_arrives_though_its_sender_restarts_first_and_both_offices_tell_of_the_loss() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let last_to_arrive = sender.send(recipient, b"from the old disk", &["--wait"]);
    recipient.stop();
    sender.send(recipient, b"lost with it", &[]);
    sender.kill();
    std::fs::remove_dir_all(sender.dir.join("data")).unwrap();

    let mut running = sender.start();
    let new = sender.send(recipient, b"from the new disk", &[]);
    sender.wait_for_warning("store_replaced");
    running.stop(Signal::KILL);
    let _running = (sender.start(), recipient.start());

    sender.assert_delivered(&new);
    assert!(sender.wait_for_warning("outbox_lost").contains(&last_to_arrive));
    assert!(recipient.wait_for_warning("sender_replaced").contains(&last_to_arrive));
    assert_eq!(recipient.inbox_ids(), [last_to_arrive, new]);
}

#[test]
fn a_replaced_disk_accepts_mail_only_once_the_relays_know_of_it() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    sender.send(recipient, b"from the old disk", &["--wait"]);
    sender.kill();
    recipient.stop();
    let start_with_relays_paused = || {
        std::fs::remove_dir_all(sender.dir.join("data")).unwrap();
        network.relays.iter().for_each(|relay| signal(relay.pid, Signal::STOP));
        sender.start()
    };
    let resume_relays = || network.relays.iter().for_each(|relay| signal(relay.pid, Signal::CONT));
    let mut offline = start_with_relays_paused();
    assert!(sender.run(&["send", "--to", &recipient.name]).code(3).stderr().contains("new or restored"));
    offline.stop(Signal::KILL);

    let mut running = start_with_relays_paused();
    let new = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(1));
            resume_relays();
        });
        let new = sender.send(recipient, b"accepted just before a crash", &[]);
        running.stop(Signal::KILL);
        new
    });
    let _running = (sender.start(), recipient.start());
    sender.assert_delivered(&new);
}

#[test]
fn mail_that_waits_out_clean_stops_is_not_marked_and_what_was_in_the_inbox_is() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    sender.send(recipient, b"in the evening", &["--wait"]);
    recipient.stop();
    let mut last = String::new();
    (0..5).for_each(|_| last = sender.send(recipient, b"at night", &[]));
    sender.stop();
    let _running = (sender.start(), recipient.start());
    sender.assert_delivered(&last);
    let marks: Vec<_> = recipient.inbox().iter().map(|entry| entry["redelivered"] == true).collect();
    assert_eq!(marks, [true, false, false, false, false, false]);
}

#[test]
fn a_deadline_passes_while_the_sender_is_switched_off() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.stop();
    let late = sender.send(recipient, b"stale by morning", &["--deadline", "8s"]);
    let patient = sender.send(recipient, b"keeps", &[]);
    sender.stop();
    let _recipient = recipient.start();
    std::thread::sleep(Duration::from_secs(10));
    let _sender = sender.start();
    sender.assert_delivered(&patient);
    assert_eq!(recipient.inbox_ids(), [patient]);
    let failure = sender.wait_for_state(&late, "failed");
    assert_eq!((&failure["reason"], &failure["maybe_delivered"]), (&"deadline".into(), &Value::Null));
}

#[test]
fn one_sender_cannot_fill_the_disk_of_an_office_that_does_not_collect() {
    let network = Network::up(3, 72);
    let [full, greedy, modest] = &network.offices[..] else { unreachable!() };
    full.stop();
    let _running = full.start_on_a_small_disk(64, 0);
    let files: Vec<_> = (0..80).map(|seed| greedy.send(full, &seeded_bytes(seed, 1 << 20), &[])).collect();
    assert!(full.wait_for_warning("inbox_full").contains(&greedy.name));
    let last = files.last().unwrap();
    let has_the_true_reason =
        || (greedy.get(&format!("/v1/messages/{last}"))["reason"] == "recipient_full").then_some(());
    eventually("the sender knows why its mail waits", has_the_true_reason);

    modest.assert_delivered(&modest.send(full, &seeded_bytes(1, 1 << 20), &[]));
    full.assert_delivered(&full.send(modest, &seeded_bytes(2, 1 << 20), &[]));

    let mut collected = Vec::new();
    eventually("collecting has let all the rest in", || {
        for id in full.inbox_ids() {
            assert_eq!(full.http("DELETE", &format!("/v1/inbox/{id}"), &[], b"").status, 204);
            collected.extend(files.contains(&id).then_some(id));
        }
        collected.contains(last).then_some(())
    });
    assert_eq!(collected, files);
}

fn heap_mb(process: &Process) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.0.id())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next()).unwrap();
    kib.parse::<f64>().unwrap() / 1024.0
}

#[test]
fn a_million_queued_messages_stay_within_the_memory_budget_also_after_a_restart() {
    const BUDGET_MB: f64 = 40.0;
    const BATCH: usize = 1000;
    // With fewer relays, 20 GB of disk would have to be free for their keys. With these, 5 GB.
    let network = Network::up(2, 120);
    let (sender, recipient) = network.pair();
    recipient.stop();
    sender.stop();
    sender.set("outbox_messages_per_recipient", "1000000");
    let mut running = sender.start();
    sender.wait_for_can_send(true);
    let idle_mb = heap_mb(&running);

    let part = format!("--b\r\nContent-Disposition: form-data; name=\"{}\"\r\n\r\n\r\n", recipient.name);
    let batch = part.repeat(BATCH) + "--b--\r\n";
    let form = [("Content-Type", "multipart/form-data; boundary=b")];
    for _ in 0..1_000_000 / BATCH {
        assert_eq!(sender.http("POST", "/v1/batch", &form, batch.as_bytes()).status, 202, "are 5 GB of disk free?");
    }
    let queued_mb = heap_mb(&running) - idle_mb;
    running.stop(Signal::KILL);
    let (running, _recipient) = (sender.start(), recipient.start());
    assert_eq!(sender.get("/v1/status")["store"]["outbox_messages"], 1_000_000);
    eventually("mail flows", || (recipient.inbox().len() == 1000).then_some(()));
    let sending_mb = heap_mb(&running) - idle_mb;
    println!("beyond an idle office's {idle_mb:.0} MB: {queued_mb:.0} when queued, {sending_mb:.0} when sending");
    assert!(queued_mb.max(sending_mb) < BUDGET_MB);
}
