//! A cancel is too late for what has been delivered, but it frees the spares that nobody can collect.

use crate::api::Api;
use crate::api::error::{Error, Result};
use crate::api::piece::Piece;
use crate::store::SentRow;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Command, Progress};
use std::collections::{BTreeMap, BTreeSet};

/// Of messages that have just been cancelled together: those for a revoked office, and the pieces of a file that has been
/// stopped. Those go only with the file's first piece, by which a repeated `send` knows that it must begin afresh.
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
    let mut ids = Vec::new();
    for (row, piece) in rows.iter().zip(&pieces).filter(|(row, _)| is_spare(row)) {
        let is_of_stopped_file = piece.as_ref().is_some_and(|piece| {
            let file = &files[&(row.id.to, piece.file_key())];
            let lacks_some = knows_all && stopped_for.contains(&row.id.to) && file.len() < piece.count() as usize;
            lacks_some && file.get(&0) == Some(&true)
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
