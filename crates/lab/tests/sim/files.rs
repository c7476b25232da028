//! A large file is one message, on both routes and at members.

use crate::mailboxes::{THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Options, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::{Activity, MessageId};
use std::time::Duration;

const MIB: usize = 1 << 20;
/// Of five pieces.
const FILE: usize = 16 * MIB + 5;

fn in_channel(channel: usize) -> Mail {
    Mail { channel: Some(channel), ..Mail::default() }
}

#[track_caller]
fn await_pieces(sim: &mut Sim, count: u64) {
    assert!(sim.run_until(minutes(10), |sim| sim.header(RECIPIENT).inbox_pieces >= count));
}

fn leave_room(sim: &mut Sim, mib: usize) {
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some((mib * MIB) as u64));
}

fn set_reader(sim: &mut Sim, reader: Reader) {
    sim.set_faults(RECIPIENT, |office| office.reader = reader);
}

#[track_caller]
fn assert_nothing_is_left(sim: &mut Sim) {
    assert!(sim.settle(minutes(10)), "{:?}", sim.unsettled(SENDER).collect::<Vec<_>>());
    assert_eq!((sim.header(SENDER).outbox_bytes, sim.header(RECIPIENT).inbox_messages), (0, 0));
    assert_no_breach(sim);
}

#[test]
fn a_file_is_shown_once_whole_and_in_its_place_through_crashes() {
    let mut sim = network(2);
    let rows = [10, FILE, 10].map(|bytes| sim.send(SENDER, RECIPIENT, bytes));
    for (pieces, crashes) in [(1, RECIPIENT), (2, SENDER)] {
        await_pieces(&mut sim, pieces);
        assert_eq!((sim.header(RECIPIENT).inbox_entries(), sim.progress(rows[1])), (0, Some(Progress::Pending)));
        restart(&mut sim, crashes);
    }
    assert_all_delivered(&mut sim, minutes(10));
    assert_eq!(rows_read(&sim), rows);
}

#[test]
fn a_cancel_halfway_frees_the_outbox_at_once_and_the_inbox_on_contact() {
    let mut sim = network(2);
    let row = sim.send(SENDER, RECIPIENT, 4 * FILE);
    await_pieces(&mut sim, 2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.cancel(row);
    sim.run_for(seconds(1));
    assert_eq!((sim.progress(row), sim.header(SENDER).outbox_bytes), (Some(Progress::Withheld(Reason::Cancelled)), 0));
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    let later = sim.send(SENDER, RECIPIENT, 10);
    assert_nothing_is_left(&mut sim);
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false }));
    assert_eq!(rows_read(&sim), [later]);
}

#[test]
fn a_deadline_halfway_fails_the_file_though_its_sender_restarts() {
    let mut sim = network(2);
    let row = sim.send_within(SENDER, RECIPIENT, 4 * FILE, minutes(10));
    await_pieces(&mut sim, 2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.run_for(minutes(11));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Deadline, maybe_delivered: false }));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_nothing_is_left(&mut sim);
    assert!(rows_read(&sim).is_empty());
}

#[test]
fn one_unreadable_piece_at_its_sender_fails_the_whole_file() {
    let mut sim = network(2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, FILE);
    sim.run_for(minutes(1));
    let id = sim.id(row).unwrap();
    sim.damage(MessageId { seq: id.seq - 2, ..id });
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_nothing_is_left(&mut sim);
    assert!(matches!(sim.progress(row), Some(Progress::Failed { reason: Reason::Corrupt, .. })));
    assert!(rows_read(&sim).is_empty());
}

#[test]
fn a_recipient_gets_a_file_again_after_it_has_lost_its_disk_or_a_piece() {
    let mut sim = network(2);
    set_reader(&mut sim, Reader::Away);
    let row = sim.send(SENDER, RECIPIENT, FILE);
    for pieces in [2, 4] {
        await_pieces(&mut sim, pieces);
        act(&mut sim, [Action::Kill(office(RECIPIENT)), Action::Wipe { office: RECIPIENT }]);
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
    }
    assert!(sim.run_until(minutes(10), |sim| sim.header(RECIPIENT).inbox_entries() == 1));
    let id = sim.id(row).unwrap();
    sim.damage_in_inbox(MessageId { seq: id.seq - 3, ..id });
    set_reader(&mut sim, Reader::Collects);
    assert_all_delivered(&mut sim, minutes(10));
    assert_eq!(count_of(&sim, "damaged body fetched again"), 1);
}

