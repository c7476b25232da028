//! Hands a large file over under an idempotency key, so that neither a retry nor the same command sends it twice.

use super::input::LargeFile;
use super::old_pieces;
use crate::client::{self, Client, Draft};
use crate::output;
use anyhow::{Context, Result};
use splitmesh_api::{Code, Message, Receipt, State};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Long enough for the office to restart.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

/// Keeps the key of a file that was given none, until its command has succeeded.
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

    fn recall(&self) -> Result<Option<String>> {
        let read = |path: &Path| match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            key => key.map(Some).with_context(|| format!("cannot read {}", path.display())),
        };
        self.0.as_deref().map_or(Ok(None), read)
    }

    fn record_new_key(&self) -> Result<String> {
        let key = format!("send:{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?);
        if let Some(path) = &self.0 {
            splitmesh_durable::replace(path, splitmesh_durable::Access::Private, key.as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(key)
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
    if let Some(key) = note.recall()?
        && !client.sent_under(&key)?.as_ref().is_some_and(is_certainly_lacking)
    {
        match upload(client, &Draft { key: Some(&key), ..*draft }, file) {
            // Other bytes, in a file whose size and time are as they were.
            Err(error) if client::code_of(&error) == Some(Code::IdempotencyConflict) => {}
            outcome => return outcome,
        }
    }
    upload(client, &Draft { key: Some(&note.record_new_key()?), ..*draft }, file)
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
