//! The inbox as a reader wants it: the pieces of a large file are one item, which is ready once all have come.

use crate::client::{Client, InboxPlace};
use anyhow::{Result, ensure};
use splitmesh_api::{FileDigest, FileKey, InboxEntry, Piece, Priority};
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_PAGE: usize = 16;
const LARGEST_PAGE: usize = 10_000;

pub struct Item {
    /// For a file in pieces: that of its latest piece, with the size and type of the whole.
    pub entry: InboxEntry,
    /// The ids to read, by index.
    pub parts: BTreeMap<u32, String>,
    /// The ids to collect, since a piece may have come twice.
    pub ids: Vec<String>,
    /// How many parts make it whole.
    pub count: u32,
    sha256: Option<[u8; 32]>,
    /// The cursor of the entry that was listed before its own.
    pub after: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("its pieces do not make the file that its sender described")]
pub struct WrongDigest;

impl Item {
    pub fn is_whole(&self) -> bool {
        self.parts.len() == self.count as usize
    }

    pub fn is_plain_message(&self) -> bool {
        self.ids.len() == 1 && self.sha256.is_none()
    }

    /// Gives `take` its parts in order, and fails at the end if they were not the file that was sent.
    pub fn read(&self, client: &Client, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut digest = FileDigest::default();
        for id in self.parts.values() {
            let bytes = client.content(id)?;
            self.sha256.iter().for_each(|_| digest.update(&bytes));
            take(&bytes)?;
        }
        ensure!(self.sha256.is_none_or(|sha256| sha256 == digest.finish()), WrongDigest);
        Ok(())
    }

    /// For a reader that cannot take back what it has written.
    pub fn check(&self, client: &Client) -> Result<()> {
        self.sha256.map_or(Ok(()), |_| self.read(client, |_| Ok(())))
    }
}

/// The sender, the channel, and what else the pieces of one file have in common.
type File = (String, String, FileKey);

fn piece_of(entry: &InboxEntry) -> Option<(File, Piece)> {
    let piece = Piece::of(entry.content_type.as_deref(), entry.bytes)?;
    Some(((entry.from.clone(), entry.channel.clone(), piece.file_key()), piece))
}

/// One pass through the inbox, in order of delivery.
pub struct Scan {
    channel: Option<String>,
    cursor: Option<String>,
    partial: BTreeMap<File, Item>,
    /// By sender, channel and priority. It is `None` for a scan that only lists.
    damaged: Option<BTreeMap<(String, String, Priority), InboxEntry>>,
}

impl Scan {
    /// Passes over nothing.
    pub fn for_listing(channel: Option<String>) -> Self {
        Self { channel, cursor: None, partial: BTreeMap::new(), damaged: None }
    }

    /// Passes over each damaged message, and over what must be read after it.
    pub fn for_reading(channel: Option<String>) -> Self {
        Self { damaged: Some(BTreeMap::new()), ..Self::for_listing(channel) }
    }

    pub fn place(&self) -> InboxPlace<'_> {
        InboxPlace { after: self.cursor.as_deref(), channel: self.channel.as_deref() }
    }

    pub fn damaged(&self) -> impl Iterator<Item = &InboxEntry> {
        self.damaged.iter().flat_map(BTreeMap::values)
    }

    /// The next whole items: at least `wanted`, unless the inbox ends first.
    pub fn next(&mut self, client: &Client, wanted: usize) -> Result<Vec<Item>> {
        let (mut items, mut page) = (Vec::<Item>::new(), wanted.max(FIRST_PAGE));
        // The places in `items` of the files that are whole.
        let mut whole = BTreeMap::<File, usize>::new();
        loop {
            let entries = client.inbox(self.place(), page, Duration::ZERO)?;
            let is_last = entries.len() < page;
            let mut may_be_repeated = false;
            for entry in entries {
                let piece = piece_of(&entry);
                // A first piece begins another sending of the same file.
                piece.iter().filter(|(_, piece)| piece.index == 0).for_each(|(file, _)| _ = whole.remove(file));
                let place = piece.as_ref().and_then(|(file, _)| whole.get(file).copied()).filter(|_| !entry.damaged);
                if let Some(place) = place {
                    self.cursor = Some(entry.cursor);
                    items[place].ids.push(entry.id);
                } else if let Some(item) = self.add(entry) {
                    whole.extend(piece.clone().map(|(file, _)| (file, items.len())));
                    items.push(item);
                }
                may_be_repeated = piece.is_some_and(|(file, _)| whole.get(&file).is_some_and(|place| *place < wanted));
            }
            if is_last || items.len() >= wanted && !may_be_repeated {
                return Ok(items);
            }
            page = LARGEST_PAGE.min(2 * page);
        }
    }

    /// The files of which only some pieces have been seen.
    pub fn partial(&self) -> impl Iterator<Item = &Item> {
        self.partial.values()
    }

    fn add(&mut self, entry: InboxEntry) -> Option<Item> {
        let after = self.cursor.replace(entry.cursor.clone());
        if let Some(damaged) = self.damaged.as_mut().filter(|damaged| entry.damaged || !damaged.is_empty()) {
            let stream = (entry.from.clone(), entry.channel.clone(), entry.priority);
            if entry.damaged || damaged.contains_key(&stream) {
                damaged.entry(stream).or_insert(entry);
                return None;
            }
        }
        let id = entry.id.clone();
        let Some((key, piece)) = piece_of(&entry) else {
            return Some(Item { entry, parts: [(0, id.clone())].into(), ids: vec![id], count: 1, sha256: None, after });
        };
        let count = piece.count();
        let mut entry = InboxEntry { bytes: piece.size as u32, content_type: piece.content_type, ..entry };
        let (mut parts, mut ids) = Default::default();
        if let Some(earlier) = self.partial.remove(&key) {
            entry.redelivered |= earlier.entry.redelivered;
            entry.damaged |= earlier.entry.damaged;
            entry.sender_revoked |= earlier.entry.sender_revoked;
            (parts, ids) = (earlier.parts, earlier.ids);
        }
        let mut item = Item { entry, parts, ids, count, sha256: piece.sha256, after };
        item.parts.insert(piece.index, id.clone());
        item.ids.push(id);
        if item.is_whole() {
            return Some(item);
        }
        self.partial.insert(key, item);
        None
    }
}
