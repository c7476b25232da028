//! Reads queued messages back. An office keeps only their positions in memory.

use super::{Content, Deadline, Keying, Outgoing};
use crate::{MessageId, QueueId, Ranges};
use splitmesh_sharing::{Envelope, payload_len};
use std::borrow::Borrow;
use std::ops::Range;

/// Rows looked up at once. Most loads end at their limit in bytes long before their last position.
const BATCH: usize = 64;

/// Asks for the first messages at `positions` that fit in `bytes`.
#[derive(Clone, Debug)]
pub struct Load {
    /// Tells its answer from another's.
    pub ticket: u64,
    pub queue: QueueId,
    pub positions: Ranges,
    pub bytes: usize,
}

#[derive(Clone, Debug)]
pub struct Message {
    pub seq: u64,
    pub position: u64,
    pub deadline: Deadline,
    pub content: Content,
    /// `None` also if its key or ledger cannot be read.
    pub keying: Option<Keying>,
    pub keyed: bool,
    /// With its patches, which leave its keying as it is.
    pub rescues: u8,
}

#[derive(Clone, Debug, Default)]
pub struct Loaded {
    /// By position.
    pub messages: Vec<Message>,
    /// The positions and numbers of those whose content is damaged.
    pub damaged: Vec<(u64, u64)>,
    /// The positions of those whose content has given way.
    pub released: Vec<u64>,
    /// The position and size of the first that did not fit.
    pub next: Option<(u64, usize)>,
}

/// What a load needs of the tables. It may run beside a commit, and sees what is durable.
pub trait Outbox {
    type Error;
    type Row: Borrow<Outgoing>;

    /// The first `limit` that are unsettled, by position.
    fn rows(&mut self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<Self::Row>, Self::Error>;
    /// The bytes that [`Self::read`] would bring into memory.
    fn stored_len(&self, row: &Self::Row) -> usize;
    /// `None` only if its content is damaged. A read that fails is an error.
    fn read(&mut self, row: &Self::Row) -> Result<Option<(Content, Option<Keying>)>, Self::Error>;
}

/// Changes nothing. After an error the office asks again later.
pub fn load<T: Outbox>(tables: &mut T, request: &Load) -> Result<Loaded, T::Error> {
    let (mut loaded, mut room) = (Loaded::default(), request.bytes);
    for mut range in request.positions.iter() {
        while !range.is_empty() {
            let rows = tables.rows(request.queue, range.clone(), BATCH)?;
            range.start = rows.get(BATCH - 1).map_or(range.end, |last| last.borrow().position + 1);
            for row in rows {
                let Outgoing { id: MessageId { seq, .. }, position, deadline, keyed, rescues, .. } = *row.borrow();
                if !row.borrow().has_content() {
                    loaded.released.push(position);
                    continue;
                }
                // An empty message takes memory too, and is padded when it is sent.
                let len = (size_of::<Message>() + tables.stored_len(&row)).max(payload_len(&Envelope::default(), 0));
                let Some(left) = room.checked_sub(len) else {
                    return Ok(Loaded { next: Some((position, len)), ..loaded });
                };
                room = left;
                match tables.read(&row)? {
                    Some((content, keying)) => {
                        loaded.messages.push(Message { seq, position, deadline, content, keying, keyed, rescues })
                    }
                    None => loaded.damaged.push((position, seq)),
                }
            }
        }
    }
    Ok(loaded)
}
