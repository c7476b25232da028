//! Nothing at a mailbox that cannot be taken holds up other held mail, and nothing passes that should not.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::sealing_keys::set_day;
use crate::support::*;
use splitmesh_lab::sim::{Mail, Sim};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::Frame;

const MIB: usize = 1 << 20;

fn hold_after_a_restart(sim: &mut Sim, bytes: usize, channel: u8) -> usize {
    act(sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
    let row = sim.send_as(SENDER, RECIPIENT, bytes, Mail { channel: Some(channel.into()), ..Mail::default() });
    await_held(sim, &[row]);
    row
}

#[test]
fn a_file_without_room_holds_up_only_the_later_mail_of_its_channel() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(30 * MIB as u64));
    let mail = [(500_000, 0), (20 * MIB, 0), (10, 0), (9 * MIB, 1), (10, 1), (10, 2)];
    let rows = mail.map(|(bytes, channel)| hold_after_a_restart(&mut sim, bytes, channel));
    restart(&mut sim, MAILBOX);
    shift(&mut sim, RECIPIENT, minutes(3));
    assert_eq!(rows_read(&sim), [0, 5, 3, 4].map(|nth| rows[nth]));
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(100 * MIB as u64));
    sim.run_for(minutes(3));
    assert_eq!(rows_read(&sim)[4..], rows[1..3]);
    assert_no_breach(&mut sim);
}

#[test]
fn mail_is_held_to_its_deadline_though_earlier_mail_expires_or_is_cancelled() {
    let mut sim = recipient_away(&workload());
    let rows = [7, 50, 90, 7, 90, 90].map(|days| {
        act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))].into_iter().filter(|_| days == 50));
        let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(days * 24 * 60));
        await_held(&mut sim, &[row]);
        row
    });
    sim.cancel(rows[4]);
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(SENDER))]);
    set_day(&mut sim, 60);
    restart(&mut sim, MAILBOX);
    sim.run_for(minutes(2));
    day(&mut sim);
    assert_eq!(rows_read(&sim), [rows[2], rows[5]]);
    day(&mut sim);
    let expired = Some(Progress::Failed { reason: Reason::Deadline, maybe_delivered: false });
    assert_eq!([0, 1, 3].map(|nth| sim.progress(rows[nth])), [expired; 3]);
    assert_eq!([2, 5].map(|nth| sim.progress(rows[nth])), [Some(Progress::Collected); 2]);
}

#[test]
fn copies_that_are_kept_long_do_not_pile_up() {
    let mut sim = recipient_away(&workload());
    let row = sim.send_within(SENDER, RECIPIENT, 100_000, minutes(900 * 24 * 60));
    await_held(&mut sim, &[row]);
    for today in (25..800).step_by(50) {
        set_day(&mut sim, today);
        [MAILBOX, SENDER].into_iter().for_each(|office| restart(&mut sim, office));
        sim.run_for(minutes(1));
        let copies = sim.unsettled(MAILBOX).filter(|parcel| parcel.body_len > 100_000).count();
        assert!((1..=2).contains(&copies), "{copies} on day {today}");
    }
}

#[test]
fn held_mail_does_not_outrun_the_news_that_its_sender_is_revoked() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    shift(&mut sim, RECIPIENT, minutes(1));
    sim.set_filter(Some(Box::new(|to, frame| to != Node::Office(RECIPIENT) || matches!(frame, Frame::Deliver { .. }))));
    let revocation = sim.revoke(SENDER).unwrap();
    sim.hand_over(Node::Office(THIRD), &revocation);
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    sim.run_for(seconds(3));
    sim.set_filter(None);
    sim.run_for(minutes(2));
    assert_eq!((rows_read(&sim), sim.unsettled(MAILBOX).count()), (vec![], 0));
}
