//! Reads the content of inbox messages in batches, wherever it is held.

use super::Handle;
use crate::store::{InboxRow, Result};
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;

impl Handle {
    /// `None` for a message that has been collected since its row was read.
    pub async fn envelopes(&self, rows: &[InboxRow]) -> Vec<Result<Option<Envelope>>> {
        let reader = self.reader();
        rows.iter().map(|row| reader.envelope(row)).collect()
    }

    /// `None` for a message that has been collected since its row was read. The caller bounds the bytes.
    pub async fn bodies(&self, rows: &[InboxRow]) -> Vec<Result<Option<Content>>> {
        let reader = self.reader();
        rows.iter().map(|row| reader.content(row)).collect()
    }

    /// Whether a new message would only queue behind those that the members have yet to store.
    pub fn would_wait(&self) -> bool {
        self.fellows.as_ref().is_some_and(|fellows| fellows.is_overloaded.load(std::sync::atomic::Ordering::Relaxed))
    }
}
