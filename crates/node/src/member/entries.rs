//! Applies a batch of the log's entries to the store, in one commit.

use super::proposal::{Action, Proposal};
use super::shared::Shared;
use super::stand_ins;
use crate::runtime::{Answer, Failure};
use splitmesh_group::{Delivery, Digest, Progress, View};
use splitmesh_placement::{Manifest, Outcome, Turn};
use splitmesh_protocol::store::{Applier, Command, Issuer};
use splitmesh_protocol::{Incarnation, MessageId, ShardMap};
use splitmesh_roster::OfficeId;
use splitmesh_store::{Commit, Error, Placements, Replication, Result, Staged, Store};
use std::collections::{BTreeMap, BTreeSet};

const NO_ROOM: &str = "too few members have room for it";

/// What a batch did, for the office and its clients to hear of.
#[derive(Default)]
pub struct Effects {
    pub replication: Replication,
    /// One for each delivery.
    pub digests: Vec<Digest>,
    /// After its last view, if it had any.
    pub is_in_view: Option<bool>,
    /// It holds what the office is to hear.
    pub applier: Applier,
    /// This process's own entries, by ticket.
    pub answers: Vec<(u64, Answer)>,
    pub progressed: Vec<MessageId>,
    pub placements: Placements,
    /// Of this process's own entries, by job.
    pub outcomes: Vec<(u64, Outcome)>,
    /// Those that brought new content.
    pub mail_entries: u64,
    pub has_met_damage: bool,
    /// The peers whose conversations have.
    pub failed: BTreeSet<OfficeId>,
}

/// Who applies a batch.
#[derive(Clone, Copy)]
pub struct Replica<'a> {
    pub shared: &'a Shared,
    /// The hash of the office's key.
    pub key: u64,
    /// No voter can read on, so a page that cannot be read counts as damage.
    pub has_given_up_reading: bool,
}

impl Replica<'_> {
    fn damage_in(&self, error: &Error) -> Option<String> {
        match error {
            Error::Lost(what) | Error::Inconsistent(what) => Some(what.clone()),
            Error::Damaged(what) if self.has_given_up_reading => Some(what.clone()),
            _ => None,
        }
    }
}

/// What has met damage in a batch, by its entry's position in the log, and its own among that entry's commands.
type Damage = BTreeMap<(u64, usize), String>;

pub enum Attempt {
    Applied(Box<Effects>),
    /// Nothing is applied, since it would have had to refuse what met this.
    MetDamage(Error),
}

/// If it `may_refuse`, damage that a client's request or a conversation's command meets is its outcome, and goes into the
/// digest. What all members have in common so costs only that request or conversation.
pub fn apply(
    store: &mut Store,
    replica: Replica,
    before: (Replication, Applier),
    batch: &[Delivery],
    progress: &Progress,
    may_refuse: bool,
) -> Result<Attempt> {
    let mut damage = Damage::new();
    loop {
        let known = damage.len();
        match try_to_apply(store, replica, before.clone(), batch, progress, &mut damage) {
            Err(_) if damage.len() > known && may_refuse => {}
            Err(error) if damage.len() > known => return Ok(Attempt::MetDamage(error)),
            outcome => return outcome.map(|effects| Attempt::Applied(effects.into())),
        }
    }
}

fn try_to_apply(
    store: &mut Store,
    replica: Replica,
    (replication, applier): (Replication, Applier),
    batch: &[Delivery],
    progress: &Progress,
    damage: &mut Damage,
) -> Result<Effects> {
    let (mut commit, mut effects) = (store.begin()?, Effects { replication, applier, ..Effects::default() });
    for delivery in batch {
        match delivery {
            Delivery::View { view, now } => {
                commit.begin_entry(*now);
                effects.apply_view(&mut commit, replica, view)?;
            }
            Delivery::Entry { ticket, now, body, .. } => {
                commit.begin_entry(*now);
                effects.apply_entry(&mut commit, replica, *ticket, body, damage)?;
            }
        }
        commit.unlist_freed()?;
        effects.digests.push(commit.digest());
    }
    effects.replication.checkpoint = progress.checkpoint(&effects.digests);
    effects.replication.shard_map.clone_from(effects.applier.shard_map());
    commit.note_replication(effects.replication.clone())?;
    effects.progressed = commit.finish()?;
    (effects.placements, effects.has_met_damage) = (store.take_placements(), !damage.is_empty());
    Ok(effects)
}

