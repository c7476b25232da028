//! A replica of which only the checkpoint is known.

use super::{Delivery, Flaw, Holdings, Progress, Replica, Transfer};
use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::MemberId;
use bytes::Bytes;
use std::io::{self, Read, Write};

pub type Install = Box<dyn Fn(&mut dyn Read) -> io::Result<()> + Send + Sync>;

pub struct Unopened {
    /// Without it the member counts as one with an empty disk, though a damaged one keeps its log.
    pub checkpoint: Option<Vec<u8>>,
    /// If it is damaged. Stop the member once that has succeeded, and start it on the new replica.
    pub install: Option<Install>,
    pub flaw: Option<Flaw>,
}

impl Replica for Unopened {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.checkpoint.clone()
    }

    async fn apply(&self, _batch: Vec<Delivery>, _progress: Progress) -> Option<Vec<Digest>> {
        None
    }

    fn confirm(&self, _batch: u64) {}

    async fn is_intact(&self) -> bool {
        false
    }

    fn proves_the_key(&self) -> bool {
        true
    }

    fn is_whole(&self) -> bool {
        false
    }

    fn is_damaged(&self) -> bool {
        self.install.is_some()
    }

    fn flaw(&self) -> Option<Flaw> {
        self.flaw
    }

    /// Of a view that there never is, so it lets no member go.
    fn holdings(&self) -> Holdings {
        Holdings::none(u32::MAX)
    }

    fn write_snapshot(&self, _out: &mut dyn Write) -> io::Result<()> {
        Err(io::Error::other("this member's database does not open"))
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        self.install.as_ref().ok_or(io::ErrorKind::Unsupported)?(snapshot)
    }

    async fn answer(&self, _from: MemberId, _question: Bytes) -> Bytes {
        Bytes::new()
    }

    async fn answer_transfer(&self, _from: MemberId, _request: Transfer) -> Transfer {
        Transfer::default()
    }
}
