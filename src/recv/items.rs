//! The inbox as a reader wants it: the pieces of a large file are one item, which is ready once all have come.

use crate::client::Client;
use anyhow::Result;
use splitmesh_node::api::{InboxEntry, Piece};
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
}

impl Item {
    pub fn is_whole(&self) -> bool {
        self.parts.len() == self.count as usize
    }
}

/// One pass through the inbox, in order of delivery.
#[derive(Default)]
pub struct Scan {
    pub cursor: Option<String>,
    /// By sender, channel, file and size.
    partial: BTreeMap<(String, String, u128, u64), Item>,
}

impl Scan {
    /// The next whole items: at least `wanted`, unless the inbox ends first.
    pub fn next(&mut self, client: &Client, wanted: usize) -> Result<Vec<Item>> {
        let (mut items, mut page) = (Vec::new(), wanted.max(FIRST_PAGE));
        loop {
            let entries = client.inbox(self.cursor.as_deref(), page, Duration::ZERO)?;
            let is_last = entries.len() < page;
            self.cursor = entries.last().map(|entry| entry.cursor.clone()).or(self.cursor.take());
            items.extend(entries.into_iter().filter_map(|entry| self.add(entry)));
            if is_last || items.len() >= wanted {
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
        let id = entry.id.clone();
        let Some(piece) = Piece::of(entry.content_type.as_deref(), entry.bytes) else {
            return Some(Item { entry, parts: [(0, id.clone())].into(), ids: vec![id], count: 1 });
        };
        let (key, count) = ((entry.from.clone(), entry.channel.clone(), piece.file, piece.size), piece.count());
        let mut entry = InboxEntry { bytes: piece.size as u32, content_type: piece.content_type, ..entry };
        let (mut parts, mut ids) = Default::default();
        if let Some(earlier) = self.partial.remove(&key) {
            entry.redelivered |= earlier.entry.redelivered;
            (parts, ids) = (earlier.parts, earlier.ids);
        }
        let mut item = Item { entry, parts, ids, count };
        item.parts.insert(piece.index, id.clone());
        item.ids.push(id);
        if item.is_whole() {
            return Some(item);
        }
        self.partial.insert(key, item);
        None
    }
}
