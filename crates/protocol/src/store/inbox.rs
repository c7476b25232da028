//! What becomes of a received message: it is delivered, perhaps healed, and collected or rejected.

use super::{Change, Content, Context, Cursor, Era, Fit, InboxPiece, Incoming, Inconsistent, Tables, Unfinished};
use crate::{MessageId, QueueId, Stream};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::Piece;
use std::borrow::{Borrow, BorrowMut};

pub fn change_cursor<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    change: impl FnOnce(&mut Cursor),
) -> Result<(), T::Error> {
    let mut cursor = tables.cursor(queue)?.unwrap_or_default();
    change(&mut cursor);
    tables.put_cursor(queue, Some(cursor))
}

pub fn edit_rejections<T: Tables>(
    tables: &mut T,
    queue: QueueId,
    edit: impl FnOnce(&mut super::Rejections),
) -> Result<(), T::Error> {
    change_cursor(tables, queue, |cursor| cursor.rejections.as_deref_mut().map_or((), edit))
}

pub struct Arrival {
    pub in_doubt: bool,
    pub is_direct: bool,
}

pub fn deliver<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: MessageId,
    content: &Content,
    Arrival { in_doubt, is_direct }: Arrival,
    rank: u64,
    era: Era,
) -> Result<Vec<Change>, T::Error> {
    let (stream, position) = (Stream::of(&content.envelope), content.envelope.position.unwrap_or(id.seq));
    let queue = QueueId { peer: id.from, stream, incarnation: id.incarnation };
    let mut cursor = tables.cursor(queue)?.unwrap_or_default();
    if !cursor.can_deliver(position) && !is_planted(Bug::ReleaseOutOfOrder) {
        return Err(Inconsistent(format!("message {id} is not the next of its channel")).into());
    }
    cursor.note_author(&content.envelope);
    if is_direct {
        cursor.note_sharing(id.seq, tables.header(), context);
    }
    // Only a stolen sender gives one id to two messages. The second is dropped.
    let is_second = tables.incoming(id)?.is_some();
    let fit =
        if is_second { Fit::Stray } else { cursor.fit(position, id.seq, content.envelope.piece, content.own_len()) };
    let mut changes = Vec::new();
    if fit != Fit::Continues {
        changes = remove_unfinished(tables, context, queue, &mut cursor)?;
    }
    if content.envelope.piece.is_some_and(Piece::is_last) && cursor.erased_bytes() > 0 {
        return Err(Inconsistent(format!("the file {id} lacks pieces")).into());
    }
    if fit == Fit::Stray {
        cursor.pass_stray(position);
        return tables.put_cursor(queue, Some(cursor)).map(|()| changes);
    }
    cursor.deliver(Stream::by_name(&content.envelope), position, id.seq, rank, era);
    cursor.note_piece(position, id.seq, content, tables.header().network_time(context.now));
    tables.put_cursor(queue, Some(cursor))?;
    insert(tables, context, id, content, in_doubt, era).map(|()| changes)
}

fn insert<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: MessageId,
    content: &Content,
    in_doubt: bool,
    era: Era,
) -> Result<(), T::Error> {
    let (stream, position) = (Stream::of(&content.envelope), content.envelope.position.unwrap_or(id.seq));
    let after = content.envelope.piece.filter(|piece| piece.index > 0).map(|_| MessageId { seq: id.seq - 1, ..id });
    let (header, body_len) = (tables.header(), content.body.len() as u32);
    header.received += 1;
    header.start.iter_mut().for_each(|start| start.is_quiet = false);
    header.inbox_messages += 1;
    header.inbox_bytes += u64::from(body_len);
    let received_at_ms = Some(header.date(context.now, context.wall_clock).as_millis() as u64);
    let (order, stored_by) = (header.received, context.incarnation);
    let message = Incoming {
        id,
        order,
        stream,
        position,
        body_len,
        received_at_ms,
        stored_by,
        sender_key: era.key,
        in_doubt,
        damaged: false,
        piece: content.envelope.piece.map(|of| InboxPiece { of, after }),
        expanded_len: content.envelope.expanded_len,
    };
    header.inbox_pieces += u64::from(message.is_inner_piece());
    tables.insert_incoming(&message, content)
}

