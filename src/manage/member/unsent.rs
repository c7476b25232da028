//! `splitmesh member unsent`.

use crate::output::{self, count, plain, say};
use anyhow::{Context, Result, ensure};
use splitmesh_node::folder::Folder;
use splitmesh_store::{DiskKey, SentRow, Stage, Unsent};
use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

pub fn save(folder: &Folder, out: &Path) -> Result<()> {
    let _lock = folder.lock().context("this is for a folder that no longer runs")?;
    let (roster, key) = (folder.roster()?, DiskKey::of(&folder.identity()?));
    let unsent = Unsent::open(&folder.data_path(), &key).context("cannot read this folder's store")?;
    let (rows, mut unsaved) = (unsent.list()?, 0usize);
    DirBuilder::new().mode(0o700).create(out).with_context(|| format!("cannot create {}", out.display()))?;
    splitmesh_durable::sync_name(out)?;
    for row in &rows {
        let (id, to) = (row.id, roster.office(row.id.to).map_or("", |office| &office.name[..]));
        if Stage::from(row.progress) == Stage::Overdue {
            say!("{id} to {} was cancelled or is past its deadline, and is left out", plain(to));
        } else if let Err(error) = save_one(&unsent, row, to, out) {
            unsaved += 1;
            say!("{id} to {} is not saved: {error:#}", plain(to));
        } else {
            say!("{id} to {}", plain(to));
        }
    }
    folder.give_data_to_owner()?;
    ensure!(unsaved == 0, "{} could not be saved", count(unsaved, "message"));
    say!("{} has this mail in the clear. Send again what the office does not list, and erase it.", out.display());
    Ok(())
}

fn save_one(unsent: &Unsent, row: &SentRow, to: &str, out: &Path) -> Result<()> {
    let id = row.id.to_string();
    let envelope = output::create_file(&out.join(&id), |file| Ok(unsent.write_body(row, file)?))?;
    let fields = serde_json::json!({
        "id": id,
        "to": to,
        "accepted_at": row.accepted_at,
        "channel": envelope.channel,
        "priority": envelope.priority,
        "filename": envelope.filename,
        "content_type": envelope.content_type,
        "subject": envelope.subject,
        "author": envelope.author,
        "meta": BTreeMap::from_iter(envelope.meta.iter()),
    });
    output::replace_json(&out.join(format!("{id}.json")), &fields)
}
