//! What a sender reports must be true (R10), and no message may fail without a cause.

use super::Checker;
use super::disks::tells_of_delivery;
use crate::check::Promise;
use crate::sim::events::{Nanos, SECOND};
use splitmesh_protocol::{MessageId, Progress, Reason, Time};

const STRANDED_AFTER: Nanos = 600 * SECOND;
/// Once faults have stopped every ledger can finish, and by this time its sender must have found that out.
const RECOVERY: Nanos = 120 * SECOND;
const UNSENDABLE: [Reason; 4] = [Reason::Corrupt, Reason::PolicyTightened, Reason::Stranded, Reason::Superseded];

impl Checker {
    pub(super) fn progressed(&mut self, clock: Time, id: MessageId, before: Option<Progress>, progress: Progress) {
        let Some(before) = before.filter(|before| !before.is_settled()) else {
            return self
                .breach(Promise::ExactlyOnce, format_args!("{id} is not in the outbox, and became {progress:?}"));
        };
        if let Some(fault) = self.fault_in(clock, id, before, progress) {
            self.breach(Promise::ExactlyOnce, format_args!("{id} went from {before:?} to {progress:?}, {fault}"));
        }
        self.check_known_order(id, progress);
        let start = self.recipient(id).starts;
        if tells_of_delivery(progress) && self.messages[&id].first_stored_by == Some(start) {
            self.met.insert((id.from, id.to), start);
        }
        self.messages.entry(id).and_modify(|facts| {
            facts.failed = matches!(progress, Progress::Failed { .. });
            facts.let_go |= !matches!(progress, Progress::Pending | Progress::Delivered);
        });
        let is_resurrected = self.messages.get(&id).is_some_and(|facts| facts.resurrected);
        self.count(match progress {
            Progress::Failed { reason: Reason::Superseded, .. } if is_resurrected => "superseded",
            Progress::Failed { reason: Reason::Superseded, .. } => "superseded for want of proof",
            Progress::Pending | Progress::Delivered => return,
            Progress::Overdue(_) => "overdue",
            Progress::Collected => "collected",
            Progress::DeliveredButLost => "delivered but lost",
            Progress::Failed { maybe_delivered: true, .. } => "failed, maybe delivered",
            Progress::Failed { reason, .. } => reason.code(),
        });
    }

    /// A sender that held an earlier message as pending would deliver it late to a recipient that lost its disk.
    fn check_known_order(&mut self, id: MessageId, progress: Progress) {
        let Some(place) = self.messages.get(&id).map(|facts| (id.from, id.to, facts.serial)) else { return };
        self.pending.remove(&place);
        if tells_of_delivery(progress) && self.pending.range((id.from, id.to, 0)..place).next().is_some() {
            self.breach(Promise::Order, format_args!("{id} became {progress:?} while an earlier message was pending"));
        }
    }

    fn fault_in(&self, clock: Time, id: MessageId, before: Progress, progress: Progress) -> Option<&'static str> {
        let (facts, recipient) = (self.messages.get(&id)?, self.recipient(id));
        let may_have_lost_track = self.may_be_in_doubt(id) || recipient.revoked;
        let cannot_be_resent = || UNSENDABLE.into_iter().any(|reason| self.has_cause(clock, id, reason));
        match progress {
            Progress::Delivered | Progress::DeliveredButLost if !facts.delivered => Some("and was never delivered"),
            Progress::Collected if !facts.collected => Some("and was never collected"),
            Progress::DeliveredButLost if recipient.rollbacks == 0 => Some("though its recipient lost nothing"),
            Progress::DeliveredButLost if !cannot_be_resent() => Some("though it could be sent again"),
            Progress::Failed { .. } | Progress::Overdue(_) if before == Progress::Delivered => Some("after delivery"),
            Progress::Failed { maybe_delivered: false, .. } if facts.delivered => Some("and had been delivered"),
            Progress::Failed { maybe_delivered: true, .. } if !may_have_lost_track => Some("though its fate is known"),
            Progress::Failed { reason, .. } if before == Progress::Overdue(reason) => None,
            Progress::Failed { reason, .. } | Progress::Overdue(reason) => {
                (!self.has_cause(clock, id, reason)).then_some("without cause")
            }
            _ => None,
        }
    }

    fn has_cause(&self, clock: Time, id: MessageId, reason: Reason) -> bool {
        let facts = &self.messages[&id];
        match reason {
            Reason::Deadline => clock >= facts.deadline,
            Reason::Cancelled => facts.cancelled,
            Reason::Corrupt => facts.damaged,
            Reason::RecipientRevoked => self.recipient(id).ever_revoked,
            Reason::PolicyTightened => self.rules_tightened,
            Reason::Superseded => facts.resurrected || self.has_no_proof_of_order(id),
            Reason::Stranded => {
                facts.keyed_at.is_some_and(|keyed| self.now >= keyed + STRANDED_AFTER)
                    && self.faults_ended_at.is_none_or(|calm| self.now < calm + RECOVERY)
            }
            Reason::Queued | Reason::NoSafePlan | Reason::RecipientUnreachable | Reason::NoRandomness => false,
        }
    }
}
