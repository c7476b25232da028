//! The catalog's table, and how a commit lists content there in place of writing it.

use super::label::Label;
use super::reading::Locator;
use super::staging::Staged;
use crate::content::bodies::{Extent, StoredContent, is_placed};
use crate::database::{self, Database, blob};
use crate::{Commit, Error, Result};
use rangemap::RangeSet;
use splitmesh_placement::{
    Address, BLOCK, Blob, Catalog, Census, Event, Location, Manifest, MemberId, Named, Report, Table, View, blocks,
};
use splitmesh_sharing::Envelope;
use std::io;
use std::ops::Range;

const WHAT: &str = "a row of the catalog of copies";

impl Database {
    pub(crate) fn blob(&self, address: Address) -> Result<Option<Blob>> {
        self.find("SELECT row FROM copies WHERE address = ?", [address], WHAT, |blob: &Blob| blob.address == address)
    }

    pub(crate) fn blobs(&self, from: Address, limit: usize) -> Result<Vec<Blob>> {
        self.all("SELECT row FROM copies WHERE address >= ? ORDER BY address LIMIT ?", (from, limit), WHAT)
    }

    pub(super) fn end_of_blobs(&self) -> Result<Address> {
        Ok(self.prepare_cached("SELECT coalesce(max(address) + 1, 0) FROM copies")?.query_row([], |row| row.get(0))?)
    }

    pub(crate) fn has_blobs(&self) -> Result<bool> {
        Ok(!self.blobs(0, 1)?.is_empty())
    }

    /// The blobs of which only other members have copies.
    pub(crate) fn count_held_elsewhere(&self) -> Result<u64> {
        let (me, mut count) = (self.members()?.unwrap_or_default().0, 0);
        self.visit_blobs(|blob| {
            count += u64::from(!blob.copies.is_empty() && blob.offset_at(me).is_none());
            Ok(())
        })?;
        Ok(count)
    }

    pub(crate) fn visit_blobs(&self, mut visit: impl FnMut(Blob) -> Result<()>) -> Result<()> {
        let (sql, params) = ("SELECT row FROM copies ORDER BY address", []);
        database::for_each(self, sql, params, |columns| visit(self.cipher.unseal(blob(columns, 0)?, WHAT)?))
    }
}

impl Table for &Database {
    type Error = Error;

    fn get(&mut self, address: Address) -> Result<Option<Blob>> {
        self.blob(address)
    }

    fn put(&mut self, blob: &Blob) -> Result<()> {
        self.change("INSERT OR REPLACE INTO copies VALUES (?, ?)", (blob.address, self.cipher.seal(blob))).map(drop)
    }

    fn take(&mut self, address: Address) -> Result<Option<Blob>> {
        let blob = self.blob(address)?;
        self.change("DELETE FROM copies WHERE address = ?", [address])?;
        Ok(blob)
    }
}

/// What a member's store holds, as it is opened.
#[derive(Default)]
pub struct Survey {
    /// The blocks of its file that are in use.
    pub named: Named,
    pub census: Census,
    /// Whether rows still name its file directly.
    pub has_unadopted: bool,
    pub lacks_history: bool,
}

impl Survey {
    /// `own` has the blocks that rows name directly, and `placed` counts the blobs that they name.
    pub(crate) fn take(db: &Database, me: MemberId, own: RangeSet<u64>, placed: u64) -> Result<Self> {
        let (has_unadopted, named) = (!own.is_empty(), Named { unadopted: own, ..Named::default() });
        let mut survey =
            Self { has_unadopted, lacks_history: !db.lacking()?.is_empty(), named, census: Census::default() };
        database::scan(db, "copies", placed, |columns| {
            let blob: Blob = db.cipher.unseal(blob(columns, 0)?, WHAT)?;
            blob.offset_at(me).into_iter().for_each(|at| survey.named.listed.add(blocks(at..at + blob.len)));
            survey.census.add(&blob.copies);
            Ok(true)
        })?;
        Ok(survey)
    }
}

/// What commits have changed in where content lies.
#[derive(Default)]
pub struct Placements {
    pub events: Vec<Event>,
    /// Blocks of this member's file that rows named directly.
    pub freed: Vec<Range<u64>>,
    /// In this member's file, after them.
    pub bytes_in_use: u64,
}

