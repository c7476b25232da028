//! The recovery keys that offices lodge as they join, and `splitmesh delegate recovery`.

use super::book::{read_sealed, write_sealed};
use crate::admin::{Report, delegate};
use anyhow::{Context, Result};
use serde_json::json;
use splitmesh_invitation::Application;
use splitmesh_node::folder::{Folder, encode_recovery_key};
use splitmesh_roster::{Identity, PublicKey};
use splitmesh_store::DiskKey;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct RecoveryArgs {
    /// The folder of the delegate's key that approved the office. That may have been retired since
    #[arg(long)]
    dir: PathBuf,
    /// The office. This gives the recovery key of its last key that was revoked or succeeded
    #[arg(required_unless_present = "key", conflicts_with = "key")]
    name: Option<String>,
    /// Instead, the public key that the office had
    #[arg(long)]
    key: Option<PublicKey>,
}

fn path(dir: &Path, office: PublicKey) -> PathBuf {
    dir.join("recovery").join(office.to_string())
}

/// Each has a file of its own, which is never written again or forgotten.
pub fn lodge(dir: &Path, delegate: &Identity, application: &Application) -> Result<()> {
    let path = path(dir, application.key);
    if path.try_exists()? {
        return Ok(splitmesh_durable::sync_name(&path)?);
    }
    write_sealed(&path, delegate, &(application.key, application.recovery_key().0))
}

pub fn run(RecoveryArgs { dir, name, key }: RecoveryArgs) -> Result<Report> {
    let folder = Folder::at(&dir);
    let last_void_key = || {
        let roster = folder.roster()?;
        let (_, office) = delegate::find(&roster, name.as_deref().unwrap_or_default())?;
        let key = if office.revoked { Some(&office.key) } else { office.former_keys.last() };
        key.copied().context("that office still has its first key, and only a successor needs its recovery key")
    };
    let key = key.map_or_else(last_void_key, Ok)?;
    let lodged = read_sealed::<(PublicKey, [u8; 32])>(&path(&dir, key), &folder.identity()?)?;
    let (_, recovery_key) = lodged.filter(|(own, _)| *own == key).with_context(|| {
        format!(
            "no recovery key is lodged here for {key}: it was enrolled by hand, approved by another key of the delegate, \
             or approved after the backup that this folder comes from"
        )
    })?;
    let text = encode_recovery_key(&DiskKey(recovery_key));
    Ok(Report::new(&text, json!({ "key": key.to_string(), "recovery_key": text })))
}
