//! A token opens only the channels and actions that it was made for.

use crate::harness::{Client, Network, SAFE_FLEET, text};
use splitmesh_api::Right::{self, Admin, Metrics, Read, Send};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::Founded;

/// An operation that is missing here fails the test, so none is left open by oversight.
fn rights_for(operation: &str) -> &'static [Right] {
    match operation {
        "send" | "sendBatch" | "listMessages" | "showMessage" | "cancel" => &[Send],
        "sendBulletin" | "showBulletin" | "cancelBulletin" => &[Send],
        "createUpload" | "showUpload" | "extendUpload" | "endUpload" => &[Send],
        "listInbox" | "readMany" | "readNamed" | "claim" | "read" | "collect" | "collectMany" => &[Read],
        "release" | "listParts" | "takeTurn" | "confirmTurn" => &[Read],
        "exportRoster" | "exportLateUpdates" | "updateRoster" | "audit" | "auditCoverage" | "auditReceived"
        | "backup" | "foundGroup" => &[Admin],
        "statusAt" | "doctorAt" | "showMessageAt" | "listSignedSettings" | "addSignedSettings" => &[Admin],
        "listChannels" | "extend" => &[Read],
        "listOffices" => &[Send, Read, Admin],
        "metrics" => &[Metrics],
        "listTokens" | "createToken" | "resumeToken" | "revokeToken" => &[],
        "status" | "fleet" => &[Metrics, Admin],
        "showToken" | "describe" | "health" => &[Send, Read, Metrics, Admin],
        _ => panic!("say which rights {operation} needs"),
    }
}

#[test]
fn each_operation_needs_its_right() {
    let mut network = Network::start(0);
    // Any other office refuses `/v1/fleet` to every token.
    let Founded { roster, delegate, .. } = &mut network.founded;
    roster.apply_all(&roster.sign_observer(delegate, OfficeId(0), true).unwrap()).unwrap();
    let office = network.office(0);
    let (description, id) = (office.get("/v1/openapi.json").json(200), office.send("office-1", b""));
    for right in [Send, Read, Metrics, Admin] {
        let client = office.scoped(&right.to_string(), &[right], &[]);
        for (path, item) in description["paths"].as_object().unwrap() {
            for (method, operation) in item.as_object().unwrap().iter().filter(|(key, _)| *key != "parameters") {
                let status = client.call(&method.to_uppercase(), &path.replace("{id}", &id), &[], b"").status;
                let is_allowed = rights_for(&text(&operation["operationId"])).contains(&right);
                assert!(status != 401 && (status != 403) == is_allowed, "{right}: {method} {path} gave {status}");
            }
        }
    }
    for forged in ["read.", "read", ".", "../token.x", &format!("read.{}", "0".repeat(64))] {
        Client::new(office.address, forged.into()).get("/v1/token").error(401, "unauthorized");
    }
}

#[test]
fn idempotency_keys_belong_to_a_token() {
    let office = Network::start(0).office(0);
    let send = |client: &Client, body: &[u8]| {
        text(&client.post("/v1/messages?to=office-1", &[("Idempotency-Key", "1")], body).json(202)["id"])
    };
    let (payroll, stock) = (office.scoped("payroll", &[Send], &[]), office.scoped("stock", &[Send], &[]));
    let ids = [send(&office, b"a"), send(&payroll, b"b"), send(&stock, b"b")];
    assert_eq!(office.list("/v1/messages").len(), 3);
    assert_eq!(send(&payroll, b"b"), ids[1]);
    office.revoke("payroll");
    payroll.get("/v1/token").error(401, "unauthorized");
}

#[test]
fn a_revoked_token_gets_nothing_from_a_wait_that_it_began_before() {
    let network = Network::start(SAFE_FLEET);
    let (sender, recipient) = (network.office(0), network.office(1));
    let client = recipient.scoped("leaver", &[Read], &[]);
    std::thread::scope(|scope| {
        let waits = [("GET", "/v1/inbox"), ("GET", "/v1/inbox/bodies"), ("POST", "/v1/inbox/claim")]
            .map(|(method, path)| (method, format!("{path}?wait_s=90"), &client))
            .map(|(method, path, client)| scope.spawn(move || client.call(method, &path, &[], b"")));
        crate::harness::eventually("it can send", || sender.get("/v1/status").json(200)["can_send"] == true);
        recipient.revoke("leaver");
        sender.send("office-1", b"for those who stay");
        waits.into_iter().for_each(|wait| drop(wait.join().unwrap().error(401, "unauthorized")));
    });
}
