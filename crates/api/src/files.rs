//! Files in pieces: one id for all of a sent file, and a received one joined and checked against its digest.

use crate::access::Access;
use crate::bundles::Bundle;
use crate::error::{Error, Result};
use crate::inbox::{self, AS_ATTACHMENT};
use crate::params::{self, Id, Query};
use crate::piece::{FileDigest, Piece};
use crate::types::{Code, FilePieces, Message, State};
use crate::{Api, App, download, messages};
use axum::Json;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use splitmesh_store::{Filter, InboxFilter, InboxRow, SentRow};
use std::collections::{BTreeMap, BTreeSet};

const PAGE: usize = 500;
const MOST_PIECES: usize = (Piece::LARGEST_FILE / Piece::LEN) as usize;

/// From here on the id of the piece that was accepted last stands for all of them.
///
/// A file that has failed and is then completed has a later piece, so no id goes from `failed` to `delivered`.
pub async fn bundle(api: App, access: Access, body: Body) -> Result<Json<Message>> {
    let FilePieces { ids, replaced } = params::with_ids(&api, body).await?;
    let (ids, replaced) = (params::parse_ids(&ids)?, params::parse_ids(replaced.as_flattened())?);
    if ids.len() > MOST_PIECES {
        return Err(Error::new(Code::TooLarge, format!("a file has at most {MOST_PIECES} pieces")));
    }
    let rows = ids.iter().map(|id| messages::opened(&api, &access, *id)).collect::<Result<Vec<_>>>()?;
    let last = rows.iter().max_by_key(|row| row.order).ok_or_else(|| Error::bad_request("a file needs a piece"))?;
    let fits = |(index, row): (usize, &SentRow)| {
        let is_full = u64::from(row.bytes()) == Piece::LEN || index + 1 == rows.len();
        is_full && (row.id.to, &row.channel) == (last.id.to, &last.channel) && !ids[..index].contains(&row.id)
    };
    if !rows.iter().enumerate().all(fits) {
        return Err(Error::bad_request("these are not the pieces of one file, in order"));
    }
    for [id, earlier] in replaced.as_chunks().0 {
        let earlier = messages::opened(&api, &access, *earlier)?;
        let is_like = |row: &SentRow| {
            (row.id.to, &row.channel, row.bytes()) == (earlier.id.to, &earlier.channel, earlier.bytes())
        };
        if ids.contains(&earlier.id) || !rows.iter().any(|row| row.id == *id && is_like(row)) {
            return Err(Error::bad_request(format!("{id} is no piece that takes the place of {}", earlier.id)));
        }
    }
    let replaced = Bundle { id: last.id.to_string(), messages: replaced };
    let bundle = Bundle { id: last.id.to_string(), messages: ids.clone() };
    loop {
        match Bundle::load_to_change(&api, &bundle.id)? {
            (None, is_free) => {
                let mut edits = vec![bundle.put(&bundle.id)];
                edits.extend((!replaced.messages.is_empty()).then(|| replaced.put(&replaced_record(last.id))));
                let earlier = earlier_files(&api, &rows, last).await?;
                edits.extend(earlier.iter().map(|earlier| bundle.put(&sent_again_record(earlier))));
                api.office.note_provided([is_free], edits).await?;
            }
            (Some(earlier), _) if earlier == bundle => break,
            (Some(_), _) => {
                return Err(Error::new(Code::IdempotencyConflict, format!("{} stands for other pieces", bundle.id)));
            }
        }
    }
    let id = last.id;
    Ok(Json(view_of_all(id, messages::views(&api, &with_best_tries(&api, id, rows)?).await?)))
}

fn replaced_record(file: MessageId) -> String {
    format!("replaced/{file}")
}

/// A piece that has been given up counts as an earlier try of it that has come further.
pub fn with_best_tries(api: &Api, file: MessageId, mut pieces: Vec<SentRow>) -> Result<Vec<SentRow>> {
    let hope = |row: &SentRow| match row.progress {
        Progress::Failed { maybe_delivered, .. } => u8::from(maybe_delivered),
        Progress::Overdue(_) | Progress::Withheld(_) => 2,
        _ => 3,
    };
    let Some(replaced) = Bundle::load(api, &replaced_record(file))? else { return Ok(pieces) };
    for piece in &mut pieces {
        let id = piece.id;
        for [_, earlier] in replaced.messages.as_chunks().0.iter().filter(|[later, _]| *later == id) {
            if let Some(earlier) = api.office.reader().sent(*earlier)?.filter(|earlier| hope(earlier) > hope(piece)) {
                *piece = earlier;
            }
        }
    }
    Ok(pieces)
}

/// The ids of the files that share a piece with these. Each was accepted between their first and their last.
async fn earlier_files(api: &Api, pieces: &[SentRow], last: &SentRow) -> Result<Vec<MessageId>> {
    let (own, mut found) = (BTreeSet::from_iter(pieces.iter().map(|row| row.id)), Vec::new());
    let after = pieces.iter().map(|row| row.order).min().and_then(|first| first.checked_sub(1));
    let channels = Some(std::slice::from_ref(&last.channel));
    let mut filter = Filter { to: Some(last.id.to), channels, after, ..Filter::default() };
    while filter.after < Some(last.order) {
        let rows = api.office.reader().list_sent(filter, PAGE)?;
        for row in rows.iter().take_while(|row| row.order < last.order) {
            let file = Bundle::load(api, &row.id.to_string()).ok().flatten();
            found.extend(file.filter(|file| file.messages.iter().any(|id| own.contains(id))).map(|_| row.id));
        }
        filter.after = Some(rows.last().map_or(last.order, |row| row.order));
        tokio::task::yield_now().await;
    }
    Ok(found)
}

