//! An idempotency key names one send or batch, and apart from that one bulletin.

use crate::harness::{Network, SAFE_FLEET, multipart};
use splitmesh_api::Right;

#[test]
fn under_a_used_key_any_request_is_its_repeat_or_is_refused() {
    let network = Network::start(SAFE_FLEET);
    let office = network.office(0);
    let scoped = office.scoped("payroll", &[Right::Send], &["default"]);
    // Those with the same number are the same request.
    let requests = [
        (0, "messages?to=office-1", &["a"][..]),
        (0, "batch?to=office-1", &["a"]),
        (1, "messages?to=office-1", &["b"]),
        (2, "batch?to=office-2", &["a"]),
        (3, "batch?to=office-1", &["a", "b"]),
        (4, "batch?to=office-1", &["a", "c"]),
        (5, "batch?to=office-1", &["a", "b", "c"]),
        (6, "batch?to=office-2", &["a", "b"]),
        (7, "bulletins", &["a"]),
        (8, "bulletins", &["b"]),
    ];
    let pairs = requests.iter().flat_map(|first| requests.iter().map(move |second| (first, second)));
    for (key, (first, second)) in pairs.enumerate() {
        let (client, key) = (if key % 3 == 0 { &scoped } else { &*office }, key.to_string());
        let send = |&(_, path, bodies): &(u8, &str, &[&str])| {
            let parts = multipart(bodies.iter().map(|body| ("", body.as_bytes().to_vec())));
            let body = if path.starts_with("batch") { &parts } else { bodies[0].as_bytes() };
            let headers = [("Idempotency-Key", &*key), ("Content-Type", "multipart/form-data; boundary=cut-here")];
            client.post(&format!("/v1/{path}"), &headers, body)
        };
        let newest = || office.list("/v1/messages?order=newest&limit=1")[0]["id"].clone();
        let answer = send(first).json(202);
        assert_eq!(client.get(&format!("/v1/messages?key={key}")).json(200)["messages"].as_array().unwrap().len(), 1);
        let before = newest();
        if (first.1 == "bulletins") != (second.1 == "bulletins") {
            let (other, sent) = (send(second).json(202), newest());
            assert_ne!(sent, before, "{second:?} after {first:?}");
            assert_eq!([send(second).json(202), send(first).json(202)].map(ids), [other, answer].map(ids));
            assert_eq!(newest(), sent, "{second:?} after {first:?}");
            continue;
        }
        assert_eq!(send(second).status, if first.0 == second.0 { 202 } else { 409 }, "{second:?} after {first:?}");
        assert_eq!(newest(), before, "{second:?} after {first:?}");
    }
}

/// An answer without its states, which move on.
fn ids(answer: serde_json::Value) -> Vec<serde_json::Value> {
    let each = answer["messages"].as_array().cloned().unwrap_or_else(|| vec![answer]);
    each.iter().map(|it| it["id"].clone()).inspect(|id| assert!(id.is_string(), "{each:?}")).collect()
}
