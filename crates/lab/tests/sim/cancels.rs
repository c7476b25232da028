//! A cancel stops held mail wherever the two offices are, and costs the mail around it nothing.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Options, Sim};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::{Progress, Reason};

#[derive(Clone, Copy, Debug, PartialEq)]
enum When {
    RecipientIsOff,
    BothAreOn,
    MailboxTakesNothing,
}

/// The first message fills the recipient's link, so that one can restart between a tombstone and what that withdraws.
fn cancel_one_of_four(when: When, cancelled: usize, restart_before: usize, recipient_restarts: bool) {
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
    sim.configure(RECIPIENT, |config| (config.uplink_kbit_s, config.downlink_kbit_s) = (Some(500), Some(500)));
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
    if recipient_restarts {
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    }
    assert!(rows_read(&sim).is_empty());
    shift(&mut sim, RECIPIENT, minutes(3));
    let case = format!("{when:?}, message {cancelled}, a restart before {restart_before}, {recipient_restarts}");
    // Without a tombstone to show its order, what lay behind the cancelled message needs its sender again.
    let may_lose_tombstone = when == When::BothAreOn && cancelled == restart_before && recipient_restarts;
    if when == When::MailboxTakesNothing || may_lose_tombstone {
        assert!(rows_read(&sim).starts_with(&rows[..cancelled]), "{case}");
        sim.configure(MAILBOX, |config| config.mailbox_quota_bytes = 1 << 30);
        act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(MAILBOX))]);
        (0..3).for_each(|_| day(&mut sim));
    }
    assert_eq!(rows_read(&sim), rows, "{case}");
    assert!(sim.breaches().is_empty());
}

fn cancel_each(when: When) {
    for (cancelled, restart_before) in (1..4).flat_map(|cancelled| (1..5).map(move |restart| (cancelled, restart))) {
        [false, true].into_iter().for_each(|also| cancel_one_of_four(when, cancelled, restart_before, also));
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
    cancel_each(When::MailboxTakesNothing);
}

#[test]
fn after_the_recipient_has_named_another_mailbox_or_none() {
    for next in [Some(THIRD), None] {
        let mut sim = Sim::new(&workload(), Options { any_mailbox: true, ..Options::new(1) }).unwrap();
        sim.bring_up();
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        let rows = send_many(&mut sim, 2, 100);
        await_held(&mut sim, &rows);
        act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Stop(office(SENDER))]);
        sim.set_mailbox(RECIPIENT, next);
        shift(&mut sim, RECIPIENT, minutes(1));
        shift(&mut sim, SENDER, ms(10));
        sim.cancel(rows[0]);
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Stop(office(SENDER)), Action::Stop(office(THIRD)), Action::Start(office(MAILBOX))]);
        shift(&mut sim, RECIPIENT, minutes(1));
        act(&mut sim, [Action::Start(office(if next.is_some() { THIRD } else { SENDER }))]);
        sim.run_for(minutes(1));
        assert_eq!(rows_read(&sim), [rows[1]], "{next:?}: {:?}, {:?}", sim.progress(rows[1]), sim.activity(rows[1]));
        assert!(sim.unsettled(MAILBOX).all(|parcel| parcel.id.to.0 as usize != RECIPIENT));
    }
}

/// Nothing that is on can learn of the cancel, so it must not claim to have worked.
#[test]
fn one_that_no_mailbox_hears_stays_unconfirmed() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    sim.cancel(row);
    sim.run_for(minutes(10));
    assert_eq!(sim.progress(row), Some(Progress::Overdue(Reason::Cancelled)));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(MAILBOX))]);
    day(&mut sim);
    assert_eq!((rows_read(&sim), sim.progress(row)), (vec![row], Some(Progress::Collected)));
}
