//! An access link in packets: a queue each way that drops what does not fit, a TCP connection to each of 60 relays at
//! three distances, and perhaps another program's upload.

use super::super::{Direction, RateEstimator};
use crate::Time;
use crate::link_manager::LinkConfig;
use crate::pacer::{Pacer, time_to_send};
use crate::tuning::LinkTuning;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

pub const FRAME: usize = 12_000;
pub const RELAYS: u16 = 60;
const JAMMERS: u16 = 6;
const PACKET: usize = 1500;
const PONG: usize = 100;

pub fn ms(count: u64) -> Time {
    Time::from_millis(count)
}

#[derive(Clone, Copy, Debug, Default)]
pub enum Jam {
    #[default]
    Honest,
    Early,
    Late(Time),
    Mute,
}

#[derive(Clone, Copy, Default)]
pub struct Path {
    /// Up, and down.
    pub kbit_s: [u32; 2],
    pub buffer: Time,
    /// Added to the round trip of every relay.
    pub distance: Time,
    pub loss: f64,
    /// Added to every round trip, unknown to the office.
    pub foreign_delay: Time,
    /// A busy machine keeps the office waiting for up to this long: for a turn, and at each end of a round trip.
    pub host_wait: Time,
    pub jam: Jam,
}

impl Path {
    pub fn deep(kbit_s: u32) -> Self {
        Self { kbit_s: [kbit_s; 2], buffer: Time::from_secs(1000), ..Self::default() }
    }
}

/// What one connection is sending: a frame, perhaps with a ping behind it, or a pong.
#[derive(Clone, Copy)]
struct Write {
    direction: Direction,
    relay: u16,
    is_frame: bool,
    pinged_at: Option<Time>,
}

enum Event {
    /// So many bytes of it have yet to get through, and so many tries have been made.
    Send(Write, usize, u32),
    Arrive(Write),
    /// The peer hears of the downlink's rate.
    Report(Option<u32>),
    /// The rival hears that a packet which it sent at that time got through, or was lost.
    RivalAck(Time, bool),
}

/// A Reno upload.
#[derive(Default)]
pub struct Rival {
    window: f64,
    in_flight: f64,
    halved_at: Time,
    pub delivered: usize,
}

/// Of a stretch of time.
#[derive(Debug, Default)]
pub struct Figures {
    pub busy_percent: u64,
    pub longest_queue: Time,
    /// Of the packets of frames.
    pub lost_percent: usize,
}

pub struct Model {
    pub rates: RateEstimator,
    pub now: Time,
    pub path: Path,
    pub rival: Option<Rival>,
    free_at: [Time; 2],
    events: BTreeMap<(Time, u64), Event>,
    count: u64,
    is_pinged: [bool; RELAYS as usize],
    turn: u16,
    peer: Pacer,
    reported: Option<u32>,
    /// Frames that are on their way, and packets of frames that were sent and lost.
    under_way: usize,
    packets: [usize; 2],
    /// While the office stands still.
    unread: Option<Vec<Write>>,
    rng: fastrand::Rng,
}

impl Model {
    pub fn new(path: Path, declared: Option<u32>) -> Self {
        let config = LinkConfig { uplink_kbit_s: declared, downlink_kbit_s: declared, ..LinkConfig::default() };
        Self {
            rates: RateEstimator::new(&config, &LinkTuning::default(), JAMMERS.into(), 1),
            now: Time::ZERO,
            path,
            rival: None,
            free_at: [Time::ZERO; 2],
            events: BTreeMap::new(),
            count: 0,
            is_pinged: [false; RELAYS as usize],
            turn: 0,
            peer: Pacer::new(declared, ms(16)),
            reported: declared,
            under_way: 0,
            packets: [0; 2],
            unread: None,
            rng: fastrand::Rng::with_seed(1),
        }
    }

    /// A start whose handshakes, all dialled at once, finish at this rate.
    pub fn after_handshakes(mut self, kbit_s: u32) -> Self {
        self.now = ms(300);
        for _ in 0..RELAYS {
            self.now += time_to_send(1800, kbit_s);
            self.rates.on_handshake(self.now, Time::ZERO);
        }
        self.wait(2);
        self
    }

    fn round_trip(&self, relay: u16) -> Time {
        self.path.distance + ms([20, 80, 200][usize::from(relay % 3)])
    }

