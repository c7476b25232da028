//! What each start and rollback leaves a sender's disk knowing, which is all that can excuse anything.

use super::Witness;
use crate::check::Promise;
use crate::sim::disk::Disk;
use crate::sim::local::Report;
use splitmesh_protocol::{MessageId, Progress, RunId};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

pub struct RunStory {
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
    Box::new(move |witness| witness.started(office, &sent, run, boot))
}

impl Witness {
    pub fn rolled_back(&mut self, office: usize, to: &Disk) {
        self.offices[office].rollbacks += 1;
        for (id, story) in self.stories.iter_mut().filter(|(id, _)| id.from.0 as usize == office) {
            let was = to.progress(*id);
            story.forgotten |= was.is_none();
            story.resurrected |= (story.forgotten || story.let_go) && was.is_some_and(|was| !was.is_settled());
            story.failed &= matches!(was, Some(Progress::Failed { .. }));
        }
    }

    fn started(&mut self, office: OfficeId, sent: &BTreeMap<MessageId, Progress>, run: RunId, boot: u64) {
        let starts = &mut self.offices[office.0 as usize].starts;
        *starts += 1;
        self.runs.insert(run, RunStory { number: *starts, boot, ancestors: sent.keys().map(|id| id.run).collect() });
        self.pending.retain(|(from, ..)| *from != office);
        let pending = sent.iter().filter(|(_, progress)| **progress == Progress::Pending);
        self.pending.extend(pending.map(|(id, _)| (id.from, id.to, self.stories[id].serial)));

        let met: BTreeSet<OfficeId> =
            sent.iter().filter(|(_, progress)| tells_of_delivery(**progress)).map(|(id, _)| id.to).collect();
        for id in sent.keys().filter(|id| !met.contains(&id.to)) {
            self.stories.entry(*id).and_modify(|story| story.restarted_before_contact = true);
        }
        let owed = self.stories.iter().filter(|(id, story)| id.from == office && story.accepted && !story.forgotten);
        if let Some(id) = owed.map(|(id, _)| *id).filter(|id| !sent.contains_key(id)).min() {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was accepted, and a crash lost it"));
        }
    }

    /// Whether its sender cannot rule out that a run of its recipient has shown it and forgotten.
    pub(super) fn may_be_in_doubt(&self, id: MessageId) -> bool {
        self.recipient(id).starts > 1 || self.stories[&id].restarted_before_contact
    }

    /// Its run has ended, and the recipient may have begun an earlier one that neither the disk nor the boot ties to it.
    pub(super) fn has_no_proof_of_order(&self, id: MessageId) -> bool {
        let own = &self.runs[&id.run];
        let is_unrelated = |run: RunId| {
            let other = self.runs.get(&run).filter(|_| !own.ancestors.contains(&run));
            other.is_some_and(|other| other.number < own.number && other.boot != own.boot)
        };
        let mut begun = self.stories.iter().filter(|(_, story)| story.delivered || story.let_go).map(|(id, _)| id);
        own.number < self.sender(id).starts
            && begun.any(|other| (other.from, other.to) == (id.from, id.to) && is_unrelated(other.run))
    }
}
