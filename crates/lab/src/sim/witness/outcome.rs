//! What a sender reports must be true (R10), and no message may fail without a cause.

use super::Witness;
use crate::check::Promise;
use crate::sim::agenda::{Nanos, SECOND};
use crate::sim::disk::Disk;
use splitmesh_protocol::{MessageId, Progress, Reason, Time};

const STRANDED_AFTER: Nanos = 600 * SECOND;
/// Once faults have stopped every ledger can finish, and by this time its sender must have found that out.
const RECOVERY: Nanos = 120 * SECOND;

impl Witness {
    pub(super) fn progressed(&mut self, disk: &Disk, clock: Time, id: MessageId, progress: Progress) {
        let Some(before) = disk.progress(id).filter(|before| !before.is_settled()) else {
            return self
                .breach(Promise::ExactlyOnce, format_args!("{id} is not in the outbox, and became {progress:?}"));
        };
        if progress == Progress::Overdue(Reason::Corrupt)
            && self.stories.get(&id).is_some_and(|story| !story.damaged)
            && disk.neighbours(id).any(|sent| sent.damaged)
        {
            // With one sharing each this would be a breach. Here it is counted as a cost.
            self.mark("cost: given up for a neighbour's damage");
            self.damaged(id);
        }
        if disk.neighbours(id).any(|sent| matches!(sent.outgoing.progress, Progress::Pending | Progress::Delivered))
            && progress == Progress::Overdue(Reason::Cancelled)
        {
            self.mark("cost: cancelled, and stays in a live sharing");
        }
        if let Some(fault) = self.fault_in(clock, id, before, progress) {
            self.breach(Promise::ExactlyOnce, format_args!("{id} went from {before:?} to {progress:?}, {fault}"));
        }
        let life = self.sender(id).rollbacks;
        self.stories.entry(id).and_modify(|story| match progress {
            Progress::Failed { .. } => (story.failed_in_life, story.let_go) = (Some(life), true),
            Progress::Overdue(_) | Progress::Collected | Progress::DeliveredButLost => story.let_go = true,
            _ => {}
        });
        self.mark(match progress {
            Progress::Pending | Progress::Delivered => return,
            Progress::Overdue(_) => "overdue",
            Progress::Collected => "collected",
            Progress::DeliveredButLost => "delivered but lost",
            Progress::Failed { maybe_delivered: true, .. } => "failed, maybe delivered",
            Progress::Failed { reason, .. } => reason.code(),
        });
    }

    fn fault_in(&self, clock: Time, id: MessageId, before: Progress, progress: Progress) -> Option<&'static str> {
        let (story, sender, recipient) = (self.stories.get(&id)?, self.sender(id), self.recipient(id));
        let may_have_lost_track = recipient.starts > 1 || recipient.revoked || sender.starts > 1;
        match progress {
            Progress::Delivered | Progress::DeliveredButLost if !story.delivered => Some("and was never delivered"),
            Progress::Collected if !story.collected => Some("and was never collected"),
            Progress::DeliveredButLost if recipient.rollbacks == 0 && !recipient.revoked => {
                Some("though its recipient lost nothing")
            }
            Progress::Failed { .. } | Progress::Overdue(_) if before == Progress::Delivered => Some("after delivery"),
            Progress::Failed { maybe_delivered: false, .. } if story.delivered => Some("and had been delivered"),
            Progress::Failed { maybe_delivered: true, .. } if !may_have_lost_track => Some("though its fate is known"),
            Progress::Failed { reason, .. } if before == Progress::Overdue(reason) => None,
            Progress::Failed { reason, .. } | Progress::Overdue(reason) => {
                (!self.has_cause(clock, id, reason)).then_some("without cause")
            }
            _ => None,
        }
    }

    fn has_cause(&self, clock: Time, id: MessageId, reason: Reason) -> bool {
        let story = &self.stories[&id];
        match reason {
            Reason::Deadline => clock >= story.deadline,
            Reason::Cancelled => story.cancelled,
            Reason::Corrupt => story.damaged,
            Reason::RecipientRevoked => self.recipient(id).revoked,
            Reason::PolicyTightened => self.rules_tightened,
            Reason::Superseded => story.resurrected,
            Reason::Stranded => {
                story.keyed_at.is_some_and(|keyed| self.now >= keyed + STRANDED_AFTER)
                    && self.calm_since.is_none_or(|calm| self.now < calm + RECOVERY)
            }
            Reason::Queued | Reason::NoSafePlan | Reason::RecipientUnreachable | Reason::NoRandomness => false,
        }
    }
}
