//! What each start and rollback leaves a sender's disk knowing, which is all that can excuse anything.

use super::Checker;
use crate::check::Promise;
use crate::sim::context::Report;
use crate::sim::disk::Disk;
use splitmesh_protocol::{MessageId, Progress, RunId};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

pub struct RunFacts {
    /// Counts its office's starts.
    number: u32,
    boot: u64,
    /// The runs whose messages were on the disk that it started from.
    ancestors: BTreeSet<RunId>,
}

pub fn tells_of_delivery(progress: Progress) -> bool {
    matches!(progress, Progress::Delivered | Progress::Collected | Progress::DeliveredButLost)
}

pub fn report_of_start(office: OfficeId, disk: &Disk, run: RunId, boot: u64) -> Report {
    let sent = disk.sent.iter().map(|(id, sent)| (*id, sent.outgoing.progress)).collect();
    Box::new(move |checker| checker.started(office, &sent, run, boot))
}

impl Checker {
    pub fn rolled_back(&mut self, office: usize, to: &Disk) {
        self.offices[office].rollbacks += 1;
        self.met.retain(|(from, _), _| from.0 as usize != office);
        for (id, facts) in self.messages.iter_mut().filter(|(id, _)| id.from.0 as usize == office) {
            let was = to.progress(*id);
            facts.forgotten |= was.is_none();
            facts.resurrected |= (facts.forgotten || facts.let_go) && was.is_some_and(|was| !was.is_settled());
            facts.failed &= matches!(was, Some(Progress::Failed { .. }));
        }
    }

    fn started(&mut self, office: OfficeId, sent: &BTreeMap<MessageId, Progress>, run: RunId, boot: u64) {
        let starts = &mut self.offices[office.0 as usize].starts;
        *starts += 1;
        self.runs.insert(run, RunFacts { number: *starts, boot, ancestors: sent.keys().map(|id| id.run).collect() });
        self.pending.retain(|(from, ..)| *from != office);
        let pending = sent.iter().filter(|(_, progress)| **progress == Progress::Pending);
        self.pending.extend(pending.map(|(id, _)| (id.from, id.to, self.messages[id].serial)));

        let met: BTreeSet<OfficeId> =
            sent.iter().filter(|(_, progress)| tells_of_delivery(**progress)).map(|(id, _)| id.to).collect();
        for id in sent.keys().filter(|id| !met.contains(&id.to)) {
            self.messages.entry(*id).and_modify(|facts| facts.restarted_before_contact = true);
        }
        let owed = self.messages.iter().filter(|(id, facts)| id.from == office && facts.accepted && !facts.forgotten);
        if let Some(id) = owed.map(|(id, _)| *id).filter(|id| !sent.contains_key(id)).min() {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was accepted, and a crash lost it"));
        }
    }

    /// Whether its sender cannot rule out that a run of its recipient has shown it and forgotten.
    pub(super) fn may_be_in_doubt(&self, id: MessageId) -> bool {
        let (facts, starts) = (&self.messages[&id], self.recipient(id).starts);
        facts.recipient_met != Some(starts) && (starts > 1 || facts.restarted_before_contact)
    }

    /// Its run has ended, and the recipient may have begun an earlier one that neither the disk nor the boot ties to it.
    pub(super) fn has_no_proof_of_order(&self, id: MessageId) -> bool {
        let own = &self.runs[&id.run];
        let is_unrelated = |run: RunId| {
            let other = self.runs.get(&run).filter(|_| !own.ancestors.contains(&run));
            other.is_some_and(|other| other.number < own.number && other.boot != own.boot)
        };
        let mut begun = self.messages.iter().filter(|(_, facts)| facts.delivered || facts.let_go).map(|(id, _)| id);
        own.number < self.sender(id).starts
            && begun.any(|other| (other.from, other.to) == (id.from, id.to) && is_unrelated(other.run))
    }
}
