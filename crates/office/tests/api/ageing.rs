//! Limits that take days or much mail to reach. The store is brought there while its office is stopped.

use crate::harness::{Network, Office, eventually, text};
use splitmesh_node::net::Clock;
use splitmesh_protocol::store::{Command, Content, Era};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use std::time::Duration;

fn records_of_bulletins(network: &Network, office: &mut Office) -> Vec<String> {
    office.with_store(network, |store| store.reader().unwrap().document_names("bundle/").unwrap())
}

#[test]
fn a_bulletins_record_goes_once_the_history_has_forgotten_its_messages() {
    let network = Network::start(0);
    let mut office = network.office(0);
    let send = |key, days: u64| {
        let path = format!("/v1/bulletins?deadline_s={}", days * 86_400);
        text(&office.post(&path, &[("Idempotency-Key", key)], b"a").json(202)["id"])
    };
    let (settled, waiting) = (send("1", 7), send("2", 30));
    office.delete(&format!("/v1/bulletins/{settled}")).json(200);
    // Any sweep erases the claims, also that of the first start.
    let lasting = records_of_bulletins(&network, &mut office).into_iter().filter(|name| !name.ends_with("/claim"));
    assert_eq!(lasting.count(), 9, "four for each, and one for the cancel");
    office.with_store(&network, |store| {
        store.set_clock(Clock::stopped_at(store.now() + Duration::from_hours(7 * 24)));
        let mut commit = store.begin().unwrap();
        commit.apply(&Command::Expire { revoked: Vec::new(), stamp: None }).unwrap();
        commit.finish().unwrap();
        store.set_clock(Clock::stopped_at(store.now() + Duration::from_hours(50)));
        while store.prune(store.now()).unwrap() {}
    });
    eventually("only the other's are left", || records_of_bulletins(&network, &mut office).len() == 4);
    office.get(&format!("/v1/bulletins/{waiting}")).json(200);
}

#[test]
fn a_claim_gets_at_most_10000_and_the_next_gets_the_rest() {
    let network = Network::start(0);
    let mut office = network.office(0);
    office.with_store(&network, |store| {
        let mut commit = store.begin().unwrap();
        for (sender, count) in [(1, 10_000), (2, 1)] {
            for seq in 0..count {
                let id = MessageId { from: OfficeId(sender), to: OfficeId(0), incarnation: Incarnation(1), seq };
                let content = Content { envelope: Default::default(), body: Default::default() };
                commit
                    .apply(&Command::Deliver {
                        id,
                        content,
                        in_doubt: false,
                        is_direct: true,
                        rank: 1,
                        era: Era::default(),
                    })
                    .unwrap();
            }
        }
        commit.finish().unwrap();
    });
    let claim = || office.unchecked_call("POST", "/v1/inbox/claim?limit=20000&lease_s=600", &[], b"").json(200);
    assert_eq!([(); 2].map(|()| claim()["messages"].as_array().unwrap().len()), [10_000, 1]);
}
