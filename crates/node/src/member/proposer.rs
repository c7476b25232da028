//! Seals the content of the office's commands and its clients' requests, and hands them to the writer.

use super::early_settling::EarlySettling;
use super::proposal::{Action, Proposal};
use super::shared::Shared;
use super::waiters::Proposed;
use super::without_room::WithoutRoom;
use crate::runtime::{Client, Failure, Loader, Operation, Request, Signals};
use splitmesh_placement::{Job, Kind};
use splitmesh_protocol::store::{Command, Content, Handling, Limits, to_key};
use splitmesh_sharing::Piece;
use splitmesh_store::{Sealer, Staging};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

/// One entry takes no more of the office's commands once it has this much, so that the next can be on its way.
const ENTRY_BYTES: usize = 1 << 20;
/// Nor more than a member applies in a few milliseconds, since reads and clients' requests wait behind it.
const ENTRY_COMMANDS: usize = 128;

#[derive(Clone)]
pub struct Proposer {
    pub shared: Arc<Shared>,
}

/// The office's commands that are yet to be proposed.
#[derive(Default)]
struct Chain {
    map_version: u32,
    commands: Vec<Command>,
    bytes: usize,
    /// With those that have been.
    count: u64,
    settling: EarlySettling,
}

impl Proposer {
    /// Fails only if the system's random source does.
    pub fn run(
        &self,
        requests: &Receiver<Vec<Request>>,
        sealer: &Sealer,
        loader: &Loader,
        signals: &Signals,
    ) -> io::Result<()> {
        let mut chain = Chain::default();
        while let Some(first) = self.next_requests(requests, &mut chain.settling) {
            for request in first.into_iter().chain(requests.try_iter().flatten()) {
                match request {
                    Request::Apply(command) => {
                        (chain.bytes, chain.count) = (chain.bytes + command.content_len(), chain.count + 1);
                        chain.commands.push(command);
                        if chain.bytes >= ENTRY_BYTES || chain.commands.len() >= ENTRY_COMMANDS {
                            self.propose_commands(&mut chain, sealer, signals)?;
                        }
                    }
                    Request::MapVersion(number) => {
                        self.propose_commands(&mut chain, sealer, signals)?;
                        chain.map_version = number;
                    }
                    Request::Load(load) => loader.submit(load),
                    Request::Client(client) => self.propose_for(client, sealer, signals),
                    Request::Damaged(id) => {
                        let operation = Operation::Apply(Command::MarkDamaged(id).into());
                        self.shared.propose_aside(Action::Client { operation, provided: Vec::new(), has_room: true });
                    }
                    Request::Mend(worn) => self.shared.copies.holding.mend(worn),
                    Request::Stop { .. } => return self.propose_commands(&mut chain, sealer, signals),
                }
            }
            self.propose_commands(&mut chain, sealer, signals)?;
        }
        Ok(())
    }

