//! Hands a large file to the office piece by piece, and takes up where an earlier `send` of it stopped.

use super::input::{LargeFile, Version};
use crate::client::{self, Client, Draft, Guard};
use crate::output;
use anyhow::{Context, Result, bail};
use splitmesh_node::api::{Code, FileDigest, Message, Piece, Receipt, State};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Reason;
use splitmesh_roster::OfficeId;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Long enough for the office to restart.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);
/// For the word that a whole file has been collected to come for each of its pieces.
const COLLECTING: Duration = Duration::from_secs(10);

/// One sending of one file. Its id makes each piece's idempotency key, so with the same id no piece goes twice.
pub struct Transfer {
    id: u128,
    /// Holds the id until the transfer has ended, for a file that was given no key.
    note: Option<PathBuf>,
    has_key: bool,
}

fn id_under(key: &str) -> [u8; 16] {
    *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("16 of 32")
}

fn key_of_piece(id: u128, index: u32) -> String {
    format!("piece:{id:032x}:{index}")
}

/// The key of the first piece of a file that is sent under `key`.
pub fn first_key(key: &str) -> String {
    key_of_piece(u128::from_be_bytes(id_under(key)), 0)
}

impl Transfer {
    pub fn begin(client: &Client, dir: &Path, draft: &Draft, file: &LargeFile) -> Result<Self> {
        // Keyed, so that neither an id nor a note's name confirms a guess at what was sent.
        let hash = |text: &str| blake3::derive_key("splitmesh transfer", format!("{} {text}", client.token).as_bytes());
        let mut fresh = [0; 16];
        getrandom::fill(&mut fresh)?;
        let (id, note) = match (draft.key, &file.origin) {
            (Some(key), _) => (id_under(key), None),
            (None, None) => (fresh, None),
            (None, Some((_, version))) => {
                let note = dir.join(format!(
                    "sending-{}",
                    hex::encode(&hash(&format!("{version:?} {:?} {draft:?}", file.sha256))[..16])
                ));
                (recall_or_record(&note, fresh)?, Some(note))
            }
        };
        Ok(Self { id: u128::from_be_bytes(id), note, has_key: draft.key.is_some() })
    }

    /// Returns the file as one message, and its pieces.
    pub fn hand_over(&self, client: &Client, draft: &Draft, mut file: LargeFile) -> Result<(Message, Vec<Receipt>)> {
        let content_type = draft.content_type.map(str::to_owned);
        // Other bytes under the same key are another file, also to a reader that looks at no digest.
        let name = blake3::keyed_hash(&file.sha256, &self.id.to_be_bytes());
        let name = u128::from_be_bytes(*name.as_bytes().first_chunk().expect("16 of 32"));
        let mut piece = Piece { file: name, index: 0, size: file.size, sha256: Some(file.sha256), content_type };
        let progress = output::bar(file.size, "to the office");
        let (mut receipts, mut body, mut digest) = (Vec::<Receipt>::new(), Vec::new(), FileDigest::default());
        while piece.index < piece.count() {
            body.clear();
            (&mut file.bytes).take(piece.bytes()).read_to_end(&mut body).context("cannot read the file")?;
            digest.update(&body);
            let is_last = piece.index + 1 == piece.count();
            if let Some((origin, version)) = &file.origin
                && (Version::of(&origin.metadata()?) != *version
                    || body.len() as u64 != piece.bytes()
                    || is_last && std::mem::take(&mut digest).finish() != file.sha256)
            {
                return self.give_up(client, &receipts, "the file changed while it was being sent");
            }
            let draft = &Draft { body: &body, ..*draft };
            let mut receipt = self.send_piece(client, draft, &piece, &receipts);
            if piece.index == 0 && receipt.as_ref().is_err_and(is_conflict) {
                // Version 0.3 described the same file without its digest.
                piece = Piece { file: self.id, sha256: None, ..piece };
                receipt = self.send_piece(client, draft, &piece, &receipts);
            }
            receipts.push(receipt.with_context(|| self.stopped_at(draft, &piece))?);
            progress.inc(piece.bytes());
            piece.index += 1;
        }
        if receipts.iter().any(|piece| piece.state == State::Collected) {
            self.check_none_removed(client, &receipts)?;
        }
        Ok((patiently(true, || client.bundle(&receipts))?, receipts))
    }

