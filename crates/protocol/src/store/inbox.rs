//! What becomes of a received message: it is delivered, perhaps healed, and collected.

use super::{Change, Content, Context, Cursor, Era, Incoming, Inconsistent, Tables};
use crate::{MessageId, QueueId, Stream};
use splitmesh_planted::{Bug, is_planted};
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

pub fn deliver<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: MessageId,
    content: &Content,
    in_doubt: bool,
    rank: u64,
    era: Era,
) -> Result<(), T::Error> {
    let (stream, position) = (Stream::of(&content.envelope), content.envelope.position.unwrap_or(id.seq));
    let queue = QueueId { peer: id.from, stream, incarnation: id.incarnation };
    let mut cursor = tables.cursor(queue)?.unwrap_or_default();
    if !cursor.can_deliver(position) && !is_planted(Bug::ReleaseOutOfOrder) {
        return Err(Inconsistent(format!("message {id} is not the next of its channel")).into());
    }
    cursor.deliver(Stream::by_name(&content.envelope), position, id.seq, rank, era);
    // Only a stolen sender gives one id to two messages. The second is dropped.
    if tables.incoming(id)?.is_some() {
        cursor.write_off(position..position + 1);
        return tables.put_cursor(queue, Some(cursor));
    }
    tables.put_cursor(queue, Some(cursor))?;

    let (header, body_len) = (tables.header(), content.body.len() as u32);
    header.received += 1;
    header.inbox_messages += 1;
    header.inbox_bytes += u64::from(body_len);
    let received_at_ms = Some(header.network_time(context.now).unwrap_or(context.wall_clock).as_millis() as u64);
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
    };
    tables.insert_incoming(&message, content)
}

pub fn collect<T: Tables>(tables: &mut T, ids: &[MessageId]) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for id in ids {
        let Some(row) = tables.incoming(*id)? else { continue };
        let message: Incoming = *row.borrow();
        tables.remove_incoming(row)?;
        let header = tables.header();
        header.inbox_messages -= 1;
        header.inbox_bytes -= u64::from(message.body_len);
        // Nobody could read it, so its sender must hear that it was lost, and not that it was collected.
        if message.damaged {
            change_cursor(tables, message.queue(), |cursor| cursor.lose(message.position))?;
        }
        changes.push(Change::Collected(message));
    }
    Ok(changes)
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

pub fn heal<T: Tables>(tables: &mut T, id: MessageId, content: &Content) -> Result<(), T::Error> {
    let fits = |message: &Incoming| message.damaged && message.body_len as usize == content.body.len();
    let Some(mut row) = tables.incoming(id)?.filter(|row| fits(row.borrow())) else { return Ok(()) };
    row.borrow_mut().damaged = false;
    tables.update_incoming(row, Some(content))
}
