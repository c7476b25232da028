//! The store's small tables, at their limits.

use super::*;
use crate::{Incarnation, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;

#[test]
fn a_start_without_mail_is_remembered_for_256_more_and_one_with_mail_for_good() {
    let limits = Limits { messages: 8, bytes: 8, messages_per_recipient: 8, bytes_per_recipient: 8 };
    let content = Content { envelope: Envelope::default(), body: Default::default() };
    let draft = Draft { to: OfficeId(1), content, deadline: Time::ZERO, retry: None, payer: Payer::default() };
    let mut tables = MemoryTables::default();
    for number in 0..300 {
        let (office, incarnation) = (OfficeId(0), Incarnation(number));
        let context = Context {
            office,
            incarnation,
            now: Time::ZERO,
            slept: Time::ZERO,
            heard_time: None,
            wall_clock: Time::ZERO,
            limits,
        };
        apply(&mut tables, &context, &Command::Start { key: 0, salt: None }).unwrap();
        if number == 3 {
            apply(&mut tables, &context, &Command::Accept(vec![draft.clone()])).unwrap();
        }
    }
    let kept: Vec<_> = tables.stored().starts.iter().map(|start| start.number).collect();
    assert_eq!(kept, Vec::from_iter([3].into_iter().chain(44..299)));
}

fn stamp(up_to: u64, network_time: Time) -> Command {
    Command::Expire { revoked: Vec::new(), stamp: Some(Stamp { up_to, as_of: Time::ZERO, network_time }) }
}

#[test]
fn a_stamp_dates_a_long_backlog_in_batches_and_none_of_the_mail_after_it() {
    let limits = Limits { messages: 9999, bytes: 8, messages_per_recipient: 9999, bytes_per_recipient: 8 };
    let context = Context {
        office: OfficeId(0),
        incarnation: Incarnation(1),
        now: Time::ZERO,
        slept: Time::ZERO,
        heard_time: None,
        wall_clock: Time::ZERO,
        limits,
    };
    let mut tables = MemoryTables::default();
    let mut run = |command| apply(&mut tables, &context, &command).unwrap();
    for (count, seconds) in [(1500, 9), (1500, 5)] {
        let (content, deadline) =
            (Content { envelope: Envelope::default(), body: Default::default() }, Time::from_secs(seconds));
        run(Command::Accept(vec![
            Draft { to: OfficeId(1), content, deadline, retry: None, payer: Payer::default() };
            count
        ]));
    }
    let today = Time::from_secs(1000);
    assert!(matches!(run(stamp(1500, today))[..], [Change::Deadlines(_)]));
    let [Change::Stamped(1500, _), Change::Deadlines(earliest)] = &run(stamp(1500, today))[..] else { panic!() };
    assert_eq!(earliest, &[Deadline::Running(Time::from_secs(5)), Deadline::Network(Time::from_secs(1009))]);
    run(Command::SetClock { network_time: today * 2 });
    let expired = [(); 3].map(|()| run(Command::Expire { revoked: Vec::new(), stamp: None }).len() - 1);
    assert_eq!(expired, [1024, 476, 0]);
}

#[test]
fn overdue_mail_gives_up_on_a_silent_recipient_only_90_days_after_its_deadline() {
    let limits = Limits { messages: 8, bytes: 8, messages_per_recipient: 8, bytes_per_recipient: 8 };
    let (days, mut tables) = (|count: u64| Time::from_secs(count * 24 * 3600), MemoryTables::default());
    let mut on_day = |day, incarnation, command| {
        let (office, incarnation) = (OfficeId(0), Incarnation(incarnation));
        let context = Context {
            office,
            incarnation,
            now: days(day),
            slept: Time::ZERO,
            heard_time: None,
            wall_clock: Time::ZERO,
            limits,
        };
        apply(&mut tables, &context, &command).unwrap()
    };
    let content = Content { envelope: Envelope::default(), body: Default::default() };
    let draft = Draft { to: OfficeId(1), content, deadline: days(7), retry: None, payer: Payer::default() };
    on_day(0, 1, Command::SetClock { network_time: days(20_000) });
    let [Change::Accepted(admissions)] = &on_day(0, 1, Command::Accept(vec![draft]))[..] else { panic!() };
    let [Admission::New(message, _)] = admissions[..] else { panic!() };
    on_day(0, 1, stamp(1, days(20_000)));
    on_day(1, 2, Command::Cancel(message.id));
    let unanswered = Command::Settle { queue: message.queue(), positions: (0..1).into(), verdict: Verdict::Unanswered };
    assert!(on_day(96, 2, unanswered.clone()).is_empty());
    let [Change::Withdrawn(message)] = on_day(97, 2, unanswered)[..] else { panic!() };
    assert_eq!(message.progress, Progress::Failed { reason: Reason::Cancelled, maybe_delivered: true });
}

#[test]
fn the_90_days_count_time_switched_off_though_the_mail_became_overdue_before_the_time_was_heard() {
    let limits = Limits { messages: 8, bytes: 8, messages_per_recipient: 8, bytes_per_recipient: 8 };
    let (days, mut tables) = (|count: u64| Time::from_secs(count * 24 * 3600), MemoryTables::default());
    let mut in_start = |incarnation, command| {
        let (office, incarnation) = (OfficeId(0), Incarnation(incarnation));
        let context = Context {
            office,
            incarnation,
            now: Time::ZERO,
            slept: Time::ZERO,
            heard_time: None,
            wall_clock: Time::ZERO,
            limits,
        };
        apply(&mut tables, &context, &command).unwrap()
    };
    let content = Content { envelope: Envelope::default(), body: Default::default() };
    let draft = Draft { to: OfficeId(1), content, deadline: days(7), retry: None, payer: Payer::default() };
    let [Change::Accepted(admissions)] = &in_start(1, Command::Accept(vec![draft]))[..] else { panic!() };
    let [Admission::New(message, _)] = admissions[..] else { panic!() };
    in_start(2, Command::Cancel(message.id));
    let unanswered = Command::Settle { queue: message.queue(), positions: (0..1).into(), verdict: Verdict::Unanswered };
    let fails_on = [0, 96, 97].map(|day| {
        in_start(3 + day, Command::SetClock { network_time: days(20_000 + day) });
        !in_start(3 + day, unanswered.clone()).is_empty()
    });
    assert_eq!(fails_on, [false, false, true]);
}

#[test]
fn cancelled_mail_that_never_left_is_erased_at_once_and_fails_at_its_deadline() {
    let limits = Limits { messages: 1, bytes: 8, messages_per_recipient: 1, bytes_per_recipient: 8 };
    let mut tables = MemoryTables::default();
    let mut at = |second, incarnation, command| {
        let (office, incarnation) = (OfficeId(0), Incarnation(incarnation));
        let context = Context {
            office,
            incarnation,
            now: Time::from_secs(second),
            slept: Time::ZERO,
            heard_time: None,
            wall_clock: Time::ZERO,
            limits,
        };
        apply(&mut tables, &context, &command).unwrap()
    };
    let content = Content { envelope: Envelope::default(), body: Default::default() };
    let draft = Draft { to: OfficeId(1), content, deadline: Time::from_secs(9), retry: None, payer: Payer::default() };
    let (accept, expire) = (Command::Accept(vec![draft]), Command::Expire { revoked: Vec::new(), stamp: None });
    at(0, 1, Command::SetClock { network_time: Time::from_secs(1000) });
    let [Change::Accepted(admissions)] = &at(0, 1, accept.clone())[..] else { panic!() };
    let [Change::Withdrawn(message)] = at(1, 1, Command::Cancel(admissions[0].id()))[..] else { panic!() };
    assert!(message.progress == Progress::Withheld(Reason::Cancelled) && !message.has_content());
    assert!(matches!(at(1, 1, accept)[..], [Change::Accepted(_)]));
    assert!(matches!(at(8, 2, expire.clone())[..], [Change::Deadlines(_)]));
    let [Change::Withdrawn(message), Change::Deadlines(_)] = at(9, 2, expire)[..] else { panic!() };
    assert_eq!(message.progress, Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false });
}