#[test]
fn a_file_needs_room_once_and_one_without_room_stops_no_other_channel() {
    let mut sim = network(2);
    leave_room(&mut sim, 40);
    let file = sim.send(SENDER, RECIPIENT, 40 * MIB);
    sim.run_for(minutes(2));
    let id = sim.id(file).unwrap();
    assert_eq!((sim.header(RECIPIENT).inbox_messages, id.seq), (0, 9));
    assert_eq!(sim.activity(file), Some(Activity::Waiting(Reason::RecipientFull)));
    let note = sim.send_as(SENDER, RECIPIENT, 3 * MIB, in_channel(0));
    assert_read_within(&mut sim, note, minutes(1));
    leave_room(&mut sim, 57);
    assert_all_delivered(&mut sim, minutes(10));
}

#[test]
fn files_that_do_not_fit_together_come_in_turn() {
    let mut sim = network(4);
    leave_room(&mut sim, 42);
    for sender in [SENDER, 2, 3] {
        sim.send(sender, RECIPIENT, 24 * MIB);
    }
    assert_all_delivered(&mut sim, minutes(20));
}

#[test]
fn held_files_that_do_not_fit_together_come_in_turn() {
    let mut sim = recipient_away(&workload());
    leave_room(&mut sim, 42);
    let rows = [SENDER, THIRD].map(|sender| sim.send(sender, RECIPIENT, 24 * MIB));
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Stop(office(THIRD))]);
    shift(&mut sim, RECIPIENT, minutes(10));
    assert_eq!(sim.readings().len(), 2);
    day(&mut sim);
    assert_eq!(sim.progress(rows[0]), Some(Progress::Collected));
    assert_no_breach(&mut sim);
}

#[test]
fn one_senders_held_files_do_not_wait_for_each_other() {
    let mut sim = recipient_away(&workload());
    leave_room(&mut sim, 42);
    // With the recipient known to be away, neither is keyed, and their pieces take turns to the mailbox.
    let note = sim.send(SENDER, RECIPIENT, 10);
    await_held(&mut sim, &[note]);
    sim.run_for(minutes(5));
    let rows = [0, 1].map(|channel| sim.send_as(SENDER, RECIPIENT, 24 * MIB, in_channel(channel)));
    await_held(&mut sim, &rows);
    for _ in 0..3 {
        for on in [RECIPIENT, SENDER] {
            act(&mut sim, [Action::Stop(office(SENDER + RECIPIENT - on))]);
            sim.run_for(minutes(1));
            shift(&mut sim, on, minutes(5));
        }
    }
    assert_eq!(rows.map(|row| sim.progress(row)), [Some(Progress::Collected); 2]);
    assert_no_breach(&mut sim);
}

#[test]
fn a_revoked_senders_pieces_are_erased_at_once() {
    let mut sim = network(2);
    sim.send(SENDER, RECIPIENT, 4 * FILE);
    await_pieces(&mut sim, 2);
    act(&mut sim, [Action::Kill(office(SENDER))]);
    sim.run_for(minutes(10));
    let update = sim.revoke(SENDER).unwrap();
    sim.hand_over(Node::Office(RECIPIENT), &update);
    assert!(sim.run_until(seconds(10), |sim| sim.header(RECIPIENT).inbox_messages == 0));
}

#[test]
fn a_sender_that_goes_back_to_the_middle_of_a_file_sends_it_once() {
    for restored_at in [4, 5] {
        let mut sim = Sim::new(&uniform_workload(12, 72, 2), Options::new(1)).unwrap();
        sim.use_real_stores(minutes(600), None).unwrap();
        sim.bring_up();
        sim.send(SENDER, RECIPIENT, FILE);
        await_pieces(&mut sim, 1);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        assert!(sim.run_until(minutes(5), |sim| sim.header(RECIPIENT).received >= restored_at));
        sim.restore_backup(SENDER);
        assert_all_delivered(&mut sim, minutes(10));
    }
}

