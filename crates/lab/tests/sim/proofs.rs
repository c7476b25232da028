//! A sender is restored to the middle of a run. Only a digest proves to it that its mail has arrived.

use crate::mailboxes::{MAILBOX, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_planted::{Bug, plant};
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

fn breaches_with(bug: Bug, history: impl FnOnce() -> Sim) -> String {
    plant(Some(bug));
    let breaches = format!("{:?}", history().breaches());
    plant(None);
    breaches
}

/// Neither a backlog nor mail of other channels pushes a digest out.
#[test]
fn a_needless_doubt_after_a_restore_is_caught() {
    let history = |waiting, elsewhere| {
        let mut sim = small_network(2);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        send_many(&mut sim, waiting, 10);
        sim.run_for(seconds(1));
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        for _ in 0..elsewhere {
            sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(0), ..Mail::default() });
        }
        sim.send(SENDER, RECIPIENT, 10);
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        sim.run_for(minutes(1));
        sim.restore_backup(SENDER);
        sim.run_for(minutes(2));
        sim
    };
    for (waiting, elsewhere) in [(1, KEPT), (KEPT + 1, 0)] {
        assert_no_breach_of_small_policy(&mut history(waiting, elsewhere));
        let mut first = String::new();
        let breaches = breaches_with(Bug::SendersEndIgnored, || {
            let sim = history(waiting, elsewhere);
            first = format!("{} went from Pending to {IN_DOUBT:?}, though its fate is known", sim.id(0).unwrap());
            sim
        });
        assert!(breaches.contains(&first), "{breaches}");
    }
}

#[test]
fn a_mark_on_held_mail_that_was_sealed_after_its_recipient_was_online_again_is_caught() {
    let history = || {
        let mut sim = up(&workload());
        sim.run_for(seconds(10));
        restart(&mut sim, RECIPIENT);
        sim.run_for(seconds(10));
        introduce(&mut sim);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        let row = sim.send(SENDER, RECIPIENT, 10);
        await_held(&mut sim, &[row]);
        day(&mut sim);
        sim
    };
    assert_no_breach(&mut history());
    assert!(breaches_with(Bug::ReplayDoubtNeverEnds, history).contains("cannot be a repeat"));
}

/// Notes and files, of which some are cancelled before or after the backup, and some rejected or left in the inbox.
/// The restored sender must come to say of each what it said before the restore.
fn assert_restore_changes_no_fate(seed: u64, has_mailbox: bool) {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut sim = if has_mailbox { recipient_away(&workload()) } else { small_network(2) };
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let mut rows = Vec::new();
    let mut send_some = |sim: &mut Sim, rows: &mut Vec<usize>| {
        for _ in 0..random.usize(2..6) {
            rows.push(sim.send(SENDER, RECIPIENT, if random.u8(..8) == 0 { (4 << 20) + 5 } else { 10 }));
            sim.run_for(minutes(1));
            if random.u8(..4) == 0 {
                sim.cancel(rows[random.usize(..rows.len())]);
                sim.run_for(seconds(5));
            }
        }
    };
    send_some(&mut sim, &mut rows);
    let backed_up = rows.clone();
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    send_some(&mut sim, &mut rows);
    let meet = |sim: &mut Sim| {
        if has_mailbox {
            (0..3).for_each(|_| day(sim));
        } else {
            act(sim, [Action::Start(office(RECIPIENT))]);
            sim.run_for(minutes(3));
        }
    };
    meet(&mut sim);
    if !seed.is_multiple_of(3) {
        if has_mailbox {
            shift(&mut sim, RECIPIENT, seconds(10));
        }
        rows.iter().filter(|_| random.u8(..3) == 0).for_each(|row| sim.reject(*row, "no"));
        sim.run_for(seconds(5));
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        restart(&mut sim, RECIPIENT);
        meet(&mut sim);
    }
    // It no longer knows of a later cancel, so it may give another reason, or doubt.
    let fates = |sim: &Sim| {
        let arrival = |row: &usize| sim.progress(*row).filter(|it| !matches!(it, Progress::Failed { .. }));
        Vec::from_iter(backed_up.iter().map(arrival))
    };
    let (before, readings) = (fates(&sim), sim.readings().len());
    sim.restore_backup(SENDER);
    sim.run_for(minutes(1));
    meet(&mut sim);
    let after = fates(&sim);
    let is_kept = |(before, after): (&Option<_>, &Option<_>)| before.is_none() || before == after;
    assert!(before.iter().zip(&after).all(is_kept), "{seed}: {before:?} became {after:?}");
    assert!(after.iter().flatten().all(|it| it.is_settled() || *it == Progress::Delivered), "{seed}: {after:?}");
    let sent_after_all = before.iter().zip(&after).filter(|(before, after)| before.is_none() && after.is_some());
    assert_eq!(sim.readings().len(), readings + sent_after_all.count(), "{seed}");
    assert_eq!(count_of(&sim, "impersonated") + count_of(&sim, "held_mail_dropped"), 0, "{seed}");
    assert!(sim.breaches().is_empty(), "{seed}: {:#?}", sim.breaches());
}

#[test]
fn files_cancels_and_rejections_in_mid_run_keep_their_fates_through_a_restore() {
    (0..30).for_each(|seed| assert_restore_changes_no_fate(seed, false));
}

#[test]
fn files_cancels_and_rejections_that_go_by_a_mailbox_keep_their_fates_through_a_restore() {
    (0..3).for_each(|seed| assert_restore_changes_no_fate(seed, true));
}

/// Only the memory of the member that opened the inquiry has the sender's end, so it takes a second shift.
#[test]
fn a_restored_sender_learns_of_its_mail_though_members_fail_between_its_inquiry_and_the_receipt() {
    for wait_ms in [0, 400] {
        let mut sim = up(&workload());
        sim.found_members(RECIPIENT, 3, ms(5));
        sim.run_for(seconds(20));
        let cut = |sim: &mut Sim, is_cut| sim.seats().into_iter().for_each(|it| sim.cut_member_from_relays(it, is_cut));
        cut(&mut sim, true);
        let rows = send_many(&mut sim, 3, 10);
        await_held(&mut sim, &rows);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        let later = send_many(&mut sim, 3, 10);
        await_held(&mut sim, &later);
        act(&mut sim, [Action::Stop(office(SENDER))]);
        cut(&mut sim, false);
        sim.run_for(minutes(3));
        cut(&mut sim, true);
        sim.restore_backup(SENDER);
        for round in 0..2 {
            sim.run_for(minutes(3));
            act(&mut sim, [Action::Stop(office(SENDER))]);
            let taken = count_of(&sim, "parcel taken");
            cut(&mut sim, false);
            if round == 0 {
                sim.run_until(minutes(3), |sim| count_of(sim, "parcel taken") > taken);
                sim.run_for(ms(wait_ms));
                for seat in sim.seats() {
                    sim.drop_from_view(seat);
                    sim.run_for(ms(200));
                    sim.readmit(seat);
                    sim.run_for(ms(200));
                }
            }
            sim.run_for(minutes(3));
            cut(&mut sim, true);
            act(&mut sim, [Action::Start(office(SENDER))]);
            sim.run_for(minutes(1));
        }
        assert_eq!((fates(&sim, &rows), sim.readings().len()), (vec![Progress::Collected], 6), "{wait_ms}");
        assert_no_breach(&mut sim);
    }
}