#[test]
fn rejections_keep_their_words_until_they_are_heard_and_their_positions_for_longer() {
    let mut cursor = Cursor::default();
    for (position, words) in [(1, "a"), (2, "a"), (3, "b"), (7, "b")] {
        cursor.reject(position, words);
    }
    let mut rejections = *cursor.rejections.take().unwrap();
    let of_b = (crate::Ranges::from_iter([3..4, 7..8]), "b".to_owned());
    assert_eq!(rejections.words(), [((1..3).into(), "a".into()), of_b.clone()]);
    rejections.forget_settled(3);
    assert!(rejections.positions.contains(1) && rejections.unheard == of_b.0);
    assert_eq!(rejections.words(), [of_b]);
    rejections.forget_words(&(7..8).into());
    assert_eq!(rejections.words(), [((3..4).into(), "b".into())]);

    (0..5000).for_each(|nth| cursor.reject(2 * nth, "no"));
    let mut rejections = *cursor.rejections.unwrap();
    assert_eq!(rejections.positions.range_count(), 5000);
    assert_eq!(rejections.words(), [(rejections.positions.clone(), "no".into())]);
    rejections.forget_settled(9000);
    assert_eq!(rejections.positions.range_count(), 2048 + 500);
    assert_eq!(Some(rejections.known_from + 1), rejections.positions.first());
}