fn sent_again_record(id: &MessageId) -> String {
    format!("again/{id}")
}

pub fn sent_again_as(api: &Api, id: MessageId) -> Result<Option<String>> {
    Ok(Bundle::load(api, &sent_again_record(&id))?.map(|later| later.id))
}

/// A file has come no further than the piece that has come least far. `pieces` is not empty.
pub fn view_of_all(id: MessageId, mut pieces: Vec<Message>) -> Message {
    let rank = |piece: &Message| match piece.state {
        State::Failed => (0, piece.maybe_delivered),
        State::Overdue => (1, false),
        State::Sending => (2, false),
        State::Waiting => (3, false),
        State::Held => (4, false),
        State::Delivered => (5, piece.reason.is_none()),
        State::Collected | State::Rejected => (6, false),
    };
    pieces.sort_by_key(rank);
    let arrived = pieces.iter().filter(|piece| piece.has_arrived()).count() as u32;
    let (count, bytes) = (pieces.len() as u32, pieces.iter().map(|piece| piece.bytes).sum());
    let exposures = pieces.iter().filter_map(|piece| piece.exposure.as_ref());
    let exposure = exposures.min_by_key(|it| i32::from(it.z) - i32::from(it.worst_coalition)).cloned();
    let (id, worst) = (id.to_string(), pieces[0].clone());
    // A piece's labels are erased with its body.
    let labelled = pieces.iter().find(|piece| piece.content_type.is_some()).unwrap_or(&worst);
    let own = pieces.iter().find(|piece| piece.id == id).unwrap_or(&worst);
    Message {
        bytes,
        exposure,
        pieces: Some(super::types::PieceCounts { count, arrived }),
        filename: labelled.filename.clone(),
        content_type: labelled.piece().and_then(|piece| piece.content_type),
        subject: labelled.subject.clone(),
        accepted_at: own.accepted_at,
        cursor: own.cursor.clone(),
        id,
        ..worst
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    #[serde(default)]
    check_only: bool,
}

/// The whole file that a message of the inbox is a piece of. It is checked before any of it is sent.
pub async fn read(api: App, access: Access, Id(id): Id, Query(query): Query<ReadQuery>) -> Result<Response> {
    let row = inbox::opened(&api, &access, id)?.ok_or_else(|| inbox::absent(id))?;
    let entry = inbox::entries(&api, std::slice::from_ref(&row)).await?.pop().ok_or_else(|| inbox::absent(id))?;
    if entry.damaged {
        return Err(inbox::damaged(id));
    }
    let (ids, size, sha256) = match Piece::of(entry.content_type.as_deref(), entry.bytes) {
        Some(piece) => (pieces_of(&api, &row, &piece).await?, piece.size, piece.sha256),
        None => (vec![id], entry.bytes.into(), None),
    };
    if let Some(expected) = sha256 {
        let mut digest = FileDigest::default();
        for id in &ids {
            inbox::load_present(&api, *id).await?.parts.iter().for_each(|part| digest.update(&part.bytes));
            tokio::task::yield_now().await;
        }
        if digest.finish() != expected {
            let cause = format!("the pieces of {id} do not make the file that its sender described: discard them");
            return Err(Error::new(Code::WrongDigest, cause));
        }
    }
    if query.check_only {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    // Read before the answer begins, so that damage gets a status of its own.
    let first = inbox::load_present(&api, ids[0]).await?;
    let body = download::respond(|mut download| async move {
        download.send(first, &api).await?;
        for &id in &ids[1..] {
            download.send(inbox::load_present(&api, id).await?, &api).await?;
        }
        download.flush().await
    });
    Ok((AS_ATTACHMENT, [(header::CONTENT_LENGTH, size)], body).into_response())
}

/// By index. Of a piece that has come twice, the first counts.
async fn pieces_of(api: &Api, row: &InboxRow, piece: &Piece) -> Result<Vec<MessageId>> {
    let channels = Some(std::slice::from_ref(&row.channel));
    let mut filter = InboxFilter { channels, from: Some(row.message.id.from), ..InboxFilter::default() };
    let (lengths, mut found) = ([Piece::LEN, piece.size % Piece::LEN], BTreeMap::new());
    while found.len() < piece.count() as usize {
        let mut rows = api.office.reader().list_inbox(filter, PAGE)?;
        let Some(last) = rows.last() else {
            let cause = format!("{} of this file's {} pieces are in the inbox", found.len(), piece.count());
            return Err(Error::new(Code::Incomplete, cause));
        };
        filter.after = Some(last.message.order);
        rows.retain(|row| lengths.contains(&row.message.body_len.into()));
        for entry in inbox::entries(api, &rows).await? {
            let other = Piece::of(entry.content_type.as_deref(), entry.bytes);
            if let Some(other) = other.filter(|other| other.file_key() == piece.file_key()) {
                found.entry(other.index).or_insert_with(|| entry.id.parse().expect("an entry has an id"));
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(found.into_values().collect())
}
