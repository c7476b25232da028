//! Single faults that once lost mail or gave a wrong answer.

use crate::disk::{Call, Disk, Kind, Verdict};
use crate::harness::{Network, Office, SAFE_FLEET, eventually, ids, noise, text};
use crate::on_faulty_disk;
use splitmesh_protocol::store::{Command, Stamp};
use splitmesh_store::Store;
use std::os::unix::fs::FileExt;
use std::time::UNIX_EPOCH;

const BODIES: &str = "bodies";
const LOG: &str = "redo";
const WAL: &str = "store.db-wal";

/// The sync of the log fails for the first commit that has a body, and from then on neither log takes anything.
fn fail_the_log_after_a_body(disk: &Disk, verdict: Verdict) {
    let (mut has_body, mut has_failed) = (false, false);
    disk.follow(move |call| {
        has_body |= call.is(Kind::Write, BODIES);
        if has_failed && [LOG, WAL].contains(&&*call.file) && call.kind != Kind::Read {
            return Verdict::Fail;
        }
        has_failed |= has_body && call.is(Kind::Sync, LOG);
        if has_failed && call.is(Kind::Sync, LOG) { verdict } else { Verdict::Succeed }
    });
}

fn fail_once(disk: &Disk, is_target: impl Fn(&Call) -> bool + Send + 'static) {
    let mut verdict = Verdict::Fail;
    disk.follow(
        move |call| if is_target(call) { std::mem::replace(&mut verdict, Verdict::Succeed) } else { Verdict::Succeed },
    );
}

/// The recipient is restarted after the sync of a delivery has failed. Its power is then cut, with no sender to help.
fn a_delivery_outlives(verdict: Verdict) {
    let network = Network::start(SAFE_FLEET);
    let (sender, (mut recipient, disk)) = (network.office(0), on_faulty_disk(&network, 1));
    fail_the_log_after_a_body(&disk, verdict);
    let id = sender.send("office-1", &noise(1, 50_000));
    let is_whole = |recipient: &Office| recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == noise(1, 50_000);
    eventually("the sync has failed", || disk.failures() > 0);
    recipient.stop();
    disk.mend();
    recipient.start().unwrap();
    sender.await_state(&id, "delivered");
    drop(sender);
    assert!(is_whole(&recipient));

    recipient.stop();
    disk.lose_power();
    recipient.start().unwrap();
    assert!(is_whole(&recipient));
}

#[test]
fn a_delivery_whose_sync_failed_keeps_its_body_across_a_crash() {
    a_delivery_outlives(Verdict::FailWithEffect);
}

#[test]
fn a_commit_that_a_start_finds_only_in_the_kernels_cache_is_made_durable() {
    a_delivery_outlives(Verdict::Fail);
}

#[test]
fn a_send_that_may_have_taken_effect_is_not_called_refused() {
    let network = Network::start(SAFE_FLEET);
    let ((mut sender, disk), recipient) = (on_faulty_disk(&network, 0), network.office(1));
    let (path, key) = ("/v1/messages?to=office-1", &[("Idempotency-Key", "once")]);
    fail_the_log_after_a_body(&disk, Verdict::FailWithEffect);
    for _ in 0..2 {
        sender.post(path, key, &noise(1, 50_000)).error(503, "outcome_unknown");
    }
    sender.stop();
    disk.mend();
    sender.start().unwrap();

    let kept = ids(&sender.list("/v1/messages"));
    let id = text(&sender.post(path, key, &noise(1, 50_000)).json(202)["id"]);
    assert_eq!(kept, [id.as_str()]);
    assert_eq!(ids(&recipient.await_inbox(1)), kept);
    assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == noise(1, 50_000));
}

/// Leaves the first message's row in `store.db` alone. The next start would stamp it, and so write it to the WAL again.
fn stamp_and_copy_the_log(store: &mut Store) {
    let stamp = Stamp { up_to: 1, as_of: store.now(), network_time: UNIX_EPOCH.elapsed().unwrap() };
    let mut commit = store.begin().unwrap();
    commit.apply(&Command::Expire { revoked: Vec::new(), stamp: Some(stamp) }).unwrap();
    commit.finish().unwrap();
    store.checkpoint().unwrap();
    // The next commit starts the WAL afresh.
    let mut commit = store.begin().unwrap();
    commit.edit_documents(&[("any".into(), Some(Vec::new()))]).unwrap();
    commit.finish().unwrap();
}

