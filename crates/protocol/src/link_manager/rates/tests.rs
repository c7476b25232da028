mod model;

use super::Direction::{self, Down, Up};
use crate::Time;
use crate::pacer::time_to_send;
use crate::tuning::RateTuning;
use model::{FRAME, Figures, Jam, Model, Path, Rival, ms};

/// Two megabytes, as shares.
const FILE_FRAMES: usize = 240;

fn deep(kbit_s: u32, declared: Option<u32>, handshakes_kbit_s: u32) -> Model {
    Model::new(Path::deep(kbit_s), declared).after_handshakes(handshakes_kbit_s)
}

/// Its modem holds a little more than one frame on the way up.
fn satellite() -> Model {
    let path = Path { kbit_s: [2_000, 8_000], buffer: ms(60), distance: ms(560), ..Path::default() };
    Model::new(path, None).after_handshakes(2_000)
}

#[track_caller]
fn assert_full_with_short_queue(figures: Figures, kbit_s: u32, case: &str) {
    let longest = if kbit_s < 1_000 { ms(2_000) } else { ms(350) };
    assert!(figures.busy_percent >= 93 && figures.longest_queue <= longest, "{case} on {kbit_s} kbit/s: {figures:?}");
}

#[test]
fn an_uplink_is_filled_and_its_queue_kept_short_whatever_six_jammers_do() {
    for jam in [Jam::Honest, Jam::Early, Jam::Late(ms(900)), Jam::Mute] {
        for kbit_s in [256, 8_000, 200_000] {
            let mut model = Model::new(Path { jam, ..Path::deep(kbit_s) }, None).after_handshakes(kbit_s);
            model.fill(Up, if kbit_s < 1_000 { 1 } else { 4 });
            let seconds = if kbit_s > 8_000 { 20 } else { 120 };
            assert_full_with_short_queue(model.fill(Up, seconds), kbit_s, &format!("{jam:?}"));
        }
    }
}

#[test]
fn a_fast_link_whose_handshakes_were_slow_is_soon_found() {
    let mut model = deep(200_000, None, 4_000);
    model.fill(Up, 3);
    assert_full_with_short_queue(model.fill(Up, 20), 200_000, "after a slow start");
}

#[test]
fn a_busy_machine_is_not_taken_for_a_thin_link() {
    for direction in [Up, Down] {
        let mut model = Model::new(Path { host_wait: ms(35), ..Path::deep(40_000) }, None).after_handshakes(1_700);
        model.fill(direction, 10);
        let figures = model.fill(direction, 10);
        assert!(figures.busy_percent >= 80, "{direction:?}: {figures:?}");
    }
}

#[test]
fn handshakes_that_wait_for_round_trips_are_not_taken_for_a_thin_link() {
    let mut model = Model::new(Path::deep(2_000), None);
    for (wave, dial) in (1..12).flat_map(|wave| (0..5).map(move |dial| (wave, dial))) {
        model.rates.on_handshake(ms(wave * 1_200) + time_to_send(1800, 2_000) * dial, ms((wave - 1) * 1_200));
    }
    assert!(model.rates.uplink().kbit_s() >= Some(1_000), "{:?}", model.rates.uplink().kbit_s());
}

#[test]
fn a_link_that_was_taken_for_a_far_thinner_one_is_soon_filled() {
    let mut model = deep(8_000, None, 200);
    model.fill(Up, 25);
    assert_full_with_short_queue(model.fill(Up, 20), 8_000, "after thin handshakes");
}

#[test]
fn handshakes_that_trickle_in_set_no_rate() {
    let mut model = Model::new(Path::deep(200_000), None);
    (1..200).for_each(|turn| model.rates.on_handshake(ms(turn * 500), ms(turn * 500 - 100)));
    assert_eq!((model.rates.uplink().kbit_s(), model.rates.downlink_kbit_s()), (None, None));
}

#[test]
fn a_declared_rate_is_kept_unless_it_is_too_high() {
    let mut right = deep(8_000, Some(8_000), 8_000);
    [Up, Down].into_iter().for_each(|direction| _ = right.fill(direction, 60));
    assert_eq!((right.rates.uplink().kbit_s(), right.rates.downlink_kbit_s()), (Some(8_000), Some(8_000)));

    let mut too_high = deep(256, Some(8_000), 256);
    too_high.fill(Up, 90);
    assert_full_with_short_queue(too_high.fill(Up, 120), 256, "declared at 8,000");
}

