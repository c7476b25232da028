//! A body that goes to many offices is stored once, and erased when the last of its messages settles.

use super::bodies::Extent;
use super::{Commit, Result};
use bytes::Bytes;
use splitmesh_protocol::store::Command;
use std::collections::BTreeMap;

/// The bodies that several drafts of one command hold in the same memory, and where each has been written.
#[derive(Default)]
pub struct RepeatedBodies {
    written: BTreeMap<(usize, usize), Option<Extent>>,
    /// The disk that sharing them saves.
    pub saved_bytes: u64,
}

fn address(body: &Bytes) -> (usize, usize) {
    (body.as_ptr().addr(), body.len())
}

impl RepeatedBodies {
    pub fn of(command: &Command) -> Self {
        let Command::Accept(drafts) = command else { return Self::default() };
        let mut addresses: Vec<_> =
            drafts.iter().map(|draft| address(&draft.content.body)).filter(|(_, len)| *len > 0).collect();
        addresses.sort_unstable();
        let repeats = addresses.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]);
        Self {
            saved_bytes: repeats.clone().map(|(_, len)| len as u64).sum(),
            written: repeats.map(|at| (at, None)).collect(),
        }
    }
}

impl Commit<'_> {
    /// `None` if no other draft has this body.
    pub(super) fn share_body(&mut self, body: &Bytes) -> Result<Option<Extent>> {
        let Some(written) = self.repeated_bodies.written.get_mut(&address(body)) else { return Ok(None) };
        let extent = match *written {
            Some(extent) => extent,
            None => {
                let extent = *written.insert(self.store.bodies.write(body)?);
                self.written.push(extent.bytes());
                extent
            }
        };
        *self.sharers_of(extent) += 1;
        Ok(Some(extent))
    }

    pub(super) fn unshare_body(&mut self, body: Extent) {
        *self.sharers_of(body) -= 1;
        if *self.sharers_of(body) == 0 {
            self.freed.push(body.bytes());
        }
    }

    fn sharers_of(&mut self, body: Extent) -> &mut u64 {
        let offset = body.bytes().start;
        self.sharers.entry(offset).or_insert_with(|| self.store.sharers.get(&offset).copied().unwrap_or(0))
    }
}
