//! The kernel refuses the office's writes, as on a full disk. The limit is the process's, so this test has its own.

mod harness;

use harness::{Network, SAFE_FLEET, eventually, ids, noise};
use rlimit::Resource;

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
}
