//! Saves each message in `in/OFFICE` once, also if an importer takes the file while this process is down.
//!
//! A message is written to a draft, then marked as whole, moved into place, collected and unmarked. So a mark with no
//! draft proves that its file has been handed over. Its id then moves to the lists in [`handed`].

use super::{OWN, SHARED, folder_of, handed, make_folder, move_unless_taken};
use crate::client::{Client, LONGEST_WAIT};
use crate::mail::recv::{Item, file_name};
use crate::mail::worker::Worker;
use crate::output::plain;
use anyhow::{Context, Result};
use splitmesh_api::InboxEntry;
use splitmesh_durable::sync_name;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

pub const ARRIVING: &str = ".arriving";

/// Returns once nothing has come for a while.
pub fn save_all(client: &Client, root: &Path, channel: &str) -> Result<()> {
    forget_collected(client, root)?;
    while let Some((Item { entry, .. }, ())) =
        Worker::default().handle_next(client, Some(channel), LONGEST_WAIT, |item, _| save(client, root, item))?
    {
        client.collect([&entry.id], None)?;
        Arrival::of(root, &entry.id).forget()?;
    }
    Ok(())
}

struct Arrival<'a> {
    root: &'a Path,
    id: &'a str,
    draft: PathBuf,
    mark: PathBuf,
}

impl<'a> Arrival<'a> {
    fn of(root: &'a Path, id: &'a str) -> Self {
        let draft = root.join(ARRIVING).join(id);
        Self { root, id, mark: draft.with_extension("whole"), draft }
    }

    fn write(&self, client: &Client, item: &Item) -> Result<()> {
        let mut file = File::create(&self.draft)?;
        item.read(client, |bytes| Ok(file.write_all(bytes)?))?;
        file.sync_all()?;
        Ok(sync_name(&self.draft)?)
    }

    fn forget(self) -> std::io::Result<()> {
        if self.mark.try_exists()? && !self.draft.try_exists()? {
            handed::add(self.root, self.id)?;
        }
        [self.mark, self.draft].iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
    }
}

fn save(client: &Client, root: &Path, item: &Item) -> Result<()> {
    if handed::has(root, &item.entry.id).context("cannot read the list of files that have arrived")? {
        remark!("{} has come again, and is not saved twice", item.entry.id);
        return Ok(());
    }
    let arrival = Arrival::of(root, &item.entry.id);
    if !arrival.mark.try_exists()? {
        // Half a file must not keep a full disk from smaller ones.
        let written = arrival.write(client, item).inspect_err(|_| drop(fs::remove_file(&arrival.draft)));
        written.with_context(|| format!("cannot save it in {}", root.display()))?;
        File::create(&arrival.mark)?;
    }
    sync_name(&arrival.mark)?;
    if arrival.draft.try_exists()? {
        let path =
            move_into_place(&arrival.draft, root, &item.entry).context("cannot move it to its sender's folder")?;
        remark!("{} has arrived as {}", item.entry.id, plain(&path.to_string_lossy()));
    }
    Ok(())
}

fn move_into_place(draft: &Path, root: &Path, entry: &InboxEntry) -> Result<PathBuf> {
    // It may be a thief's, and no importer would know.
    let tray = root.join(if entry.sender_revoked { "suspect" } else { "in" });
    let folder = tray.join(folder_of(&entry.from));
    make_folder(&tray, OWN).and_then(|()| make_folder(&folder, SHARED))?;
    let mut attempt = 0;
    loop {
        let path = folder.join(file_name(entry.filename.as_deref(), &entry.id, attempt));
        if move_unless_taken(draft, &path)? {
            return Ok(path);
        }
        attempt += 1;
    }
}

fn forget_collected(client: &Client, root: &Path) -> Result<()> {
    for entry in fs::read_dir(root.join(ARRIVING))? {
        let path = entry?.path();
        let id = path.file_stem().unwrap_or_default().to_string_lossy();
        if client.has_left_inbox(&id) {
            Arrival::of(root, &id).forget()?;
        }
    }
    Ok(())
}
