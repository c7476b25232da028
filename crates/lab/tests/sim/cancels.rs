//! A cancel stops held mail wherever the two offices are, and costs the mail around it nothing.

use crate::mailboxes::{MAILBOX, await_held, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::workload::{Action, Node};

#[derive(Clone, Copy, Debug, PartialEq)]
enum When {
    RecipientIsOff,
    BothAreOn,
    MailboxTakesNothing,
}

/// The first message takes the recipient more than one shift, so it restarts between a tombstone and what that withdraws.
fn cancel_one_of_four(when: When, cancelled: usize, restart_before: usize) {
    let mut sim = recipient_away(&workload());
    let mut rows = Vec::new();
    for bytes in [1_000_000, 100, 100, 100] {
        if rows.len() == restart_before {
            act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
            sim.run_for(seconds(10));
        }
        rows.push(sim.send(SENDER, RECIPIENT, bytes));
        await_held(&mut sim, &rows);
    }
    sim.set_rates(Node::Office(RECIPIENT), 0.5, 0.5);
    match when {
        When::RecipientIsOff => {}
        When::BothAreOn => act(&mut sim, [Action::Start(office(RECIPIENT))]),
        When::MailboxTakesNothing => {
            sim.configure(MAILBOX, |config| config.mailbox_quota_bytes = 0);
            act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(MAILBOX))]);
        }
    }
    sim.run_for(seconds(6));
    sim.cancel(rows.remove(cancelled));
    sim.run_for(seconds(4));
    act(&mut sim, [Action::Stop(office(SENDER))]);
    shift(&mut sim, RECIPIENT, seconds(15));
    assert!(rows_read(&sim).is_empty());
    sim.set_rates(Node::Office(RECIPIENT), 100.0, 100.0);
    shift(&mut sim, RECIPIENT, minutes(3));
    // With no tombstone, what lay behind the cancelled message needs its sender again.
    rows.truncate(if when == When::MailboxTakesNothing { cancelled } else { rows.len() });
    assert_eq!(rows_read(&sim), rows, "{when:?}, message {cancelled}, a restart before {restart_before}");
    assert!(sim.breaches().is_empty());
}

fn cancel_each(when: When) {
    for (cancelled, restart_before) in (1..4).flat_map(|cancelled| (1..5).map(move |restart| (cancelled, restart))) {
        cancel_one_of_four(when, cancelled, restart_before);
    }
}

#[test]
fn while_the_recipient_is_off() {
    cancel_each(When::RecipientIsOff);
}

#[test]
fn while_both_are_on() {
    cancel_each(When::BothAreOn);
}

#[test]
fn while_the_mailbox_takes_nothing() {
    (1..4).for_each(|cancelled| cancel_one_of_four(When::MailboxTakesNothing, cancelled, 4));
}
