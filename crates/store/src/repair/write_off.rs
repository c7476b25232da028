//! Makes a copy that lacks rows of mail agree with itself, so that each loss is reported and other mail goes on.
//!
//! The index by id says which received messages are gone. Without that too, any may be that the inbox lacks.

use super::{records, sound_pages::SoundPages};
use crate::content::bodies::BodyFile;
use crate::database::{Database, blob, for_each};
use crate::tables::documents::{DISPATCH_PREFIX, Document, LETTER_PREFIX, Place};
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record, Totals};
use crate::{Error, Result};
use splitmesh_protocol::store::{Cursor, Incoming};
use splitmesh_protocol::{MessageId, QueueId, Ranges};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// What a repair has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct WrittenOff {
    /// Messages and pieces that had yet to settle.
    pub sent: u64,
    pub received: u64,
    /// The staff page's drafts, copies and marks.
    pub documents: u64,
    /// Of conversations. The store then goes on as one that was restored.
    pub records: u64,
    /// The last ones, which only the log had. What they accepted is among `sent`.
    pub commits: u64,
    /// Pages that had gone back. Their rows are kept, and the store goes on as one that was restored.
    pub old_pages: u64,
}

pub fn write_off(old: &Database, sound: &SoundPages, copy: &Database, totals: &mut Totals) -> Result<WrittenOff> {
    let fewer = |before: u64, after| before.checked_sub(after).ok_or_else(|| Error::damaged("it has too many rows"));
    let before = *totals;
    lose_sent(old, copy, totals)?;
    delete_unsound::<Document>(copy)?;
    totals.documents = copy.query_row("SELECT count(*) FROM documents", [], |row| row.get(0))?;
    let documents = fewer(before.documents, totals.documents)?;
    if documents > 0 {
        doubt_drafts(sound, copy, totals)?;
    }
    delete_unsound::<InboxRow>(copy)?;
    let (records, had) = (records::stand_in_for_lost(copy, totals)?, totals.header.inbox_messages);
    lose_received(old, copy, totals)?;
    let sent = fewer(before.header.outbox_messages, totals.header.outbox_messages)?;
    let received = fewer(had, totals.header.inbox_messages)?;
    Ok(WrittenOff { sent, received, documents, records, ..WrittenOff::default() })
}

/// Commits that are lost may have erased it.
pub fn delete_rows_without_content(dir: &Path, copy: &Database) -> Result<()> {
    let (bodies, mut gone) = (BodyFile::open(dir, copy.cipher.clone())?, Vec::new());
    copy.visit(|row: InboxRow| {
        if bodies.read_content(row.message.id, row.content).is_err_and(|error| error.is_damage()) {
            gone.push((InboxRow::TABLE, row.columns(&copy.cipher)));
        }
    })?;
    copy.visit(|document: Document| {
        if document.read(&bodies).is_err_and(|error| error.is_damage()) && !document.name.starts_with(DISPATCH_PREFIX) {
            gone.push((Document::TABLE, document.columns(&copy.cipher)));
        }
    })?;
    gone.iter().try_for_each(|(table, columns)| {
        copy.change(&format!("DELETE FROM {table} WHERE rowid = ?"), [&columns[0]]).map(drop)
    })
}

/// A letter whose record of sending may be lost gets one that cannot be read, and so is no draft to be sent again.
fn doubt_drafts(sound: &SoundPages, copy: &Database, totals: &mut Totals) -> Result<()> {
    let mut names = Vec::new();
    copy.visit(|Document { name, .. }| {
        names.extend(name.strip_prefix(LETTER_PREFIX).map(|id| format!("{DISPATCH_PREFIX}{id}")));
    })?;
    for dispatch in names.into_iter().map(|name| Document { name, place: Place::InRow(Vec::new()) }) {
        if copy.document(&dispatch.name)?.is_none()
            && !sound.rule_out(Document::TABLE, &dispatch.columns(&copy.cipher)[0])
        {
            copy.insert(&dispatch)?;
            totals.documents += 1;
        }
    }
    Ok(())
}

/// Takes out of a member's catalog all but the blobs that rows still name. The loss counts as a refusal, so that no
/// replica which has the mail matches this one.
pub fn write_off_in_replica(copy: &Database, named: &[u64]) -> Result<()> {
    let listed: BTreeSet<u64> = copy.numbers("SELECT address FROM copies", [])?;
    for address in listed.difference(&named.iter().copied().collect()) {
        copy.change("DELETE FROM copies WHERE address = ?", [address])?;
    }
    let Some(mut replication) = copy.replication()? else { return Ok(()) };
    replication.refusals += 1;
    rewrite(copy, &Record::Replication(replication))
}

pub fn rewrite(db: &Database, record: &Record) -> Result<()> {
    let (row, key) = (db.cipher.seal(record), db.cipher.record_column(&record.key()));
    db.change("REPLACE INTO records VALUES (?, ?)", (key, row)).map(drop)
}

pub fn delete_unsound<T: Filed>(db: &Database) -> Result<()> {
    let mut unsound = Vec::<i64>::new();
    for_each(db, &format!("SELECT row, rowid FROM {}", T::TABLE), [], |columns| {
        unsound.extend(db.cipher.unseal::<T>(blob(columns, 0)?, T::WHAT).is_err().then_some(columns.get::<_, i64>(1)?));
        Ok(())
    })?;
    unsound.iter().try_for_each(|row| db.change(&format!("DELETE FROM {} WHERE rowid = ?", T::TABLE), [row]).map(drop))
}

