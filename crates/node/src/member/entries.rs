//! Applies a batch of the log's entries to the store, in one commit.

use super::proposal::{Action, Proposal};
use crate::runtime::{Answer, Failure, Wish, answer_from};
use crate::store::{Commit, Error, Replication, Result, Store};
use splitmesh_group::{Delivery, Digest, MemberId, Progress};
use splitmesh_protocol::store::{Change, Command, Standing};
use splitmesh_protocol::{Incarnation, MessageId};

/// What a batch did, for the office and its clients to hear of.
#[derive(Default)]
pub struct Effects {
    pub replication: Replication,
    /// After its last view, if it had any.
    pub is_in_view: Option<bool>,
    pub changes: Vec<Change>,
    /// This process's own entries, by ticket.
    pub answers: Vec<(u64, Answer)>,
    /// Set by another member.
    pub standing: Option<Standing>,
    pub adds_to_inbox: bool,
    pub is_hollow: bool,
    pub progressed: Vec<MessageId>,
    /// One for each delivery.
    pub digests: Vec<Digest>,
}

/// `key` is the hash of the office's key.
pub fn apply(
    store: &mut Store,
    key: u64,
    replication: Replication,
    (batch, progress): (&[Delivery], &Progress),
) -> Result<Effects> {
    let (mut commit, mut effects) = (store.begin()?, Effects { replication, ..Effects::default() });
    for delivery in batch {
        match delivery {
            Delivery::View { view, now } => {
                effects.is_in_view = Some(view.is_own);
                if view.number > effects.replication.view {
                    commit.begin_entry(*now, false);
                    commit.start_incarnation(Incarnation(view.incarnation), key)?;
                    effects.replication.view = view.number;
                    effects.replication.deal.on_view(&view.serving);
                }
            }
            Delivery::Entry { from, ticket, now, body, parcel } => {
                let proposal =
                    Proposal::decode(body, parcel.clone()).map_err(|error| Error::Damaged(error.to_string()))?;
                commit.begin_entry(*now, parcel.is_none());
                let answer = effects.apply(&mut commit, (*from, ticket.is_some()), proposal)?;
                effects.answers.extend(ticket.map(|ticket| (ticket, answer)));
                effects.is_hollow |= parcel.is_none();
                effects.replication.position += 1;
            }
        }
        effects.digests.push(commit.digest());
    }
    effects.replication.checkpoint = progress.checkpoint(&effects.digests);
    commit.note_replication(effects.replication.clone())?;
    effects.progressed = commit.finish()?;
    Ok(effects)
}

impl Effects {
    fn apply(&mut self, commit: &mut Commit, (from, is_own): (MemberId, bool), proposal: Proposal) -> Result<Answer> {
        let context = (proposal.wall_clock, proposal.limits);
        match proposal.action {
            Action::Fitness(is_fit) => self.replication.deal.on_fitness(from, is_fit),
            Action::Commands { deal, commands } => {
                for command in commands.iter().filter(|command| self.replication.deal.admits(from, deal, command)) {
                    let changes = commit.apply_logged(context, command)?.into_iter();
                    self.changes.extend(changes.filter(|change| is_own || !matches!(change, Change::Deadlines(_))));
                    match command {
                        Command::SetStanding(standing) => self.standing = (!is_own).then_some(*standing),
                        command => self.adds_to_inbox |= command.adds_to_inbox(),
                    }
                }
            }
            Action::Client { wish: Wish::Note { term, .. }, .. }
                if self.replication.deal.hand_of(from).keeper_since() != Some(term) =>
            {
                return Ok(Err(Failure::NotServing { may_have_effect: false }));
            }
            Action::Client { wish, no_room } => {
                commit.stall(no_room.as_deref());
                let changes = match &wish {
                    Wish::Apply(command) => commit.apply_logged(context, command)?,
                    Wish::EditDocuments(edits) | Wish::Note { edits, .. } => {
                        commit.edit_documents(edits)?.map(Change::Refused).into_iter().collect()
                    }
                };
                commit.stall(None);
                let answer = if is_own { answer_from(&changes) } else { Ok(Vec::new()) };
                self.changes.extend(changes);
                return Ok(answer);
            }
        }
        Ok(Ok(Vec::new()))
    }
}