    /// While it waits for them, it lets settlements pass the entries that are stuck.
    fn next_requests(&self, requests: &Receiver<Vec<Request>>, settling: &mut EarlySettling) -> Option<Vec<Request>> {
        loop {
            let is_waiting = |ticket| self.shared.waiters.proposed.lock().contains_key(&ticket);
            while let Some(action) = settling.take_stuck(Instant::now(), is_waiting) {
                self.shared.propose_aside(action);
            }
            let Some(due_at) = settling.due_at() else { return requests.recv().ok() };
            match requests.recv_timeout(due_at.saturating_duration_since(Instant::now())) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return received.ok(),
            }
        }
    }

    fn limits(&self) -> Limits {
        *self.shared.outbox.limits.lock()
    }

    /// A body is best held by the member that holds the conversation in which it goes on, or where it will be collected.
    /// Gives only bodies that go on: a delivery's memory is counted once, so its sealed copy must take the place of the
    /// plain one.
    fn stage(&self, staging: &mut Staging, command: &mut Command) -> io::Result<Vec<Option<Content>>> {
        let peers = match &*command {
            Command::Accept(drafts) | Command::AcceptOverSpares(drafts) | Command::AcceptUpload { drafts, .. } => {
                drafts.iter().map(|draft| draft.to).collect()
            }
            Command::Deposit(_, parcels) => parcels.iter().map(|(draft, _)| draft.to).collect(),
            Command::TakeParcel { handling: Handling::Forward(draft, ..), .. } => vec![draft.to],
            Command::PassParcel { from, .. } => vec![*from],
            _ => Vec::new(),
        };
        let view_state = self.shared.to_office.view_state.borrow();
        let readers: Vec<_> = peers.into_iter().map(|peer| view_state.shard_map.owner_of(peer)).collect();
        drop(view_state);
        let collector = self.shared.copies.collectors.reader_of(command, Instant::now());
        let contents = staging.add_command(command, readers.iter().copied().chain([collector]))?;
        Ok(contents.into_iter().map(|content| content.filter(|_| !readers.is_empty())).collect())
    }

    fn propose_commands(&self, chain: &mut Chain, sealer: &Sealer, signals: &Signals) -> io::Result<()> {
        if chain.commands.is_empty() {
            return Ok(());
        }
        let (map_version, mut commands, mut staging) =
            (chain.map_version, std::mem::take(&mut chain.commands), sealer.staging());
        let (mut contents, mut without_room) = (Vec::new(), WithoutRoom::default());
        chain.bytes = 0;
        for command in &mut commands {
            contents.extend(self.stage(&mut staging, command)?);
            without_room.follow(command, &mut staging);
        }
        let without_room = without_room.finish(|slots| {
            let commands = commands.clone();
            Proposal::new(self.limits(), Action::CommandsWithoutRoom { map_version, commands }, slots)
                .at(signals.network_time())
                .encode()
        });
        let frees_disk = |command: &&Command| command.frees_spares().is_some();
        let settlements: Vec<_> = commands.iter().filter(frees_disk).cloned().collect();
        let proposal = Proposal::new(self.limits(), Action::Commands { map_version, commands }, staging.slots);
        let entry = proposal.at(signals.network_time()).encode();
        let ticket = self.shared.waiters.ticket(Some(Proposed::Office { commands: chain.count, contents }));
        self.shared.writing.submit(Job { ticket, kind: Kind::Commands, entry, writes: staging.writes, without_room });
        chain.settling.follow(Instant::now(), ticket, map_version, settlements);
        Ok(())
    }

    fn propose_for(
        &self,
        Client { mut operation, provided, memory, reply }: Client,
        sealer: &Sealer,
        signals: &Signals,
    ) {
        let (mut staging, keys) = (sealer.staging(), room_to_leave(&operation, signals));
        let contents = match &mut operation {
            Operation::Apply(command) => self.stage(&mut staging, command),
            Operation::EditDocuments(edits) => staging.add_documents(edits).map(|()| Vec::new()),
            Operation::Note(_) => Ok(Vec::new()),
        };
        let contents = match contents {
            Ok(contents) => contents,
            Err(error) => return drop(reply.map(|reply| reply.send(Err(Failure::Disk(error.to_string()))))),
        };
        staging.writes.iter_mut().for_each(|write| write.leaves_room = keys);
        let proposal =
            Proposal::new(self.limits(), Action::Client { operation, provided, has_room: true }, staging.slots)
                .at(signals.network_time());
        let (entry, without_room) = (proposal.encode(), (!staging.writes.is_empty()).then(|| proposal.into()));
        let ticket = self.shared.waiters.ticket(Some(Proposed::Client { reply, memory, contents, without_room }));
        self.shared.writing.submit(Job::new(ticket, Kind::Request, entry, staging.writes));
    }
}

/// For keys, and for the announced bytes of an upload, as a store of its own would count them.
fn room_to_leave(operation: &Operation, signals: &Signals) -> u64 {
    let Operation::Apply(command) = operation else { return signals.room_for_keys(0) };
    let (announced, unkeyed) = match &**command {
        Command::BeginUpload { is_repeat: true, .. } | Command::PassOver { .. } => return 0,
        Command::BeginUpload { len: Some(len), to, .. } => (*len, u64::from(*len) * to.len() as u64),
        Command::AcceptUpload { len, drafts, .. } => {
            (0, u64::from(*len) * drafts.len() as u64 / u64::from(Piece::count_for(*len)))
        }
        _ => {
            let own_bodies = command.drafts().unwrap_or_default().iter().filter(|draft| !draft.payer.repeats_body);
            (0, own_bodies.map(|draft| to_key(draft.content.body.len())).sum())
        }
    };
    u64::from(announced) + signals.room_for_keys(unkeyed)
}
