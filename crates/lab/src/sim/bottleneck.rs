//! One forwarder that every packet passes, as on machines whose tunnel is short of processor. It queues, then drops,
//! and TCP resends what it drops.

use super::events::{EventQueue, Nanos, SECOND, nanos};
use super::network::{HostIndex, LONGEST_RESEND, Network, SHORTEST_RESEND};
use super::pipe::Packet;
use super::sockets::{Connection, Segment};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A tunnel's packets are this large at most, so a record is one packet, and a resend joins several.
const LARGEST_PACKET: u64 = 60_000;
/// TCP has measured no round trip yet when it dials.
const FIRST_RESEND_OF_A_DIAL: Nanos = SECOND;

#[derive(Clone, Copy, Debug, Default)]
pub struct Bottleneck {
    /// Whatever its size. With zero, packets are only counted.
    pub per_packet: Duration,
    /// A packet that would wait longer is dropped.
    pub queue: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketCounts {
    /// With TCP's resends.
    pub offered: u64,
    pub dropped: u64,
}

/// One direction of a connection, as its destination names it.
type Flow = (HostIndex, Connection);

enum Due {
    Packet(HostIndex, Segment),
    Resend(Flow),
}

/// A flow that has lost a packet. Its destination reads nothing until that is resent.
struct Gap {
    held: Vec<Packet>,
    missing_bytes: u64,
    resend_at: Nanos,
    pause: Nanos,
    /// Its resend was lost too, so its sender sends nothing new.
    is_backing_off: bool,
}

/// It stands at the end of each path, before the destination's downlink.
#[derive(Default)]
pub struct Forwarder {
    pub limits: Bottleneck,
    pub counts: PacketCounts,
    free_at: Nanos,
    due: EventQueue<Due>,
    gaps: FxHashMap<Flow, Gap>,
    /// With when and where each arrives.
    passed: Vec<(Nanos, HostIndex, Segment)>,
}

impl Forwarder {
    pub fn offer(&mut self, at: Nanos, to: HostIndex, segment: Segment) {
        self.due.at(at, Due::Packet(to, segment));
    }

    pub fn next_at(&self) -> Nanos {
        self.due.next_at()
    }

    /// Returns what gets through, with when and where each arrives.
    pub fn run_to(&mut self, network: &Network, time: Nanos) -> impl Iterator<Item = (Nanos, HostIndex, Segment)> {
        while let Some(due) = self.due.next_until(time) {
            match due {
                Due::Packet(to, Segment { on, packet }) => {
                    self.take((to, on), packet, 2 * network.delay(on.peer(), to))
                }
                Due::Resend(flow) => self.resend(flow),
            }
        }
        self.passed.drain(..)
    }

    /// When the bytes are through, unless they are dropped.
    fn forward(&mut self, bytes: u64) -> Option<Nanos> {
        let (now, packets) = (self.due.now(), bytes.div_ceil(LARGEST_PACKET).max(1));
        self.counts.offered += packets;
        if self.free_at > now + nanos(self.limits.queue) {
            self.counts.dropped += packets;
            return None;
        }
        self.free_at = self.free_at.max(now) + packets * nanos(self.limits.per_packet);
        Some(self.free_at)
    }

    fn take(&mut self, flow: Flow, packet: Packet, round_trip: Nanos) {
        let bytes = packet.wire_bytes();
        let is_sent = self.gaps.get(&flow).is_none_or(|gap| !gap.is_backing_off);
        match (if is_sent { self.forward(bytes) } else { None }, self.gaps.get_mut(&flow)) {
            (Some(through), None) => self.passed.push((through, flow.0, Segment { on: flow.1, packet })),
            (Some(through), Some(gap)) => {
                gap.held.push(packet);
                // Its acknowledgement shows the sender the gap.
                if through + round_trip < gap.resend_at {
                    gap.resend_at = through + round_trip;
                    self.due.at(gap.resend_at, Due::Resend(flow));
                }
            }
            (None, Some(gap)) => {
                gap.held.push(packet);
                gap.missing_bytes += bytes;
            }
            (None, None) => {
                let is_dial = matches!(packet, Packet::Syn | Packet::SynAck);
                let pause = if is_dial { FIRST_RESEND_OF_A_DIAL } else { round_trip + SHORTEST_RESEND };
                let (held, resend_at) = (vec![packet], self.due.now() + pause);
                self.gaps.insert(flow, Gap { held, missing_bytes: bytes, resend_at, pause, is_backing_off: false });
                self.due.at(resend_at, Due::Resend(flow));
            }
        }
    }

    fn resend(&mut self, flow @ (to, on): Flow) {
        let now = self.due.now();
        let Some(mut gap) = self.gaps.remove(&flow) else { return };
        if gap.resend_at == now {
            if let Some(through) = self.forward(gap.missing_bytes) {
                return self.passed.extend(gap.held.into_iter().map(|packet| (through, to, Segment { on, packet })));
            }
            gap.pause = (2 * gap.pause).min(LONGEST_RESEND);
            (gap.resend_at, gap.is_backing_off) = (now + gap.pause, true);
            self.due.at(gap.resend_at, Due::Resend(flow));
        }
        self.gaps.insert(flow, gap);
    }
}

#[cfg(test)]
mod tests {
    use super::super::events::MILLISECOND;
    use super::super::{Options, Sim, uniform_workload};
    use super::*;

    /// Offers each packet at its millisecond and on its connection, to a forwarder with no queue. A round trip takes
    /// 30 ms. Returns each packet's place in `packets` and its millisecond, in the order of arrival.
    fn arrivals(per_packet_ms: u64, packets: &[(u64, u32)]) -> (Vec<(u32, u64)>, PacketCounts) {
        let network = Sim::new(&uniform_workload(12, 72, 2), Options::new(1)).unwrap().network;
        let mut forwarder = Forwarder::default();
        forwarder.limits.per_packet = Duration::from_millis(per_packet_ms);
        for (place, &(ms, number)) in (0..).zip(packets) {
            forwarder.offer(ms * MILLISECOND, 0, Segment { on: Connection::to(1, number), packet: Packet::Ack(place) });
        }
        let passed = forwarder.run_to(&network, 60 * SECOND).map(|(at, _, segment)| match segment.packet {
            Packet::Ack(place) => (place, at / MILLISECOND),
            _ => unreachable!(),
        });
        (passed.collect(), forwarder.counts)
    }

    #[test]
    fn a_lone_lost_packet_waits_for_its_timeout() {
        let counts = PacketCounts { offered: 3, dropped: 1 };
        assert_eq!(arrivals(10, &[(0, 0), (0, 2)]), (vec![(0, 10), (1, 240)], counts));
    }

    #[test]
    fn a_later_packet_hastens_the_resend_and_never_passes_it() {
        assert_eq!(arrivals(10, &[(0, 0), (0, 2), (20, 2)]).0, [(0, 10), (1, 70), (2, 70)]);
    }

    #[test]
    fn each_lost_resend_doubles_the_pause_and_what_is_written_meanwhile_joins_the_next() {
        let (at, counts) = (230 + 460 + 920 + 1_000, PacketCounts { offered: 5, dropped: 3 });
        assert_eq!(arrivals(1_000, &[(0, 0), (0, 2), (1_100, 2)]), (vec![(0, 1_000), (1, at), (2, at)], counts));
    }
}
