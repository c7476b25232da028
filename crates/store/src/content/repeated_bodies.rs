//! Finds the bodies that one command holds more than once.

use super::bodies::Extent;
use bytes::Bytes;
use splitmesh_protocol::store::Command;
use std::collections::BTreeMap;

/// The bodies that several drafts of one command hold in the same memory, and where each has been written.
#[derive(Default)]
pub struct RepeatedBodies {
    pub written: BTreeMap<(usize, usize), Option<Extent>>,
}

pub fn address(body: &Bytes) -> (usize, usize) {
    (body.as_ptr().addr(), body.len())
}

impl RepeatedBodies {
    pub fn of(command: &Command) -> Self {
        let Some(drafts) = command.drafts() else { return Self::default() };
        let mut addresses: Vec<_> =
            drafts.iter().map(|draft| address(&draft.content.body)).filter(|(_, len)| *len > 0).collect();
        addresses.sort_unstable();
        let repeats = addresses.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]);
        Self { written: repeats.map(|at| (at, None)).collect() }
    }
}
