//! Puts into the catalog the content that rows still name in this member's own file.
//!
//! That is what a plain office held when it became a member, and all that members of version 0.3 held. Each of them has
//! its own copy, at its own offset, until one has written the content afresh and the log has given that to all.

use super::staging::{Slot, Staging};
use crate::content::bodies::Extent;
use crate::tables::documents::{Document, Place};
use crate::tables::rows::{Filed, InboxRow, OutboxRow};
use crate::{Commit, Error, Reader, Result};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Content, Tables, with_secrets};
use splitmesh_sharing::Envelope;
use std::collections::BTreeMap;
use std::{fmt, io};

/// Rows looked at together, and then those that share a body with one of them.
const PAGE_ROWS: usize = 512;
/// A page ends early once it has this much.
const PAGE_BYTES: usize = 4 << 20;

/// One thing to adopt. A message comes with its envelope, less the secret fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Outgoing(MessageId, Vec<u8>),
    Key(MessageId),
    Incoming(MessageId, Vec<u8>),
    Document(String),
}

impl fmt::Display for Item {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Outgoing(id, _) | Self::Key(id) => write!(f, "message {id} in the outbox"),
            Self::Incoming(id, _) => write!(f, "message {id} in the inbox"),
            Self::Document(_) => f.write_str("a draft or a sent copy of the staff page"),
        }
    }
}

/// Where a pass over the rows has got to: in which table, and from which row.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Page(usize, Option<i64>);

/// One page's content, sealed. Each item has the slot of the same number.
pub struct Adoption<'a> {
    pub items: Vec<Item>,
    pub staging: Staging<'a>,
    /// The first item that is left out, since this member cannot read it.
    pub unreadable: Option<Item>,
    pub next: Option<Page>,
    is_lost: &'a dyn Fn(&Item) -> bool,
    shared: BTreeMap<u64, Option<usize>>,
}

impl Adoption<'_> {
    /// What is given up is listed with no copy, and from then on reads as damaged.
    fn or_give_up<T: Default>(&mut self, item: Item, read: Result<T>) -> Result<Option<(T, bool)>> {
        match read {
            Err(Error::Unavailable(_)) if (self.is_lost)(&item) => Ok(Some((T::default(), false))),
            Err(Error::Unavailable(_) | Error::Io(_)) => {
                self.unreadable.get_or_insert(item);
                Ok(None)
            }
            read => Ok(Some((read?, true))),
        }
    }

    fn push(&mut self, item: Item, slot: Slot, is_sound: bool) {
        self.items.push(item);
        self.staging.slots.push(slot);
        self.staging.writes.last_mut().into_iter().filter(|_| !is_sound).for_each(|write| write.bytes.clear());
    }

    fn add_bytes(&mut self, item: Item, read: Result<Vec<u8>>) -> Result<()> {
        let Some((bytes, is_sound)) = self.or_give_up(item.clone(), read)? else { return Ok(()) };
        let slot = Slot::Blob(self.staging.add_bytes(&bytes)?);
        self.push(item, slot, is_sound);
        Ok(())
    }

    fn add_message(
        &mut self,
        item: impl Fn(Vec<u8>) -> Item,
        read: Result<Content>,
        shared: Option<Extent>,
    ) -> Result<()> {
        let read = read.map(|it| (it.envelope, it.body));
        let Some(((envelope, body), is_sound)) = self.or_give_up(item(Vec::new()), read)? else { return Ok(()) };
        let routing = with_secrets(envelope.clone(), &Envelope::default()).encode().map_err(io::Error::other)?;
        let shared = shared.filter(|_| is_sound).map(|body| self.shared.entry(body.bytes().start).or_default());
        let slot = self.staging.add_content(&Content { envelope, body }, shared, None)?;
        self.push(item(routing), slot, is_sound);
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.staging.writes.iter().map(|write| write.bytes.len()).sum::<usize>() >= PAGE_BYTES
    }
}

