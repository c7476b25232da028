//! The estimator against a model of an access link: one queue each way, and 60 relays at three distances.

use super::*;
use crate::pacer::time_to_send;
use splitmesh_flow::OperatorId;
use std::collections::BTreeMap;

const FRAME: usize = 11_000;
const RELAYS: u16 = 60;
const JAMMERS: u16 = 6;

fn ms(count: u64) -> Time {
    Time::from_millis(count)
}

#[derive(Clone, Copy)]
enum Jam {
    Honest,
    Early,
    Late(Time),
    Mute,
}

struct Model {
    rates: Rates,
    now: Time,
    kbit_s: u32,
    free_at: Time,
    /// Added to every round trip, by something other than this office.
    foreign_delay: Time,
    jam: Jam,
    pongs: BTreeMap<(Time, u16), Probe>,
    turn: u16,
}

impl Model {
    fn new(kbit_s: u32, declared: Option<u32>) -> Self {
        let config = LinkConfig { uplink_kbit_s: declared, downlink_kbit_s: declared, ..LinkConfig::default() };
        let rates = Rates::new(&config, &LinkTuning::default(), JAMMERS.into(), 1);
        let (now, free_at, foreign_delay, pongs, turn) = Default::default();
        Self { rates, now, kbit_s, free_at, foreign_delay, jam: Jam::Honest, pongs, turn }
    }

    /// A start whose handshakes, all dialled at once, finish at this rate.
    fn after_handshakes(mut self, kbit_s: u32) -> Self {
        self.now = ms(300);
        for _ in 0..RELAYS {
            self.now += time_to_send(1800, kbit_s);
            self.rates.on_handshake(self.now, Time::ZERO);
        }
        self
    }

    fn round_trip(relay: u16) -> Time {
        ms([20, 80, 200][usize::from(relay % 3)])
    }

    fn next_relay(&mut self) -> u16 {
        self.turn = (self.turn + 1) % RELAYS;
        self.turn
    }

    /// The jammers are next to each other, so that one round can hold them all.
    fn await_pong(&mut self, relay: u16, probe: Probe) {
        let honest = self.free_at + Self::round_trip(relay) + self.foreign_delay;
        let at = match self.jam {
            Jam::Early if relay < JAMMERS => self.now,
            Jam::Late(by) if relay < JAMMERS => honest + by,
            Jam::Mute if relay < JAMMERS => return,
            _ => honest,
        };
        self.pongs.insert((at, relay), probe);
    }

    fn take_pongs(&mut self) {
        while let Some(pong) = self.pongs.first_entry().filter(|pong| pong.key().0 <= self.now) {
            let ((_, index), probe) = pong.remove_entry();
            self.rates.on_through(self.now, probe.sent);
            self.rates.on_pong(self.now, Slot { operator: OperatorId(0), index }, probe, Self::round_trip(index));
        }
    }

    /// Sends all that the pacer takes. Returns the percent of the time that the link was busy, and its longest queue.
    fn send_for(&mut self, seconds: u64) -> (u64, Time) {
        let (mut busy, mut longest) = (0, Time::ZERO);
        for _ in 0..seconds * 1000 {
            self.take_pongs();
            while !self.rates.uplink().is_full(self.now) {
                self.rates.on_sent(self.now, FRAME);
                longest = longest.max(self.free_at.saturating_sub(self.now));
                self.free_at = self.free_at.max(self.now) + time_to_send(FRAME, self.kbit_s);
                let relay = self.next_relay();
                self.rates.probe_uplink(self.now).into_iter().for_each(|probe| self.await_pong(relay, probe));
            }
            busy += u64::from(self.free_at > self.now);
            self.now += ms(1);
        }
        (busy / 10 / seconds, longest)
    }

    /// A peer sends at the rate that it is told, or else with a second of `offered_kbit_s` out. Returns as `send_for`.
    fn receive_for(&mut self, seconds: u64, offered_kbit_s: u32) -> (u64, Time) {
        let (mut busy, mut longest) = (0, Time::ZERO);
        let (mut peer, mut arrivals) = (Pacer::new(None, ms(16)), std::collections::VecDeque::new());
        for _ in 0..seconds * 1000 {
            peer.set_rate(Some(self.rates.downlink_kbit_s().unwrap_or(u32::MAX).min(offered_kbit_s)));
            while !peer.is_full(self.now) && arrivals.len() * FRAME < offered_kbit_s as usize * 125 {
                peer.charge(self.now, FRAME);
                longest = longest.max(self.free_at.saturating_sub(self.now));
                self.free_at = self.free_at.max(self.now) + time_to_send(FRAME, self.kbit_s);
                arrivals.push_back(self.free_at);
            }
            while arrivals.pop_front_if(|at| *at <= self.now).is_some() {
                self.rates.on_received(self.now, FRAME);
                let relay = self.next_relay();
                self.rates.probe_downlink(self.now).into_iter().for_each(|probe| self.await_pong(relay, probe));
            }
            self.take_pongs();
            busy += u64::from(self.free_at > self.now);
            self.now += ms(1);
        }
        (busy / 10 / seconds, longest)
    }
}

