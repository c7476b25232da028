//! One message for many offices.

use crate::accepting::change_entry;
use crate::harness::{Network, Office, SAFE_FLEET, eventually, noise, text};
use serde_json::{Value, json};
use splitmesh_api::Right;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::Card;
use splitmesh_roster::founding::OfficeSpec;

fn report(office: &Office, receipt: &Value) -> Value {
    office.get(&format!("/v1/bulletins/{}", text(&receipt["id"]))).json(200)
}

fn enrol(network: &mut Network, office: &Office, names: impl Iterator<Item = String>, site: &str) {
    let specs = names.map(|name| OfficeSpec { name, card: Card { site: site.into(), ..Card::default() } });
    let updates: Vec<_> = specs.map(|spec| network.founded.enrol_office(&spec).unwrap().1).collect();
    office.post("/v1/roster", &[], &splitmesh_roster::file::encode_updates(&updates)).json(200);
}

#[test]
fn each_office_gets_it_under_its_own_key_and_one_report_says_who_has_it() {
    let network = Network::start(SAFE_FLEET);
    let (sender, near) = (network.office(0), network.office(1));
    let body = noise(1, 200_000);
    let receipt = sender.post("/v1/bulletins?subject=Curfew", &[], &body).json(202);
    assert_eq!((&receipt["recipients"], &receipt["left_out"]), (&json!(2), &json!([])));
    let take = |office: &Office| {
        let entry = office.await_inbox(1).remove(0);
        assert_eq!((&entry["subject"], &entry["priority"]), (&json!("Curfew"), &json!("normal")));
        let path = format!("/v1/inbox/{}", text(&entry["id"]));
        assert!(office.get(&path).bytes(200) == body);
        office.delete(&path).bytes(204);
    };
    take(&near);
    eventually("one has it", || report(&sender, &receipt)["counts"] == json!({"collected": 1, "waiting": 1}));
    assert_eq!(report(&sender, &receipt)["recipients"][1]["to"], "office-2");

    let late = network.office(2);
    take(&late);
    eventually("both have it", || report(&sender, &receipt)["counts"] == json!({"collected": 2}));
    assert_eq!(sender.get("/v1/audit").json(200)["ledgers"].as_array().unwrap().len(), 2);
}

#[test]
fn it_is_stored_once_for_a_site_and_can_be_repeated_and_cancelled() {
    let mut network = Network::start(SAFE_FLEET);
    let mut office = network.office(0);
    enrol(&mut network, &office, (0..100).map(|n| format!("camp {n}")), "Sahel");
    let (body, key) = (noise(1, 1 << 20), &[("Idempotency-Key", "curfew")]);
    let receipt = office.post("/v1/bulletins?site=sahel", key, &body).json(202);
    assert_eq!(receipt["recipients"], 100);
    let on_disk: u64 = office.data().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(on_disk < 20 << 20, "{on_disk}");

    office.restart();
    office.send("office-1", b"no part of it");
    assert_eq!(office.post("/v1/bulletins?site=sahel", key, &body).json(202), receipt);
    office.post("/v1/bulletins?site=sahel", key, b"other").error(409, "idempotency_conflict");
    office.post("/v1/bulletins?site=Sahle", &[], b"").error(404, "unknown_recipient");
    office.post("/v1/bulletins?to=office-1", &[], b"").error(400, "bad_request");
    office.post("/v1/messages?to=office-1&site=Sahel", &[], b"").error(400, "bad_request");
    office.get("/v1/bulletins/b-0-1-18446744073709551615").error(404, "unknown_message");

    let path = format!("/v1/bulletins/{}", text(&receipt["id"]));
    office.scoped("hr", &[Right::Send], &["pay"]).delete(&path).error(404, "unknown_message");
    let cancelled = office.delete(&path).json(200)["recipients"].take();
    assert_eq!(cancelled.as_array().unwrap().iter().filter(|each| each["reason"] == "cancelled").count(), 100);
    assert_eq!(office.list("/v1/messages?state=waiting").len(), 1);
}

