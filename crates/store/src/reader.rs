//! A second connection, which sees each commit once it is durable and never waits for one.
//!
//! `filter` selects sent messages, `outbox` loads queued ones, `lost` reads around damage, and `spares` finds those that may give way.
//! `unsent` takes mail out.

pub mod filter;
mod lost;
pub mod outbox;
mod spares;
pub mod unsent;

use crate::cipher::Cipher;
use crate::content::bodies::{BodyFile, StoredContent};
use crate::database::{Database, blob, for_each};
use crate::disk::Disk;
use crate::history::{self, SPAN, Settled};
use crate::tables::documents::Document;
use crate::tables::rows::{Filed, InboxRow, LastLedger, LedgerRow, OutboxRow, Record, SentRow, Totals, as_column};
use crate::{Copies, Error, Filter, Locator, Peers, Result};
use rusqlite::{OptionalExtension, params};
use splitmesh_placement::MemberId;
use splitmesh_protocol::store::{Content, Cursor, Load, Loaded};
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A millisecond's worth.
const ORDERS_AT_ONCE: usize = 16_384;

pub struct Reader {
    pub(crate) dir: PathBuf,
    pub(crate) db: Database,
    pub(crate) bodies: BodyFile,
    history_limit: u64,
    /// An audit reads ledgers in order, and a block is unpacked whole.
    last_unpacked: RefCell<Vec<Settled>>,
    on_damage: Box<dyn Fn(MessageId) + Send>,
}

/// How the database stands against its limit.
pub struct HistoryUse {
    pub bytes: u64,
    pub limit_bytes: u64,
    /// Messages that the limit has cut short, in the life of the store.
    pub forgotten_early: u64,
}

/// Which messages of the inbox to list.
#[derive(Clone, Copy, Debug, Default)]
pub struct InboxFilter<'a> {
    pub channels: Option<&'a [Option<String>]>,
    pub from: Option<OfficeId>,
    /// The `order` of the last one seen.
    pub after: Option<u64>,
    pub newest_first: bool,
}

/// Where [`Reader::inbox_orders`] goes on.
#[derive(Clone, Copy)]
pub struct InboxPlace {
    channel: i64,
    after: u64,
}

impl Default for InboxPlace {
    fn default() -> Self {
        Self { channel: i64::MIN, after: 0 }
    }
}

/// A comparison and a direction in SQL, and the order to go on from.
fn paging(after: Option<u64>, newest_first: bool) -> (&'static str, &'static str, i64) {
    let (beyond, direction, start) = if newest_first { ("<", "DESC", i64::MAX) } else { (">", "ASC", 0) };
    (beyond, direction, after.map_or(start, as_column))
}

fn first_page<T>(mut rows: Vec<T>, order: impl Fn(&T) -> u64, newest_first: bool, limit: usize) -> Vec<T> {
    rows.sort_by_key(|row| if newest_first { !order(row) } else { order(row) });
    rows.dedup_by_key(|row| order(row));
    rows.truncate(limit);
    rows
}

impl Reader {
    pub(crate) fn open(dir: &Path, cipher: Arc<Cipher>, history_limit: u64) -> Result<Self> {
        let (db, bodies) = (Database::open(dir, cipher.clone())?, BodyFile::open(dir, cipher)?);
        Ok(Self {
            dir: dir.to_owned(),
            db,
            bodies,
            history_limit,
            last_unpacked: RefCell::default(),
            on_damage: Box::new(drop),
        })
    }

    /// `on_damage` hears of each inbox message whose content proves damaged.
    pub fn reporting_to(self, on_damage: impl Fn(MessageId) + Send + 'static) -> Self {
        Self { on_damage: Box::new(on_damage), ..self }
    }

    /// From here on it reads content wherever the members hold it.
    pub(crate) fn for_member(self, member: MemberId, peers: Arc<dyn Peers>) -> Result<Self> {
        let db = self.db.among_peers(&self.dir)?;
        Ok(Self { db, bodies: self.bodies.for_member(&self.dir, member, Some(peers))?, ..self })
    }

    /// `None` for a plain office.
    pub fn copies(&self) -> Option<&Copies> {
        self.bodies.copies()
    }

    /// Goes over to the store that `fresh` reads.
    pub fn replace_with(&mut self, fresh: Self) {
        (self.db, self.bodies, self.last_unpacked) = (fresh.db, fresh.bodies, fresh.last_unpacked);
    }

