//! The runs that an ack shows for what has arrived. A sender that has gone back needs some that end where its rows do.

use super::{Cursors, Queue};
use crate::order::QueueKey;
use crate::store::{Authors, Trail};
use crate::wire::QueueAck;
use splitmesh_planted::{Bug, is_planted};

/// For one queue.
pub(super) struct Proofs<'a> {
    kept: &'a Trail,
    /// Of mail that was collected under a cursor that has been forgotten. Any cursor since has skipped that.
    forgotten: Trail,
    forgotten_authors: Option<Authors>,
    /// Those that end before the sender's rows do.
    cut_short: Trail,
}

impl Cursors {
    /// The end only adds true runs to an ack, so one that is old or false does no harm.
    pub fn note_senders_end(&mut self, key: QueueKey, end: Option<u64>) {
        if let Some((queue, end)) = self.queues.get_mut(&key).zip(end) {
            queue.senders_end = end;
        }
    }

    pub(super) fn proofs<'a>(&self, key: QueueKey, Queue { cursor, senders_end, .. }: &'a Queue) -> Proofs<'a> {
        let collected = || self.watermark().collected.iter().filter(|it| it.queue == key);
        let forgotten: Trail = collected().flat_map(|it| it.recent.runs()).collect();
        let is_behind = (1..cursor.next).contains(senders_end) || *senders_end > 0 && forgotten.runs().next().is_some();
        let earlier =
            (is_behind && !is_planted(Bug::SendersEndIgnored)).then(|| cursor.recent.runs().chain(forgotten.runs()));
        Proofs {
            kept: &cursor.trail,
            cut_short: earlier.into_iter().flatten().filter(|run| run.last < *senders_end).collect(),
            forgotten,
            forgotten_authors: collected().filter_map(|it| it.authors).reduce(|all, it| it.and(Some(all))),
        }
    }
}

impl Proofs<'_> {
    /// For a position that the cursor has skipped. If it was collected before that, the ack names those authors too.
    pub fn show_collected(&self, position: u64, ack: &mut QueueAck) -> bool {
        let was_collected = self.forgotten.run_at(position).is_some();
        if let Some(authors) = self.forgotten_authors.filter(|_| was_collected) {
            ack.authors = Some(authors.and(ack.authors));
        }
        was_collected
    }

    /// Adds the runs that have this position. Returns the first position that has others.
    pub fn show_runs(&self, position: u64, ack: &mut QueueAck) -> u64 {
        let show = |trail: &Trail| match trail.run_at(position) {
            Some(run) => {
                ack.trail.get_or_insert_default().include(run);
                run.last.saturating_add(1)
            }
            None => trail.next_start_after(position),
        };
        [self.kept, &self.forgotten, &self.cut_short].map(show).into_iter().fold(u64::MAX, u64::min)
    }
}
