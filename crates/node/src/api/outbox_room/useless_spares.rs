//! A cancel is too late for what has been delivered, but it frees the spares that nobody can collect.

use crate::api::Api;
use crate::api::error::{Error, Result};
use crate::api::piece::Piece;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Command, Progress};
use std::collections::{BTreeMap, BTreeSet};

/// Of messages that have just been cancelled together: those for a revoked office, and the pieces that make no whole file.
pub async fn release(api: &Api, cancelled: &[MessageId]) -> Result<()> {
    let (office, mut rows) = (&api.office, Vec::new());
    for id in cancelled {
        rows.extend(office.reader().sent(*id)?.filter(|row| row.has_content()));
    }
    let is_spare = |progress| progress == Progress::Delivered;
    if !rows.iter().any(|row| is_spare(row.progress)) {
        return Ok(());
    }
    let envelopes = office.sent_envelopes(&rows).await;
    // Any that cannot be read may be the piece that makes a file whole.
    let knows_all = envelopes.iter().all(Option::is_some);
    let pieces: Vec<_> =
        rows.iter().zip(envelopes).map(|(row, it)| Piece::of(it?.content_type.as_deref(), row.bytes())).collect();
    let mut files = BTreeMap::<_, BTreeSet<u32>>::new();
    for (row, piece) in rows.iter().zip(&pieces) {
        piece.iter().for_each(|piece| _ = files.entry((row.id.to, piece.file_key())).or_default().insert(piece.index));
    }
    let mut ids = Vec::new();
    for (row, piece) in rows.iter().zip(&pieces).filter(|(row, _)| is_spare(row.progress)) {
        let lacks_rest =
            |piece: &Piece| knows_all && files[&(row.id.to, piece.file_key())].len() < piece.count() as usize;
        if office.roster().office(row.id.to).is_none_or(|to| to.revoked) || piece.as_ref().is_some_and(lacks_rest) {
            ids.push(row.id);
        }
    }
    if ids.is_empty() {
        return Ok(());
    }
    office.apply(Command::Release { ids, forgets: false }).await?.map_err(|failure| Error::refused(failure, office))
}
