//! What a process has promised to Raft, kept for the next in memory that ends with the machine's boot.
//!
//! No old disk brings an old one back. So a start that finds one, and a log that reaches it, has forgotten no more than a
//! process that was only paused. It is kept only while a voter is absent, since otherwise the others can all be asked.

use crate::agreed::entry::{Ballot, LogId, MemberId};
use crate::codec::{decode, encode};
use crate::host::Memory;
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Testament {
    #[n(0)]
    pub process: u64,
    #[n(1)]
    pub ballot: Ballot,
    #[n(2)]
    pub last: Option<LogId>,
    /// The voters that the next process must hear from. Any later one meets one of them, and so voids this.
    #[n(3)]
    pub sponsors: BTreeSet<MemberId>,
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
        decode(&self.memory.take()?)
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
        if sponsors != self.own.sponsors {
            (self.own.process, self.own.sponsors) = (process, sponsors);
            if self.own.sponsors.is_empty() { drop(self.memory.take()) } else { self.memory.keep(&encode(&self.own)) }
        }
    }
}
