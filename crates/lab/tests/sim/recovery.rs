//! How offices find, keep and give up their links to relays.

use crate::support::*;
use splitmesh_lab::workload::{Action, Jam, Node};

#[test]
fn a_refusal_is_logged_when_it_is_true_and_not_when_jammers_forge_it() {
    let mut sim = network(2);
    act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Forge }));
    send_many(&mut sim, 200, 100);
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!(count_of(&sim, "refused"), 0);

    act(&mut sim, [Action::Kill(office(SENDER))]);
    let revocation = sim.revoke(SENDER).unwrap();
    assert!(sim.hand_over(Node::Relay(10), &revocation));
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert!(sim.run_until(seconds(10), |sim| count_of(sim, "refused") > 0));
}
