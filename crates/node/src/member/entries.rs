//! Applies a batch of the log's entries to the store, in one commit.

use super::proposal::{Action, Proposal};
use crate::runtime::{Answer, Wish, answer_from};
use crate::store::{Commit, Error, Locator, Placements, Replication, Result, Staged, Store};
use splitmesh_group::{Delivery, Digest, MemberId, Progress, View};
use splitmesh_placement::{Manifest, Outcome, Turn};
use splitmesh_protocol::store::{Change, Command, Standing};
use splitmesh_protocol::{Incarnation, MessageId};

const NO_ROOM: &str = "too few members have room for it";

/// What a batch did, for the office and its clients to hear of.
#[derive(Default)]
pub struct Effects {
    pub replication: Replication,
    /// One for each delivery.
    pub digests: Vec<Digest>,
    /// After its last view, if it had any.
    pub is_in_view: Option<bool>,
    /// Each with its entry's ticket, if this process proposed that. Their bodies are stand-ins.
    pub changes: Vec<(Option<u64>, Change)>,
    /// Where the parcels lie that have been handed to this member, in the order of their changes.
    pub parcels: Vec<Locator>,
    /// This process's own entries, by ticket.
    pub answers: Vec<(u64, Answer)>,
    /// Set by another member.
    pub standing: Option<Standing>,
    pub adds_to_inbox: bool,
    pub progressed: Vec<MessageId>,
    pub placements: Placements,
    /// Of this process's own entries, by job.
    pub outcomes: Vec<(u64, Outcome)>,
    /// Those that brought new content.
    pub mail_entries: u64,
}

/// Who applies a batch.
#[derive(Clone, Copy)]
pub struct Replica {
    pub member: MemberId,
    /// The hash of the office's key.
    pub key: u64,
}

pub fn apply(
    store: &mut Store,
    replica: Replica,
    replication: Replication,
    (batch, progress): (&[Delivery], &Progress),
) -> Result<Effects> {
    let (mut commit, mut effects) = (store.begin()?, Effects { replication, ..Effects::default() });
    for delivery in batch {
        match delivery {
            Delivery::View { view, now } => {
                commit.begin_entry(*now);
                effects.apply_view(&mut commit, replica, view)?;
            }
            Delivery::Entry { ticket, now, body, .. } => {
                commit.begin_entry(*now);
                effects.apply_entry(&mut commit, replica, *ticket, body)?;
            }
        }
        effects.digests.push(commit.digest());
    }
    effects.replication.checkpoint = progress.checkpoint(&effects.digests);
    commit.note_replication(effects.replication.clone())?;
    effects.progressed = commit.finish()?;
    effects.placements = store.take_placements();
    Ok(effects)
}

impl Effects {
    fn apply_view(&mut self, commit: &mut Commit, replica: Replica, view: &View) -> Result<()> {
        self.is_in_view = Some(view.is_own);
        if view.number > self.replication.view {
            let View { number, incarnation, serving, members, leaving, copies, .. } = view;
            commit.start_incarnation(Incarnation(*incarnation), replica.key)?;
            let (number, incarnation, copies) = (*number, *incarnation, *copies);
            commit.on_view(splitmesh_placement::View { number, incarnation, serving, members, leaving, copies });
            self.replication.view = number;
            self.replication.deal.on_view(serving);
        }
        Ok(())
    }

    fn apply_entry(&mut self, commit: &mut Commit, replica: Replica, ticket: Option<u64>, body: &[u8]) -> Result<()> {
        let (manifest, mut proposal) = Proposal::decode(body).map_err(|error| Error::Damaged(error.to_string()))?;
        let slots = proposal.as_mut().map(|proposal| std::mem::take(&mut proposal.slots)).unwrap_or_default();
        let is_admitted = commit.admit(&manifest, Staged::new(slots, manifest.blobs.clone()));
        if let Some(proposal) = proposal.filter(|_| is_admitted) {
            let answer = self.apply(commit, replica, (&manifest, ticket), proposal)?;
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
        (manifest, ticket): (&Manifest, Option<u64>),
        proposal: Proposal,
    ) -> Result<Answer> {
        let (context, from, is_own) =
            ((proposal.wall_clock, proposal.limits), manifest.writer.member, ticket.is_some());
        match proposal.action {
            Action::Fitness(is_fit) => self.replication.deal.on_fitness(from, is_fit),
            Action::Report(report) => commit.take_report(manifest, &report)?,
            Action::Adopt(items) => commit.adopt(&items)?,
            Action::Commands { deal, commands } => {
                for command in commands.iter().filter(|command| self.replication.deal.admits(from, deal, command)) {
                    for change in commit.apply_logged(context, command)? {
                        match &change {
                            Change::Deadlines(_) if !is_own => continue,
                            Change::Parcel { from, .. }
                                if self.replication.deal.owner_of(*from) != Some(replica.member) =>
                            {
                                continue;
                            }
                            Change::Parcel { content, .. } => self.parcels.push(commit.locate_staged(content)?),
                            _ => {}
                        }
                        self.changes.push((ticket, change));
                    }
                    match command {
                        Command::SetStanding(standing) => self.standing = (!is_own).then_some(*standing),
                        command => self.adds_to_inbox |= command.adds_to_inbox(),
                    }
                }
            }
            Action::Client { wish, has_room } => {
                commit.stall((!has_room).then_some(NO_ROOM));
                let changes = match &wish {
                    Wish::Apply(command) => commit.apply_logged(context, command)?,
                    Wish::EditDocuments(edits) => {
                        commit.edit_documents(edits)?.map(Change::Refused).into_iter().collect()
                    }
                    Wish::Note(edits) => commit.edit_notes(edits).map(|()| Vec::new())?,
                };
                commit.stall(None);
                let answer = if is_own { answer_from(&changes) } else { Ok(Vec::new()) };
                self.changes.extend(changes.into_iter().map(|change| (ticket, change)));
                return Ok(answer);
            }
        }
        Ok(Ok(Vec::new()))
    }
}
