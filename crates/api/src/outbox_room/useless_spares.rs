//! A cancel is too late for what has been delivered, but it frees the spares that nobody can collect.

use crate::Api;
use crate::error::{Error, Result};
use crate::piece::Piece;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Command, Progress};
use splitmesh_store::{Filter, SentRow, Stage};
use std::collections::{BTreeMap, BTreeSet};

const PAGE: usize = 500;

/// Of messages that have just been cancelled together: those for a revoked office, and the pieces of a file that has been
/// stopped. A repeated `send` finds them without spares, and begins afresh.
pub async fn release(api: &Api, cancelled: &[MessageId]) -> Result<()> {
    let (office, mut all) = (&api.office, Vec::new());
    for id in cancelled {
        all.extend(office.reader().sent(*id)?);
    }
    let is_stopped = |row: &&SentRow| match row.progress {
        Progress::Withheld(_) | Progress::Overdue(_) => !row.has_content(),
        progress => matches!(progress, Progress::Failed { maybe_delivered: false, .. }),
    };
    let stopped_for: BTreeSet<_> = all.iter().filter(is_stopped).map(|row| row.id.to).collect();
    // A file whose start has been collected lacks pieces only here.
    let collected_by: BTreeSet<_> =
        all.iter().filter(|row| row.progress == Progress::Collected).map(|row| row.id.to).collect();
    let rows: Vec<_> = all.into_iter().filter(SentRow::has_content).collect();
    let is_spare = |row: &SentRow| row.progress == Progress::Delivered;
    if !rows.iter().any(is_spare) {
        return Ok(());
    }
    let envelopes = office.sent_envelopes(&rows).await;
    // Any that cannot be read may be the piece that makes a file whole.
    let knows_all = envelopes.iter().all(Option::is_some);
    let pieces: Vec<_> =
        rows.iter().zip(envelopes).map(|(row, it)| Piece::of(it?.content_type.as_deref(), row.bytes())).collect();
    // For each file: whether each piece that may arrive has.
    let mut files = BTreeMap::<_, BTreeMap<u32, bool>>::new();
    for (row, piece) in rows.iter().zip(&pieces).filter_map(|(row, piece)| Some((row, piece.as_ref()?))) {
        files.entry((row.id.to, piece.file_key())).or_default().insert(piece.index, is_spare(row));
    }
    for to in BTreeSet::from_iter(files.keys().map(|(to, _)| *to)) {
        let last = rows.iter().filter(|row| row.id.to == to).max_by_key(|row| row.order).expect("it has a piece");
        let lengths = files.keys().map(|(_, (_, size, _))| size % Piece::LEN).chain([Piece::LEN]).collect();
        let later = later_pieces(api, last, &lengths, cancelled).await?;
        let is_repeated =
            |key: &_| later.as_ref().is_none_or(|later| later.iter().any(|piece| piece.file_key() == *key));
        files.retain(|(other, key), _| *other != to || !is_repeated(key));
    }
    let mut ids = Vec::new();
    for (row, piece) in rows.iter().zip(&pieces).filter(|(row, _)| is_spare(row)) {
        let is_of_stopped_file = piece.as_ref().is_some_and(|piece| {
            let Some(file) = files.get(&(row.id.to, piece.file_key())) else { return false };
            let lacks_some = knows_all && stopped_for.contains(&row.id.to) && file.len() < piece.count() as usize;
            lacks_some && (file.get(&0) == Some(&true) || !collected_by.contains(&row.id.to))
        });
        if is_of_stopped_file || office.roster().office(row.id.to).is_none_or(|to| to.revoked) {
            ids.push(row.id);
        }
    }
    if ids.is_empty() {
        return Ok(());
    }
    office.apply(Command::Release { ids, forgets: false }).await?.map_err(|failure| Error::refused(failure, office))
}

/// A repeated `send` finishes a file with later pieces, under another id. `None` if it cannot tell which there are.
async fn later_pieces(
    api: &Api,
    last: &SentRow,
    lengths: &BTreeSet<u64>,
    cancelled: &[MessageId],
) -> Result<Option<Vec<Piece>>> {
    let (channels, mut rows) = (Some(std::slice::from_ref(&last.channel)), Vec::new());
    // In the order in which a message passes through them.
    for stage in [Stage::Pending, Stage::Overdue, Stage::Delivered].map(Some) {
        let mut filter = Filter { stage, to: Some(last.id.to), channels, after: Some(last.order), ..Filter::default() };
        while filter.after.is_some() {
            let page = api.office.reader().list_sent(filter, PAGE)?;
            filter.after = page.last().map(|row| row.order);
            rows.extend(page.into_iter().filter(|row| row.has_content() && lengths.contains(&row.bytes().into())));
            tokio::task::yield_now().await;
        }
    }
    rows.retain(|row| !cancelled.contains(&row.id));
    let envelopes: Option<Vec<_>> = api.office.sent_envelopes(&rows).await.into_iter().collect();
    Ok(envelopes.map(|envelopes| {
        rows.iter().zip(envelopes).filter_map(|(row, it)| Piece::of(it.content_type.as_deref(), row.bytes())).collect()
    }))
}