#[test]
fn a_link_that_falls_to_a_tenth_and_recovers_is_followed() {
    for direction in [Up, Down] {
        let mut model = deep(8_000, None, 8_000);
        model.fill(direction, 10);
        model.path.kbit_s = [800; 2];
        assert!(model.fill(direction, 40).longest_queue < ms(20_000));
        assert_full_with_short_queue(model.fill(direction, 60), 800, "after the fall");
        model.path.kbit_s = [8_000; 2];
        model.fill(direction, 20);
        assert_full_with_short_queue(model.fill(direction, 60), 8_000, "after the recovery");
    }
}

#[test]
fn delay_that_is_not_this_offices_queue_does_not_starve_it() {
    for direction in [Up, Down] {
        let mut model = deep(8_000, None, 8_000);
        model.fill(direction, 10);
        model.path.foreign_delay = ms(500);
        model.fill(direction, 20);
        let figures = model.fill(direction, 60);
        assert!(figures.busy_percent >= 90, "{figures:?}");
    }
}

#[test]
fn a_downlink_is_filled_and_late_jammers_cannot_lower_its_rate() {
    let mut fast = Model::new(Path { jam: Jam::Late(ms(900)), ..Path::deep(200_000) }, None).after_handshakes(4_000);
    let before = fast.rates.downlink_kbit_s();
    fast.fill_from(Down, 8_000, 60);
    assert_eq!(fast.rates.downlink_kbit_s(), before);

    for (kbit_s, declared) in [(256, None), (256, Some(8_000)), (8_000, None)] {
        let mut thin = deep(kbit_s, declared, kbit_s);
        thin.fill(Down, if kbit_s < 1_000 { 90 } else { 20 });
        assert_full_with_short_queue(thin.fill(Down, 120), kbit_s, "down");
    }
}

/// The bytes are few because a crowd's asks, and not its shares, are what the office is slow to read.
#[test]
fn a_downlink_keeps_its_rate_while_a_delay_shrinks() {
    let mut model = deep(200_000, Some(200_000), 8_000);
    for second in 0..20 {
        model.path.foreign_delay = ms(6_000).mul_f32(0.8f32.powi(second));
        model.fill_from(Down, 20_000, 1);
        assert_eq!(model.rates.downlink_kbit_s(), Some(200_000), "at a delay of {:?}", model.path.foreign_delay);
    }
}

#[test]
fn a_queue_too_short_to_show_much_delay_is_filled_with_little_loss() {
    for direction in [Up, Down] {
        let mut model = satellite();
        for _ in 0..4 {
            let over_own_time = model.transfer(direction, FILE_FRAMES);
            assert!(over_own_time < 2.0, "{direction:?}: {over_own_time}");
            model.wait(5);
        }
        let figures = model.fill(direction, 60);
        assert!(figures.busy_percent >= 90 && figures.lost_percent <= 8, "{direction:?}: {figures:?}");
    }
}

#[test]
fn loss_that_is_not_congestion_is_measured_and_does_not_lower_the_rate() {
    let mut model =
        Model::new(Path { loss: 0.02, distance: ms(200), ..Path::deep(8_000) }, None).after_handshakes(8_000);
    model.fill(Up, 10);
    let (figures, loss) = (model.fill(Up, 60), model.rates.loss_per_mille());
    assert!(figures.busy_percent >= 85 && (Some(10)..=Some(30)).contains(&loss), "{figures:?}, {loss:?}");
}

#[test]
fn a_link_that_loses_a_packet_of_most_frames_at_any_rate_is_still_used() {
    let mut model =
        Model::new(Path { loss: 0.1, distance: ms(200), ..Path::deep(2_000) }, None).after_handshakes(2_000);
    model.fill(Up, 60);
    let figures = model.fill(Up, 120);
    assert!(figures.busy_percent >= 60, "{figures:?}");
}

#[test]
fn beside_an_upload_that_fills_the_queue_both_get_a_good_part_of_the_link() {
    for buffer in [100, 300, 1_000, 2_000].map(Time::from_millis) {
        let mut model = Model::new(Path { buffer, ..Path::deep(5_000) }, None).after_handshakes(5_000);
        model.rival = Some(Rival::default());
        model.wait(15);
        let (mut own_times, mut rivals_bytes) = (0.0, 0);
        for _ in 0..4 {
            model.rival.iter_mut().for_each(|rival| rival.delivered = 0);
            own_times += model.transfer(Up, FILE_FRAMES);
            rivals_bytes += model.rival.as_ref().map_or(0, |rival| rival.delivered);
            model.wait(3);
        }
        let (own_part, rivals_part) =
            (4.0 / own_times, rivals_bytes as f64 / (own_times * (FILE_FRAMES * FRAME) as f64));
        assert!(own_part > 0.3 && rivals_part > 0.3, "{buffer:?}: {own_part} and {rivals_part}");
    }
}

