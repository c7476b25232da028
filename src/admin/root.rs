//! `splitmesh network sign`: the one thing that a root key does.

use super::draft::Draft;
use super::{Report, review};
use crate::output::{confirm, count};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_roster::Charter;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The roster file with the draft
    file: PathBuf,
    /// The folder with the root's key
    #[arg(long)]
    dir: PathBuf,
    /// Sign without asking
    #[arg(long)]
    yes: bool,
    /// Sign although this root signed another draft of this version, which never left for the network
    // It frees the version of a draft that was destroyed. It is off, since nodes that take different charters of one
    // version never merge: journal/bugs/roster-7-root-signs-twice.md.
    #[arg(long)]
    supersede: bool,
}

pub fn sign(args: &Args) -> Result<Report> {
    let root = Folder::at(&args.dir).identity()?;
    // Two commands at once would both find the journal clear.
    let turn = File::open(&args.dir)?;
    turn.lock().with_context(|| format!("cannot lock {}", args.dir.display()))?;
    let mut draft = Draft::open(&args.file)?;
    let journal = args.dir.join("signed");
    if review::changes(&draft).is_empty() {
        let (noted, file) = (std::fs::read_to_string(&journal).unwrap_or_default(), args.file.display());
        let is_repeat = draft.previous().is_some_and(|charter| noted.lines().last() == Some(&entry(charter)));
        ensure!(is_repeat, "{file} holds no draft: all in it is signed");
        let line = format!("This root has signed the charter in {file} already, and there is no new draft in it.");
        return Ok(Report::new(line, json!({ "signatures_missing": 0 })));
    }
    ensure!(
        draft.roots().keys.contains(&root.public()),
        "the key in {} is not one of the roots that can sign this charter",
        args.dir.display()
    );
    check_journal(&journal, &draft.proposal.charter, args.supersede)?;

    let mut report = review::review(&draft);
    if !args.yes {
        remark!("{}", report.text());
        confirm("Sign it?", "nothing was signed")?;
        report.lines.clear();
    }
    note(&journal, &draft.proposal.charter).with_context(|| format!("cannot write {}", journal.display()))?;
    draft.proposal.sign(&root);
    draft.save(&args.file)?;

    let missing = draft.signatures_missing();
    report.json["signatures_missing"] = json!(missing);
    report.lines.push(match missing {
        0 => "Signed, and complete. Hand the file on with `splitmesh roster update`.".into(),
        _ => format!("Signed. It needs {} more.", count(missing, "root signature")),
    });
    Ok(report)
}

/// Two charters with one version would split the network for good, so a root notes each that it signs.
fn check_journal(journal: &Path, charter: &Charter, supersede: bool) -> Result<()> {
    let text = match std::fs::read_to_string(journal) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text.with_context(|| format!("cannot read {}", journal.display()))?,
    };
    let Some(last) = text.lines().last().filter(|last| *last != entry(charter)) else { return Ok(()) };
    let version = last.split(' ').next().and_then(|version| version.parse::<u32>().ok());
    let version = version.with_context(|| format!("the last line of {} is damaged", journal.display()))?;
    if version > charter.version || version == charter.version && !supersede {
        let exception =
            if version == charter.version { ", or add --supersede if that draft was destroyed" } else { "" };
        bail!("this root has signed another charter as version {version}: draft on an up-to-date roster{exception}");
    }
    Ok(())
}

fn note(journal: &Path, charter: &Charter) -> std::io::Result<()> {
    let mut file = File::options().create(true).append(true).open(journal)?;
    file.write_all(format!("{}\n", entry(charter)).as_bytes())?;
    file.sync_all()?;
    splitmesh_durable::sync_name(journal)
}

fn entry(charter: &Charter) -> String {
    format!("{} {}", charter.version, hex::encode(charter.fingerprint()))
}
