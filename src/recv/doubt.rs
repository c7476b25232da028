//! Messages that a reader which was cut off may have handed over. Only the user can know whether it did.

use super::items::Item;
use crate::client::Client;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
use std::path::PathBuf;

pub fn refuse_any<'a>(in_doubt: impl Iterator<Item = &'a Item>) -> Result<()> {
    let lines: Vec<_> = in_doubt.map(super::summary).collect();
    ensure!(
        lines.is_empty(),
        "an earlier `recv` was cut off, and may have handed these over. Remove each that you have with `--discard ID`, \
        and take the others with `--again`:\n{}",
        lines.join("\n")
    );
    Ok(())
}

const PREFIX: &str = "piping-";

/// Empty files in the office's folder, each from before a message is written to a pipe until it is collected.
pub struct PipeNotes<'a> {
    client: &'a Client,
    abandoned: BTreeSet<PathBuf>,
}

impl<'a> PipeNotes<'a> {
    /// Call with the turn. It waits for readers that are still at work, whose turns a restart of the office has ended.
    pub fn read(client: &'a Client) -> Self {
        let entries = fs::read_dir(&client.dir).into_iter().flatten().flatten();
        let notes = entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)).map(|it| it.path());
        let stays = |note: &PathBuf| {
            let _unlocked = File::open(note).and_then(|note| note.lock_shared());
            note.exists()
        };
        Self { client, abandoned: notes.filter(stays).collect() }
    }

    /// Keyed, since an id names its sender.
    fn path(client: &Client, item: &Item) -> PathBuf {
        let name = blake3::derive_key("splitmesh piping", format!("{} {}", client.token, item.entry.id).as_bytes());
        client.dir.join(format!("{PREFIX}{}", hex::encode(&name[..16])))
    }

    pub fn has(&self, item: &Item) -> bool {
        self.abandoned.contains(&Self::path(self.client, item))
    }

    /// Others wait for the note while the file that this gives is open.
    pub fn write(&self, item: &Item) -> Result<Option<File>> {
        let path = Self::path(self.client, item);
        let lock = |note: File| note.lock().and_then(|()| splitmesh_durable::sync_name(&path)).map(|()| note);
        match File::create(&path).and_then(lock) {
            // Reading mail is how a full disk is freed, and a reader need not own the folder.
            Err(error)
                if matches!(error.kind(), StorageFull | QuotaExceeded | ReadOnlyFilesystem | PermissionDenied) =>
            {
                Ok(None)
            }
            note => note.map(Some).with_context(|| format!("cannot write {}, so the message is kept", path.display())),
        }
    }

    /// One that stays only costs a question.
    pub fn remove(client: &Client, item: &Item) {
        let _ = fs::remove_file(Self::path(client, item));
    }
}