#[test]
fn an_office_with_a_full_outbox_is_left_out_by_name() {
    let settings = OfficeSettings { outbox_messages_per_recipient: Some(1), ..OfficeSettings::default() };
    let office = Network::start(0).office_with(0, settings);
    office.send("office-1", b"");
    let receipt = office.post("/v1/bulletins", &[], b"").json(202);
    assert_eq!((&receipt["recipients"], &receipt["left_out"]), (&json!(1), &json!(["office-1"])));
    office.post("/v1/bulletins", &[], b"").error(507, "outbox_full");
}

#[test]
fn a_repeat_that_reaches_a_left_out_office_keeps_one_id_which_names_only_its_own_mail() {
    let settings = OfficeSettings { outbox_messages_per_recipient: Some(2), ..OfficeSettings::default() };
    let mut office = Network::start(0).office_with(0, settings);
    let in_the_way = [(); 2].map(|()| office.send("office-1", b""));
    let repeat = |office: &Office| office.post("/v1/bulletins", &[("Idempotency-Key", "curfew")], b"a").json(202);
    let first = repeat(&office);
    assert_eq!(first["left_out"], json!(["office-1"]));
    office.delete(&format!("/v1/messages/{}", in_the_way[0])).json(200);
    let ordinary = office.send("office-2", b"no part of it");
    for _ in 0..2 {
        assert_eq!(repeat(&office), json!({"id": first["id"], "recipients": 2, "left_out": []}));
    }

    let cancelled = office.delete(&format!("/v1/bulletins/{}", text(&first["id"]))).json(200);
    assert_eq!(cancelled["counts"], json!({"overdue": 2}));
    assert_eq!(crate::harness::ids(&office.list("/v1/messages?state=waiting")), [&*in_the_way[1], &*ordinary]);
    office.restart();
    assert_eq!(report(&office, &first), cancelled);
}

/// Each repeat adds an office that no other does.
#[test]
fn repeats_at_the_same_moment_leave_no_office_out_of_the_report() {
    let mut network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let sites = Vec::from_iter((0..8).map(|n| format!("site{n}")));
    let send = || office.post("/v1/bulletins", &[("Idempotency-Key", "curfew")], b"a").json(202);
    sites.iter().for_each(|site| enrol(&mut network, &office, [format!("old {site}")].into_iter(), site));
    let first = send();
    std::thread::scope(|scope| {
        for site in &sites {
            enrol(&mut network, &office, [format!("new {site}")].into_iter(), site);
            (0..8).for_each(|_| _ = scope.spawn(|| assert_eq!(send()["id"], first["id"])));
        }
    });
    assert_eq!(report(&office, &first)["counts"], json!({"waiting": 2 + 2 * sites.len()}));
}

#[test]
fn one_key_makes_no_second_bulletin_for_another_site() {
    let mut network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let send = |site: &str| office.post(&format!("/v1/bulletins?site={site}"), &[("Idempotency-Key", "curfew")], b"a");
    enrol(&mut network, &office, ["Gao".into()].into_iter(), "Sahel");
    enrol(&mut network, &office, ["Goma".into()].into_iter(), "Kivu");
    let first = send("Sahel").json(202);
    send("Kivu").error(409, "idempotency_conflict");
    enrol(&mut network, &office, ["Mopti".into()].into_iter(), "Sahel");
    assert_eq!(send("Sahel").json(202)["id"], first["id"]);
    assert_eq!(report(&office, &first)["counts"], json!({"waiting": 2}));
    assert_eq!(office.list("/v1/messages").len(), 2);
}

#[test]
fn a_repeat_that_finds_the_outbox_full_gets_its_first_answer() {
    let settings = OfficeSettings { outbox_messages: 3, outbox_messages_per_recipient: Some(1), ..Default::default() };
    let office = Network::start(0).office_with(0, settings);
    office.send("office-1", b"");
    let send = || office.post("/v1/bulletins", &[("Idempotency-Key", "k")], b"a").json(202);
    let first = send();
    office.send("office-0", b"the last that fits");
    assert_eq!((&first["left_out"], &first), (&json!(["office-1"]), &send()));
}

#[test]
fn of_bulletins_to_several_sites_at_once_under_one_key_only_one_goes() {
    let mut network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let sites = Vec::from_iter((0..8).map(|n| format!("site{n}")));
    sites.iter().for_each(|site| enrol(&mut network, &office, [format!("at {site}")].into_iter(), site));
    let send = |site| office.post(&format!("/v1/bulletins?site={site}"), &[("Idempotency-Key", "curfew")], b"a");
    std::thread::scope(|scope| sites.iter().for_each(|site| drop(scope.spawn(move || send(site)))));
    assert_eq!(office.list("/v1/messages").len(), 1);
}

