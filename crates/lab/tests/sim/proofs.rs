//! A sender is restored to the middle of a run. Only a digest proves to it that its mail has arrived.

use crate::mailboxes::{MAILBOX, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::store::{Progress, Reason, Recent};

const IN_DOUBT: Progress = Progress::Failed { reason: Reason::Superseded, maybe_delivered: true };
const KEPT: usize = Recent::POSITIONS as usize;

fn fates(sim: &Sim, rows: &[usize]) -> Vec<Progress> {
    let mut fates: Vec<_> = rows.iter().map(|row| sim.progress(*row).unwrap()).collect();
    fates.dedup();
    fates
}

/// The backup has 100 messages that wait. `linked` more join them, and `unlinked` follow their arrival one by one.
fn fates_after_restore(reader: Reader, linked: usize, unlinked: usize) -> Vec<Progress> {
    let mut sim = small_network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = reader);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let rows = send_many(&mut sim, 100, 10);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    send_many(&mut sim, linked, 10);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(1));
    for _ in 0..unlinked {
        sim.send(SENDER, RECIPIENT, 10);
        sim.run_for(seconds(2));
    }
    sim.restore_backup(SENDER);
    sim.run_for(minutes(2));
    assert_eq!(count_of(&sim, "impersonated"), 0);
    assert_no_breach_of_small_policy(&mut sim);
    fates(&sim, &rows)
}

#[test]
fn a_restored_sender_learns_of_mail_that_later_mail_has_followed() {
    for (linked, unlinked) in [(0, 0), (1, 0), (0, 1), (5, 5), (KEPT - 1, 0), (0, KEPT - 1)] {
        assert_eq!(fates_after_restore(Reader::Collects, linked, unlinked), [Progress::Collected]);
        assert_eq!(fates_after_restore(Reader::Peeks, linked, unlinked), [Progress::Delivered]);
    }
}

#[test]
fn a_restored_sender_doubts_mail_whose_digest_its_recipient_no_longer_has() {
    for (linked, unlinked) in [(KEPT, 0), (0, KEPT)] {
        assert_eq!(fates_after_restore(Reader::Collects, linked, unlinked), [IN_DOUBT]);
    }
}

/// With `hears_first`, no receipt from before the restore waits for the sender. Otherwise one does, and proves nothing.
#[test]
fn a_restored_sender_that_never_meets_its_recipient_learns_of_its_mail_whatever_the_mailbox_replays() {
    for hears_first in [false, true] {
        let mut sim = recipient_away(&workload());
        let rows = send_many(&mut sim, 3, 10);
        await_held(&mut sim, &rows);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        let later = send_many(&mut sim, 3, 10);
        await_held(&mut sim, &later);
        shift(&mut sim, RECIPIENT, minutes(1));
        if hears_first {
            shift(&mut sim, SENDER, minutes(1));
        }
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        sim.restore_backup(SENDER);
        for _ in 0..2 {
            sim.run_for(minutes(1));
            (0..6).for_each(|nth| sim.replay_parcel(MAILBOX, Some(nth)));
            sim.run_for(minutes(1));
            day(&mut sim);
        }
        assert_eq!((fates(&sim, &rows), sim.readings().len()), (vec![Progress::Collected], 6), "{hears_first}");
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_restored_sender_learns_of_forgotten_mail_that_later_mail_of_its_channel_has_followed() {
    let mut sim = small_network(2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let rows = send_many(&mut sim, 3, 10);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    send_many(&mut sim, 3, 10);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(1));
    for channel in 0..100 {
        sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(channel), ..Mail::default() });
        sim.run_for(seconds(2));
    }
    assert!(count_of(&sim, "cursor forgotten") > 0);
    restart(&mut sim, RECIPIENT);
    sim.restore_backup(SENDER);
    sim.run_for(seconds(5));
    let next = sim.send(SENDER, RECIPIENT, 10);
    assert_read_within(&mut sim, next, seconds(5));
    sim.run_for(minutes(1));
    assert_eq!(fates(&sim, &rows), [Progress::Collected]);
    assert_no_breach_of_small_policy(&mut sim);
}
