//! A large message that is half received when its recipient is killed.

mod common;

use common::{Network, Office, eventually, seeded_bytes};
use rustix::process::Signal;
use std::fs;

const BODY: u64 = 2_000_000;

/// The bytes of shares that the office keeps on disk.
fn logged_bytes(office: &Office) -> u64 {
    let files = fs::read_dir(office.dir.join("data")).unwrap().map(Result::unwrap);
    let logs = files.filter(|file| file.file_name().to_string_lossy().starts_with("arriving-"));
    logs.filter_map(|log| log.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn share_bytes_sent(office: &Office) -> u64 {
    let status = office.get("/v1/status");
    ["first_wave", "repair"].map(|purpose| status["sent_bytes_total"][purpose].as_u64().unwrap()).iter().sum()
}

#[test]
fn a_half_received_message_goes_on_after_its_recipient_is_killed_and_its_shares_are_then_erased() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.set("downlink_kbit_s", "4000");
    recipient.kill();
    let mut slow = recipient.start();
    recipient.wait_for_can_send(true);
    let body = seeded_bytes(1, BODY as usize);
    let id = sender.send(recipient, &body, &[]);
    eventually("as much as the body is on disk", || (logged_bytes(recipient) > BODY).then_some(()));
    slow.stop(Signal::KILL);

    let (logged, sent_before) = (logged_bytes(recipient), share_bytes_sent(sender));
    recipient.set("downlink_kbit_s", "100000");
    let _fast = recipient.start();
    sender.assert_delivered(&id);
    let sent_after = share_bytes_sent(sender) - sent_before;
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);
    eventually("its shares are erased", || (logged_bytes(recipient) == 0).then_some(()));

    // Every share of the first wave may be needed again, less those that were logged.
    let audit = sender.get("/v1/audit");
    panic!("{logged} {sent_before} {sent_after} {}", &audit.to_string()[..600]);
}
