//! The messages of one train, by queue.

use crate::{QueueId, Stream};

pub(super) struct Part {
    pub queue: QueueId,
    /// Rising.
    pub positions: Vec<u64>,
}

/// Its queues are of one incarnation and priority, and sorted by stream. It is never empty.
pub(super) struct Cargo(Vec<Part>);

impl Cargo {
    pub fn new(mut parts: Vec<Part>) -> Self {
        parts.sort_unstable_by_key(|part| part.queue.stream);
        let kind = |part: &Part| (part.queue.incarnation, part.queue.stream.priority());
        assert!(parts.iter().all(|part| kind(part) == kind(&parts[0])), "a train has one incarnation and priority");
        Self(parts)
    }

    pub fn parts(&self) -> &[Part] {
        &self.0
    }

    /// It stands for all in their recipient, incarnation and priority.
    pub fn first_queue(&self) -> QueueId {
        self.0[0].queue
    }

    pub fn part_in(&self, stream: Stream) -> Option<&Part> {
        self.0.binary_search_by_key(&stream, |part| part.queue.stream).ok().map(|at| &self.0[at])
    }

    pub fn positions_in(&self, queue: QueueId) -> &[u64] {
        self.part_in(queue.stream).filter(|part| part.queue == queue).map_or(&[], |part| &part.positions)
    }

    pub fn has(&self, queue: QueueId, position: u64) -> bool {
        self.positions_in(queue).binary_search(&position).is_ok()
    }

    pub fn overlaps(&self, parts: &[Part]) -> bool {
        parts.iter().any(|part| part.positions.iter().any(|position| self.has(part.queue, *position)))
    }
}