    /// A reader collects a file's pieces together, so some that stay collected without the others were discarded.
    pub fn check_none_removed(&self, client: &Client, pieces: &[Receipt]) -> Result<()> {
        let state = |piece: &Receipt| Ok(patiently(true, || client.message(&piece.id, Duration::ZERO))?.state);
        let began = Instant::now();
        loop {
            let states = pieces.iter().map(state).collect::<Result<Vec<_>>>()?;
            if !states.contains(&State::Collected) || states.iter().all(|state| *state == State::Collected) {
                return Ok(());
            }
            if began.elapsed() >= COLLECTING {
                return self.give_up(client, pieces, "the recipient has removed the pieces that it had");
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn give_up<T>(&self, client: &Client, receipts: &[Receipt], cause: &str) -> Result<T> {
        // Those that have been delivered are past cancelling, and never make a whole file.
        receipts.iter().rev().for_each(|receipt| drop(client.cancel(&receipt.id)));
        self.end()?;
        let advice = if self.has_key { "send it under a new key" } else { "the same command now sends it afresh" };
        bail!("{cause}, so it will not arrive whole: {advice}")
    }

    fn send_piece(&self, client: &Client, draft: &Draft, piece: &Piece, earlier: &[Receipt]) -> Result<Receipt> {
        // It goes where the first piece went, since a name may pass to another office at any moment.
        let to = earlier.first().map(recipient_of).transpose()?;
        let (content_type, mut key) = (piece.to_string(), key_of_piece(self.id, piece.index));
        // The same key may have sent the file while it was small enough for one message.
        let mut guard = Guard { rival: draft.key.filter(|_| piece.index == 0), recipient_id: to };
        let mut send: fn(&Client, &Draft, Guard) -> _ = Client::send_guarded;
        loop {
            let draft = Draft { content_type: Some(&content_type), key: Some(&key), ..*draft };
            match patiently(piece.index > 0, || send(client, &draft, guard))? {
                failed if self.note.is_some() && patiently(true, || will_not_arrive(client, &failed))? => {
                    if earlier.first().map_or(Ok(false), |first| patiently(true, || has_no_spare(client, first)))? {
                        return self.give_up(client, earlier, "the office has dropped its copy of the first pieces");
                    }
                    (key, guard.recipient_id) = (format!("after:{}", failed.id), Some(recipient_of(&failed)?));
                    send = Client::resend_piece;
                }
                receipt => return Ok(receipt),
            }
        }
    }

    fn stopped_at(&self, draft: &Draft, piece: &Piece) -> String {
        let can_resume = piece.index > 0 && (draft.key.is_some() || self.note.as_deref().is_some_and(Path::exists));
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

/// An overdue piece may have arrived, unless it was given up unsent. Only then have its labels been erased. They are
/// also missing while they cannot be read, but a piece that is overdue for its deadline was never given up so.
fn will_not_arrive(client: &Client, piece: &Receipt) -> Result<bool> {
    let mut is_given_up = piece.state == State::Failed;
    if piece.state == State::Overdue {
        // The last piece's id stands for the whole file, but in a list.
        let Message { to, channel, .. } = client.message(&piece.id, Duration::ZERO)?;
        client.for_each_sent(&[("to", &to), ("channel", &channel), ("state", "overdue")], |listed| {
            let is_late = listed.reason.as_deref() == Some(Reason::Deadline.code());
            is_given_up |= listed.id == piece.id && listed.content_type.is_none() && !is_late;
            Ok(())
        })?;
    }
    Ok(is_given_up)
}

/// A file that was finished without it could not be sent again if its recipient lost it.
fn has_no_spare(client: &Client, piece: &Receipt) -> Result<bool> {
    let piece = client.message(&piece.id, Duration::ZERO)?;
    Ok(piece.state == State::Delivered && piece.pieces.is_none() && piece.content_type.is_none())
}

fn recipient_of(receipt: &Receipt) -> Result<OfficeId> {
    Ok(receipt.id.parse::<MessageId>().ok().context("the office's answer has no message's id")?.to)
}

fn is_conflict(error: &anyhow::Error) -> bool {
    client::code_of(error) == Some(Code::IdempotencyConflict)
}

/// Once the office has answered, a request outlasts its restart.
fn patiently<T>(has_answered: bool, request: impl Fn() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match request() {
            Err(error) if has_answered && client::may_pass(&error) && began.elapsed() < PATIENCE => {
                std::thread::sleep(PAUSE);
            }
            outcome => return outcome,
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