fn deliver_next(cursor: &mut Cursor) {
    cursor.deliver(Stream::DEFAULT, cursor.next, cursor.next, 1, Era::default());
}

#[test]
fn a_cursor_with_too_many_skips_says_below_which_position_it_has_forgotten_them() {
    let mut cursor = Cursor::default();
    for _ in 0..2050 {
        cursor.skip_to(cursor.next + 1);
        deliver_next(&mut cursor);
    }
    assert_eq!((cursor.skipped.range_count(), cursor.skipped.first()), (2048, Some(4)));
    assert!((3..=4).contains(&cursor.known_from));
}

#[test]
fn a_cursor_keeps_all_its_losses_and_reopens_none() {
    let mut cursor = Cursor::default();
    for _ in 0..33 {
        (0..2).for_each(|_| deliver_next(&mut cursor));
        cursor.lose(cursor.next - 1);
    }
    assert!(cursor.lost.range_count() == 33 && cursor.lost.contains(1) && cursor.skipped.contains(1));
    cursor.skip_to(68);
    assert_eq!(
        [1, 65, 66, 67, 68, 69].map(|position| cursor.can_deliver(position)),
        [false, false, true, true, true, false]
    );
}

/// A store that has heard the time at once, and is given commands after so much sleep.
fn sleeper() -> impl FnMut(u64, Command) -> MemoryTables {
    let limits = Limits { messages: 9999, bytes: 8, messages_per_recipient: 9999, bytes_per_recipient: 8 };
    let (office, incarnation, mut tables) = (OfficeId(0), Incarnation(1), MemoryTables::default());
    let mut run = move |slept, command| {
        let (now, slept) = (Time::ZERO, Time::from_secs(slept));
        apply(
            &mut tables,
            &Context { office, incarnation, now, slept, heard_time: None, wall_clock: now, limits },
            &command,
        )
        .unwrap();
        tables.clone()
    };
    run(0, Command::Start { key: 0, salt: None });
    run(0, Command::SetClock { network_time: Time::from_secs(1000) });
    run
}

fn due_in(seconds: u64) -> Draft {
    let (content, deadline) = (Content::of_bytes(""), Time::from_secs(seconds));
    Draft { to: OfficeId(1), content, deadline, retry: None, payer: Payer::default() }
}

