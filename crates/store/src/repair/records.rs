//! Stands in for the records of conversations that a copy lacks, from what its mail shows. Each stand-in claims as little
//! as it can. The rest is as after a restore: the store is old, so senders offer their mail again and mark what may repeat.

use super::write_off::{delete_unsound, rewrite};
use crate::database::{Database, blob, for_each};
use crate::error::unless_damaged;
use crate::tables::documents::Document;
use crate::tables::files::{UPLOAD_PREFIX, staged_name};
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record, RecordKey, Totals};
use crate::{Result, history};
use splitmesh_placement::MemberId;
use splitmesh_protocol::store::{Contact, Cursor, EpochState, Era, Incoming, Rejections, Staged, Start, Trail};
use splitmesh_protocol::{Incarnation, QueueId, Ranges};
use std::collections::{BTreeMap, BTreeSet};

/// Says how many are lost.
pub fn stand_in_for_lost(copy: &Database, totals: &mut Totals) -> Result<u64> {
    let count = || copy.query_row("SELECT count(*) FROM records", [], |row| row.get::<_, u64>(0));
    delete_unsound::<Record>(copy)?;
    let lost = totals.records.saturating_sub(count()?);
    if lost > 0 {
        let mut records = Vec::new();
        copy.visit(|record: Record| records.push(record))?;
        add_cursors(copy, totals, &records)?;
        add_starts_and_contacts(copy, totals, &records)?;
        drop_uploads(copy, totals, &records)?;
        (totals.records, totals.header.epoch_state) = (count()?, EpochState::Old);
    }
    Ok(lost)
}

/// Its place in the group's log may be among the lost records. Only its number stays, by which the catalog lists its copies.
pub fn leave_group(copy: &Database, totals: &mut Totals, member: MemberId) -> Result<()> {
    copy.change("DELETE FROM records WHERE key = ?", [copy.cipher.record_column(&RecordKey::Replication)])?;
    rewrite(copy, &Record::Members(member, Default::default()))?;
    totals.records = copy.query_row("SELECT count(*) FROM records", [], |row| row.get(0))?;
    Ok(())
}

/// Each stands past its queue's last whole message in the inbox. The pieces beyond that come again.
fn add_cursors(copy: &Database, totals: &mut Totals, records: &[Record]) -> Result<()> {
    let (mut queues, mut rank) = (BTreeMap::<QueueId, Vec<Incoming>>::new(), 0);
    let mut digests = BTreeMap::new();
    copy.visit(|InboxRow { message, digest, .. }| {
        digests.extend(digest.map(|digest| (message.order, digest)));
        queues.entry(message.queue()).or_default().push(message);
    })?;
    for record in records {
        match record {
            Record::Cursor(queue, cursor) => (_, rank) = (queues.remove(queue), rank.max(cursor.rank)),
            Record::Watermark(_, watermark) => rank = rank.max(watermark.floor.map_or(0, |floor| floor.rank)),
            _ => {}
        }
    }
    for (queue, messages) in queues {
        let last = messages.iter().filter(|message| !message.is_inner_piece()).max_by_key(|message| message.position);
        let next = last.map_or(0, |last| last.position + 1);
        for piece in messages.iter().filter(|piece| piece.position >= next) {
            totals.header.inbox_messages -= copy.change("DELETE FROM inbox WHERE ord = ?", [piece.order])? as u64;
        }
        if let Some(last) = last {
            let (rank, era, last_seq) = (rank + last.order, Era { key: last.sender_key, epoch: 0 }, last.id.seq);
            let present: Ranges = messages.iter().map(|message| message.position..message.position + 1).collect();
            // What lay in a gap may have been collected, rejected or skipped.
            let known_from = present.within(0..next).last().map_or(next, |unbroken| unbroken.start);
            let rejections = (known_from > 0).then(|| Box::new(Rejections::unknown_below(known_from)));
            let trail = Trail::of_inbox(messages.iter().filter_map(|it| Some((*it, *digests.get(&it.order)?))));
            let cursor = Cursor { next, rejections, known_from, rank, era, last_seq, trail, ..Cursor::default() };
            rewrite(copy, &Record::Cursor(queue, cursor))?;
        }
    }
    Ok(())
}

/// Mail keeps its order only if the starts that accepted it do. Any of them may have crashed, and offered its mail.
fn add_starts_and_contacts(copy: &Database, totals: &Totals, records: &[Record]) -> Result<()> {
    let Some(latest) = totals.header.start else { return Ok(()) };
    let (mut orders, mut recipients) = (BTreeMap::<Incarnation, u64>::new(), BTreeSet::new());
    for span in copy.numbers::<u64, Vec<_>>("SELECT span FROM history", [])? {
        let rows = unless_damaged(history::rows(copy, span))?.unwrap_or_default();
        orders.extend(rows.iter().map(|row| (row.id.incarnation, row.order)));
    }
    for_each(copy, "SELECT row FROM sent WHERE length(row) > 0", [], |columns| {
        let OutboxRow { message, .. } = copy.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT)?;
        orders.insert(message.id.incarnation, message.order);
        recipients.insert(message.id.to);
        Ok(())
    })?;
    let starts = records.iter().filter_map(|record| if let Record::Start(start) = record { Some(start) } else { None });
    let known = BTreeMap::from_iter(starts.chain([&latest]).map(|start| (start.incarnation, *start)));
    let (taken, mut before) = (BTreeSet::from_iter(known.values().map(|start| start.number)), None::<Start>);
    for (_, incarnation) in BTreeSet::from_iter(orders.into_iter().map(|(incarnation, order)| (order, incarnation))) {
        let mut numbers = before.map_or(0, |before| before.number + 1)..latest.number;
        if let Some(start) = known.get(&incarnation) {
            before = Some(*start);
        } else if let Some(number) = numbers.find(|number| !taken.contains(number)) {
            let era = before.map_or(Era { epoch: 0, ..latest.era }, |before| before.era);
            rewrite(copy, &Record::Start(*before.insert(Start::standing_in(number, incarnation, era))))?;
        }
    }
    for to in recipients {
        if copy.record(RecordKey::Contact(to))?.is_none() {
            rewrite(copy, &Record::Contact(to, Contact { offered_by: latest.number, ..Contact::default() }))?;
        }
    }
    Ok(())
}

/// Their clients find them gone, and begin again.
fn drop_uploads(copy: &Database, totals: &mut Totals, records: &[Record]) -> Result<()> {
    let label =
        |record: &Record| if let Record::Upload(id, _) = record { Some(staged_name(*id, Staged::Label)) } else { None };
    let (labels, mut orphans) = (Vec::from_iter(records.iter().filter_map(label)), Vec::new());
    copy.visit(|document: Document| {
        if document.name.starts_with(UPLOAD_PREFIX) && !labels.iter().any(|label| document.name.starts_with(label)) {
            orphans.extend(document.columns(&copy.cipher));
        }
    })?;
    totals.header.uploads = labels.len() as u64;
    for name in orphans {
        totals.documents -= copy.change("DELETE FROM documents WHERE name = ?", [name])? as u64;
    }
    Ok(())
}