/// By queue, the positions that the old index has, and the copy lacks. An earlier format's index has none.
fn missing_from_inbox(old: &Database, copy: &Database) -> Result<BTreeMap<i64, Vec<u64>>> {
    let (mut has, mut missing) = (copy.prepare("SELECT 1 FROM inbox WHERE ord = ?")?, BTreeMap::<_, Vec<_>>::new());
    let sql = "SELECT ord, queue, position FROM inbox INDEXED BY sqlite_autoindex_inbox_1";
    let read = for_each(old, sql, [], |columns| {
        if !has.exists([columns.get::<_, i64>(0)?])? {
            missing.entry(columns.get(1)?).or_default().push(columns.get::<_, i64>(2)? as u64);
        }
        Ok(())
    });
    read.or_else(|error| if error.may_be_of_bad_page() { Ok(()) } else { Err(error) }).map(|()| missing)
}

/// Their recipients pass over them, as over mail that was cancelled.
fn lose_sent(old: &Database, copy: &Database, totals: &mut Totals) -> Result<()> {
    delete_unsound::<OutboxRow>(copy)?;
    super::burial::bury_sent(old, copy, totals)?;
    let (mut messages, mut pieces) = (0, 0);
    for_each(copy, "SELECT row FROM sent WHERE queue NOT NULL", [], |columns| {
        let row: OutboxRow = copy.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT)?;
        (messages, pieces) = (messages + 1, pieces + u64::from(row.message.is_inner_piece()));
        Ok(())
    })?;
    (totals.header.outbox_messages, totals.header.outbox_pieces) = (messages, pieces);
    Ok(())
}

/// Their senders hear that they were lost.
fn lose_received(old: &Database, copy: &Database, totals: &mut Totals) -> Result<()> {
    let lost = missing_from_inbox(old, copy)?;
    let (mut queues, mut cursors) = (BTreeMap::<QueueId, Vec<Incoming>>::new(), Vec::new());
    copy.visit(|InboxRow { message, .. }| queues.entry(message.queue()).or_default().push(message))?;
    let left = BTreeMap::from_iter(queues.values().flatten().map(|message| (message.id, *message)));
    if left.len() as u64 == totals.header.inbox_messages {
        count_inbox(totals, &queues);
        return Ok(());
    }
    let (are_all_known, whole) =
        ((left.len() + lost.values().flatten().count()) as u64 == totals.header.inbox_messages, whole(&left));
    copy.visit(|record| cursors.extend(if let Record::Cursor(queue, it) = record { Some((queue, it)) } else { None }))?;
    for (queue, mut cursor) in cursors {
        let (left, at) = (queues.entry(queue).or_default(), |position: u64| position..position.saturating_add(1));
        let mut positions = Ranges::from(0..cursor.next).difference(&left.iter().map(|it| at(it.position)).collect());
        if are_all_known {
            let known = lost.get(&copy.cipher.queue_column(queue)).into_iter().flatten();
            positions = positions.intersection(&known.copied().map(at).collect());
        }
        for piece in lose_from_queue(&mut cursor, left, positions, &whole) {
            copy.change("DELETE FROM inbox WHERE ord = ?", [piece.order])?;
        }
        rewrite(copy, &Record::Cursor(queue, cursor))?;
    }
    count_inbox(totals, &queues);
    Ok(())
}

fn count_inbox(totals: &mut Totals, queues: &BTreeMap<QueueId, Vec<Incoming>>) {
    let (header, left) = (&mut totals.header, || queues.values().flatten());
    header.inbox_messages = left().count() as u64;
    header.inbox_pieces = left().filter(|message| message.is_inner_piece()).count() as u64;
    header.inbox_bytes = left().map(|message| u64::from(message.body_len)).sum();
}

/// The messages that stand by themselves, and the pieces of files that have them all.
fn whole(by_id: &BTreeMap<MessageId, Incoming>) -> BTreeSet<MessageId> {
    let mut whole = BTreeSet::new();
    for last in by_id.values().filter(|message| !message.is_inner_piece()) {
        let pieces = Vec::from_iter(std::iter::successors(Some(last), |it| by_id.get(&it.piece?.after?)));
        if pieces[pieces.len() - 1].piece.is_none_or(|first| first.after.is_none()) {
            whole.extend(pieces.iter().map(|piece| piece.id));
        }
    }
    whole
}

/// Takes out of `left`, and gives, the pieces of files that can no longer be whole.
fn lose_from_queue(
    cursor: &mut Cursor,
    left: &mut Vec<Incoming>,
    mut lost: Ranges,
    whole: &BTreeSet<MessageId>,
) -> Vec<Incoming> {
    if let Some(broken) = cursor.unfinished.take_if(|file| lost.within(file.positions()).next().is_some()) {
        lost.insert(broken.positions());
    }
    let arriving = cursor.unfinished.as_ref().map_or(0..0, |file| file.positions());
    let broken = Vec::from_iter(left.extract_if(.., |it| !whole.contains(&it.id) && !arriving.contains(&it.position)));
    broken.iter().for_each(|piece| lost.insert(piece.position..piece.position + 1));
    cursor.lost.insert_all(&lost.difference(&cursor.skipped));
    cursor.skipped.insert_all(&lost);
    broken
}
