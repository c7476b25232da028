//! The office's side of the staff page.

use crate::harness::{Network, Office, SAFE_FLEET, ids};
use serde_json::{Value, json};
use splitmesh_api::Right;

const ID: &str = "0123456789abcdef0123456789abcdef";

fn save(office: &Office, files: Value) -> Value {
    save_as(office, 1, files)
}

fn save_as(office: &Office, count: u64, files: Value) -> Value {
    let version = json!({"editor": "a", "count": count});
    let letter =
        json!({"to": ["office-1"], "subject": "", "text": "x", "urgent": false, "bulletin": false, "files": files});
    office.page_call("PUT", &format!("/v1/mail/{ID}"), &json!({"letter": letter, "version": version}));
    version
}

fn folder(client: &crate::harness::Client, query: &str) -> Vec<Value> {
    client.page_call("GET", &format!("/v1/mail?folder={query}"), &Value::Null)["items"].as_array().unwrap().clone()
}

#[test]
fn a_letter_that_does_not_fit_its_dispatch_is_shown_as_damaged_and_not_sent() {
    let network = Network::start(0);
    let mut office = network.office(0);
    let version = save(&office, json!([{"id": ID, "bytes": 0}]));
    for total in [0, 1, 3] {
        office.with_store(&network, |store| {
            let mut commit = store.begin().unwrap();
            let dispatch = json!({"at_ms": 1u64 << 42, "messages": [], "total": total}).to_string().into();
            commit.edit_documents(&[(format!("dispatch/{ID}"), Some(dispatch))]).unwrap();
            commit.finish().unwrap();
        });
        let sent = folder(&office, "sent");
        assert_eq!((&sent[0]["damaged"], &sent[0]["deliveries"][0]["state"]), (&json!(true), &json!("unknown")));
        let again = office.unchecked_call("POST", &format!("/v1/mail/{ID}/send"), &[], version.to_string().as_bytes());
        again.error(500, "corrupt");
    }
}

#[test]
fn a_letter_that_was_half_sent_in_old_pieces_goes_on_with_its_whole_file() {
    let network = Network::start(0);
    let mut office = network.office(0);
    let version = save(&office, json!([{"id": ID, "bytes": 9 << 20}]));
    for chunk in 0..9 {
        office.unchecked_call("PUT", &format!("/v1/mail/{ID}/files/{ID}/{chunk}"), &[], &vec![7; 1 << 20]).bytes(204);
    }
    // Its text, and the first of three pieces.
    let accepted = [&b"x"[..], &vec![7; 4 << 20]].map(|body| office.send("office-1", body));
    let messages = accepted.map(|id| id.parse::<splitmesh_protocol::MessageId>().unwrap());
    office.with_store(&network, |store| {
        let mut commit = store.begin().unwrap();
        let dispatch = json!({"at_ms": 1u64 << 42, "messages": messages, "total": 4, "digests": {}});
        commit.edit_documents(&[(format!("dispatch/{ID}"), Some(dispatch.to_string().into()))]).unwrap();
        commit.finish().unwrap();
    });
    let state = || office.page_call("GET", &format!("/v1/mail/{ID}"), &Value::Null)["deliveries"][0]["state"].take();
    assert_eq!(state(), "interrupted");
    for _ in 0..2 {
        office.page_call("POST", &format!("/v1/mail/{ID}/send"), &version);
    }
    assert_eq!(state(), "waiting");
    assert_eq!(office.list("/v1/messages").iter().map(|it| &it["bytes"]).collect::<Vec<_>>(), [1, 4 << 20, 9 << 20]);
}

#[test]
fn a_file_that_a_draft_only_names_has_no_paths_made_for_it() {
    let office = Network::start(0).office(0);
    save(&office, json!([{"id": ID, "bytes": 2u64 << 30}]));
    assert_eq!(office.page_call("GET", &format!("/v1/mail/{ID}"), &Value::Null)["files"][0]["path"], Value::Null);
}

#[test]
fn mail_to_the_office_itself_is_in_both_folders_and_only_a_reader_finds_its_words() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let writer = office.scoped("writer", &[Right::Send], &[]);
    let id = crate::harness::text(&writer.post("/v1/messages?to=office-0", &[], b"Zanzibar").json(202)["id"]);
    office.await_inbox(1);
    assert_eq!(ids(&folder(&office, "inbox&search=zanz")), [id]);
    assert_eq!((folder(&writer, "sent").len(), folder(&writer, "sent&search=zanz").len()), (1, 0));
}

