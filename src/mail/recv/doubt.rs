//! Messages that a reader which was cut off may have handed over. Only the user can know whether it did.

use super::scan::Item;
use crate::client::Client;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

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
/// The note of a reader that saves files, which names those that it may have handed over.
const SAVER: &str = "piping-to-files";

pub struct SaverNote<'a> {
    client: &'a Client,
    file: Option<File>,
}

impl SaverNote<'_> {
    /// If the write fails, the note is left empty or cut short, which puts all in doubt.
    pub fn name_only<'a>(&self, items: impl IntoIterator<Item = &'a Item>) {
        let Some(file) = &self.file else { return };
        let names = Vec::from_iter(items.into_iter().map(|item| PipeNotes::name(self.client, item))).join(" ") + "\n";
        let _ = file.set_len(0).and_then(|()| file.write_all_at(names.as_bytes(), 0));
    }
}

/// Empty files in the office's folder, each from before a message is written to a pipe until it is collected.
pub struct PipeNotes<'a> {
    client: &'a Client,
    abandoned: BTreeSet<PathBuf>,
    /// Ends the name of this turn's note, since a reader that has lost its turn may write one of the same message.
    own: u64,
}

impl<'a> PipeNotes<'a> {
    /// Call with the turn. It waits for readers that are still at work, whose turns a restart of the office has ended.
    pub fn read(client: &'a Client) -> Result<Self> {
        let stays = |note: &PathBuf| {
            let _unlocked = File::open(note).and_then(|note| note.lock_shared());
            if note.file_stem().is_some_and(|stem| stem == SAVER) {
                let _ = fs::remove_file(note);
            }
            note.exists()
        };
        let abandoned = Self::all(client).filter(stays).map(|note| note.with_extension("")).collect();
        Ok(Self { client, abandoned, own: getrandom::u64()? })
    }

    fn all(client: &Client) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&client.dir).into_iter().flatten().flatten();
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)).map(|it| it.path())
    }

    fn own_path(&self, item: &Item) -> PathBuf {
        Self::stem(self.client, item).with_extension(format!("{:016x}", self.own))
    }

    /// Keyed, since an id names its sender.
    fn name(client: &Client, item: &Item) -> String {
        let name = blake3::derive_key("splitmesh piping", format!("{} {}", client.token, item.entry.id).as_bytes());
        hex::encode(&name[..16])
    }

    fn stem(client: &Client, item: &Item) -> PathBuf {
        client.dir.join(format!("{PREFIX}{}", Self::name(client, item)))
    }

    pub fn has(&self, item: &Item) -> bool {
        self.abandoned.contains(&Self::stem(self.client, item))
    }

    /// Without waiting for any reader.
    pub fn may_have_handed_over(client: &Client, item: &Item) -> bool {
        // A full disk or a power cut can leave a part of the list.
        let lacks_it = |names: String| names.ends_with('\n') && !names.contains(&Self::name(client, item));
        Self::all(client).any(|note| match note.with_extension("") {
            stem if stem == client.dir.join(SAVER) => !fs::read_to_string(note).is_ok_and(lacks_it),
            stem => stem == Self::stem(client, item),
        })
    }

    /// Others wait for the note while the file that this gives is open.
    pub fn write(&self, item: &Item) -> Result<Option<File>> {
        let path = self.own_path(item);
        Self::create_locked(&path, || splitmesh_durable::sync_name(&path))
    }

    /// Has the next reader wait until `work` has ended. All of `items` are in doubt until that says which are.
    pub fn while_saving<T>(
        &self,
        items: Vec<Item>,
        work: impl FnOnce(Vec<Item>, &SaverNote) -> Result<T>,
    ) -> Result<T> {
        let path = self.client.dir.join(format!("{SAVER}.{:016x}", self.own));
        let note = SaverNote { client: self.client, file: Self::create_locked(&path, || Ok(()))? };
        note.name_only(&items);
        let outcome = work(items, &note);
        let _ = fs::remove_file(path);
        outcome
    }

    fn create_locked(path: &Path, sync: impl FnOnce() -> std::io::Result<()>) -> Result<Option<File>> {
        match File::create(path).and_then(|note| note.lock().and_then(|()| sync()).map(|()| note)) {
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
    pub fn take_back(&self, item: &Item) {
        let _ = fs::remove_file(self.own_path(item));
    }

    /// Every reader's, once the message has been collected.
    pub fn remove(client: &Client, item: &Item) {
        let stem = Self::stem(client, item);
        Self::all(client).filter(|note| note.with_extension("") == stem).for_each(|note| drop(fs::remove_file(note)));
    }
}
