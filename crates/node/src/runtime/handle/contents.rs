//! Reads the content of inbox messages in batches, wherever it is held.

use super::Handle;
use crate::store::{InboxRow, Opened, Part, Reader, Result};
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;
use std::sync::atomic::Ordering::Relaxed;

impl Handle {
    /// `None` for a message that has been collected since its row was read.
    pub async fn envelopes(&self, rows: &[InboxRow]) -> Vec<Result<Option<Envelope>>> {
        self.read(rows, Part::Envelope, Reader::envelope, |content| content.envelope).await
    }

    /// `None` for a message that has been collected since its row was read. The caller bounds the bytes.
    pub async fn bodies(&self, rows: &[InboxRow]) -> Vec<Result<Option<Content>>> {
        self.read(rows, Part::Whole, Reader::content, |content| content).await
    }

    /// Whether a new message would only queue behind those that the members have yet to store.
    pub fn would_wait(&self) -> bool {
        self.fellows.as_ref().is_some_and(|fellows| fellows.is_overloaded.load(Relaxed))
    }

    /// What members hold is fetched for all rows at once, and the rest is read with `read_one`.
    async fn read<T>(
        &self,
        rows: &[InboxRow],
        part: Part,
        read_one: fn(&Reader, &InboxRow) -> Result<Option<T>>,
        keep: fn(Content) -> T,
    ) -> Vec<Result<Option<T>>> {
        let (copies, locators): (_, Vec<_>) = {
            let reader = self.reader();
            (reader.copies().cloned(), rows.iter().map(|row| reader.locate(row)).collect())
        };
        let is_placed: Vec<_> = locators.iter().map(Option::is_some).collect();
        let locators: Vec<_> = locators.into_iter().flatten().collect();
        let fetched = if let Some(copies) = copies { copies.read(&locators, part).await } else { Vec::new() };
        let (reader, mut fetched) = (self.reader(), fetched.into_iter().map(|it| it.and_then(Opened::into_content)));
        let finish = |(row, is_placed): (&InboxRow, bool)| match is_placed.then(|| fetched.next()).flatten() {
            Some(Ok(content)) => Ok(Some(keep(content))),
            Some(Err(error)) => reader.after_failed_read(row, error, |row| read_one(&reader, row)),
            None => read_one(&reader, row),
        };
        rows.iter().zip(is_placed).map(finish).collect()
    }
}