    /// Has a connection of its own.
    pub fn another(&self) -> Result<Self> {
        let reader = Self::open(&self.dir, self.db.cipher.clone(), self.history_limit)?;
        match self.copies().and_then(|copies| Some((copies.member(), copies.peers.clone()?))) {
            Some((member, peers)) => reader.for_member(member, peers),
            None => Ok(reader),
        }
    }

    pub fn load(&self, request: &Load) -> Result<Loaded> {
        outbox::load(&self.db, &self.bodies, request)
    }

    pub fn totals(&self) -> Result<Totals> {
        self.db.totals()
    }

    pub fn disk(&self) -> Result<Disk> {
        Ok(self.bodies.disk(self.totals()?.space)?)
    }

    pub fn history_use(&self) -> Result<HistoryUse> {
        let sql = "SELECT coalesce(sum(messages), 0) FROM forgotten_early";
        let forgotten_early = self.db.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
        Ok(HistoryUse { bytes: self.db.bytes_in_use()?, limit_bytes: self.history_limit, forgotten_early })
    }

    /// Every message that settled after this running time is still known. `None` if all are.
    pub fn forgotten_until(&self) -> Result<Option<Time>> {
        crate::upkeep::prune::forgotten_until(&self.db)
    }

    /// The highest-numbered message that has come in shares from each incarnation of each sender, and when it came.
    pub fn last_sharings(&self, to: OfficeId) -> Result<Vec<(MessageId, Time)>> {
        let mut lasts = BTreeMap::<_, (u64, Time)>::new();
        self.db.visit(|record| {
            if let Record::Cursor(queue, Cursor { last_sharing: Some(sharing), .. }) = record {
                let last = lasts.entry((queue.peer, queue.incarnation)).or_default();
                *last = (*sharing).max(*last);
            }
        })?;
        let named = |((from, incarnation), (seq, at))| (MessageId { from, to, incarnation, seq }, at);
        Ok(lasts.into_iter().map(named).collect())
    }

    pub fn sent(&self, id: MessageId) -> Result<Option<SentRow>> {
        Ok(self.sent_or_piece(id)?.filter(|row| !row.is_inner_piece()))
    }

