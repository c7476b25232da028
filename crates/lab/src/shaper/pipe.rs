//! One direction of a node's access link, which all its connections share.

use crate::node::Panel;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SEGMENT: usize = 1448;
const TCP_IP_HEADERS: usize = 52;

/// What one write of `len` bytes costs on the wire.
pub fn wire_bytes(len: usize) -> u64 {
    (len + len.div_ceil(SEGMENT) * TCP_IP_HEADERS) as u64
}

/// A clone is the same pipe, for another thread.
#[derive(Clone)]
pub struct Pipe {
    /// `None` takes no time at all.
    bit_s: Option<u64>,
    free_at_ns: Arc<FreeAt>,
    processes: usize,
}

enum FreeAt {
    Own(AtomicU64),
    Shared { panel: Arc<Panel>, direction: usize },
}

impl Deref for FreeAt {
    type Target = AtomicU64;

    fn deref(&self) -> &AtomicU64 {
        match self {
            Self::Own(ns) => ns,
            Self::Shared { panel, direction } => &panel.link_free_at_ns()[*direction],
        }
    }
}

impl Pipe {
    pub fn new(bit_s: Option<u64>) -> Self {
        Self { bit_s, free_at_ns: Arc::new(FreeAt::Own(AtomicU64::new(0))), processes: 1 }
    }

    /// The same pipe for every process that names this panel and direction.
    pub fn shared(self, panel: Arc<Panel>, direction: usize, processes: usize) -> Self {
        Self { free_at_ns: Arc::new(FreeAt::Shared { panel, direction }), processes, ..self }
    }

    pub fn sharers(&self) -> usize {
        Arc::strong_count(&self.free_at_ns) * self.processes
    }

    pub fn free_at(&self) -> Duration {
        Duration::from_nanos(self.free_at_ns.load(Relaxed))
    }

    pub fn time_for(&self, len: usize) -> Duration {
        Duration::from_nanos(self.bit_s.map_or(0, |bit_s| (wire_bytes(len) * 8_000_000_000).div_ceil(bit_s)))
    }

    /// When the last of `len` bytes that are offered `at` that time would be through.
    pub fn would_finish(&self, at: Duration, len: usize) -> Duration {
        self.free_at().max(at) + self.time_for(len)
    }

    pub fn carry(&self, at: Duration, len: usize) -> Duration {
        if self.bit_s.is_none() {
            return at;
        }
        let time_ns = self.time_for(len).as_nanos() as u64;
        let finish_ns = |free_at_ns: u64| free_at_ns.max(at.as_nanos() as u64) + time_ns;
        Duration::from_nanos(finish_ns(self.free_at_ns.update(Relaxed, Relaxed, finish_ns)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_segment_costs_its_headers() {
        assert_eq!([0, 1, 1448, 1449].map(wire_bytes), [0, 53, 1500, 1553]);
    }

    #[test]
    fn writes_queue_up_and_idle_time_is_not_saved() {
        let pipe = Pipe::new(Some(12_000_000));
        let ms = Duration::from_millis;
        assert_eq!([0, 0, 10].map(|at| pipe.carry(ms(at), 1448)), [ms(1), ms(2), ms(11)]);
        assert_eq!(pipe.clone().carry(ms(10), 1448), ms(12));
        assert_eq!(pipe.free_at(), ms(12));
    }

    #[test]
    fn members_queue_on_one_link_in_each_direction() {
        let dir = tempfile::tempdir().unwrap();
        let carry = |direction| {
            let panel = Arc::new(Panel::open(&dir.path().join("panel")).unwrap());
            Pipe::new(Some(12_000_000)).shared(panel, direction, 2).carry(Duration::ZERO, 1448).as_millis()
        };
        assert_eq!([0, 0, 1].map(carry), [1, 2, 1]);
    }
}