impl Reader {
    /// It also takes what this member finds damaged, if `is_lost` says that all do. Such a write has no bytes.
    pub fn adopt<'a>(&'a self, page: Page, is_lost: &'a dyn Fn(&Item) -> bool) -> Result<Adoption<'a>> {
        let (staging, shared) = (Staging::new(&self.db.cipher), BTreeMap::new());
        let mut adoption = Adoption { items: Vec::new(), staging, unreadable: None, next: None, is_lost, shared };
        let next = match page.0 {
            0 => match self.adopt_rows("ord", "AND queue IS NOT NULL", page, &mut adoption, Self::adopt_outgoing)? {
                Some(next) => self.adopt_other_sharers(next, &mut adoption)?,
                None => None,
            },
            1 => self.adopt_rows("ord", "", page, &mut adoption, Self::adopt_incoming)?,
            _ => self.adopt_rows("name", "", page, &mut adoption, Self::adopt_document)?,
        };
        adoption.next = next.map(|row| Page(page.0, Some(row))).or((page.0 < 2).then_some(Page(page.0 + 1, None)));
        Ok(adoption)
    }

    /// Whether this member has read its own copy of an item that is yet to be adopted, and found it damaged.
    pub fn lacks(&self, item: &Item) -> Result<bool> {
        let read = match item {
            Item::Outgoing(id, _) => {
                let row = self.db.sent(*id)?.filter(|row| row.message.has_content());
                row.filter(|row| !row.content.body().is_placed()).map(|row| row.read_content(&self.bodies).map(drop))
            }
            Item::Key(id) => {
                let key = self.db.sent(*id)?.filter(|row| row.message.has_content()).and_then(|row| row.keying?.key);
                key.filter(|key| !key.is_placed()).map(|key| self.bodies.read(key, format_args!("a key")).map(drop))
            }
            Item::Incoming(id, _) => {
                let row = self.db.in_inbox(*id)?.filter(|row| !row.content.body().is_placed());
                row.map(|row| self.bodies.read_content(*id, row.content).map(drop))
            }
            Item::Document(name) => {
                self.db.document(name)?.filter(Document::is_unadopted).map(|it| it.read(&self.bodies).map(drop))
            }
        };
        Ok(matches!(read, Some(Err(Error::Unavailable(_)))))
    }

    /// Gives the row to go on from, if the table has more.
    fn adopt_rows<T: Filed>(
        &self,
        key: &str,
        condition: &str,
        page: Page,
        adoption: &mut Adoption,
        adopt: impl Fn(&Self, T, &mut Adoption) -> Result<()>,
    ) -> Result<Option<i64>> {
        let sql = format!("SELECT {key}, row FROM {} WHERE {key} >= ? {condition} ORDER BY {key} LIMIT ?", T::TABLE);
        let mut statement = self.db.prepare_cached(&sql)?;
        let rows = statement.query_map((page.1.unwrap_or(i64::MIN), PAGE_ROWS + 1), |row| row.try_into())?;
        for (index, (key, row)) in rows.collect::<rusqlite::Result<Vec<(i64, Vec<u8>)>>>()?.into_iter().enumerate() {
            if index == PAGE_ROWS || adoption.is_full() {
                return Ok(Some(key));
            }
            adopt(self, self.db.cipher.unseal(&row, T::WHAT)?, adoption)?;
        }
        Ok(None)
    }

    /// A bulletin's messages follow each other, and each page that had some would store its body again. Their keys wait
    /// for the next pass. Gives the row to go on from, if the table has more.
    fn adopt_other_sharers(&self, mut from: i64, adoption: &mut Adoption) -> Result<Option<i64>> {
        let sql = "SELECT row FROM sent WHERE ord >= ? AND queue IS NOT NULL ORDER BY ord LIMIT 1";
        while let Some(row) = self.db.all::<OutboxRow>(sql, [from], OutboxRow::WHAT)?.pop() {
            if row.message.has_content() {
                let shared = row.shared_body.filter(|body| adoption.shared.contains_key(&body.bytes().start));
                if shared.is_none() {
                    return Ok(Some(from));
                }
                let envelope = self.bodies.read_envelope(row.message.id, row.content);
                let read = envelope.map(|envelope| Content { envelope, body: Default::default() });
                adoption.add_message(|routing| Item::Outgoing(row.message.id, routing), read, shared)?;
            }
            from = row.message.order as i64 + 1;
        }
        Ok(None)
    }

