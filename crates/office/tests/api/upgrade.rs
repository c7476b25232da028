//! Two offices of version 0.2.0 are upgraded with mail queued, half sent and uncollected, and carry on.

use crate::harness::{Network, SAFE_FLEET, ids, text};
use crate::released;
use serde_json::Value;

#[test]
fn mail_that_was_under_way_arrives_once_in_order_and_under_its_ledger() {
    let network = Network::start(SAFE_FLEET);
    let (mut sender, mut recipient) = (network.office(0), network.office(1));
    for (office, fixture) in [(&mut sender, "format-2/sender"), (&mut recipient, "format-2/recipient")] {
        office.stop();
        released::install(fixture, &office.data(), network.founded.roster.network());
    }
    sender.start().unwrap();
    let newest = sender.send("office-1", b"secret body 146");
    recipient.start().unwrap();

    let before = |name| serde_json::from_slice::<Value>(&released::file("format-2/sender", name)).unwrap();
    let mut sent = ids(before("messages.json")["messages"].as_array().unwrap());
    sent.push(newest);
    let (cancelled, arriving) = (142, [135, 140, 141, 143, 144, 145, 146]);
    sender.await_state(&sent[146], "delivered");
    assert_eq!(ids(&recipient.list("/v1/inbox")), arriving.map(|n| sent[n].clone()));
    assert_eq!(recipient.list("/v1/inbox")[2]["filename"], "name-141.txt");
    assert_eq!(sender.await_state(&sent[cancelled], "failed")["reason"], "cancelled");
    for n in arriving {
        let path = format!("/v1/inbox/{}", sent[n]);
        assert_eq!(recipient.get(&path).bytes(200), format!("secret body {n}").as_bytes());
        recipient.delete(&path).bytes(204);
        sender.await_state(&sent[n], "collected");
    }
    let (old, new) = (before("audit.json"), sender.get("/v1/audit").json(200));
    for (old, new) in old["ledgers"].as_array().unwrap().iter().zip(new["ledgers"].as_array().unwrap()) {
        assert_eq!(
            ["id", "sharing", "shape", "ledger"].map(|field| &old[field]),
            ["id", "sharing", "shape", "ledger"].map(|field| &new[field])
        );
    }
    assert_eq!(text(&old["ledgers"][143]["id"]), sent[143]);
}
