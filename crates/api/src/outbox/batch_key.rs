//! One idempotency key for a whole batch. Each part is filed under a key of its own, and any of those answers for all.
//! Each lapses with its message, but the first only with the last of them.

use super::send;
use crate::Api;
use crate::error::{Error, Result};
use crate::types::Code;
use splitmesh_node::runtime::Failure;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Admission, Draft, Refusal, RetryKey};
use splitmesh_store::{Filter, SentRow, among, as_part_of};

/// What a key in force has sent, with that message's fingerprint.
pub type FirstUse = Option<(MessageId, RetryKey)>;

/// The first part has the key itself, so that no other request can have it too.
pub fn of_part(key: &[u8], index: usize) -> Vec<u8> {
    if index == 0 { key.to_vec() } else { numbered(key, index) }
}

/// Up to version 0.6, the first part had one of these too. A header cannot hold a zero byte, so it is no client's own key.
pub fn numbered(key: &[u8], index: usize) -> Vec<u8> {
    [key, &[0], &index.to_be_bytes()].concat()
}

/// `first_uses` are those of the drafts' keys.
pub async fn admit(
    api: &Api,
    mut drafts: Vec<Draft>,
    first_uses: &[FirstUse],
    memory: impl Send + Sync + 'static,
) -> Result<Vec<Admission>> {
    let conflict = |index| Error::refused(Failure::Refused(Refusal::KeyConflict(index)), &api.office);
    let Some((index, (id, _))) = first_uses.iter().enumerate().find_map(|(index, it)| Some((index, (*it)?))) else {
        return send::admit(api, drafts, None, memory).await;
    };
    let differs = |(draft, first): (&Draft, &FirstUse)| {
        draft.retry.zip(*first).is_some_and(|(own, (_, first))| !has_same_content(own, first))
    };
    drafts.iter().zip(first_uses).position(differs).map_or(Ok(()), |index| Err(conflict(index)))?;
    let rows = rows_around(api, (index, id), drafts.len())?;
    let differs =
        |(draft, row): (&Draft, &SentRow)| (draft.to, draft.content.own_len()) != (row.id.to, row.bytes() as usize);
    drafts.iter().zip(&rows).position(differs).map_or(Ok(()), |index| Err(conflict(index)))?;
    // The store's own answer shows that the first try is durable. A settled part's key could lapse on the way there.
    if let Some(index) =
        rows.iter().zip(first_uses).position(|(row, first)| first.is_some() && !row.progress.is_settled())
    {
        send::admit(api, vec![drafts.swap_remove(index)], None, memory).await?;
    }
    Ok(rows.iter().map(|row| Admission::Repeat(row.id)).collect())
}

/// Makes each part's fingerprint depend on all the parts, unless version 0.6 or earlier has filed it with only their number.
/// A batch of one is a repeat of the same single send.
pub fn bind(drafts: &mut [Draft], first_uses: &[FirstUse]) {
    let all = Vec::from_iter(drafts.iter().filter_map(|draft| draft.retry).flat_map(|retry| retry.fingerprint));
    let (digest, count) = (blake3::hash(&all), drafts.len());
    for (draft, first) in drafts.iter_mut().zip(first_uses) {
        draft.retry = draft.retry.map(|own| match among(own, &count.to_be_bytes()) {
            earlier if first.is_some_and(|(_, first)| has_same_content(earlier, first)) => earlier,
            _ if count == 1 => own,
            _ => as_part_of(own, digest),
        });
    }
}

pub fn has_same_content(one: RetryKey, other: RetryKey) -> bool {
    one.fingerprint[..RetryKey::CONTENT_LEN] == other.fingerprint[..RetryKey::CONTENT_LEN]
}

/// One commit numbers a batch's messages in a row.
fn rows_around(api: &Api, (index, id): (usize, MessageId), count: usize) -> Result<Vec<SentRow>> {
    let first = super::messages::row(api, id)?.order.saturating_sub(index as u64);
    let filter = Filter { after: first.checked_sub(1), needs_all: true, ..Filter::default() };
    let mut rows = api.office.reader().list_sent(filter, count)?;
    rows.retain(|row| row.order < first + count as u64 && row.id.incarnation == id.incarnation);
    let why =
        || format!("the idempotency key has sent this batch, with {id}, but the history no longer has all of its ids");
    (rows.len() == count).then_some(rows).ok_or_else(|| Error::new(Code::IdempotencyConflict, why()))
}