#[test]
fn a_held_file_without_room_stops_no_other_channel() {
    let mut sim = recipient_away(&workload());
    leave_room(&mut sim, 20);
    let rows = [(FILE, 0), (10, 1)].map(|(bytes, channel)| {
        let row = sim.send_as(SENDER, RECIPIENT, bytes, in_channel(channel));
        await_held(&mut sim, &[row]);
        row
    });
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(10));
    assert_eq!(rows_read(&sim), [rows[1]], "the other channel's mail waits");
}

#[test]
fn a_cancel_ends_the_wait_of_a_held_file_that_never_fits() {
    let mut sim = recipient_away(&workload());
    leave_room(&mut sim, 20);
    let rows = [sim.send(SENDER, RECIPIENT, FILE), sim.send(SENDER, RECIPIENT, 10)];
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(2));
    assert!(rows_read(&sim).is_empty());
    day(&mut sim);
    sim.cancel(rows[0]);
    sim.run_for(minutes(1));
    shift(&mut sim, RECIPIENT, minutes(5));
    day(&mut sim);
    assert!(matches!(sim.progress(rows[0]), Some(Progress::Failed { reason: Reason::Cancelled, .. })));
    assert_eq!(rows_read(&sim), [rows[1]]);
    assert_no_breach(&mut sim);
}

#[test]
fn the_pieces_of_a_sender_that_has_lost_its_disk_give_way_to_its_next_file() {
    let mut sim = network(2);
    leave_room(&mut sim, 42);
    sim.send(SENDER, RECIPIENT, 24 * MIB);
    await_pieces(&mut sim, 3);
    act(&mut sim, [Action::Kill(office(SENDER)), Action::Wipe { office: SENDER }, Action::Start(office(SENDER))]);
    sim.run_for(minutes(1));
    let again = sim.send_as(SENDER, RECIPIENT, 24 * MIB, in_channel(0));
    assert_nothing_is_left(&mut sim);
    assert_eq!(rows_read(&sim), [again]);
}

#[test]
fn the_pieces_of_a_silent_sender_leave_room_for_other_mail_and_expire_after_their_deadline() {
    let mut sim = network(3);
    sim.configure(RECIPIENT, |config| {
        std::sync::Arc::make_mut(&mut config.tuning).office.unfinished_file_life = minutes(30)
    });
    leave_room(&mut sim, 42);
    sim.send_within(SENDER, RECIPIENT, 24 * MIB, minutes(60));
    await_pieces(&mut sim, 4);
    act(&mut sim, [Action::Kill(office(SENDER))]);
    restart(&mut sim, RECIPIENT);
    let rows = [sim.send(2, RECIPIENT, 8 * MIB), sim.send(2, RECIPIENT, 24 * MIB)];
    sim.run_for(minutes(55));
    assert_eq!(rows_read(&sim), rows[..1]);
    sim.run_for(minutes(10));
    assert_eq!((rows_read(&sim), sim.header(RECIPIENT).inbox_messages), (rows.to_vec(), 0));
    assert_no_breach(&mut sim);
}

/// Gives the row of a file whose sender has been silent for over an hour.
fn leave_half_a_file(sim: &mut Sim) -> usize {
    leave_room(sim, 42);
    let row = sim.send(SENDER, RECIPIENT, 24 * MIB);
    await_pieces(sim, 3);
    act(sim, [Action::Kill(office(SENDER))]);
    sim.run_for(minutes(61));
    row
}

#[test]
fn a_silent_senders_file_gives_way_to_one_that_then_fits_and_still_arrives() {
    for restarts in [false, true] {
        let mut sim = Sim::new(&uniform_workload(12, 72, 3), Options::new(1)).unwrap();
        sim.use_real_stores(minutes(600), None).unwrap();
        sim.bring_up();
        let first = leave_half_a_file(&mut sim);
        let too_large = sim.send_as(2, RECIPIENT, 30 * MIB, in_channel(0));
        sim.run_for(minutes(5));
        assert!(sim.header(RECIPIENT).inbox_pieces >= 3);
        let second = sim.send(2, RECIPIENT, 24 * MIB);
        assert_read_within(&mut sim, second, minutes(5));
        sim.cancel(too_large);
        if restarts {
            restart(&mut sim, RECIPIENT);
        }
        act(&mut sim, [Action::Start(office(SENDER))]);
        assert_nothing_is_left(&mut sim);
        assert_eq!((rows_read(&sim), sim.progress(first)), (vec![second, first], Some(Progress::Collected)));
    }
}

