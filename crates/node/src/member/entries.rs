//! Applies a batch of the log's entries to the store, in one commit.

use super::parcels::PassedParcel;
use super::proposal::{Action, Proposal};
use super::shared::Shared;
use crate::runtime::{Answer, Failure};
use splitmesh_group::{Delivery, Digest, Progress, View};
use splitmesh_placement::{Manifest, Outcome, Turn};
use splitmesh_planted::{Bug, has_faulty_memory, is_planted};
use splitmesh_protocol::store::{Admission, Applier, Change, Command, Deadline, Issuer};
use splitmesh_protocol::{Incarnation, ShardMap};
use splitmesh_roster::OfficeId;
use splitmesh_store::{Commit, Error, Placements, Progressed, Replication, Result, Staged, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const NO_ROOM: &str = "too few members have room for it";
const EXPIRE_AGAIN_AFTER: Duration = Duration::from_secs(10);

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
    pub progressed: Vec<Progressed>,
    pub parcels: Vec<PassedParcel>,
    pub placements: Placements,
    /// Of this process's own entries, by job.
    pub outcomes: Vec<(u64, Outcome)>,
    /// Those that brought new content.
    pub mail_entries: u64,
    /// The most refusals that an entry of it says have been matched.
    pub logged_refusals: u64,
    /// The peers of whose conversations a command was refused.
    pub failed: BTreeSet<OfficeId>,
}

/// Who applies a batch.
#[derive(Clone, Copy)]
pub struct Replica<'a> {
    pub shared: &'a Shared,
    /// The hash of the office's key.
    pub key: u64,
}

/// What cannot be carried out on any copy of this store, so that all members refuse it alike. A bad page is not that: it
/// fails the whole batch.
#[derive(Default)]
struct Refusals(BTreeMap<Place, String>);

/// An entry's position in the log, and a command's among that entry's.
type Place = (u64, usize);

impl Refusals {
    fn note<T>(&mut self, place: Place, outcome: Result<T>) -> Result<T> {
        let outcome = outcome.map_err(|error| match error {
            Error::Damaged(why) if is_planted(Bug::DamageIsAnOutcome) => Error::Lost(why),
            error => error,
        });
        if let Err(Error::Lost(why) | Error::Inconsistent(why)) = &outcome {
            tracing::error!(error = why, "a change cannot be stored, so it is refused");
            self.0.insert(place, why.clone());
        }
        outcome
    }
}

/// The office waits for the answer to an expiry, and so hears when to try again.
fn in_place_of(command: &Command, commit: &Commit) -> Vec<Change> {
    let again = || Change::Deadlines(vec![Deadline::Running(commit.now() + EXPIRE_AGAIN_AFTER)]);
    matches!(command, Command::Expire { .. }).then(again).into_iter().collect()
}

/// What is refused may have been half done, so the batch then begins again without it.
pub fn apply(
    store: &mut Store,
    replica: Replica,
    before: (Replication, Applier),
    batch: &[Delivery],
    progress: &Progress,
) -> Result<Effects> {
    let mut refusals = Refusals::default();
    loop {
        let known = refusals.0.len();
        let outcome = try_to_apply(store, replica, before.clone(), batch, progress, &mut refusals);
        if refusals.0.len() == known {
            return outcome;
        }
    }
}

fn try_to_apply(
    store: &mut Store,
    replica: Replica,
    (replication, applier): (Replication, Applier),
    batch: &[Delivery],
    progress: &Progress,
    refusals: &mut Refusals,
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
                effects.apply_entry(&mut commit, replica, *ticket, body, refusals)?;
            }
        }
        commit.unlist_freed()?;
        effects.digests.push(commit.digest() ^ effects.replication.refusals);
    }
    effects.replication.checkpoint = progress.checkpoint(&effects.digests);
    effects.replication.shard_map.clone_from(effects.applier.shard_map());
    commit.note_replication(effects.replication.clone())?;
    effects.progressed = commit.finish()?;
    effects.placements = store.take_placements();
    Ok(effects)
}

