//! Messages that a reader which was cut off may have handed over. Only the user can know whether it did.

use super::items::Item;
use crate::client::Client;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::ErrorKind;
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

/// An empty file in the office's folder, from before a message is written to a pipe until it is collected.
pub struct PipeNote(PathBuf);

impl PipeNote {
    pub fn of(client: &Client, id: &str) -> Self {
        // Keyed, since an id names its sender.
        let name = blake3::derive_key("splitmesh piping", format!("{} {id}", client.token).as_bytes());
        Self(client.dir.join(format!("piping-{}", hex::encode(&name[..16]))))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    pub fn write(&self) -> Result<()> {
        match File::create(&self.0).and_then(|_| splitmesh_durable::sync_name(&self.0)) {
            // Reading mail is how that disk is freed.
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(()),
            outcome => outcome.with_context(|| format!("cannot write {}, so the message is kept", self.0.display())),
        }
    }

    /// One that stays only costs a question.
    pub fn remove(&self) {
        let _ = std::fs::remove_file(&self.0);
    }
}