impl Commit<'_> {
    /// Takes what has been freed out of the catalog. Call after each entry, since the next may list the same blocks, and
    /// must find the same catalog at every member, wherever their batches end.
    pub fn unlist_freed(&mut self) -> Result<()> {
        let placed: Vec<_> = self.freed.extract_if(.., |bytes| is_placed(bytes)).collect();
        placed.into_iter().try_for_each(|placed| self.catalog().remove(placed.start))
    }

    /// Counts what this member's file holds after the commit.
    pub(crate) fn settle_placements(&mut self, me: MemberId) -> Result<()> {
        self.unlist_freed()?;
        for event in &self.events {
            let Event::Moved { len, before, after } = event else { continue };
            let own = |copies: &Option<Vec<Location>>| {
                len.next_multiple_of(BLOCK) * u64::from(copies.iter().flatten().any(|copy| copy.member == me))
            };
            // A start counts a block once, though after an old disk two listed copies may lie on it.
            self.totals.space = (self.totals.space + own(after)).saturating_sub(own(before));
        }
        Ok(())
    }

    pub fn on_view(&mut self, view: View) {
        self.members.on_view(view);
    }

    pub(crate) fn catalog(&mut self) -> Catalog<'_, &Database> {
        Catalog { table: &self.store.db, members: &mut self.members, events: &mut self.events }
    }

    /// Whether the entry takes effect. Either way, call [`Self::end_entry`] after it.
    pub fn admit(&mut self, manifest: &Manifest, staged: Staged) -> bool {
        self.staged = staged;
        let is_admitted = self.catalog().admit(manifest);
        self.note_effect(&is_admitted);
        is_admitted
    }

    pub fn end_entry(&mut self, manifest: &Manifest) {
        self.catalog().end_entry(manifest);
    }

    pub fn take_report(&mut self, manifest: &Manifest, report: &Report) -> Result<()> {
        self.catalog().take_report(manifest, report)
    }

    /// Call before each command of an entry that has several.
    pub fn begin_command(&mut self, slots: Range<usize>) {
        self.staged.of_command = slots;
    }

    /// For a message that this entry has added to the outbox.
    pub fn slot_of_outgoing(&self, order: u64) -> Option<usize> {
        self.staged.outgoing.get(&order).copied()
    }

    /// For the command's one content, if that passes through the log to another member, and is never listed.
    pub fn locate_staged(&self, routing: &Envelope) -> Result<Locator> {
        let written = self.staged.blob(self.staged.slot(0)?.0)?;
        let routing = routing.encode().map_err(io::Error::other)?;
        Ok(Locator::of_written(Label { routing, ..Label::decode(&written.label)? }, &written))
    }

    /// Gives the slot's own content, and the body that it shares with others if it does.
    pub(crate) fn place_content(
        &mut self,
        slot: usize,
        routing: &Envelope,
        is_outgoing: bool,
    ) -> Result<(StoredContent, Option<Extent>)> {
        let (own, body) = self.staged.slot(slot)?;
        let shared = body.map(|body| self.place_shared(body)).transpose()?;
        Ok((self.place(own, self.staged.encode_routing(routing)?, is_outgoing)?, shared))
    }

    pub(crate) fn place_slot(&mut self, slot: usize) -> Result<Extent> {
        Ok(self.place(self.staged.slot(slot)?.0, Vec::new(), true)?.body())
    }

    fn place_shared(&mut self, blob: usize) -> Result<Extent> {
        let extent = match self.staged.shared.get(&blob) {
            Some(extent) => *extent,
            None => self.place(blob, Vec::new(), true)?.body(),
        };
        self.staged.shared.insert(blob, extent);
        *self.sharers_of(extent) += 1;
        Ok(extent)
    }

    fn place(&mut self, blob: usize, routing: Vec<u8>, is_outgoing: bool) -> Result<StoredContent> {
        let mut written = self.staged.blob(blob)?;
        let label = Label { routing, ..Label::decode(&written.label)? };
        written.label = label.encode();
        Ok(label.at(self.catalog().insert(written, is_outgoing)?))
    }
}