impl Effects {
    fn apply_view(&mut self, commit: &mut Commit, replica: Replica, view: &View) -> Result<()> {
        self.is_in_view = Some(view.is_own);
        if view.number > self.replication.view {
            let View { number, incarnation, serving, members, leaving, copies, zones, slow, .. } = view;
            commit.start_incarnation(Incarnation(*incarnation), replica.key)?;
            if view.has_stopped {
                commit.apply(&Command::Stop)?;
            }
            let (number, incarnation, copies, least_zones) = (*number, *incarnation, *copies, view.least_zones);
            commit.on_view(splitmesh_placement::View {
                number,
                incarnation,
                serving,
                members,
                leaving,
                copies,
                zones,
                least_zones,
                slow,
            });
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
        refusals: &mut Refusals,
    ) -> Result<()> {
        let (manifest, mut proposal) =
            Proposal::decode(body).map_err(|error| Error::Inconsistent(error.to_string()))?;
        let slots = proposal.as_mut().map(|proposal| std::mem::take(&mut proposal.slots)).unwrap_or_default();
        let is_of_earlier_version = proposal.as_ref().is_some_and(|proposal| proposal.is_of_earlier_version);
        let is_admitted = commit.admit(&manifest, Staged::new(slots, manifest.blobs.clone(), is_of_earlier_version));
        if let Some(proposal) = proposal.filter(|_| is_admitted) {
            let place = (self.replication.position, 0);
            let answer = if matches!(proposal.action, Action::Commands { .. } | Action::CommandsWithoutRoom { .. }) {
                self.apply(commit, replica, &manifest, ticket, proposal, refusals)?
            } else if let Some(why) = refusals.0.get(&place) {
                self.replication.refusals += 1;
                Err(Failure::Damaged(why.clone()))
            } else {
                let outcome = self.apply(commit, replica, &manifest, ticket, proposal, refusals);
                refusals.note(place, outcome)?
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
        refusals: &mut Refusals,
    ) -> Result<Answer> {
        let (context, from, is_own) =
            ((proposal.wall_clock, proposal.limits), manifest.writer.member, ticket.is_some());
        commit.hear_time(proposal.network_time);
        let mut apply = |commit: &mut Commit, command: &Command, shard_map: &ShardMap| {
            let mut changes = commit.apply_logged(context, command)?;
            replica.shared.waiters.fill_in_content(ticket, &mut changes, |order| commit.slot_of_outgoing(order));
            let is_for_here = |it: &PassedParcel| shard_map.owner_of(it.from) == Some(replica.shared.member);
            self.parcels.extend(PassedParcel::take_from(&mut changes, commit)?.filter(is_for_here));
            Result::Ok(changes)
        };
        let lacks_room =
            matches!(proposal.action, Action::CommandsWithoutRoom { .. } | Action::Client { has_room: false, .. });
        commit.stall(lacks_room.then_some(NO_ROOM));
        let mut answer = Ok(Vec::new());
        match proposal.action {
            Action::Readiness(readiness) => self.applier.on_readiness(from, readiness),
            Action::Report(report) => commit.take_report(manifest, &report)?,
            Action::Refusals(count) if count > self.replication.refusals => {
                return Err(Error::Damaged("it has carried out a change that a majority has refused".into()));
            }
            Action::Refusals(count) => self.logged_refusals = count.max(self.logged_refusals),
            Action::Adopt(items) => commit.adopt(&items)?,
            Action::Commands { map_version, mut commands }
            | Action::CommandsWithoutRoom { map_version, mut commands } => {
                let (issuer, position) =
                    (Issuer::Member { member: from, map_version, is_own }, self.replication.position);
                let mut slots = 0..0;
                for (place, command) in (0..).map(|nth| (position, nth)).zip(&mut commands) {
                    slots.start = slots.end;
                    command.visit_content(|_| slots.end += 1);
                    commit.begin_command(slots.clone());
                    if refusals.0.contains_key(&place) {
                        self.replication.refusals += 1;
                        if let Some(peer) = command.conversation() {
                            self.applier.on_failure(peer);
                            self.failed.insert(peer);
                        } else {
                            drop(self.applier.apply(issuer, command, |_| Result::Ok(in_place_of(command, commit)))?);
                        }
                        continue;
                    }
                    let must_wait = matches!(command, Command::Deposit(_, parcels)
                        if parcels.first().is_some_and(|(parcel, _)| commit.must_key_parcels_first(parcel.to)));
                    commit.stall((lacks_room || must_wait).then_some(NO_ROOM));
                    let applied = self.applier.apply(issuer, command, |shard_map| apply(commit, command, shard_map));
                    drop(refusals.note(place, applied)?);
                }
            }
            Action::Client { operation, provided, .. } => {
                answer = operation.carry_out(&provided, commit, |commit, command| {
                    self.applier.apply(Issuer::Client { is_own }, command, |shard_map| {
                        apply(commit, command, shard_map).inspect(|changes| {
                            replica.shared.copies.collectors.note(from, changes, Instant::now());
                        })
                    })
                })?;
                if has_faulty_memory()
                    && let Ok([Admission::New(message, _)]) = answer.as_deref_mut()
                {
                    commit.apply_logged(context, &Command::Cancel(message.id))?;
                    message.id.seq ^= 1 << 20;
                }
            }
        }
        commit.stall(None);
        Ok(answer)
    }
}
