//! Versions 0.4 and 0.5 sent a large file as separate messages, and recorded that the last one's id stands for all.

use super::bundles::Bundle;
use super::messages;
use crate::Api;
use crate::error::Result;
use crate::types::{Message, State};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use splitmesh_store::SentRow;

/// The rows that an id stands for, which is only its own unless it is such a file's.
pub fn rows(api: &Api, id: MessageId) -> Result<Vec<SentRow>> {
    let Some(pieces) = Bundle::load(api, &id.to_string())? else { return Ok(vec![messages::row(api, id)?]) };
    let replaced = Bundle::load(api, &format!("replaced/{id}"))?.map(|it| it.messages).unwrap_or_default();
    let hope = |row: &SentRow| match row.progress {
        Progress::Failed { maybe_delivered, .. } => u8::from(maybe_delivered),
        Progress::Overdue(_) | Progress::Withheld(_) => 2,
        _ => 3,
    };
    // A piece that was given up counts as an earlier try of it that has come further.
    let best_try = |id: &MessageId| {
        let mut best = messages::row(api, *id)?;
        for [_, earlier] in replaced.as_chunks().0.iter().filter(|[later, _]| later == id) {
            best = api.office.reader().sent(*earlier)?.filter(|earlier| hope(earlier) > hope(&best)).unwrap_or(best);
        }
        Ok(best)
    };
    pieces.messages.iter().map(best_try).collect()
}

/// A file has come no further than the piece that has come least far.
pub fn view_of_all(id: MessageId, pieces: Vec<Message>) -> Message {
    let rank = |piece: &Message| match piece.state {
        State::Failed => (0, piece.maybe_delivered),
        State::Overdue => (1, false),
        State::Sending => (2, false),
        State::Waiting => (3, false),
        State::Held => (4, false),
        State::Delivered => (5, piece.reason.is_none()),
        State::Rejected => (6, false),
        State::Collected => (7, false),
    };
    let bytes = pieces.iter().map(|piece| piece.bytes).sum();
    Message { id: id.to_string(), bytes, ..pieces.into_iter().min_by_key(rank).expect("an id has a row") }
}
