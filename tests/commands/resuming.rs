//! A large message that is half received when its recipient is killed.

use crate::common::{Network, Office, eventually, seeded_bytes};
use rustix::process::Signal;
use std::fs;

/// The bytes of shares that the office keeps on disk.
fn logged_bytes(office: &Office) -> u64 {
    let files = fs::read_dir(office.dir.join("data")).unwrap().map(Result::unwrap);
    let logs = files.filter(|file| file.file_name().to_string_lossy().starts_with("arriving-"));
    logs.filter_map(|log| log.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn share_bytes_sent(office: &Office) -> u64 {
    let metrics = String::from_utf8(office.http("GET", "/metrics", &[], b"").body).unwrap();
    let is_of_shares = |line: &&str| line.contains("{purpose=\"first_wave\"}") || line.contains("{purpose=\"repair\"}");
    metrics.lines().filter(is_of_shares).map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// The bytes of shares without which the office's first message does not decode, once it is keyed.
fn bytes_needed(office: &Office) -> Option<u64> {
    let shape = &office.get("/v1/audit")["ledgers"][0]["shape"];
    Some((shape["z"].as_u64()? + shape["k"].as_u64()?) * shape["share_len"].as_u64()?)
}

#[test]
fn a_half_received_message_goes_on_after_its_recipient_is_killed_and_its_shares_are_then_erased() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.set("downlink_kbit_s", "4000");
    recipient.kill();
    let mut slow = recipient.start();
    recipient.wait_for_can_send(true);
    let body = seeded_bytes(1, 2_000_000);
    let id = sender.send(recipient, &body, &[]);
    let needed = eventually("it is keyed", || bytes_needed(sender));
    eventually("most of it is on disk", || (logged_bytes(recipient) > needed / 5 * 3).then_some(()));
    slow.stop(Signal::KILL);

    let sent_before = share_bytes_sent(sender);
    recipient.set("downlink_kbit_s", "100000");
    let _fast = recipient.start();
    sender.assert_delivered(&id);
    let sent_after = share_bytes_sent(sender) - sent_before;
    assert!(sent_before > needed / 2 && sent_after < needed, "{sent_before} and {sent_after} of {needed} bytes");
    assert!(recipient.run(&["recv"]).ok().0.stdout == body);
    eventually("its shares are erased", || (logged_bytes(recipient) == 0).then_some(()));
}
