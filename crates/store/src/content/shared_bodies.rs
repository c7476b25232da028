//! A body that goes to many offices is stored once, and erased when the last of its messages settles.

use super::bodies::Extent;
use super::repeated_bodies::address;
use crate::{Commit, Result};
use bytes::Bytes;

impl Commit<'_> {
    /// `None` if no other draft has this body.
    pub(crate) fn share_body(&mut self, nth: usize, body: &Bytes) -> Result<Option<Extent>> {
        let Some(&written) = self.repeated_bodies.written.get(&address(body)) else { return Ok(None) };
        let extent = written.map_or_else(|| self.write_bytes(nth, body.clone()), Ok)?;
        self.repeated_bodies.written.insert(address(body), Some(extent));
        *self.sharers_of(extent) += 1;
        Ok(Some(extent))
    }

    pub(crate) fn unshare_body(&mut self, body: Extent) {
        *self.sharers_of(body) -= 1;
        if *self.sharers_of(body) == 0 {
            self.freed.push(body.bytes());
        }
    }

    pub(crate) fn sharers_of(&mut self, body: Extent) -> &mut u64 {
        let offset = body.bytes().start;
        self.sharers.entry(offset).or_insert_with(|| self.store.sharers.get(&offset).copied().unwrap_or(0))
    }
}