/// The file that the queue has begun gives up its room, and keeps its place.
pub fn erase_pieces<T: Tables>(tables: &mut T, context: &Context, queue: QueueId) -> Result<(), T::Error> {
    let Some(mut cursor) = tables.cursor(queue)? else { return Ok(()) };
    if let Some(last) = &mut cursor.unfinished {
        remove_pieces(tables, context, queue, last)?;
        last.erase();
    }
    tables.put_cursor(queue, Some(cursor))
}

pub fn refill<T: Tables>(tables: &mut T, context: &Context, id: MessageId, content: &Content) -> Result<(), T::Error> {
    let queue = QueueId { peer: id.from, stream: Stream::of(&content.envelope), incarnation: id.incarnation };
    let mut cursor = tables.cursor(queue)?.unwrap_or_default();
    if !cursor.refill(id.seq, content, tables.header().network_time(context.now)) {
        return Ok(());
    }
    let era = cursor.era;
    // Only a stolen sender can have given its id to another message meanwhile.
    if tables.incoming(id)?.is_some() {
        remove_unfinished(tables, context, queue, &mut cursor)?;
        return tables.put_cursor(queue, Some(cursor));
    }
    tables.put_cursor(queue, Some(cursor))?;
    insert(tables, context, id, content, false, era)
}

/// Erases the file that the queue has begun, if it has.
pub fn drop_unfinished<T: Tables>(tables: &mut T, context: &Context, queue: QueueId) -> Result<Vec<Change>, T::Error> {
    let Some(mut cursor) = tables.cursor(queue)? else { return Ok(Vec::new()) };
    let changes = remove_unfinished(tables, context, queue, &mut cursor)?;
    tables.put_cursor(queue, Some(cursor)).map(|()| changes)
}

fn remove_unfinished<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    cursor: &mut Cursor,
) -> Result<Vec<Change>, T::Error> {
    let Some(last) = cursor.drop_unfinished() else { return Ok(Vec::new()) };
    let pieces = remove_pieces(tables, context, queue, &last)?.into_iter();
    Ok(pieces.map(|piece| Change::Collected(Incoming { damaged: true, ..piece })).collect())
}

fn remove_pieces<T: Tables>(
    tables: &mut T,
    context: &Context,
    queue: QueueId,
    last: &Unfinished,
) -> Result<Vec<Incoming>, T::Error> {
    let mut removed = Vec::new();
    for seq in last.positions().map(|position| last.seq_at(position)) {
        let id = MessageId { from: queue.peer, to: context.office, incarnation: queue.incarnation, seq };
        if let Some(row) = tables.incoming(id)?.filter(|row| row.borrow().queue() == queue) {
            removed.push(remove(tables, row)?);
        }
    }
    Ok(removed)
}

fn remove<T: Tables>(tables: &mut T, row: T::InboxRow) -> Result<Incoming, T::Error> {
    let message: Incoming = *row.borrow();
    tables.remove_incoming(row)?;
    let header = tables.header();
    header.inbox_messages -= 1;
    header.inbox_pieces -= u64::from(message.is_inner_piece());
    header.inbox_bytes -= u64::from(message.body_len);
    Ok(message)
}

/// Removes a message and the pieces before it, and lists them in order.
fn remove_with_pieces<T: Tables>(tables: &mut T, last: T::InboxRow) -> Result<Vec<Incoming>, T::Error> {
    let (mut removed, mut next) = (Vec::new(), Some(last));
    while let Some(row) = next {
        let message = remove(tables, row)?;
        next = message.piece.and_then(|piece| piece.after).map(|id| tables.incoming(id)).transpose()?.flatten();
        removed.push(message);
    }
    removed.reverse();
    Ok(removed)
}

