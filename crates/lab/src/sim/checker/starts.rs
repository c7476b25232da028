//! What each start, stop and rollback leaves a disk knowing, which is all that can excuse anything.

use super::{Checker, Report};
use crate::check::Promise;
use crate::sim::disk::Disk;
use crate::sim::events::Nanos;
use splitmesh_protocol::store::{EpochState, Era, Progress, Stored};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

pub struct IncarnationFacts {
    /// Counts its office's starts.
    pub(super) number: u32,
    /// As its office's present disk has it.
    era: Era,
    /// The incarnations whose messages were on the disk that it started from.
    ancestors: BTreeSet<Incarnation>,
}

pub fn report_of_start(office: OfficeId, disk: &Disk, stored: &Stored, incarnation: Incarnation) -> Report {
    let sent = disk
        .tables
        .sent
        .iter()
        .filter(|(_, sent)| !sent.message.stream.is_of_parcels() && !sent.message.is_inner_piece());
    let sent = sent.map(|(id, sent)| (*id, sent.message.progress)).collect();
    let met: Vec<_> = stored
        .contacts
        .iter()
        .filter_map(|(peer, contact)| Some((*peer, contact.incarnation?, contact.store.is_some())))
        .collect();
    let eras: Vec<_> =
        stored.starts.iter().chain(&stored.header.start).map(|start| (start.incarnation, start.era)).collect();
    Box::new(move |checker| {
        eras.into_iter().for_each(|(ended, era)| checker.took_era(ended, era));
        checker.started(office, &sent, incarnation);
        checker.forget_contacts(office);
        met.into_iter().for_each(|(peer, theirs, knows_store)| checker.met(office, peer, theirs, knows_store));
    })
}

impl Checker {
    pub fn rolled_back(&mut self, office: usize, to: &Disk) {
        self.offices[office].went_back_after = Some(self.offices[office].starts);
        self.offices[office].renewed_at = None;
        let is_copy = !matches!(to.tables.header.epoch_state, EpochState::New | EpochState::Old);
        self.note_awaiting(OfficeId(office as u32), to.tables.header.epoch_state);
        for (id, facts) in &mut self.messages {
            facts.copied_back |= is_copy && [id.from, id.to].contains(&OfficeId(office as u32));
            facts.sealed_before_copy_back |= id.to.0 as usize == office && is_copy && facts.sealed;
            facts.recipient_went_back |= id.to.0 as usize == office && facts.delivered.is_some();
            if id.from.0 as usize == office {
                let was = to.progress(*id);
                facts.sender_went_back |= !matches!(was, Some(Progress::Delivered));
                facts.state_undone |= !matches!(was, Some(Progress::Failed { .. }));
                facts.forgotten |= was.is_none();
                facts.resurrected |= (facts.forgotten || facts.let_go) && was.is_some_and(|was| !was.is_settled());
            }
        }
    }

    pub fn crashed(&mut self, office: OfficeId) {
        let facts = &mut self.offices[office.0 as usize];
        facts.crashed.insert(facts.starts);
        facts.blind_until = Some(Nanos::MAX);
    }

    pub fn heard_the_time(&mut self, office: OfficeId) {
        let blind_until = &mut self.offices[office.0 as usize].blind_until;
        *blind_until = blind_until.map(|until| until.min(self.now));
    }

    pub fn unwitnessed(&mut self, office: OfficeId) {
        self.count("start unwitnessed");
        let facts = &mut self.offices[office.0 as usize];
        facts.unwitnessed = Some(facts.starts);
    }

    pub fn took_era(&mut self, incarnation: Incarnation, era: Era) {
        self.incarnations.entry(incarnation).and_modify(|facts| facts.era = era);
    }

    pub fn set_epoch_state(&mut self, office: OfficeId, state: EpochState) {
        self.note_awaiting(office, state);
        if let EpochState::Holding(_) = state {
            let facts = &mut self.offices[office.0 as usize];
            facts.renewed_at = Some(facts.starts);
        }
    }

    fn note_awaiting(&mut self, office: OfficeId, state: EpochState) {
        self.offices[office.0 as usize].awaits_epoch = !matches!(state, EpochState::First | EpochState::Holding(_));
    }

    fn started(&mut self, office: OfficeId, sent: &BTreeMap<MessageId, Progress>, incarnation: Incarnation) {
        self.offices[office.0 as usize].started_at = self.now;
        let starts = &mut self.offices[office.0 as usize].starts;
        *starts += 1;
        let ancestors = sent.keys().map(|id| id.incarnation).collect();
        self.incarnations.insert(incarnation, IncarnationFacts { number: *starts, era: Era::default(), ancestors });
        self.pending.retain(|((from, ..), _)| *from != office);
        for (id, _) in sent.iter().filter(|(_, progress)| **progress == Progress::Pending) {
            self.pending.insert((self.channel(*id), self.messages[id].serial));
        }
        let is_owed =
            |id: &&MessageId| id.from == office && !self.messages.get(id).is_some_and(|facts| facts.forgotten);
        if let Some(id) = self.accepted.iter().filter(is_owed).filter(|id| !sent.contains_key(id)).min().copied() {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was accepted, and a crash lost it"));
        }
    }

    /// Its channel has had mail from an incarnation that it cannot be proved to follow.
    pub(super) fn has_no_proof_of_order(&self, id: MessageId) -> bool {
        let is_rival = |other: MessageId, era| {
            self.channel(other) == self.channel(id) && self.cannot_prove(id, other.incarnation, era)
        };
        self.messages.iter().any(|(other, facts)| facts.delivered.is_some_and(|era| is_rival(*other, era)))
            || self.has_no_proof_against_floor(id)
    }

    /// A watermark's floor stands for the channels that the recipient has forgotten.
    pub(super) fn has_no_proof_against_floor(&self, id: MessageId) -> bool {
        let mut floors = self.floors.get(&(id.from, id.to)).into_iter().flatten();
        floors.any(|floor| self.cannot_prove(id, floor.incarnation, floor.era))
    }

    /// Its incarnation has ended, and neither its disk nor its epoch puts `other` before it.
    fn cannot_prove(&self, id: MessageId, other: Incarnation, era: Era) -> bool {
        let own = &self.incarnations[&id.incarnation];
        let is_unknown = self.incarnations.get(&other).is_some_and(|facts| facts.number < own.number)
            && !own.ancestors.contains(&other);
        own.number < self.sender(id).starts && is_unknown && era.key == own.era.key && era.epoch >= own.era.epoch
    }
}
