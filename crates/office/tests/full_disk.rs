//! The kernel refuses the office's writes, as on a full disk. The limit is the process's, so these tests take turns in one of their own.

mod harness;

use harness::{Network, SAFE_FLEET, eventually, ids, noise};
use parking_lot::Mutex;
use rlimit::Resource;

static TURN: Mutex<()> = Mutex::new(());

/// While it lives, no file can be written past `bytes`.
struct DiskLimit((u64, u64));

impl DiskLimit {
    fn at(bytes: u64) -> Self {
        let (soft, hard) = Resource::FSIZE.get().unwrap();
        Resource::FSIZE.set(bytes, hard).unwrap();
        Self((soft, hard))
    }
}

impl Drop for DiskLimit {
    fn drop(&mut self) {
        Resource::FSIZE.set(self.0.0, self.0.1).unwrap();
    }
}

#[test]
fn a_full_disk_refuses_clearly_keeps_the_backlog_and_resumes_unaided() {
    let _turn = TURN.lock();
    let network = Network::start(SAFE_FLEET);
    let (mut sender, mut recipient) = (network.office(0), network.office(1));
    recipient.stop();
    let body = |n| noise(n, 100_000);
    let key = &[("Idempotency-Key", "first")];
    let first = harness::text(&sender.post("/v1/messages?to=office-1", key, &body(0)).json(202)["id"]);

    let filling = DiskLimit::at(2 << 20);
    let mut accepted = vec![first.clone()];
    loop {
        let answer = sender.post("/v1/messages?to=office-1", &[], &body(accepted.len() as u64));
        if answer.status != 202 {
            break assert!(answer.error(507, "disk_full").contains("free some space"));
        }
        accepted.push(harness::text(&answer.json(202)["id"]));
        assert!(accepted.len() < 30, "more was accepted than the disk can hold");
    }

    assert!(sender.get("/v1/status").json(200)["store"]["disk_refusal"].is_string());

    // Now not even an overwrite succeeds.
    let full = DiskLimit::at(0);
    sender.restart();
    recipient.start().unwrap();
    sender.post("/v1/messages?to=office-1", &[], b"").error(507, "disk_full");
    assert_eq!(sender.post("/v1/messages?to=office-1", key, &body(0)).json(202)["id"], first);
    assert_eq!(ids(&sender.list("/v1/messages")), accepted);
    let status = |office: &harness::Office| office.get("/v1/status").json(200);
    eventually("an office reports it", || {
        [&sender, &recipient].iter().any(|office| status(office)["store"]["disk_full"] == true)
    });
    assert!(recipient.list("/v1/inbox").is_empty());

    drop((full, filling));
    assert_eq!(ids(&recipient.await_inbox(accepted.len())), accepted);
    for (n, id) in (0..).zip(&accepted) {
        assert!(recipient.get(&format!("/v1/inbox/{id}")).bytes(200) == body(n));
    }
    eventually("it can send", || status(&sender)["can_send"] == true);
    sender.send("office-1", b"room again");
    assert!(status(&sender)["store"]["disk_refusal"].is_null());
}

#[test]
fn an_outbox_with_no_room_for_its_keys_drains_as_the_recipient_collects() {
    let _turn = TURN.lock();
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let first = sender.send("office-1", &noise(0, 1 << 20));
    sender.await_state(&first, "delivered");

    // Room for a second body, and none for its key.
    let _limit = DiskLimit::at(sender.data().join("bodies").metadata().unwrap().len() + 110_000);
    let second = sender.send("office-1", &noise(1, 100_000));
    eventually("the key is stuck", || !sender.get("/v1/status").json(200)["store"]["write_error"].is_null());
    recipient.delete(&format!("/v1/inbox/{first}")).bytes(204);
    sender.await_state(&second, "delivered");
}

#[test]
fn a_cancel_on_a_full_disk_is_answered_with_what_happened() {
    let _turn = TURN.lock();
    let network = Network::start(SAFE_FLEET);
    let sender = network.office(0);
    let id = sender.send("office-1", b"still wanted");

    let full = DiskLimit::at(0);
    sender.delete(&format!("/v1/messages/{id}")).error(507, "disk_full");
    drop(full);
    let recipient = network.office(1);
    sender.await_state(&id, "delivered");
    assert_eq!(ids(&recipient.list("/v1/inbox")), [id]);
}
