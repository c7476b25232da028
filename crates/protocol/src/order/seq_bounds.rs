//! A sender keeps only the positions of its messages in memory. Two samples are enough to bound the numbers in their ids.

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    position: u64,
    seq: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SeqBounds {
    /// No later than the queue's first unsettled message.
    older: Sample,
    /// It takes the older one's place once all before it have settled.
    newer: Sample,
}

impl SeqBounds {
    /// For each message, in any order. `first` is the first unsettled position without it.
    pub(crate) fn add(&mut self, position: u64, seq: u64, first: Option<u64>) {
        let sample = Sample { position, seq };
        match first.filter(|first| *first < position) {
            None => (self.older, self.newer) = (sample, sample),
            Some(first) if first >= self.newer.position => (self.older, self.newer) = (self.newer, sample),
            Some(_) => {}
        }
    }

    /// No message from the `first` unsettled position on has a lower number.
    pub(crate) fn least_from(&self, first: u64) -> u64 {
        if first >= self.newer.position { self.newer.seq } else { self.older.seq }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_follows_a_queue_that_never_drains_and_never_passes_its_first_message() {
        let (mut bounds, seq_at, backlog) = (SeqBounds::default(), |position: u64| 7 * position, 10);
        for position in 0..1000u64 {
            let first = position.saturating_sub(backlog);
            bounds.add(position, seq_at(position), (position > 0).then_some(first));
            assert!((seq_at(first.saturating_sub(backlog))..=seq_at(first)).contains(&bounds.least_from(first)));
        }
    }
}
