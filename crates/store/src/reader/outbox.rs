//! Reads queued messages back, through any connection.

use crate::content::bodies::BodyFile;
use crate::database::Database;
use crate::error::unless_damaged;
use crate::tables::rows::{LastLedger, OutboxRow, StoredKeying};
use crate::{Error, Result};
use splitmesh_protocol::QueueId;
use splitmesh_protocol::store::{self, Content, Keying, Load, Loaded, Outbox};
use splitmesh_sharing::Key;
use std::ops::Range;

pub fn load(db: &Database, bodies: &BodyFile, request: &Load) -> Result<Loaded> {
    let mut suspects = Vec::new();
    loop {
        let loaded = store::load(&mut Reading { db, bodies, last_ledger: LastLedger::default() }, request)?;
        // A message that settles during the read looks damaged, since its space is reused. The next look leaves it out.
        if loaded.damaged.iter().all(|damaged| suspects.contains(damaged)) {
            return Ok(loaded);
        }
        suspects = loaded.damaged;
    }
}

struct Reading<'a> {
    db: &'a Database,
    bodies: &'a BodyFile,
    last_ledger: LastLedger,
}

impl Reading<'_> {
    fn message(&mut self, row: &OutboxRow) -> Result<(Content, Option<Keying>)> {
        let content = row.read_content(self.bodies)?;
        // Sound content needs no more than a new sharing.
        let keying = unless_damaged(self.keying(row, &content))?.flatten();
        Ok((content, keying))
    }

    fn keying(&mut self, row: &OutboxRow, content: &Content) -> Result<Option<Keying>> {
        let id = row.message.id;
        let Some(StoredKeying { sharing, shape, key, ledger, ref earlier, patch_key_at, .. }) = row.keying else {
            return Ok(None);
        };
        let is_placed =
            key.is_some_and(|key| key.is_placed()) && row.shared_body.unwrap_or(row.content.body()).is_placed();
        let bytes = key.map(|key| self.bodies.read(key, format_args!("the key of message {id}"))).transpose()?;
        let (is_erased, keys) = (bytes.is_none(), Key::from_bytes(bytes.unwrap_or_default()));
        let parted = patch_key_at.and_then(|at| keys.split_at(at as usize));
        let (mut key, patch_key) = parted.map_or((keys, None), |(key, patch_key)| (key, Some(patch_key)));
        if !is_erased && key.is_unbound(&shape) {
            // Members of 0.3 each have a copy of their own, and nothing has shown those to be alike.
            if self.bodies.is_a_members() && !is_placed {
                return Err(std::io::Error::other(format!("the members have yet to adopt message {id}")).into());
            }
            key.bind_to(&shape, &content.envelope, &content.body).map_err(|error| Error::lost(error.to_string()))?;
        }
        let ledger = match self.last_ledger.get(self.db, ledger) {
            Err(error) if self.bodies.is_a_members() => return Err(error.at_this_member_alone()),
            ledger => ledger?,
        };
        Ok(Some(Keying { sharing, rescue: earlier.len() as u8, shape, ledger, key, patch_key }))
    }
}

impl Outbox for Reading<'_> {
    type Error = Error;
    type Row = OutboxRow;

    fn rows(&mut self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<OutboxRow>> {
        self.db.queued(queue, positions, limit)
    }

    fn stored_len(&self, row: &OutboxRow) -> usize {
        row.message.body_len as usize
            + row.keying.as_ref().and_then(|keying| keying.key).map_or(0, |key| key.len as usize)
    }

    fn read(&mut self, row: &OutboxRow) -> Result<Option<(Content, Option<Keying>)>> {
        unless_damaged(self.message(row))
    }
}
