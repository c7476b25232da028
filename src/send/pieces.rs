//! Hands a large file to the office piece by piece, and takes up where an earlier `send` of it stopped.

use super::input::{LargeFile, Version};
use crate::client::{self, Client, Draft};
use crate::output;
use anyhow::{Context, Result, bail};
use splitmesh_node::api::{Piece, Receipt, State};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Long enough for the office to restart.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

/// One sending of one file. Its id makes each piece's idempotency key, so with the same id no piece goes twice.
pub struct Transfer {
    id: u128,
    /// Holds the id until the transfer has ended, for a file that was given no key.
    note: Option<PathBuf>,
}

impl Transfer {
    pub fn begin(client: &Client, dir: &Path, draft: &Draft, file: &LargeFile) -> Result<Self> {
        // Keyed, so that neither an id nor a note's name confirms a guess at what was sent.
        let hash = |text: &str| blake3::derive_key("splitmesh transfer", format!("{} {text}", client.token).as_bytes());
        let mut fresh = [0; 16];
        getrandom::fill(&mut fresh)?;
        let (id, note) = match (draft.key, &file.origin) {
            (Some(key), _) => (*blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("16 of 32"), None),
            (None, None) => (fresh, None),
            (None, Some((_, version))) => {
                let note = dir.join(format!("sending-{}", hex::encode(&hash(&format!("{version:?} {draft:?}"))[..16])));
                (recall_or_record(&note, fresh)?, Some(note))
            }
        };
        Ok(Self { id: u128::from_be_bytes(id), note })
    }

    /// One receipt for each piece.
    pub fn hand_over(&self, client: &Client, draft: &Draft, mut file: LargeFile) -> Result<Vec<Receipt>> {
        let content_type = draft.content_type.map(str::to_owned);
        let mut piece = Piece { file: self.id, index: 0, size: file.size, content_type };
        let progress = output::bar(file.size, "to the office");
        let (mut receipts, mut body) = (Vec::<Receipt>::new(), Vec::new());
        while piece.index < piece.count() {
            body.clear();
            (&mut file.bytes).take(piece.bytes()).read_to_end(&mut body).context("cannot read the file")?;
            if let Some((origin, version)) = &file.origin
                && (Version::of(&origin.metadata()?) != *version || body.len() as u64 != piece.bytes())
            {
                return self.give_up(client, &receipts, "the file changed while it was being sent");
            }
            let receipt = self.send_piece(client, &Draft { body: &body, ..*draft }, &piece);
            receipts.push(receipt.with_context(|| self.stopped_at(draft, &piece))?);
            progress.inc(piece.bytes());
            piece.index += 1;
        }
        let any = |states: &[State]| receipts.iter().any(|receipt| states.contains(&receipt.state));
        if self.note.is_some() && any(&[State::Collected]) && any(&[State::Waiting, State::Sending, State::Held]) {
            return self.give_up(client, &receipts, "the recipient has removed the pieces that it had");
        }
        Ok(receipts)
    }

    fn give_up<T>(&self, client: &Client, receipts: &[Receipt], cause: &str) -> Result<T> {
        // Those that have been delivered are past cancelling, and never make a whole file.
        receipts.iter().rev().for_each(|receipt| drop(client.cancel(&receipt.id)));
        self.end()?;
        bail!("{cause}, so it will not arrive whole: the same command now sends it afresh")
    }

    fn send_piece(&self, client: &Client, draft: &Draft, piece: &Piece) -> Result<Receipt> {
        let (content_type, mut key, began) = (piece.to_string(), piece.idempotency_key(), Instant::now());
        loop {
            match client.send(&Draft { content_type: Some(&content_type), key: Some(&key), ..*draft }) {
                Ok(failed) if failed.state == State::Failed && self.note.is_some() => {
                    key = format!("after:{}", failed.id)
                }
                Err(error) if piece.index > 0 && client::may_pass(&error) && began.elapsed() < PATIENCE => {
                    std::thread::sleep(PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    fn stopped_at(&self, draft: &Draft, piece: &Piece) -> String {
        let can_resume = piece.index > 0 && (draft.key.is_some() || self.note.is_some());
        let advice = if can_resume { " (the same command carries on from there)" } else { "" };
        format!("stopped at piece {} of {}{advice}", piece.index + 1, piece.count())
    }

    /// After this, the same command sends the file anew.
    pub fn end(&self) -> Result<()> {
        match self.note.as_ref().map(std::fs::remove_file) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn recall_or_record(note: &Path, fresh: [u8; 16]) -> Result<[u8; 16]> {
    if let Ok(Ok(earlier)) = std::fs::read(note).map(<[u8; 16]>::try_from) {
        return Ok(earlier);
    }
    splitmesh_durable::replace(note, splitmesh_durable::Access::Private, &fresh)
        .with_context(|| format!("cannot write {}", note.display()))?;
    Ok(fresh)
}
