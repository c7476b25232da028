//! Turns the office's commands and its clients' requests into proposals.

use super::applier::Work;
use super::proposal::{Action, Proposal};
use super::shared::{Proposed, Shared};
use crate::runtime::{Client, Failure, Request, Wish};
use crate::store::Item;
use bytes::Bytes;
use splitmesh_group::{Group, ProposeError};
use splitmesh_protocol::store::{Command, Limits, Refusal, Verdict};
use std::sync::{Arc, mpsc};

/// One proposal takes no more of the office's commands once it has this much, so that the next can be on its way.
const PARCEL_BYTES: usize = 2 << 20;
/// A key that has no room would hold up for ever the very commands that make room, so those then go ahead of it. That a
/// message was collected is true whatever came before, and applying it again in its turn changes nothing.
const STUCK_AFTER: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Clone)]
pub struct Proposer {
    pub group: Group,
    pub shared: Arc<Shared>,
    pub applier: mpsc::Sender<Work>,
    pub limits: Limits,
    pub runtime: tokio::runtime::Handle,
}

/// The office's commands that are yet to be proposed.
#[derive(Default)]
struct Chain {
    deal: u32,
    commands: Vec<Command>,
    bytes: usize,
    /// With those that have been.
    count: u64,
}

impl Proposer {
    pub fn run(&self, requests: &mpsc::Receiver<Vec<Request>>) {
        let mut chain = Chain::default();
        while let Ok(first) = requests.recv() {
            for request in first.into_iter().chain(requests.try_iter().flatten()) {
                match request {
                    Request::Apply(command) => {
                        (chain.bytes, chain.count) = (chain.bytes + command.content_len(), chain.count + 1);
                        chain.commands.push(command);
                        if chain.bytes >= PARCEL_BYTES {
                            self.propose_commands(&mut chain);
                        }
                    }
                    Request::Deal(number) => {
                        self.propose_commands(&mut chain);
                        chain.deal = number;
                    }
                    Request::Load(load) => drop(self.applier.send(Work::Load(load))),
                    Request::Client(client) => self.propose_for(client),
                    Request::Damaged(id) if self.shared.note_damage(&[Item::Incoming(id)]) => {}
                    Request::Damaged(id) => self.mark_damaged(id),
                    Request::Stop { .. } => return self.propose_commands(&mut chain),
                }
            }
            self.propose_commands(&mut chain);
        }
    }

    /// If it fails, the member has left the view, and the office has dropped all that rests on it.
    fn propose_commands(&self, chain: &mut Chain) {
        if chain.commands.is_empty() {
            return;
        }
        let (deal, commands) = (chain.deal, std::mem::take(&mut chain.commands));
        chain.bytes = 0;
        let frees_disk = |command: &&Command| matches!(command, Command::Settle { verdict: Verdict::Collected, .. });
        let settlements: Vec<_> = commands.iter().filter(frees_disk).cloned().collect();
        let mut proposal = Proposal::new(self.limits, Action::Commands { deal, commands });
        let ticket = self.shared.ticket(Some(Proposed::Office(chain.count)));
        let (outcome, proposer) = (self.group.propose(ticket, proposal.entry(), proposal.parcel(), true), self.clone());
        self.runtime.spawn(async move {
            let mut outcome = std::pin::pin!(outcome);
            let outcome = match tokio::time::timeout(STUCK_AFTER, &mut outcome).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    if !settlements.is_empty() {
                        proposer.propose_aside(Action::Commands { deal, commands: settlements });
                    }
                    outcome.await
                }
            };
            outcome.map_err(|_| drop(proposer.shared.proposed.lock().remove(&ticket)))
        });
    }

    fn propose_for(&self, Client { wish, memory, reply }: Client) {
        let mut proposal = Proposal::new(self.limits, Action::Client { wish, no_room: None });
        let (ticket, parcel) = (self.shared.ticket(Some(Proposed::Client { reply, memory })), proposal.parcel());
        let disk = *self.shared.disk.lock();
        let has_room = parcel.is_empty() || disk.can_accept(parcel.len() as u64);
        let first = has_room.then(|| self.group.propose(ticket, proposal.entry(), parcel, false));
        let Self { group, shared, .. } = self.clone();
        self.runtime.spawn(async move {
            let mut outcome = if let Some(first) = first { first.await } else { Err(ProposeError::NoRoom) };
            let cause = if has_room { ProposeError::NoRoom.to_string() } else { disk.describe_lack() };
            if let (Err(ProposeError::NoRoom), Action::Client { no_room, .. }) = (outcome, &mut proposal.action) {
                *no_room = Some(cause.clone());
                outcome = group.propose(ticket, proposal.entry(), Bytes::new(), false).await;
            }
            let failure = match outcome {
                Ok(()) => return,
                Err(ProposeError::NoRoom) => Failure::Refused(Refusal::NoRoom(cause)),
                Err(error) => Failure::NotServing { may_have_effect: error == ProposeError::Unknown },
            };
            if let Some(Proposed::Client { reply: Some(reply), .. }) = shared.proposed.lock().remove(&ticket) {
                let _ = reply.send(Err(failure));
            }
        });
    }

    pub fn mark_damaged(&self, id: splitmesh_protocol::MessageId) {
        self.propose_aside(Action::Client { wish: Wish::Apply(Command::MarkDamaged(id).into()), no_room: None });
    }

    /// For what nobody waits on, and is proposed again if it is lost.
    pub fn propose_aside(&self, action: Action) {
        let entry = Proposal::new(self.limits, action).entry();
        drop(self.group.propose(self.shared.ticket(None), entry, Bytes::new(), false));
    }
}
