//! The outbox's limits: what they count, who gives way, and what the office says when it refuses.

use crate::harness::{Client, Network, Office, SAFE_FLEET, eventually, noise, text};
use serde_json::Value;
use splitmesh_api::{Right, Scope};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::store::MAX_CHANNELS;

const MIB: usize = 1 << 20;

fn outbox(outbox_mb: u64, outbox_messages: u64) -> OfficeSettings {
    let outbox_messages_per_recipient = Some(outbox_messages);
    OfficeSettings { outbox_mb, outbox_messages, outbox_messages_per_recipient, ..Default::default() }
}

fn with_outbox(network: &Network, outbox_mb: u64, outbox_messages: u64) -> Office {
    network.office_with(0, outbox(outbox_mb, outbox_messages))
}

fn giving_way(network: &Network, settings: OfficeSettings) -> Office {
    network.office_with(0, OfficeSettings { spares_give_way: true, ..settings })
}

fn deliver(office: &Office, client: &Client, len: usize) -> String {
    let id = text(&client.post("/v1/messages?to=office-1&filename=f", &[], &noise(1, len)).json(202)["id"]);
    office.await_state(&id, "delivered");
    id
}

/// Its labels are erased with its body.
fn is_kept(office: &Office, id: &str) -> bool {
    office.message(id)["filename"] == "f"
}

/// How many messages of that length the office takes for one that is away.
fn fill(client: &Client, len: usize) -> usize {
    let statuses = std::iter::repeat_with(|| client.post("/v1/messages?to=office-2", &[], &noise(1, len)).status);
    let (accepted, refusal) = statuses.enumerate().find(|(_, status)| *status != 202).unwrap();
    assert_eq!(refusal, 507);
    accepted
}

fn status(office: &Office) -> Value {
    office.get("/v1/status").json(200)
}

#[test]
fn a_bulletins_body_counts_once() {
    let office = with_outbox(&Network::start(0), 3, 100);
    office.post("/v1/bulletins", &[], &noise(1, 2 * MIB)).json(202);
    assert_eq!(status(&office)["store"]["outbox_bytes"], 2 * MIB);
}

#[test]
fn a_file_is_taken_only_if_all_of_it_fits_and_a_refused_one_leaves_nothing() {
    // So 16 MiB for one recipient.
    let office = with_outbox(&Network::start(0), 64, 100);
    let send = |mib, headers| office.post("/v1/messages?to=office-1", headers, &noise(1, mib * MIB)).status;
    let (keyed, chunked) = (&[("Idempotency-Key", "k")], &[("Transfer-Encoding", "chunked")]);
    assert_eq!([send(20, &[]), send(20, chunked)], [507; 2]);
    crate::harness::eventually("it is erased", || status(&office)["store"]["outbox_bytes"] == 0);
    assert_eq!([send(12, keyed), send(12, &[]), send(12, keyed)], [202, 507, 202]);
}

#[test]
fn a_recipient_that_does_not_collect_keeps_its_spares_and_fills_only_its_own_part() {
    let network = Network::start(SAFE_FLEET);
    let settings = OfficeSettings { outbox_messages_per_recipient: Some(3), ..Default::default() };
    let (office, recipient) = (network.office_with(0, settings), network.office(1));
    let sent: Vec<_> = (0..3).map(|_| deliver(&office, &office, 10)).collect();
    office.post("/v1/messages?to=office-1", &[], b"").error(507, "outbox_full");
    office.send("office-2", b"for another");
    assert!(sent.iter().all(|id| is_kept(&office, id)));

    assert_eq!(recipient.delete(&format!("/v1/inbox/{}", sent[0])).status, 204);
    office.await_state(&sent[0], "collected");
    deliver(&office, &office, 10);
}

#[test]
fn spares_give_way_the_filling_tokens_own_and_oldest_first_and_a_later_loss_is_reported() {
    let network = Network::start(SAFE_FLEET);
    let (office, mut recipient) = (giving_way(&network, outbox(4, 100)), network.office(1));
    let others = deliver(&office, &office.scoped("hr", &[Right::Send], &[]), 1000);
    let own: Vec<_> = (0..12).map(|_| deliver(&office, &office, MIB / 4)).collect();
    assert!(is_kept(&office, &others) && !is_kept(&office, &own[0]) && is_kept(&office, &own[11]));
    let status = status(&office);
    assert!(status["can_send"] == true && status["warnings"].to_string().contains("spares_released"), "{status}");

    recipient.stop();
    std::fs::remove_dir_all(recipient.data()).unwrap();
    recipient.start().unwrap();
    let last = deliver(&office, &office, 0);
    assert_eq!(office.message(&own[0])["reason"], "lost_by_recipient");
    let inbox = crate::harness::ids(&recipient.list("/v1/inbox"));
    assert!(inbox[0] == others && inbox.ends_with(&[own[11].clone(), last]), "{inbox:?}");
}

