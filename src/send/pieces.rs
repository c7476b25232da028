//! Hands a large file to the office piece by piece, and takes up where an earlier `send` of it stopped.

use super::input::{LargeFile, Version};
use super::tries::{Tries, Try, is_given_up};
use crate::client::{self, Client, Draft, Guard};
use crate::output;
use anyhow::{Context, Result, bail};
use splitmesh_api::{Code, FileDigest, Message, Piece, Receipt, State};
use splitmesh_protocol::MessageId;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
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
    /// The note was there, so an earlier `send` may have handed pieces over.
    is_resumed: bool,
    /// The highest number of any piece's try. The note has it, since the keys of lower ones expire first.
    last_try: u32,
    /// Those of the pieces that this `send` has handed over.
    keys: Vec<String>,
    count: u32,
}

fn id_under(key: &str) -> [u8; 16] {
    *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("16 of 32")
}

fn key_of_piece(id: u128, index: u32, number: u32) -> String {
    if number == 0 { format!("piece:{id:032x}:{index}") } else { format!("piece:{id:032x}:{index}:{number}") }
}

/// The key of the first piece of a file that is sent under `key`.
pub fn first_key(key: &str) -> String {
    key_of_piece(u128::from_be_bytes(id_under(key)), 0, 0)
}

impl Transfer {
    pub fn begin(client: &Client, dir: &Path, draft: &Draft, file: &LargeFile) -> Result<Self> {
        // Keyed, so that neither an id nor a note's name confirms a guess at what was sent.
        let hash = |text: &str| blake3::derive_key("splitmesh transfer", format!("{} {text}", client.token).as_bytes());
        let mut fresh = [0; 16];
        getrandom::fill(&mut fresh)?;
        let ((id, last_try), note) = match (draft.key, &file.origin) {
            (Some(key), _) => ((id_under(key), 0), None),
            (None, None) => ((fresh, 0), None),
            (None, Some((_, version))) => {
                let note = dir.join(format!(
                    "sending-{}",
                    hex::encode(&hash(&format!("{version:?} {:?} {draft:?}", file.sha256))[..16])
                ));
                (recall_or_record(&note, fresh)?, Some(note))
            }
        };
        Ok(Self {
            id: u128::from_be_bytes(id),
            is_resumed: note.is_some() && id != fresh,
            note,
            has_key: draft.key.is_some(),
            last_try,
            keys: Vec::new(),
            count: file.size.div_ceil(Piece::LEN) as u32,
        })
    }

