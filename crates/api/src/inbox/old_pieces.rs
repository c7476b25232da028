//! Joins the messages in which versions 0.3 to 0.5 sent a large file, once all of them are in the inbox. It rejects
//! those of a file that can never be whole, so that neither office keeps them.

use crate::Api;
use crate::error::{Error, Result};
use crate::office::Office;
use aws_lc_rs::digest;
use splitmesh_protocol::store::Command;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Piece;
use splitmesh_store::{InboxFilter, InboxRow, OldFile, OldPiece};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const PAGE: usize = 500;
/// Most mail is collected meanwhile, and so is never looked at.
const PAUSE: Duration = Duration::from_millis(500);

const NEVER_WHOLE: &str = "this part of a file is of no use, since the rest failed or does not fit it";

/// A sender and a channel.
type Source = (OfficeId, Option<String>);

#[derive(Default)]
struct Joiner {
    /// The order of the last message that has been looked at.
    seen: Option<u64>,
    /// Those that have pieces in the inbox.
    sources: BTreeSet<Source>,
}

pub async fn join(api: Arc<Api>) {
    let (office, mut joiner) = (&api.office, Joiner::default());
    let mut arrivals = office.signals.inbox.subscribe();
    loop {
        // One member does it, and any may have to take over.
        let is_done = office.keeper_term().is_some() && joiner.catch_up(office).await.is_ok();
        if is_done && arrivals.changed().await.is_err() {
            return;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

impl Joiner {
    async fn catch_up(&mut self, office: &Office) -> Result<()> {
        if office.reader().totals()?.header.inbox_bytes < Piece::LEN.into() {
            return Ok(());
        }
        loop {
            let rows = office.reader().list_inbox(InboxFilter { after: self.seen, ..Default::default() }, PAGE)?;
            let Some(last) = rows.last().map(|row| row.message.order) else { break };
            for row in rows.into_iter().filter(|row| row.message.body_len == Piece::LEN) {
                self.sources.extend(piece_in(office, &row).await?.map(|_| (row.message.id.from, row.channel)));
            }
            self.seen = Some(last);
            tokio::task::yield_now().await;
        }
        for source in self.sources.clone() {
            if !self.join_from(office, &source).await? {
                self.sources.remove(&source);
            }
        }
        Ok(())
    }

    /// Says whether any pieces are left.
    async fn join_from(&self, office: &Office, source: &Source) -> Result<bool> {
        let mut files = BTreeMap::<OldFile, Vec<(u16, InboxRow)>>::new();
        let received = office.reader().totals()?.header.received;
        let full = pieces_from(office, source, &[Piece::LEN].into()).await?;
        let short_lengths = full.iter().map(|(it, _)| it.file.len % Piece::LEN).collect();
        for (OldPiece { file, piece, .. }, row) in
            full.into_iter().chain(pieces_from(office, source, &short_lengths).await?)
        {
            files.entry(file).or_default().push((piece.index, row));
        }
        let mut has_left_any = false;
        for (file, mut pieces) in files {
            // A repeated `send` may have sent a piece twice.
            pieces.sort_by_key(|(index, _)| *index);
            let copies = pieces.chunk_by(|a, b| a.0 == b.0);
            let rows = Vec::from_iter(copies.clone().map(|copies| copies[0].1.clone()));
            let repeats = copies.flat_map(|copies| &copies[1..]).map(|(_, row)| row.message.id).collect::<Vec<_>>();
            let ids = Vec::from_iter(rows.iter().map(|row| row.message.id));
            let commands = match Self::is_whole(office, &file, &rows).await? {
                Some(true) => vec![Command::JoinPieces(ids, file.len), Command::Collect(repeats)],
                Some(false) if !has_mail_after(office, source, received)? => {
                    vec![Command::Reject([ids, repeats].concat(), NEVER_WHOLE.into())]
                }
                _ => Vec::new(),
            };
            has_left_any |= commands.is_empty();
            for command in commands {
                office.apply(command).await?.map_err(|failure| Error::refused(failure, office))?;
            }
        }
        Ok(has_left_any)
    }

    /// `None` while that is open. A file may have changed while it was being sent.
    async fn is_whole(office: &Office, file: &OldFile, rows: &[InboxRow]) -> Result<Option<bool>> {
        let missing = u64::from(Piece::count_for(file.len)) - rows.len() as u64;
        if let Some(last) = rows.iter().max_by_key(|row| row.message.order).filter(|_| missing > 0) {
            return Ok(office.reader().has_gap_after(last, missing)?.then_some(false));
        }
        let Some(expected) = &file.sha256 else { return Ok(Some(true)) };
        let mut digest = digest::Context::new(&digest::SHA256);
        for row in rows.chunks(1) {
            let Some(content) = office.bodies(row).await.remove(0)? else { return Ok(None) };
            digest.update(&content.body);
            tokio::task::yield_now().await;
        }
        Ok(Some(hex::encode(digest.finish()) == *expected))
    }
}

/// What has come since the pieces were listed may be one of them, sent again.
fn has_mail_after(office: &Office, (from, channel): &Source, order: u64) -> Result<bool> {
    let channels = Some(std::slice::from_ref(channel));
    let filter = InboxFilter { channels, from: Some(*from), after: Some(order), ..Default::default() };
    Ok(!office.reader().list_inbox(filter, 1)?.is_empty())
}

/// Only messages of these lengths are read.
async fn pieces_from(office: &Office, source: &Source, lengths: &BTreeSet<u32>) -> Result<Vec<(OldPiece, InboxRow)>> {
    let channels = Some(std::slice::from_ref(&source.1));
    let (mut filter, mut pieces) = (InboxFilter { channels, from: Some(source.0), ..Default::default() }, Vec::new());
    loop {
        let rows = office.reader().list_inbox(filter, PAGE)?;
        let Some(last) = rows.last() else { return Ok(pieces) };
        filter.after = Some(last.message.order);
        for row in rows.into_iter().filter(|row| lengths.contains(&row.message.body_len)) {
            pieces.extend(piece_in(office, &row).await?.map(|piece| (piece, row)));
        }
        tokio::task::yield_now().await;
    }
}

async fn piece_in(office: &Office, row: &InboxRow) -> Result<Option<OldPiece>> {
    // One that is damaged is looked at again once it has been healed.
    if row.is_file() || row.message.damaged {
        return Ok(None);
    }
    let envelope = office.envelopes(std::slice::from_ref(row)).await.remove(0)?;
    Ok(envelope.and_then(|envelope| OldPiece::of(&envelope, row.message.body_len)))
}
