//! How long the offices' links need for the messages that were undelivered at one moment.

use crate::shaper::wire_bytes;
use crate::sim::Sim;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use std::time::Duration;

pub struct Load(Vec<MessageId>);

impl Load {
    pub fn of(sim: &Sim, members: &[usize]) -> Self {
        let unsettled = members.iter().flat_map(|&office| sim.unsettled(office));
        let pending = unsettled.filter(|sent| sent.progress == Progress::Pending).map(|sent| sent.id);
        Self(pending.filter(|id| members.contains(&(id.to.0 as usize))).collect())
    }

    /// One first wave of each message at the full rate of the busier of `id`'s two links. It leaves no time for pauses
    /// or repairs, and none for messages that are not keyed yet, so a sender that stalls runs out of it.
    pub fn time_allowed(&self, sim: &Sim, id: MessageId) -> Duration {
        let seconds = |shares_link: &dyn Fn(&&MessageId) -> bool, mbit_s: f64| {
            let bytes: u64 = self.0.iter().filter(shares_link).map(|id| sim.checker.wave_bytes(*id)).sum();
            wire_bytes(bytes as usize) as f64 * 8.0 / (mbit_s * 1e6)
        };
        let offices = &sim.workload().offices;
        let up = seconds(&|other| other.from == id.from, offices[id.from.0 as usize].up_mbit_s);
        let down = seconds(&|other| other.to == id.to, offices[id.to.0 as usize].down_mbit_s);
        Duration::from_secs_f64(up.max(down))
    }
}
