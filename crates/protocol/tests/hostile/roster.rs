//! Roster updates that a node must refuse, and say why.

use crate::NETWORK;
use crate::rig::relay_script::Bench;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{Machine, Notice, Warning};
use splitmesh_roster::{Enrolment, Identity, RelayEntry, Update};

/// An operator's next version of its list, with the key made from `seed` in its last slot.
fn enrol(operator: u16, seed: u8) -> Update {
    let (identity, slot) = (Identity::from_seed([seed; 32]), Slot { operator: OperatorId(operator), index: 9 });
    let entry = RelayEntry { key: identity.public(), ..NETWORK.roster.relay(slot).unwrap().clone() };
    let enrolment = Enrolment::new(&identity, NETWORK.roster.network(), slot, entry);
    NETWORK.roster.sign_relay(&NETWORK.operators[usize::from(operator)], enrolment).unwrap()
}

/// What a relay logs when another hands it these updates.
fn causes_logged(updates: [Update; 2]) -> Vec<String> {
    let mut bench = Bench::new(&NETWORK);
    let link = bench.connect(NETWORK.relays[1].public());
    for update in updates {
        bench.relay.on_frame(bench.now, link, &Frame::Update(Box::new(update)).encode());
    }
    let cause = |notice| if let Notice::Warning(Warning::RosterRefused(cause)) = notice { Some(cause) } else { None };
    std::iter::from_fn(|| bench.relay.poll_notice()).filter_map(cause).collect()
}

#[test]
fn one_key_under_two_operators_is_logged() {
    let causes = causes_logged([enrol(2, 7), enrol(3, 7)]);
    assert!(matches!(&causes[..], [cause] if cause.contains("slots 2/9 and 3/9")), "{causes:?}");
    assert!(causes_logged([enrol(2, 7), enrol(3, 8)]).is_empty());
}

#[test]
fn a_slot_that_is_given_twice_under_one_version_is_logged() {
    let causes = causes_logged([enrol(2, 7), enrol(2, 8)]);
    assert!(matches!(&causes[..], [cause] if cause.contains("operator 2")), "{causes:?}");
}