    /// Returns the file as one message, and its pieces.
    pub fn hand_over(
        &mut self,
        client: &Client,
        draft: &Draft,
        mut file: LargeFile,
    ) -> Result<(Message, Vec<Receipt>)> {
        let earlier = if self.is_resumed { self.tries(client, false)? } else { Tries::default() };
        let repeated = self.plan_repeats(client, &earlier)?;
        // All go where the first went, since a name may pass to another office at any moment.
        let mut to = earlier.all().next().map(|first| recipient_of(&first.message.id)).transpose()?;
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
                return self.give_up_changed(client);
            }
            let key = match (repeated.get(&piece.index), earlier.latest(piece.index)) {
                (Some(number), _) => key_of_piece(self.id, piece.index, *number),
                (None, Some(latest)) => latest.key.clone(),
                (None, None) => key_of_piece(self.id, piece.index, 0),
            };
            // The same key may have sent the file while it was small enough for one message.
            let guard = Guard { rival: draft.key.filter(|_| piece.index == 0), recipient_id: to };
            let fills_a_gap = (piece.index..self.count).any(|index| earlier.latest(index).is_some());
            let send = |piece: &Piece| {
                let content_type = piece.to_string();
                let draft = Draft { body: &body, content_type: Some(&content_type), key: Some(&key), ..*draft };
                let send = if fills_a_gap { Client::resend_piece } else { Client::send_guarded };
                patiently(piece.index > 0, || send(client, &draft, guard))
            };
            let mut receipt = send(&piece);
            if piece.index == 0 && receipt.as_ref().is_err_and(is_conflict) {
                // Version 0.3 described the same file without its digest.
                piece = Piece { file: self.id, sha256: None, ..piece };
                receipt = send(&piece);
            }
            receipts.push(receipt.with_context(|| self.stopped_at(draft, &piece))?);
            self.keys.push(key);
            to = Some(recipient_of(&receipts[0].id)?);
            progress.inc(piece.bytes());
            piece.index += 1;
        }
        Ok((patiently(true, || client.bundle(&earlier.file_of(&receipts)))?, receipts))
    }

    /// Asks by key, since the id of a file's last piece gives the state of the whole.
    fn tries(&self, client: &Client, has_answered: bool) -> Result<Tries> {
        let mut pieces = Vec::new();
        for index in 0..self.count {
            let mut tries = Vec::new();
            for number in 0.. {
                let (mut key, before) = (key_of_piece(self.id, index, number), tries.len());
                while let Some(message) = patiently(has_answered || index > 0, || client.sent_under(&key))? {
                    // The key under which version 0.4 sent a piece again.
                    let next = format!("after:{}", message.id);
                    tries.push(Try { key: std::mem::replace(&mut key, next), number, message });
                }
                if tries.len() == before && number >= self.last_try {
                    break;
                }
            }
            pieces.push(tries);
        }
        Ok(Tries(pieces))
    }

    /// The pieces to send again, and the numbers of their tries, which are noted first.
    fn plan_repeats(&mut self, client: &Client, earlier: &Tries) -> Result<BTreeMap<u32, u32>> {
        if earlier.has_lost_piece() {
            return self.give_up(client, earlier, "the recipient has lost some pieces");
        }
        let repeated = BTreeMap::from_iter(earlier.to_repeat());
        let is_stopped = !repeated.is_empty() || earlier.last_lacking().is_some() && !client.spares_give_way;
        if is_stopped && earlier.lacks_a_spare() {
            return self.give_up(client, earlier, "the office has dropped its copy of some pieces");
        }
        if let Some((note, &last)) = self.note.as_ref().zip(repeated.values().max().filter(|it| **it > self.last_try)) {
            record(note, &[&self.id.to_be_bytes()[..], &last.to_be_bytes()].concat())?;
            self.last_try = last;
        }
        Ok(repeated)
    }

    /// Pieces that stay collected without the others were discarded, or taken by a reader that joins them itself. Only the
    /// recipient knows which, so nothing is cancelled. If that was so before this `send`, it may have sent only a tail.
    pub fn check_none_removed(&self, client: &Client, pieces: &[Receipt], has_waited: bool) -> Result<()> {
        const DOUBT: &str = "the recipient has removed the pieces that came first. It has the file only if its program \
            collects pieces one by one, so ask it";
        let was_taken_before = pieces.iter().any(|piece| piece.state == State::Collected);
        if !(was_taken_before || has_waited) || !self.stays_partly_collected(client, pieces)? {
            return Ok(());
        }
        if was_taken_before {
            self.end()?;
            bail!("{DOUBT}. If it has discarded them, {}", self.way_to_start_afresh());
        }
        eprintln!("splitmesh: all of it has been delivered, but {DOUBT}");
        Ok(())
    }

    /// A piece that was given up shows nothing, since it or another try of it may have arrived.
    fn stays_partly_collected(&self, client: &Client, pieces: &[Receipt]) -> Result<bool> {
        let state = |(key, piece): (&String, &Receipt)| {
            let own = || match client.sent_under(key) {
                Ok(Some(message)) => Ok(message),
                Err(error) if client::code_of(&error) != Some(Code::BadRequest) => Err(error),
                // Its key has expired, or an office of 0.4 has yet to restart.
                _ => client.message(&piece.id, Duration::ZERO),
            };
            Ok(patiently(true, own)?.state)
        };
        let began = Instant::now();
        loop {
            let mut states = self.keys.iter().zip(pieces).map(state).collect::<Result<Vec<_>>>()?;
            states.retain(|state| !is_given_up(*state));
            if !states.contains(&State::Collected) || states.iter().all(|state| *state == State::Collected) {
                return Ok(false);
            }
            if began.elapsed() >= COLLECTING {
                return Ok(true);
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn give_up_changed<T>(&self, client: &Client) -> Result<T> {
        const CAUSE: &str = "the file changed while it was being sent";
        // Until a piece has been accepted under it, a key may be that of another file.
        if self.has_key && self.keys.is_empty() {
            bail!("the file changed while it was being read, so nothing was sent this time: repeat the command");
        }
        let tries = self.tries(client, true)?;
        if tries.all().next().is_some() && tries.last_lacking().is_none() {
            self.end()?;
            bail!("{CAUSE} again. An earlier `send` has handed all of it over as it was, and that is not stopped");
        }
        self.give_up(client, &tries, CAUSE)
    }

    /// For a file that certainly lacks a piece, so that nobody needs the spares of the others.
    fn give_up<T>(&self, client: &Client, tries: &Tries, cause: &str) -> Result<T> {
        self.end()?;
        tries.all().rev().for_each(|it| drop(client.cancel_with_spare(&it.message.id)));
        bail!("{cause}, so it will not arrive whole: {}", self.way_to_start_afresh())
    }

    fn way_to_start_afresh(&self) -> &str {
        if self.has_key { "send it under a new key" } else { "the same command now sends it afresh" }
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

fn recipient_of(id: &str) -> Result<OfficeId> {
    Ok(id.parse::<MessageId>().ok().context("the office's answer has no message's id")?.to)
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

/// A transfer's id, and the number of its last try.
fn recall_or_record(note: &Path, fresh: [u8; 16]) -> Result<([u8; 16], u32)> {
    let earlier = match std::fs::read(note) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        earlier => earlier.with_context(|| format!("cannot read {}", note.display()))?,
    };
    match earlier.split_first_chunk() {
        Some((id, last_try)) => Ok((*id, last_try.try_into().map_or(0, u32::from_be_bytes))),
        None => record(note, &fresh).map(|()| (fresh, 0)),
    }
}

fn record(note: &Path, bytes: &[u8]) -> Result<()> {
    splitmesh_durable::replace(note, splitmesh_durable::Access::Private, bytes)
        .with_context(|| format!("cannot write {}", note.display()))
}
