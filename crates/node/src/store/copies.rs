//! Content that one member lacks, and the copy that another has.

use super::database::{blob, for_each};
use super::documents::{Document, Place};
use super::error::unless_damaged;
use super::rows::{Filed, InboxRow, OutboxRow};
use super::{Commit, Error, Reader, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Content, Tables};
use splitmesh_sharing::Envelope;

/// One thing in the file of bodies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Outgoing(MessageId),
    Key(MessageId),
    Incoming(MessageId),
    Document(String),
}

#[derive(Serialize, Deserialize)]
pub enum Holding {
    Copy(Copy),
    /// It has been erased, or is yet to come.
    NotListed,
    /// It is absent or damaged.
    Lacking,
}

#[derive(Serialize, Deserialize)]
pub struct Copy {
    envelope: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Copy {
    fn of(Content { envelope, body }: Content) -> Result<Self> {
        Ok(Self { envelope: envelope.encode().map_err(std::io::Error::other)?, bytes: body.into() })
    }

    fn content(self) -> Result<Content> {
        let envelope =
            Envelope::decode(&self.envelope).ok_or_else(|| Error::damaged("a copy's envelope is malformed"))?;
        Ok(Content { envelope, body: Bytes::from(self.bytes) })
    }
}

impl Reader {
    /// How many of the log's entries the store has applied.
    pub fn position(&self) -> Result<u64> {
        Ok(self.db.replication()?.map_or(0, |replication| replication.position))
    }

    pub fn absent_items(&self) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for_each(&self.db, ("SELECT row FROM sent WHERE queue IS NOT NULL", []), |columns| {
            let row: OutboxRow = self.db.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT)?;
            if !row.message.has_content() {
                return Ok(());
            }
            items.extend(row.content.is_absent().then_some(Item::Outgoing(row.message.id)));
            items.extend(row.keying.filter(|keying| keying.key.is_absent()).map(|_| Item::Key(row.message.id)));
            Ok(())
        })?;
        self.db
            .visit(|row: InboxRow| items.extend(row.content.is_absent().then_some(Item::Incoming(row.message.id))))?;
        self.db
            .visit(|document: Document| items.extend(document.is_absent().then_some(Item::Document(document.name))))?;
        Ok(items)
    }

    pub fn holding(&self, item: &Item) -> Result<Holding> {
        // Erasing that races with the read looks like damage, and the second look tells them apart.
        let read =
            unless_damaged(self.copy(item))?.map_or_else(|| unless_damaged(self.copy(item)), |read| Ok(Some(read)))?;
        Ok(read.map_or(Holding::Lacking, |copy| copy.map_or(Holding::NotListed, Holding::Copy)))
    }

    fn copy(&self, item: &Item) -> Result<Option<Copy>> {
        let plain = |bytes| Copy { envelope: Vec::new(), bytes };
        let queued = |id| self.db.sent(id).map(|row| row.filter(|row| row.message.has_content()));
        match item {
            Item::Outgoing(id) => queued(*id)?.map(|row| Copy::of(row.read_content(&self.bodies)?)).transpose(),
            Item::Key(id) => {
                let key = queued(*id)?.and_then(|row| row.keying).map(|keying| keying.key);
                key.map(|key| self.bodies.read(key, format_args!("the key of message {id}")).map(plain)).transpose()
            }
            Item::Incoming(id) => {
                self.db.in_inbox(*id)?.map(|row| Copy::of(self.bodies.read_content(*id, row.content)?)).transpose()
            }
            Item::Document(name) => Ok(self.document(name)?.map(plain)),
        }
    }
}

impl Document {
    fn is_absent(&self) -> bool {
        matches!(self.place, Place::InBodies(extent) if extent.is_absent())
    }
}

impl Commit<'_> {
    /// Puts another member's copy in the place of this one's, if the item is still listed.
    pub fn fill(&mut self, item: Item, copy: Copy) -> Result<()> {
        match item {
            Item::Outgoing(id) => {
                let Some(mut row) = self.outgoing(id)?.filter(|row| row.message.has_content()) else { return Ok(()) };
                self.freed.push(row.content.bytes());
                row.shared_body.take().into_iter().for_each(|body| self.unshare_body(body));
                row.content = self.write_content(&copy.content()?)?;
                self.rewrite(&row)
            }
            Item::Key(id) => {
                let Some(mut row) = self.outgoing(id)?.filter(|row| row.message.has_content()) else { return Ok(()) };
                let Some(keying) = &mut row.keying else { return Ok(()) };
                self.freed.push(keying.key.bytes());
                keying.key = self.write_bytes(copy.bytes.into())?;
                self.rewrite(&row)
            }
            Item::Incoming(id) => match self.incoming(id)? {
                Some(row) => self.update_incoming(row, Some(&copy.content()?)),
                None => Ok(()),
            },
            // A document can change, so only one that is still absent may be filled.
            Item::Document(name) if self.store.db.document(&name)?.is_some_and(|document| document.is_absent()) => {
                self.edit_documents(&[(name, Some(copy.bytes))]).map(drop)
            }
            Item::Document(_) => Ok(()),
        }
    }
}