#[test]
fn removal_and_erasure_leave_a_letter_of_which_more_has_come_than_was_seen() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    // On the wire only the end of a letter's id names it, so the recipient takes these for one.
    let send_parts = |start: char| {
        let (path, version) = (format!("/v1/mail/{start}{}", &ID[1..]), json!({"editor": "e", "count": 1}));
        let files = [json!({"id": ID, "bytes": 0})];
        let letter =
            json!({"to": ["office-0"], "subject": "", "text": "x", "urgent": false, "bulletin": false, "files": files});
        office.page_call("PUT", &path, &json!({"letter": letter, "version": version}));
        office.page_call("POST", &format!("{path}/send"), &version);
    };
    send_parts('1');
    office.await_inbox(2);
    let item = folder(&office, "inbox").remove(0);
    let (id, seen) = (item["id"].as_str().unwrap(), json!({"level": item["level"]}));
    send_parts('2');
    office.await_inbox(4);
    office.page_call("PATCH", "/v1/mail", &json!({"ids": [id], "seen": {id: seen}, "removed": true}));
    let erased = office.unchecked_call("DELETE", &format!("/v1/mail/{id}"), &[], seen.to_string().as_bytes());
    erased.error(409, "draft_conflict");
    assert_eq!(ids(&folder(&office, "inbox")), [id]);
}

#[test]
fn undo_from_many_tabs_at_once_finds_the_message_each_time() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let id = office.send("office-0", b"words");
    office.await_inbox(1);
    let (client, id) = (&*office, &id);
    let mark = |removed| client.page_call("PATCH", "/v1/mail", &json!({"ids": [id], "removed": removed}));
    for _ in 0..10 {
        mark(true);
        std::thread::scope(|tabs| (0..4).for_each(|_| drop(tabs.spawn(|| assert_eq!(mark(false)["gone"], 0)))));
    }
}

#[test]
fn a_file_that_is_left_out_of_its_draft_is_erased_at_once_unless_another_tab_could_still_send_it() {
    for (bytes, is_whole) in [(2 << 20, false), (1 << 20, true)] {
        let office = Network::start(0).office(0);
        let (chunk, with_file) = (format!("/v1/mail/{ID}/files/{ID}/0"), json!([{"id": ID, "bytes": bytes}]));
        save_as(&office, 1, with_file.clone());
        office.unchecked_call("PUT", &chunk, &[], &vec![7; 1 << 20]).bytes(204);
        save_as(&office, 2, json!([]));
        save_as(&office, 3, with_file);
        office.unchecked_call("GET", &chunk, &[], b"").bytes(if is_whole { 200 } else { 404 });
    }
}

#[test]
fn a_letter_that_is_under_way_is_neither_removed_nor_erased() {
    let office = Network::start(0).office(0);
    let (path, version) = (format!("/v1/mail/{ID}"), save(&office, json!([])));
    office.page_call("POST", &format!("{path}/send"), &version);
    let remove = || office.page_call("PATCH", "/v1/mail", &json!({"ids": [ID], "removed": true}))["changed"].take();
    assert_eq!(remove(), json!([ID]));
    office.unchecked_call("DELETE", &path, &[], b"{}").error(409, "draft_conflict");
    office.page_call("POST", &format!("{path}/cancel"), &Value::Null);
    assert_eq!(remove(), json!([]));
}

#[test]
fn a_search_finds_a_word_however_it_is_spelt() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let pairs = [
        ("Straße", "strasse"),
        ("gross", "groß"),
        ("cœur", "coeur"),
        ("Łódź", "lodz"),
        ("ΟΔΟΣ", "οδος"),
        ("๒๕๐", "250"),
        ("hand over", "hand-over"),
        ("รถ\u{200b}บรรทุก", "รถบรรทุก"),
        ("water tank", "water\u{200b}tank"),
        ("\u{6a9}تاب", "\u{643}تاب"),
    ];
    let sent = pairs.map(|(text, _)| office.send("office-0", text.as_bytes()));
    office.await_inbox(pairs.len());
    for ((_, search), id) in pairs.into_iter().zip(sent) {
        let escaped = String::from_iter(search.bytes().map(|byte| format!("%{byte:02x}")));
        assert_eq!(ids(&folder(&office, &format!("inbox&search={escaped}"))), [id], "{search}");
    }
}

#[test]
fn a_late_save_leaves_a_removed_draft_removed() {
    let office = Network::start(0).office(0);
    let seen = json!({ID: {"draft": save_as(&office, 1, json!([]))}});
    office.page_call("PATCH", "/v1/mail", &json!({"ids": [ID], "seen": seen, "removed": true}));
    let late = save_as(&office, 2, json!([]));
    assert!(folder(&office, "drafts").is_empty());
    assert_eq!(folder(&office, "removed")[0]["version"], late);
}
