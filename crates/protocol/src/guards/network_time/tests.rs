use super::*;
use splitmesh_flow::{OperatorId, Policy};

const TRUE: Duration = Duration::from_secs(1_800_000_000);
const MINUTE: Time = Time::from_secs(60);
const HOUR: Time = Time::from_secs(3600);

fn rules() -> Rules {
    Rules { policy: Policy { spies: 20, jammers: 6 }, ..Rules::default() }
}

fn note(time: &mut NetworkTime, now: Time, relays: std::ops::Range<u16>, clock: Duration) {
    let slots = relays.map(|index| Slot { operator: OperatorId(index % 12), index });
    slots.for_each(|slot| time.note(now, slot, clock.as_millis() as u64, HOUR, &rules()));
}

#[test]
fn six_jammers_cannot_move_it_however_often_they_speak() {
    for lie in [Duration::ZERO, Duration::from_millis(u64::MAX)] {
        let mut time = NetworkTime::default();
        note(&mut time, Time::ZERO, 6..13, TRUE);
        (0..100).for_each(|_| note(&mut time, Time::ZERO, 0..6, lie));
        assert_eq!(time.read(Time::ZERO), None);
        note(&mut time, Time::ZERO, 13..14, TRUE);
        assert_eq!(time.read(HOUR / 2), Some(TRUE + HOUR / 2));
    }
}

#[test]
fn six_jammers_move_no_stamp_either_way_though_the_machine_was_paused() {
    let slot = |index| Slot { operator: OperatorId(index % 12), index };
    for (pause, lie) in [(HOUR, TRUE), (HOUR, TRUE * 2), (Time::ZERO, Duration::ZERO), (Time::ZERO, TRUE * 2)] {
        let mut time = NetworkTime::default();
        note(&mut time, Time::ZERO, 0..30, TRUE);
        time.begin_inquiry(MINUTE);
        // Their pings left before the pause.
        (6..30).for_each(|relay| time.on_answer(MINUTE, slot(relay), Time::ZERO, TRUE.as_millis() as u64, &rules()));
        (0..6)
            .for_each(|relay| time.on_answer(MINUTE, slot(relay), MINUTE, (lie + MINUTE).as_millis() as u64, &rules()));
        assert_eq!(time.latest_time_of_inquiry(), None);
        let then = TRUE + MINUTE + pause;
        (6..14).for_each(|relay| time.on_answer(MINUTE, slot(relay), MINUTE, then.as_millis() as u64, &rules()));
        assert_eq!(time.latest_time_of_inquiry(), Some(then + Duration::from_millis(1)));
    }
}

fn answer(time: &mut NetworkTime, relays: std::ops::Range<u16>, clock: Duration) {
    for index in relays {
        note(time, MINUTE, index..index + 1, clock);
        time.on_recheck_answer(
            MINUTE,
            Slot { operator: OperatorId(index % 12), index },
            MINUTE,
            clock.as_millis() as u64,
            &rules(),
        );
    }
}

const PAUSE: Time = Time::from_secs(2);

fn rechecking() -> NetworkTime {
    let mut time = NetworkTime::default();
    note(&mut time, Time::ZERO, 0..30, TRUE);
    assert!(time.recheck(MINUTE, PAUSE));
    time
}

#[test]
fn six_jammers_cannot_end_a_recheck_before_the_median_has_caught_up() {
    let mut time = rechecking();
    answer(&mut time, 0..6, TRUE + MINUTE);
    answer(&mut time, 6..20, TRUE + HOUR);
    assert_eq!((time.rechecked_at, time.may_be_behind()), (Time::ZERO, true));
    answer(&mut time, 20..21, TRUE + HOUR);
    assert_eq!((time.rechecked_at, time.may_be_behind(), time.read(MINUTE)), (MINUTE, false, Some(TRUE + HOUR)));
}

#[test]
fn a_false_alarm_takes_seven_answers_and_cannot_be_repeated_at_once() {
    let mut time = rechecking();
    answer(&mut time, 0..6, Duration::from_millis(u64::MAX));
    answer(&mut time, 6..13, TRUE + MINUTE);
    assert_eq!((time.rechecked_at, time.read(MINUTE)), (MINUTE, Some(TRUE + MINUTE)));
    assert!(!time.recheck(MINUTE + PAUSE / 2, PAUSE));
    assert!(time.recheck(MINUTE + PAUSE, PAUSE));
}

#[test]
fn a_recheck_catches_up_though_most_relays_are_out_of_reach() {
    let mut time = rechecking();
    answer(&mut time, 0..13, TRUE + HOUR);
    assert!(time.may_be_behind());
    time.end_overdue_recheck(MINUTE + RECHECK_PATIENCE, HOUR, &rules());
    assert_eq!((time.rechecked_at, time.may_be_behind(), time.read(MINUTE)), (MINUTE, false, Some(TRUE + HOUR)));
}

#[test]
fn an_operators_slow_clocks_do_not_end_a_recheck() {
    let mut time = rechecking();
    answer(&mut time, 10..20, TRUE + HOUR);
    answer(&mut time, 0..10, Duration::ZERO);
    assert!(time.may_be_behind());
}

#[test]
fn a_jammer_that_stays_ahead_raises_one_alarm() {
    let mut time = rechecking();
    answer(&mut time, 0..1, TRUE + HOUR);
    assert!(time.may_be_behind());
    answer(&mut time, 6..13, TRUE + MINUTE);
    for lie in [TRUE + HOUR * 2, TRUE, TRUE + HOUR * 3] {
        note(&mut time, MINUTE * 2, 0..1, lie);
        assert!(!time.may_be_behind());
    }
}

#[test]
fn stale_readings_do_not_make_up_the_number() {
    let mut time = NetworkTime::default();
    note(&mut time, Time::ZERO, 6..30, TRUE);
    assert_eq!(time.read(HOUR), None);
    note(&mut time, HOUR, 0..6, Duration::ZERO);
    assert_eq!(time.read(HOUR), None);
}

#[test]
fn pongs_that_were_queued_do_not_set_it_back_but_clocks_that_were_set_back_do_in_time() {
    let (mut time, lag) = (NetworkTime::default(), Duration::from_secs(4));
    note(&mut time, Time::ZERO, 0..30, TRUE);
    note(&mut time, MINUTE, 0..30, TRUE + MINUTE - lag);
    assert_eq!(time.read(MINUTE), Some(TRUE + MINUTE));
    note(&mut time, HOUR / 2, 0..30, TRUE + HOUR / 2 - lag);
    assert_eq!(time.read(HOUR / 2), Some(TRUE + HOUR / 2 - lag));
}
