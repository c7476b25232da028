//! Two incarnations of a sender whose disks know nothing of each other: which came first must be proved, or the mail fails.

use crate::mailboxes::{self, MAILBOX};
use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::Frame;

const MANY_STARTS: usize = 16;

fn reboot(sim: &mut Sim) {
    sim.cut_power(Node::Office(SENDER));
    act(sim, [Action::Start(office(SENDER))]);
}

/// Leaves the recipient down.
fn accept_while_recipient_is_away(sim: &mut Sim) -> usize {
    act(sim, [Action::Kill(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 2_000);
    sim.run_for(seconds(5));
    row
}

/// Brings the recipient back, and sends one more.
fn resume(sim: &mut Sim) -> usize {
    act(sim, [Action::Start(office(RECIPIENT))]);
    introduce(sim)
}

fn is_superseded(sim: &Sim, row: usize) -> bool {
    matches!(sim.progress(row), Some(Progress::Failed { reason: Reason::Superseded, .. }))
}

#[test]
fn a_replaced_disk_claims_its_epoch_at_once_though_an_operator_is_down() {
    let mut sim = network(2);
    let first = introduce(&mut sim);
    act(
        &mut sim,
        [Action::Kill(office(RECIPIENT)), Action::Kill(Target::Operator(0)), Action::Wipe { office: SENDER }],
    );
    let second = sim.send(SENDER, RECIPIENT, 2_000);
    sim.run_for(seconds(1));
    assert_eq!(sim.progress(second), Some(Progress::Pending));
    reboot(&mut sim);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert!(sim.settle(minutes(1)));
    assert_eq!((rows_read(&sim), sim.progress(second)), (vec![first, second], Some(Progress::Collected)));
    assert_no_breach(&mut sim);
}

#[test]
fn mail_that_a_restore_revives_after_a_wipe_fails_and_does_not_follow_later_mail() {
    for reboots in [false, true] {
        let mut sim = network(2);
        let revived = accept_while_recipient_is_away(&mut sim);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        if reboots {
            reboot(&mut sim);
        }
        act(&mut sim, [Action::Wipe { office: SENDER }]);
        let later = resume(&mut sim);
        act(&mut sim, [Action::Restore { office: SENDER }]);
        let last = introduce(&mut sim);
        assert!(is_superseded(&sim, revived));
        assert_eq!(rows_read(&sim), [later, last]);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn the_old_mail_of_a_key_that_is_brought_back_does_not_follow_its_successors() {
    let mut sim = network(2);
    let revived = accept_while_recipient_is_away(&mut sim);
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.succeed(SENDER, false).unwrap();
    let later = resume(&mut sim);
    sim.bring_back(SENDER).unwrap();
    let last = introduce(&mut sim);
    assert_eq!(rows_read(&sim), [later, last]);
    assert!(is_superseded(&sim, revived));
    assert_no_breach(&mut sim);
}

#[test]
fn mail_that_a_key_accepts_after_its_return_outlives_a_restart() {
    for is_by_mailbox in [false, true] {
        let mut sim = if is_by_mailbox { up(&mailboxes::workload()) } else { network(2) };
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        sim.succeed(SENDER, false).unwrap();
        let earlier = introduce(&mut sim);
        act(&mut sim, is_by_mailbox.then_some(Action::Kill(office(MAILBOX))));
        sim.bring_back(SENDER).unwrap();
        let waiting = accept_while_recipient_is_away(&mut sim);
        reboot(&mut sim);
        if is_by_mailbox {
            act(&mut sim, [Action::Start(office(MAILBOX))]);
            mailboxes::await_held(&mut sim, &[waiting]);
            act(&mut sim, [Action::Stop(office(SENDER))]);
        }
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        sim.run_for(minutes(1));
        assert_eq!(rows_read(&sim), [earlier, waiting]);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_key_that_is_brought_back_sends_only_new_mail_past_its_successors_by_mailbox() {
    let mut sim = up(&mailboxes::workload());
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Kill(office(MAILBOX))]);
    let revived = accept_while_recipient_is_away(&mut sim);
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.succeed(SENDER, false).unwrap();
    let later = resume(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(MAILBOX))]);
    sim.bring_back(SENDER).unwrap();
    mailboxes::await_held(&mut sim, &[revived]);
    (0..3).for_each(|_| mailboxes::day(&mut sim));
    assert!(is_superseded(&sim, revived), "{:?}", sim.progress(revived));
    act(&mut sim, [Action::Start(office(SENDER))]);
    let last = sim.send(SENDER, RECIPIENT, 10);
    mailboxes::await_held(&mut sim, &[last]);
    mailboxes::day(&mut sim);
    assert_eq!(rows_read(&sim), [later, last]);
    assert_no_breach(&mut sim);
}

#[test]
fn a_revived_incarnation_does_not_follow_later_mail_however_many_starts_ago_it_was() {
    let mut sim = network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let revived = sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(5));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    for _ in 0..MANY_STARTS {
        restart(&mut sim, SENDER);
        introduce(&mut sim);
    }
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    introduce(&mut sim);
    act(&mut sim, [Action::Restore { office: SENDER }]);
    introduce(&mut sim);
    assert_eq!(sim.progress(revived), Some(Progress::DeliveredButLost));
    assert!(rows_read(&sim).is_sorted());
    assert_no_breach(&mut sim);
}

#[test]
fn mail_accepted_on_a_new_or_restored_disk_outlives_a_restart_before_its_recipient_is_online() {
    let replacements: [fn(&mut Sim); 4] = [
        |sim| act(sim, [Action::Wipe { office: SENDER }]),
        |sim| sim.restore_backup(SENDER),
        |sim| sim.succeed(SENDER, false).unwrap(),
        |sim| {
            act(sim, [Action::Wipe { office: SENDER }]);
            for _week in 0..3 {
                sim.run_for(minutes(7 * 24 * 60));
                reboot(sim);
            }
        },
    ];
    for replace in replacements {
        let mut sim = small_network(2);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        reboot(&mut sim);
        let first = introduce(&mut sim);
        act(&mut sim, [Action::Kill(office(RECIPIENT))]);
        reboot(&mut sim);
        replace(&mut sim);
        let waiting = accept_while_recipient_is_away(&mut sim);
        reboot(&mut sim);
        let last = resume(&mut sim);
        assert_eq!(rows_read(&sim), [first, waiting, last]);
        assert_no_breach_of_small_policy(&mut sim);
    }
}

#[test]
fn both_offices_say_that_a_store_with_a_backlog_was_lost() {
    let mut sim = network(2);
    introduce(&mut sim);
    accept_while_recipient_is_away(&mut sim);
    act(&mut sim, [Action::Wipe { office: SENDER }]);
    resume(&mut sim);
    assert_eq!(["store_replaced", "outbox_lost", "sender_replaced"].map(|warning| count_of(&sim, warning)), [1; 3]);
}

/// Leaves a message from an ended incarnation that never reached a relay, and so has no epoch to show.
fn accept_without_proof(sim: &mut Sim) -> usize {
    introduce(sim);
    act(sim, [Action::Cut(office(SENDER)), Action::Wipe { office: SENDER }]);
    let unproved = accept_while_recipient_is_away(sim);
    restart(sim, SENDER);
    act(sim, [Action::Heal(office(SENDER))]);
    unproved
}

#[test]
fn mail_from_an_incarnation_that_never_reached_a_relay_fails_visibly_and_later_mail_flows() {
    let mut sim = network(2);
    let unproved = accept_without_proof(&mut sim);
    let last = resume(&mut sim);
    assert!(is_superseded(&sim, unproved));
    assert_eq!(rows_read(&sim).last(), Some(&last));
    assert_no_breach(&mut sim);
}

#[test]
fn reboots_alone_fail_nothing_however_many_the_recipient_sleeps_through() {
    let mut sim = network(2);
    introduce(&mut sim);
    for _ in 0..MANY_STARTS {
        reboot(&mut sim);
        accept_while_recipient_is_away(&mut sim);
    }
    resume(&mut sim);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_recipient_restored_from_many_boots_ago_gets_back_what_was_not_collected() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    for _ in 0..MANY_STARTS {
        reboot(&mut sim);
        introduce(&mut sim);
    }
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(5));
    reboot(&mut sim);
    act(&mut sim, [Action::Restore { office: RECIPIENT }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_revived_message_that_an_unbroken_recipient_never_had_is_not_said_to_be_maybe_delivered() {
    let mut sim = network(2);
    introduce(&mut sim);
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Cut(office(RECIPIENT))]);
    let revived = sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }, Action::Wipe { office: SENDER }]);
    act(&mut sim, [Action::Heal(office(RECIPIENT))]);
    introduce(&mut sim);
    act(&mut sim, [Action::Restore { office: SENDER }]);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.progress(revived), Some(Progress::Failed { reason: Reason::Superseded, maybe_delivered: false }));
    assert_no_breach(&mut sim);
}