    pub fn sent_or_piece(&self, id: MessageId) -> Result<Option<SentRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let row = match self.db.sent(id)? {
            Some(row) => Some(self.db.view_of(row)?),
            None => history::by_id(&self.db, id)?,
        };
        if row.is_none() {
            self.db.fail_unless_all_ids_are_known()?;
        }
        Ok(row)
    }

    /// Whether the store has gone back since that incarnation gave a message this order, and so gives the order out again.
    pub fn has_undone(&self, incarnation: Incarnation, order: u64) -> Result<bool> {
        let _snapshot = self.db.unchecked_transaction()?;
        if order > self.totals()?.header.accepted {
            return Ok(true);
        }
        let row = crate::error::unless_damaged(self.db.sent_or_settled(order))?.flatten();
        Ok(row.is_some_and(|row| row.id.incarnation != incarnation))
    }

    pub fn list_sent(&self, filter: Filter, limit: usize) -> Result<Vec<SentRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let highest = i64::MAX as u64 - 1;
        let up_to = |end: Option<u64>| match (filter.after.map(|after| after.min(highest)), filter.newest_first) {
            (after, false) => after.map_or(0, |after| after + 1)..=end.unwrap_or(highest),
            (after, true) => end.unwrap_or(0)..=after.map_or(highest, |after| after.saturating_sub(1)),
        };
        let mut rows = self.list_unpacked(filter, up_to(None), limit)?;
        // A full page of those already ends the search.
        let within = up_to(rows.last().filter(|_| rows.len() == limit).map(|row| row.order));
        rows.extend(history::list(&self.db, filter, within.clone(), limit)?);
        let page = first_page(rows, |row| row.order, filter.newest_first, limit);
        if filter.may_pass_settled() {
            self.db.fail_if_lacking(match page.last().filter(|_| page.len() == limit) {
                Some(last) if filter.newest_first => last.order..=*within.end(),
                Some(last) => *within.start()..=last.order,
                None => within,
            })?;
        }
        Ok(page)
    }

    fn list_unpacked(&self, filter: Filter, within: RangeInclusive<u64>, limit: usize) -> Result<Vec<SentRow>> {
        let (_, direction, _) = paging(None, filter.newest_first);
        let sql = format!(
            "SELECT row FROM sent WHERE ord >= ?1 AND ord < ?2 AND (?3 IS NULL OR stage = ?3)
             AND (?4 IS NULL OR recipient = ?4) ORDER BY ord {direction}"
        );
        let (cipher, mut found) = (&self.db.cipher, Vec::new());
        let mut statement = self.db.prepare_cached(&sql)?;
        let (stage, to) = (filter.stage.map(|stage| stage as u8), filter.to.map(|to| cipher.recipient_column(to)));
        // Among the other pieces, a file's last stands only for itself. It may have no ledger yet.
        let view = |row: OutboxRow| if filter.with_parcels { Ok(row.into()) } else { self.db.view_of(row) };
        self.db.visit_likely_orders(filter, *within.start()..within.end() + 1, |orders| {
            let mut rows = statement.query((orders.start, orders.end, stage, to))?;
            while found.len() < limit
                && let Some(columns) = rows.next()?
            {
                match cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT).and_then(view) {
                    Err(Error::Lost(_)) if !filter.needs_all => {}
                    row => found.extend(Some(row?).filter(|row| filter.passes(row))),
                }
            }
            Ok(if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(found)
    }

    /// What a message was sent with, until that is erased with the body.
    pub fn sent_envelope(&self, row: &SentRow) -> Option<Envelope> {
        self.bodies.read_envelope(row.id, row.content?).ok()
    }

    pub fn filename(&self, row: &SentRow) -> Option<String> {
        self.sent_envelope(row)?.filename
    }

    /// A message's first ledger, and then each rescue's.
    pub fn ledgers(&self, of: &SentRow) -> Result<Vec<LedgerRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        if let Some(row) = self.db.sent_by_order(of.order)? {
            return LastLedger::default().all_of(&self.db, &row);
        }
        let mut unpacked = self.last_unpacked.borrow_mut();
        if unpacked.iter().all(|message| message.row.id != of.id) {
            // A snapshot may have replaced the database since the row was read.
            self.db.fail_if_lacking(of.order..=of.order)?;
            *unpacked = history::messages(&self.db, of.order / SPAN)?;
        }
        Ok(unpacked
            .iter()
            .find(|message| message.row.id == of.id)
            .map(|message| message.ledgers.clone())
            .unwrap_or_default())
    }

    /// The same for each piece of a file, in order, and then for the parcels that carried sealed copies.
    pub fn all_ledgers(&self, of: &SentRow) -> Result<[Vec<LedgerRow>; 2]> {
        let behind = (1..=of.piece.map_or(0, |last| last.index)).rev();
        let earlier = behind.map(|behind| MessageId { seq: of.id.seq - u64::from(behind), ..of.id });
        let (mut direct, mut parcels) = (Vec::new(), Vec::new());
        for piece in earlier.map(|id| self.part(id)).chain([Ok(Some(of.clone()))]) {
            let Some(piece) = piece? else { continue };
            if piece.exposure.is_some() {
                direct.extend(self.ledgers(&piece)?);
            }
            parcels.extend(piece.parcels);
        }
        let mut sealed = Vec::new();
        for id in parcels {
            sealed.extend(self.part(id)?.map(|parcel| self.ledgers(&parcel)).transpose()?.unwrap_or_default());
        }
        Ok([direct, sealed])
    }

    /// A piece or a parcel, which most often lies in the same block as the one before.
    fn part(&self, id: MessageId) -> Result<Option<SentRow>> {
        let unpacked = self.last_unpacked.borrow().iter().find(|it| it.row.id == id).map(|it| it.row.clone());
        if unpacked.is_some() { Ok(unpacked) } else { self.sent_or_piece(id) }
    }

    pub fn list_inbox(&self, filter: InboxFilter, limit: usize) -> Result<Vec<InboxRow>> {
        if let Some(from) = filter.from {
            let _snapshot = self.db.unchecked_transaction()?;
            return self.list_senders(&[self.db.cipher.sender_column(from)], filter, limit);
        }
        let (beyond, direction, after) = paging(filter.after, filter.newest_first);
        let channel = if filter.channels.is_some() { "AND channel = ?2" } else { "AND +channel IS NOT NULL" };
        let sql = format!("SELECT row FROM inbox WHERE ord {beyond} ?1 {channel} ORDER BY ord {direction} LIMIT ?3");
        let (cipher, mut rows) = (&self.db.cipher, Vec::<InboxRow>::new());
        // One snapshot for all channels, or a cursor could pass a message that arrives between two of them.
        let _snapshot = filter.channels.map(|_| self.db.unchecked_transaction()).transpose()?;
        for channel in filter.channels.unwrap_or(&[None]) {
            let values = params![after, cipher.channel_column(channel), as_column(limit as u64)];
            rows.extend(self.db.all(&sql, values, InboxRow::WHAT)?);
        }
        Ok(first_page(rows, |row| row.message.order, filter.newest_first, limit))
    }

    /// The first message of a list that is from a wanted sender. Its time goes by the senders, and not by their mail.
    pub fn first_in_inbox(
        &self,
        filter: InboxFilter,
        is_wanted: impl Fn(OfficeId) -> bool,
    ) -> Result<Option<InboxRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let mut senders = Vec::new();
        for sender in self.sender_columns()? {
            let any =
                self.db.all::<InboxRow>("SELECT row FROM inbox WHERE sender = ? LIMIT 1", [sender], InboxRow::WHAT)?;
            let is_listed = |from| is_wanted(from) && filter.from.is_none_or(|only| only == from);
            senders.extend(any.iter().any(|row| is_listed(row.message.id.from)).then_some(sender));
        }
        Ok(self.list_senders(&senders, filter, 1)?.pop())
    }

    /// Adds the orders of some listed messages to `orders`, channel by channel. It reads only an index.
    pub fn inbox_orders(&self, from: InboxPlace, orders: &mut Vec<u64>) -> Result<Option<InboxPlace>> {
        let sql = "SELECT channel FROM inbox WHERE channel >= ? ORDER BY channel LIMIT 1";
        let Some(channel) = self.db.numbers::<i64, Vec<_>>(sql, [from.channel])?.pop() else { return Ok(None) };
        let sql = "SELECT ord FROM inbox WHERE channel = ? AND ord > ? ORDER BY ord LIMIT ?";
        let after = if channel == from.channel { from.after } else { 0 };
        let page: Vec<u64> = self.db.numbers(sql, (channel, after, ORDERS_AT_ONCE))?;
        orders.extend(&page);
        Ok(match page.get(ORDERS_AT_ONCE - 1) {
            Some(&after) => Some(InboxPlace { channel, after }),
            None => channel.max(from.channel).checked_add(1).map(|channel| InboxPlace { channel, after: 0 }),
        })
    }

    /// Reads no other sender's rows. Call within a transaction.
    fn list_senders(&self, senders: &[i64], filter: InboxFilter, limit: usize) -> Result<Vec<InboxRow>> {
        let (beyond, direction, after) = paging(filter.after, filter.newest_first);
        let sql = format!(
            "SELECT ord FROM inbox WHERE sender = ? AND channel = ? AND ord {beyond} ? ORDER BY ord {direction} LIMIT ?"
        );
        let columns = |channels: &[_]| Vec::from_iter(channels.iter().map(|it| self.db.cipher.channel_column(it)));
        let (asked, mut orders) = (filter.channels.map(columns), Vec::new());
        for &sender in senders {
            for channel in asked.clone().map_or_else(|| self.channel_columns_of(sender), Ok)? {
                orders.extend(self.db.numbers::<u64, Vec<_>>(&sql, [sender, channel, after, as_column(limit as u64)])?);
            }
        }
        let mut rows = Vec::new();
        for order in first_page(orders, |order| *order, filter.newest_first, limit) {
            rows.extend(self.db.all::<InboxRow>("SELECT row FROM inbox WHERE ord = ?", [order], InboxRow::WHAT)?);
        }
        Ok(rows)
    }

    /// The oldest message of each sender in each channel, oldest first. It takes no longer for the messages behind those.
    pub fn inbox_heads(&self) -> Result<Vec<InboxRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let sql = "SELECT row FROM inbox WHERE sender = ? AND channel = ? ORDER BY ord LIMIT 1";
        let mut heads = Vec::<InboxRow>::new();
        for sender in self.sender_columns()? {
            for channel in self.channel_columns_of(sender)? {
                heads.extend(self.db.all(sql, [sender, channel], InboxRow::WHAT)?);
            }
        }
        Ok(first_page(heads, |row| row.message.order, false, usize::MAX))
    }

    /// Oldest first.
    pub fn oldest_of_each_channel(&self) -> Result<Vec<InboxRow>> {
        let (sql, mut rows) = ("SELECT row FROM inbox WHERE channel = ? ORDER BY ord LIMIT 1", Vec::<InboxRow>::new());
        for channel in self.distinct("SELECT channel FROM inbox WHERE channel >= ?2 ORDER BY channel", None)? {
            rows.extend(self.db.all(sql, [channel], InboxRow::WHAT)?);
        }
        Ok(first_page(rows, |row| row.message.order, false, usize::MAX))
    }

    fn sender_columns(&self) -> Result<Vec<i64>> {
        self.distinct("SELECT sender FROM inbox WHERE sender >= ?2 ORDER BY sender", None)
    }

    fn channel_columns_of(&self, sender: i64) -> Result<Vec<i64>> {
        self.distinct("SELECT channel FROM inbox WHERE sender = ?1 AND channel >= ?2 ORDER BY channel", Some(sender))
    }

    /// The values of an index's column, with one seek for each. `next` takes the column before it, and the least value.
    fn distinct(&self, next: &str, before: Option<i64>) -> Result<Vec<i64>> {
        let (mut next, mut columns) = (self.db.prepare_cached(next)?, Vec::<i64>::new());
        while let Some(from) = columns.last().map_or(Some(i64::MIN), |last| last.checked_add(1))
            && let Some(column) = next.query_row((before, from), |row| row.get::<_, i64>(0)).optional()?
        {
            columns.push(column.max(from));
        }
        Ok(columns)
    }

    pub fn in_inbox(&self, id: MessageId) -> Result<Option<InboxRow>> {
        Ok(self.db.in_inbox(id)?.filter(|row| !row.message.is_inner_piece()))
    }

    /// `None` if the message has been collected since `row` was read.
    pub fn envelope(&self, row: &InboxRow) -> Result<Option<Envelope>> {
        self.read_inbox(row, &|content| self.bodies.read_envelope(row.message.id, content).map(|it| row.label(it)))
    }

    /// `None` if the message has been collected since `row` was read.
    pub fn body(&self, row: &InboxRow) -> Result<Option<Vec<u8>>> {
        Ok(self.content(row)?.map(|content| content.body.into()))
    }

    /// `None` if the message has been collected since `row` was read.
    pub fn content(&self, row: &InboxRow) -> Result<Option<Content>> {
        let label = |content: Content| Content { envelope: row.label(content.envelope), ..content };
        self.read_inbox(row, &|content| self.bodies.read_content(row.message.id, content).map(label))
    }

    /// `None` unless the members hold its content.
    pub fn locate(&self, row: &InboxRow) -> Option<Locator> {
        self.locate_content(row.content)
    }

    /// `None` unless the members hold its content.
    pub fn locate_sent(&self, row: &SentRow) -> Option<Locator> {
        self.locate_content(row.content?)
    }

    /// `None` unless the members hold it.
    pub fn locate_document(&self, name: &str) -> Option<Locator> {
        let bytes = self.db.document(name).ok()??.stored_bytes().filter(crate::content::bodies::is_placed)?;
        self.db.locate(bytes.start).ok()
    }

    fn locate_content(&self, content: StoredContent) -> Option<Locator> {
        content.body().is_placed().then(|| self.db.locate(content.bytes().start).ok())?
    }

    fn read_inbox<T>(&self, row: &InboxRow, read: &dyn Fn(StoredContent) -> Result<T>) -> Result<Option<T>> {
        read(row.content)
            .map(Some)
            .or_else(|error| self.after_failed_read(row, error, |row| self.read_inbox(row, read)))
    }

    /// Freed space is reused at once, which looks like damage to a read that raced with collecting or healing.
    pub fn after_failed_read<T>(
        &self,
        row: &InboxRow,
        error: Error,
        read_again: impl FnOnce(&InboxRow) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        if !matches!(error, Error::Damaged(_) | Error::Unavailable(_)) {
            return Err(error);
        }
        let Some(current) = self.db.in_inbox(row.message.id)? else { return Ok(None) };
        if current.content != row.content {
            return read_again(&current);
        }
        if matches!(error, Error::Damaged(_)) && !current.message.damaged {
            (self.on_damage)(row.message.id);
        }
        Err(error)
    }

    pub fn document(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some(document) = self.db.document(name)? else { return Ok(None) };
        match document.read(&self.bodies) {
            Err(Error::Damaged(_) | Error::Unavailable(_)) if self.db.document(name)?.as_ref() != Some(&document) => {
                self.document(name)
            }
            read => read.map(Some),
        }
    }

    /// Sorted. Names are encrypted, so this reads them all.
    pub fn document_names(&self, prefix: &str) -> Result<Vec<String>> {
        Ok(self.document_sizes(prefix)?.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, each with its length. One that lies in its row counts for nothing.
    pub fn document_sizes(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let mut names = Vec::new();
        for_each(&self.db, "SELECT row FROM documents", [], |columns| {
            let document: Document = self.db.cipher.unseal(blob(columns, 0)?, Document::WHAT)?;
            let len = document.stored_len();
            names.extend(document.name.starts_with(prefix).then_some((document.name, len)));
            Ok(())
        })?;
        names.sort_unstable();
        Ok(names)
    }
}
