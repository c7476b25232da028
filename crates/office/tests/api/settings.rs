//! An observer's book of settings for 3,000 offices, and the default deadline. With `--nocapture` it prints times.

use crate::harness::Network;
use serde_json::json;
use splitmesh_node::central::{Audience, Sheet, Values};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::store::{Deadline, Load};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use std::time::Instant;

#[test]
fn an_observer_keeps_the_delegates_latest_sheets_and_nobody_elses() {
    let mut network = Network::start(0);
    network.founded = Founded::new(&Blueprint::uniform(12, 0, 3000), Keys::Seeded(1)).unwrap();
    let Founded { roster, delegate, .. } = &mut network.founded;
    roster.apply_all(&roster.sign_observer(delegate, OfficeId(0), true).unwrap()).unwrap();
    let (Founded { roster, delegate, offices, .. }, mut observer) = (&network.founded, network.office(0));
    let values = Values::parse("links = 120\nuplink_kbit_s = 512").unwrap();
    let sheet =
        |key, office, signed_at| Sheet::sign(key, roster, Audience::Office(OfficeId(office)), signed_at, &values);
    let body = |sheets: &[Sheet]| json!({ "sheets": sheets }).to_string().into_bytes();
    let sheets = Vec::from_iter((1..3000).map(|office| sheet(delegate, office, 5)));

    let began = Instant::now();
    observer.post("/v1/fleet/settings", &[], &body(&sheets)).bytes(204);
    println!("{} bytes of sheets are taken in {:?}", body(&sheets).len(), began.elapsed());
    observer.post("/v1/fleet/settings", &[], &body(&[sheet(delegate, 7, 4)])).bytes(204);
    observer.post("/v1/fleet/settings", &[], &body(&[sheet(&offices[0], 7, 6)])).error(400, "bad_request");
    network.office(1).post("/v1/fleet/settings", &[], &body(&sheets[..1])).error(403, "forbidden");
    observer.restart();
    assert_eq!(observer.get("/v1/fleet/settings").json(200), json!({ "sheets": sheets }));

    let fleet = observer.get("/v1/fleet").json(200);
    let pending = json!({ "state": "pending", "signed_at": null });
    assert_eq!([&fleet["offices"][0]["settings"], &fleet["offices"][2999]["settings"]], [&json!(null), &pending]);
    let began = Instant::now();
    let metrics = String::from_utf8(observer.get("/metrics").bytes(200)).unwrap();
    println!("/metrics takes {:?}", began.elapsed());
    assert!(metrics.contains("\nsplitmesh_fleet_settings_offices{state=\"pending\"} 2999\n"));
}

#[test]
fn mail_without_a_deadline_gets_the_default_of_the_settings() {
    let network = Network::start(0);
    let mut office = network.office_with(0, OfficeSettings { default_deadline_days: Some(30), ..Default::default() });
    office.send("office-1", b"usual");
    office.post("/v1/messages?to=office-1&deadline_s=864000", &[], b"its own").json(202);
    let loaded = office.with_store(&network, |store| {
        let queue = *store.stored_for(&|_| true).unwrap().outbox.keys().next().unwrap();
        store.reader().unwrap().load(&Load { ticket: 0, queue, positions: (0..2).into(), bytes: usize::MAX }).unwrap()
    });
    let days = loaded.messages.iter().map(|message| match message.deadline {
        Deadline::Running(time) => time.as_secs() / 86_400,
        Deadline::Network(_) => panic!("no relay has told the time"),
    });
    assert_eq!(Vec::from_iter(days), [30, 10]);
}
