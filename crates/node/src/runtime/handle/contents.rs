//! Reads the content of messages in batches, wherever it is held.

use super::Handle;
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;
use splitmesh_store::{Error, InboxRow, Locator, Opened, Part, Reader, Result, SentRow};
use std::sync::atomic::Ordering::Relaxed;

impl Handle {
    /// `None` for a message that has been collected since its row was read.
    pub async fn envelopes(&self, rows: &[InboxRow]) -> Vec<Result<Option<Envelope>>> {
        self.read(rows, Part::Envelope, Reader::envelope, |content| content.envelope).await
    }

    /// `None` for a message that has been collected since its row was read. The caller bounds the bytes.
    pub async fn bodies(&self, rows: &[InboxRow]) -> Vec<Result<Option<Content>>> {
        let read = self.read(rows, Part::Whole, Reader::content, |content| content).await;
        let expand = |(row, read): (&InboxRow, Result<Option<Content>>)| {
            read?
                .map(|content| content.expanded().ok_or_else(|| Error::Damaged(row.message.id.to_string())))
                .transpose()
        };
        rows.iter().zip(read).map(expand).collect()
    }

    /// Whether a new message would only queue behind those that the members have yet to store.
    pub fn would_wait(&self) -> bool {
        self.peers.as_ref().is_some_and(|peers| peers.is_overloaded.load(Relaxed))
    }

    /// What messages were sent with. `None` once that has been erased, or while it cannot be read.
    pub async fn sent_envelopes(&self, rows: &[SentRow]) -> Vec<Option<Envelope>> {
        let (fetched, reader) = (self.fetch(rows, Part::Envelope, Reader::locate_sent).await, self.reader());
        let finish = |(row, fetched): (&SentRow, Option<Result<Content>>)| match fetched {
            Some(fetched) => fetched.ok().map(|content| content.envelope),
            None => reader.sent_envelope(row),
        };
        rows.iter().zip(fetched).map(finish).collect()
    }

    /// It holds up no other use of the reader while it waits for another member.
    pub async fn document(&self, name: &str) -> Result<Option<Vec<u8>>> {
        loop {
            let (copies, locator) = {
                let reader = self.reader();
                let Some(placed) = reader.copies().cloned().zip(reader.locate_document(name)) else {
                    return reader.document(name);
                };
                placed
            };
            match copies.read(std::slice::from_ref(&locator), Part::Whole).await.remove(0) {
                // It has been rewritten meanwhile, and its space may have been used again.
                Err(_) if self.reader().locate_document(name).is_none_or(|now| !now.is_same_blob(&locator)) => {}
                read => return read.map(|opened| Some(opened.body)),
            }
        }
    }

    /// `read_one` reads what the members do not hold.
    async fn read<T>(
        &self,
        rows: &[InboxRow],
        part: Part,
        read_one: fn(&Reader, &InboxRow) -> Result<Option<T>>,
        keep: fn(Content) -> T,
    ) -> Vec<Result<Option<T>>> {
        let (fetched, reader) = (self.fetch(rows, part, Reader::locate).await, self.reader());
        let finish = |(row, fetched): (&InboxRow, _)| match fetched {
            Some(Ok(Content { envelope, body })) => Ok(Some(keep(Content { envelope: row.label(envelope), body }))),
            Some(Err(error)) => reader.after_failed_read(row, error, |row| read_one(&reader, row)),
            None => read_one(&reader, row),
        };
        rows.iter().zip(fetched).map(finish).collect()
    }

    /// Fetches for all rows at once. `None` for one whose content the members do not hold.
    async fn fetch<R>(
        &self,
        rows: &[R],
        part: Part,
        locate: fn(&Reader, &R) -> Option<Locator>,
    ) -> Vec<Option<Result<Content>>> {
        let (copies, located): (_, Vec<_>) = {
            let reader = self.reader();
            (reader.copies().cloned(), rows.iter().map(|row| locate(&reader, row)).collect())
        };
        let is_placed: Vec<_> = located.iter().map(Option::is_some).collect();
        let locators: Vec<_> = located.into_iter().flatten().collect();
        let read = if let Some(copies) = copies { copies.read(&locators, part).await } else { Vec::new() };
        let mut read = read.into_iter().map(|read| read.and_then(Opened::into_content));
        is_placed.into_iter().map(|is_placed| is_placed.then(|| read.next()).flatten()).collect()
    }
}
