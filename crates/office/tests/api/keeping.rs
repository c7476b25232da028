//! Damaged, restored and lost disks, as a client sees them.

use crate::harness::{Network, Office, SAFE_FLEET, eventually, ids, noise};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::Tcp;
use splitmesh_office as office;
use std::fs;

/// Short messages take a block each and one of parity, in the order that they were stored. It strikes both.
fn flip_a_bit(office: &Office, place: usize) {
    let path = office.data().join("bodies");
    let mut bytes = fs::read(&path).unwrap();
    (2 * place..2 * place + 2).for_each(|block| bytes[block * 4096 + 1000] ^= 1);
    fs::write(path, bytes).unwrap();
}
use serde_json::json;
use splitmesh_roster::file::encode_updates;
use splitmesh_roster::founding::{Founded, OfficeSpec};
use splitmesh_roster::{OfficeEntry, OfficeId};

#[test]
fn a_bit_flipped_in_the_50th_of_100_fails_it_by_name_and_the_rest_arrive() {
    let network = Network::start(SAFE_FLEET);
    let mut sender = network.office(0);
    let mut sent: Vec<_> = (0..100).map(|n| sender.send("office-1", &noise(n, 2000))).collect();
    sender.stop();
    flip_a_bit(&sender, 49);
    sender.start().unwrap();
    let recipient = network.office(1);

    assert_eq!(sender.await_state(&sent.remove(49), "failed")["reason"], "corrupt");
    assert_eq!(ids(&recipient.await_inbox(99)), sent);

    sender.stop();
    flip_a_bit(&recipient, 0);
    assert!(recipient.get(&format!("/v1/inbox/{}", sent[0])).error(500, "corrupt").contains(&sent[0]));
    assert_eq!(recipient.get(&format!("/v1/inbox/{}", sent[49])).bytes(200), noise(50, 2000));
    assert_eq!(recipient.list("/v1/inbox?limit=1")[0]["damaged"], true);
    sender.start().unwrap();
    eventually("it has healed", || recipient.list("/v1/inbox?limit=1")[0]["damaged"] == false);
    assert_eq!(recipient.get(&format!("/v1/inbox/{}", sent[0])).bytes(200), noise(0, 2000));
}

#[test]
fn an_office_does_not_start_twice_or_on_a_cut_store() {
    let mut office = Network::start(0).office(0);
    let before = fs::read(office.data().join("store.db")).unwrap();
    office.send("office-1", b"queued");
    assert!(office::run_with(office.dir.path(), Tcp::new(None).unwrap()).is_err());
    office.stop();
    fs::write(office.data().join("store.db"), before).unwrap();
    ["store.db-wal", "redo"].iter().for_each(|log| fs::write(office.data().join(log), b"").unwrap());
    let refusal = format!("{:#}", office.start().unwrap_err());
    assert!(refusal.contains("cut short") && refusal.contains("restore a backup"), "{refusal}");
    assert!(office.has_content_on_disk());
}

#[test]
fn a_restored_sender_finishes_its_backlog_once_and_reports_the_rollback() {
    let network = Network::start(SAFE_FLEET);
    let mut sender = network.office(0);
    let before = sender.send("office-1", b"before the backup");
    let backup = sender.get("/v1/backup").bytes(200);
    let since = sender.send("office-1", b"since the backup");
    let recipient = network.office(1);
    recipient.await_inbox(2);

    sender.stop();
    fs::remove_dir_all(sender.data()).unwrap();
    office::restore(&Folder::at(sender.dir.path()), &backup[..], None).unwrap();
    sender.start().unwrap();
    sender.get(&format!("/v1/messages/{since}")).error(404, "unknown_message");
    let after = sender.send("office-1", b"after the restore");
    sender.await_state(&before, "delivered");
    assert_eq!(ids(&recipient.await_inbox(3)), [before, since, after]);
    eventually("it reports the rollback", || {
        let status = sender.get("/v1/status").json(200);
        status["warnings"].as_array().unwrap().iter().any(|warning| warning["kind"] == "outbox_rolled_back")
    });
}

const LETTER: &str = "/v1/mail/0123456789abcdef0123456789abcdef";

fn send_letter(office: &Office, to: &str) {
    let version = json!({"editor": "a", "count": 1});
    let letter = json!({"to": [to], "subject": "", "text": "x", "urgent": false, "bulletin": false, "files": []});
    office.page_call("PUT", LETTER, &json!({"letter": letter, "version": version}));
    office.page_call("POST", &format!("{LETTER}/send"), &version);
}

fn lose_record_of_batch(store: &mut splitmesh_store::Store) {
    let mut commit = store.begin().unwrap();
    let before_the_accept = json!({"at_ms": 1u64 << 42, "messages": [], "total": 1}).to_string().into();
    commit.edit_documents(&[(LETTER.replace("/v1/mail", "dispatch"), Some(before_the_accept))]).unwrap();
    commit.finish().unwrap();
}

#[test]
fn a_letter_whose_record_was_lost_in_a_crash_is_known_to_be_sent_before_its_keys_expire() {
    let network = Network::start(0);
    let mut office = network.office(0);
    send_letter(&office, "office-1");
    let state = |office: &Office| office.page_call("GET", LETTER, &json!(null))["deliveries"][0]["state"].take();
    assert_eq!(state(&office), "waiting");

    let (Founded { roster, delegate, .. }, recipient) = (&network.founded, OfficeId(1));
    let renamed = OfficeEntry { name: "Goma".into(), ..roster.office(recipient).unwrap().clone() };
    let updates = roster.sign_offices(delegate, [(recipient, renamed)].into()).unwrap();
    office.post("/v1/roster", &[], &encode_updates(&updates)).json(200);
    office.with_store(&network, lose_record_of_batch);
    eventually("the letter is known to be accepted", || state(&office) == "waiting");
    assert_eq!(office.get("/v1/offices").json(200)["offices"][1]["name"], "Goma");
}

/// The office starts with a roster that lacks the recipient, so that its sweep cannot mend the record first.
#[test]
fn a_letter_whose_record_was_lost_is_not_erased_while_it_goes_and_a_cancel_stops_it() {
    for tries_to_erase in [false, true] {
        let mut network = Network::start(0);
        let mut office = network.office(0);
        let roster_path = Folder::at(office.dir.path()).roster_path();
        let old_roster = fs::read(&roster_path).unwrap();
        let spec = OfficeSpec { name: "Goma".into(), card: Default::default() };
        let enrolment = encode_updates(&[network.founded.enrol_office(&spec).unwrap().1]);
        office.post("/v1/roster", &[], &enrolment).json(200);
        send_letter(&office, "Goma");
        office.with_store(&network, |store| {
            lose_record_of_batch(store);
            fs::write(&roster_path, old_roster).unwrap();
        });
        assert_eq!(office.page_call("GET", LETTER, &json!(null))["deliveries"][0]["state"], "interrupted");
        office.post("/v1/roster", &[], &enrolment).json(200);

        if tries_to_erase {
            office.unchecked_call("DELETE", LETTER, &[], b"{}").error(409, "draft_conflict");
        }
        office.page_call("POST", &format!("{LETTER}/cancel"), &json!(null));
        assert_eq!(office.list("/v1/messages")[0]["reason"], "cancelled");
    }
}
