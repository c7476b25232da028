//! Bounds every pause in delivery (R21): while mail waits between two working offices, one of their two links
//! must deliver something within the time that it needs for what is under way on it.

use crate::check::Promise;
use crate::shaper::wire_bytes;
use crate::sim::Sim;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Progress, Sent};
use splitmesh_sharing::Priority;
use std::collections::BTreeMap;
use std::time::Duration;

/// A greeting, a grant, the shares, a repair and a receipt, each lost once, with a slow start.
const ROUND_TRIPS: u32 = 16;
/// What a path carries in a round trip, at the least. Memory and the links' windows keep a fast one from more.
const WINDOW: f64 = (2 << 20) as f64;

pub struct Pauses {
    /// Mail of a lower priority is neither watched nor allowed for.
    lowest: Priority,
    /// For the timers that end a wait.
    slack: Duration,
    /// With when each was first seen.
    pending: BTreeMap<MessageId, Duration>,
    /// By office: when its uplink, and its downlink, last got a message through or were excused.
    moved_at: Vec<[Duration; 2]>,
}

/// The bytes on each office's uplink and downlink.
pub struct LinkLoads(Vec<[u64; 2]>);

impl LinkLoads {
    pub fn of(sim: &Sim, messages: impl IntoIterator<Item = (MessageId, u64)>) -> Self {
        let mut loads = vec![[0; 2]; sim.offices()];
        for (id, bytes) in messages {
            loads[id.from.0 as usize][0] += bytes;
            loads[id.to.0 as usize][1] += bytes;
        }
        Self(loads)
    }

    /// How long the two links of `id` need for their loads, and the round trips of one message.
    pub fn times(&self, sim: &Sim, id: MessageId) -> (Duration, Duration) {
        let (from, to, workload) = (id.from.0 as usize, id.to.0 as usize, sim.workload());
        let (sender, recipient) = (&workload.offices[from], &workload.offices[to]);
        let round_trip = round_trip(sim, id).as_secs_f64();
        let seconds =
            |bytes: u64, mbit_s: f64| wire_bytes(bytes as usize) as f64 / (mbit_s * 125_000.0).min(WINDOW / round_trip);
        let carrying = seconds(self.0[from][0], sender.up_mbit_s) + seconds(self.0[to][1], recipient.down_mbit_s);
        (Duration::from_secs_f64(carrying), Duration::from_secs_f64(round_trip) * ROUND_TRIPS)
    }
}

/// Between the two offices of `id`, by the farthest relays.
pub fn round_trip(sim: &Sim, id: MessageId) -> Duration {
    let workload = sim.workload();
    let [sender_ms, recipient_ms] = [id.from, id.to].map(|office| workload.offices[office.0 as usize].delay_ms);
    let farthest_ms = workload.delays_ms.iter().flatten().copied().fold(0.0, f64::max);
    Duration::from_secs_f64(2.0 * (sender_ms + recipient_ms + 3.0 * farthest_ms) / 1e3)
}

/// The first wave of each of an office's pending messages, which is nothing until it is keyed.
pub fn pending_waves(sim: &Sim, office: usize, lowest: Priority) -> impl Iterator<Item = (MessageId, u64)> {
    let is_pending = move |sent: &&Sent| {
        sent.message.progress == Progress::Pending && sent.message.stream.priority() as usize <= lowest as usize
    };
    sim.office_node(office).disk.tables.sent.values().filter(is_pending).map(|sent| {
        let wave = sent.keying.iter().map(|it| u64::from(it.ledger.first_wave()) * u64::from(it.shape.share_len));
        (sent.message.id, wave.sum())
    })
}

impl Pauses {
    pub fn new(sim: &Sim, lowest: Priority, slack: Duration) -> Self {
        Self { lowest, slack, pending: BTreeMap::new(), moved_at: vec![[sim.now(); 2]; sim.offices()] }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Judges the mail among `working`. Mail with any other office may wait, and its time starts when that works.
    pub fn watch(&mut self, sim: &mut Sim, working: &[usize]) {
        let now = sim.now();
        let waves: BTreeMap<_, _> = (0..sim.offices()).flat_map(|from| pending_waves(sim, from, self.lowest)).collect();
        for id in self.pending.keys().filter(|id| !waves.contains_key(id)) {
            (self.moved_at[id.from.0 as usize][0], self.moved_at[id.to.0 as usize][1]) = (now, now);
        }
        let is_watched = |id: &&MessageId| [id.from, id.to].iter().all(|end| working.contains(&(end.0 as usize)));
        let since = |id: &MessageId| (*id, self.pending.get(id).copied().unwrap_or(now));
        self.pending = waves.keys().filter(is_watched).map(since).collect();

        let loads = LinkLoads::of(sim, waves.into_iter().filter(|(id, _)| self.pending.contains_key(id)));
        let too_long = self.pending.iter().find_map(|(&id, &since)| {
            let moved_at = since.max(self.moved_at[id.from.0 as usize][0]).max(self.moved_at[id.to.0 as usize][1]);
            let (carrying, round_trips) = loads.times(sim, id);
            let bound = self.slack + round_trips + 2 * carrying;
            (now - moved_at > bound).then_some((id, bound))
        });
        if let Some((id, bound)) = too_long {
            let node = sim.office_node(id.from.0 as usize);
            let activity =
                node.office().map(|it| it.activity(id, node.disk.tables.sent[&id].message.stream.priority()));
            let what = format!("no mail down to {:?} moved for {bound:.1?} ahead of {id}: {activity:?}", self.lowest);
            sim.checker.breach(Promise::Progress, what);
        }
    }
}
