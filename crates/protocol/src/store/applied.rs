//! What an office hears of a batch of commands that its store has applied, and in which order.

use super::{Admission, Change, Command, EpochState, Stored};
use crate::{Office, OwnedShards, Time};

/// One batch, as one process is to hear of it.
#[derive(Clone, Default)]
pub struct Applied {
    changes: Vec<Change>,
    adds_to_inbox: bool,
    /// Set by another member.
    epoch_state: Option<EpochState>,
    /// The clock of a member's log.
    store_clock: Option<Time>,
    rest: AfterChanges,
}

/// What is left to hear after a batch's changes.
#[derive(Clone, Default)]
#[must_use]
pub struct AfterChanges {
    owned: Option<(OwnedShards, Box<Stored>)>,
    durable_commands: Option<u64>,
}

impl Applied {
    /// `is_own` says whether this very process issued the command, for its office or for a client.
    pub(super) fn note(&mut self, command: &Command, is_own: bool, changes: Vec<Change>) {
        // Each office that asks about deadlines waits for the answer to its own question.
        self.changes.extend(changes.into_iter().filter(|change| is_own || !matches!(change, Change::Deadlines(_))));
        self.adds_to_inbox |= command.adds_to_inbox();
        if let Command::SetEpochState(epoch_state) = command {
            self.epoch_state = (!is_own).then_some(*epoch_state);
        }
    }

    /// So many of the office's own commands have been applied, or passed over since their conversations had moved.
    pub fn note_durable(&mut self, commands: u64) {
        self.rest.durable_commands = Some(commands);
    }

    pub(super) fn note_store_clock(&mut self, store_time: Time) {
        self.store_clock = Some(store_time);
    }

    pub(super) fn note_shards(&mut self, owned: OwnedShards, stored: Stored) {
        self.rest.owned = Some((owned, stored.into()));
    }

    /// The new mail that comes before any other change. An office may hear of that before the batch is confirmed: it only
    /// keys it, and sends no share before its own command is confirmed.
    pub fn take_new_mail(&mut self) -> Self {
        let is_new = |change: &&Change| matches!(change, Change::Accepted(all) if all.iter().any(|it| matches!(it, Admission::New(..))));
        let count = self.changes.iter().take_while(is_new).count();
        Self { changes: self.changes.drain(..count).collect(), ..Self::default() }
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    pub fn adds_to_inbox(&self) -> bool {
        self.adds_to_inbox
    }

    /// Whether the office would hear nothing.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.store_clock.is_none() && self.rest.durable_commands.is_none()
    }

    /// The office hears of the changes, then of its shards, and only then that its commands are durable: one that came
    /// after its conversation had moved took no effect, and that conversation must be gone before it could act on it.
    pub fn tell(self, office: &mut Office, now: Time) -> AfterChanges {
        self.store_clock.into_iter().for_each(|store_time| office.on_store_time(now, store_time));
        self.epoch_state.into_iter().for_each(|epoch_state| office.on_epoch_state(epoch_state));
        self.changes.into_iter().for_each(|change| office.on_change(now, change));
        self.rest
    }
}

impl AfterChanges {
    /// If there is one, first take the office's tasks: what it has issued so far is judged by the map before.
    pub fn new_shards(&self) -> Option<&OwnedShards> {
        self.owned.as_ref().map(|(owned, _)| owned)
    }

    pub fn tell(self, office: &mut Office, now: Time) {
        self.owned.into_iter().for_each(|(owned, stored)| office.take_shards(now, owned, *stored));
        self.durable_commands.into_iter().for_each(|commands| office.on_durable(now, commands));
    }
}