impl Effects {
    fn apply_view(&mut self, commit: &mut Commit, replica: Replica, view: &View) -> Result<()> {
        self.is_in_view = Some(view.is_own);
        if view.number > self.replication.view {
            let View { number, incarnation, serving, members, leaving, copies, .. } = view;
            commit.start_incarnation(Incarnation(*incarnation), replica.key)?;
            if view.has_stopped {
                commit.apply(&Command::Stop)?;
            }
            let (number, incarnation, copies) = (*number, *incarnation, *copies);
            commit.on_view(splitmesh_placement::View { number, incarnation, serving, members, leaving, copies });
            self.replication.view = number;
            self.applier.on_view(serving);
        }
        Ok(())
    }

    fn apply_entry(
        &mut self,
        commit: &mut Commit,
        replica: Replica,
        ticket: Option<u64>,
        body: &[u8],
        damage: &mut Damage,
    ) -> Result<()> {
        let (manifest, mut proposal) =
            Proposal::decode(body).map_err(|error| Error::Inconsistent(error.to_string()))?;
        let slots = proposal.as_mut().map(|proposal| std::mem::take(&mut proposal.slots)).unwrap_or_default();
        let is_admitted = commit.admit(&manifest, Staged::new(slots, manifest.blobs.clone()));
        if let Some(proposal) = proposal.filter(|_| is_admitted) {
            let (position, is_request) =
                ((self.replication.position, 0), matches!(proposal.action, Action::Client { .. }));
            let answer = if let Some(what) = damage.get(&position).filter(|_| is_request) {
                commit.note_damage();
                Err(Failure::Damaged(what.clone()))
            } else {
                self.apply(commit, replica, &manifest, ticket, proposal, damage).inspect_err(|error| {
                    damage.extend(replica.damage_in(error).filter(|_| is_request).map(|what| (position, what)));
                })?
            };
            self.answers.extend(ticket.map(|ticket| (ticket, answer)));
        }
        commit.end_entry(&manifest);
        self.outcomes
            .extend(ticket.map(|_| (manifest.job, if is_admitted { Outcome::Done } else { Outcome::Refused })));
        self.mail_entries += u64::from(manifest.turn != Turn::Repair && !manifest.blobs.is_empty());
        self.replication.position += 1;
        Ok(())
    }

    fn apply(
        &mut self,
        commit: &mut Commit,
        replica: Replica,
        manifest: &Manifest,
        ticket: Option<u64>,
        proposal: Proposal,
        damage: &mut Damage,
    ) -> Result<Answer> {
        let (context, from, is_own) =
            ((proposal.wall_clock, proposal.limits), manifest.writer.member, ticket.is_some());
        let apply = |commit: &mut Commit, command: &Command, shard_map: &ShardMap| {
            stand_ins::replace(commit.apply_logged(context, command)?, replica.shared, commit, shard_map, ticket)
        };
        let lacks_room =
            matches!(proposal.action, Action::CommandsWithoutRoom { .. } | Action::Client { has_room: false, .. });
        commit.stall(lacks_room.then_some(NO_ROOM));
        let mut answer = Ok(Vec::new());
        match proposal.action {
            Action::Readiness(readiness) => self.applier.on_readiness(from, readiness),
            Action::Report(report) => commit.take_report(manifest, &report)?,
            Action::Adopt(items) => commit.adopt(&items)?,
            Action::Commands { map_version, commands } | Action::CommandsWithoutRoom { map_version, commands } => {
                let issuer = Issuer::Member { member: from, map_version, is_own };
                for (place, command) in commands.iter().enumerate() {
                    let position = (self.replication.position, place);
                    if let Some((what, peer)) = damage.get(&position).zip(command.conversation()) {
                        tracing::error!(error = what, "a conversation's change cannot be stored, so it starts over");
                        commit.note_damage();
                        self.applier.on_failure(peer);
                        self.failed.insert(peer);
                        continue;
                    }
                    let must_wait = matches!(command, Command::Deposit(_, parcels)
                        if parcels.first().is_some_and(|(parcel, _)| commit.must_key_parcels_first(parcel.to)));
                    commit.stall((lacks_room || must_wait).then_some(NO_ROOM));
                    let applied = self.applier.apply(issuer, command, |shard_map| apply(commit, command, shard_map));
                    if let (Err(error), Some(_)) = (&applied, command.conversation()) {
                        damage.extend(replica.damage_in(error).map(|what| (position, what)));
                    }
                    drop(applied?);
                }
            }
            Action::Client { operation, provided, .. } => {
                answer = operation.carry_out(&provided, commit, |commit, command| {
                    self.applier
                        .apply(Issuer::Client { is_own }, command, |shard_map| apply(commit, command, shard_map))
                })?;
            }
        }
        commit.stall(None);
        Ok(answer)
    }
}
