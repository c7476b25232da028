//! Hands a large file over under an idempotency key, so that neither a retry nor the same command sends it twice.

use super::input::LargeFile;
use super::old_pieces;
use crate::client::{self, Client, Draft};
use crate::output;
use anyhow::{Context, Result, bail};
use splitmesh_api::{Code, Message, Receipt, State};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Long enough for the office to restart.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);
const SHORTEST_LIFE_OF_KEY: Duration = Duration::from_secs(24 * 3600);

/// Keeps the key of a file that was given none, and then its id, until its command has succeeded.
pub struct Note(Option<PathBuf>);

impl Note {
    pub fn of(client: &Client, draft: &Draft, file: &LargeFile) -> Self {
        Self(file.version().filter(|_| draft.key.is_none()).map(|version| {
            // Keyed, so that the name confirms no guess at what was sent.
            let name =
                blake3::derive_key("splitmesh transfer", format!("{} {version:?} {draft:?}", client.token).as_bytes());
            client.dir.join(format!("sending-{}", hex::encode(&name[..16])))
        }))
    }

    fn recall(&self) -> Result<Option<EarlierTry>> {
        let Some(path) = &self.0 else { return Ok(None) };
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (mut lines, age) = (text.lines().map(str::to_owned), path.metadata()?.modified()?.elapsed());
        let (key, id, digest) = (lines.next().unwrap_or_default(), lines.next(), lines.next());
        Ok(Some(EarlierTry { key, accepted: id.zip(digest), age: age.unwrap_or_else(|ahead| ahead.duration()) }))
    }

    fn record(&self, lines: &[&str]) -> Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        splitmesh_durable::replace(path, splitmesh_durable::Access::Private, lines.join("\n").as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// After this, the same command sends the file anew.
    pub fn remove(self) -> Result<()> {
        match self.0.map(std::fs::remove_file) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

pub fn hand_over(client: &Client, draft: &Draft, file: &mut LargeFile, note: &Note) -> Result<Receipt> {
    // An office that is off from the start is not waited for.
    client.stream("token", &[])?;
    if let Some(key) = draft.key {
        return old_pieces::sent_earlier(client, draft, key, file)?.map_or_else(|| upload(client, draft, file), Ok);
    }
    let digest = file.digest().map(|digest| digest.to_string()).unwrap_or_default();
    // Keyed, so that the note confirms no guess at the bytes.
    let digest =
        hex::encode(blake3::derive_key("splitmesh sent bytes", format!("{} {digest}", client.token).as_bytes()));
    let mut send_under = |key: &str| {
        // Without the id, the next try can only ask.
        upload(client, &Draft { key: Some(key), ..*draft }, file)
            .inspect(|sent| _ = note.record(&[key, &sent.id, &digest]))
    };
    if let Some(earlier) = note.recall()? {
        let sent = client.sent_under(&earlier.key)?;
        if sent.is_none()
            && let Some(receipt) = earlier.without_its_key(client, &digest)?
        {
            return Ok(receipt);
        }
        if sent.map_or(earlier.accepted.is_none(), |sent| !is_certainly_lacking(&sent)) {
            match send_under(&earlier.key) {
                // Other bytes, in a file whose size and time are as they were.
                Err(error) if client::code_of(&error) == Some(Code::IdempotencyConflict) => {}
                outcome => return outcome,
            }
        }
    }
    let key = format!("send:{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?);
    note.record(&[&key])?;
    send_under(&key)
}

struct EarlierTry {
    key: String,
    /// Its message's id, and a digest of the bytes.
    accepted: Option<(String, String)>,
    age: Duration,
}

impl EarlierTry {
    /// For one whose key is not in force, since it has lapsed or was never used. `None` if the file is to be sent.
    fn without_its_key(&self, client: &Client, digest: &str) -> Result<Option<Receipt>> {
        match &self.accepted {
            None if self.age < SHORTEST_LIFE_OF_KEY => return Ok(None),
            None => {}
            Some((_, sent)) if sent != digest => return Ok(None),
            Some((id, _)) => match client.message(id, Duration::ZERO) {
                Err(error) if client::code_of(&error) == Some(Code::UnknownMessage) => {}
                Ok(message) if is_certainly_lacking(&message) => return Ok(None),
                message => return message.map(|Message { id, state, .. }| Some(Receipt { id, state })),
            },
        }
        bail!(
            "the same command may have sent this file over a day ago, and the office can no longer tell. Ask its \
             recipient. If it has not come, send it under a new --key"
        )
    }
}

fn is_certainly_lacking(message: &Message) -> bool {
    let never_left = message.state == State::Overdue && message.copy_erased;
    never_left || message.has_failed() && !message.maybe_delivered || message.is_lost()
}

/// Outlasts a restart of the office.
fn upload(client: &Client, draft: &Draft, file: &mut LargeFile) -> Result<Receipt> {
    let (size, mut first_failure) = (file.size, None);
    let progress = output::bar(size, "to the office");
    loop {
        progress.set_position(0);
        match client.send_stream(draft, size, progress.wrap_read(file.bytes()?)) {
            Err(error)
                if client::may_pass(&error) && first_failure.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                std::thread::sleep(PAUSE);
            }
            outcome => return outcome,
        }
    }
}