    fn host_wait(&mut self) -> Time {
        if self.path.host_wait.is_zero() { Time::ZERO } else { self.path.host_wait.mul_f64(self.rng.f64()) }
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.count += 1;
        self.events.insert((at, self.count), event);
    }

    /// Whether the packet gets through.
    fn offer(&mut self, direction: Direction, bytes: usize) -> bool {
        let free_at = &mut self.free_at[direction as usize];
        if *free_at > self.now + self.path.buffer {
            return false;
        }
        *free_at = self.now.max(*free_at) + time_to_send(bytes, self.path.kbit_s[direction as usize]);
        self.rng.f64() >= self.path.loss
    }

    /// A loss that a later packet shows is made good after a round trip, and any other after a timeout.
    fn send(&mut self, write: Write, bytes: usize, tries: u32) {
        let fates: Vec<bool> =
            (0..bytes.div_ceil(PACKET)).map(|_| self.offer(write.direction, bytes.min(PACKET))).collect();
        let lost = fates.iter().filter(|is_through| !**is_through).count();
        let (round_trip, through_at) = (self.round_trip(write.relay), self.free_at[write.direction as usize]);
        if write.is_frame {
            self.packets = [self.packets[0] + fates.len(), self.packets[1] + lost];
        }
        if lost == 0 {
            let way = if write.direction == Direction::Up {
                round_trip + self.path.foreign_delay + self.host_wait() + self.host_wait()
            } else {
                Time::ZERO
            };
            self.schedule(through_at + way, Event::Arrive(write));
        } else {
            let pause =
                if fates.ends_with(&[true]) { round_trip } else { (round_trip + ms(200)) * (2 << tries.min(5)) };
            let pause = pause.mul_f64(1.0 + self.rng.f64() / 8.0);
            self.schedule(through_at.max(self.now) + pause, Event::Send(write, lost * bytes.min(PACKET), tries + 1));
        }
    }

    /// The jammers are next to each other, so that one round can hold them all.
    fn probe(&mut self, direction: Direction, relay: u16) -> Option<Time> {
        let slot = Slot { operator: OperatorId(0), index: relay };
        if self.is_pinged[usize::from(relay)] || !self.rates.wants_probe(self.now, direction, slot) {
            return None;
        }
        self.is_pinged[usize::from(relay)] = true;
        self.rates.on_probe(self.now, direction, slot, self.round_trip(relay));
        if relay < JAMMERS && matches!(self.path.jam, Jam::Early) {
            let pong = Write { direction: Direction::Down, relay, is_frame: false, pinged_at: Some(self.now) };
            self.schedule(self.now, Event::Arrive(pong));
            return None;
        }
        Some(self.now)
    }

    fn on_arrival(&mut self, write: Write) {
        if let Some(unread) = self.unread.as_mut().filter(|_| write.direction == Direction::Down) {
            return unread.push(write);
        }
        self.under_way -= usize::from(write.is_frame);
        match (write.direction, write.pinged_at) {
            (Direction::Up, Some(_)) => {
                let pong = Event::Send(Write { direction: Direction::Down, is_frame: false, ..write }, PONG, 0);
                match self.path.jam {
                    Jam::Mute if write.relay < JAMMERS => {}
                    Jam::Late(by) if write.relay < JAMMERS => self.schedule(self.now + by, pong),
                    _ => self.schedule(self.now, pong),
                }
            }
            (Direction::Up, None) => {}
            (Direction::Down, Some(pinged_at)) => {
                self.is_pinged[usize::from(write.relay)] = false;
                self.rates.on_received(self.now, PONG);
                let lag = (self.now - pinged_at).saturating_sub(self.round_trip(write.relay));
                self.rates.on_pong(self.now, Slot { operator: OperatorId(0), index: write.relay }, pinged_at, lag);
            }
            (Direction::Down, None) => {
                self.rates.on_received(self.now, FRAME);
                if let pinged_at @ Some(_) = self.probe(Direction::Down, write.relay) {
                    self.send(Write { direction: Direction::Up, is_frame: false, pinged_at, ..write }, PONG, 0);
                }
            }
        }
    }

    fn run_rival(&mut self) {
        while let Some(rival) = self.rival.as_mut().filter(|rival| rival.in_flight < rival.window + 2.0) {
            rival.in_flight += 1.0;
            let is_through = self.offer(Direction::Up, PACKET);
            self.schedule(self.free_at[0] + self.round_trip(1), Event::RivalAck(self.now, is_through));
        }
    }