#[test]
fn a_failed_read_of_a_queued_message_is_tried_again() {
    for file in [BODIES, "store.db"] {
        let network = Network::start(SAFE_FLEET);
        let (mut sender, disk) = on_faulty_disk(&network, 0);
        let id = sender.send("office-1", &noise(1, 50_000));
        sender.with_store(&network, |store| {
            stamp_and_copy_the_log(store);
            fail_once(&disk, move |call| call.is(Kind::Read, file) && std::thread::current().name() == Some("loads"));
        });
        let recipient = network.office(1);

        let outcome = sender.get(&format!("/v1/messages/{id}?wait_s=60")).json(200);
        assert_eq!((text(&outcome["state"]), disk.failures()), ("delivered".into(), 1), "{file}");
        assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == noise(1, 50_000));
    }
}

#[test]
fn a_damaged_body_in_the_inbox_is_fetched_again() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let sent: Vec<_> = (0..3).map(|n| sender.send("office-1", &noise(n, 10_000))).collect();
    sender.await_state(&sent[2], "delivered");
    spoil_the_first_body(&recipient);

    for (n, id) in (0..).zip(&sent) {
        let path = format!("/v1/inbox/{id}");
        eventually("it can be read", || recipient.get(&path).status == 200);
        assert!(recipient.get(&path).bytes(200) == noise(n, 10_000));
    }
    assert_eq!(ids(&recipient.list("/v1/inbox")), sent, "it keeps its place");
    recipient.delete(&format!("/v1/inbox/{}", sent[0])).bytes(204);
    sender.await_state(&sent[0], "collected");
}

#[test]
fn a_damaged_message_that_is_removed_unread_is_not_called_collected() {
    let network = Network::start(SAFE_FLEET);
    let (mut sender, recipient) = (network.office(0), network.office(1));
    let id = sender.send("office-1", &noise(0, 10_000));
    sender.await_state(&id, "delivered");
    sender.stop();
    spoil_the_first_body(&recipient);
    assert_ne!(recipient.get(&format!("/v1/inbox/{id}")).status, 200);
    recipient.delete(&format!("/v1/inbox/{id}")).bytes(204);

    sender.start().unwrap();
    eventually("the sender hears", || sender.message(&id)["reason"] == "lost_by_recipient");
}

fn spoil_the_first_body(office: &Office) {
    let bodies = std::fs::File::options().read(true).write(true).open(office.data().join(BODIES)).unwrap();
    let mut byte = [0];
    // The parity would mend one.
    for at in [100, 4096 + 100] {
        bodies.read_exact_at(&mut byte, at).unwrap();
        bodies.write_all_at(&[byte[0] ^ 1], at).unwrap();
    }
}

#[test]
fn a_disk_that_fails_is_not_called_full() {
    let network = Network::start(SAFE_FLEET);
    let ((sender, disk), _recipient) = (on_faulty_disk(&network, 0), network.office(1));
    let mut syncs = 0;
    // The body is stored, and its key is not.
    disk.follow(move |call| {
        syncs += usize::from(call.is(Kind::Sync, BODIES));
        if call.is(Kind::Sync, BODIES) && syncs > 1 { Verdict::Fail } else { Verdict::Succeed }
    });
    let id = sender.send("office-1", b"first");
    let store = || sender.get("/v1/status").json(200)["store"].clone();
    eventually("the office reports it", || store()["write_error"].is_string());
    sender.post("/v1/messages?to=office-1", &[], b"second").error(503, "disk_error");
    assert!(store()["disk_full"] == false && store()["disk_refusal"].is_null());

    disk.mend();
    sender.await_state(&id, "delivered");
    assert_eq!(ids(&sender.list("/v1/messages")), [id]);
}

#[test]
fn revoking_a_token_waits_for_its_write_that_is_being_committed() {
    let (office, disk) = on_faulty_disk(&Network::start(0), 0);
    let client = office.scoped("leaver", &[splitmesh_api::Right::Send], &[]);
    let ((arrive, arrived), (go_on, may_go_on)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    disk.follow(move |call| {
        if call.is(Kind::Sync, "bodies") && arrive.send(()).is_ok() {
            let _ = may_go_on.recv();
        }
        Verdict::Succeed
    });
    std::thread::scope(|scope| {
        scope.spawn(|| client.unchecked_call("POST", "/v1/messages?to=office-1", &[], &noise(1, 10_000)));
        arrived.recv().unwrap();
        let revoking = scope.spawn(|| office.revoke("leaver"));
        std::thread::sleep(std::time::Duration::from_millis(200));
        let has_returned = revoking.is_finished();
        drop(go_on);
        assert!(!has_returned);
        revoking.join().unwrap();
        assert_eq!(office.list("/v1/messages").len(), 1);
    });
}
