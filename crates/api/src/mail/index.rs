//! Finds items by folder, filter and word. It lives in memory only, so that no word reaches the disk unencrypted.

use super::view::{Counts, Kind};
use super::words::Term;
use crate::access::Access;
use crate::access::tokens::Way;
use crate::types::{DEFAULT_CHANNEL, Right};
use rusqlite::{Connection, OptionalExtension, Result, Row, named_params, params};
use serde::Deserialize;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Author;
use splitmesh_roster::OfficeId;
use std::cell::Cell;

/// An item's words are filed by part, under the row number `item * PARTS + part`.
const PARTS: i64 = 256;

/// `level` rises when an item needs attention anew: it is the inbox order of its newest message, or its count of
/// failures. `seen` and `removed` are the levels that those marks cover.
const SCHEMA: &str = "
    PRAGMA temp_store = MEMORY;
    CREATE TABLE items (
        number INTEGER PRIMARY KEY, id TEXT UNIQUE, kind, owner, channel, place, urgent, files, level, seen, removed,
        author, sender, failed DEFAULT 0);
    CREATE INDEX by_place ON items (place, id);
    CREATE TABLE received (ord INTEGER PRIMARY KEY, item INTEGER, id);
    CREATE INDEX received_by_item ON received (item);
    CREATE TABLE sent (id TEXT PRIMARY KEY, item INTEGER, collected DEFAULT 0, checked DEFAULT 0) WITHOUT ROWID;
    CREATE INDEX sent_by_item ON sent (item);
    CREATE INDEX unsettled ON sent (checked) WHERE checked IS NOT NULL;
    CREATE VIRTUAL TABLE words USING fts5 (text, content = '', contentless_delete = 1, detail = none, tokenize = ascii);";

/// The items that a token opens. A letter that another has sent is there only for the office's own token, and for a
/// later one of that name. Neither gets its draft, or what it has removed.
const OPEN_TO_TOKEN: &str = "(kind != 0 OR :read_on IS NULL OR channel IN (SELECT value FROM json_each(:read_on)))
    AND (kind < 2 OR :send_on IS NULL OR channel IN (SELECT value FROM json_each(:send_on)))
    AND iif(kind = 0, :reads, :sends) AND (kind IN (0, 3) OR owner IS :owner OR kind = 2 AND removed < level)
    AND (kind = 0 OR :author IS NULL OR author IN (:author, :old_author))";
const COLUMNS: &str = "number, id, kind, place, level, seen < level, removed >= level";

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Folder {
    Inbox,
    Drafts,
    Sent,
    Removed,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Unread,
    Urgent,
    Files,
    Failed,
}

/// All that the index knows of a new item, or of one more of its messages.
pub struct Filing<'a> {
    pub id: &'a str,
    pub kind: Kind,
    pub owner: Option<&'a str>,
    pub author: Author,
    pub channel: Option<&'a str>,
    /// Higher is nearer the top of its folder.
    pub place: i64,
    pub urgent: bool,
    pub files: bool,
    pub level: u64,
}

pub struct Entry {
    pub number: i64,
    pub id: String,
    pub kind: Kind,
    pub place: i64,
    pub level: u64,
    pub needs_attention: bool,
    pub removed: bool,
}

impl Entry {
    fn from_row(row: &Row) -> Result<Self> {
        let kind = [Kind::Received, Kind::Draft, Kind::Sent, Kind::SentByProgram][row.get::<_, usize>(2)?];
        let (number, id, place, level) = (row.get(0)?, row.get(1)?, row.get(3)?, row.get(4)?);
        Ok(Self { number, id, kind, place, level, needs_attention: row.get(5)?, removed: row.get(6)? })
    }
}

pub struct Search {
    pub folder: Folder,
    pub only: Option<Only>,
    pub terms: Vec<Term>,
    pub senders: Option<Vec<OfficeId>>,
    /// The place and id of the last entry of the page before.
    pub before: Option<(i64, String)>,
}

pub struct Index {
    db: Connection,
    /// Items that have gone, and whose words may still take room.
    forgotten: Cell<u64>,
}

impl Index {
    pub fn new() -> Result<Self> {
        let db = Connection::open_in_memory()?;
        db.execute_batch(SCHEMA)?;
        db.set_prepared_statement_cache_capacity(64);
        Ok(Self { db, forgotten: Cell::new(0) })
    }

