//! What a sender reports must be true, and no message may fail without a cause.

use super::Checker;
use crate::check::Promise;
use crate::sim::events::{Nanos, SECOND};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Progress, Reason};

/// Network time is read from pongs, which take a while to come.
const CLOCK_ERROR: Nanos = 2 * SECOND;
const UNSENDABLE: [Reason; 2] = [Reason::Corrupt, Reason::Superseded];

impl Checker {
    pub fn progressed(&mut self, id: MessageId, before: Progress, progress: Progress) {
        self.trace(format_args!("{id} is now {progress:?}"));
        if let Some(fault) = self.fault_in(id, before, progress) {
            self.breach(Promise::ExactlyOnce, format_args!("{id} went from {before:?} to {progress:?}, {fault}"));
        }
        self.check_known_order(id, progress);
        self.messages.entry(id).and_modify(|facts| {
            facts.failed = matches!(progress, Progress::Failed { .. });
            facts.state_undone = false;
            facts.let_go |= !matches!(progress, Progress::Pending | Progress::Delivered);
        });
        let facts = &self.messages[&id];
        self.count(match progress {
            Progress::Failed { maybe_delivered: false, .. } if facts.delivered.is_some() => {
                "failed unmarked, after both disks went back"
            }
            Progress::Failed { reason: Reason::Superseded, .. } if facts.resurrected => "superseded",
            Progress::Failed { reason: Reason::Superseded, .. } => "superseded for want of proof",
            Progress::Pending | Progress::Delivered | Progress::DeliveredAndForgotten => return,
            Progress::Overdue(_) | Progress::Withheld(_) => "overdue",
            Progress::Collected => "collected",
            Progress::Rejected => "rejected",
            Progress::DeliveredButLost => "delivered but lost",
            Progress::Failed { maybe_delivered: true, .. } => "failed, maybe delivered",
            Progress::Failed { reason, .. } => reason.code(),
        });
    }

    /// A sender that held an earlier message as pending would deliver it late to a recipient that lost its disk.
    fn check_known_order(&mut self, id: MessageId, progress: Progress) {
        let place = (self.channel(id), self.messages[&id].serial);
        self.pending.remove(&place);
        let tells_of_delivery = matches!(
            progress,
            Progress::Delivered | Progress::Collected | Progress::Rejected | Progress::DeliveredButLost
        );
        if tells_of_delivery && self.pending.range((place.0, 0)..place).next().is_some() {
            self.breach(Promise::Order, format_args!("{id} became {progress:?} while an earlier message was pending"));
        }
    }

    fn fault_in(&self, id: MessageId, before: Progress, progress: Progress) -> Option<&'static str> {
        let (facts, recipient) = (&self.messages[&id], self.recipient(id));
        let (delivered, may_be_lost) = (facts.delivered.is_some(), facts.recipient_went_back || facts.damaged_in_inbox);
        let may_have_lost_track = self.may_be_in_doubt(id)
            || self.was_sealed_across_a_crash(id)
            || recipient.ever_revoked
            || self.may_be_forgotten(id);
        let cannot_be_resent =
            || facts.damaged_in_inbox || UNSENDABLE.into_iter().any(|reason| self.has_cause(id, reason));
        match progress {
            _ if before.is_settled() => Some("though it was settled"),
            Progress::Delivered | Progress::DeliveredButLost if !delivered => Some("and was never delivered"),
            Progress::Collected if !facts.collected => Some("and was never read and collected"),
            Progress::Rejected if !facts.rejected => Some("and was never rejected"),
            Progress::DeliveredAndForgotten if before == Progress::Delivered && !self.may_be_forgotten(id) => {
                Some("though its fate is known")
            }
            Progress::DeliveredButLost if !may_be_lost => Some("though its recipient lost nothing"),
            Progress::DeliveredButLost if !cannot_be_resent() => Some("though it could be sent again"),
            Progress::Failed { .. } | Progress::Overdue(_) | Progress::Withheld(_) if before == Progress::Delivered => {
                Some("after delivery")
            }
            Progress::Failed { maybe_delivered: false, .. }
                if delivered && !self.both_went_back(id) && !self.may_be_replayed(id) =>
            {
                Some("and had been delivered")
            }
            Progress::Failed { maybe_delivered: true, .. } if !may_have_lost_track && !self.may_be_past_proof(id) => {
                Some("though its fate is known")
            }
            Progress::Failed { reason: Reason::Superseded, maybe_delivered: true } if self.may_be_past_proof(id) => {
                None
            }
            Progress::Failed { reason, .. }
                if [Progress::Overdue(reason), Progress::Withheld(reason)].contains(&before) =>
            {
                None
            }
            Progress::Failed { reason, .. } | Progress::Overdue(reason) | Progress::Withheld(reason) => {
                (!self.has_cause(id, reason)).then_some("without cause")
            }
            _ => None,
        }
    }

    fn has_cause(&self, id: MessageId, reason: Reason) -> bool {
        let facts = &self.messages[&id];
        match reason {
            Reason::Deadline => self.now + CLOCK_ERROR >= facts.deadline,
            Reason::Cancelled => facts.cancelled,
            Reason::Corrupt => facts.damaged,
            Reason::RecipientRevoked => self.recipient(id).ever_revoked,
            Reason::Superseded => facts.resurrected || self.has_no_proof_of_order(id),
            Reason::Incomplete => {
                facts.resurrected
                    || self.recipient(id).went_back_after.is_some()
                    || self.sender(id).ever_revoked
                    || self.has_no_proof_of_order(id)
            }
            _ => false,
        }
    }
}