/// A file counts as idle after three minutes. The sender's is half received, and that one is off.
fn stalled_file(members: Option<u16>) -> Sim {
    let mut sim = network(3);
    sim.configure(RECIPIENT, |config| {
        std::sync::Arc::make_mut(&mut config.tuning).office.idle_file_patience = minutes(3)
    });
    restart(&mut sim, RECIPIENT);
    members.into_iter().for_each(|count| sim.found_members(RECIPIENT, count, Duration::ZERO));
    sim.run_for(minutes(1));
    leave_room(&mut sim, 50);
    sim.send(SENDER, RECIPIENT, 32 * MIB);
    await_pieces(&mut sim, 2);
    act(&mut sim, [Action::Kill(office(SENDER))]);
    sim
}

#[test]
fn a_file_that_only_trickles_gives_way_too() {
    let gives_way = |trickles| {
        let mut sim = stalled_file(None);
        let second = sim.send(2, RECIPIENT, 32 * MIB);
        for _ in 0..5 {
            sim.run_for(minutes(2));
            if trickles {
                let pieces = sim.header(RECIPIENT).inbox_pieces;
                act(&mut sim, [Action::Start(office(SENDER))]);
                await_pieces(&mut sim, pieces + 1);
                act(&mut sim, [Action::Kill(office(SENDER))]);
            }
        }
        rows_read(&sim).contains(&second)
    };
    assert!(gives_way(false));
    assert!(gives_way(true), "the trickling file keeps its room");
}

#[test]
fn a_silent_senders_file_gives_way_to_one_at_another_member() {
    let gives_way = |members| {
        let mut sim = stalled_file(Some(members));
        let second = sim.send(2, RECIPIENT, 32 * MIB);
        sim.run_for(minutes(10));
        rows_read(&sim) == [second]
    };
    assert!(gives_way(1));
    assert!(gives_way(3), "the other member's file keeps its room");
}

#[test]
fn a_file_that_gave_way_comes_again_by_mailbox_or_can_be_cancelled() {
    for cancels in [false, true] {
        let mut sim = up(&workload());
        let first = leave_half_a_file(&mut sim);
        let second = sim.send(THIRD, RECIPIENT, 24 * MIB);
        assert_read_within(&mut sim, second, minutes(5));
        if cancels {
            act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(SENDER))]);
            sim.run_for(seconds(1));
            sim.cancel(first);
        }
        for on in [SENDER, RECIPIENT].repeat(3) {
            act(&mut sim, [Action::Stop(office(SENDER + RECIPIENT - on))]);
            sim.run_for(minutes(1));
            shift(&mut sim, on, minutes(5));
        }
        assert_eq!(rows_read(&sim), [second, first][..2 - usize::from(cancels)]);
        assert_eq!(sim.header(RECIPIENT).inbox_messages, 0);
        assert!(sim.progress(first).is_some_and(Progress::is_settled));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn files_that_give_way_to_each_other_outlast_random_crashes() {
    let mut erasures = 0;
    for seed in 0..12 {
        let (mut sim, mut random) = (up(&workload()), fastrand::Rng::with_seed(seed));
        sim.configure(RECIPIENT, |config| {
            std::sync::Arc::make_mut(&mut config.tuning).office.idle_file_patience = seconds(10)
        });
        leave_room(&mut sim, 34);
        let rows = [SENDER, THIRD].map(|sender| sim.send(sender, RECIPIENT, FILE));
        for _ in 0..8 {
            let received = sim.header(RECIPIENT).received;
            sim.run_until(seconds(30), |sim| sim.header(RECIPIENT).received > received);
            let which = [SENDER, THIRD, RECIPIENT][random.usize(..3)];
            act(&mut sim, [Action::Kill(office(which))]);
            sim.run_until(seconds(random.u64(..90)), |sim| sim.header(RECIPIENT).received > received + 2);
            act(&mut sim, [Action::Start(office(which))]);
        }
        assert_nothing_is_left(&mut sim);
        assert_eq!(rows.map(|row| sim.progress(row)), [Some(Progress::Collected); 2], "seed {seed}");
        erasures += count_of(&sim, "idle file gave way");
    }
    assert!(erasures > 0);
}