#[test]
fn handshakes_that_a_stalled_office_reads_at_once_are_not_taken_for_a_fast_link() {
    let mut model = Model::new(Path::deep(5_000), None);
    for turn in 1..100 {
        let ends_at = ms(300) + time_to_send(1800, 5_000) * if (40..70).contains(&turn) { 70 } else { turn };
        model.rates.on_handshake(ends_at, Time::ZERO);
    }
    assert!(model.rates.uplink().kbit_s() < Some(100_000), "{:?}", model.rates.uplink().kbit_s());
}

#[test]
fn measuring_pings_that_are_never_answered_do_not_stop_later_rounds() {
    let mut model = deep(8_000, None, 2_000);
    let slot = |index| splitmesh_flow::Slot { operator: splitmesh_flow::OperatorId(1), index };
    (0..3_000).for_each(|index| model.rates.on_probe(model.now, Up, slot(index), ms(20)));
    model.wait(2);
    model.fill(Up, 20);
    assert_full_with_short_queue(model.fill(Up, 20), 8_000, "after 3,000 lost pings");
}

/// The lowest rate in 15 s in which the office reads a fifth of what it has, a second late.
fn lowest_rate_of_a_hub_that_falls_behind(dense_frames_gap: Time) -> Option<u32> {
    let mut model = deep(1_500_000, None, 100_000);
    model.rates.tuning.dense_frames_gap = dense_frames_gap;
    model.fill_from(Down, 1_400_000, 2);
    model.path.foreign_delay = ms(1_000);
    let mut rate_after_a_second = |_| {
        model.fill_from(Down, 280_000, 1);
        model.rates.downlink_kbit_s()
    };
    (0..15).filter_map(&mut rate_after_a_second).min()
}

#[test]
fn thousands_of_frames_a_second_that_are_read_late_are_not_taken_for_a_slow_downlink() {
    let [without_the_rule, with_it] =
        [Time::ZERO, RateTuning::default().dense_frames_gap].map(lowest_rate_of_a_hub_that_falls_behind);
    assert!(without_the_rule.is_some_and(|rate| rate < 280_000), "{without_the_rule:?}");
    assert!(with_it.is_none_or(|rate| rate > 600_000), "{with_it:?}");
}

#[test]
fn a_busy_downlink_that_falls_to_a_twentieth_is_known_within_five_seconds() {
    let mut model = deep(20_000, None, 20_000);
    model.fill_from(Down, 20_000, 10);
    model.path.kbit_s[1] = 1_000;
    model.fill_from(Down, 20_000, 5);
    let rate = model.rates.downlink_kbit_s();
    assert!(rate.is_some_and(|rate| rate <= 1_000), "{rate:?}");
}

fn rate_of(model: &Model, direction: Direction) -> u32 {
    if direction == Up { model.rates.uplink().kbit_s() } else { model.rates.downlink_kbit_s() }.unwrap_or(u32::MAX)
}

#[test]
fn a_rate_returns_by_time_but_ever_later_while_its_link_stays_slow() {
    for direction in [Up, Down] {
        let mut model = deep(8_000, None, 8_000);
        model.fill(direction, 10);
        model.path.kbit_s = [800; 2];
        let mut seconds_to_return = |_| {
            model.fill(direction, 90);
            assert!(rate_of(&model, direction) < 1_200, "{direction:?}: {}", rate_of(&model, direction));
            let mut is_back = |_: &u32| {
                model.wait(1);
                rate_of(&model, direction) > 7_000
            };
            (1..200).find(&mut is_back).unwrap()
        };
        let waits = [0, 1, 2].map(&mut seconds_to_return);
        assert!(waits[0] <= 10 && waits[1] > 10 && waits[2] > 40, "{direction:?}: {waits:?}");
    }
}

#[test]
fn a_guess_that_was_too_high_does_not_return() {
    for direction in [Up, Down] {
        let mut model = deep(8_000, None, 8_000);
        model.fill(direction, 20);
        model.wait(20);
        assert!(rate_of(&model, direction) < 10_000, "{direction:?}: {}", rate_of(&model, direction));
    }
}

#[test]
fn an_office_that_runs_only_five_times_a_second_keeps_its_rate() {
    let mut model = deep(100_000, Some(100_000), 20_000);
    for spell in 0..100 {
        model.stand_still_after_sending(20, ms(150 + spell % 5 * 50));
        assert_eq!(rate_of(&model, Up), 100_000, "in spell {spell}");
    }
}
