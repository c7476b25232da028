//! Stands for a message's content where nothing may tell of it: in logs, rows and receipts.
//!
//! It is salted, and the salt lies only with the content. So it confirms no guess, also once that is erased.

use crate::{Envelope, Threads};
use serde::{Deserialize, Serialize};

pub type Salt = [u8; 16];

/// In two parts, since an upload's body is stored before its envelope is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    pub fields: u64,
    pub body: u64,
}

fn short_hash(threads: Threads, head: &impl Serialize, rest: &[u8]) -> u64 {
    let hash = threads.hash(&postcard::to_stdvec(head).expect("plain data always encodes"), rest);
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

impl Envelope {
    /// Works its commitment out afresh. With no salt it has none.
    pub fn commit(&mut self, threads: Threads, body: &[u8]) {
        self.commit_to_hashed(self.salt.map(|salt| short_hash(threads, &("body", salt), body)));
    }

    /// `body` is that part of another commitment, under the same salt.
    pub fn commit_to_hashed(&mut self, body: Option<u64>) {
        let Self { salt, filename, content_type, subject, author, meta, part, old_piece, .. } = &*self;
        let fields = ("fields", salt, filename, content_type, subject, author, meta.encoded(), part, old_piece);
        self.commitment = body.map(|body| Commitment { fields: short_hash(Threads::Current, &fields, &[]), body });
    }

    /// Covers the content of the message with this number, and of all those that it is [linked](Self::link) to.
    pub fn digest(&self, seq: u64) -> Option<u64> {
        let Self { link, channel, priority, position, piece, expanded_len, .. } = self;
        let covered = ("digest", self.commitment?, seq, link, channel, priority, position, piece, expanded_len);
        Some(short_hash(Threads::Current, &covered, &[]))
    }
}
