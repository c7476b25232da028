//! The one applier: takes the entries of a log in order, and gathers what one process is to hear of each batch.
//!
//! It does no I/O. The log may be a plain office's own queue, Raft's or a simulator's, and the caller runs each command
//! on its own tables.

use super::{Admission, Applied, Change, Command, Header, Refusal, Stored};
use crate::shard_map::Holder;
use crate::{OwnedShards, Readiness, ShardMap, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

/// A clone from between two batches can apply the next one again, if its commit fails.
#[derive(Clone, Default)]
pub struct Applier {
    /// Empty for a plain office.
    shard_map: ShardMap,
    /// As a member's office last heard them, or is about to.
    told: Option<OwnedShards>,
    resting: BTreeSet<OfficeId>,
    batch: Applied,
}

/// Who issued a command. `is_own` says whether that was in this very process.
#[derive(Clone, Copy)]
pub enum Issuer {
    Client {
        is_own: bool,
    },
    PlainOffice,
    /// A member's office, under this version of the shard map.
    Member {
        member: u16,
        map_version: u32,
        is_own: bool,
    },
}

impl Applier {
    pub fn new(shard_map: ShardMap) -> Self {
        Self { shard_map, ..Self::default() }
    }

    pub fn shard_map(&self) -> &ShardMap {
        &self.shard_map
    }

    pub fn on_view(&mut self, serving: &[Holder]) {
        self.shard_map.on_view(serving);
    }

    pub fn on_readiness(&mut self, member: u16, readiness: impl Into<Readiness>) {
        self.shard_map.on_readiness(member, readiness);
    }

    /// In place of a command of that conversation which cannot be carried out. Its owner then takes it up afresh from the
    /// store, and all that it had issued behind the command is passed over.
    pub fn on_failure(&mut self, peer: OfficeId) {
        self.shard_map.renew(peer);
    }

    /// From the end of this batch on, this member's office holds none of these conversations. Says whether that is news.
    /// Add one only after [`Self::on_failure`], which drops what it has under way.
    pub fn rest(&mut self, peers: BTreeSet<OfficeId>) -> bool {
        std::mem::replace(&mut self.resting, peers) != self.resting
    }

    /// Has `run` carry the command out, unless its conversation has moved. Gives the answer for this process's client.
    pub fn apply<E>(
        &mut self,
        issuer: Issuer,
        command: &Command,
        run: impl FnOnce(&ShardMap) -> Result<Vec<Change>, E>,
    ) -> Result<Result<Vec<Admission>, Refusal>, E> {
        let is_own = match issuer {
            Issuer::Member { member, map_version, .. } if !self.shard_map.admits(member, map_version, command) => {
                return Ok(Ok(Vec::new()));
            }
            Issuer::Client { is_own } | Issuer::Member { is_own, .. } => is_own,
            Issuer::PlainOffice => true,
        };
        let changes = run(&self.shard_map)?;
        let answer = match (issuer, changes.first()) {
            (Issuer::Client { .. }, Some(Change::Refused(refusal))) => Err(refusal.clone()),
            (Issuer::Client { is_own: true }, Some(Change::Accepted(admissions))) => {
                Ok(admissions.iter().filter(|admission| !admission.is_of_inner_piece()).cloned().collect())
            }
            _ => Ok(Vec::new()),
        };
        self.batch.note(command, is_own, changes);
        Ok(answer)
    }

    /// For a plain office.
    pub fn end_batch(&mut self) -> Applied {
        std::mem::take(&mut self.batch)
    }

    /// For a member's office. Outside the view, where `member` is `None`, it hears only that it owns nothing.
    ///
    /// `load` reads what the store holds of the peers that it is given, which are those of the shards gained.
    pub fn end_members_batch<E>(
        &mut self,
        member: Option<u16>,
        store_time: Time,
        header: Header,
        load: impl FnOnce(&dyn Fn(OfficeId) -> bool) -> Result<Stored, E>,
    ) -> Result<Applied, E> {
        let mut applied = Some(self.end_batch()).filter(|_| member.is_some()).unwrap_or_default();
        let owned = member.map(|member| self.shard_map.owned_by(member).without(self.resting.clone()));
        let owned = owned.unwrap_or_default();
        applied.note_store_clock(store_time);
        if self.told.as_ref() != Some(&owned) {
            let before = self.told.replace(owned.clone()).unwrap_or_default();
            let is_gained = |peer| owned.holds(peer) && owned.term_of(peer) != before.term_of(peer);
            let stored =
                if owned.gains_on(&before) { load(&is_gained)? } else { Stored { header, ..Stored::default() } };
            applied.note_shards(owned, stored);
        }
        Ok(applied)
    }
}