/// Loses every ack in which `row`'s queue has got anywhere, and then has one more message read.
fn hide_fate_of(sim: &mut Sim, row: usize) -> usize {
    let hidden = Some(sim.id(row).unwrap().incarnation);
    filter_control(sim, RECIPIENT, SENDER, move |control| {
        !control.ack.iter().flat_map(|ack| &ack.queues).any(|queue| queue.ended == hidden && queue.next > 0)
    });
    act(sim, [Action::Start(office(RECIPIENT))]);
    let last = sim.send(SENDER, RECIPIENT, 10);
    assert!(sim.run_until(minutes(1), |sim| rows_read(sim).contains(&last)));
    last
}

#[test]
fn mail_that_was_overtaken_for_want_of_proof_is_not_sent_to_a_recipient_that_forgets_that() {
    let mut sim = network(2);
    let overtaken = accept_without_proof(&mut sim);
    hide_fate_of(&mut sim, overtaken);
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    restart(&mut sim, SENDER);
    sim.set_filter(None);
    assert!(sim.settle(minutes(2)) && is_superseded(&sim, overtaken));
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_takes_no_receipt_for_a_later_incarnation_before_it_knows_the_fate_of_an_earlier_one() {
    let mut sim = network(2);
    let first = accept_while_recipient_is_away(&mut sim);
    restart(&mut sim, SENDER);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    let second = hide_fate_of(&mut sim, first);
    sim.run_for(ms(100));
    // This one's receipt has no news of the first queue, and so it gets through.
    let last = hide_fate_of(&mut sim, first);
    sim.run_for(seconds(1));
    assert_eq!([first, second, last].map(|row| sim.progress(row)), [Some(Progress::Pending); 3]);
    sim.set_filter(None);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn a_recipient_that_learns_late_of_the_epoch_that_its_mail_came_from_reports_no_loss() {
    let mut sim = network(2);
    let is_roster = |frame: &Frame| matches!(frame, Frame::Update(_));
    sim.set_filter(Some(Box::new(move |node, frame| node != Node::Office(RECIPIENT) || !is_roster(frame))));
    act(&mut sim, [Action::Wipe { office: SENDER }]);
    sim.run_for(seconds(10));
    introduce(&mut sim);
    for which in [SENDER, RECIPIENT] {
        act(&mut sim, [Action::Stop(office(which)), Action::Start(office(which))]);
    }
    act(&mut sim, [Action::Cut(office(SENDER))]);
    sim.set_filter(None);
    sim.run_for(minutes(1));
    assert_eq!(["store_replaced", "sender_replaced"].map(|warning| count_of(&sim, warning)), [1, 0]);
}

#[test]
fn after_a_thief_has_claimed_the_last_epoch_mail_flows_and_a_new_key_claims_again() {
    assert_wiped_sender_is_read_after_the_last_epoch(true);
}

/// Expected to fail: no number is left under that key.
#[test]
#[should_panic(expected = "it has no epoch")]
fn after_a_thief_has_claimed_the_last_epoch_the_same_key_claims_again() {
    assert_wiped_sender_is_read_after_the_last_epoch(false);
}

fn assert_wiped_sender_is_read_after_the_last_epoch(gets_new_key: bool) {
    let mut sim = small_network(2);
    let last = splitmesh_roster::Epoch { number: u32::MAX, id: 7 << 32 };
    let claim = sim.founded().roster.sign_epoch(&sim.founded().offices[SENDER], last).unwrap();
    assert!(sim.hand_over(splitmesh_lab::workload::Node::Office(RECIPIENT), &claim));
    sim.run_for(seconds(10));
    restart(&mut sim, SENDER);
    introduce(&mut sim);

    // Only an epoch proves that mail from a wiped disk, held over a restart, is later than what has arrived.
    if gets_new_key {
        sim.succeed(SENDER, false).unwrap();
    }
    sim.run_for(minutes(1));
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Wipe { office: SENDER }]);
    sim.run_for(minutes(1));
    let row = sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(1));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert!(sim.header(SENDER).epoch_state.is_held(), "it has no epoch");
    assert_read_within(&mut sim, row, minutes(2));
}