#[track_caller]
fn assert_full_with_short_queue((busy, queue): (u64, Time), kbit_s: u32, case: &str) {
    let longest = if kbit_s < 1_000 { ms(2_000) } else { ms(350) };
    assert!(busy >= 93 && queue <= longest, "{case} on {kbit_s} kbit/s: {busy}% busy, with a queue of {queue:?}");
}

#[test]
fn an_uplink_is_filled_and_its_queue_kept_short_whatever_six_jammers_do() {
    for (case, jam) in
        [("honest", Jam::Honest), ("early", Jam::Early), ("late", Jam::Late(ms(900))), ("mute", Jam::Mute)]
    {
        for kbit_s in [256, 8_000, 200_000] {
            let mut model = Model { jam, ..Model::new(kbit_s, None).after_handshakes(kbit_s) };
            model.send_for(if kbit_s < 1_000 { 1 } else { 4 });
            assert_full_with_short_queue(model.send_for(120), kbit_s, case);
        }
    }
}

#[test]
fn a_fast_link_whose_handshakes_were_slow_is_soon_found() {
    let mut model = Model::new(200_000, None).after_handshakes(4_000);
    model.send_for(3);
    assert_full_with_short_queue(model.send_for(20), 200_000, "after a slow start");
}

#[test]
fn handshakes_that_wait_for_round_trips_are_not_taken_for_a_thin_link() {
    let mut model = Model::new(2_000, None);
    for (wave, dial) in (1..12).flat_map(|wave| (0..5).map(move |dial| (wave, dial))) {
        model.rates.on_handshake(ms(wave * 1_200) + time_to_send(1800, 2_000) * dial, ms((wave - 1) * 1_200));
    }
    assert!(model.rates.uplink().kbit_s() >= Some(1_000), "{:?}", model.rates.uplink().kbit_s());
}

#[test]
fn a_link_that_was_taken_for_a_far_thinner_one_is_soon_filled() {
    let mut model = Model::new(8_000, None).after_handshakes(200);
    model.send_for(25);
    assert_full_with_short_queue(model.send_for(20), 8_000, "after thin handshakes");
}

#[test]
fn handshakes_that_trickle_in_set_no_rate() {
    let mut model = Model::new(200_000, None);
    (1..200).for_each(|turn| model.rates.on_handshake(ms(turn * 500), ms(turn * 500 - 100)));
    assert_eq!(model.rates.uplink().kbit_s(), None);
}

#[test]
fn a_declared_rate_is_kept_unless_it_is_too_high() {
    let mut right = Model::new(8_000, Some(8_000)).after_handshakes(8_000);
    right.send_for(60);
    assert_eq!(right.rates.uplink().kbit_s(), Some(8_000));

    let mut too_high = Model::new(256, Some(8_000)).after_handshakes(256);
    too_high.send_for(90);
    assert_full_with_short_queue(too_high.send_for(120), 256, "declared at 8,000");
}

#[test]
fn a_link_that_falls_to_a_tenth_and_recovers_is_followed() {
    let mut model = Model::new(8_000, None).after_handshakes(8_000);
    model.send_for(10);
    model.kbit_s = 800;
    assert!(model.send_for(40).1 < ms(20_000));
    assert_full_with_short_queue(model.send_for(60), 800, "after the fall");
    model.kbit_s = 8_000;
    model.send_for(20);
    assert_full_with_short_queue(model.send_for(60), 8_000, "after the recovery");
}

#[test]
fn delay_that_is_not_this_offices_queue_does_not_starve_it() {
    let mut model = Model::new(8_000, None).after_handshakes(8_000);
    model.send_for(10);
    model.foreign_delay = ms(500);
    model.send_for(20);
    let (busy, _) = model.send_for(60);
    assert!(busy >= 70, "{busy}% busy");
}

#[test]
fn a_downlink_gets_a_rate_only_from_a_queue_and_jammers_cannot_fake_one() {
    let mut fast = Model { jam: Jam::Late(ms(900)), ..Model::new(200_000, None).after_handshakes(4_000) };
    fast.receive_for(60, 8_000);
    assert_eq!(fast.rates.downlink_kbit_s(), None);

    for (kbit_s, declared) in [(256, None), (256, Some(8_000)), (8_000, None)] {
        let mut thin = Model::new(kbit_s, declared).after_handshakes(kbit_s);
        thin.receive_for(if kbit_s < 1_000 { 90 } else { 20 }, kbit_s * 4);
        let (busy, queue) = thin.receive_for(120, kbit_s * 4);
        assert!(busy >= 90 && queue <= ms(if kbit_s < 1_000 { 2_000 } else { 450 }), "{kbit_s}: {busy}%, {queue:?}");
    }
}