#[test]
fn a_repeat_gets_its_id_though_all_its_recipients_have_left_the_site() {
    let mut network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let send = |key, body: &[u8]| office.post("/v1/bulletins?site=Sahel", &[("Idempotency-Key", key)], body);
    enrol(&mut network, &office, ["Gao".into()].into_iter(), "Sahel");
    let first = send("curfew", b"a").json(202);
    change_entry(&mut network, &office, "Gao", |entry| entry.card.site = "Kivu".into());
    assert_eq!(send("curfew", b"a").json(202), first);
    send("other", b"a").error(404, "unknown_recipient");
    enrol(&mut network, &office, ["Mopti".into()].into_iter(), "Sahel");
    send("curfew", b"b").error(409, "idempotency_conflict");
    assert_eq!(send("curfew", b"a").json(202), json!({"id": first["id"], "recipients": 2, "left_out": []}));
}

#[test]
fn a_conflict_names_no_mail_of_a_channel_that_the_token_cannot_open() {
    let mut network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    enrol(&mut network, &office, ["Gao".into()].into_iter(), "Sahel");
    enrol(&mut network, &office, ["Goma".into()].into_iter(), "Kivu");
    let old = office.scoped("app", &[Right::Send], &["pay"]);
    let key = |first| [("Idempotency-Key", first)];
    let tries = [("messages?to=Gao", "messages?to=Nowhere"), ("bulletins?site=Sahel", "bulletins?site=Kivu")];
    let ids =
        tries.map(|(first, _)| text(&old.post(&format!("/v1/{first}&channel=pay"), &key(first), b"").json(202)["id"]));
    for (channel, is_told) in [("pay", true), ("stock", false)] {
        office.revoke("app");
        let new = office.scoped("app", &[Right::Send], &[channel]);
        for ((first, second), id) in tries.iter().zip(&ids) {
            let words =
                text(&new.post(&format!("/v1/{second}&channel={channel}"), &key(first), b"").json(409)["message"]);
            assert_eq!(words.contains(id) || words.contains("Gao"), is_told, "{words}");
        }
    }
}

#[test]
fn the_cancel_of_one_copy_does_not_keep_a_repeat_from_those_who_were_left_out() {
    let settings = OfficeSettings { outbox_messages_per_recipient: Some(1), ..OfficeSettings::default() };
    let office = Network::start(0).office_with(0, settings);
    let in_the_way = office.send("office-1", b"");
    let send = || office.post("/v1/bulletins", &[("Idempotency-Key", "k")], b"a").json(202);
    let first = send();
    for id in [text(&report(&office, &first)["recipients"][0]["id"]), in_the_way] {
        office.delete(&format!("/v1/messages/{id}"));
    }
    assert_eq!(send(), json!({"id": first["id"], "recipients": 2, "left_out": []}));
}

#[test]
fn with_no_relay_to_confirm_the_roster_only_a_bulletin_to_all_is_accepted() {
    let mut network = Network::start(0);
    let office = network.office(0);
    enrol(&mut network, &office, ["Gao".into()].into_iter(), "Sahel");
    office.post("/v1/bulletins?site=Sahel", &[], b"").error(503, "busy");
    let (path, version) = (format!("/v1/mail/{}", "a".repeat(32)), json!({"editor": "e", "count": 1}));
    let letter = json!({
        "to": [], "subject": "", "text": "x", "urgent": false, "bulletin": true, "files": [],
        "audiences": [{"site": "Sahel", "offices": []}],
    });
    office.page_call("PUT", &path, &json!({"letter": letter, "version": version}));
    office.unchecked_call("POST", &format!("{path}/send"), &[], version.to_string().as_bytes()).error(503, "busy");
    assert!(office.list("/v1/messages").is_empty());
    office.post("/v1/bulletins", &[], b"").json(202);
}

#[test]
fn a_bulletin_that_names_one_recipient_is_refused() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    office.post("/v1/bulletins", &[("Recipient-Id", "1")], b"for one office").error(400, "bad_request");
    assert!(office.list("/v1/messages").is_empty());
}