#[test]
fn a_new_store_can_follow_mail_that_the_last_sent_while_its_roster_was_behind() {
    use crate::mailboxes::{THIRD, await_held, day, workload};
    use splitmesh_lab::workload::Node;
    use splitmesh_protocol::wire::Frame;
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Wipe { office: THIRD }]);
    sim.run_for(seconds(10));
    sim.set_filter(Some(Box::new(|at, frame| at != Node::Office(SENDER) || !matches!(frame, Frame::Update(_)))));
    act(&mut sim, [Action::Start(office(SENDER))]);
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(5));
    sim.set_filter(None);
    assert!(sim.settle(minutes(2)));
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Wipe { office: SENDER }]);
    sim.run_for(seconds(30));
    let row = sim.send(SENDER, RECIPIENT, 10);
    await_held(&mut sim, &[row]);
    day(&mut sim);
    assert_eq!(sim.progress(row), Some(Progress::Collected));
}

/// Its payloads have the signatures of a key that has ended, and never change.
#[test]
fn mail_that_was_keyed_before_its_sender_got_a_new_key_arrives() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    send_many(&mut sim, 3, 2_000);
    sim.run_for(seconds(2));
    assert!(sim.unsettled(SENDER).all(|message| message.keyed));
    sim.succeed(SENDER, true).unwrap();
    sim.set_filter(None);
    sim.send(SENDER, RECIPIENT, 2_000);
    assert_all_delivered(&mut sim, minutes(1));
}
