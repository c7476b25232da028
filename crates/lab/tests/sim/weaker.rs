//! Open bugs: where the protocol gives less than the strictest reading of a promise.

use crate::mailboxes::{await_held, recipient_away, workload};
use crate::support::*;
use splitmesh_lab::workload::{Action, Node};

#[test]
#[should_panic(expected = "one machine held all of it")]
fn no_one_machine_holds_a_message_that_its_recipients_key_opens() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(2));
    assert!(rows_read(&sim).is_empty(), "one machine held all of it");
}

#[test]
#[should_panic(expected = "has two sharings")]
fn a_restored_sender_shares_no_message_a_second_time() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    let row = sim.send(SENDER, RECIPIENT, 2_000);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(SENDER, |office| office.no_randomness = false);
    keep_one_share_short(&mut sim);
    sim.run_for(seconds(5));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    sim.set_filter(None);
    assert_read_within(&mut sim, row, minutes(2));
    assert_no_breach(&mut sim);
    assert_eq!(count_of(&sim, "shared afresh after a restore"), 0, "one message has two sharings");
}

#[test]
#[should_panic(expected = "was keyed for dead relays")]
fn nothing_is_keyed_just_after_too_many_relays_have_fallen_silent() {
    let mut sim = network(2);
    introduce(&mut sim);
    (0..40).for_each(|relay| sim.cut_power(Node::Relay(relay)));
    sim.send(SENDER, RECIPIENT, 2_000);
    sim.run_for(seconds(1));
    assert!(sim.unsettled(SENDER).all(|message| !message.keyed), "it was keyed for dead relays");
}
