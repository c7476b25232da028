//! What a process has promised to Raft, kept for the next in memory that ends with the machine's boot.
//!
//! No old disk brings an old one back. So a start that finds one, and a log that reaches it, has forgotten no more than a
//! process that was only paused. It is kept only while a voter is absent, since otherwise the others can all be asked.

use crate::agreed::entry::{Ballot, LogId, MemberId};
use crate::codec::{decode, encode};
use crate::host::Memory;
use crate::net::peers::{Met, PROCESSES_KEPT};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Testament {
    /// The last that had caught up.
    #[n(0)]
    pub process: u64,
    #[n(1)]
    pub ballot: Ballot,
    #[n(2)]
    pub last: Option<LogId>,
    /// The voters that the next process must hear from. Any later one meets one of them, and so voids this.
    #[n(3)]
    pub sponsors: BTreeSet<MemberId>,
    /// The processes that have since inherited it, and added their own promises.
    #[cbor(n(4), default)]
    pub heirs: Vec<u64>,
    #[n(5)]
    pub handover: Option<Handover>,
}

/// From a member that starts again within its program. It goes on as if it had only been paused: it needs no sponsor,
/// and can be one.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Handover {
    /// The system's id of that program.
    #[n(0)]
    pub pid: u32,
    #[n(1)]
    pub met: Met,
}

impl Testament {
    /// Whether a sponsor that has met these processes of its member has met none since that `asker` knows nothing of.
    pub fn accounts_for(&self, met: &[u64], asker: u64) -> bool {
        let since = met.iter().position(|&process| process == self.process).map(|at| &met[at..]);
        since.is_some_and(|since| since.iter().all(|it| [self.process, asker].contains(it) || self.heirs.contains(it)))
    }
}

pub struct Keeper {
    memory: Box<dyn Memory>,
    own: Testament,
}

impl Keeper {
    /// For a log that has just been read.
    pub fn new(memory: Box<dyn Memory>, ballot: Ballot, last: Option<LogId>) -> Self {
        Self { memory, own: Testament { ballot, last, ..Testament::default() } }
    }

    /// It serves one start.
    pub fn take_inherited(&mut self) -> Option<Testament> {
        let mut inherited: Testament = decode(&self.memory.take()?)?;
        inherited.handover.take_if(|handover| handover.pid != std::process::id());
        Some(inherited)
    }

    /// Keeps it for the next process, in case `heir` ends before it has caught up.
    pub fn pass_on(&mut self, inherited: &Testament, heir: u64) {
        let (ballot, last) = (self.own.ballot, self.own.last);
        self.own = Testament { handover: None, ..inherited.clone() };
        self.own.heirs.push(heir);
        self.own.heirs.drain(..self.own.heirs.len().saturating_sub(PROCESSES_KEPT));
        self.promise(ballot, last);
    }

    /// Call when this process answers nobody any more.
    pub fn hand_over(&mut self, met: Met) {
        self.own.handover = Some(Handover { pid: std::process::id(), met });
        self.promise(self.own.ballot, None);
    }

    /// Call once they are durable, and before anybody hears of them.
    pub fn promise(&mut self, ballot: Ballot, last: Option<LogId>) {
        (self.own.ballot, self.own.last) = (self.own.ballot.max(ballot), self.own.last.max(last));
        if !self.own.sponsors.is_empty() {
            self.memory.keep(&encode(&self.own));
        }
    }

    /// With no sponsors, none is left.
    pub fn entrust(&mut self, process: u64, sponsors: BTreeSet<MemberId>) {
        if (process, &sponsors) != (self.own.process, &self.own.sponsors) {
            (self.own.process, self.own.sponsors, self.own.heirs) = (process, sponsors, Vec::new());
            if self.own.sponsors.is_empty() { drop(self.memory.take()) } else { self.memory.keep(&encode(&self.own)) }
        }
    }
}