#[test]
fn a_sleep_moves_each_earlier_unstamped_deadline_once_and_only_as_far_as_the_relays_bear_it_out() {
    let mut run = sleeper();
    let deadline = |nth: u64| 100 + nth / 700;
    let accept = |numbers: std::ops::Range<u64>| Command::Accept(numbers.map(deadline).map(due_in).collect());
    run(0, accept(0..2000));
    run(30, accept(2000..3000));
    run(30, Command::DoubtClock(Time::ZERO));
    let count = || Command::CountSleeps { offset: Time::from_secs(1010) };
    run(30, count());
    let tables = run(30, count());
    assert_eq!(tables.sent.len(), 3000);
    for (id, sent) in &tables.sent {
        let counted = if id.seq < 2000 { 10 } else { 0 };
        assert_eq!(sent.message.deadline, Deadline::Running(Time::from_secs(deadline(id.seq) - counted)));
    }
}

#[test]
fn a_gap_in_running_time_counts_for_a_deadline_only_as_far_as_the_relays_bear_it_out() {
    for borne_out in [0, 20, 60] {
        let mut run = sleeper();
        run(0, Command::Accept(vec![due_in(100)]));
        let tables = run(0, Command::DoubtClock(Time::from_secs(60)));
        assert_eq!(tables.header.clock_offset, Some((Time::from_secs(940), false)));
        let tables = run(0, Command::CountSleeps { offset: Time::from_secs(940 + borne_out) });
        let deadlines = Vec::from_iter(tables.sent.values().map(|sent| sent.message.deadline));
        assert_eq!(deadlines, [Deadline::Running(Time::from_secs(160 - borne_out))]);
    }
}

#[test]
fn mail_that_is_accepted_before_the_office_has_noticed_a_sleep_is_dated_after_it() {
    let tables = sleeper()(30, Command::Accept(vec![due_in(9)]));
    assert_eq!(Vec::from_iter(tables.sent.values().map(|sent| sent.message.sent_at_ms)), [1_030_000]);
    assert_eq!(tables.header.network_time(Time::ZERO), None);
}

#[test]
fn what_the_relays_do_not_bear_out_of_a_sleep_comes_off_the_dates_that_rested_on_it() {
    for restarts in [false, true] {
        let mut run = sleeper();
        run(0, Command::Accept(vec![due_in(100)]));
        run(30, Command::Accept(vec![due_in(100)]));
        run(50, Command::Accept(vec![due_in(100)]));
        if restarts {
            run(50, Command::Start { key: 1, salt: None });
        }
        let last = run(50, Command::Accept(vec![due_in(100)])).sent.into_values().map(|sent| sent.message);
        let unheard = last.max_by_key(|message| message.order).unwrap().sent_at_ms / 1000;
        let tables = run(50, Command::CountSleeps { offset: Time::from_secs(1010) });
        let mut dates = Vec::from_iter(tables.sent.values().map(|it| (it.message.order, it.message.sent_at_ms / 1000)));
        dates.sort_unstable();
        assert_eq!(dates, [(1, 1000), (2, 1010), (3, 1010), (4, if restarts { unheard } else { 1010 })]);
    }
}

#[test]
fn the_time_that_comes_with_a_command_dates_it_if_the_store_lags_but_not_after_a_sleep() {
    let mut tables = sleeper()(0, Command::TellOfFetching);
    let limits = Limits { messages: 9, bytes: 9, messages_per_recipient: 9, bytes_per_recipient: 9 };
    let (office, incarnation, now) = (OfficeId(0), Incarnation(1), Time::ZERO);
    for (slept, heard) in [(0, 1020), (0, 1010), (30, 1021)] {
        let (slept, heard_time) = (Time::from_secs(slept), Some(Time::from_secs(heard)));
        let context = Context { office, incarnation, now, slept, heard_time, wall_clock: now, limits };
        apply(&mut tables, &context, &Command::Accept(vec![due_in(9)])).unwrap();
    }
    let dates = Vec::from_iter(tables.sent.values().map(|sent| sent.message.sent_at_ms / 1000));
    assert_eq!(dates, [1020, 1020, 1050]);
}