/// With a `rejection`, their senders hear that the application did not take them, and its words.
pub fn collect<T: Tables>(tables: &mut T, ids: &[MessageId], rejection: Option<&str>) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for id in ids {
        let Some(row) = tables.incoming(*id)?.filter(|row| !row.borrow().is_inner_piece()) else { continue };
        let pieces = remove_with_pieces(tables, row)?;
        // Nobody could read it, so its sender must hear that it was lost, and not that it was collected.
        let damaged = pieces.iter().any(|piece| piece.damaged);
        for piece in pieces {
            if damaged {
                change_cursor(tables, piece.queue(), |cursor| cursor.lose(piece.position))?;
            } else if let Some(words) = rejection {
                change_cursor(tables, piece.queue(), |cursor| cursor.reject(piece.position, words))?;
                changes.push(Change::Rejected(piece, words.into()));
            }
            changes.push(Change::Collected(Incoming { damaged, ..piece }));
        }
    }
    Ok(changes)
}

/// Does nothing unless they are still in the inbox, each by itself, and have the lengths of one file's pieces.
pub fn join<T: Tables>(tables: &mut T, ids: &[MessageId], file_len: u32) -> Result<(), T::Error> {
    let mut rows = Vec::new();
    for (index, id) in (0..Piece::count_for(file_len)).zip(ids) {
        let of = Piece { index, file_len };
        let fits = |it: &Incoming| it.piece.is_none() && of.describes(it.body_len as usize);
        let (before, _) = ids.split_at(index.into());
        let row = tables.incoming(*id)?.filter(|row| fits(row.borrow()) && !before.contains(id));
        rows.extend(row.map(|row| (row, InboxPiece { of, after: before.last().copied() })));
    }
    if rows.len() != usize::from(Piece::count_for(file_len)) {
        return Ok(());
    }
    rows.into_iter().try_for_each(|(mut row, piece)| {
        row.borrow_mut().piece = Some(piece);
        tables.header().inbox_pieces += u64::from(row.borrow().is_inner_piece());
        tables.update_incoming(row, None)
    })
}

pub fn mark_damaged<T: Tables>(tables: &mut T, id: MessageId) -> Result<Vec<Change>, T::Error> {
    let Some(mut row) = tables.incoming(id)?.filter(|row| !row.borrow().damaged) else { return Ok(Vec::new()) };
    row.borrow_mut().damaged = true;
    let message = *row.borrow();
    tables.update_incoming(row, None)?;
    Ok(vec![Change::Damaged(message)])
}

pub fn mark_sound<T: Tables>(tables: &mut T, id: MessageId) -> Result<(), T::Error> {
    let Some(mut row) = tables.incoming(id)?.filter(|row| row.borrow().damaged) else { return Ok(()) };
    row.borrow_mut().damaged = false;
    tables.update_incoming(row, None)
}

pub fn heal<T: Tables>(tables: &mut T, id: MessageId, content: &Content) -> Result<Vec<Change>, T::Error> {
    let fits = |message: &Incoming| {
        message.body_len as usize == content.body.len() && message.expanded_len == content.envelope.expanded_len
    };
    let Some(mut row) = tables.incoming(id)?.filter(|row| row.borrow().damaged) else { return Ok(Vec::new()) };
    // It is a thief's, so the true copy is still to be fetched.
    if tables.received_digest(&row).is_some_and(|digest| content.envelope.digest(id.seq) != Some(digest)) {
        return Ok(vec![Change::Damaged(*row.borrow())]);
    }
    if !fits(row.borrow()) {
        return Ok(Vec::new());
    }
    row.borrow_mut().damaged = false;
    tables.update_incoming(row, Some(content)).map(|()| Vec::new())
}
