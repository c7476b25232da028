//! Files that appear whole or not at all, readable only by their owner.

use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use tempfile::NamedTempFile;

/// Has `fill` write a new file. Nothing is overwritten.
pub fn create<T>(path: &Path, fill: impl FnOnce(&mut File) -> Result<T>) -> Result<T> {
    ensure!(path.symlink_metadata().is_err(), "{} exists already; choose another name", path.display());
    let mut draft = draft_for(path)?;
    let filled = fill(draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path).map_err(|failed| failed.error).with_context(|| cannot_write(path))?;
    File::open(folder_of(path))?.sync_all()?;
    Ok(filled)
}

pub fn replace_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let mut draft = draft_for(path)?;
    draft.write_all(format!("{}\n", serde_json::to_string_pretty(value)?).as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(path).map_err(|failed| failed.error).with_context(|| cannot_write(path))?;
    Ok(File::open(folder_of(path))?.sync_all()?)
}

/// A hidden file in `folder`, deleted unless it is given a name.
pub fn draft_in(folder: &Path) -> std::io::Result<NamedTempFile> {
    tempfile::Builder::new().prefix(".splitmesh-").tempfile_in(folder)
}

fn draft_for(path: &Path) -> Result<NamedTempFile> {
    draft_in(folder_of(path)).with_context(|| cannot_write(path))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
