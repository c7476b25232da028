//! Finds the outbox's spares: the copies of messages that their recipients have.

use crate::database::blob;
use crate::tables::rows::{Filed, OutboxRow, Stage};
use crate::{Reader, Result};
use splitmesh_protocol::store::Outgoing;
use std::ops::ControlFlow;

/// Rows read in one transaction. A long one would keep the database's log from being emptied.
const PAGE: usize = 1024;

impl Reader {
    /// Oldest first. A file is one spare, and none until it is whole.
    pub fn visit_spares(&self, mut visit: impl FnMut(&Outgoing) -> ControlFlow<()>) -> Result<()> {
        let sql = "SELECT row FROM sent WHERE ord > ? AND stage = ? AND queue IS NOT NULL ORDER BY ord LIMIT ?";
        let (mut statement, mut after) = (self.db.prepare_cached(sql)?, Some(0));
        while let Some(order) = after.take() {
            let mut rows = statement.query((order, Stage::Delivered as u8, PAGE))?;
            while let Some(columns) = rows.next()? {
                let OutboxRow { message, .. } = self.db.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT)?;
                if message.is_spare() && !message.is_inner_piece() && visit(&message).is_break() {
                    return Ok(());
                }
                after = Some(message.order);
            }
        }
        Ok(())
    }
}
