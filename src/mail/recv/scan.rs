//! One pass through the inbox, in order of delivery.

use crate::client::{Client, InboxPlace};
use anyhow::{Result, ensure};
use splitmesh_api::{InboxEntry, Priority, is_old_piece};
use splitmesh_sharing::{Envelope, MAX_BODY, Piece};
use splitmesh_store::{OldFile, OldPiece};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const FIRST_PAGE: usize = 16;
const LARGEST_PAGE: usize = 10_000;

pub struct Item {
    pub entry: InboxEntry,
    /// The cursor of the entry that was listed before its own.
    pub after: Option<String>,
}

impl Item {
    /// Too large to be held in memory.
    pub fn is_large(&self) -> bool {
        self.entry.bytes as usize > MAX_BODY
    }

    /// Gives `take` its bytes in order. Each stretch is a request of its own, so `take` may be as slow as it likes.
    pub fn read(&self, client: &Client, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.stretches().try_for_each(|stretch| take(&client.content(&self.entry.id, stretch)?))
    }

    /// `None` is all of it.
    pub fn stretches(&self) -> impl Iterator<Item = Option<Range<u32>>> {
        let stretch = |start: u32| self.is_large().then(|| start..(start + MAX_BODY as u32).min(self.entry.bytes));
        (0..self.entry.bytes.max(1)).step_by(MAX_BODY).map(stretch)
    }

    /// For one that a claim has given, since a claim passes over nothing.
    pub fn require_whole(&self) -> Result<()> {
        ensure!(!self.entry.damaged, "it is damaged on this disk, and comes again only if its sender still has it");
        let is_piece = self.entry.content_type.as_deref().is_some_and(is_old_piece);
        ensure!(!is_piece, "it is part of a file that an earlier version sent, which is not whole yet");
        Ok(())
    }

    /// Finds damage first, for a reader that cannot take back what it has written.
    pub fn check(&self, client: &Client) -> Result<()> {
        if self.is_large() { self.read(client, |_| Ok(())) } else { Ok(()) }
    }
}

/// A sender, a channel and a priority.
type Stream = (String, String, Priority);

#[derive(Default)]
pub struct Scan {
    channel: Option<String>,
    cursor: Option<String>,
    /// `None` for a scan that only lists.
    damaged: Option<BTreeMap<Stream, InboxEntry>>,
    /// A reader passes over these, since the office joins them once all of their file has come.
    pub old_pieces: Vec<Item>,
    /// Which pieces those are.
    old_files: BTreeMap<(Stream, OldFile), BTreeSet<u16>>,
    /// Each has all of such a file, so its later mail must wait for that.
    joining: BTreeSet<Stream>,
}

impl Scan {
    /// Passes over nothing.
    pub fn for_listing(channel: Option<String>) -> Self {
        Self { channel, ..Self::default() }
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

    /// At least `wanted`, unless the inbox ends first.
    pub fn next(&mut self, client: &Client, wanted: usize) -> Result<Vec<Item>> {
        let (mut items, mut page) = (Vec::new(), wanted.max(FIRST_PAGE));
        loop {
            let entries = client.inbox(self.place(), page, Duration::ZERO)?;
            let is_last = entries.len() < page;
            items.extend(entries.into_iter().filter_map(|entry| self.add(entry)));
            if is_last || items.len() >= wanted {
                return Ok(items);
            }
            page = LARGEST_PAGE.min(2 * page);
        }
    }

    fn add(&mut self, entry: InboxEntry) -> Option<Item> {
        let after = self.cursor.replace(entry.cursor.clone());
        if let Some(damaged) = self.damaged.as_mut().filter(|damaged| entry.damaged || !damaged.is_empty()) {
            let stream = stream_of(&entry);
            if entry.damaged || damaged.contains_key(&stream) {
                damaged.entry(stream).or_insert(entry);
                return None;
            }
        }
        if self.joining.contains(&stream_of(&entry)) {
            return None;
        }
        if self.damaged.is_some() && entry.content_type.as_deref().is_some_and(is_old_piece) {
            self.note_old_piece(&entry);
            self.old_pieces.push(Item { entry, after });
            return None;
        }
        Some(Item { entry, after })
    }

    fn note_old_piece(&mut self, entry: &InboxEntry) {
        let label = Envelope { content_type: entry.content_type.clone(), ..Envelope::default() };
        let Some(OldPiece { file, piece, .. }) = OldPiece::of(&label, entry.bytes) else { return };
        let seen = self.old_files.entry((stream_of(entry), file)).or_default();
        seen.insert(piece.index);
        if seen.len() == usize::from(Piece::count_for(piece.file_len)) {
            self.joining.insert(stream_of(entry));
        }
    }
}

fn stream_of(entry: &InboxEntry) -> Stream {
    (entry.from.clone(), entry.channel.clone(), entry.priority)
}