    fn tick(&mut self) {
        self.now += ms(1);
        while let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= self.now) {
            match (event.remove(), &mut self.rival) {
                (Event::Send(write, bytes, tries), _) => self.send(write, bytes, tries),
                (Event::Arrive(write), _) => self.on_arrival(write),
                (Event::Report(kbit_s), _) => self.reported = kbit_s,
                (Event::RivalAck(sent_at, is_through), Some(rival)) => {
                    rival.in_flight -= 1.0;
                    rival.delivered += if is_through { PACKET } else { 0 };
                    if is_through {
                        rival.window += if rival.halved_at.is_zero() { 1.0 } else { 1.0 / (rival.window + 2.0) };
                    } else if sent_at > rival.halved_at {
                        (rival.window, rival.halved_at) = (rival.window / 2.0, self.now);
                    }
                }
                (Event::RivalAck(..), None) => {}
            }
        }
        self.run_rival();
        if self.now.subsec_millis().is_multiple_of(100) && self.unread.is_none() {
            let due = self.now + ms(100) - self.host_wait();
            self.rates.on_turn(self.now, due);
            self.schedule(self.now + self.round_trip(0), Event::Report(self.rates.downlink_kbit_s()));
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..seconds * 1000).for_each(|_| self.tick());
    }

    /// Sends a frame if the pacer takes it. The peer has up to `peer_kbit_s`, and credit for a second of that.
    fn send_frame(&mut self, direction: Direction, peer_kbit_s: u32) -> bool {
        if direction == Direction::Up && !self.rates.uplink().is_full(self.now) {
            self.rates.on_sent(self.now, FRAME);
        } else if direction == Direction::Down
            && !self.peer.is_full(self.now)
            && self.under_way * FRAME < peer_kbit_s as usize * 125
        {
            self.peer.set_rate(Some(self.reported.unwrap_or(u32::MAX).min(peer_kbit_s)));
            self.peer.charge(self.now, FRAME);
        } else {
            return false;
        }
        (self.turn, self.under_way) = ((self.turn + 1) % RELAYS, self.under_way + 1);
        let pinged_at = if direction == Direction::Up { self.probe(direction, self.turn) } else { None };
        self.send(Write { direction, relay: self.turn, is_frame: true, pinged_at }, FRAME, 0);
        true
    }

    /// Sends all that the pacer takes, or all that a peer on a link four times as fast may.
    pub fn fill(&mut self, direction: Direction, seconds: u64) -> Figures {
        self.fill_from(direction, self.path.kbit_s[1] * 4, seconds)
    }

    pub fn fill_from(&mut self, direction: Direction, peer_kbit_s: u32, seconds: u64) -> Figures {
        let (mut figures, before) = (Figures::default(), self.packets);
        for _ in 0..seconds * 1000 {
            let queue = self.free_at[direction as usize].saturating_sub(self.now);
            while self.send_frame(direction, peer_kbit_s) {
                figures.longest_queue = figures.longest_queue.max(queue);
            }
            figures.busy_percent += u64::from(self.free_at[direction as usize] > self.now);
            self.tick();
        }
        let lost_percent = (self.packets[1] - before[1]) * 100 / (self.packets[0] - before[0]).max(1);
        Figures { busy_percent: figures.busy_percent / 10 / seconds, lost_percent, ..figures }
    }

    /// The office sends for a moment, and is then stopped with its next turn due. It reads what has come in no order.
    pub fn stand_still_after_sending(&mut self, ticks: usize, time: Time) {
        for _ in 0..ticks {
            while self.send_frame(Direction::Up, 0) {}
            self.tick();
        }
        self.rates.on_turn(self.now, self.now + ms(10));
        self.unread = Some(Vec::new());
        (0..time.as_millis()).for_each(|_| self.tick());
        let mut unread = self.unread.take().unwrap_or_default();
        self.rng.shuffle(&mut unread);
        unread.into_iter().for_each(|write| self.on_arrival(write));
    }

    /// The time until the last of `frames` has arrived, over their own time on the link.
    pub fn transfer(&mut self, direction: Direction, frames: usize) -> f64 {
        let (start, mut unsent) = (self.now, frames);
        while unsent + self.under_way > 0 {
            while unsent > 0 && self.send_frame(direction, 1_000_000) {
                unsent -= 1;
            }
            self.tick();
        }
        (self.now - start).div_duration_f64(time_to_send(frames * FRAME, self.path.kbit_s[direction as usize]))
    }
}