#[test]
fn mail_that_nobody_collects_does_not_use_up_the_count_of_messages_and_its_loss_is_still_reported() {
    let network = Network::start(SAFE_FLEET);
    let (office, mut recipient) = (giving_way(&network, outbox(100, 3)), network.office(1));
    let sent: Vec<_> = (0..8).map(|_| deliver(&office, &office, 10)).collect();
    assert_eq!(crate::harness::ids(&recipient.list("/v1/inbox")), sent);
    assert_eq!(sent.iter().filter(|id| is_kept(&office, id)).count(), 3);
    assert_eq!(status(&office)["can_send"], true);

    recipient.stop();
    std::fs::remove_dir_all(recipient.data()).unwrap();
    recipient.start().unwrap();
    deliver(&office, &office, 0);
    assert_eq!(office.message(&sent[0])["reason"], "lost_by_recipient");
}

#[test]
fn one_token_cannot_fill_the_outbox_and_every_refusal_shows() {
    let network = Network::start(SAFE_FLEET);
    let office = with_outbox(&network, 6, 100);
    eventually("it can send", || status(&office)["can_send"] == true);
    let small = Scope { can: [Right::Send].into(), outbox_mb: Some(1), ..Scope::default() };
    let small = office.scoped_to("small", small);
    let usual = office.scoped("usual", &[Right::Send], &[]);
    assert_eq!((fill(&small, MIB), fill(&usual, MIB)), (1, 3));
    assert_eq!(usual.get("/v1/token").json(200)["can_send"], false);
    let for_others = status(&office);
    assert!(for_others["can_send"] == true && text(&for_others["store"]["outbox_refusal"]).contains("token's part"));

    assert_eq!(fill(&office, MIB), 2);
    let full = status(&office);
    assert!(full["can_send"] == false && text(&full["why_not"]).contains("outbox is full"), "{full}");
    assert!(String::from_utf8(office.get("/metrics").bytes(200)).unwrap().contains("splitmesh_outbox_full 1"));
    office.delete(&format!("/v1/messages/{}", text(&office.list("/v1/messages")[0]["id"]))).json(200);
    office.send("office-2", b"room again");
    assert_eq!(status(&office)["can_send"], true);
}

#[test]
fn one_token_cannot_fill_a_recipients_part_of_the_outbox() {
    let settings = OfficeSettings { outbox_messages_per_recipient: Some(16), ..Default::default() };
    let office = Network::start(0).office_with(0, settings);
    let [greedy, modest] = ["greedy", "modest"].map(|name| office.scoped(name, &[Right::Send], &[]));
    assert_eq!((fill(&greedy, 0), fill(&modest, 0)), (14, 2));
}

#[test]
fn one_tokens_channels_shut_out_neither_another_token_nor_the_default_channel() {
    let office = Network::start(0).office(0);
    let [greedy, modest] = ["greedy", "modest"].map(|name| office.scoped(name, &[Right::Send], &[]));
    let batch_on = |channels: std::ops::Range<usize>| {
        let heads = Vec::from_iter(channels.map(|channel| format!("To: office-1\r\nChannel: c{channel}\r\n")));
        crate::harness::multipart(heads.iter().map(|head| (&**head, Vec::new())))
    };
    let most = MAX_CHANNELS - MAX_CHANNELS / 8;
    greedy.batch("", &batch_on(0..most)).json(202);
    greedy.batch("", &batch_on(most..most + 1)).error(507, "outbox_full");
    modest.batch("", &batch_on(most..MAX_CHANNELS)).json(202);
    modest.batch("", &batch_on(MAX_CHANNELS..MAX_CHANNELS + 1)).error(507, "outbox_full");
    greedy.batch("", &batch_on(0..1)).json(202);
    greedy.post("/v1/messages?to=office-1", &[], b"").json(202);
}

#[test]
fn a_channel_of_spares_gives_way_to_a_new_one_and_a_channel_of_undelivered_mail_does_not() {
    let network = Network::start(SAFE_FLEET);
    let (office, _recipient) = (giving_way(&network, Default::default()), network.office(1));
    let send = |to: &str, channel| office.post(&format!("/v1/messages?to={to}&channel=c{channel}"), &[], b"");
    let fill = |to: &str| {
        let parts = (0..MAX_CHANNELS)
            .chain(1..MAX_CHANNELS)
            .map(|channel| format!("To: {to}\r\nChannel: c{channel}\r\n"))
            .collect::<Vec<_>>();
        let batch = crate::harness::multipart(parts.iter().map(|head| (&**head, Vec::new())));
        crate::harness::ids(office.batch("", &batch).json(202)["messages"].as_array().unwrap())
    };
    fill("office-2");
    send("office-2", MAX_CHANNELS).error(507, "outbox_full");

    let spares = fill("office-1");
    spares.iter().for_each(|id| drop(office.await_state(id, "delivered")));
    send("office-1", MAX_CHANNELS).json(202);
    let forgotten = office.message(&spares[0]);
    assert!(forgotten["state"] == "delivered" && forgotten["reason"] == "unconfirmed", "{forgotten}");
    assert_eq!(status(&office)["store"]["outbox_messages"], 2 * spares.len(), "the smallest channel has gone");
    eventually("it warns", || status(&office)["warnings"].to_string().contains("spares_forgotten"));
}