    fn adopt_outgoing(&self, row: OutboxRow, adoption: &mut Adoption) -> Result<()> {
        let id = row.message.id;
        if row.is_unadopted() {
            adoption.add_message(
                |routing| Item::Outgoing(id, routing),
                row.read_content(&self.bodies),
                row.shared_body,
            )?;
        }
        let key = row.keying.and_then(|keying| keying.key).filter(|key| row.message.has_content() && !key.is_placed());
        key.map_or(Ok(()), |key| adoption.add_bytes(Item::Key(id), self.bodies.read(key, format_args!("a key"))))
    }

    fn adopt_incoming(&self, InboxRow { message, content, .. }: InboxRow, adoption: &mut Adoption) -> Result<()> {
        if content.body().is_placed() {
            return Ok(());
        }
        let read = self.bodies.read_content(message.id, content);
        adoption.add_message(|routing| Item::Incoming(message.id, routing), read, None)
    }

    fn adopt_document(&self, document: Document, adoption: &mut Adoption) -> Result<()> {
        if !document.is_unadopted() {
            return Ok(());
        }
        let read = document.read(&self.bodies);
        adoption.add_bytes(Item::Document(document.name), read)
    }
}

impl Document {
    fn is_unadopted(&self) -> bool {
        matches!(self.place, Place::InBodies(extent) if !extent.is_placed())
    }
}

impl Commit<'_> {
    /// Passes over what has been erased, changed or adopted since the items were read.
    pub fn adopt(&mut self, items: &[Item]) -> Result<()> {
        // Every member gives up its own copy for these, and one may have joined since they were written.
        if !self.staged.has_copies(self.members.copies_wanted()) {
            return Ok(());
        }
        items.iter().enumerate().try_for_each(|(slot, item)| self.adopt_item(slot, item))
    }

    fn adopt_item(&mut self, slot: usize, item: &Item) -> Result<()> {
        let decode = |routing| Envelope::decode(routing).ok_or_else(|| Error::damaged("an envelope is malformed"));
        match item {
            Item::Outgoing(id, routing) => {
                let Some(mut row) = self.outgoing(*id)?.filter(OutboxRow::is_unadopted) else { return Ok(()) };
                self.freed.push(row.content.bytes());
                row.shared_body.into_iter().for_each(|body| self.unshare_body(body));
                (row.content, row.shared_body) = self.place_content(slot, &decode(routing)?, true)?;
                self.rewrite(&row)
            }
            Item::Key(id) => {
                let Some(mut row) = self.outgoing(*id)?.filter(|row| row.message.has_content()) else { return Ok(()) };
                let key = row.keying.as_mut().and_then(|keying| keying.key.as_mut());
                let Some(key) = key.filter(|key| !key.is_placed()) else { return Ok(()) };
                self.freed.push(key.bytes());
                *key = self.place_slot(slot)?;
                self.rewrite(&row)
            }
            Item::Incoming(id, routing) => {
                let Some(mut row) = self.incoming(*id)?.filter(|row| !row.content.body().is_placed()) else {
                    return Ok(());
                };
                self.freed.push(row.content.bytes());
                row.content = self.place_content(slot, &decode(routing)?, false)?.0;
                self.update_incoming(row, None)
            }
            Item::Document(name) => {
                let Some(old) = self.store.db.document(name)?.filter(Document::is_unadopted) else { return Ok(()) };
                let place = Place::InBodies(self.place_slot(slot)?);
                self.put_document(&old.name, Some(place))
            }
        }
    }
}