    pub fn transaction(&self) -> Result<rusqlite::Transaction<'_>> {
        self.db.unchecked_transaction()
    }

    fn run(&self, sql: &str, values: impl rusqlite::Params) -> Result<()> {
        self.db.prepare_cached(sql)?.execute(values).map(drop)
    }

    fn all<T>(&self, sql: &str, values: impl rusqlite::Params, read: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
        self.db.prepare_cached(sql)?.query_map(values, read)?.collect()
    }

    pub fn bytes(&self) -> Result<u64> {
        let used = "SELECT (page_count - freelist_count) * 4096 FROM pragma_page_count, pragma_freelist_count";
        self.db.prepare_cached(used)?.query_row([], |row| row.get(0))
    }

    /// Once a quarter of its items have gone, it first frees their words, which takes a pass over all.
    pub fn exceeds(&self, limit: u64) -> Result<bool> {
        let forgotten = self.forgotten.get();
        if forgotten > 0 && self.bytes()? >= limit {
            let items: u64 = self.db.prepare_cached("SELECT count(*) FROM items")?.query_row([], |row| row.get(0))?;
            if items <= 3 * forgotten {
                self.run("INSERT INTO words (words) VALUES ('optimize')", [])?;
                self.forgotten.set(0);
            }
        }
        Ok(self.bytes()? >= limit)
    }

    /// Returns the item's number.
    pub fn file(&self, filing: Filing) -> Result<i64> {
        let sql = "INSERT INTO items (id, kind, owner, channel, place, urgent, files, level, author, seen, removed)
            VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, 0, -1) ON CONFLICT (id) DO UPDATE
            SET place = max(place, ?5), urgent = urgent OR ?6, files = files OR ?7, level = max(level, ?8)";
        let Filing { id, kind, owner, author, channel, place, urgent, files, level } = filing;
        self.run(
            sql,
            (id, kind as u8, owner, channel.unwrap_or(DEFAULT_CHANNEL), place, urgent, files, level, author.0),
        )?;
        self.number(id)?.ok_or(rusqlite::Error::QueryReturnedNoRows)
    }

    pub fn number(&self, id: &str) -> Result<Option<i64>> {
        self.db.prepare_cached("SELECT number FROM items WHERE id = ?")?.query_row([id], |row| row.get(0)).optional()
    }

    pub fn set_words(&self, item: i64, part: u16, words: &str) -> Result<()> {
        let row = item * PARTS + i64::from(part).min(PARTS - 1);
        self.run("INSERT OR REPLACE INTO words (rowid, text) VALUES (?, ?)", (row, words))
    }

    pub fn set_marks(&self, id: &str, seen: u64, removed: i64) -> Result<()> {
        self.run("UPDATE items SET seen = ?, removed = ? WHERE id = ?", (seen, removed, id))
    }

    /// The messages of a sent item stay known, so that they do not come back as a program's.
    pub fn forget(&self, id: &str) -> Result<()> {
        let Some(item) = self.number(id)? else { return Ok(()) };
        self.run("DELETE FROM words WHERE rowid BETWEEN ? AND ?", (item * PARTS, (item + 1) * PARTS - 1))?;
        self.forgotten.update(|items| items + 1);
        self.run("DELETE FROM received WHERE item = ?", [item])?;
        self.run("UPDATE sent SET item = NULL, checked = NULL WHERE item = ?", [item])?;
        self.run("DELETE FROM items WHERE number = ?", [item])
    }

    pub fn add_received(&self, item: i64, order: u64, id: MessageId) -> Result<()> {
        self.run("UPDATE items SET sender = ? WHERE number = ?", (id.from.0, item))?;
        self.run("INSERT INTO received VALUES (?, ?, ?)", (order, item, id.to_string()))
    }

    pub fn received_orders(&self) -> Result<Vec<u64>> {
        self.all("SELECT ord FROM received", [], |row| row.get(0))
    }

    /// An item goes with its last message.
    pub fn forget_received(&self, order: u64) -> Result<()> {
        let sql = "SELECT items.id FROM received AS own JOIN items ON number = item WHERE ord = ?1
            AND NOT EXISTS (SELECT 1 FROM received WHERE item = own.item AND ord != ?1)";
        self.all(sql, [order], |row| row.get::<_, String>(0))?.iter().try_for_each(|id| self.forget(id))?;
        self.run("DELETE FROM received WHERE ord = ?", [order])
    }

    pub fn knows_sent(&self, id: MessageId) -> Result<bool> {
        self.db.prepare_cached("SELECT 1 FROM sent WHERE id = ?")?.exists([id.to_string()])
    }

    /// It is watched until it settles, if it has an item.
    pub fn add_sent(&self, item: Option<i64>, id: MessageId) -> Result<()> {
        self.run("INSERT OR REPLACE INTO sent VALUES (?, ?, 0, ?)", (id.to_string(), item, item.map(|_| 0)))
    }

    /// Leaves the programs' messages that are above `place`.
    pub fn trim_sent(&self, place: i64) -> Result<()> {
        let sql = "SELECT id FROM items WHERE place <= ? AND kind = 3";
        for id in self.all(sql, [place], |row| row.get::<_, String>(0))? {
            self.run("DELETE FROM sent WHERE item = (SELECT number FROM items WHERE id = ?)", [&id])?;
            self.forget(&id)?;
        }
        Ok(())
    }

    /// The watched messages that have waited longest for a check, among those that have had none in `round`.
    pub fn unchecked(&self, round: u64, limit: usize) -> Result<Vec<(MessageId, i64)>> {
        let sql = "SELECT id, item FROM sent WHERE checked < ? ORDER BY checked LIMIT ?";
        self.all(sql, (round, limit), |row| Ok((message_id(row)?, row.get(1)?)))
    }

    pub fn set_checked(&self, id: MessageId, round: u64) -> Result<()> {
        self.run("UPDATE sent SET checked = ? WHERE id = ?", (round, id.to_string()))
    }

    pub fn set_settled(&self, id: MessageId, collected: bool) -> Result<()> {
        self.run("UPDATE sent SET checked = NULL, collected = ? WHERE id = ?", (collected, id.to_string()))
    }

    pub fn add_failure(&self, item: i64, needs_attention: bool) -> Result<()> {
        self.run("UPDATE items SET failed = 1, level = level + ? WHERE number = ?", (needs_attention, item))
    }

    /// For a received item, its messages. For a sent one, those known to be collected, which need no more reading.
    pub fn messages(&self, entry: &Entry) -> Result<Vec<MessageId>> {
        let sql = "SELECT id FROM received WHERE item = ?1 UNION ALL SELECT id FROM sent WHERE item = ?1 AND collected";
        self.all(sql, params![entry.number], message_id)
    }

    fn open_to<T>(
        &self,
        access: &Access,
        sql: &str,
        values: &[(&str, &dyn rusqlite::ToSql)],
        read: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let [read_on, send_on] = [Way::Read, Way::Send]
            .map(|way| access.channels(way).map(|channels| serde_json::json!(channels).to_string()));
        let (reads, sends, owner) = (access.can(Right::Read), access.can(Right::Send), access.owner());
        let (author, old_author) = access.authors().map(|[author, old]| (author.0, old.0)).unzip();
        let rights = named_params! {
            ":read_on": read_on, ":send_on": send_on, ":reads": reads, ":sends": sends,
            ":owner": owner, ":author": author, ":old_author": old_author,
        };
        self.all(sql, &*[rights, values].concat(), read)
    }

    pub fn find(&self, access: &Access, id: &str) -> Result<Option<Entry>> {
        let sql = format!("SELECT {COLUMNS} FROM items WHERE id = :id AND {OPEN_TO_TOKEN}");
        Ok(self.open_to(access, &sql, named_params! { ":id": id }, Entry::from_row)?.pop())
    }

    pub fn search(&self, access: &Access, search: &Search, limit: usize) -> Result<Vec<Entry>> {
        let folder = match search.folder {
            Folder::Inbox => "kind = 0 AND removed < level",
            Folder::Drafts => "kind = 1 AND removed < level",
            Folder::Sent => "kind > 1 AND removed < level",
            Folder::Removed => "removed >= level",
        };
        let only = search.only.map_or("true", |only| match only {
            Only::Unread => "seen < level",
            Only::Urgent => "urgent",
            Only::Files => "files",
            Only::Failed => "failed",
        });
        // Terms hold only letters and digits. Each is looked up alone, since they may lie in different parts.
        let has = |Term { start, stems, parts }: &Term| {
            let or_stem: String = stems.iter().map(|stem| format!(" OR \"{stem}\"")).collect();
            let or_parts =
                if parts.is_empty() { String::new() } else { format!(" OR (\"{}\"*)", parts.join("\"* AND \"")) };
            let query = format!("\"{start}\"*{or_stem}{or_parts}");
            format!(" AND number IN (SELECT rowid / {PARTS} FROM words WHERE words MATCH '{query}')")
        };
        let words: String = search.terms.iter().map(has).collect();
        let readable = if words.is_empty() { "true" } else { "(kind != 2 OR owner IS :owner)" };
        let sql = format!(
            "SELECT {COLUMNS} FROM items WHERE (place, id) < (:place, :id) AND {folder} AND {only} AND {OPEN_TO_TOKEN}
             AND (:senders IS NULL OR sender IN (SELECT value FROM json_each(:senders)))
             AND {readable} {words} ORDER BY place DESC, id DESC LIMIT {limit}"
        );
        let (place, id) = search.before.clone().unwrap_or((i64::MAX, String::new()));
        let senders = search.senders.as_ref().map(|ids| serde_json::json!(ids).to_string());
        self.open_to(access, &sql, named_params! { ":place": place, ":id": id, ":senders": senders }, Entry::from_row)
    }

    pub fn counts(&self, access: &Access) -> Result<Counts> {
        let sql = format!(
            "SELECT count(*) FILTER (WHERE kind = 0), count(*) FILTER (WHERE kind = 1), count(*) FILTER (WHERE kind > 1),
             count(*) FILTER (WHERE kind = 0 AND urgent) FROM items WHERE (seen < level OR kind = 1) AND removed < level AND {OPEN_TO_TOKEN}"
        );
        let read = |row: &Row| {
            Ok(Counts { unread: row.get(0)?, drafts: row.get(1)?, failed: row.get(2)?, unread_urgent: row.get(3)? })
        };
        Ok(self.open_to(access, &sql, &[], read)?.remove(0))
    }
}

fn message_id(row: &Row) -> Result<MessageId> {
    row.get_ref(0)?.as_str()?.parse().map_err(|_| rusqlite::Error::InvalidQuery)
}