#[test]
fn a_file_passes_between_members_that_die_halfway() {
    let mut sim = network(2);
    [SENDER, RECIPIENT].into_iter().for_each(|office| sim.found_members(office, 3, Duration::ZERO));
    sim.run_for(seconds(5));
    sim.send(SENDER, RECIPIENT, 2 * FILE);
    for (pieces, seat) in (1..).zip(sim.seats()) {
        sim.run_until(minutes(5), |sim| sim.header(RECIPIENT).received >= pieces);
        sim.kill_member(seat, true);
        sim.drop_from_view(seat);
        sim.run_for(seconds(1));
        sim.restart_member(seat);
    }
    assert_all_delivered(&mut sim, minutes(10));
}

#[test]
fn rejected_mail_reads_so_with_its_words_on_both_routes() {
    for is_direct in [true, false] {
        let mut sim = if is_direct { up(&workload()) } else { recipient_away(&workload()) };
        set_reader(&mut sim, Reader::Peeks);
        let mut rows = send_many(&mut sim, 300, 10);
        rows.push(sim.send(SENDER, RECIPIENT, 9 * MIB));
        if !is_direct {
            await_held(&mut sim, &rows);
            shift(&mut sim, RECIPIENT, seconds(1));
        }
        assert!(sim.run_until(minutes(5), |sim| sim.readings().len() == rows.len()));
        let words = |row: usize| (row % 3 != 1).then(|| format!("{row:é<125}"));
        rows.iter().for_each(|row| words(*row).into_iter().for_each(|words| sim.reject(*row, &words)));
        sim.run_for(ms(100));
        restart(&mut sim, RECIPIENT);
        set_reader(&mut sim, Reader::Collects);
        if !is_direct {
            (0..3).for_each(|_| day(&mut sim));
        }
        assert!(sim.settle(minutes(10)));
        for row in rows {
            let progress = if words(row).is_some() { Progress::Rejected } else { Progress::Collected };
            assert_eq!((sim.progress(row), sim.rejection(row)), (Some(progress), words(row).as_deref()));
        }
        assert_no_breach(&mut sim);
    }
}

/// Whatever happens, the checker holds, every file settles, and no piece stays behind.
#[test]
fn files_outlast_random_crashes_rollbacks_and_cancels() {
    const SEEDS: u64 = 3;
    let mut dropped = 0;
    for (seed, is_noticed) in (0..SEEDS).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut sim, mut random) = (up(&workload()), fastrand::Rng::with_seed(seed));
        sim.run_for(seconds(10));
        let mut rows = Vec::new();
        for _ in 0..12 {
            if rows.len() < 4 {
                let (bytes, channel) = ([10, 9 * MIB, 13 * MIB][random.usize(..3)], random.usize(..2));
                rows.push(sim.send_as(SENDER, RECIPIENT, bytes, in_channel(channel)));
            }
            let received = sim.header(RECIPIENT).received;
            sim.run_until(seconds(30), |sim| sim.header(RECIPIENT).received > received);
            let which = random.usize(..2);
            match random.u8(..6) {
                0 => sim.cancel(rows[random.usize(..rows.len())]),
                1 => act(&mut sim, [Action::Snapshot { office: RECIPIENT }]),
                2 if is_noticed => sim.restore_backup(RECIPIENT),
                2 => act(&mut sim, [Action::Restore { office: RECIPIENT }]),
                3 => {
                    act(&mut sim, [Action::Stop(office(which))]);
                    sim.run_for(seconds(random.u64(..60)));
                    act(&mut sim, [Action::Start(office(which))]);
                }
                _ => restart(&mut sim, which),
            }
        }
        // A disk that has gone back to the middle of a settled file hears of that only with the next mail.
        assert!(sim.settle(minutes(10)), "seed {seed}: {:?}", sim.unsettled(SENDER).collect::<Vec<_>>());
        sim.send(SENDER, RECIPIENT, 10);
        assert!(sim.settle(minutes(10)), "seed {seed}");
        assert_eq!((sim.header(SENDER).outbox_bytes, sim.header(RECIPIENT).inbox_messages), (0, 0), "seed {seed}");
        assert!(sim.breaches().is_empty(), "seed {seed}: {:#?}", sim.breaches());
        assert_no_breach(&mut sim);
        dropped += count_of(&sim, "unfinished file dropped");
    }
    assert!(dropped > 0);
}
